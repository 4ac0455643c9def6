package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// Midway through its move, a temporary queue has two voters, and stops if the target fails. The source then recovers it alone.
//
// The target can commit nothing without the source, until the source has acknowledged its own demotion. So a source whose log lacks that
// has every committed entry. Otherwise the target may have gone on alone, and is awaited until the queue would be deleted with it.

const (
	// abandonAfter outlasts a restart or a short cut.
	abandonAfter = 5 * time.Second
	// abandonAtRiskAfter also outlasts a pause of a node that is being drained.
	abandonAtRiskAfter = 15 * time.Second
)

// abandonMove does that for a copy that has no leader, if it is due.
func (s *Steward) abandonMove(w *group, g *multiraft.Replica) {
	if w.abandoning || !s.isDueToGoOnAlone(w, g) {
		return
	}
	w.abandoning = true
	s.Assess(w.record, w.record.Holders(), func(p Assessment) {
		if s.host.Replica(w.id) != g || p.Survivor.Node != s.mesh.Self() || !s.isDueToGoOnAlone(w, g) {
			w.abandoning = false
			return
		}
		s.Recover(p, "drover", func(error) { w.abandoning = false }) // The next review tries again.
	})
}

func (s *Steward) isDueToGoOnAlone(w *group, g *multiraft.Replica) bool {
	waited := s.loop.Now() - w.leaderlessAt
	if w.record == nil || !w.record.Temporary() || w.leaderlessAt == 0 || waited < abandonAfter {
		return false
	}
	source, isPair := g.Config().SourceOfPair()
	if !isPair || source.Replica != g.ID() {
		return false
	}
	isAtRisk := g.MayHaveLostItsVote()
	return slices.ContainsFunc(g.Config().Members, func(m member.Member) bool {
		return m != source && m.MayVote() && s.node(m.Node).Down && (!isAtRisk || s.isGivenUp(w, m.Node))
	})
}

// isGivenUp reports whether a copy without a leader has waited for a node until a temporary queue there would be deleted.
func (s *Steward) isGivenUp(w *group, id ident.Node) bool {
	n := s.node(id)
	return n.Down && n.Unwanted() && s.loop.Now()-w.leaderlessAt >= abandonAtRiskAfter
}

// mayHaveMovedTo reports whether a temporary queue may live on at one of the nodes that its copy awaits. A disk in doubt can have forgotten a whole move.
func (s *Steward) mayHaveMovedTo(w *group, g *multiraft.Replica, awaited []ident.Node) bool {
	return slices.ContainsFunc(awaited, func(n ident.Node) bool { return g.AwaitsAnswer(n) && w.record.IsHeldBy(n) && !s.isGivenUp(w, n) })
}
