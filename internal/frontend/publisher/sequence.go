package publisher

import (
	"maps"
	"strings"
)

// A sequence keeps a publisher's answers in the order in which each queue has the messages.
//
// One queue answers in order by itself. But a message for several queues is answered when the
// slowest has, and a later one for a quicker queue must not be confirmed before it. So a publish
// waits for those earlier ones with which it shares a queue, and for no others.
type sequence struct {
	// last has, by the name of a queue, the latest publish that waits for more than that queue.
	// Those that were answered stay until the map has doubled, so a publish need not list its queues.
	last       map[string]*place
	sweepAbove int
	unanswered int
}

// sweptMin is how many names a sequence keeps without a sweep.
const sweptMin = 256

// A place is a publish's part in a sequence. Most publishes need none.
type place struct {
	publish *flight  // nil once it is answered
	ahead   int      // how many it waits for
	behind  []*place // those that wait for it
}

func (pl *place) answered() bool { return pl == nil || pl.publish == nil }

func (pl *place) waits() bool { return pl != nil && pl.ahead > 0 }

// needsPlace is false for a publish that is routed again, or that could wait for a later one which waits for it.
func (s *sequence) needsPlace(p *flight, queue string, only bool) bool {
	return !p.isRepeat && (!only || !s.last[queue].answered())
}

// enter notes that p is being handed to one of its queues, and whether that is its only one.
func (s *sequence) enter(p *flight, queue string, only bool) {
	if !s.needsPlace(p, queue, only) {
		return
	}
	if p.place == nil {
		p.place = &place{publish: p}
		s.unanswered++
	}
	if before := s.last[queue]; !before.answered() && before != p.place {
		before.precede(p.place)
	}
	if s.last == nil {
		s.last = make(map[string]*place)
	}
	if len(s.last) > s.sweepAbove {
		maps.DeleteFunc(s.last, func(_ string, pl *place) bool { return pl.answered() })
		s.sweepAbove = max(2*len(s.last), sweptMin)
	}
	s.last[queue] = p.place
}

// enterByKey is enter for a name that may be a view of the message, which the map would pin.
func (s *sequence) enterByKey(p *flight, key string, only bool) {
	if s.needsPlace(p, key, only) {
		s.enter(p, strings.Clone(key), only)
	}
}

func (pl *place) precede(next *place) {
	if n := len(pl.behind); n == 0 || pl.behind[n-1] != next {
		pl.behind = append(pl.behind, next)
		next.ahead++
	}
}

// leave takes out a publish that is being answered, and appends to due those that waited only for it.
func (s *sequence) leave(p *flight, due []*flight) []*flight {
	pl := p.place
	if pl == nil {
		return due
	}
	for _, next := range pl.behind {
		next.ahead--
		if next.ahead == 0 && next.publish.legs == 0 {
			due = append(due, next.publish)
		}
	}
	*pl = place{}
	s.unanswered--
	if s.unanswered == 0 {
		*s = sequence{}
	}
	return due
}
