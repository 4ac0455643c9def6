package controller

import (
	"slices"
	"sort"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// Each query here gathers its input on the loop, and returns a pass over it
// that runs off the loop.

func (in *inspector) listQueues(q meta.QueueQuery) (func() any, *meta.Error) {
	var views []*view
	if q.VHost == "" || q.Name == "" {
		views = in.tracker.views()[1:]
	} else if record := in.state.Lookup(meta.Name{VHost: q.VHost, Name: q.Name}); record != nil {
		views = append(views, in.tracker.tracks.Get(record.Group).view)
	}
	s := in.scene()
	s.policies = in.state.PolicySets()
	return func() any {
		if q.Part > 0 {
			return s.listPart(views, &q)
		}
		views = slices.DeleteFunc(views, func(v *view) bool { return !s.matches(v, &q) })
		meta.SortQueues(views, q, func(v *view) meta.Rank {
			return meta.Rank{VHost: v.record.VHost, Name: v.record.Name, Stats: v.stats, PublishRate: v.publishRate, DeliverRate: v.deliverRate}
		})
		page := views[min(max(q.Offset, 0), len(views)):]
		if q.Limit > 0 {
			page = page[:min(q.Limit, len(page))]
		}
		list := meta.QueueList{Queues: make([]meta.QueueStatus, len(page)), Total: len(views)}
		for i, v := range page {
			list.Queues[i] = s.describe(v)
		}
		return list
	}, nil
}

func (s *scene) listPart(views []*view, q *meta.QueueQuery) (list meta.QueueList) {
	first := sort.Search(len(views), func(i int) bool { return views[i].record.Group > q.After })
	for _, v := range views[first:] {
		if len(list.Queues) == q.Part {
			break
		}
		if s.matches(v, q) {
			list.Queues = append(list.Queues, s.describe(v))
		}
	}
	return list
}

// members returns the nodes that have a copy or should have one.
func (v *view) members() []ident.Node {
	var nodes []ident.Node
	for _, id := range slices.Concat(v.record.Holders(), nodesOf(v.config, true), nodesOf(v.config, false)) {
		if !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func (s *scene) matches(v *view, q *meta.QueueQuery) bool {
	record := v.record
	_, isListed := slices.BinarySearch(q.VHosts, record.VHost)
	switch {
	case len(q.VHosts) > 0 && !isListed, q.VHost != "" && record.VHost != q.VHost, q.Name != "" && record.Name != q.Name,
		!strings.Contains(record.Name, q.Search),
		q.Node != "" && !slices.Contains(s.names(v.members()), q.Node):
		return false
	case q.Troubled:
		state, _ := s.state(v)
		return state != "settled"
	}
	return true
}

func (s *scene) state(v *view) (state, reason string) {
	if b, ok := s.blocked(v); ok {
		return "blocked", b.Reason
	}
	switch {
	case v.moving && v.leaderlessSince == 0:
		return "moving", v.reason.String()
	case v.pending() || !v.confirmed():
		return "pending", v.reason.String()
	case v.degraded:
		return "degraded", reconcile.MemberDown.String()
	}
	return "settled", ""
}

func (s *scene) describe(v *view) meta.QueueStatus {
	q := meta.QueueStatus{
		VHost: v.record.VHost, Name: v.record.Name,
		Desired: s.names(v.record.Desired), Voters: s.names(v.voters()), Learners: s.names(nodesOf(v.config, false)),
		Bytes: v.bytes, PublishRate: v.publishRate, DeliverRate: v.deliverRate, Stats: v.stats, Record: v.record, Members: v.members(),
		Policies: s.policies.Apply(v.record),
	}
	if v.leader != 0 {
		q.Leader = s.NodeName(v.leader)
	}
	q.State, q.Reason = s.state(v)
	return q
}

var errNewLeader = meta.Errorf(meta.Unavailable, "the metadata leader is new, and has not heard from every node yet")

func selected(nodes []meta.Node) (ids map[ident.Node]bool, names []string) {
	ids = map[ident.Node]bool{}
	for _, n := range nodes {
		ids[n.ID], names = true, append(names, n.Name)
	}
	slices.SortFunc(names, compareNames)
	return ids, names
}

func (in *inspector) safeToStop(sel meta.Selection) (func() any, *meta.Error) {
	nodes, err := in.state.Select(sel)
	if err != nil {
		return nil, err
	}
	if !in.roster.isInformed() {
		return nil, errNewLeader
	}
	stopping, names := selected(nodes)
	views, s, metaVoters := in.tracker.views(), in.scene(), in.voters()
	for i, n := range s.Nodes {
		// A node that has only just gone, or only just come back, is not one to count on.
		s.Nodes[i].Down = n.Down || !in.mesh.Alive(n.ID) || !in.roster.nodes[n.ID].reported || in.roster.nodes[n.ID].vitals.Rejoining
	}
	return func() any {
		verdict := meta.StopVerdict{Nodes: names, Metadata: s.wouldLose(metaVoters, stopping)}
		for _, v := range views[1:] {
			voters := v.possibleVoters()
			switch {
			case !s.wouldLose(voters, stopping):
			case v.record.Temporary():
				verdict.Temporary++
			default:
				gone := s.those(voters, func(n meta.Node) bool { return n.Down || stopping[n.ID] })
				verdict.Queues = append(verdict.Queues, blockedBy(v, "would lose its majority", "stop fewer nodes at once, or wait until its other copies are back", gone))
			}
		}
		verdict.QueuesTotal, verdict.Queues = len(verdict.Queues), firstBlocked(verdict.Queues)
		verdict.Safe = verdict.QueuesTotal == 0 && !verdict.Metadata
		return verdict
	}, nil
}

// wouldLose reports whether stopping takes a live voter from a group that then has no majority.
func (s *scene) wouldLose(voters []ident.Node, stopping map[ident.Node]bool) bool {
	affected, left := false, 0
	for _, id := range voters {
		n, known := s.Node(id)
		switch {
		case stopping[id]:
			affected = affected || !n.Down
		case known && !n.Down:
			left++
		}
	}
	return affected && left <= len(voters)/2
}
