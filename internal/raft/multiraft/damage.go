package multiraft

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// This file is what package fill needs of a replica whose log is damaged.
//
// Raft can do without an entry that has been applied: it takes it for compacted, and a
// follower that needs it gets a snapshot. It cannot do without any other, and panics. The
// replica then halts until the entry is repaired, and resumes with a new Raft, as if its
// node had restarted. Its machine keeps what it has applied.

// Entries gives Raft what is in memory, and has the rest loaded.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	r := s.g
	entries, err := r.stream.Entries(lo, hi, maxBytes)
	switch {
	case err == nil:
	case errors.Is(err, wal.ErrNotLoaded):
		r.loader.load(lo, hi, maxBytes)
		return nil, rawnode.ErrNotLoaded
	case errors.Is(err, wal.ErrCorrupt):
		return nil, s.cannotRead(lo)
	}
	return entries, err
}

// cannotRead acts on a damaged entry, and returns the error for Raft.
func (s storage) cannotRead(index uint64) error {
	r := s.g
	if index <= r.applied {
		return raft.ErrCompacted
	}
	if !r.stopped() {
		s.haltForRepair()
	}
	return wal.ErrCorrupt
}

// haltForRepair is called from within Raft, and perhaps from within the machine.
func (s storage) haltForRepair() {
	r := s.g
	// The log may lack entries that Raft had yet to hand over, so of Raft's commit index
	// only what was applied is kept.
	commit := max(r.stream.HardState().Commit, r.applied)
	r.stream.Append(raftpb.HardState{Term: r.hard.Term, Vote: r.hard.Vote, Commit: commit}, nil)
	r.hard = r.stream.HardState()
	r.stop(rejoin.Damaged)
	r.host.loop.Defer(func() {
		if r.AwaitsRepair() {
			r.out.tellStopped()
			r.host.opts.OnHoles(r.id)
		}
	})
}

// surviveCorruption absorbs the panic with which Raft answers a failed read.
func (r *Replica) surviveCorruption() {
	if r.stopped() {
		_ = recover()
	}
}

// AwaitsRepair reports whether the copy has halted at an entry that it cannot read.
func (r *Replica) AwaitsRepair() bool { return r.Status() == rejoin.Damaged }

// Resume starts a copy that AwaitsRepair again.
func (r *Replica) Resume() {
	r.dirty, r.checkpoints.saving = false, nil
	r.rejoin.restart()
	r.checkpoints.checkpointSoon = true // One that was called for may have been dropped.
	r.restartRaft()
}

// restartRaft begins again from what the stream holds, and keeps what the machine has applied.
func (r *Replica) restartRaft() {
	clear(r.writer.unsynced) // They answer a Raft that is no more.
	r.members.set(r.members.prior, r.Config())
	r.startRaft()
	r.election.restart()
}

// Stream is the copy's share of the log.
func (r *Replica) Stream() *wal.Stream { return r.stream }

// AppliedTerm is that of the last entry applied.
func (r *Replica) AppliedTerm() uint64 { return r.appliedTerm }

// Era is that of the last entry applied.
func (r *Replica) Era() uint64 { return member.Era(r.appliedTerm) }

// Peers returns the other nodes that may have a copy. A copy that has stopped early in its
// log may know only members that have all gone, so the metadata's word counts too.
func (r *Replica) Peers() (nodes []ident.Node) {
	for _, f := range r.members.remotes {
		nodes = append(nodes, f.Node)
	}
	for _, n := range r.host.opts.Holders(r.id) {
		if n != r.host.mesh.Self() && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// DropDeadHoles asks for a checkpoint that keeps no log for followers. That replaces a damaged
// checkpoint, and lets go of every hole that the applied state no longer refers to.
func (r *Replica) DropDeadHoles() {
	r.checkpoints.shedding, r.checkpoints.checkpointSoon = r.stream.HasHoles(), true
	r.touch()
}

// ShedLog asks for a checkpoint that keeps no log for followers.
func (r *Replica) ShedLog() {
	r.checkpoints.shedding, r.checkpoints.checkpointSoon = true, true
	r.touch()
}

// Discard drops the log of a copy that AwaitsRepair, from an uncommitted entry on.
func (r *Replica) Discard(from uint64) { r.stream.Discard(from) }

// Adopt replaces what a copy that AwaitsRepair has applied by another member's later
// checkpoint. It forgets no promise: the log after the checkpoint stays, unless it
// contradicts it.
//
// A checkpoint that the log does not reach was committed without this copy, and makes it a
// filling one as any snapshot would. If the log does reach it, the group may rely on what the
// copy has acknowledged since, so it goes on counting and its holes are damage.
//
// If it fails with wal.ErrNotLoaded, it can be repeated within LoadFor.
func (r *Replica) Adopt(s wal.Snapshot) error {
	t, d := &r.host.transfers, r.host.decode(r.id, s)
	if d.err == nil && s.Rest.ID != 0 && !t.complete(r.id, &d) {
		return wal.ErrNotLoaded
	}
	if d.err != nil {
		return d.err
	}
	if r.loader.lacksOwnCheckpoint(&d) {
		return wal.ErrNotLoaded
	}
	r.install(d, r.stream.HardState(), !r.holds(rejoin.EntryID{Index: s.Index, Term: s.Term}))
	r.hard = r.stream.HardState()
	t.in[r.id].close()
	return nil
}

// LoadFor gets what Adopt has lacked for a member's checkpoint, and then calls again. It does not if the member
// stops sending the parts, or if those of some checkpoint are on their way already.
func (r *Replica) LoadFor(s wal.Snapshot, from member.Member, again func()) {
	h := r.host
	switch in := h.transfers.in[r.id]; {
	case s.Rest.ID == 0 || in.goesOn() && in.isComplete() && in.id == s.Rest.ID:
		loadState(r.stream, again)
	case !in.goesOn() || in.isComplete():
		isWanted := func() bool { return h.groups[r.id] == r && r.AwaitsRepair() }
		h.transfers.fetch(envelope{kindSnapshot, r.id, from.Replica, r.replica, r.hard.Term, from.Node}, s.Rest, isWanted, again)
	}
}

// GiveUp stops a copy that AwaitsRepair for good, as one that has diverged.
func (r *Replica) GiveUp(cause error) { r.history.diverge(cause) }

// dropUnreadable gives up a stream whose checkpoint was sound when the log was opened,
// and is damaged now. It leaves no tombstone, so the leader makes the replica again.
func (h *Host) dropUnreadable(s *wal.Stream, cause error) {
	id := s.Group()
	h.opts.Log.Warn("dropping a copy whose checkpoint cannot be read", "group", id, "cause", cause)
	if id.IsShelf() {
		h.shelves.dropUnreadable(s, cause)
	}
	h.Distrust(id)
	s.Abandon("its checkpoint could not be read")
}

// Salvaged is a Machine some of whose bytes an operator can give up. Zeros then take their place in its blocks.
type Salvaged interface {
	// Salvages counts the times that it has done so.
	Salvages() uint64
}

// Salvages is that of the copy's machine, or zero.
func (r *Replica) Salvages() uint64 {
	if m, ok := r.machine.(Salvaged); ok {
		return m.Salvages()
	}
	return 0
}
