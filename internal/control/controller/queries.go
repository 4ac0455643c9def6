package controller

import (
	"math"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// Each query here gathers its input on the loop, and returns a pass over it
// that runs off the loop.

func (in *inspector) listQueues(q meta.QueueQuery) (func() any, *meta.Error) {
	candidates := frozenViews{new(meta.Ordered[ident.Group, view])}
	s := in.scene()
	if q.VHost == "" || q.Name == "" {
		candidates = in.tracker.freezeViews()
	} else if record := in.state.Lookup(meta.Name{VHost: q.VHost, Name: q.Name}); record != nil {
		v := in.tracker.tracks.Get(record.Group).view
		candidates.Put(record.Group, v)
		s.neverArrived = record.Temporary() && v.pending() && v.leader == 0 && in.tracker.cannotCarryOn(v, record.Desired[0])
	}
	s.policies = in.state.PolicySets()
	return func() any {
		views := make([]*view, 0, candidates.Len())
		for _, v := range candidates.ofQueues() {
			if s.matches(v, &q) {
				views = append(views, v)
			}
		}
		list := meta.QueueList{Total: len(views)}
		switch {
		case q.Sums:
			list.Sums = meta.SumQueues(views, s.rank)
		case q.Part:
			list.Queues = s.describeAll(meta.FirstQueues(views, meta.PartItems, meta.QueueQuery{}, s.rank), q.Brief, meta.PartBytes)
		default:
			list.Queues = s.describeAll(meta.PageOfQueues(views, q, s.rank), q.Brief, math.MaxInt64)
		}
		return list
	}, nil
}

func (s *scene) rank(v *view) meta.Rank {
	r := meta.Rank{VHost: v.record.VHost, Name: v.record.Name, Stats: v.stats, Uncounted: !v.counted}
	r.PublishRate, r.DeliverRate = v.rates(s.now)
	return r
}

// describeAll stops after the queue whose arguments and policies take the list to bytesMax.
func (s *scene) describeAll(views []*view, brief bool, bytesMax int64) []meta.QueueStatus {
	queues := make([]meta.QueueStatus, 0, len(views))
	for bytes := int64(0); len(queues) < len(views) && bytes < bytesMax; {
		v := views[len(queues)]
		q := s.describe(v)
		if !brief {
			q.Record, q.Members, q.Policies = v.record, v.members(), s.policies.Apply(v.record)
			bytes += q.Record.Args.MemoryBytes() + q.Policies.Definition.MemoryBytes()
		}
		queues = append(queues, q)
	}
	return queues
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
		q.Part && (record.VHost < q.After.VHost || record.VHost == q.After.VHost && record.Name <= q.After.Name),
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
	case v.pending() && v.leaderlessSince == 0 && v.settled && v.config.Generation != v.record.Generation:
		return "pending", reconcile.Queued.String() // Its leader does not report that.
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
		Bytes: v.bytes, Stats: v.stats, Uncounted: !v.counted, NeverArrived: s.neverArrived,
		MayHaveStrayed: v.record.UnsettledSince(s.eraStart),
	}
	q.PublishRate, q.DeliverRate = v.rates(s.now)
	if v.leader != 0 {
		q.Leader = s.NodeName(v.leader)
	}
	q.State, q.Reason = s.state(v)
	if b, is := s.blocked(v); is {
		q.Remedy = b.Remedy
	}
	return q
}

var errNewLeader = meta.Errorf(meta.Unavailable, "the metadata leader is new, and has not heard from every node yet")

func selected(nodes []meta.Node) (ids map[ident.Node]bool, names []string) {
	ids = map[ident.Node]bool{}
	for _, n := range nodes {
		ids[n.ID], names = true, append(names, n.Name)
	}
	slices.SortFunc(names, compareNames)
	return ids, slices.Compact(names)
}
