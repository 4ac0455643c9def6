package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

const (
	// Nodes tend to join together, and a plan made for half of them would be
	// undone. So evening out waits for a lull in the joins, but not for ever.
	joinLull    = 500 * time.Millisecond
	joinWaitMax = 10 * time.Second
)

// planner runs one plan at a time, each on a state that holds all of the last.
type planner struct {
	planWanted, planning bool
	// balanceTried is the BalanceAsked that the last plan to even out saw.
	balanceTried uint64
	// joinedAt is when a new node last joined, and lullAwaited since when we wait for a lull.
	joinedAt, lullAwaited time.Duration
}

func placeOf(n meta.Node) placement.Node {
	return placement.Node{
		ID: n.ID, Name: n.Name, Rack: n.Rack, Down: n.Down, Closed: n.Full || n.Maintenance,
		Departing: n.Unwanted(), Lost: n.Lost && !n.Departing() && !n.Superseded,
		Draining: n.State == meta.Draining && !n.Superseded,
	}
}

// survey is the planner's input. Its methods may run off the loop.
type survey struct {
	nodes      []placement.Node
	views      []*view
	neighbours int
}

func (r *leaderState) survey() survey {
	s := survey{views: r.views(), neighbours: r.c.opts.Neighbours}
	for _, n := range r.state.Nodes() {
		s.nodes = append(s.nodes, placeOf(n))
	}
	return s
}

func (s survey) queues() []placement.Queue {
	queues := make([]placement.Queue, 0, len(s.views))
	for _, v := range s.views[1:] {
		q := placement.Queue{Group: v.record.Group, Copies: v.record.Copies, Desired: v.record.Desired, Moving: v.pending(), Bytes: v.bytes}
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

// plan returns the placements that should change, the metadata group's first.
func (s survey) plan(balance bool) (changes []meta.Placement) {
	own := s.views[0]
	current := own.record.Desired
	if own.pending() {
		current = slices.Concat(current, own.voters(), s.awaiting(own))
	}
	if voters := placement.MetaVoters(s.nodes, current); len(voters) > 0 && !slices.Equal(voters, own.record.Desired) {
		changes = append(changes, meta.Placement{Group: ident.MetaGroup, Generation: own.record.Generation, Desired: voters})
	}
	for _, m := range placement.Plan(s.nodes, s.queues(), placement.Options{Neighbours: s.neighbours, Balance: balance}) {
		changes = append(changes, meta.Placement{Group: m.Group, Generation: s.view(m.Group).record.Generation, Desired: m.Desired})
	}
	return changes
}

// balanceDue reports whether to even out now. The planner is wary of moving
// groups, so it gets a second look once they have all come to rest.
func (r *leaderState) balanceDue() bool {
	asked := r.state.BalanceAsked
	return asked != r.state.BalanceDone && (asked != r.balanceTried || r.pending+r.running == 0)
}

// planned reports whether the records reflect all that is known.
func (r *leaderState) planned() bool { return !r.planWanted && !r.planning && !r.balanceDue() }

func (r *leaderState) awaitingLull() bool {
	now := r.loop.Now()
	if r.joinedAt == 0 || now-r.joinedAt >= joinLull || r.stranded+r.degraded > 0 {
		return false
	}
	if r.lullAwaited == 0 {
		r.lullAwaited = now
	}
	return now-r.lullAwaited < joinWaitMax
}

func (r *leaderState) plan() {
	if r.planning || r.planned() || !r.isInformed() || r.awaitingLull() {
		return
	}
	balance, balanced := r.balanceDue(), uint64(0)
	if balance {
		if r.balanceTried = r.state.BalanceAsked; r.pending+r.running == 0 {
			balanced = r.balanceTried
		}
	}
	r.planning, r.planWanted, r.lullAwaited = true, false, 0
	input := r.survey()
	var commands [][]byte
	var count int
	placementsMax := r.groupsPerEntry()
	r.offLoop(func() {
		changes := input.plan(balance)
		for count = len(changes); len(changes) > placementsMax; changes = changes[placementsMax:] {
			commands = append(commands, encode(meta.Place{Placements: changes[:placementsMax]}))
		}
		if count > 0 || balanced != 0 {
			commands = append(commands, encode(meta.Place{Placements: changes, Balanced: balanced}))
		}
	}, func() {
		if count > 0 {
			r.log.Info("planned moves", "groups", count, "balancing", balance)
		}
		r.commitPlan(commands)
	})
}

// commitPlan submits one batch at a time, so that other commands pass between them.
func (r *leaderState) commitPlan(commands [][]byte) {
	if len(commands) == 0 {
		r.planning = false
		r.advanceSoon()
		return
	}
	r.submit(proposal{meta.Request{Command: commands[0]}, func(out meta.Outcome) {
		r.placerStale = r.placerStale || out.Result.Changed
		r.commitPlan(commands[1:])
	}})
}

// noteProgress sums up an operation once it is over.
func (r *leaderState) noteProgress() {
	if r.movesTotal > 0 && r.pending+r.running == 0 && r.planned() {
		r.log.Info("moves are done", "groups", r.movesTotal, "took", (r.loop.Now() - r.movesBegan).Round(time.Millisecond))
		r.movesTotal = 0
	}
}
