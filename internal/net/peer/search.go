package peer

import "time"

// When a link falls quiet, its node asks the peer through others, as in SWIM (Das et
// al., 2002). That runs while the detector is waiting anyway, so a dead node is found
// no later, and one behind a broken link is never taken for dead.

const (
	// The first wideRounds of a search try 2, 4, 8 and 16 relays. Later ones try two,
	// at doubling intervals of up to roundGapMax.
	wideRounds  = 4
	roundGapMax = 4 * time.Second

	// All of a node's searches together send probesPerSecond, in bursts of probeBurst.
	// Half of the burst is kept for the probes that are likeliest to succeed.
	probesPerSecond = 50
	probeBurst      = 128

	// A node with fewer than relaysMin relays to choose from calls on nodes that it has
	// no link with. Each call costs a handshake, so these have a smaller budget.
	relaysMin       = 4
	scoutsPerTick   = 16
	scoutsPerSecond = 4
	scoutBurst      = 64

	// relayFreshness is how lately a peer must have answered to be tried as a relay.
	relayFreshness = 2 * silenceLimit
)

// search is one link's look for a route. It starts afresh at any progress.
type search struct {
	rounds int
	nextAt time.Duration
	cursor int   // among the relays
	tried  *link // the favourite, when it was last tried
}

// searcher is what all of a node's searches share.
type searcher struct {
	probes, scouts budget
	// favourite is the relay that worked last. One bridge often serves many links.
	favourite *link
	scouted   int // a cursor in Mesh.known

	relays   []*link
	listedAt time.Duration
}

func newSearcher() searcher {
	return searcher{
		probes: budget{perSecond: probesPerSecond, burst: probeBurst},
		scouts: budget{perSecond: scoutsPerSecond, burst: scoutBurst},
	}
}

// budget is a token bucket, kept as the time at which it will be full again.
type budget struct {
	perSecond, burst int
	fullAt           time.Duration
}

// take spends one token, if at least reserve others remain.
func (b *budget) take(now time.Duration, reserve int) bool {
	cost := time.Second / time.Duration(b.perSecond)
	fullAt := max(b.fullAt, now) + cost
	if fullAt-now > time.Duration(b.burst-reserve)*cost {
		return false
	}
	b.fullAt = fullAt
	return true
}

// searchRoute takes the next step for a link that has not answered a question.
func (m *Mesh) searchRoute(k *link, now time.Duration) {
	s, favourite := &k.search, m.searcher.favourite
	untried := favourite != s.tried && favourite != k && !favourite.down
	if untried && m.searcher.probes.take(now, 0) {
		s.tried = favourite
		m.probe(favourite.node, k, flagAsking)
	}
	if now < s.nextAt {
		return
	}
	if s.rounds == 0 {
		s.cursor = m.loop.Rand().IntN(1 << 16)
	}
	width, reserve, gap := m.nextRound(k, now)
	relays := m.listRelays(now)
	for range min(width, len(relays)) {
		s.cursor++
		relay := relays[s.cursor%len(relays)]
		if relay != k && m.searcher.probes.take(now, reserve) {
			m.probe(relay.node, k, flagAsking)
		}
	}
	if !k.down {
		m.ask(k)
	}
	if k.route.relay != 0 {
		m.probe(0, k, flagAsking)
	}
	s.rounds++
	s.nextAt = now + gap
}

// nextRound returns how many relays k's search tries now, how much of the budget it
// must leave to others, and how long it then waits.
func (m *Mesh) nextRound(k *link, now time.Duration) (width, reserve int, gap time.Duration) {
	rounds, step := k.search.rounds, m.step(k, now)
	switch {
	case rounds == 0:
		return 2, 0, step
	case rounds < wideRounds:
		return 2 << rounds, probeBurst / 2, step
	case m.inCrowd(k):
		return 2, probeBurst / 2, max(roundGapMax, 4*m.crowdPeriod())
	}
	return 2, probeBurst / 2, min(step<<min(rounds-wideRounds+1, 8), roundGapMax)
}

// listRelays returns the peers that answer directly, and looks for more if they are few.
// It does its work once in a tick.
func (m *Mesh) listRelays(now time.Duration) []*link {
	s := &m.searcher
	if s.listedAt == now {
		return s.relays
	}
	s.listedAt, s.relays = now, s.relays[:0]
	for _, k := range m.known {
		if k.mayRelay(now) {
			s.relays = append(s.relays, k)
		}
	}
	if len(s.relays) >= relaysMin {
		return s.relays
	}
	m.scout(now)
	// A peer that has just fallen quiet may still hear this node, which is all that a relay needs.
	for _, k := range m.active {
		if k.asked && !k.down && k.route.relay == 0 && len(s.relays) < relaysMin {
			s.relays = append(s.relays, k)
		}
	}
	return s.relays
}

func (k *link) mayRelay(now time.Duration) bool {
	answers := k.progressAt != 0 && now-k.progressAt < relayFreshness && !k.asked && !k.down
	return answers && k.route.relay == 0 && !k.resting
}

// scout asks some nodes that this one has no link with. One that answers becomes the favourite.
func (m *Mesh) scout(now time.Duration) {
	s, calls := &m.searcher, 0
	for range m.known {
		s.scouted = (s.scouted + 1) % len(m.known)
		k := m.known[s.scouted]
		calledLately := k.scoutedAt != 0 && now-k.scoutedAt < relayFreshness
		if k.active || k.addr == "" || k.mayRelay(now) || calledLately {
			continue
		}
		if calls++; calls > scoutsPerTick || !s.scouts.take(now, 0) {
			return
		}
		k.scoutedAt = now
		m.probe(0, k, flagAsking)
	}
}
