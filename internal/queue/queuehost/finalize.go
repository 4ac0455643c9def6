package queuehost

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
)

// FollowVersion is called whenever Options.Version may have risen. Leaders propose nothing until the cluster has
// a version that this binary serves, so an older release can still open the disks.
func (h *Host) FollowVersion() {
	if h.isServing || h.options.Version() < version.OldestServed {
		return
	}
	h.isServing = true
	for _, g := range slices.Sorted(maps.Keys(h.machines)) {
		if l := h.machines[g].leader; l != nil {
			l.enterFourth()
			l.stepSoon()
		}
	}
}

// enterFourth gives an idle queue with timers its first entry of version.Fourth. Until that, wall clocks alone time its outages.
func (l *leader) enterFourth() {
	if l.host.isServing && l.timed() && !l.state().IsFourth() {
		l.urgent = true
		l.stepSoon()
	}
}
