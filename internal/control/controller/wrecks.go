package controller

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// wrecked returns the queues whose leader has damage that it cannot repair, or that have no leader
// and a copy with such damage. A follower's damage alone holds nobody up.
func (in *inspector) wrecked() map[ident.Group]bool {
	wrecked := map[ident.Group]bool{}
	for id, n := range in.roster.nodes {
		if n.Down || n.vitals.Storage == nil {
			continue
		}
		for _, g := range n.vitals.Storage.Unrepaired {
			if t := in.tracker.tracks.Get(g); t != nil && (t.leader == id || t.leader == 0 || t.leaderlessSince != 0) {
				wrecked[g] = true
			}
		}
	}
	return wrecked
}

func (in *inspector) warnOfWrecks() {
	wrecked := slices.Sorted(maps.Keys(in.wrecked()))
	if len(wrecked) == 0 {
		in.warnings.Clear(health.QueuesWrecked, "")
		return
	}
	t := in.tracker.tracks.Get(wrecked[0])
	first, remedy := t.record, meta.WreckRemedy(t.record.VHost, t.record.Name)
	if t.awaitsMajority() {
		remedy = meta.LeaderlessWreckRemedy(first.VHost, first.Name)
	}
	in.warnings.Set(health.QueuesWrecked, true, "queues with messages that are damaged on every copy in reach: %d. The first is %q in vhost %q. %s",
		len(wrecked), first.Name, first.VHost, remedy)
}
