package peer

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
)

// Every node deals with the metadata's voters. So whatever one node sends them on a timer, they get
// from the whole cluster, and when they are slow every node looks for them at the same moment.
// Such links are watched widely: their heartbeats and repeats grow rarer as the cluster grows, so that
// a voter of a thousand nodes has about the load that it would have among 100.

const (
	// The SizeStrain is the number of nodes divided by nodesPerStrain, rounded down, and between 1 and sizeStrainMax.
	nodesPerStrain = 125
	sizeStrainMax  = 8
	// beatPerNode times the size of the cluster is the period of heartbeats, unless that is under beatPeriod.
	beatPerNode = 2500 * time.Microsecond
)

// WatchWidely is Watch for a peer that all nodes watch, or by a node that watches all.
func (m *Mesh) WatchWidely(n ident.Node) {
	m.Watch(n)
	if n != m.Self() {
		m.links[n].wide++
	}
}

// UnwatchWidely undoes one WatchWidely.
func (m *Mesh) UnwatchWidely(n ident.Node) {
	if n != m.Self() {
		m.links[n].wide--
	}
	m.Unwatch(n)
}

// SizeStrain is how many times rarer a repeat must be, if all nodes may have to make it at once.
func (m *Mesh) SizeStrain() backoff.Strain {
	return backoff.Strain(min(max(len(m.known)/nodesPerStrain, 1), sizeStrainMax))
}

// sharesGroups reports whether k is watched in the ordinary way, as for a Raft group. The size of the
// cluster never slows such a link, although idleness does (idle.go).
func (k *link) sharesGroups() bool { return k.watchers > k.loose+k.wide }

// rarity is how many times rarer than usual k is searched for and dialled again, and how many times longer
// its answer is awaited. Each probe of a search also takes that many tokens from the budget for searches (search.go).
func (m *Mesh) rarity(k *link) backoff.Strain {
	if k.wide == 0 || k.sharesGroups() {
		return 1
	}
	return m.SizeStrain()
}

// WideStrain is for whoever repeats something towards a peer that is watched widely.
func (m *Mesh) WideStrain() backoff.Strain { return max(m.strain, m.SizeStrain()) }

// spread is how much later k gets its heartbeats, and its verdict, for being idle or for the size of the cluster.
func (m *Mesh) spread(k *link) time.Duration {
	switch {
	case k.idle:
		return stretchMax
	case k.sharesGroups() || k.loose > 0:
		return 0
	}
	return max(time.Duration(len(m.known))*beatPerNode-beatPeriod, 0)
}
