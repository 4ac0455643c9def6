package queue

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/chunked"
	"github.com/drover-mq/drover/internal/base/invariant"
)

// One consumer can hold millions of messages, and give them all back at once. The loop is shared
// by every queue of the node, so neither growing nor freezing these collections may copy them whole.

// returned has the messages that were given back, and gives the one with the least place first.
// It keeps the priorities apart, since the first message of each can expire.
type returned struct {
	// ranks is ascending. Only a sole one can be empty: it is kept for its memory.
	ranks []returnedRank
	count int
	// firsts counts those that were never delivered, and are here because their key has been passed to them.
	firsts int
}

func (r *returned) len() int { return r.count }

func (r *returned) find(rank int64) (int, bool) {
	return slices.BinarySearchFunc(r.ranks, rank, func(o returnedRank, rank int64) int { return cmp.Compare(o.rank, rank) })
}

func (r *returned) has(rank int64) bool {
	_, ok := r.find(rank)
	return ok && r.count > 0
}

func (r *returned) push(m Message) {
	if r.count == 0 && len(r.ranks) > 0 {
		r.ranks[0].rank = m.rank()
	}
	i, ok := r.find(m.rank())
	if !ok {
		r.ranks = slices.Insert(r.ranks, i, returnedRank{rank: m.rank()})
	}
	r.ranks[i].push(m)
	r.note(&m, +1)
}

// note counts a message that has joined a rank, or left it.
func (r *returned) note(m *Message, sign int) {
	r.count += sign
	if m.serial() >= neverDelivered {
		r.firsts += sign
	}
}

// wouldLead reports whether a message is ahead of all of its priority.
func (r *returned) wouldLead(m *Message) bool {
	i, ok := r.find(m.rank())
	return !ok || r.count == 0 || m.isAheadOf(r.ranks[i].first())
}

// first needs a message to be there.
func (r *returned) first() *Message { return r.ranks[0].first() }

// popFrom removes the first message of ranks[i].
func (r *returned) popFrom(i int) Message { return r.noteRemoved(i, r.ranks[i].pop()) }

// remove takes any message out of ranks[i], after its sort.
func (r *returned) remove(i int, at slot) Message {
	return r.noteRemoved(i, r.ranks[i].sorted.remove(at))
}

func (r *returned) noteRemoved(i int, m Message) Message {
	r.note(&m, -1)
	if r.count > 0 && r.ranks[i].len() == 0 {
		r.ranks = slices.Delete(r.ranks, i, i+1)
	}
	return m
}

// nextToExpire returns the position in ranks of the one whose first message expires soonest, and when.
func (r *returned) nextToExpire() (next int, atMillis int64) {
	if r.count == 0 {
		return 0, Never
	}
	atMillis = Never
	for i := range r.ranks {
		if at := r.ranks[i].first().expiresMillis; at != 0 && at < atMillis {
			next, atMillis = i, at
		}
	}
	return next, atMillis
}

// all yields the messages in an order in which pushing them builds the same again.
func (r *returned) all(yield func(Message) bool) {
	for i := range r.ranks {
		for m := range r.ranks[i].all {
			if !yield(m) {
				return
			}
		}
	}
}

// rebuild leaves the messages for which keep is true. keep may change them.
func (r *returned) rebuild(keep func(*Message) bool) {
	var kept returned
	var m Message
	for m = range r.all {
		if keep(&m) {
			kept.push(m)
		}
	}
	*r = kept
}

func (r *returned) freeze() returned {
	if r.count == 0 {
		return returned{}
	}
	frozen := returned{make([]returnedRank, len(r.ranks)), r.count, r.firsts}
	for i := range r.ranks {
		frozen.ranks[i] = r.ranks[i].freeze()
	}
	return frozen
}

// returnedRank has the returned messages of one priority, and gives the oldest first.
type returnedRank struct {
	rank int64
	// sorted has those that came back in order, as a departing consumer's do.
	sorted fifo
	// heap is a binary heap of the others. Each is older than the last of sorted.
	heap chunked.Array[Message]
}

func (r *returnedRank) len() int { return r.sorted.len + r.heap.Len() }

// isAheadOf orders returned messages. One that was readmitted shares the place of the last delivery before that, and goes behind it.
func (m *Message) isAheadOf(o *Message) bool {
	return m.place < o.place || m.place == o.place && m.tag&needsSerial < o.tag&needsSerial
}

func (r *returnedRank) push(m Message) {
	if r.sorted.len == 0 || !m.isAheadOf(r.sorted.last()) {
		r.sorted.push(m)
		return
	}
	h, i := &r.heap, r.heap.Len()
	for h.Push(m); i > 0 && m.isAheadOf(h.At((i-1)/2)); i = (i - 1) / 2 {
		*h.Edit(i) = *h.At((i - 1) / 2)
	}
	*h.Edit(i) = m
}

// sort empties the heap into sorted.
func (r *returnedRank) sort() {
	var front fifo
	for r.heap.Len() > 0 {
		front.push(r.pop())
	}
	if front.len > 0 {
		r.sorted.prepend(front)
	}
}

func (r *returnedRank) heapIsFirst() bool {
	return r.heap.Len() > 0 && r.heap.At(0).isAheadOf(r.sorted.first())
}

// first and pop need a message to be there.
func (r *returnedRank) first() *Message {
	if r.heapIsFirst() {
		return r.heap.At(0)
	}
	return r.sorted.first()
}

func (r *returnedRank) pop() Message {
	if !r.heapIsFirst() {
		return r.sorted.pop()
	}
	h, i := &r.heap, 0
	first, last := *h.At(0), *h.At(h.Len() - 1)
	for child := 1; child < h.Len(); i, child = child, 2*child+1 {
		if child+1 < h.Len() && h.At(child+1).isAheadOf(h.At(child)) {
			child++
		}
		if !h.At(child).isAheadOf(&last) {
			break
		}
		*h.Edit(i) = *h.At(child)
	}
	*h.Edit(i) = last
	h.Truncate(h.Len() - 1)
	h.Shrink()
	return first
}

// all yields the messages in an order in which pushing them builds the same again.
func (r *returnedRank) all(yield func(Message) bool) {
	for m := range r.sorted.all {
		if !yield(m) {
			return
		}
	}
	r.heap.All(yield)
}

func (r *returnedRank) freeze() returnedRank {
	return returnedRank{r.rank, r.sorted.freeze(), r.heap.Freeze()}
}

// Delivery is a message that a session holds.
type Delivery struct {
	Message
	Number, Consumer uint64
	atMillis         int64
	settled          bool
}

// ledger has a session's deliveries in order of number. Settled ones are
// marked, and swept out once they are the majority, so that settling in any
// order is cheap and one old delivery does not pin those after it.
type ledger struct {
	items chunked.Array[Delivery]
	head  int // of the first that is not settled
	live  int
}

func (l *ledger) add(d Delivery) {
	if n := l.items.Len(); n > 0 && l.items.At(n-1).Number >= d.Number {
		invariant.Broken("delivery %d follows %d", d.Number, l.items.At(n-1).Number)
	}
	l.items.Push(d)
	l.live++
}

// oldest needs an unsettled delivery to be there.
func (l *ledger) oldest() *Delivery { return l.items.At(l.head) }

// search returns the position from which the unsettled deliveries have at least some number.
func (l *ledger) search(number uint64) int {
	if l.live == 0 || number <= l.oldest().Number {
		return l.head
	}
	// Numbers have no holes until a sweep makes some.
	left := l.items.Len() - l.head
	if i := number - l.oldest().Number; i < uint64(left) && l.items.At(l.head+int(i)).Number == number {
		return l.head + int(i)
	}
	return l.head + sort.Search(left, func(i int) bool { return l.items.At(l.head+i).Number >= number })
}

// from yields the unsettled deliveries from some number on. They may be settled meanwhile, but not swept.
func (l *ledger) from(number uint64) iter.Seq[*Delivery] {
	return func(yield func(*Delivery) bool) {
		for i := l.search(number); i < l.items.Len(); i++ {
			if d := l.items.At(i); !d.settled && !yield(d) {
				return
			}
		}
	}
}

func (l *ledger) find(number uint64) *Delivery {
	if i := l.search(number); i < l.items.Len() && l.items.At(i).Number == number && !l.items.At(i).settled {
		return l.items.At(i)
	}
	return nil
}

// edit returns an unsettled delivery in a form that may be changed.
func (l *ledger) edit(d *Delivery) *Delivery { return l.items.Edit(l.search(d.Number)) }

func (l *ledger) settle(d *Delivery) {
	if d.settled || l.live <= 0 {
		invariant.Broken("delivery %d is settled twice; %d are live", d.Number, l.live)
	}
	if d.Number != l.oldest().Number {
		l.edit(d).settled = true
	} else { // The oldest needs no mark, so settling in order copies no shared chunk.
		for l.head++; l.head < l.items.Len() && l.oldest().settled; l.head++ {
		}
	}
	l.live--
}

func (l *ledger) sweep() {
	if 2*l.live >= l.items.Len() {
		return
	}
	kept := 0
	for d := range l.from(0) {
		*l.items.Edit(kept) = *d
		kept++
	}
	l.items.Truncate(kept)
	l.items.Shrink()
	l.head = 0
}

func (l *ledger) freeze() ledger { return ledger{l.items.Freeze(), l.head, l.live} }
