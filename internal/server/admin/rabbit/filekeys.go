package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
)

// An import takes each key of its file, or lists it.

// descriptiveKeys only say who has written a file.
var descriptiveKeys = []string{"rabbit_version", "rabbitmq_version", "product_name", "product_version",
	"rabbitmq_definition_format", "original_cluster_name", "original_vhost_name", "explanation", policy.RulesKey}

// skipRest lists what no section has read.
func (in *importer) skipRest() {
	for _, name := range slices.Sorted(maps.Keys(in.sections)) {
		if commentKey.MatchString(name) {
			in.noteComment()
			continue
		}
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

// listUnusedKeys counts a key as lost unless nothing depends on it.
func (in *importer) listUnusedKeys(item func() string, unused []unusedKey) {
	for _, k := range unused {
		switch k.why {
		case isComment:
			in.noteComment()
		case overruled:
			in.Notes = append(in.Notes, fmt.Sprintf("%s: the key %q had no effect", item(), k.name))
		case unknown, unsupported:
			in.skip("%s: %v", item(), k)
		}
	}
}

func (in *importer) noteComment() {
	if !in.hasComments {
		in.hasComments, in.Notes = true, append(in.Notes, "the file has comments, which Drover does not keep")
	}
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
