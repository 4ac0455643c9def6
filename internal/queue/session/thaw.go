package session

import "time"

const (
	// standstillMin is how long the loop must have missed its chores for the node to count as having been frozen.
	standstillMin = 2 * throttlePeriod
	// thawTime is how long the node then gets to read what its clients have sent meanwhile.
	thawTime = 200 * time.Millisecond
)

// A thaw is the time just after this node has stood still. Its clients may have left for other
// nodes, and it has yet to read so. An answer to a probe would tell the queue that they are still
// here, and their new consumers would be led past the messages that they held.
type thaw struct {
	ranAt, until time.Duration
	// frozeAt is when the node last ran before the standstill that the thaw follows.
	frozeAt time.Duration
	// wokeAt is the end of the last standstill of at least retryAfter, or zero.
	wokeAt time.Duration
	// began, unless it is nil, is told of each standstill as it is noticed.
	began func(frozeAt time.Duration)
}

// note is called at least every throttlePeriod. It returns what is left of the thaw.
func (t *thaw) note(now time.Duration) (left time.Duration) {
	if now-t.ranAt >= standstillMin {
		if t.ranAt >= t.until {
			t.frozeAt = t.ranAt
		}
		if t.until = now + thawTime; t.began != nil {
			t.began(t.frozeAt)
		}
	}
	if now-t.ranAt >= retryAfter {
		t.wokeAt = now
	}
	t.ranAt = now
	return max(t.until-now, 0)
}

// wokeAfter reports whether a long standstill has ended since some time.
func (t *thaw) wokeAfter(then, now time.Duration) bool {
	t.note(now)
	return t.wokeAt > max(then, 0)
}

// OnThaw has f called whenever a standstill is noticed. It must not call the client.
func (c *Client) OnThaw(f func(frozeAt time.Duration)) { c.thaw.began = f }

// Thaw returns how long the node may still take to read what its clients sent during a standstill, and so
// the earliest time at which what it reads now can have been sent.
func (c *Client) Thaw() (left, earliest time.Duration) {
	now := c.loop.Now()
	if left = c.thaw.note(now); left > 0 {
		return left, c.thaw.frozeAt
	}
	return 0, now
}
