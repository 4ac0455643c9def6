package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A recovery forks a queue's history, and lost entries fork the metadata's. This file keeps each from
// acting on what the other says from a branch that was given up.

const (
	// sealWait is how long the deletion of a recovered queue waits for its leader's report.
	sealWait = 3 * time.Second
	// readmitWait is how long a forgotten queue holds up requests about unknown names. One that
	// takes longer is still readmitted, though perhaps under another name.
	readmitWait = 5 * time.Second
	waitPoll    = 20 * time.Millisecond
)

// onForgotten takes a report on a group that the metadata has never declared. It has the copy give the group a record.
func (tr *tracker) onForgotten(n *node, report *meta.Report) {
	if _, known := tr.forgotten[report.Group]; !known {
		tr.forgotten[report.Group], tr.forgottenAt = struct{}{}, tr.loop.Now()
	}
	if report.Leading || report.Leaderless {
		tr.publisher.tell(n.ID, func(u *protocol.Update) { u.Forgotten = append(u.Forgotten, report.Group) })
	}
}

// whenNameIsKnown calls next once a name has a record, or no forgotten queue seems about to claim it.
// A declaration would take the name from such a queue, and a publish to it would be dropped as unroutable.
func (tr *tracker) whenNameIsKnown(name meta.Name, next func()) {
	unheard := tr.state.EraStart > 0 && !tr.roster.isInformed()
	unclaimed := len(tr.forgotten) > 0 && tr.loop.Now() < tr.forgottenAt+readmitWait
	if !unheard && !unclaimed || tr.state.Lookup(name) != nil {
		next()
		return
	}
	tr.after(waitPoll, func() { tr.whenNameIsKnown(name, next) })
}

// followLeader acts on a report that has been believed to come from the group's leader. Any
// other copy may have been given up, and what it has committed may be no part of the group's history.
func (tr *tracker) followLeader(t *track, report *meta.Report) {
	g, eraStart := report.Group, member.EraStart(report.Config.Version)
	switch {
	case report.Sealed && t.record.AcceptsSeal(report.Term):
		t.sealedIn = report.Term
		tr.delete(t)
	case eraStart == t.record.Recovery.Reserved && eraStart > t.record.Recovery.Begun: // The eras of waivers have no order.
		tr.amend(t, meta.BeginEra{Group: g, Start: eraStart})
	case report.Config.Generation > t.record.Generation:
		tr.amend(t, meta.Overtake{Group: g, Generation: report.Config.Generation})
	}
}

func (tr *tracker) amend(t *track, cmd meta.Command) {
	if !t.amending {
		t.amending = true
		tr.proposer.propose(cmd, func(meta.Outcome) { t.amending = false })
	}
}

// withSeal fills in a deletion that a node has asked for. That node may have heard of the seal from a copy
// that was given up. So a recovered queue waits, until a deadline, for its leader to report the seal too.
func (tr *tracker) withSeal(c meta.DeleteQueue, deadline time.Duration, next func(meta.Command)) {
	c.SealedIn = 0
	t := tr.tracks.Get(c.Group)
	if t != nil {
		c.SealedIn = t.sealedIn
	}
	if t == nil || t.record.AcceptsSeal(c.SealedIn) || tr.loop.Now() >= deadline {
		next(c)
		return
	}
	tr.after(waitPoll, func() { tr.withSeal(c, deadline, next) })
}
