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
	// clientFailure is unused where the last consumer's channel or connection has failed. It drops only what is spare.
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
	// mayStrand says that the queue has had a message that a failure may not drop.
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
