package queue

// This file decides what becomes of a message when its queue ends. It does not matter whether the message came as a publish,
// a result, a dead letter or a delayed message. See journal/a-message-needs-a-reason-to-go.md.

// mayDrop reports whether the queue's end is a reason to drop a message that no consumer holds. Any other goes to the quarantine.
func (x *ending) mayDrop(e *env, m *Message) bool {
	switch {
	case x.isClosedBy(deleted): // A client has asked for that.
		return true
	case m.IsBrought(), x.isClosedBy(dropsNothing):
		return false
	case x.isClosedBy(unused): // Its clients have left in order, or its time has run out.
		return true
	case m.has(keptIfStranded):
		return false
	case !e.keepsAtAFailure():
		return true
	}
	return m.has(spare)
}

// keepsAtAFailure reports whether a message needs the mark spare if it is to go with a consumer that has failed.
// A queue that is not auto-delete ends only when its expiry has run out after that.
func (e *env) keepsAtAFailure() bool {
	return e.isSeventh && e.settings.AutoDelete && !e.settings.Transient && !e.settings.Order.Delays
}

// shedsAll reports whether the queue must look at each ready message, as a length limit would, since mayDrop may not hold for all.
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

// markForItsEnd precedes the storing of one that is not dead.
func (x *ending) markForItsEnd(e *env, m *Message, c *Command) {
	if c.Options&WasStranded != 0 {
		x.strandedBytes += int64(m.Length)
	}
	switch s := &e.settings; {
	case c.Options&KeepIfStranded != 0 && e.isFourth && !s.Transient && (s.AutoDelete || s.Expires > 0):
		x.keepIfStranded(m)
	case !e.keepsAtAFailure():
	case c.Options&IsSpare != 0:
		m.set(spare, true)
	default:
		x.mayStrand = true
	}
}

func (x *ending) keepIfStranded(m *Message) {
	m.set(keptIfStranded, true)
	x.mayStrand = true
}

// deathOf returns the reason for which a message dies, where an ordinary queue would give why.
func (x *ending) deathOf(e *env, ss *sessions, m *Message, why Reason) Reason {
	switch {
	case why == Stranded && x.isClosedBy(clientFailure) && (m.has(keptIfStranded) || e.isSeventh && !x.mayDrop(e, m)):
		return Unfinished
	case why != Expired && why != MaxLen, m.ordinal() == 0: // One that was refused has none.
	case x.isStranding && m.ordinal() > x.cutoff.ordinal:
		return Stranded
	case m.has(keptIfStranded) && !e.settings.DeadLetter && e.nowMillis >= x.unattendedFromMillis(e, ss):
		return Stranded
	}
	return why
}
