package controller

import (
	"iter"
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/text"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// Each query here gathers its input on the loop, and returns a pass over it
// that runs off the loop.

// listQueues takes the number of listings that had been begun when the query was known to be current.
func (in *inspector) listQueues(q meta.QueueQuery, begunBefore uint32) (func() any, *meta.Error) {
	if q.Part && !q.Sums {
		if l := in.listings.resume(q, begunBefore, in.loop.Now()); l != nil {
			return l.partAfter(q), nil
		}
	}
	candidates := frozenViews{tracked: new(meta.Ordered[ident.Group, view])}
	s := in.scene()
	if q.VHost == "" || q.Name == "" {
		candidates = in.tracker.freezeViews()
	} else if record := in.state.Queues.Lookup(meta.Name{VHost: q.VHost, Name: q.Name}); record != nil {
		v := in.tracker.viewOf(record.Group)
		candidates.tracked.Put(record.Group, v)
	}
	s.policies = in.state.VHosts.PolicySets()
	if q.Part && !q.Sums {
		l := in.listings.begin(in.number, s, q, s.matching(candidates, &q))
		return l.partAfter(q), nil
	}
	return func() any {
		if q.Sums {
			sums, total := meta.SumQueues(s.matching(candidates, &q), s.rank)
			return meta.QueueList{Sums: sums, Total: total}
		}
		page, total := meta.PageOfQueues(s.matching(candidates, &q), q, s.rank)
		return meta.QueueList{Queues: s.describeAll(page, q.Brief, math.MaxInt64), Total: total}
	}, nil
}

// matching yields the queues that a query selects.
func (s *scene) matching(candidates frozenViews, q *meta.QueueQuery) iter.Seq[listed] {
	return func(yield func(listed) bool) {
		for queues := range candidates.allAlike {
			if q.Node != "" && !slices.Contains(s.names(queues.members()), q.Node) {
				continue
			}
			isCalm := q.Troubled && s.isSettled(queues.view)
			if isCalm && len(s.wrecked) == 0 {
				continue
			}
			for queue := range queues.each {
				if q.PassesOn && !queue.profile.Settings.DeadLetter || !q.Shows(queue.profile) {
					continue
				}
				isNewer := q.NewerThan == 0 || queue.id > q.NewerThan
				if isNewer && hasName(queue.name, q) && (!isCalm || s.wrecked[queue.id]) && !yield(queue) {
					return
				}
			}
		}
	}
}

func (s *scene) rank(q listed) meta.Rank {
	name, f := q.name, q.figures()
	r := meta.Rank{VHost: name.VHost, Name: name.Name, Stats: f.stats, Uncounted: !f.counted}
	r.PublishRate, r.DeliverRate, r.TallyRates = f.rates(s.now)
	return r
}

// describeAll stops after the queue whose arguments and policies take the list to bytesMax.
func (s *scene) describeAll(list []listed, brief bool, bytesMax int64) []meta.QueueStatus {
	queues := make([]meta.QueueStatus, 0, len(list))
	for bytes := int64(0); len(queues) < len(list) && bytes < bytesMax; {
		v := list[len(queues)].view()
		q := s.describe(v)
		if brief {
			rules := v.record.Settings.Work.Rules()
			q.HasRetries, q.HasKeys = rules.Retry.Type != 0, rules.OrdersByKey()
		} else {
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

func hasName(name meta.Name, q *meta.QueueQuery) bool {
	_, isListed := slices.BinarySearch(q.VHosts, name.VHost)
	return (len(q.VHosts) == 0 || isListed) && (q.VHost == "" || name.VHost == q.VHost) && (q.Name == "" || name.Name == q.Name) &&
		text.ContainsFold(name.Name, q.Search)
}

func (s *scene) isSettled(v *view) bool {
	state, _ := s.state(v)
	return state == "settled"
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
		Bytes: v.bytes, Stats: v.stats, Uncounted: !v.counted,
		MayHaveStrayed: v.record.UnsettledSince(s.eraStart),
	}
	q.PublishRate, q.DeliverRate, q.TallyRates = v.rates(s.now)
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
