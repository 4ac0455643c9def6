package peer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
)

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
	mesh           *Mesh
	probes, scouts backoff.Budget
	// favourite is the relay that worked last. One bridge often serves many links.
	favourite *link
	// scouted and unheard are cursors in Mesh.known.
	scouted, unheard int

	relays   []*link
	listedAt time.Duration
}

func newSearcher(m *Mesh) searcher {
	return searcher{
		mesh:   m,
		probes: backoff.Budget{PerSecond: probesPerSecond, Burst: probeBurst},
		scouts: backoff.Budget{PerSecond: scoutsPerSecond, Burst: scoutBurst},
	}
}

// searchRoute takes the next step for a link that has not answered a question.
func (s *searcher) searchRoute(k *link, now time.Duration) {
	own, favourite := &k.search, s.favourite
	untried := favourite != own.tried && favourite != k && !favourite.down
	if untried && s.probes.Take(now, int(s.mesh.rarity(k)), 0, s.mesh.strain) {
		own.tried = favourite
		s.mesh.probe(favourite.node, k, flagAsking)
	}
	if now < own.nextAt {
		return
	}
	if own.rounds == 0 {
		own.cursor = s.mesh.loop.Rand().IntN(1 << 16)
	}
	width, reserve, gap := s.nextRound(k, now)
	relays := s.listRelays(now)
	for range min(width, len(relays)) {
		own.cursor++
		relay := relays[own.cursor%len(relays)]
		if relay != k && s.probes.Take(now, int(s.mesh.rarity(k)), reserve, s.mesh.strain) {
			s.mesh.probe(relay.node, k, flagAsking)
		}
	}
	if !k.down {
		s.mesh.ask(k)
	}
	if k.route.relay != 0 {
		s.mesh.probe(0, k, flagAsking)
	}
	own.rounds++
	own.nextAt = now + gap
}

// tryKnownDetour asks k, whose link has been idle, through a relay that another link needs now.
// A client may need several such links in turn, and should not wait for each to fall quiet.
// If the direct link answers too, it stays the route.
func (s *searcher) tryKnownDetour(k *link) {
	i := slices.IndexFunc(s.mesh.active, func(o *link) bool { return o.bypassed() && !o.down && o.route.relay != k.node })
	if i >= 0 && s.probes.Take(s.mesh.loop.Now(), int(s.mesh.rarity(k)), 0, s.mesh.strain) {
		s.mesh.probe(s.mesh.active[i].route.relay, k, flagAsking)
	}
}

// nextRound returns how many relays k's search tries now, how much of the budget it
// must leave to others, and how long it then waits.
func (s *searcher) nextRound(k *link, now time.Duration) (width, reserve int, gap time.Duration) {
	rounds, step := k.search.rounds, s.mesh.step(k, now)
	switch {
	case s.mesh.rarity(k) > 1:
		return 2, 0, backoff.Policy{First: step, Most: s.mesh.rarity(k).Stretch(roundGapMax)}.Pause(rounds)
	case rounds == 0:
		return 2, 0, step
	case rounds < wideRounds:
		return 2 << rounds, probeBurst / 2, step
	case s.mesh.inCrowd(k):
		return 2, probeBurst / 2, max(roundGapMax, 4*s.mesh.crowdPeriod())
	}
	return 2, probeBurst / 2, backoff.Policy{First: 2 * step, Most: roundGapMax}.Pause(rounds - wideRounds)
}

// listRelays returns the peers that answer directly, and looks for more if they are few.
// It does its work once in a tick.
func (s *searcher) listRelays(now time.Duration) []*link {
	if s.listedAt == now {
		return s.relays
	}
	s.listedAt, s.relays = now, s.relays[:0]
	for _, k := range s.mesh.known {
		if k.mayRelay(now) && !k.node.IsSibling(s.mesh.Self()) { // A sibling has the same routes as this node.
			s.relays = append(s.relays, k)
		}
	}
	if len(s.relays) >= relaysMin {
		return s.relays
	}
	s.scout(now)
	// A peer that has not answered may still hear this node, which is all that a relay needs. They take turns.
	for left := len(s.mesh.known); left > 0 && len(s.relays) < relaysMin; left-- {
		s.unheard = (s.unheard + 1) % len(s.mesh.known)
		if k := s.mesh.known[s.unheard]; k.unanswered(now) && !k.down && k.route.relay == 0 {
			s.relays = append(s.relays, k)
		}
	}
	return s.relays
}

// unanswered reports whether k has been asked or scouted, and has not answered since.
func (k *link) unanswered(now time.Duration) bool {
	return k.asked || k.scoutedAt > k.progressAt && k.scoutedLately(now)
}

func (k *link) scoutedLately(now time.Duration) bool {
	return k.scoutedAt != 0 && now-k.scoutedAt < relayFreshness
}

func (k *link) mayRelay(now time.Duration) bool {
	answers := k.progressAt != 0 && now-k.progressAt < relayFreshness && !k.asked && !k.down
	return answers && k.route.relay == 0 && !k.resting
}

// scout asks some nodes that this one has no link with. One that answers becomes the favourite.
// Those that have answered lately come first, since they need no new connection.
func (s *searcher) scout(now time.Duration) {
	calls := 0
	isIdle := func(k *link) bool {
		return !k.active && k.addr != "" && !k.mayRelay(now) && !k.scoutedLately(now) && !k.node.IsSibling(s.mesh.Self())
	}
	call := func(k *link) {
		calls, k.scoutedAt = calls+1, now
		s.mesh.probe(0, k, flagAsking)
	}
	for _, k := range s.mesh.known {
		if isConnected := k.progressAt > k.scoutedAt && now-k.progressAt < downMemory; isConnected && isIdle(k) && calls < relaysMin {
			call(k)
		}
	}
	if calls == relaysMin {
		return
	}
	if s.scouted == 0 {
		s.scouted = int(s.mesh.Self() % ident.Node(len(s.mesh.known))) // Or else all nodes would call on the same few.
	}
	for range s.mesh.known {
		s.scouted++
		if k := s.mesh.known[s.scouted%len(s.mesh.known)]; isIdle(k) {
			if calls >= scoutsPerTick || !s.scouts.Take(now, int(s.mesh.SizeStrain()), 0, s.mesh.strain) {
				return
			}
			call(k)
		}
	}
}
