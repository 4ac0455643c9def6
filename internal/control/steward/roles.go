package steward

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// This file says who may lead. Some nodes must not (mayLeadViewed). Others are only poor leaders, because they are sick,
// slow, or busy with a backlog, and they lead if no better node can.

// fitness orders the nodes that may lead a queue. More is better.
type fitness uint8

const (
	ailing fitness = iota
	transferring
	sound
)

func (s *Steward) shouldLeadViewed(n ident.Node) bool {
	if !s.mayLeadViewed(n) {
		return false
	}
	own := s.fitnessViewed(n)
	isBetter := func(other ident.Node) bool {
		return s.fitnessViewed(other) > own && s.mesh.Alive(other) && s.mayLeadViewed(other)
	}
	// A poor leader is better than a move that waits.
	return own == sound || !slices.ContainsFunc(s.viewed.group.record.Desired, isBetter)
}

func (s *Steward) fitnessViewed(n ident.Node) fitness {
	switch w := s.viewed.group; {
	case s.isSlowViewed(n), n == s.mesh.Self() && w.id != ident.MetaGroup && w.mayBeToBlame():
		return ailing
	case w.id != ident.MetaGroup && s.convalescents.mustWait(n):
		s.agenda.trouble(w)
		return ailing
	case w.id == ident.MetaGroup || s.cluster == nil || !s.cluster.Transfers.Has(n):
		return sound
	case w.meter.isBusy():
		return transferring
	case n != s.mesh.Self() && !w.meter.isKnown():
		return transferring // A new leader has yet to measure the queue, and so leaves it where it is.
	}
	return sound
}

// shedIfBusy has a queue looked at again, if its meter now shows that it should not be led from here.
func (s *Steward) shedIfBusy(w *group) {
	if s.cluster != nil && s.cluster.Transfers.Has(s.mesh.Self()) && w.meter.isBusy() {
		s.agenda.touch(w)
	}
}

// changedTransfers lists the nodes whose machines have begun or ended one.
func changedTransfers(before, after *meta.Cluster) (nodes []ident.Node) {
	if slices.Equal(before.Transfers, after.Transfers) {
		return nil
	}
	for _, n := range after.Nodes {
		if before.Transfers.Has(n.ID) != after.Transfers.Has(n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// isSlowViewed reports whether a node is sick, or its copy has lately been far slower than another.
func (s *Steward) isSlowViewed(n ident.Node) bool {
	for i, m := range s.viewed.copy.Config().Members {
		if h := s.viewed.members[i]; m.Node == n && (h.Trailing || h.Lag > promptLagMax) && isSlower(s.viewed.copy, m, h) {
			s.agenda.trouble(s.viewed.group) // Only time may show that it is well.
			return true
		}
	}
	return s.isSick(n)
}

func (s *Steward) isSick(n ident.Node) bool { return s.mesh.Sick(n) || s.node(n).Sick }

func (s *Steward) mayLeadViewed(n ident.Node) bool {
	w, g := s.viewed.group, s.viewed.copy
	switch {
	case n == s.mesh.Self() && g.LacksRoom():
		return false // Its consumers would wait for the bodies that it cannot fetch.
	case w.id == ident.MetaGroup:
	case n == s.cluster.Spared():
		return false
	case s.node(n).Departing() && (g.Bytes() > heavyBytes || w.meter.work.PerSecond > heavyLoad):
		// Departing nodes serve most of a drain's bytes. So that no client waits behind those, they
		// give up at once the queues that are busy, or whose move will take a while.
		return false
	}
	return s.mayLead(n)
}

// mayLead is false for a node that is in maintenance, full, stopping, or only just back.
func (s *Steward) mayLead(n ident.Node) bool {
	if s.node(n).Maintenance {
		return false
	}
	// A node that has been up for as long as this one has is not on probation. Nor is any
	// when this one is stopping, since an election would make it the leader anyway.
	since, self := s.mesh.Since(n), s.mesh.Self()
	// A disk at the edge of its alarm would be handed leaders, and hand them back, at each flip.
	wasFull := s.mesh.Windows.WasFullWithin(n, probation)
	isProven := (since >= probation || since >= s.mesh.Since(self)) && !wasFull || s.mesh.Resting(self)
	return !s.mesh.Resting(n) && !s.mesh.Windows.Full(n) && isProven
}
