// Package queue is one queue's replicated state machine. It is pure: it has no
// clock, socket or disk, and every copy that applies the same entries holds
// the same state.
//
// An entry is a time and a list of [Op]. Most ops are a batch of numbered
// [Command] from one gateway's [Session]. Only a session's next number applies,
// so a gateway can send a command any number of times to any number of leaders.
//
// A [Message] is a reference to the bytes, and a deep backlog is only a range of
// addresses in cold files (line.go). A message moves like this:
//
//	publish ─▶ ready ─▶ delivered to a session ─▶ acked, and gone
//	            ▲ │          │ │
//	            └─│─returned─┘ │ rejected, or returned too often
//	     expired, ▼ overflow   ▼
//	             dead ─▶ buried, once its dead-letter targets have taken it
//
// Applying a command also hands ready messages to consumers that have credit.
// So a delivery needs no entry of its own, and every copy knows what was
// delivered to whom under which number. Apply returns no effects, because they
// could be lost with a leader: whoever leads reads from the state what each
// session is owed (results, deliveries) and what is due (Deadline, Dead).
package queue

import (
	"container/heap"
	"fmt"
	"iter"
	"math"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// millisMax bounds times and TTLs, so that their sums cannot overflow.
const millisMax = 1 << 60

// Queue is the state of one queue. The zero value is a newly bootstrapped one.
type Queue struct {
	// Touched, if set, is told of each session that Apply changes, perhaps
	// many times. It must not call the Queue.
	Touched func(gateway ident.Node)
	// Spilled, if set, is given each page that Apply makes. Later states refer to it.
	Spilled func(*cold.Spill)

	settings    Settings
	revision    uint64
	configured  bool
	sealed      bool
	rewoundTerm uint64
	nowMillis   int64
	usedMillis  int64 // the last use, for Settings.Expires
	clock       Clock
	// lastExpiryMillis is the latest expiry that any message has been given.
	lastExpiryMillis int64

	// Every returned message was delivered once, so it is older than every
	// fresh one. Together they are the ready messages.
	returned returned
	fresh    line
	dead     line
	buried   uint64 // the position of the first dead message
	outbox   Outbox
	inbox    inbox

	sessions  []*Session  // by gateway
	consumers []*consumer // in the order in which they get their turns
	// starved saves looking for a consumer when none has gained credit since
	// the last look.
	starved bool
	streak  streak
	// deserted says that the last consumer left during this entry.
	deserted bool

	unacked               int
	bytes, readyBodyBytes int64
	published, delivered  uint64
	arrivals              arrivals
}

// Apply does what an entry says. If the entry is malformed, every copy stops
// at the same point of it.
func (q *Queue) Apply(index uint64, entry []byte) error {
	r := wire.NewReader(entry)
	if v := r.Byte(); v != entryVersion {
		return fmt.Errorf("entry %d has version %d: %w", index, v, wire.ErrMalformed)
	}
	if q.sealed {
		return nil
	}
	q.nowMillis = min(max(q.nowMillis, r.Int()), millisMax)
	q.dispatch()
	var err error
	for r.Len() > 0 && !q.sealed && err == nil {
		op := readOp(r)
		if err = r.Err(); err == nil {
			err = q.do(&op, index, len(entry)-r.Len())
		}
	}
	q.finishEntry()
	if err != nil {
		return fmt.Errorf("entry %d: %w", index, err)
	}
	return nil
}

// do applies an op that ends at the given offset of an entry.
func (q *Queue) do(op *Op, index uint64, end int) error {
	switch op.Kind {
	case Batch:
		return q.applyBatch(op, index, end)
	case Fence:
		if s := q.Session(op.Gateway); s != nil && s.Epoch == op.Epoch {
			q.evict(s)
			s.Fences++
		}
	case Configure:
		q.configure(op.Revision, op.Settings)
	case Bury:
		if op.Revision == q.outbox.Version {
			q.replan(op.First, op.Commands)
		}
	case SetClock:
		q.clock = op.Clock
	case Spill:
		q.spill(op.Line, op.First)
	case Load:
		q.line(op.Line).load(op.Commands)
	case Rewind:
		q.flagAll()
		q.rewoundTerm = max(q.rewoundTerm, op.First)
	case GiveBack:
		if s := q.Session(op.Gateway); s != nil && s.Epoch == op.Epoch {
			q.giveBack(s, op.Commands)
		}
	}
	q.dispatch()
	return nil
}

func (q *Queue) configure(revision uint64, s *Settings) {
	if q.configured && revision <= q.revision {
		return
	}
	q.restartTimers(s)
	q.settings, q.revision, q.configured, q.starved = *s, revision, true, false
	if !s.DeadLetter {
		q.dropLetters()
	}
}

// finishEntry does what time has made due. It comes after the commands, so an
// ack or a use that arrives together with its deadline still counts.
func (q *Queue) finishEntry() {
	if q.sealed {
		return
	}
	q.timeOutConsumers()
	q.dispatch()
	if q.deserted && q.settings.AutoDelete && len(q.consumers) == 0 || q.unusedDeadline() <= q.nowMillis {
		q.seal()
	}
	q.deserted = false
}

func (q *Queue) publish(c *Command, index uint64, offset int) Code {
	s := &q.settings
	if s.Overflow == RejectPublish && (s.MaxLength.exceededBy(int64(q.ready())+1) || s.MaxBytes.exceededBy(q.readyBodyBytes+int64(c.N))) {
		return Full
	}
	m := Message{Index: index, Offset: uint32(offset), Length: uint32(len(c.Data)), bodyBytes: uint32(c.N)}
	ttl := c.TTLMillis
	if own := s.MessageTTLMillis; own.Set && (!ttl.Set || own.N < ttl.N) {
		ttl = own
	}
	if ttl.Set {
		m.expiresMillis = max(q.nowMillis+min(ttl.N, millisMax), 1)
		q.lastExpiryMillis = max(q.lastExpiryMillis, min(m.expiresMillis, millisMax))
	}
	m.Redelivered = c.Stamp != nil && c.Stamp.Redelivered
	q.fresh.push(m)
	q.bytes += int64(m.Length)
	q.readyBodyBytes += int64(m.bodyBytes)
	q.published++
	q.arrivals.note(mark{q.published - 1, q.nowMillis + q.clock.WallAheadMillis}, q.oldestOrdinal())
	// A TTL of zero means "to a consumer that can take it now, or to nobody".
	if m.expiresMillis == q.nowMillis && q.ready() == 1 {
		q.deliverOldest()
	}
	return OK
}

func (q *Queue) ready() int { return len(q.returned) + q.fresh.len() }

// oldest returns the first ready message, or nil if there is none or it waits for a Load.
func (q *Queue) oldest() *Message {
	if len(q.returned) > 0 {
		return &q.returned[0]
	}
	return q.fresh.first()
}

func (q *Queue) takeOldest() (m Message) {
	if len(q.returned) > 0 {
		m = heap.Pop(&q.returned).(Message)
	} else {
		m = q.fresh.pop()
	}
	q.readyBodyBytes -= int64(m.bodyBytes)
	return m
}

func (q *Queue) putBack(m Message) {
	heap.Push(&q.returned, m)
	q.readyBodyBytes += int64(m.bodyBytes)
}

// dispatch hands ready messages to consumers while it can, and then enforces
// the length limits on the rest. It leaves no expired message at the head.
func (q *Queue) dispatch() {
	for q.expire(); q.oldest() != nil; q.expire() {
		if q.deliverOldest() {
			continue
		}
		s := &q.settings
		tooLong := s.MaxLength.exceededBy(int64(q.ready())) || s.MaxBytes.exceededBy(q.readyBodyBytes)
		if s.Overflow != DropHead || !tooLong {
			return
		}
		q.kill(q.takeOldest(), MaxLen)
	}
}

// deliverOldest reports whether a consumer could take the first ready message.
func (q *Queue) deliverOldest() bool {
	c := q.takeTurn()
	if c == nil {
		return false
	}
	m := q.takeOldest()
	c.unacked++
	c.windowUsed += Cost(int(m.Length))
	q.deliver(c.session, c.id, m)
	return true
}

// expire kills messages from the head only, as RabbitMQ does.
func (q *Queue) expire() {
	for m := q.oldest(); m != nil && m.expiresMillis != 0 && m.expiresMillis <= q.nowMillis; m = q.oldest() {
		q.kill(q.takeOldest(), Expired)
	}
}

func (q *Queue) kill(m Message, why Reason) {
	if !q.settings.DeadLetter {
		q.bytes -= int64(m.Length)
		return
	}
	m.Reason, m.place = why, 0
	q.dead.push(m)
}

func (q *Queue) bury(below uint64) {
	for ; q.buried < below && q.dead.first() != nil; q.buried++ {
		q.bytes -= int64(q.dead.pop().Length)
	}
}

func (q *Queue) purge() int {
	n := q.ready()
	for len(q.returned) > 0 {
		q.bytes -= int64(q.takeOldest().Length)
	}
	q.bytes -= q.fresh.clear().bytes
	q.readyBodyBytes = 0
	return n
}

// seal drops everything but the sessions' numbers and results, from which a
// gateway can still tell exactly which of its commands applied.
func (q *Queue) seal() {
	for _, s := range q.sessions {
		s.consumers, s.held, s.TimedOut = nil, ledger{}, nil
		q.touch(s)
	}
	q.returned, q.fresh, q.dead, q.consumers = nil, line{}, line{}, nil
	q.unacked, q.bytes, q.readyBodyBytes = 0, 0, 0
	q.outbox.Plan, q.inbox = nil, inbox{}
	q.sealed, q.deserted = true, false
}

// Never is the Deadline of a queue in which nothing can expire.
const Never = math.MaxInt64

// Deadline is the queue's time, in milliseconds, at which an entry, even an empty
// one, would make something expire.
func (q *Queue) Deadline() int64 {
	due := q.unusedDeadline()
	if m := q.oldest(); m != nil && m.expiresMillis != 0 {
		due = min(due, m.expiresMillis)
	}
	if q.settings.ConsumerTimeout > 0 && q.unacked > 0 {
		for _, s := range q.sessions {
			due = min(due, q.settleDeadline(s))
		}
	}
	return due
}

// unusedDeadline spares a queue that has dead messages to pass on: a delay
// queue's TTL and expiry are often close together.
func (q *Queue) unusedDeadline() int64 {
	if q.settings.Expires <= 0 || len(q.consumers) > 0 || q.dead.len() > 0 || q.sealed {
		return Never
	}
	return q.usedMillis + q.settings.Expires.Milliseconds()
}

// Dead yields the messages that wait to be dead-lettered, from a position on,
// each with its position. It stops at those that wait for a Load.
func (q *Queue) Dead(from uint64) iter.Seq2[uint64, *Message] {
	return func(yield func(uint64, *Message) bool) {
		skip := min(max(from, q.buried)-q.buried, uint64(q.dead.len()))
		for i, m := range q.dead.atHand(int(skip)) {
			if !yield(q.buried+uint64(i), m) {
				return
			}
		}
	}
}

// Settings returns the settings in force, and whether there have been any.
func (q *Queue) Settings() (s Settings, revision uint64, configured bool) {
	return q.settings, q.revision, q.configured
}

// Sealed reports whether the queue has ended. Nothing changes after that.
func (q *Queue) Sealed() bool { return q.sealed }

// Stats returns the queue's gauges and counters.
func (q *Queue) Stats() Stats {
	return Stats{
		Ready: q.ready(), Unacked: q.unacked, Consumers: len(q.consumers), Dead: q.dead.len(),
		Bytes: q.bytes, Published: q.published, Delivered: q.delivered,
	}
}
