package peer

import "time"

// precedent tells a link that is slow from one that has stood still. When either node pauses, or the network is cut, the round
// trips under way last as long as that did, and say nothing of those to come. Slowness that lasts also holds up round trips that
// begin after the first slow one has ended.
type precedent struct {
	slowest delay
	// pending is what slowest was at pendingAt. It becomes earlier when a round trip ends that began after that.
	pending, earlier delay
	pendingAt        time.Duration
}

// note takes the link's round trips in order. It reports whether this one is quick, or is at most twice
// as slow as a recent one that had ended before it began.
func (p *precedent) note(sentAt, now, roundTrip time.Duration) (isTypical bool) {
	p.slowest.note(now, roundTrip)
	if sentAt >= p.pendingAt {
		p.earlier, p.pending, p.pendingAt = p.pending, p.slowest, now
	}
	return roundTrip <= max(askAfter, 2*p.earlier.value(sentAt))
}
