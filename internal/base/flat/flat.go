// Package flat has an ordered map for the collections that have an item for each queue.
//
// Its items are numbers and bytes in a few large arrays. So unless the values have pointers, the collector
// visits a few objects for each 256 items. Neither a change nor a Freeze copies all of it, and it shrinks as it empties.
package flat

import (
	"iter"
	"math/bits"
	"slices"
)

// chunkItems bounds what one change has to move or copy.
const chunkItems = 256

// expectedBytesMax keeps one large item from making Expect reserve much.
const expectedBytesMax = 16

// Key is what orders the items.
type Key interface{ ~uint32 | ~uint64 }

// Map gives each of its keys a value and some bytes. The zero value is empty. Use Freeze to copy it.
type Map[K Key, V any] struct {
	chunks []*chunk[K, V] // in order, and none is empty
	lasts  []K            // the greatest key of each
	len    int
	// owner marks the chunks that no frozen copy has. The others are copied before a change.
	owner *owner
}

// Set is a Map of keys alone.
type Set[K Key] = Map[K, struct{}]

// Item is what a Map has for one key. Bytes must not be changed, and lasts until the Map is.
type Item[V any] struct {
	Value V
	Bytes []byte
}

// owner is not empty, so that each has an address of its own.
type owner struct{ _ byte }

type chunk[K Key, V any] struct {
	owner  *owner
	keys   []K
	values []V
	// ends has the end of each item's bytes. It is nil until an item has any.
	ends  []uint32
	bytes []byte
}

func (c *chunk[K, V]) start(i int) int {
	if i == 0 || c.ends == nil {
		return 0
	}
	return int(c.ends[i-1])
}

func (c *chunk[K, V]) item(i int) Item[V] {
	from, to := c.start(i), c.start(i+1)
	return Item[V]{c.values[i], c.bytes[from:to:to]}
}

// part returns a copy of some items, with no room to spare.
func (c *chunk[K, V]) part(from, to int, o *owner) *chunk[K, V] {
	p := &chunk[K, V]{owner: o, keys: slices.Clone(c.keys[from:to]), values: slices.Clone(c.values[from:to])}
	if first, end := c.start(from), c.start(to); end > first {
		p.ends, p.bytes = slices.Clone(c.ends[from:to]), slices.Clone(c.bytes[first:end])
		for i := range p.ends {
			p.ends[i] -= uint32(first)
		}
	}
	return p
}

// grow is slices.Grow with less room to spare.
func grow[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return append(slices.Grow([]T(nil), len(s)+len(s)/4+n), s...)
}

func (c *chunk[K, V]) insert(i int, key K, value V) {
	if c.ends != nil {
		c.ends = slices.Insert(grow(c.ends, 1), i, uint32(c.start(i)))
	}
	c.keys, c.values = slices.Insert(grow(c.keys, 1), i, key), slices.Insert(grow(c.values, 1), i, value)
}

func (c *chunk[K, V]) setBytes(i int, b []byte) {
	from, to := c.start(i), c.start(i+1)
	if len(b) == to-from {
		copy(c.bytes[from:], b)
		return
	}
	if c.ends == nil {
		c.ends = make([]uint32, len(c.keys), cap(c.keys))
	}
	added := len(b) - (to - from)
	c.bytes = slices.Replace(grow(c.bytes, added), from, to, b...)
	for ; i < len(c.ends); i++ {
		c.ends[i] += uint32(added)
	}
}

func (c *chunk[K, V]) remove(i int) {
	if c.setBytes(i, nil); c.ends != nil {
		c.ends = slices.Delete(c.ends, i, i+1)
	}
	c.keys, c.values = slices.Delete(c.keys, i, i+1), slices.Delete(c.values, i, i+1)
}

// lowerBound returns the place of the first key that is at least the given one.
// It has no branch that depends on the keys, since the processor would guess half of those wrong.
func lowerBound[K Key](keys []K, key K) (i int) {
	for left := len(keys); left > 0; left /= 2 {
		_, isBelow := bits.Sub64(uint64(keys[i+left/2]), uint64(key), 0)
		i += (left - left/2) & -int(isBelow)
	}
	return i
}

// search returns the chunk and the place of the first key that is at least the given one. The chunk is len(m.chunks) if there is none.
func (m *Map[K, V]) search(key K) (c, i int, found bool) {
	if c = len(m.lasts); c == 0 || key > m.lasts[c-1] {
		return c, 0, false
	}
	c = lowerBound(m.lasts, key)
	keys := m.chunks[c].keys
	// IDs are issued one after another, so unless some are gone this touches only one key.
	if back := uint64(m.lasts[c] - key); back < uint64(len(keys)) && keys[len(keys)-1-int(back)] == key {
		return c, len(keys) - 1 - int(back), true
	}
	i = lowerBound(keys, key)
	return c, i, keys[i] == key
}

// own returns a chunk that may be changed.
func (m *Map[K, V]) own(c int) *chunk[K, V] {
	if ch := m.chunks[c]; ch.owner != m.owner {
		m.chunks[c] = ch.part(0, len(ch.keys), m.owner)
	}
	return m.chunks[c]
}

func (m *Map[K, V]) beginChange() {
	if m.owner == nil {
		m.owner = new(owner)
	}
}

// replace puts other chunks in the place of some.
func (m *Map[K, V]) replace(from, to int, with ...*chunk[K, V]) {
	lasts := make([]K, 0, 2)
	for _, c := range with {
		lasts = append(lasts, c.keys[len(c.keys)-1])
	}
	m.chunks, m.lasts = slices.Replace(m.chunks, from, to, with...), slices.Replace(m.lasts, from, to, lasts...)
}

// Len counts the items.
func (m *Map[K, V]) Len() int { return m.len }

// Get returns an item, which is zero if there is none.
func (m *Map[K, V]) Get(key K) (_ Item[V], found bool) {
	if c, i, found := m.search(key); found {
		return m.chunks[c].item(i), true
	}
	return Item[V]{}, false
}

// Value is Get for the value alone.
func (m *Map[K, V]) Value(key K) (value V) {
	if c, i, found := m.search(key); found {
		return m.chunks[c].values[i]
	}
	return value
}

// Has reports whether there is an item.
func (m *Map[K, V]) Has(key K) bool {
	_, _, found := m.search(key)
	return found
}

// Add is Put with the zero value and no bytes.
func (m *Map[K, V]) Add(key K) { m.Put(key, *new(V), nil) }

// Put replaces or adds an item. It copies the bytes, which must not be another item's.
func (m *Map[K, V]) Put(key K, value V, bytes []byte) {
	m.beginChange()
	if m.putAtEnd(key, value, bytes) {
		return
	}
	c, i, found := m.search(key)
	if found {
		ch := m.own(c)
		ch.values[i] = value
		ch.setBytes(i, bytes)
		return
	}
	if c == len(m.chunks) {
		c, i = m.makeRoomAtEnd(key)
	}
	ch := m.own(c)
	ch.insert(i, key, value)
	ch.setBytes(i, bytes)
	if m.len++; len(ch.keys) > chunkItems {
		half := len(ch.keys) / 2
		m.replace(c, c+1, ch.part(0, half, m.owner), ch.part(half, len(ch.keys), m.owner))
	}
}

// putAtEnd is a short way to add a key that is above all others, as when a Map is filled in order. It reports whether the last chunk had room.
func (m *Map[K, V]) putAtEnd(key K, value V, bytes []byte) bool {
	c := len(m.chunks) - 1
	if c < 0 || key <= m.lasts[c] {
		return false
	}
	ch := m.chunks[c]
	if ch.owner != m.owner || len(ch.keys) >= chunkItems || ch.ends == nil && len(bytes) > 0 {
		return false
	}
	ch.keys, ch.values = append(grow(ch.keys, 1), key), append(grow(ch.values, 1), value)
	if ch.ends != nil {
		ch.bytes = append(grow(ch.bytes, len(bytes)), bytes...)
		ch.ends = append(grow(ch.ends, 1), uint32(len(ch.bytes)))
	}
	m.lasts[c], m.len = key, m.len+1
	return true
}

// Expect makes room for a Map that has just got its first items to have so many like them. It would otherwise grow in many small steps.
func (m *Map[K, V]) Expect(items int) {
	if len(m.chunks) != 1 {
		return
	}
	m.beginChange()
	ch := m.own(0)
	more := max(min(items, chunkItems)-len(ch.keys), 0)
	if ch.ends != nil {
		ch.ends, ch.bytes = slices.Grow(ch.ends, more), slices.Grow(ch.bytes, more*min(len(ch.bytes)/len(ch.keys), expectedBytesMax))
	}
	ch.keys, ch.values = slices.Grow(ch.keys, more), slices.Grow(ch.values, more)
}

// makeRoomAtEnd returns the place for a key that is above all others.
func (m *Map[K, V]) makeRoomAtEnd(key K) (c, i int) {
	c = len(m.chunks) - 1
	if c >= 0 && len(m.chunks[c].keys) < chunkItems {
		m.lasts[c] = key
		return c, len(m.chunks[c].keys)
	}
	next := &chunk[K, V]{owner: m.owner}
	if c > 0 { // The Map is large, and is being filled in order. So the next chunk will be like the last.
		next.keys, next.values = make([]K, 0, chunkItems), make([]V, 0, chunkItems)
		next.bytes = slices.Grow(next.bytes, len(m.chunks[c].bytes))
	}
	m.chunks, m.lasts = append(m.chunks, next), append(m.lasts, key)
	return c + 1, 0
}

// Delete removes an item, if there is one.
func (m *Map[K, V]) Delete(key K) {
	c, i, found := m.search(key)
	if !found {
		return
	}
	m.beginChange()
	if m.len--; m.len == 0 {
		*m = Map[K, V]{}
		return
	}
	if len(m.chunks[c].keys) == 1 {
		m.replace(c, c+1)
		return
	}
	ch := m.own(c)
	ch.remove(i)
	if m.lasts[c] = ch.keys[len(ch.keys)-1]; cap(ch.keys) > 2*len(ch.keys)+8 {
		m.chunks[c] = ch.part(0, len(ch.keys), m.owner)
	}
	m.mergeIfSparse(c)
	m.mergeIfSparse(c - 1)
}

// mergeIfSparse joins a chunk and the next, so that there are few chunks for few items.
func (m *Map[K, V]) mergeIfSparse(c int) {
	if c < 0 || c+1 >= len(m.chunks) || len(m.chunks[c].keys)+len(m.chunks[c+1].keys) > chunkItems/2 {
		return
	}
	ch, next := m.own(c), m.chunks[c+1]
	for i, key := range next.keys {
		item, end := next.item(i), len(ch.keys)
		ch.insert(end, key, item.Value)
		ch.setBytes(end, item.Bytes)
	}
	m.replace(c, c+2, ch)
}

// Freeze returns a copy, at the cost of two words for each chunk. A change to either leaves the other alone, so another goroutine may have the copy.
func (m *Map[K, V]) Freeze() Map[K, V] {
	if m.owner != nil {
		m.owner = nil
	}
	return Map[K, V]{chunks: slices.Clone(m.chunks), lasts: slices.Clone(m.lasts), len: m.len}
}

// Neighbours returns the nearest keys on either side of one that is absent. Without such a key they are zero, and the greatest.
func (m *Map[K, V]) Neighbours(key K) (below, above K) {
	c, i, _ := m.search(key)
	if i > 0 {
		below = m.chunks[c].keys[i-1]
	} else if c > 0 {
		below = m.lasts[c-1]
	}
	if c == len(m.chunks) {
		return below, ^K(0)
	}
	return below, m.chunks[c].keys[i]
}

// From yields the items whose key is at least the given one, in order. The caller may replace them as it goes, but not add or delete any.
func (m *Map[K, V]) From(key K) iter.Seq2[K, Item[V]] {
	return func(yield func(K, Item[V]) bool) {
		for c, i, _ := m.search(key); c < len(m.chunks); c, i = c+1, 0 {
			for ; i < len(m.chunks[c].keys); i++ {
				if ch := m.chunks[c]; !yield(ch.keys[i], ch.item(i)) {
					return
				}
			}
		}
	}
}

// All is From for all items.
func (m *Map[K, V]) All() iter.Seq2[K, Item[V]] { return m.From(0) }

// Keys returns the keys in order.
func (m *Map[K, V]) Keys() []K {
	keys := make([]K, 0, m.len)
	for _, c := range m.chunks {
		keys = append(keys, c.keys...)
	}
	return keys
}
