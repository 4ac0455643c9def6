package queue

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Priorities and delays need more than one line of ready messages. A queue makes each further line
// when it first needs it, and keeps it, since a line remembers which addresses it has used.
//
// With priorities, FreshLine has the default priority and every other priority has a line of its own.
// So a queue whose messages set none costs what a plain one does.

// Order is how a queue orders its messages. It is fixed when the queue is declared.
// The zero value is first in, first out. Any other needs orderingFormat.
type Order struct {
	// A message counts as having at most MaxPriority, and DefaultPriority if it gives none.
	MaxPriority, DefaultPriority uint8
	// Delays says that the queue has no consumers, and passes each message on when its delay is over: see delay.go.
	Delays bool
}

// furtherLine is a line beyond FreshLine and DeadLine.
type furtherLine struct {
	line
	id     LineID
	pushed uint64
}

// further returns a line, or nil if the queue has yet to make it.
func (q *Queue) further(id LineID) *furtherLine {
	if id.isReturnLine() {
		return q.stowed.line(id)
	}
	if id >= firstPauseLine {
		return q.work.line(id)
	}
	return lineAmong(q.others, id)
}

// lineAmong returns one of some lines that are sorted by falling ID, or nil.
func lineAmong(lines []*furtherLine, id LineID) *furtherLine {
	if i, ok := searchLines(lines, id); ok {
		return lines[i]
	}
	return nil
}

func searchLines(lines []*furtherLine, id LineID) (int, bool) {
	return slices.BinarySearchFunc(lines, id, func(l *furtherLine, id LineID) int { return int(id) - int(l.id) })
}

// pushAmong adds a message to such a line, which it makes if need be, and returns.
func pushAmong(lines *[]*furtherLine, id LineID, m Message) *furtherLine {
	i, ok := searchLines(*lines, id)
	if !ok {
		*lines = slices.Insert(*lines, i, &furtherLine{id: id})
	}
	(*lines)[i].add(m)
	return (*lines)[i]
}

func (l *furtherLine) add(m Message) {
	l.push(m)
	l.pushed++
}

func (q *Queue) pushFurther(id LineID, m Message) {
	pushAmong(&q.others, id, m)
	q.inOthers.atHand++
}

// othersCount sums up the further lines, since a pass over hundreds for each message would cost more than all else.
// A push or a pop changes it by one. Whatever else changes a further line calls countOthers.
type othersCount struct{ atHand, paged int }

func (c othersCount) sum() int { return c.atHand + c.paged }

func countLines(lines []*furtherLine) (c othersCount) {
	for _, l := range lines {
		c.atHand += l.head.len + l.tail.len
		c.paged += l.middle.count
	}
	return c
}

func (q *Queue) countOthers() {
	q.inOthers = countLines(q.others)
	if s := q.stowed; s != nil {
		s.count = countLines(s.lines)
	}
	q.recountWork()
	q.reviewCulling()
}

// othersUnlessEmpty spares a queue whose consumers keep up the pass over its lines.
func (q *Queue) othersUnlessEmpty() []*furtherLine {
	if q.inOthers == (othersCount{}) {
		return nil
	}
	return q.others
}

// enqueue adds a new message to the line of its priority. One with a key has the default, since it must not pass an older one of that key.
func (q *Queue) enqueue(m Message, priority Priority) {
	o := q.settings.Order
	q.ranksImplied = q.ranksImplied || q.isFourth && q.ready()+q.unacked == 0
	if q.ranksImplied && priority.Implied != 0 {
		priority = Priority{Set: true, Value: priority.Implied}
	}
	if p := min(priority.Value, o.MaxPriority); priority.Set && p != o.DefaultPriority && !m.HasKey() {
		q.pushFurther(firstFurtherLine+LineID(p), m)
		q.diverted++
	} else {
		q.fresh.push(m)
	}
}

// Priority is a message's, if it has one.
type Priority struct {
	Set   bool
	Value uint8
	// Implied is the default of the message's protocol, if the message has no priority. Otherwise it is zero.
	Implied uint8
}

// append puts Implied in place of a Value that is not Set, where v0.4.0 ignores it.
func (p Priority) append(b []byte) []byte {
	if p.Set {
		return append(wire.Bool(b, true), p.Value)
	}
	return append(wire.Bool(b, false), p.Implied)
}

func readPriority(r *wire.Reader) Priority {
	if r.Bool() {
		return Priority{Set: true, Value: r.Byte()}
	}
	return Priority{Implied: r.Byte()}
}

// A place is a rank, above the number of the message's first delivery. The highest priority has the least rank, and
// the default has zero. So the returned messages are sorted by priority too, and each goes back to its old place.
const rankShift = 54

func (m *Message) rank() int64 { return m.place >> rankShift }

// Serial is the same in every delivery of the message, and no other message has it.
func (m *Message) Serial() uint64 {
	if n := m.ordinal(); n != 0 {
		return ordinalMax + n
	}
	return m.serial()
}

// LastSerial is at least the Serial of each message that the queue has had, and below that of each later one.
func (q *Queue) LastSerial() uint64 { return ordinalMax + q.published }

// serial is the number, among the queue's deliveries, of the message's first since it was published or has paused.
func (m *Message) serial() uint64 { return uint64(m.place & (1<<rankShift - 1)) }

func (m *Message) wasDelivered() bool { return m.serial() != 0 }

// nextLine returns the line from which the next message comes, and its rank. That is nil if it is a returned one.
func (q *Queue) nextLine() (next *line, rank int64) {
	next = &q.fresh
	for _, l := range q.othersUnlessEmpty() {
		if l.len() == 0 {
			continue
		}
		if r := q.rankOf(l); r < 0 || q.fresh.len() == 0 {
			next, rank = &l.line, r
		}
		break
	}
	if q.returned.len() > 0 && (next.len() == 0 || q.returned.first().rank() <= rank) {
		return nil, 0
	}
	return next, rank
}

// nextToExpire returns the line whose first message expires soonest, and when. As in nextLine, nil means the returned messages.
// Each priority has a head of its own, or a steady flow at a high one would keep the lower ones from ever expiring.
func (q *Queue) nextToExpire() (next *line, atMillis int64) {
	atMillis = Never
	if q.settings.Order.Delays || q.stowed.awaited() != nil {
		return nil, atMillis
	}
	consider := func(l *line, rank int64) {
		if m := l.first(); m != nil && m.expiresMillis != 0 && m.expiresMillis < atMillis && !q.returned.has(rank) {
			next, atMillis = l, m.expiresMillis
		}
	}
	_, atMillis = q.returned.nextToExpire()
	consider(&q.fresh, 0)
	for _, l := range q.others {
		consider(&l.line, q.rankOf(l))
	}
	return next, atMillis
}

func (q *Queue) rankOf(l *furtherLine) int64 {
	return int64(q.settings.Order.DefaultPriority) - int64(l.id-firstFurtherLine)
}
