package session

import (
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

const (
	throttlePeriod = 250 * time.Millisecond
	// lagTarget is the peer.Mesh.StandingLag above which a node sends less. It is far above any
	// healthy one, and well below those at which a peer is taken for dead.
	lagTarget = 200 * time.Millisecond
	// calmAfter is how long after a cut the limit may grow quickly, if nobody is held back by it.
	calmAfter = 2 * time.Second
	// throttledBytesMin is the least that a node may have on its way to queues.
	throttledBytesMin = 64 << 10
)

// throttle keeps a node from sending more than the cluster can carry, by lowering the
// limit of its sending account while its round trips are slow, as TCP's congestion window does.
//
// Without it the excess would wait in the links, ahead of heartbeats, votes and the appends
// that confirm what was sent before. Leaders would be taken for dead, and all that was in
// flight sent again. With it the excess waits in the sessions, where it forms batches.
type throttle struct {
	account         *fair.Account
	limit, limitMax int64
	// holdUntil is when the last cut will show in the round trips.
	holdUntil time.Duration
	turnLag   time.Duration
}

// lastingLag takes the loop's lag, and returns as much of it as the last period had too.
// A round trip leaves out the rest of the turn that it ends in, so it hides much of that.
func (t *throttle) lastingLag(turnLag time.Duration) (lasting time.Duration) {
	lasting, t.turnLag = min(t.turnLag, turnLag), turnLag
	return lasting
}

// adjust runs every throttlePeriod.
func (t *throttle) adjust(now, lag time.Duration) {
	switch {
	case lag < lagTarget && now >= t.holdUntil+calmAfter && !t.account.Spent():
		t.limit = min(2*t.limit, t.limitMax)
	case lag < lagTarget:
		// Whatever is granted leaves at once if sessions are waiting, and a lull may be chance.
		t.limit = min(t.limit+t.limit/8, t.limitMax)
	case now >= t.holdUntil:
		// An account admits up to twice its limit, so half of what it holds stops its growth.
		inUse := min(t.limit, t.account.Held()/2)
		t.limit = min(max(inUse*3/4, throttledBytesMin), t.limitMax)
		t.holdUntil = now + 2*lag
	}
	t.account.SetLimit(t.limit)
}
