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
// been stopped, and the message was in a cold file. It then stays as late as it was, but no later, and holds up no other.
//
// A waiting message has the Reason Waiting. It leaves its line at expiresMillis, and place is how long it must wait after that.

const (
	// delayGrainMillis is the shortest wait. Delays are rounded up to it.
	delayGrainMillis = 10
	// DelayMillisMax is ten years.
	DelayMillisMax = 315_360_000_000
	// WasDelayed is the delay of a message that has come due. No length limit refuses it: it was confirmed long ago,
	// and if it waited for one full queue, so would all the other messages of its exchange.
	WasDelayed = -1
)

// delay takes a new message. The millisecond that has begun does not count, so that it is never early.
func (q *Queue) delay(m Message, c *Command) {
	q.diverted++
	if q.takesAsStored(c) {
		q.resumeDelay(m, min(c.DelayMillis, DelayMillisMax), c.Stamp.WaitedMillis)
		return
	}
	if q.settings.Still {
		q.still.hasOwnDelays = true
	}
	if q.isFourth && c.Options&IsRestored != 0 && (m.Redelivered || c.Verb == Publish) { // A restore has sent it on its way, or it is republished.
		q.keepFlags()
		q.countAttempt(&m)
	}
	q.wait(m, q.nowMillis+1, roundUp(min(c.DelayMillis, DelayMillisMax)))
}

// resumeDelay takes a restored message, given what was left of its delay when the queue became still. It goes back to the line in
// which it had waited for so long, and so keeps its order among those of its delay. It cannot if newer messages may be in that line,
// since it would wait for them. It then takes the way of what is left.
func (q *Queue) resumeDelay(m Message, leftMillis, waitedMillis int64) {
	if leftMillis <= 0 || !q.IsStill() || q.still.hasOwnDelays || leftMillis+waitedMillis > DelayMillisMax {
		waitedMillis = 0
	}
	q.countAttempt(&m)
	q.wait(m, q.StillSinceMillis()-waitedMillis, roundUp(leftMillis+waitedMillis))
}

// IsDueAgain reports whether a delayed message has come from a backup, and so may have been routed once already.
// That counts as its attempt. It can have had no other, since its queue has no consumers.
func (m *Message) IsDueAgain() bool { return m.Reason == Due && m.Attempts > 0 }

func roundUp(millis int64) int64 {
	return max(millis+delayGrainMillis-1, 0) / delayGrainMillis * delayGrainMillis
}

// wait puts a message in the next line of its way, which began at some time.
func (q *Queue) wait(m Message, fromMillis, millis int64) {
	if millis == 0 {
		m.expiresMillis = 0
		q.countReady(&m, -1)
		q.kill(m, Due)
		return
	}
	id, step := firstWait(millis)
	m.Reason, m.expiresMillis, m.place = Waiting, fromMillis+step, millis-step
	q.pushFurther(id, m)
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

// nextToLeave returns the line whose first message leaves soonest, and when. It passes over those that wait for a Load.
func (q *Queue) nextToLeave() (next *furtherLine, atMillis int64) {
	atMillis = Never
	for _, l := range q.others {
		if m := l.first(); m != nil && m.expiresMillis < atMillis {
			next, atMillis = l, m.expiresMillis
		}
	}
	return next, atMillis
}

// passOn moves every message whose wait in its line is over.
func (q *Queue) passOn() {
	if !q.settings.Order.Delays || q.IsStill() {
		return
	}
	for l, at := q.nextToLeave(); at <= q.nowMillis; l, at = q.nextToLeave() {
		m := l.pop()
		q.inOthers.atHand--
		q.wait(m, m.expiresMillis, m.place)
	}
}

// hasPassedOnAllDelays reports whether the queue of an auto-delete exchange ends now. No such queue has AutoDelete before version.Fourth.
func (q *Queue) hasPassedOnAllDelays() bool {
	return q.settings.Order.Delays && q.settings.AutoDelete && q.ready()+q.leaving() == 0 && !q.ExpectsResults()
}
