package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/drover-mq/drover/internal/amqp/policy"
)

// An import takes each key of its file, or lists it.

// descriptiveKeys only say who has written a file.
var descriptiveKeys = []string{"rabbit_version", "rabbitmq_version", "product_name", "product_version",
	"rabbitmq_definition_format", "original_cluster_name", "original_vhost_name", "explanation", policy.RulesKey}

// skipRest lists what no section has read.
func (in *importer) skipRest() {
	for _, name := range slices.Sorted(maps.Keys(in.sections)) {
		reason := cmp.Or(unfinishedReasons[name], "Drover does not know this section")
		if slices.Contains([]string{"vhosts", "users", "permissions", "topic_permissions", "global_parameters"}, name) {
			reason = errOtherVHost.Error()
		}
		var items []json.RawMessage
		if json.Unmarshal(in.sections[name], &items) != nil && !slices.Contains(descriptiveKeys, name) {
			in.skip("%s: %s", name, reason)
		}
		for i, raw := range items {
			in.skip("%s, %s: %s", name, label(raw, i), reason)
		}
	}
}

// fieldsOfTypes caches fieldsOf.
var fieldsOfTypes sync.Map

// fieldsOf returns the types of a struct's fields, by their keys in JSON.
func fieldsOf(t reflect.Type) map[string]reflect.Type {
	if known, isKnown := fieldsOfTypes.Load(t); isKnown {
		return known.(map[string]reflect.Type)
	}
	fields := map[string]reflect.Type{}
	for _, f := range reflect.VisibleFields(t) {
		if key, _, _ := strings.Cut(f.Tag.Get("json"), ","); key != "" && key != "-" {
			fields[key] = f.Type
		}
	}
	fieldsOfTypes.Store(t, fields)
	return fields
}

// unknownKeys returns the keys of an object that are not exactly those of a struct, or of the structs within it.
func unknownKeys(raw json.RawMessage, t reflect.Type) (unknown []string) {
	var given map[string]json.RawMessage
	_ = json.Unmarshal(raw, &given) // Anything else has no keys.
	for _, key := range slices.Sorted(maps.Keys(given)) {
		if field := fieldsOf(t)[key]; field == nil {
			unknown = append(unknown, key)
		} else if field.Kind() == reflect.Struct {
			unknown = append(unknown, unknownKeys(given[key], field)...)
		}
	}
	return unknown
}

func (in *importer) skipUnknownKeys(item func() string, raw json.RawMessage, t reflect.Type) {
	for _, key := range unknownKeys(raw, t) {
		in.skip("%s: the key %.100q, which Drover does not know", item(), key)
	}
}

// checkPolicyKeys refuses a whole policy, which without a misspelt apply-to or priority could govern other queues.
func checkPolicyKeys(raw json.RawMessage) error {
	if unknown := unknownKeys(raw, reflect.TypeFor[Policy]()); len(unknown) > 0 {
		return fmt.Errorf("a policy has no key %.100q", unknown[0])
	}
	return nil
}

// identity is what makes one item replace another of its section.
type identity struct{ Name, User, VHost, Exchange, Component string }

// replaceableSections are those in which it does. The metadata itself lists a queue or an exchange that differs from its namesake.
var replaceableSections = []string{"vhosts", "users", "permissions", "topic_permissions", "global_parameters", "policies", "parameters"}

// skipNamesakes lists the items that a section gives more than once, in different ways.
func (in *importer) skipNamesakes(section string, items []json.RawMessage) {
	if !slices.Contains(replaceableSections, section) {
		return
	}
	seen := map[identity]any{}
	for i, raw := range items {
		var id identity
		var content any
		if cmp.Or(json.Unmarshal(raw, &id), json.Unmarshal(raw, &content)) != nil {
			continue // It is listed as unreadable.
		}
		if earlier, isRepeat := seen[id]; isRepeat && !reflect.DeepEqual(earlier, content) {
			in.skip("%s, %s: the file gives it twice, in different ways, and only one is in force", section, label(raw, i))
		}
		seen[id] = content
	}
}
