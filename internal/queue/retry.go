package queue

import "math/bits"

// A message whose attempt has failed pauses in a line, with the time at which it is due. Each line takes the pauses
// of one class, and the lengths in a class differ by at most an eighth, or 32 ms. So a line is nearly in order of time,
// and only its first message need be in memory. A message is never early. It is late only behind a longer pause
// of its class, and then by less than the difference. journal/delayed-retry.md has the alternatives.

const (
	pauseGrainShift = 5 // 32 ms
	pauseClassBits  = 3 // eight classes for each doubling
	// resumedMax is the number of returned messages, without those that were never delivered, at which those that are due stay in their lines.
	// Without it, a backlog that comes due with no consumer would all be read into memory.
	resumedMax = 4096
)

// pauses holds the messages that wait for a retry.
type pauses struct {
	lines []*furtherLine // by falling ID
	// The rest follows from the lines: see reviewPauses.
	count         othersCount
	due, expiring soonest
	awaitsLoad    bool
}

// soonest is the line whose first message has the least of some time. The line is nil if that is Never.
type soonest struct {
	line     *furtherLine
	atMillis int64
}

func (s *soonest) consider(l *furtherLine, atMillis int64) {
	if atMillis < s.atMillis {
		*s = soonest{l, atMillis}
	}
}

// pauseLine returns the line of a pause's class. The classes are counted like floating-point numbers.
func pauseLine(millis int64) LineID {
	grains := uint64(millis) >> pauseGrainShift
	exponent := max(bits.Len64(grains)-pauseClassBits-1, 0)
	return min(firstPauseLine+LineID(exponent<<pauseClassBits)+LineID(grains>>exponent), firstKeyLine-1)
}

// retry takes back a message after an attempt that has counted.
func (q *Queue) retry(m Message, o Outcome) {
	rules := q.settings.Work.Rules()
	if m.tag &^= isSuspect; o == Crash && rules.BlamesOldest {
		m.tag |= isSuspect
	}
	millis := rules.Retry.PauseMillis(o, m.Attempts)
	if millis == 0 {
		q.putBack(m)
		return
	}
	q.countReady(&m, +1)
	if wasInRun := q.returnToLane(m, true); !wasInRun {
		q.pause(m, millis)
	}
}

func (q *Queue) pause(m Message, millis int64) {
	// The millisecond that has begun does not count, so that the message is never early.
	m.place, m.tag = m.rank()<<rankShift+min(q.nowMillis+1+millis, 1<<rankShift-1), m.tag|isPaused
	p := &q.work.pauses
	p.count.atHand++
	if l := pushAmong(&p.lines, pauseLine(millis), m); l.len() == 1 {
		q.reviewPauses()
	}
}

// outcomeOfLater is what becomes of the deliveries of a command after its first, which has had some outcome.
func (q *Queue) outcomeOfLater(o Outcome) Outcome {
	if o == Crash && q.settings.Work.Rules().BlamesOldest {
		return Return
	}
	return o
}

// reviewPauses follows a change of some line's first message. Once retries are turned off, every message is due.
func (q *Queue) reviewPauses() {
	p, isOn := &q.work.pauses, q.retries()
	p.due, p.expiring = soonest{atMillis: Never}, soonest{atMillis: Never}
	p.awaitsLoad = false
	for _, l := range p.lines {
		m := l.first()
		switch {
		case m == nil:
			p.awaitsLoad = p.awaitsLoad || l.len() > 0
			continue
		case isOn:
			p.due.consider(l, int64(m.serial()))
		default:
			p.due.consider(l, 0)
		}
		if m.expiresMillis != 0 {
			p.expiring.consider(l, m.expiresMillis)
		}
	}
}

func (q *Queue) retries() bool { return q.work != nil && q.settings.Work.Rules().Retry.Type != 0 }

// resumeMillis is when the next paused message joins the returned ones.
func (q *Queue) resumeMillis() int64 {
	if q.returned.len()-q.returned.firsts >= resumedMax {
		return Never
	}
	return q.work.pauses.due.atMillis
}

// mayPassARetry reports whether a message was never delivered, and a retry that may be due waits for a Load.
func (q *Queue) mayPassARetry(m *Message) bool {
	return q.work.pauses.awaitsLoad && q.isFourth && !m.isRepeat()
}

// endPause ends the pause of one message that has expired or is due, and reports whether there was any.
func (q *Queue) endPause() bool {
	switch p := &q.work.pauses; {
	case q.ttlHasReached(p.expiring.atMillis):
		q.expireAside(q.unpause(p.expiring.line))
	case q.resumeMillis() <= q.nowMillis:
		q.readmit(q.unpause(p.due.line))
	default:
		return false
	}
	return true
}

func (q *Queue) unpause(l *furtherLine) Message {
	m := l.pop()
	q.work.pauses.count.atHand--
	q.reviewPauses()
	return m
}
