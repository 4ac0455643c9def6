package rabbit

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
)

// This file does what columns= asks. Like sort=, it names fields of the JSON documents,
// with dots between the levels.

// generic returns a document as a client would decode it.
func generic(doc any) (o object) {
	text, _ := json.Marshal(doc) // It is about to be sent, so it encodes.
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber() // or large integers would be rounded
	_ = d.Decode(&o)
	return o
}

func field(o object, path string) (value any, found bool) {
	name, rest, nested := strings.Cut(path, ".")
	if value, found = o[name]; !nested {
		return value, found
	}
	inner, _ := value.(object)
	return field(inner, rest)
}

// columns returns a function that cuts a document down to the columns asked for, if any.
func columns[T any](r *http.Request) func(T) any {
	asked := r.URL.Query().Get("columns")
	return func(doc T) any {
		if asked == "" {
			return doc
		}
		whole, kept := generic(doc), object{}
		for path := range strings.SplitSeq(asked, ",") {
			if value, found := field(whole, path); found {
				setField(kept, path, value)
			}
		}
		return kept
	}
}

func setField(o object, path string, value any) {
	name, rest, nested := strings.Cut(path, ".")
	if !nested {
		o[name] = value
		return
	}
	if o[name] == nil {
		o[name] = object{}
	}
	setField(o[name].(object), rest, value)
}
