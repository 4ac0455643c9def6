package queue

import "github.com/drover-mq/drover/internal/base/wire"

// A temporary queue goes on taking messages after its consumer's node has died, since that node may only be paused. Some of them
// would otherwise have gone elsewhere, or back to their publisher. If the queue then ends, those are stranded: they go to the
// quarantine first. See journal/bugs/dead-workers-queue-still-confirms.md.

// KeepIfStranded marks a Publish, a Forward or a Vet of such a message. It needs version.Fourth.
const KeepIfStranded Options = 1 << 26

// WasStranded marks the Forward that takes one to the quarantine: see Stats.StrandedBytes. It needs version.Fourth.
const WasStranded Options = 1 << 28

// Stranded is the Reason of such a message. It goes to the quarantine whatever its queue's dead-letter route.
const Stranded = Expired | diedInDoubt

const (
	// keepBit is the bit of Message.ordinalHigh that KeepIfStranded sets.
	keepBit = 1 << 14
	// storedKeepBit stands for it above the stored count of attempts. It needs fourthFormat.
	storedKeepBit = 1 << 33
)

// stranding is how far a queue has got with that. Zero is nothing to keep.
type stranding uint8

const (
	// mayStrand says that it has had a message with keepBit.
	mayStrand stranding = iota + 1
	// isStranding says that it is shedding all its ready messages, and ends once its letters have left.
	isStranding
)

func (m *Message) isKeptIfStranded() bool { return m.ordinalHigh&keepBit != 0 }

func (m *Message) setKeptIfStranded(is bool) {
	if m.ordinalHigh &^= keepBit; is {
		m.ordinalHigh |= keepBit
	}
}

// markToKeep precedes the storing of a command's message.
func (q *Queue) markToKeep(m *Message, c *Command) {
	if c.Options&WasStranded != 0 {
		q.strandedBytes += int64(m.Length)
	}
	if s := &q.settings; c.Options&KeepIfStranded != 0 && q.isFourth && !s.Transient && (s.AutoDelete || s.Expires > 0) {
		m.setKeptIfStranded(true)
		q.stranding = max(q.stranding, mayStrand)
	}
}

// A cutoff is what a queue that isStranding has yet to do as an ordinary one. That can take any time, since a target may be full.
type cutoff struct {
	// ordinal is the last message that may still take the dead-letter route, and letters is Died as of the last that has.
	ordinal, letters uint64
}

func (q *Queue) appendStranding(b []byte) []byte {
	if b = append(wire.Int(b, q.strandedBytes), byte(q.stranding)); q.stranding == isStranding {
		b = wire.Uint(wire.Uint(b, q.cutoff.ordinal), q.cutoff.letters)
	}
	return b
}

func (q *Queue) readStranding(r *wire.Reader) {
	if q.strandedBytes, q.stranding = r.Int(), stranding(r.Byte()); q.stranding == isStranding {
		q.cutoff = cutoff{r.Uint(), r.Uint()}
	}
}

// turnsAway reports whether the queue answers a message as if it had ended, since it would never end if it kept them all.
// It does so only once it waits for nothing but the quarantine. A result has passed its Vet already.
func (q *Queue) turnsAway(c *Command) bool {
	return q.stranding == isStranding && c.Options&(KeepIfStranded|IsResult) == KeepIfStranded && q.dead.buried >= q.cutoff.letters && q.resultCount() == 0
}

// stopStranding follows a declare, or a new consumer. The messages that have been shed stay so.
func (q *Queue) stopStranding() {
	if q.stranding == isStranding {
		q.stranding, q.cutoff, q.strandedBytes = mayStrand, cutoff{}, 0
	}
}

// reviewEnd reports whether a temporary queue ends now.
func (q *Queue) reviewEnd() bool {
	if q.stranding != isStranding {
		isLate := q.lateness.leftLate && !q.inUse() && !q.settings.Transient
		keepsSome := isLate && q.stranding == mayStrand && (q.isDeserted() || q.UnusedDeadline() <= q.nowMillis)
		if !keepsSome {
			if ends := q.reviewDesertion(q.inUse()); ends || !isLate || !q.lingers() {
				return ends
			}
		}
		q.stranding, q.cutoff, q.strandedBytes = isStranding, cutoff{q.published, q.Died()}, q.bytes
		q.dropExcess()
	}
	q.deserted, q.endsAtLetter = false, 0
	return q.ready()+q.leaving() == 0
}

// lingers reports whether only its letters keep an unattended queue from ending. No limit holds it, so it must not go on collecting.
func (q *Queue) lingers() bool {
	hasExpired := q.lateness.isOverdue && !q.IsStill() && q.nowMillis >= max(q.expiresMillis(), q.sparedUntilMillis())
	return q.endsAtLetter != 0 || hasExpired && q.leaving() > 0
}

// deathOf returns the reason for which a message dies, where an ordinary queue would give why.
func (q *Queue) deathOf(m *Message, why Reason) Reason {
	switch {
	case why != Expired && why != MaxLen, m.ordinal() == 0: // One that was refused has none.
	case q.stranding == isStranding && m.ordinal() > q.cutoff.ordinal:
		return Stranded
	case m.isKeptIfStranded() && !q.settings.DeadLetter && q.nowMillis >= q.unattendedFromMillis():
		return Stranded
	}
	return why
}

// noteLetter follows the death of a message that is passed on.
func (q *Queue) noteLetter(why Reason) {
	if q.stranding == isStranding && why != Stranded {
		q.cutoff.letters = q.Died()
	}
}

// reasonToShed says why the next message of the excess dies.
func (q *Queue) reasonToShed() Reason {
	if q.stranding == isStranding && !q.exceedsLimit() {
		return Stranded
	}
	return MaxLen
}
