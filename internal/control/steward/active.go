package steward

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// The periodic walks, for meters, statistics and stalls, visit only the active groups among those that this node leads.
// A group becomes active when it applies an entry or is looked at. It stays so until those walks can find nothing more.

func (s *Steward) stirred(id ident.Group) { s.enlist(s.group(id)) }

func (s *Steward) enlist(w *group) {
	if w.active = true; !w.listed {
		w.listed, w.place, s.active = true, int32(len(s.active)), append(s.active, w)
	}
}

func (s *Steward) delistIfInactive(w *group) {
	if w.active || !w.listed {
		return
	}
	last := len(s.active) - 1
	s.active[w.place], s.active[last].place = s.active[last], w.place
	w.listed, s.active = false, slices.Delete(s.active, last, last+1)
}

// isIdle reports whether the walks would find nothing until the group is enlisted again.
func (w *group) isIdle(g *multiraft.Replica) bool {
	lags := func(m member.Member) bool {
		h := g.Health(m.Replica)
		return m.Replica != g.ID() && h.Live && !h.Lost && (!h.CaughtUp || h.Match < g.Applied())
	}
	mayStall := w.progress.stalled != 0 || w.reason != 0 && !w.reason.Blocked() && !w.queued
	mayShrink := g.Bytes() > heavyBytes // by a checkpoint, which needs no entry
	return w.meter.isStill() && g.Quiet() && w.statsAt == g.Applied() && !mayStall && !mayShrink && !slices.ContainsFunc(g.Config().Members, lags)
}

// eachActive calls f for each active group, over several turns if there are many, and then done unless that is nil.
func (s *Steward) eachActive(f func(*group, *multiraft.Replica), done func()) {
	loop.InParts(s.loop, slices.Clone(s.active), func(part []*group, last bool) {
		for _, w := range part {
			if g := s.host.Replica(w.id); w.active && g != nil && g.Leading() && s.groups[w.id] == w {
				f(w, g)
			} else {
				w.active = false
			}
			s.delistIfInactive(w)
		}
		if last && done != nil {
			done()
		}
	})
}
