package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// refindWait is how long a node that may have restarted takes to find its damage again, and to report it.
const refindWait = 6 * time.Second

// wrecked returns the queues that have a copy with damage that it cannot repair, and no sound leader.
// A follower's damage alone holds nobody up. The leader's own damage may be too new to count as
// unrepaired: a copy finds it only when it reads there, and forgets it in a restart.
func (in *inspector) wrecked() map[ident.Group]bool {
	wrecked := map[ident.Group]bool{}
	for id, n := range in.roster.nodes {
		if n.Down || n.vitals.Storage == nil {
			continue
		}
		for _, g := range n.vitals.Storage.Unrepaired {
			if v := in.tracker.viewOf(g); v != nil && (v.leader == id || !in.hasSoundLeader(v)) {
				wrecked[g] = true
			}
		}
	}
	return wrecked
}

func (in *inspector) hasSoundLeader(v *view) bool {
	leader := in.roster.nodes[v.leader]
	if leader == nil || v.leaderlessSince != 0 || in.loop.Now()-leader.admittedAt < refindWait {
		return false
	}
	storage := leader.vitals.Storage
	return storage == nil || !slices.Contains(storage.Damaged, v.record.Group)
}

func (in *inspector) warnOfWrecks() {
	wrecked := slices.Sorted(maps.Keys(in.wrecked()))
	if len(wrecked) == 0 {
		in.warnings.Clear(health.QueuesWrecked, "")
		return
	}
	t := in.tracker.viewOf(wrecked[0])
	first, remedy := t.record, meta.WreckRemedy(t.record.VHost, t.record.Name)
	if t.awaitsMajority() {
		remedy = meta.LeaderlessWreckRemedy(first.VHost, first.Name)
	}
	in.warnings.Set(health.QueuesWrecked, true, "queues with messages that are damaged on every copy in reach: %d. The first is %q in vhost %q. %s",
		len(wrecked), first.Name, first.VHost, remedy)
}
