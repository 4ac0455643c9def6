package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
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
	// speaksWithin is several times the period at which a node looks for the metadata's leader.
	speaksWithin = 3 * time.Second
)

// onForgotten takes a report on a group that the metadata has never declared. It has the copy give the group a record.
func (tr *tracker) onForgotten(n *node, report *meta.Report) {
	if _, known := tr.forgotten[report.Group]; !known {
		tr.forgotten[report.Group], tr.forgottenAt = map[ident.Node]meta.Report{}, tr.loop.Now()
	}
	tr.forgotten[report.Group][n.ID] = *report
	if report.Leading || report.Leaderless {
		tr.publisher.tell(n.ID, func(u *protocol.Update) { u.Forgotten = append(u.Forgotten, report.Group) })
	}
}

// recall takes the reports that came before a group was readmitted. They are not sent again, and
// the copy that gave the record may have been too far behind to know where the others are.
func (tr *tracker) recall(g ident.Group) {
	reports, wasForgotten := tr.forgotten[g]
	if !wasForgotten {
		return
	}
	delete(tr.forgotten, g)
	tr.forgottenAt = tr.loop.Now()
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		tr.onReport(tr.roster.nodes[id], new(reports[id]), true)
	}
}

// mayBeStray reports whether a node has a copy that its queue may need, although the record does not name it.
func (tr *tracker) mayBeStray(t *track, id ident.Node) bool {
	return tr.state.MayHaveStrayed(t.record) && !slices.Contains(t.record.Holders(), id) &&
		slices.ContainsFunc(t.holders, func(h holder) bool { return h.node == id })
}

func (tr *tracker) noteStray(stray meta.Retain) {
	if _, known := tr.strays[stray]; !known {
		tr.strays[stray], tr.strayAt = struct{}{}, tr.loop.Now()
	}
}

// retainStrays keeps a node from counting as drained while it has such a copy. It first waits
// for the other nodes' reports, which may prove that the copy was removed long ago.
func (tr *tracker) retainStrays() {
	if len(tr.strays) == 0 || !tr.roster.isInformed() {
		return
	}
	inOrder := func(a, b meta.Retain) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Node, b.Node)) }
	for _, stray := range slices.SortedFunc(maps.Keys(tr.strays), inOrder) {
		if t := tr.tracks.Get(stray.Group); t != nil && tr.mayBeStray(t, stray.Node) {
			if t.config.Generation <= t.record.Settled {
				continue // Nothing shows yet that the queue has moved since it settled without this node.
			}
			tr.retaining++
			tr.proposer.propose(stray, func(meta.Outcome) { tr.retaining-- })
		}
		delete(tr.strays, stray)
	}
}

// checkRemoval covers the time in which a running node's strays and forgotten queues have yet to reopen its drain.
func (r *roster) checkRemoval(sel meta.Selection) *meta.Error {
	speakers := r.mesh.Speakers(speaksWithin)
	for _, record := range r.state.Nodes.All() {
		n := r.nodes[record.ID]
		runs := r.mesh.Alive(n.ID) && (!n.Down || slices.Contains(speakers, n.ID)) // A peer that nobody watches counts as alive.
		selected := sel.Has(n.Name, n.Site())
		if selected && r.state.EraStart > 0 && n.State == meta.Drained && runs && (!n.reported || n.vitals.Copies > 0) {
			return meta.Errorf(meta.Unsafe, "node %q is running and has not said that it is empty. The metadata has been recovered, so it may hold the only copy of a queue: "+
				"try again once `drover status` shows it as drained, with no copies", n.Name)
		}
	}
	return nil
}

// latecomers returns the nodes that are heard to run, and have yet to report their copies. One that joined in lost entries has no record either.
func (r *roster) latecomers() []ident.Node {
	return slices.DeleteFunc(r.mesh.Speakers(speaksWithin), func(id ident.Node) bool {
		n := r.nodes[id]
		return !r.mesh.Alive(id) || n != nil && n.reported
	})
}

// inviteForgotten tells the nodes that joined in lost entries who leads. Every voter and seed that they know may be gone.
func (r *roster) inviteForgotten() {
	for _, id := range r.latecomers() {
		if r.nodes[id] == nil {
			r.c.send(id, r.pointer())
		}
	}
}

// checkRecovery refuses to recover a queue that lost entries may have moved to a running node which was not asked.
func (tr *tracker) checkRecovery(c meta.ReserveEra) *meta.Error {
	q := tr.state.Queues.Record(c.Group)
	if q == nil || !tr.state.MayHaveStrayed(q) {
		return nil
	}
	t := tr.trackOf(q)
	if late := tr.roster.latecomers(); len(late) > 0 {
		return meta.Errorf(meta.Refused, "the node at %s is running and may have a copy, but has yet to report: "+
			"run the command again once `drover status` shows it as up, or stop it if its log says that it cannot join", tr.mesh.AddrOf(late[0]))
	}
	for _, h := range t.holders {
		n := tr.roster.nodes[h.node]
		// A copy gives its configuration only once it has missed its leader for a while. One that has none is empty.
		counts := slices.Contains(t.members(), n.ID) || tr.loop.Now()-n.admittedAt < readmitWait
		if counts && !n.Down && !slices.Contains(c.Asked, n.ID) {
			return meta.Errorf(meta.Refused, "node %s has reported a copy meanwhile: run the command again", n.Name)
		}
	}
	return nil
}

// whenNameIsKnown calls next once a name has a record, or no forgotten queue seems about to claim it.
// A declaration would take the name from such a queue, and a publish to it would be dropped as unroutable.
func (tr *tracker) whenNameIsKnown(name meta.Name, next func()) {
	if tr.knowsAllNames() || tr.state.Queues.Lookup(name) != nil {
		next()
		return
	}
	tr.after(waitPoll, func() { tr.whenNameIsKnown(name, next) })
}

func (tr *tracker) knowsAllNames() bool {
	unheard := tr.state.EraStart > 0 && !tr.roster.isInformed()
	return !unheard && !tr.isReadmitting()
}

func (tr *tracker) isReadmitting() bool {
	return len(tr.forgotten) > 0 && tr.loop.Now() < tr.forgottenAt+readmitWait
}

// whenReadmitted calls next once no forgotten queue seems about to get its record, and no stray copy about to count. A list would leave it out, and so would a recovery of all that are blocked.
func (tr *tracker) whenReadmitted(next func()) {
	awaitsNode := tr.state.EraStart > 0 && tr.loop.Now()-tr.began < readmitWait && len(tr.roster.latecomers()) > 0
	awaitsStray := (len(tr.strays) > 0 || tr.retaining > 0) && tr.loop.Now()-tr.strayAt < readmitWait
	if awaitsNode || awaitsStray || tr.isReadmitting() {
		tr.after(waitPoll, func() { tr.whenReadmitted(next) })
	} else {
		next()
	}
}

// followLeader acts on a report that has been believed to come from the group's leader. Any
// other copy may have been given up, and what it has committed may be no part of the group's history.
func (tr *tracker) followLeader(t *track, report *meta.Report) {
	if report.Sealed && t.record.AcceptsSeal(report.Term) {
		t.sealedIn = report.Term
		tr.delete(t)
		return
	}
	if report.Closed && t.record.AcceptsSeal(report.Term) {
		t.closedIn = report.Term
		tr.unlink(t)
	}
	var commands []meta.Command
	if t.amending == 0 {
		commands = amendments(t.record, report)
	}
	if report.Unattended != t.record.Unattended && tr.state.Upgrade.Active >= version.Fourth {
		commands = append(commands, meta.SetUnattended{Group: report.Group, Unattended: report.Unattended})
	}
	for _, cmd := range commands {
		t.amending++
		tr.proposer.propose(cmd, func(meta.Outcome) { t.amending-- })
	}
}

// beginsEra returns the command for an era that a leader's report shows and its record lacks, or nil.
func beginsEra(q *meta.Queue, term, configVersion uint64) meta.Command {
	known := q.Recovery
	if start := member.EraStart(configVersion); start == known.Reserved && start > known.Begun {
		return meta.BeginEra{Group: q.Group, Start: start}
	}
	if start := member.EraStart(term); start > max(known.Begun, known.Waived) && !q.Temporary() && q.Group != ident.MetaGroup {
		return meta.BeginEra{Group: q.Group, Start: start, Waiver: true}
	}
	return nil
}

// amendments returns the commands that give a record what its leader's report shows it to lack.
func amendments(q *meta.Queue, report *meta.Report) (commands []meta.Command) {
	if begin := beginsEra(q, report.Term, report.Config.Version); begin != nil {
		commands = append(commands, begin)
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

// withSeal fills in a deletion that a node has asked for. That node may have heard of the end from a copy
// that was given up. So a queue that has had a recovery or a waiver waits, until a deadline, for its leader to report it too.
// So does one that may take along an exchange, since only that report says whether its end is late.
func (tr *tracker) withSeal(c meta.DeleteQueue, deadline time.Duration, next func(meta.Command)) {
	c.ClosedIn, c.SealedIn = 0, 0
	if t := tr.tracks.Get(c.Group); t != nil {
		c.ClosedIn, c.SealedIn, c.Late = t.closedIn, t.sealedIn, c.Late || t.endedLate
	}
	q, endedIn := tr.state.Queues.Record(c.Group), max(c.ClosedIn, c.SealedIn)
	mayBeLate := q != nil && q.AutoDelete && !q.Temporary() && !c.Late && endedIn == 0 && tr.state.VHosts.HasAutoDeleteSource(q)
	if q == nil || q.Closed || q.AcceptsSeal(endedIn) && !mayBeLate || tr.loop.Now() >= deadline {
		c.Late = c.Late || mayBeLate
		next(c)
		return
	}
	tr.after(waitPoll, func() { tr.withSeal(c, deadline, next) })
}
