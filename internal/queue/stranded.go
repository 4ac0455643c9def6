package queue

// A temporary queue goes on taking messages after its consumer's node has died, since that node may only be paused. Some of them
// would otherwise have gone elsewhere, or back to their publisher. If the queue then ends, those are stranded: they go to the
// quarantine first. See journal/bugs/dead-workers-queue-still-confirms.md.

// KeepIfStranded marks a Publish, a Forward or a Vet of such a message. It needs version.Fourth.
const KeepIfStranded Options = 1 << 26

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
	if s := &q.settings; c.Options&KeepIfStranded != 0 && q.isFourth && !s.Transient && (s.AutoDelete || s.Expires > 0) {
		m.setKeptIfStranded(true)
		q.stranding = max(q.stranding, mayStrand)
	}
}

// turnsAway reports whether the queue answers a message as if it had ended, since it would never end if it kept them all.
// A result has passed its Vet already.
func (q *Queue) turnsAway(c *Command) bool {
	return q.stranding == isStranding && c.Options&(KeepIfStranded|IsResult) == KeepIfStranded
}

// stopStranding follows a declare, or a new consumer. The messages that have been shed stay so.
func (q *Queue) stopStranding() { q.stranding = min(q.stranding, mayStrand) }

// reviewEnd reports whether a temporary queue ends now.
func (q *Queue) reviewEnd() bool {
	if q.stranding == mayStrand && q.lateness.leftLate && !q.inUse() && (q.isDeserted() || q.UnusedDeadline() <= q.nowMillis) {
		q.stranding = isStranding
		q.dropExcess()
	}
	if q.stranding == isStranding {
		q.deserted, q.endsAtLetter = false, 0
		return q.ready()+q.leaving() == 0
	}
	return q.reviewDesertion(q.inUse())
}

// reasonToShed says why the next message of the excess dies.
func (q *Queue) reasonToShed() Reason {
	if q.stranding == isStranding && !q.exceedsLimit() {
		return Stranded
	}
	return MaxLen
}
