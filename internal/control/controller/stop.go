package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

const stopRemedy = "stop fewer nodes at once, or wait until its other copies are back and have caught up, and reach each other without these nodes"

func (in *inspector) safeToStop(nodes []meta.Node) (func() any, *meta.Error) {
	if !in.roster.isInformed() || !in.tracker.knowsAll() {
		return nil, errNewLeader
	}
	stopping, names := selected(nodes)
	stop, views, s := in.foresee(stopping), in.tracker.freezeViews(), in.scene()
	_, leaseholders := selected(slices.DeleteFunc(slices.Clone(in.state.Nodes.All()), func(n meta.Node) bool { return n.StopLease == 0 || n.Down || stopping[n.ID] }))
	own := *views.tracked.Get(ident.MetaGroup)
	own.config = in.group.Config()
	return func() any {
		verdict := meta.StopVerdict{Nodes: names, Metadata: stop.halts(&own), Leaseholders: leaseholders}
		for queues := range views.allAlike {
			switch v := queues.view; {
			case !stop.halts(v):
			case v.record.Temporary():
				verdict.Temporary++
			default:
				gone := s.those(v.possibleVoters(), func(n meta.Node) bool { return !stop.leavesReady(v, n.ID) })
				verdict.Queues = queues.noteBlocked(verdict.Queues, &verdict.Causes, blockedBy(v, "would lose its majority", stopRemedy, gone))
				verdict.QueuesTotal += queues.queues
			}
		}
		verdict.Queues = firstBlocked(verdict.Queues)
		verdict.Safe = verdict.QueuesTotal == 0 && !verdict.Metadata
		return verdict
	}, nil
}

// stop is the cluster as it would be if some nodes stopped now. Its methods may run off the loop.
//
// Any doubt counts against the stop. A node that has only just gone, or only just come back,
// is not relied on if it stays, and yet may be needed if it is one of those that stop.
type stop struct {
	now time.Duration
	// ending are the nodes that stop and may be running, and reliable those that stay and are known to work.
	ending, reliable map[ident.Node]bool
	// cut has both directions of each link that works only through a node that stops.
	cut map[[2]ident.Node]bool
}

func (in *inspector) foresee(stopping map[ident.Node]bool) *stop {
	s := &stop{in.loop.Now(), map[ident.Node]bool{}, map[ident.Node]bool{}, map[[2]ident.Node]bool{}}
	mayStop := func(id ident.Node) bool { n := in.roster.nodes[id]; return stopping[id] || n != nil && n.StopLease > 0 }
	for _, record := range in.state.Nodes.All() {
		id, n := record.ID, in.roster.nodes[record.ID]
		alive := in.mesh.Alive(id)
		s.ending[id] = stopping[id] && (alive || !n.Down)
		s.reliable[id] = !mayStop(id) && alive && !n.Down && n.reported && !n.vitals.Rejoining && !in.roster.isStopping(record)
		for _, d := range n.detours {
			if mayStop(d.Relay) && s.reliable[id] {
				s.cut[[2]ident.Node{id, d.Peer}], s.cut[[2]ident.Node{d.Peer, id}] = true, true
			}
		}
	}
	return s
}

// halts reports whether the stop takes something from a group that then has no majority. The steps of a
// move are not all reported, so a group that is on its way must have one at its destination too.
func (s *stop) halts(v *view) bool {
	config := v.bestConfig()
	underWay := v.pending() && !v.reason.Blocked()
	return s.haltsIn(v, config) || underWay && s.haltsIn(v, member.Initial(v.record.Desired))
}

func (s *stop) haltsIn(v *view, config member.Config) bool {
	touched := func(m member.Member) bool {
		losesLink := func(o member.Member) bool { return s.cut[[2]ident.Node{m.Node, o.Node}] }
		return m.MayVote() && (s.ending[m.Node] || slices.ContainsFunc(config.Members, losesLink))
	}
	couldLead := func(leader member.Member) bool {
		follows := func(m member.Member) bool {
			return s.leavesReady(v, m.Node) && !s.cut[[2]ident.Node{leader.Node, m.Node}]
		}
		return leader.MayVote() && follows(leader) && config.Majority(follows)
	}
	// Nobody says which copies are ready while a group has no leader.
	return slices.ContainsFunc(config.Members, touched) && (v.unavailable(s.now) || !slices.ContainsFunc(config.Members, couldLead))
}

// leavesReady reports whether a group's copy on a node could still help it to commit.
func (s *stop) leavesReady(v *view, n ident.Node) bool {
	waits := slices.ContainsFunc(v.waits, func(w wait) bool { return w.node == n })
	return s.reliable[n] && !waits && !slices.Contains(v.behind, n)
}
