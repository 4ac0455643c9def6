package multiraft

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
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

// Halted reports whether the copy was stopped after a fault.
func (g *Replica) Halted() bool { return g.halted }

// LastTerm is that of the last entry in this copy's log.
func (g *Replica) LastTerm() uint64 {
	term, _ := g.stream.Term(g.stream.LastIndex())
	return term
}

// Revive makes this copy the whole group. All of its log counts as committed,
// since any of it may have been. Then the machine applies notice, which tells it
// of the possible gap and must not need to stay in the log. done follows the sync.
func (g *Replica) Revive(eraStart uint64, notice []byte, done func(error)) {
	h := g.host
	switch g.process(); {
	case g.halted:
		done(ErrHalted)
		return
	case g.leading:
		done(ErrHasLeader)
		return
	}
	h.abandon(g.id)
	g.timer.Stop()
	g.stopLeading()
	committed := g.applied
	shadowed, err := g.applyTail()
	if err != nil {
		done(err)
		return
	}
	g.machine.Apply(g.applied, notice)
	g.setConfig(member.Alone(member.Member{Replica: g.replica, Node: h.mesh.Self()}, eraStart, g.config.Generation))
	// This one record is the whole recovery, so a crash leaves all of it or none.
	g.stream.Checkpoint(g.freeze().encode(), g.applied+1)
	if g.stream.EverStaged() > committed {
		g.outrankStaged(shadowed)
	}
	g.checkpointed, g.saving = g.applied, nil

	clear(g.unsynced) // They answer a Raft that is no more.
	g.soft = raft.SoftState{}
	g.startRaft()
	g.standAlone(done)
}

// applyTail applies the entries that are not known to be committed. Changes of
// members among them no longer matter. It returns those at whose index a body may
// have been staged.
func (g *Replica) applyTail() (shadowed []raftpb.Entry, _ error) {
	for last := g.stream.LastIndex(); g.applied < last; {
		entries, err := storage{g}.Entries(g.applied+1, last+1, 4<<20)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if g.applied, g.appliedTerm = e.Index, e.Term; e.Type == raftpb.EntryNormal && len(e.Data) > 0 {
				g.machine.Apply(e.Index, e.Data)
				if e.Index <= g.stream.EverStaged() {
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
func (g *Replica) outrankStaged(shadowed []raftpb.Entry) {
	for _, e := range shadowed {
		g.stream.Stage(e.Index, e.Data)
	}
	g.applied = max(g.applied, g.stream.EverStaged())
	g.stream.Install(g.freeze().encode(), g.stream.HardState())
}

// Rebootstrap starts a group again from an empty state, with its only copy here.
func (h *Host) Rebootstrap(id ident.Group, label Label, eraStart uint64, done func(error)) {
	if h.groups[id] != nil {
		done(ErrHasCopy)
		return
	}
	h.abandon(id)
	self := member.Member{Replica: ident.Replica(eraStart), Node: h.mesh.Self()}
	c := wal.Checkpoint{Index: 1, Term: eraStart, State: image{label, member.Alone(self, eraStart, 1), nil}.encode()}
	g, err := h.install(h.log.Create(id, self.Replica), h.decode(id, c), c.Term)
	if err != nil {
		done(err)
		return
	}
	g.standAlone(done)
}

// standAlone waits for no witness: the operator has accepted what the disk lacks.
func (g *Replica) standAlone(done func(error)) {
	g.cleared, g.standing, g.failures = true, nil, 0
	g.campaignIn(0)
	g.touch()
	g.host.log.Sync(func() { done(nil) })
}

// enterEra raises the term to the era of the configuration.
func (g *Replica) enterEra() {
	if start := member.EraStart(g.config.Version); g.hard.Term < start {
		g.hard.Term, g.hard.Vote = start, raft.None
	}
}
