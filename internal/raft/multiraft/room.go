package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A group on full disks makes progress because of one invariant:
//
//	An entry that adds no message can always be written, and never has to wait behind one that cannot.
//
// The first half is the log's reserve, which no message may use (see wal.Room). For the second,
// a follower tells its leader which entry it has no room for. If that entry is committed, the
// leader sends a snapshot in its place. If it cannot be committed, the leader withdraws it,
// or leaves the lead to those that lack it. If it may do neither, an operator can have it withhold the data.

// Affords reports whether the log has room for an entry.
func (r *Replica) Affords(e raftpb.Entry) bool {
	return r.affords(r.host.log.Room(), wal.EntryBytes(e.Data), []raftpb.Entry{e})
}

// affords reports whether the log has room for some entries of so many bytes in all. The metadata
// is exempt: it is small, and no restart, deletion or drain can do without it.
func (r *Replica) affords(room wal.Room, bytes int, entries []raftpb.Entry) bool {
	return room.Accepts(bytes) || r.id == ident.MetaGroup || room.Holds(bytes) && !slices.ContainsFunc(entries, r.host.addsMessages)
}

func (h *Host) addsMessages(e raftpb.Entry) bool {
	return e.Type == raftpb.EntryNormal && len(e.Data) > 0 && h.opts.AddsMessages(e.Data)
}

// affordsOffer reports whether the log has room for a snapshot, from which it may take the bodies.
// One that replaces a copy may use the reserve, since that is how the copy learns what it can free.
func (h *Host) affordsOffer(o *offered) bool {
	room := h.log.Room()
	fits := func() bool {
		return room.Accepts(o.InstallBytes()+o.bodyBytes) && h.keepsUp(o.InstallBytes()+o.bodyBytes)
	}
	bodiesOutgrow := room.Outgrows(o.InstallBytes() + o.bodyBytes) // They can be fetched a few at a time.
	if o.group == ident.MetaGroup || !bodiesOutgrow && fits() {
		return true
	}
	self, _ := o.image.config.Find(o.to)
	replaces := h.groups[o.group] != nil || o.group.IsShelf() && self.Voter
	o.Bodies, o.bodies, o.bodyBytes = nil, nil, 0
	return fits() || replaces && room.Holds(o.InstallBytes()) && h.keepsUp(o.InstallBytes())
}

// affordsPart reports whether the log still has room for a part of a snapshot, as affordsOffer has found.
func (h *Host) affordsPart(id ident.Group, bytes int) bool {
	room := h.log.Room()
	return id == ident.MetaGroup || room.Accepts(bytes) || h.groups[id] != nil && room.Holds(bytes)
}

// keepsUp reports whether a follower has the memory for more bytes that wait for the disk.
// Publishers are paced by a majority, so nothing else stops the slowest copy from falling
// ever further behind. Past the bound it takes only ever smaller entries, so that quiet
// queues stay whole, and busy ones catch up from their leaders' disks.
func (h *Host) keepsUp(bytes int) bool {
	const smallBytes = 16 << 10
	pendingBytes, limit := h.log.Stats().PendingBytes, h.opts.PendingBytesMax
	return limit == 0 || pendingBytes < limit || int64(bytes) <= smallBytes>>(4*(pendingBytes-limit)/limit)
}

// affordable cuts an append short at the first entry that the follower cannot take now, and
// reports whether it is still worth taking. The leader sends the rest again later.
func (ib *inbox) affordable(e envelope, m *raftpb.Message) bool {
	r := ib.r
	if len(m.Entries) == 0 {
		return true
	}
	h, room := r.host, r.host.log.Room()
	first, bytes := 0, 0 // of the entries that are new
	for i, entry := range m.Entries {
		if i == first && r.holds(rejoin.EntryID{Index: entry.Index, Term: entry.Term}) {
			first++
			continue
		}
		size := wal.EntryBytes(entry.Data)
		if !r.affords(room, bytes+size, m.Entries[first:i+1]) {
			ib.refuse(e, m.Term, entry.Index)
		} else if h.keepsUp(bytes+size) && room.KeepsUp(bytes, size) || r.id == ident.MetaGroup {
			bytes += size
			continue
		}
		m.Entries = m.Entries[:i]
		break
	}
	h.log.Expect(bytes)
	return len(m.Entries) > 0
}

func (ib *inbox) refuse(e envelope, term, index uint64) {
	reply := e.reply(kindNoRoom, term)
	ib.r.host.send(reply, wire.Uint(ib.r.host.begin(reply), index))
}

// refuses reports whether a follower has said that it has no room for an entry which it still lacks.
func (p *progress) refuses() bool { return p.refused > p.match }

func (l *leaderState) noteRefusal(f *remote, index uint64) {
	if !f.refuses() {
		l.wake()
	}
	f.refused = index
}

// mustWithdraw reports whether the first uncommitted entry is the leader's own, and cannot be
// committed without a follower that has no room for it.
func (l *leaderState) mustWithdraw() bool {
	r := l.r
	refusesNext := func(f *remote) bool { return f.MayVote() && f.refuses() && f.match == r.hard.Commit }
	return slices.ContainsFunc(r.members.remotes, refusesNext) && !l.couldCommit() &&
		r.applied == r.hard.Commit && r.holds(rejoin.EntryID{Index: r.applied + 1, Term: r.hard.Term})
}

// couldCommit reports whether a majority is present, lacks no body, and refuses no entry.
func (l *leaderState) couldCommit() bool {
	return l.r.Config().Majority(func(m member.Member) bool {
		f := l.r.members.remote(m.Replica)
		return f == nil || l.r.members.present(f) && !f.refuses() && !f.backlog.Filling
	})
}

// withdraw steps down, and drops the uncommitted entries from the log. Their senders repeat them,
// and the next leader defers the messages among them.
//
// That is safe because they are all of the leader's own term. It has acknowledged them to nobody,
// and has not counted its own copy towards a commit. So it is as if it had crashed before it wrote them.
func (l *leaderState) withdraw() {
	r := l.r
	from := r.hard.Commit + 1
	l.stepDown()
	if r.process(); r.stopped() {
		return
	}
	r.stream.Append(r.hard, nil)
	r.stream.Discard(from)
	r.restartRaft()
}

// mustAbstain reports whether a majority refuses uncommitted entries of an earlier term. The leader
// may not withdraw those, since it cannot tell whether they were committed. But that majority can
// elect one of its own, and Raft then replaces them if they were not.
func (l *leaderState) mustAbstain() bool {
	r := l.r
	return r.appliedTerm != r.hard.Term && r.Config().Majority(func(m member.Member) bool {
		f := r.members.remote(m.Replica)
		return f != nil && r.members.present(f) && !f.backlog.Filling && f.refuses() && f.refused > r.hard.Commit
	})
}

// Refusers returns the nodes whose lack of room keeps this copy, which was elected, from committing
// anything in its term. Until they have room, they are of no use to a majority.
func (r *Replica) Refusers() (nodes []ident.Node) {
	for _, f := range r.members.remotes {
		if r.lead != nil && r.appliedTerm != r.hard.Term && f.refuses() {
			nodes = append(nodes, f.Node)
		}
	}
	return nodes
}

// abstain steps down, and leaves the others a few turns to stand.
func (l *leaderState) abstain() {
	l.stepDown()
	l.r.election.abstainsUntil = l.now() + 2*campaignWaitMax
}

// awaitsFilling reports whether a voter has long had no room to finish filling, and a new era would help.
// If the leader's term has begun one already, that voter is about to count in full.
func (l *leaderState) awaitsFilling() bool {
	return member.Era(l.r.hard.Term) <= l.r.Era() && l.hasStuckVoter(func(f *remote) bool { return f.backlog.NoRoom })
}

// awaitsOldEntries reports whether a voter has long had no room for uncommitted entries of an earlier term.
func (l *leaderState) awaitsOldEntries() bool {
	return !l.withholds && l.hasStuckVoter(l.refusesOldEntries)
}

func (l *leaderState) refusesOldEntries(f *remote) bool {
	return l.r.appliedTerm != l.r.hard.Term && f.refused > l.r.hard.Commit
}

func (l *leaderState) hasStuckVoter(lacksRoom func(*remote) bool) bool {
	return slices.ContainsFunc(l.r.members.remotes, func(f *remote) bool {
		return f.MayVote() && l.r.members.present(f) && lacksRoom(f) && l.now()-f.advanced > lagMax
	})
}

// withhold takes the data out of the old entries in an append to a follower that has no room for them,
// once an operator has given up the absentees. They may have committed those entries, so none can be withdrawn.
//
// To Raft it is as if the follower had written them, and its disk had then damaged them. It stops there, and takes
// the leader's checkpoint in their place. The risk is that of standInNewEra: their bodies are left on a minority.
func (l *leaderState) withhold(f *remote, m *raftpb.Message) {
	if !l.withholds || !l.refusesOldEntries(f) {
		return
	}
	m.Entries = slices.Clone(m.Entries)
	for i, e := range m.Entries {
		if l.r.host.addsMessages(e) {
			m.Entries[i] = raftpb.Entry{Index: e.Index, Term: e.Term, Type: wal.EntryWithheld}
		}
	}
}

// absentees returns the absent voters without which the group can commit nothing, because another has no room
// to finish filling, or for old entries. Only consuming would make that room, and an ack is an entry.
// A node that is running is never among them, so no waiver applies to it.
func (l *leaderState) absentees() (nodes []ident.Node) {
	r := l.r
	if r.hard.Commit == r.LastIndex() || !l.awaitsFilling() && !l.awaitsOldEntries() || l.couldCommit() {
		return nil
	}
	for _, f := range r.members.remotes {
		if f.MayVote() && !r.host.mesh.Heard(f.Node) {
			nodes = append(nodes, f.Node)
		}
	}
	return nodes
}

// awaited returns the absentees that no operator has given up.
func (l *leaderState) awaited() []ident.Node {
	return slices.DeleteFunc(l.absentees(), func(n ident.Node) bool { return slices.Contains(l.waived, n) })
}

// waive takes an operator's word that an awaited node is gone. It holds until that node is heard
// again, or the wait ends.
func (l *leaderState) waive(n ident.Node) {
	if slices.Contains(l.awaited(), n) {
		l.waived = append(l.waived, n)
		l.wake()
	}
}

// reviewWaivers reports whether there are absentees, and an operator has given up all of them.
func (l *leaderState) reviewWaivers() (allWaived bool) {
	absentees := l.absentees()
	l.waived = slices.DeleteFunc(l.waived, func(n ident.Node) bool { return !slices.Contains(absentees, n) })
	if len(absentees) > len(l.waived) {
		l.r.host.evidence.blocked[l.r.id] = true
	}
	return len(absentees) > 0 && len(absentees) == len(l.waived)
}

// standInNewEra has the leader stand again in an era in which the filling voters count in full (see NoteStalled).
//
// That is an ordinary election, and loses no entry. The risk is that some bodies are left
// on a minority, as they are already if the absentees never return.
func (l *leaderState) standInNewEra() {
	r := l.r
	l.forgetMatches()
	r.raft().RaiseTerm(member.NextEra(r.hard.Term, r.host.loop.Rand().Uint64()))
}

// SetPendingBytesMax replaces Options.PendingBytesMax.
func (h *Host) SetPendingBytesMax(bytes int64) { h.opts.PendingBytesMax = bytes }
