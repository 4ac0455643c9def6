package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
)

// A disk is slow if its syncs take slowFactor times as long as the median machine's, and at
// least slowMin. It stays so until they take half of that. A cluster whose disks are all
// slow has nowhere better to put its leaders, and so has no slow disk.
const (
	slowFactor = 8
	slowMin    = 50 * time.Millisecond
)

// checkDisks compares the machines' sync times. What one cell finds out about its disk or its links holds for its siblings.
func (r *roster) checkDisks() {
	syncTimes, failing, linksSlow := map[ident.Machine]time.Duration{}, ident.Machines{}, ident.Machines{}
	for _, record := range r.state.Nodes() {
		n, machine := r.nodes[record.ID], record.ID.Machine()
		if !n.Down && !n.IsBare() && n.vitals.SyncTime > 0 { // A bare cell syncs so rarely that its figure may be old.
			syncTimes[machine] = max(syncTimes[machine], n.vitals.SyncTime)
		}
		if !n.Down && n.isFailing() {
			failing.Add(n.ID)
		}
		if !n.Down && slices.ContainsFunc(n.warnings, func(w health.Warning) bool { return w.Code == health.LinksSlow }) {
			linksSlow.Add(n.ID)
		}
	}
	times := slices.Sorted(maps.Values(syncTimes))
	for _, record := range r.state.Nodes() {
		n := r.nodes[record.ID]
		n.linksSlow = linksSlow[n.ID.Machine()]
		if n.failing = failing[n.ID.Machine()]; len(times) > 0 {
			took, limit := cmp.Or(syncTimes[n.ID.Machine()], n.vitals.SyncTime), max(slowFactor*times[(len(times)-1)/2], slowMin)
			n.slow = took >= limit || (n.slow || n.Sick) && took >= limit/2
		}
		if n.hasSickDisk() || !n.hasVitals {
			n.diskSuspectedAt = r.loop.Now()
		}
	}
}

const (
	// sickFlagSettles is how long a node's frames and its reports may disagree about its sickness, on a sound link.
	sickFlagSettles = 3 * time.Second
	// sickFlagLasts is how long the word of a node's last frame counts.
	sickFlagLasts = 15 * time.Second
)

// linkTrouble describes what is wrong with a node's link, if the node cannot report that itself.
func (r *roster) linkTrouble(n *node) string {
	switch {
	case r.hasUnreportedSlowLinks(n):
		return "its network link is so slow that its reports do not arrive"
	case n.flaps.goesOn(r.loop.Now()):
		return "it keeps going down and coming back without a restart, as when its link loses large packets"
	}
	return ""
}

// hasUnreportedSlowLinks reports whether a node's frames call it sick, and its disk does not explain that.
// Its report may be stuck behind the very link that it warns of.
func (r *roster) hasUnreportedSlowLinks(n *node) bool {
	since, now := r.mesh.SickSince(n.ID), r.loop.Now()
	stillSpeaks := now-r.mesh.HeardAt(n.ID) < sickFlagLasts && !r.mesh.Refuses(n.ID)
	return since != 0 && !n.linksSlow && stillSpeaks && now-max(since, n.diskSuspectedAt) >= sickFlagSettles
}

func (n *node) isFailing() bool { return n.vitals.Storage != nil && n.vitals.Storage.Failing }

// sick reports whether the node should lead nothing, on account of its disk or its links.
func (n *node) sick() bool {
	if !n.hasVitals {
		return n.Sick
	}
	return n.hasSickDisk() || n.linksSlow
}

func (n *node) hasSickDisk() bool {
	return n.slow || n.failing || n.isFailing()
}

// slowDisks describes the nodes that are up, and whose disks are slow.
func (r *roster) slowDisks() (slow []string) {
	syncTimes := map[string]time.Duration{}
	for _, record := range r.state.Nodes() {
		if n := r.nodes[record.ID]; n.slow && !n.Down && !n.Hidden() {
			syncTimes[n.Name] = max(syncTimes[n.Name], n.vitals.SyncTime)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(syncTimes)) {
		slow = append(slow, fmt.Sprintf("%s (%v a sync)", name, syncTimes[name].Round(time.Millisecond)))
	}
	return slow
}
