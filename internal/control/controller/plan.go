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
	*term
	roster   *roster
	tracker  *tracker
	proposer *proposer
	// placed is called when a plan has changed some records, and finished when it is all committed.
	placed, finished func()

	wanted, planning bool
	// balanceTried is the BalanceAsked that the last plan to even out saw.
	balanceTried uint64
	// lullAwaited is since when a plan has waited for a pause in the joins.
	lullAwaited time.Duration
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

func (tr *tracker) survey() survey {
	s := survey{views: tr.views(), neighbours: tr.c.opts.Neighbours}
	for _, n := range tr.state.Nodes() {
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

// balanceDue reports whether to even out now. Placement avoids changing groups
// that are moving, so it runs a second time once all moves have ended.
func (p *planner) balanceDue() bool {
	asked := p.state.BalanceAsked
	return asked != p.state.BalanceDone && (asked != p.balanceTried || p.tracker.pending+p.tracker.running == 0)
}

// planned reports whether the records reflect all that is known.
func (p *planner) planned() bool { return !p.wanted && !p.planning && !p.balanceDue() }

func (p *planner) awaitingLull() bool {
	now := p.loop.Now()
	if p.roster.joinedAt == 0 || now-p.roster.joinedAt >= joinLull || p.tracker.stranded+p.tracker.degraded > 0 {
		return false
	}
	if p.lullAwaited == 0 {
		p.lullAwaited = now
	}
	return now-p.lullAwaited < joinWaitMax
}

func (p *planner) plan() {
	if p.planning || p.planned() || !p.roster.isInformed() || p.awaitingLull() {
		return
	}
	balance, balanced := p.balanceDue(), uint64(0)
	if balance {
		p.balanceTried = p.state.BalanceAsked
		if p.tracker.pending+p.tracker.running == 0 {
			balanced = p.balanceTried
		}
	}
	p.planning, p.wanted, p.lullAwaited = true, false, 0
	input := p.tracker.survey()
	var commands [][]byte
	var count int
	placementsMax := p.proposer.groupsPerEntry()
	p.offLoop(func() {
		changes := input.plan(balance)
		for count = len(changes); len(changes) > placementsMax; changes = changes[placementsMax:] {
			commands = append(commands, encode(meta.Place{Placements: changes[:placementsMax]}))
		}
		if count > 0 || balanced != 0 {
			commands = append(commands, encode(meta.Place{Placements: changes, Balanced: balanced}))
		}
	}, func() {
		if count > 0 {
			p.log.Info("planned moves", "groups", count, "balancing", balance)
		}
		p.commitPlan(commands)
	})
}

// commitPlan submits one batch at a time, so that other commands pass between them.
func (p *planner) commitPlan(commands [][]byte) {
	if len(commands) == 0 {
		p.planning = false
		p.finished()
		return
	}
	p.proposer.submit(proposal{meta.Request{Command: commands[0]}, func(out meta.Outcome) {
		if out.Result.Changed {
			p.placed()
		}
		p.commitPlan(commands[1:])
	}})
}

// noteProgress sums up an operation once it is over.
func (p *planner) noteProgress() {
	if p.tracker.movesTotal > 0 && p.tracker.pending+p.tracker.running == 0 && p.planned() {
		p.log.Info("moves are done", "groups", p.tracker.movesTotal, "took", (p.loop.Now() - p.tracker.movesBegan).Round(time.Millisecond))
		p.tracker.movesTotal = 0
	}
}
