package queue

// A worker that leaves, or times out, has not said that its message is at fault. It may have crashed on something that fails all
// messages alike, and no broker can tell. So a message that was ever charged in that way is in doubt, and its delivery
// limit never drops it: without a dead-letter route it goes to the quarantine. See journal/bugs/unseen-refusals-use-up-attempts.md.

const (
	// inDoubtBit is the top bit of Message.ordinalHigh.
	inDoubtBit = 1 << 15
	// storedDoubtBit stands for it above the stored count of attempts. It needs fourthFormat.
	storedDoubtBit = 1 << 32
	// diedInDoubt is added to the Reason of such a message by Death.
	diedInDoubt Reason = 1 << 3
)

// WornOut is DeliveryLimit for a message in doubt.
const WornOut = DeliveryLimit | diedInDoubt

// ResultRejected is the Reason of SetAside. Such a message goes to the quarantine whatever its route, since its worker has acked it.
const ResultRejected = Rejected | diedInDoubt

// MustBeKept reports whether a letter that has no route goes to the quarantine.
func (r Reason) MustBeKept() bool { return r&diedInDoubt != 0 }

// InDoubt turns a Requeue or a Fail into its kind that puts the message in doubt.
func (o Outcome) InDoubt() Outcome {
	switch o {
	case Requeue:
		return RequeueInDoubt
	case Fail:
		return FailInDoubt
	default:
		return o
	}
}

// WithoutDoubt undoes InDoubt.
func (o Outcome) WithoutDoubt() Outcome {
	switch o {
	case RequeueInDoubt:
		return Requeue
	case FailInDoubt:
		return Fail
	default:
		return o
	}
}

func (o Outcome) castsDoubt() bool { return o == Crash || o == RequeueInDoubt || o == FailInDoubt }

func (m *Message) isInDoubt() bool { return m.ordinalHigh&inDoubtBit != 0 }

func (m *Message) setInDoubt(is bool) {
	if m.ordinalHigh &^= inDoubtBit; is {
		m.ordinalHigh |= inDoubtBit
	}
}

// Death says why a dead message has died.
func (m *Message) Death() Reason {
	if m.isInDoubt() {
		return m.Reason | diedInDoubt
	}
	return m.Reason
}

func (m *Message) setDeath(why Reason) {
	m.Reason = why &^ diedInDoubt
	m.setInDoubt(why.MustBeKept())
}

// deathAtLimit is why a message dies that has exceeded its delivery limit.
func (m *Message) deathAtLimit() Reason {
	if m.isInDoubt() {
		return WornOut
	}
	return DeliveryLimit
}

func (m *Message) storedAttempts() uint64 {
	n := uint64(m.Attempts)
	if m.isInDoubt() {
		n |= storedDoubtBit
	}
	if m.isKeptIfStranded() {
		n |= storedKeepBit
	}
	return n
}

func (m *Message) setStoredAttempts(n uint64) {
	m.Attempts = uint32(n)
	m.setInDoubt(n&storedDoubtBit != 0)
	m.setKeptIfStranded(n&storedKeepBit != 0)
}

// passesOn reports whether a message that dies becomes a dead letter.
func (q *Queue) passesOn(why Reason) bool { return q.settings.DeadLetter || why.MustBeKept() }

// addLetter lets no letter take a former route that all earlier ones have finished with.
func (q *Queue) addLetter(m Message) {
	if q.dead.len() == 0 {
		q.formerSettings = nil
	}
	q.dead.push(m)
}
