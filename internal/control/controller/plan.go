package controller

import (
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

	// Disks and traffic change without any entry, so the planner also reviews the
	// cluster: every second up to 25,000 queues, and every 10 s at 250,000.
	reviewMin      = time.Second
	reviewPerQueue = 40 * time.Microsecond
	// trafficSettles is how long after traffic was first spread the lower threshold applies.
	trafficSettles = 40 * time.Second
	// trafficLull is how long after a drain, a repair or a join traffic is left alone. Clients reconnect meanwhile.
	trafficLull = 15 * time.Second
)

// planner runs one plan at a time, each on a state that holds all of the last.
type planner struct {
	*term
	roster   *roster
	tracker  *tracker
	proposer *proposer
	// placed is called when a plan has changed some records, and finished when it is all committed.
	placed, finished func()

	// wanted says that something has happened which the records may not reflect yet.
	wanted bool
	// running says that a plan is being made or committed. Unless it is also
	// needed, it is a review that has found nothing so far, and nobody waits for it.
	running, needed bool
	// balanceTried is the BalanceAsked that the last plan to even out saw.
	balanceTried uint64
	// lullAwaited is since when a plan has waited for a pause in the joins.
	lullAwaited time.Duration

	plannedAt        time.Duration
	trafficSettlesAt time.Duration
	// disturbed says that the moves under way follow a change of nodes. Traffic is
	// spread again from trafficResumesAt.
	disturbed        bool
	trafficResumesAt time.Duration
	// homeless, which is never altered, and missingBytes are from the last plan.
	homeless     map[ident.Group]bool
	missingBytes int64
}

// balanceDue reports whether to even out now. Placement avoids changing groups
// that are moving, so it runs a second time once all moves have ended.
func (p *planner) balanceDue() bool {
	asked := p.state.BalanceAsked
	return asked != p.state.BalanceDone && (asked != p.balanceTried || p.tracker.atRest())
}

// upToDate reports whether every copy that has somewhere to go has been given a place.
func (p *planner) upToDate() bool { return !p.wanted && !p.needed }

// planned reports whether the records reflect all that is known.
func (p *planner) planned() bool { return p.upToDate() && !p.balanceDue() }

// reviewDue is false in an idle cluster, whose nodes have nothing new to report.
func (p *planner) reviewDue() bool {
	period := max(reviewMin, reviewPerQueue*time.Duration(p.tracker.tracks.Len()))
	return p.tracker.demandChangedAt >= p.plannedAt && p.loop.Now()-p.plannedAt >= period
}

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

// busyAbove is the threshold for spreading traffic. It is zero while copies move or
// are down, since the load is then not where it will be.
func (p *planner) busyAbove() float64 {
	switch {
	case p.needed || !p.tracker.atRest() || p.tracker.degraded > 0 || p.state.Moves.MovesPaused:
		return 0
	case p.loop.Now() < p.trafficResumesAt:
		return 0
	case p.loop.Now() < p.trafficSettlesAt:
		return placement.BusyStill
	}
	return placement.BusyAtFirst
}

// plan starts a plan, if one is due.
func (p *planner) plan() {
	if p.running || p.planned() && !p.reviewDue() || !p.roster.isInformed() || p.awaitingLull() {
		return
	}
	p.needed = !p.planned()
	g, balanced := goals{p.balanceDue(), p.busyAbove()}, uint64(0)
	if g.balance {
		p.balanceTried = p.state.BalanceAsked
		if p.tracker.atRest() {
			balanced = p.balanceTried
		}
	}
	p.running, p.wanted, p.lullAwaited, p.plannedAt = true, false, 0, p.loop.Now()
	input, placementsMax := p.tracker.survey(), p.proposer.groupsPerEntry()
	var made plan
	var commands [][]byte
	p.offLoop(func() {
		made = input.plan(g)
		commands = encodePlan(made.changes, balanced, placementsMax)
	}, func() {
		p.homeless, p.missingBytes = made.homeless, made.MissingBytes
		if len(made.changes) > 0 {
			p.log.Info("planned moves", "groups", len(made.changes), "cause", cause(p.needed, g, made))
			p.disturbed, p.needed = p.disturbed || p.needed, true
		}
		if made.SpreadTraffic && g.busyAbove == placement.BusyAtFirst {
			p.trafficSettlesAt = p.loop.Now() + trafficSettles
		}
		p.commit(commands)
	})
}

func cause(needed bool, g goals, made plan) string {
	switch {
	case g.balance:
		return "evening out"
	case needed:
		return "nodes or queues changed"
	case made.SpreadTraffic:
		return "traffic"
	}
	return "disk space"
}

// encodePlan splits changes into commands. The last says which BalanceAsked is answered, if any.
func encodePlan(changes []meta.Placement, balanced uint64, placementsMax int) (commands [][]byte) {
	for ; len(changes) > placementsMax; changes = changes[placementsMax:] {
		commands = append(commands, encode(meta.Place{Placements: changes[:placementsMax]}))
	}
	if len(changes) > 0 || balanced != 0 {
		commands = append(commands, encode(meta.Place{Placements: changes, Balanced: balanced}))
	}
	return commands
}

// commit submits one command at a time, so that others pass between them.
func (p *planner) commit(commands [][]byte) {
	if len(commands) == 0 {
		p.running, p.needed = false, false
		p.finished()
		return
	}
	p.proposer.submit(proposal{meta.Request{Command: commands[0]}, func(out meta.Outcome) {
		if out.Result.Changed {
			p.placed()
		}
		p.commit(commands[1:])
	}})
}

// noteProgress sums up an operation once it is over.
func (p *planner) noteProgress() {
	if p.tracker.movesTotal > 0 && p.tracker.atRest() && p.planned() {
		p.log.Info("moves are done", "groups", p.tracker.movesTotal, "took", (p.loop.Now() - p.tracker.movesBegan).Round(time.Millisecond))
		if p.disturbed {
			p.trafficResumesAt = p.loop.Now() + trafficLull
		}
		p.tracker.movesTotal, p.disturbed = 0, false
	}
}
