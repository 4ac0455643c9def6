package controller

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// finishUpgrade raises the cluster's version once every node has pinned its disk to the target.
func (r *roster) finishUpgrade() {
	r.leaveOutdatedVersion()
	upgrade := r.state.Upgrade
	if upgrade.Active == upgrade.Target || r.raising {
		return
	}
	if pinned, awaited := r.pins(); len(awaited) == 0 {
		r.raising = true
		r.proposer.propose(meta.Raise{To: upgrade.Target, Pinned: pinned}, func(out meta.Outcome) {
			if r.raising = false; out.Result.Changed {
				r.log.Info("the upgrade is finalized", "cluster_version", upgrade.Target)
			}
		})
	}
}

// leaveOutdatedVersion finalizes a cluster that has started on the disks of an older release than the previous one.
// It serves no client until then, so nobody is asked.
func (r *roster) leaveOutdatedVersion() {
	if r.state.Upgrade.Target.IsOutdated() && !r.raising && len(r.namesNotUpgraded()) == 0 {
		r.raising = true
		r.proposer.propose(meta.Finalize{By: "drover"}, func(meta.Outcome) { r.raising = false })
	}
}

// namesNotUpgraded lists the nodes that are down, or whose release is older than this one.
func (r *roster) namesNotUpgraded() (names []string) {
	for _, n := range r.state.Nodes.All() {
		if n.CountsForUpgrade() && (n.Down || !n.Versions.Has(version.Supported.Newest)) {
			names = append(names, n.Name)
		}
	}
	return names
}

// pins returns the nodes that have said that they are pinned to the target, and the names of those that must yet.
func (r *roster) pins() (pinned []ident.Node, awaited []string) {
	target := r.state.Upgrade.Target
	for _, record := range r.state.Nodes.All() {
		switch n := r.nodes[record.ID]; {
		case !n.CountsForUpgrade():
		case n.vitals.Pinned >= target && n.Versions.Has(target):
			pinned = append(pinned, n.ID)
		default:
			awaited = append(awaited, n.Name)
		}
	}
	return pinned, awaited
}

// upgradeWaitsFor says in words what keeps an upgrade from being finalized, if one is under way.
func (r *roster) upgradeWaitsFor() string {
	upgrade := r.state.Upgrade
	if upgrade.Target.IsOutdated() && r.state.Nodes.NewestVersion() == version.Supported.Newest {
		return "no client is served until these nodes run this release too: " + firstFew(r.namesNotUpgraded())
	}
	if upgrade.Active == upgrade.Target {
		return ""
	}
	text := fmt.Sprint(meta.WaitingForUpgrade, upgrade.Target, " is being finalized")
	if _, awaited := r.pins(); len(awaited) > 0 {
		text += "; these nodes must run a release that knows it, or be drained and removed: " + firstFew(awaited)
	}
	return text
}
