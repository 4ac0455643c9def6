package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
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
	if report.Sealed && t.record.AcceptsSeal(report.Term) {
		t.sealedIn = report.Term
		tr.delete(t)
	} else if t.amending == 0 {
		for _, cmd := range amendments(t.record, report) {
			t.amending++
			tr.proposer.propose(cmd, func(meta.Outcome) { t.amending-- })
		}
	}
}

// amendments returns the commands that give a record what its leader's report shows it to lack.
func amendments(q *meta.Queue, report *meta.Report) (commands []meta.Command) {
	known := q.Recovery
	if start := member.EraStart(report.Config.Version); start == known.Reserved && start > known.Begun {
		commands = append(commands, meta.BeginEra{Group: q.Group, Start: start})
	} else if start := member.EraStart(report.Term); start > max(known.Begun, known.Waived) && !q.Temporary() && q.Group != ident.MetaGroup {
		commands = append(commands, meta.BeginEra{Group: q.Group, Start: start, Waiver: true})
	}
	reached := report.Config.Generation
	if report.Revision >= q.Revision { // No newer record is on its way there.
		reached = max(reached, report.Outrun)
	}
	if reached > q.Generation {
		commands = append(commands, meta.Overtake{Group: q.Group, Counter: reached})
	}
	return commands
}

// withSeal fills in a deletion that a node has asked for. That node may have heard of the seal from a copy
// that was given up. So a queue that has had a recovery or a waiver waits, until a deadline, for its leader to report the seal too.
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
