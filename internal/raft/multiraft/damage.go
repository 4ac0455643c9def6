package multiraft

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// This file is what package repair needs of a replica whose log is damaged.
//
// Raft can do without an entry that has been applied: it takes it for compacted, and a
// follower that needs it gets a snapshot. It cannot do without any other, and panics. The
// replica then halts until the entry is repaired, and resumes with a new Raft, as if its
// node had restarted. Its machine keeps what it has applied.

// readEntries reads the log for Raft.
func (r *Replica) readEntries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	entries, err := r.stream.Entries(lo, hi, maxBytes)
	switch {
	case !errors.Is(err, wal.ErrCorrupt):
	case lo <= r.applied:
		return nil, raft.ErrCompacted
	case !r.halted:
		r.haltForRepair()
	}
	return entries, err
}

// haltForRepair is called from within Raft, and perhaps from within the machine.
func (r *Replica) haltForRepair() {
	// The log may lack entries that Raft had yet to hand over, so of Raft's commit index
	// only what was applied is kept.
	commit := max(r.stream.HardState().Commit, r.applied)
	r.stream.Append(raftpb.HardState{Term: r.hard.Term, Vote: r.hard.Vote, Commit: commit}, nil)
	r.hard = r.stream.HardState()
	r.halt()
	r.awaitsRepair = true
	r.host.loop.Defer(func() {
		if r.awaitsRepair {
			r.machine.LeaderChanged()
			r.disclaimToAll(kindHalted)
			r.host.opts.OnUnreadable(r.id)
		}
	})
}

// surviveCorruption absorbs the panic with which Raft answers a failed read.
func (r *Replica) surviveCorruption() {
	if r.halted {
		_ = recover()
	}
}

// AwaitsRepair reports whether the copy has halted at an entry that it cannot read.
func (r *Replica) AwaitsRepair() bool { return r.awaitsRepair }

// Resume starts a copy that AwaitsRepair again.
func (r *Replica) Resume() {
	r.halted, r.awaitsRepair, r.dirty, r.saving = false, false, false, nil
	r.spilled = r.cold.Bytes() > 0 // The checkpoint that a spill called for may have been dropped.
	clear(r.unsynced)              // They answer a Raft that is no more.
	r.members.set(r.members.prior, r.Config())
	r.startRaft()
	r.election.restart()
	if r.Phase() != rejoin.Unconfirmed {
		r.rejoin.confirm()
	}
	r.touch()
}

// Stream is the copy's share of the log.
func (r *Replica) Stream() *wal.Stream { return r.stream }

// AppliedTerm is that of the last entry applied.
func (r *Replica) AppliedTerm() uint64 { return r.appliedTerm }

// Forked reports whether the copy's history is known not to be its group's. Unlike
// Diverged, it holds from the start of a run.
func (r *Replica) Forked() bool { return r.host.evidence.doubts.Of(r.id).Trust == rejoin.Diverged }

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

// ShedDamage asks for a checkpoint that keeps no log for followers. That replaces a damaged
// checkpoint, and releases every damaged entry that has been applied and is dead.
func (r *Replica) ShedDamage() {
	r.shedding = true
	r.touch()
}

// Discard drops the log of a copy that AwaitsRepair, from an uncommitted entry on.
func (r *Replica) Discard(from uint64) { r.stream.Discard(from) }

// Adopt replaces what a copy that AwaitsRepair has applied by another member's later
// checkpoint. It forgets no promise: the log after the checkpoint stays, unless it
// contradicts it.
func (r *Replica) Adopt(c wal.Checkpoint, terms wal.Terms) error {
	d := r.host.decode(r.id, c)
	if d.err != nil {
		return d.err
	}
	r.host.abandon(r.id)
	r.stream.Adopt(c, terms)
	r.restore(d)
	r.hard = r.stream.HardState()
	return nil
}

// GiveUp stops a copy that AwaitsRepair for good, as one that has diverged.
func (r *Replica) GiveUp(cause error) { r.diverge(cause) }

// soundEntries shows a stream without its damaged entries. Changes of members are rarely
// among those, since the log stores them twice.
type soundEntries struct{ *wal.Stream }

func (s soundEntries) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	entries, err := s.Stream.Entries(lo, hi, maxBytes)
	if errors.Is(err, wal.ErrCorrupt) {
		return []raftpb.Entry{{Index: lo}}, nil
	}
	return entries, err
}

// dropUnreadable gives up a stream whose checkpoint could be read when the log was opened,
// and cannot now. It leaves no tombstone, so the leader makes the replica again.
func (h *Host) dropUnreadable(s *wal.Stream, cause error) {
	id := s.Group()
	h.opts.Log.Warn("dropping a copy whose checkpoint cannot be read", "group", id, "cause", cause)
	h.Distrust(id)
	s.SetAside("its checkpoint could not be read", func(_ string, err error) {
		if err != nil {
			h.opts.Log.Warn("cannot set an unreadable copy aside", "group", id, "cause", err)
		}
	})
	s.Forget()
}

// keepsUp reports whether a follower has the memory for more bytes that wait for the disk.
// Publishers are paced by a majority, so nothing else stops the slowest copy from falling
// ever further behind. Past the bound it takes only ever smaller entries, so that quiet
// queues stay whole, and busy ones catch up from their leaders' disks.
func (h *Host) keepsUp(pendingBytes int64, bytes int) bool {
	const smallBytes = 16 << 10
	limit := h.opts.PendingBytesMax
	return limit == 0 || pendingBytes < limit || int64(bytes) <= smallBytes>>(4*(pendingBytes-limit)/limit)
}

// affordable cuts an append short at the first entry for which there is no room, and
// reports whether it is still worth taking. The leader sends the rest again later. The
// metadata is exempt: it is small, and no restart, deletion or drain can do without it.
func (r *Replica) affordable(m *raftpb.Message) bool {
	bytes := 0
	for i := range m.Entries {
		bytes += len(m.Entries[i].Data)
	}
	room := r.host.log.Room()
	accepts := func(bytes int) bool { return room.Accepts(bytes) && r.host.keepsUp(room.PendingBytes, bytes) }
	if accepts(bytes) || r.id == ident.MetaGroup {
		return true
	}
	bytes = 0
	for i, e := range m.Entries {
		if !r.holds(rejoin.EntryID{Index: e.Index, Term: e.Term}) {
			bytes += len(e.Data)
		}
		if !accepts(bytes) {
			m.Entries = m.Entries[:i]
			break
		}
	}
	return len(m.Entries) > 0
}
