package amqp

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"testing"
	"unicode/utf8"
)

// FuzzJSONScanner holds the scanner to the standard decoder.
func FuzzJSONScanner(f *testing.F) {
	for _, seed := range []string{
		`{"a": [1, {"b\\": "}\"", "c": null}], "\u0061b" : -1.5e3,"":{}}`, ` [ [], "x,y" ,true,{"a":[2]} , 3 ] `, `"["`, `{"a":1,"\u0061":2}`, `[{"a`, `{"a":"\`,
		`{"1":0,"2":0,"3":0,"4":0,"5":0,"6":0,"7":0,"8":0,"9":0,"10":0,"9":0}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		items, members, count := slices.Collect(JSONItems(text)), map[string]json.RawMessage{}, 0
		for key, value := range JSONMembers(text) {
			members[string(key)], count = value, count+1
		}
		if err := CheckJSONDocument(text); !json.Valid(text) || !utf8.Valid(text) || count > len(members) {
			if err == nil {
				t.Error("it was accepted")
			}
			return
		}
		var wantItems []json.RawMessage
		var wantMembers map[string]json.RawMessage
		_, _ = json.Unmarshal(text, &wantItems), json.Unmarshal(text, &wantMembers)
		same := func(a, b json.RawMessage) bool { return reflect.DeepEqual(a, b) }
		if !slices.EqualFunc(items, wantItems, same) || !maps.EqualFunc(members, wantMembers, same) {
			t.Errorf("it has the items %q and the members %q", items, members)
		}
	})
}
