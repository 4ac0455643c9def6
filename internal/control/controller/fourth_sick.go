package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A binary without version.Fifth reports no verdict, and answers no peer that needs one. While any node has
// such a binary, the leader also judges the machines as that binary would.

// A disk is slow if its syncs take slowFactor times as long as the median machine's, and at least slowMin.
// It stays so until they take half of that.
const (
	slowFactor = 8
	slowMin    = 50 * time.Millisecond
)

func hasOlderBinary(n meta.Node) bool { return n.Versions.Newest < version.Fifth }

// judgeBesideOlderBinaries sets each node's judged.
func (r *roster) judgeBesideOlderBinaries() {
	syncTimes, parts := map[ident.Machine]time.Duration{}, map[ident.Machine]verdict.Part{}
	if slices.ContainsFunc(r.state.Nodes(), func(n meta.Node) bool { return !n.Down && hasOlderBinary(n) }) {
		r.gatherOlderEvidence(syncTimes, parts)
	}
	times := slices.Sorted(maps.Values(syncTimes))
	for _, n := range r.nodes {
		isSlow := false
		if took, known := syncTimes[n.ID.Machine()]; known {
			limit := max(slowFactor*times[(len(times)-1)/2], slowMin)
			isSlow = took >= limit || (n.judged == verdict.Syncs || n.Sick) && took >= limit/2
		}
		if n.judged = parts[n.ID.Machine()]; isSlow && n.judged != verdict.Faults {
			n.judged = verdict.Syncs
		}
	}
}

func (r *roster) gatherOlderEvidence(syncTimes map[ident.Machine]time.Duration, parts map[ident.Machine]verdict.Part) {
	hasSlowLinks := func(w health.Warning) bool { return w.Code == health.LinksSlow }
	for _, n := range r.nodes {
		machine := n.ID.Machine()
		if !n.Down && !n.IsBare() && n.vitals.SyncTime > 0 { // A bare cell syncs so rarely that its figure may be old.
			syncTimes[machine] = max(syncTimes[machine], n.vitals.SyncTime)
		}
		switch {
		case n.Down || !hasOlderBinary(n.Node):
		case n.vitals.Storage != nil && n.vitals.Storage.Failing:
			parts[machine] = verdict.Faults
		case slices.ContainsFunc(n.warnings, hasSlowLinks) && parts[machine] == verdict.None:
			parts[machine] = verdict.Links
		}
	}
}
