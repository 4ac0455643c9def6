package steward

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	// lagPeriod is how far behind a copy must be to raise a warning.
	lagPeriod = 5 * time.Second
	// stallAfter is how long a move, or a copy that catches up, may get nowhere before status
	// names it. With the period of the check, that is within 30 s.
	stallAfter = 20 * time.Second
)

// progress is what a leader has seen of its group at each check.
type progress struct {
	applied uint64
	// position changes whenever a move or a copy gets anywhere, as it last did at since.
	position position
	since    time.Duration
	// stalled says why the group gets nowhere, and on which node.
	stalled     reconcile.Reason
	stalledNode ident.Node
}

type position struct {
	version, matches uint64
	missingBytes     int64
}

// checkProgress warns of live voters that lack what their leader here had applied at the last
// check, or its bodies, and notices groups that have stalled.
func (s *Steward) checkProgress() {
	lagging := map[ident.Node]int{}
	s.eachActive(func(w *group, g *multiraft.Replica) {
		for _, m := range g.Config().Members {
			h := g.Health(m.Replica)
			hadTime := s.mesh.Since(m.Node) >= lagPeriod
			if m.Voter && m.Replica != g.ID() && h.Live && !h.Lost && hadTime && (h.Match < w.progress.applied || h.Filling) {
				lagging[m.Node]++
			}
			if m.Voter && h.Filling && h.Live { // Nothing else may happen that would report the bytes left.
				s.feed.Changed(w.id)
			}
		}
		w.progress.applied = g.Applied()
		s.checkStall(w, g)
	}, func() { s.warnOfLagging(lagging) })
}

func (s *Steward) warnOfLagging(lagging map[ident.Node]int) {
	if len(lagging) == 0 || s.cluster == nil {
		s.health.Clear(health.CopiesLagging, "")
		return
	}
	worst := slices.MaxFunc(slices.Sorted(maps.Keys(lagging)), func(a, b ident.Node) int { return lagging[a] - lagging[b] })
	s.health.Set(health.CopiesLagging, true, "copies on node %s that are more than %v behind their leaders here: %d",
		s.cluster.NodeName(worst), lagPeriod, lagging[worst])
}

func (s *Steward) checkStall(w *group, g *multiraft.Replica) {
	at, why, node := position{version: g.Config().Version}, reconcile.Reason(0), w.reasonNode
	if w.reason != 0 && !w.reason.Blocked() && !w.queued {
		why = reconcile.Stalled
	}
	for _, m := range g.Config().Members {
		switch h := g.Health(m.Replica); {
		case !h.Live || h.Lost || h.CaughtUp:
		case h.NoRoom: // It fetches nothing. If it lacks less, that is only because consumers took some.
			why, node = reconcile.NoRoom, m.Node
		case s.mesh.Windows.Full(m.Node):
			at.missingBytes, why, node = at.missingBytes+h.Bytes, reconcile.NoRoom, m.Node
		case h.Filling:
			at.missingBytes, why, node = at.missingBytes+h.Bytes, reconcile.NoSource, m.Node
		default:
			at.matches, why, node = at.matches+h.Match, reconcile.Stalled, m.Node
		}
	}
	p, now := &w.progress, s.loop.Now()
	if why == 0 || at != p.position || p.since == 0 {
		p.position, p.since = at, now
	}
	// A copy without room is replaced, and that need not wait as long.
	if stuckFor := now - p.since; stuckFor < stallAfter && (why != reconcile.NoRoom || stuckFor == 0) {
		why, node = 0, 0
	}
	if why != p.stalled || node != p.stalledNode {
		p.stalled, p.stalledNode = why, node
		s.agenda.touch(w)
	}
}

// fillingVoter returns the node of a voter that is filling, if this copy has been elected and knows of one.
func fillingVoter(g *multiraft.Replica) ident.Node {
	for _, m := range g.Config().Members {
		if h := g.Health(m.Replica); m.MayVote() && h.Live && h.Filling {
			return m.Node
		}
	}
	return 0
}
