package queue

// A queue with Order.Delays keeps messages until they are due, in any order, and then lets them die,
// so that package deadletter routes them once. To sort ten million by their times would take memory
// for each, so they wait in lines, like any backlog. That works because each line has one fixed wait:
//
//	10, 20, ... 90 ms;  100, 200, ... 900 ms;  1, 2, ... 9 s;  and so on
//
// A delay is the sum of its decimal digits, and a message passes through the line of each, the longest first.
// So 3,600 s takes two lines, and a delay that is no round number takes one for each digit. Messages
// with equal delays take the same way, and keep their order.
//
// A line is in order of time, unless a message joins it late, behind some that are newer. That happens if the queue has
// been stopped, and the message was in a cold file. It then stays as late as it was, but no later, and delays no other.
//
// A waiting message has the Reason Waiting. It leaves its line at expiresMillis, and place is how long it must wait after that.

const (
	// delayGrainMillis is the shortest wait. Delays are rounded up to it.
	delayGrainMillis = 10
	// DelayMillisMax is ten years.
	DelayMillisMax = 315_360_000_000
)

// delay takes a new message. The millisecond that has begun does not count, so that it is never early.
func (b *backlog) delay(e *env, m Message, c *Command, kill killer) {
	b.diverted++
	fromMillis, millis := e.nowMillis+1, min(c.DelayMillis, DelayMillisMax)
	if c.isAsStored(e) {
		waited := b.waitToResume(e, millis, c.Stamp.WaitedMillis)
		fromMillis, millis = b.stillSinceMillis(e)-waited, millis+waited
	} else if e.IsStill() {
		b.still.hasOwnDelays = true
	}
	if c.isAsStored(e) || c.isDelayedAgain(e, &m) {
		m.countAttempt(e)
	}
	b.wait(m, fromMillis, roundUp(millis), kill)
}

// isDelayedAgain reports whether a restore has sent a command's message on its way to a queue of delays, or it is republished to one.
func (c *Command) isDelayedAgain(e *env, m *Message) bool {
	return e.settings.Order.Delays && e.isFourth && c.Options&IsRestored != 0 && !c.isAsStored(e) && (m.Redelivered || c.Verb == Publish)
}

// waitToResume is for a restored message, given what was left of its delay when the queue became still. It goes back to the line in
// which it had waited for so long, and so keeps its order among those of its delay. It cannot if newer messages may be in that line,
// since it would wait for them. It then takes the way of what is left, and the result is zero.
func (b *backlog) waitToResume(e *env, leftMillis, waitedMillis int64) int64 {
	if leftMillis <= 0 || !e.IsStill() || b.still.hasOwnDelays || leftMillis+waitedMillis > DelayMillisMax {
		return 0
	}
	return waitedMillis
}

// wait puts a message in the next line of its way, which began at some time.
func (b *backlog) wait(m Message, fromMillis, millis int64, kill killer) {
	if millis == 0 {
		m.expiresMillis = 0
		b.count(&m, -1)
		kill(m, Due)
		return
	}
	id, step := firstWait(millis)
	m.Reason, m.expiresMillis, m.place = Waiting, fromMillis+step, millis-step
	b.others.push(b.others.open(id), m)
}

// nextToLeave returns the line whose first message leaves soonest, and when. It passes over those that wait for a Load.
func (b *backlog) nextToLeave() (*furtherLine, int64) {
	next := soonest{atMillis: Never}
	for _, l := range b.others.lines {
		if m := l.first(); m != nil {
			next.consider(l, m.expiresMillis)
		}
	}
	return next.line, next.atMillis
}

// passOn moves every message whose wait in its line is over.
func (b *backlog) passOn(e *env, kill killer) {
	if !e.settings.Order.Delays || e.IsStill() {
		return
	}
	for l, at := b.nextToLeave(); at <= e.nowMillis; l, at = b.nextToLeave() {
		m := b.others.pop(&l.line)
		b.wait(m, m.expiresMillis, m.place, kill)
	}
}

// IsDueAgain reports whether a delayed message has come from a backup, and so may have been routed once already.
// That counts as its attempt. It can have had no other, since its queue has no consumers.
func (m *Message) IsDueAgain() bool { return m.Reason == Due && m.Attempts > 0 }

func roundUp(millis int64) int64 {
	return max(millis+delayGrainMillis-1, 0) / delayGrainMillis * delayGrainMillis
}

// firstWait returns the line of a delay's leading digit, and that line's wait.
func firstWait(millis int64) (id LineID, waitMillis int64) {
	id, unit := firstFurtherLine, int64(delayGrainMillis)
	for ; millis >= 10*unit; unit *= 10 {
		id += 9
	}
	return id + LineID(millis/unit-1), millis / unit * unit
}

// waitOf returns a line's wait.
func waitOf(id LineID) int64 {
	unit := int64(delayGrainMillis)
	for id -= firstFurtherLine; id >= 9; id -= 9 {
		unit *= 10
	}
	return int64(id+1) * unit
}
