package queue

import (
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/wire"
)

const (
	// arrivalGrainMillis is the least time between two marks.
	arrivalGrainMillis = 1000
	// marksMax bounds the marks. With so many, an age is right to a few percent of
	// the time that the backlog spans.
	marksMax = 64
)

// arrivals says roughly when each message was published, without a field in each. It is
// only shown to people, so it is in Unix time, which also counts while a queue is down.
//
// Each mark counts its own messages, so the oldest is found without a look at any, in whatever line or page it waits.
// journal/age-of-the-oldest-message.md has the alternatives.
type arrivals []mark

// A mark stands for the messages from one position to that of the next mark. A position counts the messages published before.
type mark struct {
	position   uint64
	unixMillis int64
	// counts has those that are ready and those that are held. It means nothing before version.Fifth.
	counts [2]int
}

// The indexes of mark.counts.
const (
	whileReady = iota
	whileHeld
)

// add is for a message that is about to become ready.
func (a *arrivals) add(position uint64, unixMillis int64) {
	if a.needsMark(unixMillis) {
		*a = slices.DeleteFunc(*a, func(m mark) bool { return m.counts == [2]int{} })
		*a = append(*a, mark{position: position, unixMillis: unixMillis})
		a.thin()
	}
	(*a)[len(*a)-1].counts[whileReady]++
}

func (a arrivals) needsMark(unixMillis int64) bool {
	return len(a) == 0 || unixMillis >= a[len(a)-1].unixMillis+arrivalGrainMillis
}

// thin merges the two marks that span the least time, if there are too many.
func (a *arrivals) thin() {
	marks := *a
	if len(marks) <= marksMax {
		return
	}
	closest := 1
	span := func(i int) int64 { return marks[i+1].unixMillis - marks[i-1].unixMillis }
	for i := 2; i < len(marks)-1; i++ {
		if span(i) < span(closest) {
			closest = i
		}
	}
	for state, n := range marks[closest].counts {
		marks[closest-1].counts[state] += n
	}
	*a = slices.Delete(marks, closest, closest+1)
}

// covering returns the index of the last mark at or before a position, or -1.
func (a arrivals) covering(position uint64) int {
	return sort.Search(len(a), func(i int) bool { return a[i].position > position }) - 1
}

// count is for a message that has entered a state, or with a sign of -1 has left it. One without a mark is left to fit.
func (a arrivals) count(m *Message, state, sign int) {
	if m.ordinal() == 0 {
		return
	}
	if i := a.covering(m.ordinal() - 1); i >= 0 {
		n := &a[i].counts[state]
		*n = max(*n+sign, 0)
	}
}

// fit makes the counts add up to the queue's own. They differ after messages have gone unseen, by a purge or with
// a damaged page, and after a change of a message from before version.Fifth. Those are taken to be the oldest.
func (a arrivals) fit(ready, held int) {
	if len(a) == 0 {
		return
	}
	for state, left := range [...]int{whileReady: ready, whileHeld: held} {
		for i := len(a) - 1; i > 0; i-- {
			n := &a[i].counts[state]
			*n = min(*n, left)
			left -= *n
		}
		a[0].counts[state] = left
	}
}

func (b *backlog) fitArrivals() { b.arrivals.fit(b.len(), b.held) }

// oldestUnixMillis is about when the oldest ready message was published, or zero if there is none.
func (a arrivals) oldestUnixMillis() int64 {
	for _, m := range a {
		if m.counts[whileReady] > 0 {
			return m.unixMillis
		}
	}
	return 0
}

func (a arrivals) append(b []byte, isFifth bool) []byte {
	b = wire.Count(b, len(a))
	for _, m := range a {
		b = wire.Int(wire.Uint(b, m.position), m.unixMillis)
		if isFifth {
			b = wire.Int(wire.Int(b, m.counts[whileReady]), m.counts[whileHeld])
		}
	}
	return b
}

func readArrivals(r *wire.Reader, isFifth bool) (a arrivals) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		m := mark{position: r.Uint(), unixMillis: r.Int()}
		if isFifth {
			m.counts = [...]int{int(r.Int()), int(r.Int())}
		}
		a = append(a, m)
	}
	return a
}
