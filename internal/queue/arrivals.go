package queue

import (
	"slices"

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
type arrivals []mark

// A mark says when the message with an ordinal, which counts from zero, was published.
type mark struct {
	ordinal    uint64
	unixMillis int64
}

// note takes a publish. oldest is the ordinal below which no message is ready.
func (a *arrivals) note(m mark, oldest uint64) {
	marks := *a
	if len(marks) > 0 && m.unixMillis < marks[len(marks)-1].unixMillis+arrivalGrainMillis {
		return
	}
	marks = append(marks, m)
	marks = slices.Delete(marks, 0, marks.covering(oldest))
	if len(marks) > marksMax {
		closest := 1
		span := func(i int) int64 { return marks[i+1].unixMillis - marks[i-1].unixMillis }
		for i := 2; i < len(marks)-1; i++ {
			if span(i) < span(closest) {
				closest = i
			}
		}
		marks = slices.Delete(marks, closest, closest+1)
	}
	*a = marks
}

// covering returns the index of the last mark at or before an ordinal, or else zero.
func (a arrivals) covering(ordinal uint64) int {
	i := 0
	for i+1 < len(a) && a[i+1].ordinal <= ordinal {
		i++
	}
	return i
}

// oldestOrdinal is that of the first ready message. A returned one is taken to be among
// the latest that were delivered.
func (q *Queue) oldestOrdinal() uint64 { return q.published - uint64(q.ready()) }

// OldestUnixMillis is about when the first ready message was published, or zero if there is none.
func (q *Queue) OldestUnixMillis() int64 {
	if q.ready() == 0 || len(q.arrivals) == 0 {
		return 0
	}
	return q.arrivals[q.arrivals.covering(q.oldestOrdinal())].unixMillis
}

func (a arrivals) append(b []byte) []byte {
	b = wire.Count(b, len(a))
	for _, m := range a {
		b = wire.Int(wire.Uint(b, m.ordinal), m.unixMillis)
	}
	return b
}

func readArrivals(r *wire.Reader) (a arrivals) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		a = append(a, mark{r.Uint(), r.Int()})
	}
	return a
}
