package queue

import (
	"github.com/drover-mq/drover/internal/base/wire"
)

// Priorities and delays need more than one line of ready messages.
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
	// IsLevel gives each new message the default. It alone can be set later, and needs seventhFormat.
	IsLevel bool `cbor:",omitempty"`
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

// serial is the number, among the queue's deliveries, of the message's first since it was published or has paused.
func (m *Message) serial() uint64 { return uint64(m.place & (1<<rankShift - 1)) }

func (m *Message) wasDelivered() bool { return m.serial() != 0 }

// enqueue adds a new message to the line of its priority. One with a key has the default, since it must not pass an older one of that key.
func (b *backlog) enqueue(e *env, m Message, priority Priority) {
	o := e.settings.Order
	b.ranksImplied = b.ranksImplied || e.isFourth && b.isIdle()
	if b.ranksImplied && priority.Implied != 0 {
		priority = Priority{Set: true, Value: priority.Implied}
	}
	if p := min(priority.Value, o.MaxPriority); priority.Set && p != o.DefaultPriority && !m.HasKey() && !o.IsLevel {
		b.others.push(b.others.open(firstFurtherLine+LineID(p)), m)
		b.diverted++
	} else {
		b.fresh.push(m)
	}
}

// nextLine returns the line from which the next message comes, and its rank. That is nil if it is a returned one.
func (b *backlog) nextLine(e *env) (next *line, rank int64) {
	next = &b.fresh
	for _, l := range b.others.inUse() {
		if l.len() == 0 {
			continue
		}
		if r := e.settings.Order.rankOf(l.id); r < 0 || b.fresh.len() == 0 {
			next, rank = &l.line, r
		}
		break
	}
	if r := &b.returns.atHand; r.len() > 0 && (next.len() == 0 || r.first().rank() <= rank) {
		return nil, 0
	}
	return next, rank
}

func (o Order) rankOf(id LineID) int64 { return int64(o.DefaultPriority) - int64(id-firstFurtherLine) }
