package fair

import "container/heap"

// Turns is a line in which whoever has been served least goes first. This is start-time fair queueing.
// The zero value is empty.
type Turns[T any] struct {
	// served is what a member would have been charged by now, had it always been waiting.
	served  int64
	waiting turnHeap[T]
	joins   uint64
}

// A Share is what a line knows of one member. The zero value is that of a newcomer.
type Share struct {
	// charged is on the scale of Turns.served.
	charged  int64
	isInLine bool
}

type turn[T any] struct {
	member  T
	share   *Share
	charged int64 // when it joined
	order   uint64
}

// Len counts the members that wait.
func (t *Turns[T]) Len() int { return len(t.waiting) }

// IsOwed reports whether a member has had no more than those who wait.
func (t *Turns[T]) IsOwed(s *Share) bool { return s.charged <= t.served }

// Charge counts what a member has been given, in its turn or not. Of what it has left unused, it keeps at most credit.
func (t *Turns[T]) Charge(s *Share, cost, credit int64) {
	if len(t.waiting) == 0 { // It has taken nothing from anybody.
		t.served = max(t.served, s.charged)
	}
	s.charged = max(s.charged, t.served-credit) + cost
}

// Join does nothing if the member is in line.
func (t *Turns[T]) Join(member T, s *Share) {
	if !s.isInLine {
		s.isInLine, t.joins = true, t.joins+1
		heap.Push(&t.waiting, turn[T]{member, s, s.charged, t.joins})
	}
}

// Next takes the first member out of the line, which must not be empty.
func (t *Turns[T]) Next() T {
	for first := &t.waiting[0]; first.charged != first.share.charged; {
		first.charged = first.share.charged // It was charged while it waited.
		heap.Fix(&t.waiting, 0)
	}
	first := heap.Pop(&t.waiting).(turn[T])
	first.share.isInLine, t.served = false, max(t.served, first.charged)
	return first.member
}

type turnHeap[T any] []turn[T]

func (h turnHeap[T]) Len() int      { return len(h) }
func (h turnHeap[T]) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *turnHeap[T]) Push(x any)   { *h = append(*h, x.(turn[T])) }

func (h turnHeap[T]) Less(i, j int) bool {
	return h[i].charged < h[j].charged || h[i].charged == h[j].charged && h[i].order < h[j].order
}

func (h *turnHeap[T]) Pop() any {
	last := len(*h) - 1
	x := (*h)[last]
	(*h)[last], *h = turn[T]{}, (*h)[:last]
	return x
}
