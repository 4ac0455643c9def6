package queue

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/wire"
)

// A queue ends in two steps, and neither can be undone. See journal/closed-queues.md.
//
//	         a delete, its last consumer or          it holds no delivery, dead
//	Open ─── owner leaving, or its expiry ──▶ Closed ─── letter or result ──────▶ Sealed
//
// Most queues take both steps in one entry. Before version.Fifth there was no state Closed: see replay.go.

// State says how far a queue has got towards its end.
type State uint8

// The states.
const (
	// An Open queue serves clients.
	Open State = iota
	// A Closed queue takes no message, has no consumer and makes no delivery. The deliveries that it has made can still be
	// settled and committed, and it passes on its dead letters and results.
	Closed
	// A Sealed queue never changes again.
	Sealed
)

func (s State) String() string { return [...]string{"open", "closed", "sealed"}[s] }

// Options of a Seal, which need version.Fifth.
const (
	// Closes makes sure that the queue follows that version, even if its leader has yet to hear of it.
	// It also marks the Claim of a Seal that has no condition.
	Closes Options = 1 << 30
	// Erases has the queue drop all that it owes, and be sealed at once.
	Erases Options = 1 << 31
)

// ClientFailed marks the Cancel or Release of a consumer that ends without its client's asking. It needs version.Fifth.
// On a KeepHeld it says that the client has tried to finish none of those, so they may be a subscriber's broadcasts. An open queue then marks none.
const ClientFailed Options = 1 << 32

// Unfinished is the Reason of a message that a closed queue keeps, and of SetAside. It goes to the quarantine whatever its route.
const Unfinished = Rejected | diedInDoubt

// cause says why a queue was closed, and so what becomes of the messages that are ready, or that come back.
type cause uint8

const (
	// deleted drops them, as a client has asked.
	deleted cause = iota
	// unused drops those that no tool has brought, since its clients have left or it has expired.
	unused
	// clientFailure is unused where the last consumer's channel or connection has failed. It also keeps those that have KeepIfStranded.
	clientFailure
	// nodeFailure is the same for that consumer's node. No tenant can bring it about, so what it keeps counts for no limit.
	nodeFailure
	// dropsNothing keeps them all. The delete had IfEmpty, or the queue cannot tell which messages it was meant to drop.
	dropsNothing
)

// State returns the queue's state.
func (q *Queue) State() State { return q.state }

// Sealed reports whether the queue has ended, and owes nothing.
func (q *Queue) Sealed() bool { return q.state == Sealed }

// EndedLate reports whether an auto-delete queue has ended for want of a consumer that may have left long before.
func (q *Queue) EndedLate() bool {
	return q.state != Open && q.settings.AutoDelete && q.lateness.leftLate
}

// HasPassedAll reports whether the queue is sealed, and every result that it ever had has reached its queues.
func (q *Queue) HasPassedAll() bool {
	return q.state == Sealed && q.owedNothing && q.LossRevision() == 0
}

// KeepsUnroutable reports whether a dead letter that has no route waits for one.
// Until then this queue is its only place, so a plain delete drops it like the queue's other messages.
func (q *Queue) KeepsUnroutable() bool {
	return q.LetterSettings().KeepUnroutable && (q.state != Closed || q.cause != deleted)
}

// IsFifth reports whether the queue follows the rules of version.Fifth, and so outlasts its deliveries.
func (q *Queue) IsFifth() bool { return q.isFifth }

func (q *Queue) assertIs(want State, doing string) {
	if q.state != want {
		panic(fmt.Sprintf("a queue that is %v %s", q.state, doing))
	}
}

// isGoneFor reports whether a closed queue refuses a command. Any other only finishes what has begun.
func (q *Queue) isGoneFor(c *Command) bool {
	switch c.Verb {
	case Publish, Forward, Vet, EndRound, Consume, Get, Inspect, Purge:
		return q.state == Closed
	case Seal:
		return q.state == Closed && c.Options&Erases == 0
	}
	return false
}

// endIf applies a Seal.
func (q *Queue) endIf(c *Command) Result {
	if c.Options&Erases != 0 {
		return q.sealIf(c)
	}
	if code := q.refusalOf(c, q.removable()); code != OK {
		return Result{Code: code}
	}
	dropped := q.Length()
	q.lateness = lateness{}
	switch {
	case c.IfEmpty:
		q.close(dropsNothing)
	case c.KeepsLetters:
		q.close(unused)
	default:
		q.close(deleted)
	}
	return Result{Messages: uint64(dropped)}
}

// sealIf applies a Seal that skips the state Closed.
func (q *Queue) sealIf(c *Command) Result {
	dropped := q.removable() + q.leaving()
	if code := q.refusalOf(c, dropped); code != OK {
		return Result{Code: code}
	}
	q.lateness = lateness{}
	q.seal()
	return Result{Messages: uint64(dropped)}
}

// refusalOf checks the conditions of a Seal that would drop so many messages.
func (q *Queue) refusalOf(c *Command, dropped int) Code {
	countsHeld := c.IfUnused && c.Options&IgnoreUnacked == 0 || q.state == Closed
	switch {
	case c.IfUnused && q.consumers.count > 0:
		return InUse
	case c.IfUnused && q.inUse():
		return Awaiting
	case c.IfEmpty && (dropped > 0 || q.ExpectsResults() || countsHeld && q.unacked > 0):
		return NotEmpty
	case q.mustAwaitTransit(c):
		return InTransit
	}
	return OK
}

func (q *Queue) close(why cause) {
	q.assertIs(Open, "is closed")
	q.state, q.cause = Closed, why
	for _, s := range q.sessions {
		for s.consumers.Len() > 0 {
			q.unsubscribe(s, s.consumers.First().id)
		}
		s.Awaited, s.TimedOut = nil, nil
		q.touch(s)
	}
	q.inbox, q.handover, q.claims = inbox{}, handover{}, nil
	q.seen.clear()
	if why == nodeFailure {
		q.strandedBytes = q.bytes
	}
}

// reviewEnd follows each entry.
func (q *Queue) reviewEnd() {
	if q.state == Open && q.hasOutlivedItsUse() {
		q.close(q.causeOfDisuse())
		q.dropExcess()
	}
	q.deserted, q.lostClient = false, false
	if q.state != Closed {
		return
	}
	if q.ready() > 0 && !q.owesLetters() {
		q.purge()
	}
	if q.owedNothing = q.ready()+q.unacked+q.leaving() == 0; q.owedNothing {
		q.seal()
	}
}

func (q *Queue) hasOutlivedItsUse() bool {
	return q.isDeserted() && !q.inUse() || q.UnusedDeadline() <= q.nowMillis || q.hasPassedOnAllDelays()
}

func (q *Queue) causeOfDisuse() cause {
	switch {
	case q.settings.Transient:
		return unused
	case q.lateness.leftLate:
		return nodeFailure
	case q.lostClient:
		return clientFailure
	}
	return unused
}

// shedsAll reports whether the queue must look at each ready message, as a length limit would, since it may keep some.
func (q *Queue) shedsAll() bool {
	if q.state != Closed {
		return q.isStranding
	}
	switch q.cause {
	case deleted:
		return false
	case unused:
		return q.mayHoldBrought
	case clientFailure, nodeFailure:
		return q.mayHoldBrought || q.mayStrand
	default:
		return true
	}
}

// reasonToShed says why the next message of the excess dies.
func (q *Queue) reasonToShed() Reason {
	switch {
	case q.state == Closed && q.cause == dropsNothing:
		return Unfinished
	case q.exceedsLimit():
		return MaxLen
	}
	return Stranded
}

// keepHeld applies a KeepHeld.
func (q *Queue) keepHeld(s *Session, c *Command) {
	for d := range s.listed(c.Data) {
		if q.state == Closed {
			q.keepUnfinished(s, d)
		} else if q.settings.AutoDelete && !q.settings.Transient && c.Options&ClientFailed == 0 { // The same failure may be about to end it.
			d.setKeptIfStranded(true)
			q.mayStrand = true
		}
	}
	s.held.sweep()
}

// keepUnfinished takes back a delivery that cannot come again, although its worker has not chosen to give it up.
func (q *Queue) keepUnfinished(s *Session, d *Delivery) {
	q.assertIs(Closed, "quarantines a delivery")
	m := q.takeBack(s, d)
	m.Redelivered = true
	q.kill(m, Unfinished)
}

// appendEnd needs fifthFormat. Whether the queue is sealed is in every format.
func (q *Queue) appendEnd(b []byte) []byte {
	return wire.Bool(append(wire.Bool(b, q.state == Closed), byte(q.cause)), q.owedNothing)
}

func (r *messageReader) end() {
	q := r.q
	if isClosed := r.Bool(); isClosed {
		r.require(q.state == Open)
		q.state = Closed
	}
	q.cause, q.owedNothing = cause(r.Byte()), r.Bool()
	r.require(q.cause <= dropsNothing)
}
