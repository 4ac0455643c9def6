package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// A drain's duration is estimated from these rates for each node, at the balanced pace. They are what
// machines that are short of CPU reach under load, so an idle cluster is quicker. See journal/scheduler.md.
const (
	estimateBytesPerSecond = 64 << 20
	estimateMovesPerSecond = 60
	estimateOverhead       = time.Second
)

// preview follows the plans that a drain would lead to, without committing any.
func (in *inspector) preview(drain meta.Drain) (func() any, *meta.Error) {
	nodes, err := in.state.CheckDrain(drain.Selection)
	if err != nil {
		return nil, err
	}
	if !in.roster.isInformed() || !in.tracker.knowsAll() {
		return nil, errNewLeader
	}
	leaving, names := selected(nodes)
	live := map[ident.Node]bool{}
	for _, n := range nodes {
		live[n.ID] = !n.Down && in.mesh.Alive(n.ID)
	}
	input, s, o := in.tracker.survey(), in.scene(), in.planner.options(true)
	foresee := func(drain meta.Drain) meta.Preview {
		for i := range input.nodes {
			if n := &input.nodes[i]; leaving[n.ID] {
				record, _ := s.Node(n.ID)
				drain.Mark(&record)
				after := placeOf(record)
				n.Departing, n.Lost, n.Draining, n.Retired, n.MayShareRacks = after.Departing, after.Lost, after.Draining, after.Retired, after.MayShareRacks
			}
		}
		f := forecast{scene: s, hasZones: hasSeveralZones(s.Nodes), leaving: leaving, live: live, nodes: map[ident.Node]*nodeForecast{}}
		f.Draining = names
		f.Begun = !slices.ContainsFunc(nodes, func(n meta.Node) bool { return n.State == meta.Active })
		return f.complete(input, input.plan(placement.Forecast, o))
	}
	return func() any {
		p := foresee(drain)
		if p.Fits || p.Begun || drain.AllowSharedRacks {
			return p
		}
		// It is refused either way. If shared racks would make it fit, the refusal says so.
		drain.AllowSharedRacks = true
		if sharing := foresee(drain); sharing.Fits && sharing.SharedRacksTotal > 0 {
			return sharing
		}
		return p
	}, nil
}

// forecast builds a Preview, off the loop.
type forecast struct {
	meta.Preview
	scene    *scene
	hasZones bool
	leaving  map[ident.Node]bool
	live     map[ident.Node]bool // those of them that status shows as live
	nodes    map[ident.Node]*nodeForecast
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

// machine adds up the forecasts of a machine's cells.
func (f *forecast) machine(first ident.Node, further []ident.Node) *nodeForecast {
	sum := *f.node(first)
	for _, id := range further {
		cell := f.node(id)
		sum = nodeForecast{sum.before + cell.before, sum.after + cell.after, sum.arriving + cell.arriving, sum.arrivingBytes + cell.arrivingBytes}
	}
	return &sum
}

func (f *forecast) complete(input survey, p plan) meta.Preview {
	moved := map[ident.Group][]ident.Node{}
	for _, change := range p.changes {
		moved[change.Group] = change.Desired
	}
	f.Fits = true
	outcome := func(v alike) (desired []ident.Node, moves bool) {
		desired, moves = moved[v.record.PlacedAs()]
		if !moves {
			desired = v.record.Desired
		}
		f.addObstacle(v, desired, p.homeless[v.record.PlacedAs()])
		if moves {
			f.addExposure(v, desired)
		}
		return desired, moves
	}
	outcome(single(input.view(ident.MetaGroup)))
	for v := range input.views.allAlike {
		desired, moves := outcome(v)
		f.addQueues(v, desired, moves)
	}
	var longest float64
	further := furtherCells(f.scene.Nodes)
	for _, n := range input.nodes {
		if record, _ := f.scene.Node(n.ID); record.IsFirst() && !record.Hidden() {
			counts := f.machine(n.ID, further[n.ID.Machine()])
			f.Nodes = append(f.Nodes, meta.NodePreview{
				Name: n.Name, Zone: n.Zone, Rack: n.Rack, Before: counts.before, After: counts.after, DiskBytes: n.DiskBytes, UsedBytesAfter: p.UsedBytes[n.ID],
			})
			longest = max(longest, f.seconds(counts))
		}
	}
	f.Seconds = longest + estimateOverhead.Seconds()
	slices.SortFunc(f.Nodes, func(a, b meta.NodePreview) int { return compareNames(a.Name, b.Name) })
	f.Blocked, f.SharedRacks = firstBlocked(f.Blocked), firstBlocked(f.SharedRacks)
	return f.Preview
}

func (f *forecast) isLeaving(n meta.Node) bool { return f.leaving[n.ID] }

func (f *forecast) leavesAlive(n meta.Node) bool { return f.leaving[n.ID] && !n.Down }

// addObstacle notes what would keep a group from leaving the selected nodes.
func (f *forecast) addObstacle(v alike, desired []ident.Node, homeless bool) {
	switch stuck := f.scene.those(desired, f.isLeaving); {
	case len(stuck) > 0 && homeless:
		f.Fits, f.MissingBytes = false, f.MissingBytes+int64(len(stuck))*v.bytes
		f.Blocked = v.noteBlocked(f.Blocked, &f.Causes, blockedHomeless(v.view, stuck))
	case len(stuck) > 0:
		f.Blocked = v.noteBlocked(f.Blocked, &f.Causes, blockedStranded(v.view, stuck))
	case !v.record.Temporary() && len(f.scene.those(v.record.Holders(), f.isLeaving)) > 0:
		if b, is := f.scene.leaderless(v.view); is {
			f.Blocked = v.noteBlocked(f.Blocked, &f.Causes, b)
		} else if down := f.scene.those(desired, isDown); len(down) > 0 && len(f.scene.those(v.voters(), f.leavesAlive)) > 0 {
			f.Blocked = v.noteBlocked(f.Blocked, &f.Causes, f.scene.blockedFor(v.view, reconcile.MemberDown, down))
		}
	}
}

func (f *forecast) addQueues(v alike, desired []ident.Node, moves bool) {
	newcomers := v.newcomers(desired)
	if v.pending() {
		// Its earlier move is this drain's only as far as it replaces a leaver. The latest targets come last.
		underWay := max(len(v.newcomers(v.record.Desired))-len(f.scene.those(v.record.Leaving, f.isLeaving)), 0)
		newcomers = newcomers[min(underWay, len(newcomers)):]
	}
	if len(newcomers) > 0 && (moves || v.pending()) {
		f.Queues, f.Copies, f.Bytes = f.Queues+v.queues, f.Copies+v.queues*len(newcomers), f.Bytes+int64(len(newcomers))*v.bytes
		for _, id := range newcomers {
			f.node(id).arriving += v.queues
			f.node(id).arrivingBytes += v.bytes
		}
	}
	for _, id := range v.voters() {
		f.node(id).before += v.queues
	}
	for _, id := range desired {
		f.node(id).after += v.queues
	}
}

// addExposure notes a group that this drain would leave with its majority in one zone or rack.
func (f *forecast) addExposure(v alike, desired []ident.Node) {
	siteOf := func(id ident.Node) meta.Site { n, _ := f.scene.Node(id); return n.Site() }
	byThisDrain := slices.ContainsFunc(v.record.Desired, func(id ident.Node) bool {
		losesItAnyway := !f.live[id] && v.record.Group == ident.MetaGroup // See placement.Node.Absent.
		return f.leaving[id] && !losesItAnyway
	})
	if !byThisDrain {
		return
	}
	if exposed := exposureOf(desired, siteOf); exposed.zone && !v.exposed.zone && f.hasZones {
		f.SharedZones = true
		f.SharedRacks = v.appendBlocked(f.SharedRacks, blockedBy(v.view, "a majority of its copies would be in one zone", "Add nodes in another zone first.", nil))
		f.SharedRacksTotal += v.queues
	} else if exposed.rack && !v.exposed.rack {
		f.SharedRacks = v.appendBlocked(f.SharedRacks, blockedBy(v.view, "a majority of its copies would be in one rack", "Add nodes in another rack first.", nil))
		f.SharedRacksTotal += v.queues
	}
}

// seconds estimates how long a node would take to receive its copies.
func (f *forecast) seconds(n *nodeForecast) float64 {
	speed := f.scene.Moves.MovePace.Speed()
	rate := estimateBytesPerSecond * speed
	if limit := f.scene.Moves.MoveBytesPerSecond; limit > 0 {
		rate = min(rate, float64(limit))
	}
	return max(float64(n.arrivingBytes)/rate, float64(n.arriving)/(estimateMovesPerSecond*speed))
}
