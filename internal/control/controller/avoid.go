package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// The planner sends no copy to a node that is sick, or mute, or has stalled a move or refused writes, while another will do. It goes on avoiding that
// node until all moves have ended. So a drain gives up each target at most once, however often the node's health changes.

// avoidance is how long a node is avoided after it has stalled a move. Only another move can show that it has recovered.
var avoidance = backoff.Policy{First: time.Minute, Most: time.Hour}

// restWaitMax bounds the wait for all moves to end, since one of them may be blocked for good.
const restWaitMax = 10 * time.Minute

// avoided is the planner's memory of a node's present run.
type avoided struct {
	isOn   bool
	until  time.Duration // at the earliest
	stalls int
	// hasRefused says that its disk has refused writes since the last review. That ends when its copies have gone, and would begin again if they came back.
	hasRefused bool
	// hasNothing says that it cannot have fetched any part of the copies that are on their way to it.
	hasNothing bool
}

// stalledBy returns the node whose copy holds up the group's move, or zero.
func (v *view) stalledBy() ident.Node {
	if v.reason == reconcile.Stalled && v.pending() && v.config.Generation == v.record.Generation {
		return v.reasonNode
	}
	return 0
}

func (r *roster) isSick(id ident.Node) bool { n := r.nodes[id]; return n != nil && n.Sick }

// noteStall takes word that a node holds up a move.
func (r *roster) noteStall(id ident.Node) {
	n, now := r.nodes[id], r.loop.Now()
	if n == nil || now < n.avoided.until {
		return
	}
	r.log.Warn("node holds up moves; its new copies go to other nodes, if there are any", "node", n.Name)
	n.avoided.until = now + avoidance.Pause(n.avoided.stalls)
	n.avoided.stalls++
}

// reviewAvoided has a plan made when a node begins or ceases to be avoided, and reports whether any has.
func (p *planner) reviewAvoided() (changed bool) {
	now := p.loop.Now()
	for _, record := range p.state.Nodes.All() {
		n := p.roster.nodes[record.ID]
		if (n.vitals.FetchIsStuck || n.avoided.hasRefused) && !n.Down {
			n.avoided.hasRefused = false
			p.roster.noteStall(n.ID)
		}
		a := &n.avoided
		isMute, hasNothing := p.targets.judge(n.ID.Machine())
		if a.hasNothing = hasNothing; (n.Sick || isMute) && !n.Down {
			a.until = max(a.until, now)
		}
		isDue := a.until != 0 && now <= a.until
		mayEnd := p.tracker.atRest() && !p.running || now >= a.until+restWaitMax
		if isOn := isDue || a.isOn && !mayEnd; isOn != a.isOn {
			a.isOn, changed = isOn, true
			p.owesShare = p.owesShare || !isOn
		}
	}
	p.wanted = p.wanted || changed
	return changed
}

// isLoading reports whether a node should keep the large copies that it is fetching, even if it is avoided.
// Loading a backlog at full speed can make a sound disk or link seem sick, but cannot make a disk return errors.
func (n *node) isLoading() bool {
	return !n.avoided.hasNothing && n.sickPart() != verdict.Faults && (n.vitals.FetchIsFast || !n.Sick && !n.vitals.FetchIsStuck)
}
