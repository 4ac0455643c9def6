package queue

import (
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A queue ends in two steps, and neither can be undone. See journal/closed-queues.md.
//
//	         a delete, its last consumer or          it has no delivery, dead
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

// ending is how far a queue has got towards its end, and all that it knows of when and why that will come.
//
//	state    cause   owedNothing   lingering
//	Open     zero    false         only before version.Fifth
//	Closed   set     false         zero
//	Sealed   is kept if it was Closed, or is zero
type ending struct {
	state State
	cause cause
	// owedNothing says that it was sealed with nothing left to pass on.
	owedNothing bool
	// deserted says that the last consumer left during this entry, and lostClient that it had ClientFailed.
	deserted, lostClient bool
	lateness             lateness
	// mayStrand says that the queue has had a message with keptIfStranded.
	mayStrand bool
	// mayHaveBrought says that some ready or held message may have the mark brought. The marks of spilled
	// messages are on disk, so only an empty queue is known to have none.
	mayHaveBrought bool
	usedMillis     int64 // the last use, for Settings.Expires
	strandedBytes  int64 // as in Stats
	lingering
}

func (x *ending) assertIs(want State, doing string) {
	if x.state != want {
		invariant.Broken("a queue that is %v %s", x.state, doing)
	}
}

func (x *ending) close(why cause, bytes int64) {
	x.assertIs(Open, "is closed")
	x.state, x.cause = Closed, why
	if why == nodeFailure {
		x.strandedBytes = bytes
	}
}

func (x *ending) seal() {
	if x.state == Sealed {
		invariant.Broken("a queue is sealed twice")
	}
	x.state, x.deserted = Sealed, false
}

func (x *ending) isClosedBy(why cause) bool { return x.state == Closed && x.cause == why }

// isGoneFor reports whether a closed queue refuses a command. Any other only finishes what has begun.
func (x *ending) isGoneFor(c *Command) bool {
	switch c.Verb {
	case Publish, Forward, Vet, EndRound, Consume, Get, Inspect, Purge:
		return x.state == Closed
	case Seal:
		return x.state == Closed && c.Options&Erases == 0
	}
	return false
}

// causeOf returns that of a Seal.
func causeOf(c *Command) cause {
	switch {
	case c.IfEmpty:
		return dropsNothing
	case c.KeepsLetters:
		return unused
	}
	return deleted
}

// causeOfDisuse returns that of a queue which its consumers have left, or which has expired.
func (x *ending) causeOfDisuse(e *env) cause {
	switch {
	case e.settings.Transient:
		return unused
	case x.lateness.leftLate:
		return nodeFailure
	case x.lostClient:
		return clientFailure
	}
	return unused
}

// shedsAll reports whether the queue must look at each ready message, as a length limit would, since it may keep some.
func (x *ending) shedsAll() bool {
	if x.state != Closed {
		return x.isStranding
	}
	switch x.cause {
	case deleted:
		return false
	case unused:
		return x.mayHaveBrought
	case clientFailure, nodeFailure:
		return x.mayHaveBrought || x.mayStrand
	default:
		return true
	}
}

// reasonToShed says why the next message of the excess dies.
func (x *ending) reasonToShed(exceedsLimit bool) Reason {
	switch {
	case x.isClosedBy(dropsNothing):
		return Unfinished
	case exceedsLimit:
		return MaxLen
	}
	return Stranded
}

// markBrought precedes the storing of a command's message.
func (x *ending) markBrought(e *env, m *Message, c *Command) {
	if c.Options&IsBrought != 0 && e.isFifth {
		m.set(brought, true)
		x.mayHaveBrought = true
	}
}

// markIfMayStrand precedes the storing of one that is not dead.
func (x *ending) markIfMayStrand(e *env, m *Message, c *Command) {
	if c.Options&WasStranded != 0 {
		x.strandedBytes += int64(m.Length)
	}
	if s := &e.settings; c.Options&KeepIfStranded != 0 && e.isFourth && !s.Transient && (s.AutoDelete || s.Expires > 0) {
		x.keepIfStranded(m)
	}
}

func (x *ending) keepIfStranded(m *Message) {
	m.set(keptIfStranded, true)
	x.mayStrand = true
}

// keepsStranded is false in a queue that has ended without a failure, and sheds its messages only to find the brought ones.
func (x *ending) keepsStranded(m *Message) bool {
	return m.has(keptIfStranded) && !x.isClosedBy(unused)
}

// deathOf returns the reason for which a message dies, where an ordinary queue would give why.
func (x *ending) deathOf(e *env, ss *sessions, m *Message, why Reason) Reason {
	switch {
	case why == Stranded && x.isClosedBy(clientFailure) && m.has(keptIfStranded):
		return Unfinished
	case why != Expired && why != MaxLen, m.ordinal() == 0: // One that was refused has none.
	case x.isStranding && m.ordinal() > x.cutoff.ordinal:
		return Stranded
	case m.has(keptIfStranded) && !e.settings.DeadLetter && e.nowMillis >= x.unattendedFromMillis(e, ss):
		return Stranded
	}
	return why
}

// appendEnd needs fifthFormat. Whether the queue is sealed is in every format.
func (x *ending) appendEnd(b []byte) []byte {
	return wire.Bool(append(wire.Bool(b, x.state == Closed), byte(x.cause)), x.owedNothing)
}

func (r *messageReader) end(x *ending) {
	isClosed := r.Bool()
	if isClosed {
		r.require(x.state == Open)
		x.state = Closed
	}
	x.cause, x.owedNothing = cause(r.Byte()), r.Bool()
	r.require(x.cause <= dropsNothing)
}
