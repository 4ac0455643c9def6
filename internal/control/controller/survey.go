package controller

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

// placeOf is what a node's record means for placement.
func placeOf(n meta.Node) placement.Node {
	return placement.Node{
		ID: n.ID, Name: n.Name, Rack: n.Rack, Down: n.Down, Closed: n.Maintenance, Full: n.Full,
		Departing: n.Unwanted(), Lost: n.Lost && !n.Departing() && !n.Superseded,
		Draining: n.State == meta.Draining && !n.Superseded, MayShareRacks: n.MayShareRacks,
	}
}

// place adds the node's last report to placeOf.
func (n *node) place() placement.Node {
	p, v := placeOf(n.Node), &n.vitals
	p.DiskBytes, p.ReserveBytes, p.ClientLoad = v.DiskBytes, v.DiskReserveBytes, float64(v.ClientLoad)
	p.OtherBytes = max(v.DiskBytes-v.DiskFreeBytes-v.Bytes, 0)
	return p
}

// survey is the planner's input. Its methods may run off the loop.
type survey struct {
	nodes      []placement.Node // in order of ID
	views      []*view          // in order of group, the metadata's first
	neighbours int
}

func (tr *tracker) survey() survey {
	s := survey{views: tr.views(), neighbours: tr.c.opts.Neighbours}
	spared := (&meta.Cluster{Nodes: tr.state.Nodes(), Leader: tr.mesh.Self()}).Spared()
	for _, record := range tr.state.Nodes() {
		n := tr.roster.nodes[record.ID].place()
		n.Spared = n.ID == spared
		s.nodes = append(s.nodes, n)
	}
	return s
}

func (s survey) queues() []placement.Queue {
	queues := make([]placement.Queue, 0, len(s.views))
	for _, v := range s.views[1:] {
		q := placement.Queue{
			Group: v.record.Group, Copies: v.record.Copies, Desired: v.record.Desired, Moving: v.pending(),
			Leader: v.leader, Bytes: v.bytes, GrowthBytes: v.growthBytes, Load: float64(v.load),
		}
		if q.Moving {
			q.Holders, q.Awaited = v.voters(), len(s.awaiting(v)) > 0
		}
		queues = append(queues, q)
	}
	return queues
}

// awaiting returns the departing nodes that are not done until a group settles.
func (s survey) awaiting(v *view) []ident.Node {
	return slices.DeleteFunc(slices.Clone(v.record.Leaving), func(id ident.Node) bool {
		i, found := slices.BinarySearchFunc(s.nodes, id, func(n placement.Node, id ident.Node) int { return cmp.Compare(n.ID, id) })
		return !found || !s.nodes[i].Departing
	})
}

func (s survey) view(g ident.Group) *view {
	i, _ := slices.BinarySearchFunc(s.views, g, func(v *view, g ident.Group) int { return cmp.Compare(v.record.Group, g) })
	return s.views[i]
}

// goals are the optional parts of a plan, as in placement.Options.
type goals struct {
	balance   bool
	busyAbove float64
}

// plan is a placement.Result in the metadata's terms.
type plan struct {
	placement.Result
	changes  []meta.Placement // the metadata group's first
	homeless map[ident.Group]bool
}

func (s survey) plan(g goals) (p plan) {
	own := s.views[0]
	current := own.record.Desired
	if own.pending() {
		current = slices.Concat(current, own.voters(), s.awaiting(own))
	}
	if voters := placement.MetaVoters(s.nodes, current); len(voters) > 0 && !slices.Equal(voters, own.record.Desired) {
		p.changes = append(p.changes, meta.Placement{Group: ident.MetaGroup, Generation: own.record.Generation, Desired: voters})
	}
	p.Result = placement.Plan(s.nodes, s.queues(), placement.Options{Neighbours: s.neighbours, Balance: g.balance, BusyAbove: g.busyAbove})
	for _, m := range p.Moves {
		p.changes = append(p.changes, meta.Placement{Group: m.Group, Generation: s.view(m.Group).record.Generation, Desired: m.Desired})
	}
	p.homeless = make(map[ident.Group]bool, len(p.Homeless))
	for _, group := range p.Homeless {
		p.homeless[group] = true
	}
	return p
}
