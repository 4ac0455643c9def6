package multiraft

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// These two are the only operations that can lose a committed entry. Each starts
// an era (see package member), and only an operator asks for them.

// Why a copy cannot start an era.
var (
	ErrHasLeader = errors.New("the copy leads a majority again")
	ErrHalted    = errors.New("the copy was stopped after a fault; restart its node")
	ErrHasCopy   = errors.New("the node has a copy after all")
)

// Revive makes this copy the whole group. All of its log counts as committed,
// since any of it may have been. Then the machine applies notice, which tells it
// of the possible gap and must not need to stay in the log. done follows the sync.
func (r *Replica) Revive(eraStart uint64, notice []byte, done func(error)) {
	h := r.host
	r.process()
	switch {
	case r.halted:
		done(ErrHalted)
		return
	case r.leading:
		done(ErrHasLeader)
		return
	}
	h.abandon(r.id)
	r.stopLeading()
	committed := r.applied
	shadowed, err := r.applyTail()
	if err != nil {
		done(err)
		return
	}
	r.machine.Apply(r.applied, notice)
	alone := member.Alone(member.Member{Replica: r.replica, Node: h.mesh.Self()}, eraStart, r.Config().Generation)
	r.members.set(member.Config{}, alone)
	// This one record is the whole recovery, so a crash leaves all of it or none.
	state := r.freeze()
	state.encode()
	r.save(state, r.applied+1)
	if r.stream.EverStaged() > committed {
		r.outrankStaged(shadowed)
	}
	r.checkpointed = r.applied

	clear(r.unsynced) // They answer a Raft that is no more.
	r.startRaft()
	r.standAlone(done)
}

// applyTail applies the entries that are not known to be committed. Changes of
// members among them no longer matter. It returns those at whose index a body may
// have been staged.
func (r *Replica) applyTail() (shadowed []raftpb.Entry, _ error) {
	for last := r.stream.LastIndex(); r.applied < last; {
		entries, err := storage{r}.Entries(r.applied+1, last+1, 4<<20)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			r.applied, r.appliedTerm = e.Index, e.Term
			if e.Type == raftpb.EntryNormal && len(e.Data) > 0 {
				r.machine.Apply(e.Index, e.Data)
				if e.Index <= r.stream.EverStaged() {
					shadowed = append(shadowed, e)
				}
			}
		}
	}
	return shadowed, nil
}

// outrankStaged deals with a snapshot that never arrived in full. The log takes its
// bodies for committed, and would prefer them to entries after a restart, but they
// are of the old era. So the tail is staged after them, and their other indexes are skipped.
func (r *Replica) outrankStaged(shadowed []raftpb.Entry) {
	for _, e := range shadowed {
		r.stream.Stage(e.Index, e.Data)
	}
	r.applied = max(r.applied, r.stream.EverStaged())
	state := r.freeze()
	state.encode()
	r.stream.Install(state.checkpoint, r.stream.HardState())
}

// Rebootstrap starts a group again from an empty state, with its only copy here.
func (h *Host) Rebootstrap(id ident.Group, label Label, eraStart uint64, done func(error)) {
	if h.groups[id] != nil {
		done(ErrHasCopy)
		return
	}
	h.abandon(id)
	self := member.Member{Replica: ident.Replica(eraStart), Node: h.mesh.Self()}
	c := wal.Checkpoint{Index: 1, Term: eraStart, State: image{label: label, config: member.Alone(self, eraStart, 1)}.encode()}
	r, err := h.install(h.log.Create(id, self.Replica), h.decode(id, c), c.Term)
	if err != nil {
		done(err)
		return
	}
	r.standAlone(done)
}

// standAlone waits for nobody: the operator has accepted what the disk lacks.
func (r *Replica) standAlone(done func(error)) {
	h := r.host
	h.evidence.clear(r.id)
	h.evidence.Save()
	if r.Phase() != rejoin.Unconfirmed {
		r.rejoin.confirm()
	}
	r.election.restart()
	r.election.campaignIn(0)
	h.log.Sync(func() { done(nil) })
}
