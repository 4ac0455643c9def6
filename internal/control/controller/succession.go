package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
	"github.com/drover-mq/drover/internal/raft/member"
)

// burdenLasts keeps a burst from costing the metadata a change of leader.
const burdenLasts = 10 * time.Second

// succession takes the metadata's leadership off a node whose own clients are busy.
//
// That node can be spared from leading queues, but not from its clients, and they wait for the
// same loop as every node's reports. In a drain their delay would be the whole cluster's tail.
type succession struct {
	*term
	roster  *roster
	tracker *tracker
	// calmAt is when no other voter was last much better placed.
	calmAt time.Duration
}

// review hands over only while nothing moves, since a new leader must first hear from every node.
func (s *succession) review() {
	now := s.loop.Now()
	heir, found := s.heir()
	switch {
	case !found:
		s.calmAt = now
	case now-max(s.calmAt, s.began) >= burdenLasts && s.tracker.atRest() && s.roster.unreported() == 0:
		s.log.Info("handing the metadata to a node with fewer clients' messages", "node", s.roster.nodes[heir.Node].Name)
		s.calmAt = now
		s.group.HandOver(heir.Replica)
	}
}

// heir returns the voter with the least client load, if that is far less than this node's.
func (s *succession) heir() (heir member.Member, found bool) {
	self := s.roster.nodes[s.mesh.Self()]
	if self == nil || (&meta.Cluster{Nodes: s.state.Nodes.All(), Leader: self.ID}).Spared() == 0 {
		return heir, false
	}
	least := self.vitals.ClientLoad
	for _, m := range s.group.Config().Members {
		if n := s.roster.nodes[m.Node]; m.Voter && n.Open() && !n.Sick && n.hasVitals && n.vitals.ClientLoad < least {
			heir, least = m, n.vitals.ClientLoad
		}
	}
	return heir, placement.FarBusier(float64(self.vitals.ClientLoad), float64(least))
}

// IsStartingOwnDrain reports whether this node leads the metadata, is being drained, and should not hand over yet. Its successor
// must hear from every node before it can plan, and would wait for the silent ones. So this leader first commits the plan, sends
// the members, and has the silent leavers and targets marked down. It takes no longer for that than a successor would wait.
func (c *Controller) IsStartingOwnDrain() bool {
	if c.machine == nil || c.machine.leader == nil {
		return false
	}
	l := c.machine.leader
	self := l.roster.nodes[c.mesh.Self()]
	if self == nil || self.State != meta.Draining || self.drainedAt == 0 || c.loop.Now()-self.drainedAt >= reportsWait {
		return false
	}
	isSilent := func(n meta.Node) bool {
		takesPart := n.State == meta.Draining || l.planner.targets[n.ID.Machine()] != nil
		return takesPart && !n.Down && !n.Hidden() && n.ID != self.ID && (!c.mesh.Alive(n.ID) || c.mesh.HeardAt(n.ID) <= self.drainedAt)
	}
	return !l.planner.upToDate() || len(l.tracker.owedNodes) > 0 || l.tracker.isPacking || slices.ContainsFunc(l.state.Nodes.All(), isSilent)
}
