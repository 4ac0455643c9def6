package meta

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// Ordered maps IDs that only grow to records. Unlike a map it iterates in a
// fixed order, and at the speed of a slice. The zero value is empty.
type Ordered[K ~uint64, V any] struct {
	slots []slot[K, V]
	len   int
}

type slot[K ~uint64, V any] struct {
	id    K
	value *V // nil once deleted
}

func (o *Ordered[K, V]) search(id K) (int, bool) {
	return slices.BinarySearchFunc(o.slots, id, func(s slot[K, V], id K) int { return cmp.Compare(s.id, id) })
}

// Len counts the records.
func (o *Ordered[K, V]) Len() int { return o.len }

// Get returns a record, or nil.
func (o *Ordered[K, V]) Get(id K) *V {
	if i, ok := o.search(id); ok {
		return o.slots[i].value
	}
	return nil
}

// Put replaces or adds a record. Adding is cheap if its ID is the greatest so far.
func (o *Ordered[K, V]) Put(id K, v *V) {
	i, found := o.search(id)
	if !found {
		o.slots = slices.Insert(o.slots, i, slot[K, V]{id: id})
	}
	if o.slots[i].value == nil {
		o.len++
	}
	o.slots[i].value = v
}

// Delete removes a record, if there is one.
func (o *Ordered[K, V]) Delete(id K) {
	i, ok := o.search(id)
	if !ok || o.slots[i].value == nil {
		return
	}
	o.slots[i].value = nil
	o.len--
	if len(o.slots) > 2*o.len+16 {
		o.slots = slices.DeleteFunc(o.slots, func(s slot[K, V]) bool { return s.value == nil })
	}
}

// neighbours returns the IDs of the nearest records on either side of an ID that has none.
// Without such a record they are zero, and the greatest ID.
func (o *Ordered[K, V]) neighbours(id K) (below, above K) {
	i, _ := o.search(id)
	for _, s := range slices.Backward(o.slots[:i]) {
		if s.value != nil {
			below = s.id
			break
		}
	}
	for above := range o.From(id) {
		return below, above
	}
	return below, math.MaxUint64
}

// From yields the records whose ID is at least the given one, in order.
func (o *Ordered[K, V]) From(id K) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		i, _ := o.search(id)
		for _, s := range o.slots[i:] {
			if s.value != nil && !yield(s.id, s.value) {
				return
			}
		}
	}
}

// All yields the records in order of ID. The caller may replace them as it
// goes, but not add or delete any.
func (o *Ordered[K, V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, s := range o.slots {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}

// Values returns the records in order of ID.
func (o *Ordered[K, V]) Values() []*V {
	return slices.AppendSeq(make([]*V, 0, o.len), o.All())
}
