package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/verdict"
)

// Each node judges its own machine (package verdict), and the leader records what it reports.
// This file names the faults that keep a node from reporting.

const (
	// sickFlagSettles is how long a node's frames and its reports may disagree about its health, on a sound link.
	sickFlagSettles = 3 * time.Second
	// sickFlagLasts is how long the word of a node's last frame counts.
	sickFlagLasts = 15 * time.Second
)

// sick reports whether the node should lead nothing, and get no copies.
func (n *node) sick() bool {
	if !n.hasVitals {
		return n.Sick
	}
	return n.sickPart() != verdict.None
}

// sickPart is what the node has last reported to be sick, if anything.
func (n *node) sickPart() verdict.Part {
	if n.vitals.Verdict.Sick {
		return n.vitals.Verdict.Part
	}
	return verdict.None
}

// diagnose returns the part of a node that status names, if any. If the node cannot warn of that itself, it returns a warning too.
func (r *roster) diagnose(n *node) (verdict.Part, health.Code, string) {
	switch stalls := r.mesh.Stalls(n.ID); {
	case stalls && n.sickPart() == verdict.Faults:
		return verdict.Faults, health.DiskFailing, "its disk fails every write, so it counts as down"
	case stalls:
		return verdict.Syncs, health.DiskSlow, "its disk has stopped syncing, so it counts as down"
	case n.vitals.Verdict.Part != verdict.None && n.vitals.Verdict.Part != verdict.Links:
	case r.hasUnreportedSlowLinks(n):
		return verdict.Links, health.LinksSlow, "its network link is so slow that its reports do not arrive"
	case n.flaps.goesOn(r.loop.Now()):
		return n.sickPart(), health.LinksSlow, "it keeps going down and coming back without a restart, as when its link loses large packets"
	}
	if n.Down {
		return verdict.None, "", ""
	}
	return n.sickPart(), "", ""
}

// hasUnreportedSlowLinks reports whether a node's frames have long called it suspect, and no report has said that it is sick.
// That report may be stuck behind the very link that it warns of.
func (r *roster) hasUnreportedSlowLinks(n *node) bool {
	since, now := r.mesh.SickSince(n.ID), r.loop.Now()
	stillSpeaks := now-r.mesh.HeardAt(n.ID) < sickFlagLasts && !r.mesh.Refuses(n.ID)
	// A node's warnings are dropped when it goes down, and it may be back long before its next report.
	isReported := n.sickPart() == verdict.Links && !n.Down && slices.ContainsFunc(n.warnings, func(w health.Warning) bool { return w.Code == health.LinksSlow })
	return since != 0 && !isReported && stillSpeaks && !r.mesh.Sickness.NetworkIsSlow() && now-max(since, r.began) >= sickFlagSettles
}
