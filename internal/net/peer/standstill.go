package peer

import "time"

// standstills tells a link that is slow from one that has stood still. When either node pauses, or the network is cut, the round
// trips under way last as long as that did, and say nothing of those to come. That shows as a single jump from one round trip
// to the next. On a link that is slow they rise in small steps, or jump again.
type standstills struct {
	// counted is the latest round trip that has counted.
	counted time.Duration
	// The latest standstill had this length, and ended at endedAt.
	length, endedAt time.Duration
	// jump is the largest recent one.
	jump delay
}

// discount takes the link's round trips in order. It returns each without the standstill that it spans, and whether that says anything.
func (s *standstills) discount(sentAt, now, roundTrip time.Duration) (rest time.Duration, counts bool) {
	if rest = roundTrip; sentAt < s.endedAt {
		if rest -= s.length; rest <= s.counted {
			return 0, false
		}
	}
	jump, earlier := rest-s.counted, s.jump.value(max(sentAt, s.jump.at))
	s.jump.note(now, jump)
	if recurs := earlier/4 <= jump && jump <= 2*earlier; jump > askAfter && !recurs {
		s.length, s.endedAt = roundTrip-s.counted, now
		return 0, false
	}
	s.counted = rest
	return rest, true
}
