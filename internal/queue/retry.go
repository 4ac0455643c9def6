package queue

import (
	"math/bits"

	"github.com/drover-mq/drover/internal/base/invariant"
)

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

// pauses has the messages that wait for a retry.
type pauses struct {
	lineSet // by falling ID
	// The rest follows from the lines: see review.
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

func (p *pauses) add(e *env, m Message, millis int64) {
	if m.tag&isPaused != 0 {
		invariant.Broken("message %d pauses twice", m.ordinal())
	}
	// The millisecond that has begun does not count, so that the message is never early.
	m.place, m.tag = m.rank()<<rankShift+min(e.nowMillis+1+millis, 1<<rankShift-1), m.tag|isPaused
	l := p.open(pauseLine(millis))
	p.push(l, m)
	if l.len() == 1 {
		p.review(e)
	}
}

// take removes the first message of the line that is due, or expiring.
func (p *pauses) take(e *env, from soonest) Message {
	m := p.pop(&from.line.line)
	p.review(e)
	return m
}

// review follows a change of some line's first message. Once retries are turned off, every message is due.
func (p *pauses) review(e *env) {
	isOn := e.settings.retries()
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

// mayBePassedBy reports whether a message was never delivered, and a retry that may be due waits for a Load.
func (p *pauses) mayBePassedBy(e *env, m *Message) bool {
	return p.awaitsLoad && e.isFourth && !m.isRepeat()
}
