package rabbit

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Drover acts on each key of a request's body or of a file of definitions, or says that it has not. The struct into which
// the JSON is decoded lists the keys that count, and these tags of its fields make the exceptions:
//
//	request:"-"    A request cannot set it. It comes from the path, or is only for answers and files.
//	lacks:"WHAT"   RabbitMQ acts on it, and Drover cannot. Only its zero value is taken.

// An unusedKey is one that has no effect.
type unusedKey struct {
	name string
	why  disuse
	// lacks is the tag of an unsupported one.
	lacks string
}

type disuse int

const (
	unknown disuse = iota
	unsupported
	isComment
	overruled // by another key, or by the path
)

// overruling is a document in which one key can take the place of others.
type overruling interface{ overruledKeys() []string }

// commentKey matches the keys in which people describe things, since JSON has no comments.
var commentKey = regexp.MustCompile(`^(?i)([_#$]|//|(x-)?(comments?|description|desc|docs?|documentation|notes?|remarks?|todo)\d*$)`)

// zeroValue matches what libraries send for a field that nobody has set.
var zeroValue = regexp.MustCompile(`^(null|false|"false"|""|0|\[\s*]|{\s*})$`)

// fieldsOfTypes caches fieldsOf.
var fieldsOfTypes sync.Map

// fieldsOf returns a struct's fields, by their keys in JSON.
func fieldsOf(t reflect.Type) map[string]reflect.StructField {
	if known, isKnown := fieldsOfTypes.Load(t); isKnown {
		return known.(map[string]reflect.StructField)
	}
	fields := map[string]reflect.StructField{}
	for _, f := range reflect.VisibleFields(t) {
		if key, _, _ := strings.Cut(f.Tag.Get("json"), ","); key != "" && key != "-" {
			fields[key] = f
		}
	}
	fieldsOfTypes.Store(t, fields)
	return fields
}

// unusedKeys compares an object with doc, which points to the struct that it was decoded into. The request is nil for a file's item.
func unusedKeys(raw json.RawMessage, doc any, r *http.Request) []unusedKey {
	unused := unusedKeysOf(raw, reflect.TypeOf(doc).Elem(), r)
	if o, is := doc.(overruling); is {
		for _, name := range o.overruledKeys() {
			unused = append(unused, unusedKey{name: name, why: overruled})
		}
	}
	return unused
}

func unusedKeysOf(raw json.RawMessage, t reflect.Type, r *http.Request) (unused []unusedKey) {
	fields, given := fieldsOf(t), map[string]json.RawMessage{}
	for name, value := range amqp.JSONMembers(raw) {
		if field, isKnown := fields[string(name)]; !isKnown || r != nil || field.Type.Kind() == reflect.Struct || field.Tag.Get("lacks") != "" {
			given[string(name)] = value
		}
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		value := given[name]
		field, isKnown := fields[name]
		if !isKnown && r != nil { // The decoder ignores the case. A file lists such a key, since RabbitMQ would not read it.
			field, isKnown = fields[strings.ToLower(name)]
		}
		switch {
		case !isKnown && commentKey.MatchString(name):
			unused = append(unused, unusedKey{name: name, why: isComment})
		case r != nil && (!isKnown || field.Tag.Get("request") == "-") && repeatsPath(r, name, value):
		case !isKnown:
			unused = append(unused, unusedKey{name: name, why: unknown})
		case zeroValue.Match(value):
		case field.Tag.Get("lacks") != "":
			unused = append(unused, unusedKey{name, unsupported, field.Tag.Get("lacks")})
		case r != nil && field.Tag.Get("request") == "-":
			unused = append(unused, unusedKey{name: name, why: overruled})
		case field.Type.Kind() == reflect.Struct:
			unused = append(unused, unusedKeysOf(value, field.Type, r)...)
		}
	}
	return unused
}

// repeatsPath reports whether a key only says again what the request's path does.
func repeatsPath(r *http.Request, key string, value json.RawMessage) bool {
	var text string
	if json.Unmarshal(value, &text) != nil || text == "" {
		return false
	}
	switch key {
	case "vhost", "source", "destination", "component":
		return text == part(r, key)
	case "name":
		return text == part(r, "limit") || text == part(r, "name") || part(r, "name") == "" && text == part(r, "vhost")
	case "user", "queue", "exchange":
		return text == part(r, "name")
	case "destination_type":
		return text == pathDestinationType(r)
	}
	return false
}

// checkKeys refuses a document that must not apply without one of its unused keys. A policy without
// a misspelt apply-to or priority could govern other queues.
func checkKeys(doc any, unused []unusedKey) error {
	_, isPolicy := doc.(*Policy)
	if i := slices.IndexFunc(unused, func(k unusedKey) bool { return k.why == unknown }); i >= 0 && isPolicy {
		return fmt.Errorf("a policy has no key %.100q", unused[i].name)
	}
	return nil
}

func (k unusedKey) String() string {
	if k.why == unsupported {
		return fmt.Sprintf("the key %.100q, since Drover has no %s", k.name, k.lacks)
	}
	return fmt.Sprintf("the key %.100q, which Drover does not know", k.name)
}

// namedKeysMax bounds the keys in a warning. An object that was read from RabbitMQ has dozens.
const namedKeysMax = 20

// answerForKeys refuses a request that asks for what Drover lacks. Other unused keys get a warning, since tools send many.
func answerForKeys(r *http.Request, body json.RawMessage, doc any) error {
	unused := unusedKeys(body, doc, r)
	if err := checkKeys(doc, unused); err != nil {
		return badRequest("%v", err)
	}
	var names []string
	for _, k := range unused {
		if k.why == unsupported {
			return badRequest("%s cannot be set, since Drover has no %s", k.name, k.lacks)
		}
		names = append(names, fmt.Sprintf("%+.50q", k.name))
	}
	if more := len(names) - namedKeysMax; more > 0 {
		names = append(names[:namedKeysMax], fmt.Sprintf("and %d more", more))
	}
	if len(names) > 0 {
		warn(r, "these keys had no effect: "+strings.Join(names, ", "))
	}
	return nil
}

// WarningHeader carries the caveats of a request that has succeeded. RabbitMQ's answers have no body to say them in.
const WarningHeader = "Drover-Warning"

func warn(r *http.Request, caveat string) {
	header := r.Context().Value(answerHeaderKey{}).(http.Header)
	if !strings.Contains(header.Get(WarningHeader), caveat) {
		header.Set(WarningHeader, strings.Join(append(header.Values(WarningHeader), caveat), "; "))
	}
}

// withoutBody is for a request that takes no keys.
func withoutBody(f web.Func) web.Func {
	return func(r *http.Request) (any, error) {
		if err := read(r, new(struct{})); err != nil {
			return nil, err
		}
		return f(r)
	}
}

// deletionBody has the keys that would make a DELETE safer, if they stood in its query.
type deletionBody struct {
	IfEmpty       any `json:"if-empty" lacks:"conditions in a body: put it in the query"`
	IfUnused      any `json:"if-unused" lacks:"conditions in a body: put it in the query"`
	IfEmptySnake  any `json:"if_empty" lacks:"conditions in a body: put if-empty in the query"`
	IfUnusedSnake any `json:"if_unused" lacks:"conditions in a body: put if-unused in the query"`
}

// answeringForDeletionBody answers for the keys in the body of a DELETE, none of which has an effect.
func answeringForDeletionBody(pattern string, f web.Func) web.Func {
	if !strings.HasPrefix(pattern, "DELETE ") {
		return f
	}
	return func(r *http.Request) (any, error) {
		if err := read(r, new(deletionBody)); err != nil {
			return nil, err
		}
		return f(r)
	}
}
