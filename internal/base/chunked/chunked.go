// Package chunked has an array for the collections that one client can grow to millions of items.
// A slice copies all of them to grow, and again for a snapshot, and meanwhile the loop serves nobody.
package chunked

import "slices"

const chunkItems = 1024

// Array is a slice in chunks. The zero value is empty.
type Array[T any] struct {
	chunks []chunk[T] // all but the last are full
	len    int
}

type chunk[T any] struct {
	items []T
	// shared says that a frozen array has the same items, so they are copied before a change.
	shared bool
}

func (c *chunk[T]) own() *chunk[T] {
	if c.shared {
		*c = chunk[T]{items: slices.Clone(c.items)}
	}
	return c
}

// Len is the number of items.
func (a *Array[T]) Len() int { return a.len }

// Cap is how many items the array has memory for.
func (a *Array[T]) Cap() (n int) {
	for _, c := range a.chunks {
		n += cap(c.items)
	}
	return n
}

// At returns an item that must not be changed.
func (a *Array[T]) At(i int) *T { return &a.chunks[i/chunkItems].items[i%chunkItems] }

// Edit returns an item that may be changed, until the next Push or Freeze.
func (a *Array[T]) Edit(i int) *T { return &a.chunks[i/chunkItems].own().items[i%chunkItems] }

// All yields the items in order.
func (a *Array[T]) All(yield func(T) bool) {
	for i := 0; i < a.len && yield(*a.At(i)); i++ {
	}
}

// Push appends an item.
func (a *Array[T]) Push(item T) {
	if a.len == len(a.chunks)*chunkItems { // The first chunk starts empty, since most arrays need little of it.
		a.chunks = append(a.chunks, chunk[T]{items: make([]T, 0, min(a.len, chunkItems))})
	}
	c := a.chunks[a.len/chunkItems].own()
	c.items = append(c.items, item)
	a.len++
}

// Truncate keeps the first n items, and frees all the room of the others but one chunk's.
func (a *Array[T]) Truncate(n int) {
	if n < a.len {
		a.chunks, a.len = slices.Delete(a.chunks, n/chunkItems+1, len(a.chunks)), n
		c := a.chunks[n/chunkItems].own()
		c.items = slices.Delete(c.items, n%chunkItems, len(c.items))
	}
}

// Shrink frees that room too, if it is much more than the items take.
func (a *Array[T]) Shrink() {
	if len(a.chunks) == 1 && cap(a.chunks[0].items) > 8*a.len+8 {
		a.chunks = []chunk[T]{{items: append([]T(nil), a.chunks[0].items...)}}
	}
}

// Freeze returns an array that later changes leave alone, and so any goroutine may read.
func (a *Array[T]) Freeze() Array[T] {
	if a.len == 0 {
		return Array[T]{}
	}
	for i := range a.chunks {
		a.chunks[i].shared = true
	}
	return Array[T]{slices.Clone(a.chunks), a.len}
}
