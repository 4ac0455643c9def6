package queuehost

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/version"
)

// FollowVersion is called whenever Options.Version may have risen.
func (h *Host) FollowVersion() {
	if h.isFourth || h.options.Version() < version.Fourth {
		return
	}
	h.isFourth = true
	for _, g := range slices.Sorted(maps.Keys(h.machines)) {
		if l := h.machines[g].leader; l != nil {
			l.enterFourth()
		}
	}
}

// enterFourth gives an idle queue with timers its first entry of version.Fourth. Until that, wall clocks alone time its outages.
func (l *leader) enterFourth() {
	if l.host.isFourth && l.timed() && !l.state().IsFourth() {
		l.urgent = true
		l.stepSoon()
	}
}
