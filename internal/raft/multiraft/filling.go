package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A snapshot is a state without the bodies that it refers to. A replica installs it and
// follows the log at once, while package fill fetches the bodies. Until it has them all,
// it is filling, and behaves to its group as if its log ended at its commit index:
//
//   - It acknowledges only entries that are committed already.
//   - It judges candidates, and answers those that rejoin, by that much of its log.
//   - It does not stand.
//
// Invariant: whatever is committed was acknowledged by a majority that lacked no body.
// So a majority holds every live body, whichever copies are filling, and one of any
// majority can be elected. For the same reason only damage makes it matter what a replica held
// before it installed a snapshot (absence.go): some other majority committed that snapshot.
//
// Damage is another matter. A replica that has had a body, and lost it, goes on counting.
// Its disk has failed, and a group that stopped for that could not even purge the message.

// filler is the part of a replica that knows whether it lacks bodies, and how much of its log counts meanwhile.
type filler struct {
	r      *Replica
	spell  *filling // nil unless the replica is filling
	noRoom bool     // see NoteRoom
}

// filling is one spell in which a replica lacks bodies, from a snapshot until it has them all.
// The checkpoint records that a replica is in one.
type filling struct {
	// ending says that nothing is missing any more. The spell is over once a checkpoint
	// that says so is durable.
	ending bool
}

// Backlog is what a replica says of its filling, with each answer to its leader.
type Backlog struct {
	Filling bool
	// NoRoom says that its disk cannot hold the Bytes that it lacks.
	NoRoom bool
	Bytes  int64
}

func (b Backlog) append(to []byte) []byte { return wire.Int(wire.Bool(to, b.NoRoom), b.Bytes) }

func readBacklog(in *wire.Reader) Backlog {
	return Backlog{true, in.Bool(), min(max(in.Int(), 0), 1<<48)}
}

// backlog also speaks for a learner or a reserve whose spell a new era has ended. Whole copies
// may well be left, and it must not take the place of one until it has the bodies. Nor should
// a voter that has no room for them lead.
func (fl *filler) backlog() Backlog {
	r := fl.r
	if fl.spell != nil || r.LacksRoom() {
		return Backlog{true, r.LacksRoom(), r.MissingBytes()}
	}
	if self, _ := r.Config().Find(r.replica); !self.Voter && (r.stream.HasHoles() || missingBlockBytes(r) > 0) {
		return Backlog{Filling: true, Bytes: r.MissingBytes()}
	}
	return Backlog{}
}

// Filling reports whether the copy has yet to fetch some of the bodies that its state refers to.
func (r *Replica) Filling() bool { return r.fill.spell != nil }

// MissingBytes is roughly the room that the bodies which the copy lacks will take.
func (r *Replica) MissingBytes() int64 {
	blocks := missingBlockBytes(r)
	if !r.stream.HasHoles() {
		return blocks
	}
	return max(blocks+1, r.machine.LiveBytes()-r.Bytes())
}

func missingBlockBytes(r *Replica) int64 {
	if r.shelf != nil {
		return r.shelf.unfilledBytes
	}
	return r.cold.MissingBytes()
}

// NoteRoom records whether the missing bodies would fit on the disk, for the leader to be told.
func (r *Replica) NoteRoom(fits bool) {
	if r.fill.noRoom == fits {
		r.fill.noRoom = !fits
		r.changed()
	}
}

// LacksRoom reports whether the copy lacks bodies that would not fit on its disk.
func (r *Replica) LacksRoom() bool { return r.fill.noRoom && r.MissingBytes() > 0 }

// Fill writes an entry that the copy lacks, and reports whether it did lack it. See wal.Stream.Fill.
func (r *Replica) Fill(e raftpb.Entry) bool {
	r.touch()
	if !r.stream.Fill(e) {
		return false
	}
	r.members.noteWritten(e)
	return true
}

// Votes reports whether the copy is a voter or a reserve.
func (r *Replica) Votes() bool {
	self, _ := r.Config().Find(r.replica)
	return self.MayVote()
}

// IsMember reports whether another member is on a node.
func (r *Replica) IsMember(n ident.Node) bool {
	return slices.ContainsFunc(r.members.remotes, func(f *remote) bool { return f.Node == n })
}

// SpareVoters is how many more voters are in reach than a majority takes, not counting this copy.
func (r *Replica) SpareVoters() int {
	spare := -(r.Config().Voters()/2 + 1)
	for _, f := range r.members.remotes {
		if f.Voter && r.members.present(f) {
			spare++
		}
	}
	return spare
}

// countedEnd is the end of the log, as far as the group may rely on it.
func (fl *filler) countedEnd() rejoin.EntryID {
	r := fl.r
	if fl.spell == nil {
		return r.lastEntry()
	}
	index := min(r.hard.Commit, r.LastIndex())
	term, _ := r.stream.Term(index)
	return rejoin.EntryID{Index: index, Term: term}
}

// limitAcknowledgements lowers a filling replica's acknowledgements to its commit index. It must
// be called when they are made, and not when they leave. By then the replica may be whole, and
// have voted meanwhile as if it lacked those entries.
func (fl *filler) limitAcknowledgements(responses []raftpb.Message) {
	r := fl.r
	for i := range responses {
		if m := &responses[i]; fl.spell != nil && m.Type == raftpb.MsgAppResp && !m.Reject {
			m.Index = min(m.Index, r.hard.Commit)
		}
	}
}

// awaitsOwnCommit reports whether a filling follower has long known of a later commit than its
// leader. It may need blocks that the leader has only once it has applied as much, while the
// leader needs it whole to commit anything. Only a pre-vote can tell the leader.
func (l *leaderState) awaitsOwnCommit() bool {
	r := l.r
	knowsMore := func(f *remote) bool { return f.backlog.Filling && f.match > r.hard.Commit }
	return r.appliedTerm != r.hard.Term && l.now()-l.lastAppend > lagMax && slices.ContainsFunc(r.members.remotes, knowsMore)
}

// mayStand reports whether the replica's own log is fit to lead with.
func (fl *filler) mayStand() bool { return fl.spell == nil && fl.r.rejoin.Supports(fl.r.lastEntry()) }

// review asks for the checkpoint that ends a spell, once nothing is missing.
func (fl *filler) review() {
	r := fl.r
	if fl.spell == nil || fl.spell.ending {
		return
	}
	whole := !r.stream.HasHoles() && missingBlockBytes(r) == 0
	if whole {
		fl.spell.ending, r.checkpoints.checkpointSoon = true, true
	}
}

// NoteStalled takes word that the copy has long fetched nothing, or has no room to finish. That ends a voter's spell if its
// group has yet to commit anything in a new era. An operator may have given up the only whole copies,
// so what is still missing counts as damage. No group waits for a learner, so that must fill.
func (r *Replica) NoteStalled() {
	if r.fill.spell != nil && !r.fill.spell.ending && member.Era(r.hard.Term) > r.Era() && r.Votes() {
		r.fill.spell.ending, r.checkpoints.checkpointSoon = true, true
		r.touch()
	}
}

// end follows the sync of that checkpoint.
func (fl *filler) end(spell *filling) {
	r := fl.r
	if fl.spell != spell {
		return // Another snapshot has come meanwhile.
	}
	fl.spell = nil
	r.changed()
	r.election.restart()
	if r.takesPart() && r.liveLeader() != 0 {
		r.out.sendRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, To: r.soft.Lead, Term: r.hard.Term})
	}
}
