package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A drain's duration is estimated from these rates for each node. They are on the
// slow side of what journal/capacity.md measured, since moves yield to traffic.
const (
	estimateBytesPerSecond = 50 << 20
	estimateMovesPerSecond = 30
	estimateOverhead       = time.Second
)

// preview plans a drain without committing the plan.
func (in *inspector) preview(sel meta.Selection) (func() any, *meta.Error) {
	nodes, err := in.state.CheckDrain(sel)
	if err != nil {
		return nil, err
	}
	if !in.roster.isInformed() {
		return nil, errNewLeader
	}
	leaving, names := selected(nodes)
	input, s := in.tracker.survey(), in.scene()
	for i := range input.nodes {
		if n := &input.nodes[i]; leaving[n.ID] {
			// To let it share racks shows how many queues would have to.
			n.Departing, n.MayShareRacks = true, true
		}
	}
	return func() any {
		f := forecast{scene: s, leaving: leaving, nodes: map[ident.Node]*nodeForecast{}}
		f.Draining = names
		f.Begun = !slices.ContainsFunc(nodes, func(n meta.Node) bool { return n.State == meta.Active })
		return f.complete(input)
	}, nil
}

// forecast builds a Preview, off the loop.
type forecast struct {
	meta.Preview
	scene   *scene
	leaving map[ident.Node]bool
	nodes   map[ident.Node]*nodeForecast
}

type nodeForecast struct {
	before, after int // copies
	arriving      int
	arrivingBytes int64
}

func (f *forecast) node(id ident.Node) *nodeForecast {
	if f.nodes[id] == nil {
		f.nodes[id] = new(nodeForecast)
	}
	return f.nodes[id]
}

func (f *forecast) complete(input survey) meta.Preview {
	p := input.plan(goals{})
	moved := map[ident.Group][]ident.Node{}
	for _, change := range p.changes {
		moved[change.Group] = change.Desired
	}
	f.Fits = true
	for _, v := range input.views {
		desired, moves := moved[v.record.Group]
		if !moves {
			desired = v.record.Desired
		}
		f.addObstacle(v, desired, p.homeless[v.record.Group])
		if v.record.Group != ident.MetaGroup {
			f.addQueue(v, desired, moves)
		}
	}
	var longest float64
	for _, n := range input.nodes {
		if record, _ := f.scene.Node(n.ID); !record.Hidden() {
			counts := f.node(n.ID)
			f.Nodes = append(f.Nodes, meta.NodePreview{
				Name: n.Name, Rack: n.Rack, Before: counts.before, After: counts.after, DiskBytes: n.DiskBytes, UsedBytesAfter: p.UsedBytes[n.ID],
			})
			longest = max(longest, f.seconds(counts))
		}
	}
	f.Seconds = longest + estimateOverhead.Seconds()
	slices.SortFunc(f.Nodes, func(a, b meta.NodePreview) int { return compareNames(a.Name, b.Name) })
	f.SharedRacksTotal = len(f.SharedRacks)
	f.Blocked, f.SharedRacks = firstBlocked(f.Blocked), firstBlocked(f.SharedRacks)
	return f.Preview
}

// addObstacle notes what would keep a group from leaving the selected nodes.
func (f *forecast) addObstacle(v *view, desired []ident.Node, homeless bool) {
	isLeaving := func(n meta.Node) bool { return f.leaving[n.ID] }
	switch stuck := f.scene.those(desired, isLeaving); {
	case len(stuck) > 0 && homeless:
		f.Fits, f.MissingBytes = false, f.MissingBytes+int64(len(stuck))*v.bytes
		f.Blocked = append(f.Blocked, blockedHomeless(v, stuck))
	case len(stuck) > 0:
		f.Blocked = append(f.Blocked, blockedStranded(v, stuck))
	case v.outage != 0 && !v.record.Temporary() && len(f.scene.those(v.record.Holders(), isLeaving)) > 0:
		f.Blocked = append(f.Blocked, blockedFor(v, v.outage, f.scene.those(v.voters(), isDown)))
	}
}

func (f *forecast) addQueue(v *view, desired []ident.Node, moves bool) {
	if newcomers := v.newcomers(desired); len(newcomers) > 0 && (moves || v.pending()) {
		f.Queues, f.Copies, f.Bytes = f.Queues+1, f.Copies+len(newcomers), f.Bytes+int64(len(newcomers))*v.bytes
		for _, id := range newcomers {
			f.node(id).arriving++
			f.node(id).arrivingBytes += v.bytes
		}
	}
	for _, id := range v.voters() {
		f.node(id).before++
	}
	for _, id := range desired {
		f.node(id).after++
	}
	rackOf := func(id ident.Node) string { n, _ := f.scene.Node(id); return n.Rack }
	byThisDrain := moves && slices.ContainsFunc(v.record.Desired, func(id ident.Node) bool { return f.leaving[id] })
	if byThisDrain && !v.sharesRack && majorityInOneRack(desired, rackOf) {
		f.SharedRacks = append(f.SharedRacks, blockedBy(v, "a majority of its copies would be in one rack", "Add nodes in another rack first.", nil))
	}
}

// seconds estimates how long a node would take to receive its copies.
func (f *forecast) seconds(n *nodeForecast) float64 {
	rate := int64(estimateBytesPerSecond)
	if limit := f.scene.Moves.MoveBytesPerSecond; limit > 0 {
		rate = min(rate, limit)
	}
	return max(float64(n.arrivingBytes)/float64(rate), float64(n.arriving)/estimateMovesPerSecond)
}
