package queuehost

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
)

// FollowVersion is called whenever Options.Version may have risen. Leaders propose nothing until the cluster has
// a version that this binary serves, so an older release can still open the disks.
func (h *Host) FollowVersion() {
	if h.isServing || h.options.Version() < version.OldestServed {
		return
	}
	h.isServing = true
	h.all.Sweep(func(m *Machine) sweep.Cost {
		if m.leader == nil {
			return sweep.Passed
		}
		m.leader.enterFourth()
		m.leader.stepSoon()
		return sweep.Served
	}, nil)
}

// enterFourth gives an idle queue with timers its first entry of version.Fourth. Until that, wall clocks alone time its outages.
func (l *leader) enterFourth() {
	if l.host.isServing && l.timed() && !l.state().IsFourth() {
		l.log.urgent = true
		l.stepSoon()
	}
}
