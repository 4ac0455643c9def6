package rabbit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// A list yields its items as they are fetched. An error ends it.
type list[T any] = iter.Seq2[T, error]

func listOf[T any](items []T) list[T] {
	return func(yield func(T, error) bool) {
		for i := 0; i < len(items) && yield(items[i], nil); i++ {
		}
	}
}

func listFrom[T any](items iter.Seq[T]) list[T] {
	return func(yield func(T, error) bool) {
		items(func(item T) bool { return yield(item, nil) })
	}
}

func concat[T any](lists ...list[T]) list[T] {
	return func(yield func(T, error) bool) {
		for _, l := range lists {
			for item, err := range l {
				if !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

func filtered[T any](l list[T], keep func(T) bool) list[T] {
	return func(yield func(T, error) bool) {
		l(func(item T, err error) bool { return err == nil && !keep(item) || yield(item, err) })
	}
}

func converted[T, U any](l list[T], convert func(T) U) list[U] {
	return func(yield func(U, error) bool) {
		l(func(item T, err error) bool {
			if err != nil {
				return yield(*new(U), err)
			}
			return yield(convert(item), nil)
		})
	}
}

// first returns a list's first item, or missing if it has none.
func first[T any](l list[T], missing error) (none T, _ error) {
	for item, err := range l {
		return item, err
	}
	return none, missing
}

func streamOf[T any](l list[T]) web.Stream {
	return web.Stream(converted(l, func(item T) any { return item }))
}

// listing answers with a list that is already in memory.
func listing[T any](r *http.Request, all []T, nameOf func(T) string) (any, error) {
	return streaming(r, listOf(all), nameOf)
}

// streaming answers with a list. It holds one page of it at most, unless it must sort it.
func streaming[T any](r *http.Request, all list[T], nameOf func(T) string) (any, error) {
	p, err := readPaging(r)
	if err != nil {
		return nil, err
	}
	total := 0
	matches := filtered(all, func(item T) bool {
		total++
		return p.matches(nameOf(item))
	})
	docs := list[any](streamOf(matches))
	if path := r.URL.Query().Get("sort"); path != "" {
		if docs, err = sorted(docs, allowanceFor(r, 1), path, web.Flag(r, "sort_reverse")); err != nil {
			return nil, err
		}
	}
	shape := columns[any](r)
	if p.page == 0 {
		return web.Stream(converted(docs, shape)), nil
	}
	items, count := []any{}, 0
	room := allowanceFor(r, pageCopies)
	for doc, err := range docs {
		if err != nil {
			return nil, err
		}
		if count++; count > p.offset() && len(items) < p.size {
			encoded, err := room.hold(shape(doc))
			if err != nil {
				return nil, err
			}
			items = append(items, encoded)
		}
	}
	return newPage(p, items, count, total), nil
}

// pageCopies is how many times a page is in memory while it is written.
const pageCopies = 4

// allowance is the memory that is left for the documents of a list that is held whole. The
// catalog is no bound on that, since JSON can take six bytes for each byte of an argument.
type allowance struct{ leftBytes int64 }

// listBytesKey holds API.DetailBytesMax in a request's context.
type listBytesKey struct{}

func allowanceFor(r *http.Request, copies int64) *allowance {
	bytesMax, _ := r.Context().Value(listBytesKey{}).(int64)
	return &allowance{cmp.Or(bytesMax, math.MaxInt64) / copies}
}

// hold encodes a document, unless the allowance is used up.
func (a *allowance) hold(doc any) (json.RawMessage, error) {
	if a.leftBytes < 0 {
		return nil, badRequest("the list is too large to hold at once: ask for smaller pages or fewer columns, or do not sort it (%w)", health.ListBytes)
	}
	encoded, _ := json.Marshal(doc) // It is about to be sent, so it encodes.
	a.leftBytes -= int64(len(encoded))
	return encoded, nil
}

// sorted holds the documents as JSON, which can be fifty times smaller than their tables.
func sorted(docs list[any], room *allowance, path string, reverse bool) (list[any], error) {
	type keyed struct {
		number float64
		text   string
		doc    json.RawMessage
	}
	var all []keyed
	for doc, err := range docs {
		if err != nil {
			return nil, err
		}
		encoded, err := room.hold(doc)
		if err != nil {
			return nil, err
		}
		value := encodedField(encoded, path)
		number, _ := value.(float64)
		text := fmt.Sprint(value)
		all, room.leftBytes = append(all, keyed{number, text, encoded}), room.leftBytes-int64(len(text))
	}
	slices.SortStableFunc(all, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text)) })
	if reverse {
		slices.Reverse(all)
	}
	return converted(listOf(all), func(k keyed) any { return k.doc }), nil
}

// encodedField decodes only what leads to a field. It returns nil if there is none.
func encodedField(doc json.RawMessage, path string) (value any) {
	for name := range strings.SplitSeq(path, ".") {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(doc, &fields)
		doc = fields[name]
	}
	_ = json.Unmarshal(doc, &value)
	return value
}
