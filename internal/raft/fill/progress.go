package fill

import "time"

// A copy may fetch nothing for minutes while smaller ones go first, or while a limit holds it back. So only the whole
// node can tell whether it gets anywhere, and the planner asks that before it gives up a large copy.

const (
	// stuckAfter is how long a node may wait for answers or for its disk, and store nothing. It outlasts one lost request.
	stuckAfter = patience + time.Second
	// A node is fast for fastLasts after a second in which it has stored fastBytes, and active for as long after it has stored anything.
	fastBytes = 32 << 20
	fastLasts = 5 * time.Second
)

// gauge measures what a node makes durable of what it fetches.
type gauge struct {
	// waitingSince is zero unless every review since then has found work in flight, and nothing has been stored.
	waitingSince time.Duration
	// bytes have been stored since countedFrom.
	bytes                  int
	countedFrom            time.Duration
	fastUntil, activeUntil time.Duration
}

func (g *gauge) stored(bytes int, now time.Duration) {
	if now-g.countedFrom > time.Second {
		g.bytes, g.countedFrom = 0, now
	}
	g.bytes, g.waitingSince, g.activeUntil = g.bytes+bytes, 0, now+fastLasts
	if g.bytes >= fastBytes {
		g.fastUntil = now + fastLasts
	}
}

func (g *gauge) review(isWaiting bool, now time.Duration) {
	if !isWaiting {
		g.waitingSince = 0
	} else if g.waitingSince == 0 {
		g.waitingSince = now
	}
}

func (g *gauge) read(waitMax, now time.Duration) (isStuck, isFast bool) {
	return g.waitingSince != 0 && now-g.waitingSince >= waitMax, now < g.fastUntil
}

// Progress says whether this node has lately stored nothing of what it asked for, or has stored it as fast as a sound node does.
func (s *Service) Progress() (isStuck, isFast bool) {
	return s.gauge.read(s.mesh.Strain().Stretch(stuckAfter), s.loop.Now())
}

// IsActive reports whether this node has lately stored something that it fetched.
func (s *Service) IsActive() bool { return s.loop.Now() < s.gauge.activeUntil }
