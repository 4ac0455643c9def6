package controller

import (
	"fmt"
	"slices"
	"time"
)

// A disk is slow if its syncs take slowFactor times as long as the median machine's, and at
// least slowMin. It stays so until they take half of that. A cluster whose disks are all
// slow has nowhere better to put its leaders, and so has no slow disk.
const (
	slowFactor = 8
	slowMin    = 50 * time.Millisecond
)

// checkDisks compares the nodes' sync times.
func (r *roster) checkDisks() {
	var times []time.Duration
	for _, record := range r.state.Nodes() {
		if n := r.nodes[record.ID]; n.IsFirst() && !n.Down && n.vitals.SyncTime > 0 {
			times = append(times, n.vitals.SyncTime)
		}
	}
	if len(times) == 0 {
		return
	}
	slices.Sort(times)
	limit := max(slowFactor*times[(len(times)-1)/2], slowMin)
	for _, record := range r.state.Nodes() {
		n := r.nodes[record.ID]
		n.slow = n.vitals.SyncTime >= limit || (n.slow || n.Sick) && n.vitals.SyncTime >= limit/2
	}
}

// sick reports whether the node should lead nothing, on account of its disk.
func (n *node) sick() bool {
	if !n.hasVitals {
		return n.Sick
	}
	return n.slow || n.vitals.Storage != nil && n.vitals.Storage.Failing
}

// slowDisks describes the nodes that are up, and whose disks are slow.
func (r *roster) slowDisks() (slow []string) {
	for _, record := range r.state.Nodes() {
		if n := r.nodes[record.ID]; n.slow && !n.Down && !n.Hidden() {
			slow = append(slow, fmt.Sprintf("%s (%v a sync)", n.Name, n.vitals.SyncTime.Round(time.Millisecond)))
		}
	}
	return slow
}
