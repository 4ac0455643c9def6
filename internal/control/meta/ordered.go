package meta

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// chunkSlots bounds what one change of an Ordered has to move or copy.
const chunkSlots = 256

// Ordered maps IDs to records. Unlike a map it iterates in a fixed order, and at the speed of a slice.
// It is kept in chunks, so neither a change nor a Freeze copies all of it. The zero value is empty.
type Ordered[K ~uint64, V any] struct {
	chunks []chunk[K, V] // in order, and none is empty
	len    int
}

type chunk[K ~uint64, V any] struct {
	last  K // the greatest ID in slots
	slots []slot[K, V]
	// shared says that a frozen copy has the same slots, so they are copied before a change.
	shared bool
}

type slot[K ~uint64, V any] struct {
	id    K
	value *V
}

func chunkOf[K ~uint64, V any](slots []slot[K, V]) chunk[K, V] {
	return chunk[K, V]{last: slots[len(slots)-1].id, slots: slots}
}

func (c *chunk[K, V]) own() {
	if c.shared {
		c.slots, c.shared = slices.Clone(c.slots), false
	}
}

// search returns the chunk and the slot of the first ID that is at least the given one. The chunk is len(o.chunks) if there is none.
func (o *Ordered[K, V]) search(id K) (c, i int, found bool) {
	for end := len(o.chunks); c < end; {
		if middle := (c + end) / 2; o.chunks[middle].last < id {
			c = middle + 1
		} else {
			end = middle
		}
	}
	if c == len(o.chunks) {
		return c, 0, false
	}
	slots := o.chunks[c].slots
	// IDs are issued one after another, so unless some are gone this touches only one slot.
	if back := uint64(o.chunks[c].last - id); back < uint64(len(slots)) && slots[len(slots)-1-int(back)].id == id {
		return c, len(slots) - 1 - int(back), true
	}
	i, found = slices.BinarySearchFunc(slots, id, func(s slot[K, V], id K) int { return cmp.Compare(s.id, id) })
	return c, i, found
}

// Len counts the records.
func (o *Ordered[K, V]) Len() int { return o.len }

// Get returns a record, or nil.
func (o *Ordered[K, V]) Get(id K) *V {
	if c, i, found := o.search(id); found {
		return o.chunks[c].slots[i].value
	}
	return nil
}

// Put replaces or adds a record.
func (o *Ordered[K, V]) Put(id K, v *V) {
	c, i, found := o.search(id)
	if found {
		o.chunks[c].own()
		o.chunks[c].slots[i].value = v
		return
	}
	if o.len++; c == len(o.chunks) {
		if c == 0 || len(o.chunks[c-1].slots) == chunkSlots {
			o.chunks = append(o.chunks, chunkOf([]slot[K, V]{{id, v}}))
			return
		}
		c, i = c-1, len(o.chunks[c-1].slots)
	}
	o.chunks[c].own()
	slots := slices.Insert(o.chunks[c].slots, i, slot[K, V]{id, v})
	if half := len(slots) / 2; len(slots) > chunkSlots {
		o.chunks = slices.Replace(o.chunks, c, c+1, chunkOf(slices.Clone(slots[:half])), chunkOf(slices.Clone(slots[half:])))
	} else {
		o.chunks[c] = chunkOf(slots)
	}
}

// Delete removes a record, if there is one.
func (o *Ordered[K, V]) Delete(id K) {
	c, i, found := o.search(id)
	if !found {
		return
	}
	if o.len--; len(o.chunks[c].slots) == 1 {
		o.chunks = slices.Delete(o.chunks, c, c+1)
		return
	}
	o.chunks[c].own()
	if slots := o.chunks[c].slots; i == 0 { // Records often go in order, and then nothing has to move.
		slots[0] = slot[K, V]{}
		o.chunks[c].slots = slots[1:]
	} else {
		o.chunks[c] = chunkOf(slices.Delete(slots, i, i+1))
	}
	o.mergeIfSparse(c)
	o.mergeIfSparse(c - 1)
}

// mergeIfSparse joins a chunk and the next, so that memory shrinks with the number of records.
func (o *Ordered[K, V]) mergeIfSparse(c int) {
	if c >= 0 && c+1 < len(o.chunks) && len(o.chunks[c].slots)+len(o.chunks[c+1].slots) <= chunkSlots/2 {
		o.chunks = slices.Replace(o.chunks, c, c+2, chunkOf(slices.Concat(o.chunks[c].slots, o.chunks[c+1].slots)))
	}
}

// Freeze returns a copy, at the cost of a few words for each chunk. A change to either leaves the other
// alone, so another goroutine may have the copy. The records themselves are not copied.
func (o *Ordered[K, V]) Freeze() *Ordered[K, V] {
	for c := range o.chunks {
		o.chunks[c].shared = true
	}
	return &Ordered[K, V]{slices.Clone(o.chunks), o.len}
}

// neighbours returns the IDs of the nearest records on either side of an ID that has none.
// Without such a record they are zero, and the greatest ID.
func (o *Ordered[K, V]) neighbours(id K) (below, above K) {
	c, i, _ := o.search(id)
	if i > 0 {
		below = o.chunks[c].slots[i-1].id
	} else if c > 0 {
		below = o.chunks[c-1].last
	}
	if c == len(o.chunks) {
		return below, math.MaxUint64
	}
	return below, o.chunks[c].slots[i].id
}

// From yields the records whose ID is at least the given one, in order. The caller may
// replace them as it goes, but not add or delete any.
func (o *Ordered[K, V]) From(id K) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for c, i, _ := o.search(id); c < len(o.chunks); c, i = c+1, 0 {
			for ; i < len(o.chunks[c].slots); i++ {
				if s := o.chunks[c].slots[i]; !yield(s.id, s.value) {
					return
				}
			}
		}
	}
}

// All is From for all records, without their IDs.
func (o *Ordered[K, V]) All() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, v := range o.From(0) {
			if !yield(v) {
				return
			}
		}
	}
}

// IDs returns the IDs in order.
func (o *Ordered[K, V]) IDs() []K {
	ids := make([]K, 0, o.len)
	for id := range o.From(0) {
		ids = append(ids, id)
	}
	return ids
}

// Values returns the records in order of ID.
func (o *Ordered[K, V]) Values() []*V {
	return slices.AppendSeq(make([]*V, 0, o.len), o.All())
}
