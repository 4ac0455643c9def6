package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/server/admin/web"
)

// This file does what sort= and columns= ask. Both name fields of the JSON documents,
// with dots between the levels.

// generic returns a document as a client would decode it.
func generic(doc any) (o object) {
	text, _ := json.Marshal(doc) // It is about to be sent, so it encodes.
	_ = json.Unmarshal(text, &o)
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

func sortByField[T any](r *http.Request, items []T) []T {
	path := r.URL.Query().Get("sort")
	if path == "" {
		return items
	}
	type keyed struct {
		number float64
		text   string
		item   T
	}
	all := each(items, func(item T) keyed {
		value, _ := field(generic(item), path)
		number, _ := value.(float64)
		return keyed{number, fmt.Sprint(value), item}
	})
	slices.SortStableFunc(all, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text)) })
	if web.Flag(r, "sort_reverse") {
		slices.Reverse(all)
	}
	return each(all, func(k keyed) T { return k.item })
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
