package peer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// When the whole network slows down, each node sees what it would see if only its own link had. The peers' lag would
// tell it the difference, but rises only after a second or two. So a node at once tells each peer if most of its links to
// other machines than that peer's are slow. One bad link never causes such a notice to its own node, whose verdict is therefore no later.

// notices is a link's state of those notices.
type notices struct {
	// nextAt is the earliest time for another to the peer. The peer's last counts until holdsUntil.
	nextAt, holdsUntil time.Duration
}

func (n *notices) holds(now time.Duration) bool { return now < n.holdsUntil }

// tally counts links, and those of them that are slow.
type tally struct{ all, slow int }

func (t tally) with(isSlow bool) tally {
	if t.all++; isSlow {
		t.slow++
	}
	return t
}

func (t tally) without(part tally) tally { return tally{t.all - part.all, t.slow - part.slow} }

func (t tally) isMostlySlow() bool { return 2*t.slow > t.all }

// seemsSlow needs less evidence than a verdict does, since a notice has yet to cross the slow network.
func (s *Sickness) seemsSlow(k *link, now time.Duration) bool {
	wait := k.pace.excess
	if k.asked {
		wait = max(wait, now-k.quietSince-s.mesh.spread(k))
	}
	return k.slowTrips.isRecent(now) || !k.down && !k.idle && !s.mesh.inCrowd(k) && s.isUnexplained(k, wait, now)
}

// reportSlowdown runs at each tick.
func (s *Sickness) reportSlowdown(now time.Duration) {
	seemsSlow := func(k *link) bool { return s.seemsSlow(k, now) }
	if !slices.ContainsFunc(s.mesh.active, seemsSlow) {
		return
	}
	var total tally
	var witnesses []*link
	byMachine := map[ident.Machine]tally{}
	for _, k := range s.mesh.active {
		if isSlow, machine := seemsSlow(k), k.node.Machine(); s.isWitness(k, isSlow) {
			total, byMachine[machine] = total.with(isSlow), byMachine[machine].with(isSlow)
			witnesses = append(witnesses, k)
		}
	}
	for _, k := range witnesses {
		if now >= k.notices.nextAt && total.without(byMachine[k.node.Machine()]).isMostlySlow() {
			k.notices.nextAt = now + beatPeriod
			s.mesh.enqueue(k, slowdown, nil)
		}
	}
}

func (s *Sickness) receiveSlowdown(from ident.Node, _ []byte) {
	s.mesh.link(from).notices.holdsUntil = s.mesh.loop.Now() + silenceLimit
}

// reviewNetwork runs at each tick. The notices show only the start of a slowdown, since they end once the peers' lag explains the waits.
func (s *Sickness) reviewNetwork(now time.Duration) {
	var peers tally
	wasSlow := s.NetworkIsSlow()
	for _, k := range s.mesh.active {
		if s.isWitness(k, s.seemsSlow(k, now)) {
			peers = peers.with(k.notices.holds(now) || wasSlow && k.theirLag >= slowTripMin)
		}
	}
	if peers.isMostlySlow() {
		s.networkSlowUntil = now + slowTripMemory
	}
}

// NetworkIsSlow reports whether most peers have lately given notice, or have lagged ever since they did.
func (s *Sickness) NetworkIsSlow() bool { return s.mesh.loop.Now() < s.networkSlowUntil }
