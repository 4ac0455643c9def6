package controller

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// This file decides which queues belong in placement groups, and shows each group to package placement as one
// queue with a weight. See docs/internals/placement-groups.md.

const (
	// There are at least this many groups for each node, and in all. One group is then at most about 1% of a node's copies.
	groupsPerNode = 32
	groupsMin     = 256
	// groupSizeCap bounds the work of a turn that visits all members of a group.
	groupSizeCap = 512

	// A queue is heavy if it alone has more bytes or load than the average group, and more than these.
	heavyBytesMin = 1 << 20
	heavyLoadMin  = 10
	// lightBelow is the part of that under which a queue joins a group. The gap keeps it from going back and forth.
	lightBelow = 0.25

	// stragglersMax is how many members may leave their group because they are held up while the rest has moved.
	stragglersMax = 8
	// regroupedMax bounds how many queues one review regroups, so that the next review is not long in coming.
	regroupedMax = 16384
)

// groupsWanted is the least number of placement groups that the queues should be divided among.
func (t *term) groupsWanted() int {
	nodes := 0
	for i := range t.state.Nodes.All() {
		if !t.state.Nodes.All()[i].Departing() {
			nodes++
		}
	}
	return cmp.Or(t.c.opts.PlacementGroups, max(groupsPerNode*nodes, groupsMin))
}

// groupSizeMax is as in meta.Entry. A small cluster has no groups, since it is below 2 there.
func (t *term) groupSizeMax() int {
	if t.state.Upgrade.Active < version.Third {
		return 0
	}
	return min(t.state.Queues.Len()/t.groupsWanted(), groupSizeCap)
}

// cannotMove reports whether a queue could not carry out a new placement at present.
func (v *view) cannotMove() bool {
	return v.outage != 0 || v.mayBeWaiting() || v.reason.Blocked() && v.reason != reconcile.Paused
}

// surveyedGroup is a placement group with the views of all its members that have been heard of.
type surveyedGroup struct {
	*frozenGroup
	parts []alike
}

func (f frozenViews) surveyGroups() []surveyedGroup {
	if len(f.groups) == 0 {
		return nil
	}
	tracked := map[ident.Group][]alike{}
	for _, v := range f.trackedQueues() {
		if v.record.IsGrouped() {
			tracked[v.record.Shared.Group] = append(tracked[v.record.Shared.Group], single(v))
		}
	}
	groups := make([]surveyedGroup, len(f.groups))
	for i, g := range f.groups {
		groups[i] = surveyedGroup{g, slices.AppendSeq(tracked[g.record.Group], g.allAlike(f.records))}
	}
	return groups
}

// those returns the members whose views match.
func (g surveyedGroup) those(match func(*view) bool) (ids []ident.Group) {
	for _, part := range g.parts {
		if match(part.view) {
			for id := range part.demands {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// count returns how many of the members' views match.
func (g surveyedGroup) count(match func(*view) bool) (n int) {
	for _, part := range g.parts {
		if match(part.view) {
			n += part.queues
		}
	}
	return n
}

// isLedFromOutside is true of a member that has moved in entries which the metadata has lost.
// Only a group's own nodes hear of its placement, so that leader would never take a step.
func (g surveyedGroup) isLedFromOutside(v *view) bool {
	return v.leader != 0 && !g.record.IsHeldBy(v.leader)
}

func anyView(*view) bool { return true }

// asQueue adds up the members of a group.
func (s survey) asQueue(g surveyedGroup) placement.Queue {
	q := placement.Queue{
		Group: g.record.Group, Weight: g.size, Joinable: true, Copies: g.record.Copies, Desired: g.record.Desired,
		Moving: g.record.Settled != g.record.Generation, Blocked: true,
	}
	most := 0
	for _, part := range g.parts {
		q.Bytes, q.GrowthBytes, q.Load = q.Bytes+part.bytes, q.GrowthBytes+part.growthBytes, q.Load+float64(part.load)
		q.Blocked = q.Blocked && part.cannotMove()
		q.Stalled = cmp.Or(q.Stalled, part.stalledBy())
		if part.queues > most {
			most, q.Leader = part.queues, part.leader
		}
	}
	if q.Moving {
		q.Holders, q.Awaited = g.holders(), len(s.awaiting(g.record)) > 0
	}
	return q
}

// holders takes the group to be only as far on as its slowest member. So a desired node
// counts once it votes in all members, and a leaving one for as long as it votes in any.
func (g surveyedGroup) holders() (nodes []ident.Node) {
	known, votes := 0, map[ident.Node]int{}
	for _, part := range g.parts {
		voters := part.voters()
		known += min(len(voters), 1)
		for _, id := range voters {
			votes[id]++
		}
	}
	for _, id := range g.record.Holders() {
		if votes[id] > 0 && (votes[id] >= known || slices.Contains(g.record.Leaving, id)) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// separate returns the queues that must leave their groups before a plan is committed, since their trouble is not that of
// the other members. It drops from the plan the groups in which every member must keep its placement: see view.mayBeWaiting.
func (s survey) separate(p *plan) (leaving []ident.Group) {
	changed, kept := map[ident.Group]bool{}, map[ident.Group]bool{}
	for _, c := range p.changes {
		changed[c.Group] = true
	}
	for _, g := range s.groups() {
		id := g.record.Group
		isPartlyDone := slices.ContainsFunc(g.parts, func(a alike) bool { return a.pending() && a.confirmed() })
		switch {
		case g.count((*view).mayBeWaiting) == g.size:
			kept[id] = true
		case p.homeless[id]: // Some of the members may fit.
			leaving = append(leaving, g.those(anyView)...)
		case g.count(g.isLedFromOutside) > 0:
			leaving = append(leaving, g.those(func(v *view) bool { return g.isLedFromOutside(v) || changed[id] && v.mayBeWaiting() })...)
		case changed[id]:
			leaving = append(leaving, g.those((*view).mayBeWaiting)...)
		default:
			// Many that are merely held up share a slow node, and a shelf. Singly they would all wake, and ask that much more of the node.
			areFew := isPartlyDone && len(g.those((*view).cannotMove)) <= stragglersMax
			leaving = append(leaving, g.those(func(v *view) bool {
				return v.cramped() != 0 || isPartlyDone && v.cannotMove() && (areFew || v.awaitsMajority())
			})...)
		}
	}
	p.changes = slices.DeleteFunc(p.changes, func(c meta.Placement) bool { return kept[c.Group] })
	return leaving
}

// regroup returns some of the queues that should leave their groups, and some that should join one. None of that moves a copy.
func (s survey) regroup(p *plan) (leaving, joining []ident.Group) {
	if s.groupSizeMax < 2 && len(s.views.groups) == 0 {
		return nil, nil
	}
	heft := s.heft()
	for _, g := range s.groups() {
		heavy := g.heavy(heft)
		leaving = append(leaving, heavy...)
		if len(heavy) > 0 || g.size <= 2*s.groupSizeMax || g.record.Settled != g.record.Generation {
			continue
		}
		// The cluster has gained nodes, or lost queues.
		if surplus := sample(g.those(anyView), g.size-s.groupSizeMax); s.groupSizeMax < 2 {
			leaving = append(leaving, surplus...)
		} else {
			joining = append(joining, surplus...)
		}
	}
	for id, v := range s.views.trackedQueues() {
		isWell := v.confirmed() && !v.suspect() && !v.degraded && !v.stranded && !p.homeless[id] && !p.awaitingRoom[id]
		if s.groupSizeMax >= 2 && !v.record.IsGrouped() && isWell && heft(v.demand) < lightBelow && v.record.MayJoinGroup() {
			joining = append(joining, id)
		}
	}
	return sample(leaving, regroupedMax), sample(joining, regroupedMax)
}

// heft returns a measure of demand, by which a queue is heavy above 1.
func (s survey) heft() func(demand) float64 {
	var total demand
	for a := range s.views.allAlike {
		total = total.plus(a.demand, +1)
	}
	bytes := float64(max((total.bytes+total.growthBytes)/int64(s.groupsWanted), heavyBytesMin))
	load := float64(max(total.load/int64(s.groupsWanted), heavyLoadMin))
	return func(d demand) float64 { return max(float64(d.bytes+d.growthBytes)/bytes, float64(d.load)/load) }
}

func (g surveyedGroup) heavy(heft func(demand) float64) (ids []ident.Group) {
	for _, part := range g.parts {
		if heft(part.demand) <= 1 {
			continue
		}
		for id, d := range part.demands {
			if heft(d) > 1 {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// sample returns at most n of some queues, shuffled. Queues that were declared together are often alike, and should not fill one group.
func sample(ids []ident.Group, n int) []ident.Group {
	rand.New(rand.NewPCG(uint64(len(ids)), 0)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(n, len(ids))]
}
