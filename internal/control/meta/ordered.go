package meta

import (
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/flat"
)

// Ordered is a flat.Map from IDs to pointers, for things of which there are few. The zero value is empty.
type Ordered[K ~uint64, V any] struct{ items flat.Map[K, *V] }

// Len counts the records.
func (o *Ordered[K, V]) Len() int { return o.items.Len() }

// Get returns a record, or nil.
func (o *Ordered[K, V]) Get(id K) *V { return o.items.Value(id) }

// Put replaces or adds a record.
func (o *Ordered[K, V]) Put(id K, v *V) { o.items.Put(id, v, nil) }

// Delete removes a record, if there is one.
func (o *Ordered[K, V]) Delete(id K) { o.items.Delete(id) }

// Freeze returns a copy that another goroutine may have. The records themselves are not copied.
func (o *Ordered[K, V]) Freeze() *Ordered[K, V] { return &Ordered[K, V]{o.items.Freeze()} }

// From yields the records whose ID is at least the given one, in order. The caller may
// replace them as it goes, but not add or delete any.
func (o *Ordered[K, V]) From(id K) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for id, item := range o.items.From(id) {
			if !yield(id, item.Value) {
				return
			}
		}
	}
}

// All is From for all records, without their IDs.
func (o *Ordered[K, V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, item := range o.items.All() {
			if !yield(item.Value) {
				return
			}
		}
	}
}

// IDs returns the IDs in order.
func (o *Ordered[K, V]) IDs() []K { return o.items.Keys() }

// Values returns the records in order of ID.
func (o *Ordered[K, V]) Values() []*V { return slices.AppendSeq(make([]*V, 0, o.Len()), o.All()) }
