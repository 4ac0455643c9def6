package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Why a proposal is refused. Nothing was appended, so retrying is safe.
var (
	ErrNotLeader = errors.New("this copy does not lead its group")
	ErrBusy      = errors.New("the group has too much uncommitted work")
)

// Replica is this node's copy of one Raft group.
type Replica struct {
	host    *Host
	id      ident.Group
	replica ident.Replica
	label   Label
	stream  *wal.Stream
	machine Machine
	raft    *raft.RawNode

	config  member.Config
	remotes []*remote     // the other members
	guest   member.Member // the latest sender that config does not know yet
	// calledUp says that Raft counts the reserves of config as voters.
	calledUp bool

	hard        raftpb.HardState
	soft        raft.SoftState
	applied     uint64
	appliedTerm uint64

	// unsynced holds, for each write still on its way to disk, the messages
	// that must wait for it.
	unsynced   [][]raftpb.Message
	syncedFunc func()

	// What the machine was last told.
	leading bool
	leader  ident.Node

	timer   *loop.Timer // a leader's next round, or another's next campaign
	dirty   bool
	cleared bool // the disk is vouched for; until then the copy is silent
	halted  bool // erased, or stopped after a fault

	standing *standing // nil unless the copy was there soon after a restart

	checkpoints
	candidacy
	leadership
}

// GroupID names the group.
func (g *Replica) GroupID() ident.Group { return g.id }

// ID names this copy.
func (g *Replica) ID() ident.Replica { return g.replica }

// Label is what the group was bootstrapped as.
func (g *Replica) Label() Label { return g.label }

// Config is the latest membership that this copy has applied.
func (g *Replica) Config() member.Config { return g.config }

// Term is the latest that this copy knows of.
func (g *Replica) Term() uint64 { return g.hard.Term }

// Applied is the index of the last entry applied.
func (g *Replica) Applied() uint64 { return g.applied }

// LastIndex is that of the last entry in this copy's log.
func (g *Replica) LastIndex() uint64 { return g.stream.LastIndex() }

// Bytes is the size of this copy on disk.
func (g *Replica) Bytes() int64 { return g.stream.Bytes() }

// Cleared reports whether the copy takes part yet. See clearance.go.
func (g *Replica) Cleared() bool { return g.cleared }

// Leading reports whether this copy leads, has applied an entry of its own
// term, can reach a majority and is not handing over. It may have been deposed
// without knowing.
func (g *Replica) Leading() bool { return g.leading }

// Leader is the node to send work to, or zero if none is known.
func (g *Replica) Leader() ident.Node { return g.leader }

// Propose appends an entry, and keeps data. For as long as the copy is Leading,
// entries apply in the order proposed.
func (g *Replica) Propose(data []byte) error {
	defer g.surviveCorruption()
	// The machine hears of a change at the end of the turn. Raft knows at once.
	if !g.leading || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return ErrNotLeader
	}
	if g.raft.Propose(data) != nil {
		return ErrBusy
	}
	g.host.stats.Proposals++
	if g.sampledAt == 0 {
		g.sampledAt = g.host.loop.Now()
	}
	g.touch()
	return nil
}

// Cached returns the data of an entry, if it is in memory.
func (g *Replica) Cached(index uint64) ([]byte, bool) { return g.stream.Cached(index) }

// Fetch reads a prefix of the given entries, off the loop.
func (g *Replica) Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error)) {
	g.stream.Fetch(indexes, maxBytes, func(data [][]byte, err error) {
		if errors.Is(err, wal.ErrCorrupt) {
			g.host.opts.OnCorrupt(err)
		}
		done(data, err)
	})
}

func (g *Replica) startRaft() {
	g.hard = g.stream.HardState()
	g.enterEra()
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(g.replica), Storage: storage{g}, Applied: g.applied, Logger: quietLogger{},
		HeartbeatTick: 1, ElectionTick: 2, // Required, but it is never ticked.
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 32 << 20,
		MaxInflightMsgs:           128,
		MaxInflightBytes:          8 << 20,
	})
	if err != nil {
		panic(fmt.Sprintf("group %d: %v", g.id, err))
	}
}

// step gives Raft a message. Raft panics on some impossible ones, and that
// must cost no more than the one copy. It also panics on a failed read, which
// has halted the copy and been reported already.
func (g *Replica) step(m raftpb.Message) {
	defer func() {
		if p := recover(); p != nil && !g.halted {
			g.quarantine(fmt.Errorf("%v from replica %d: %v", m.Type, m.From, p))
		}
	}()
	_ = g.raft.Step(m) // It refuses only answers from former members.
	g.touch()
}

// quarantine stops the copy until the node restarts. Its data stays.
func (g *Replica) quarantine(cause error) {
	g.host.opts.Log.Error("stopping a copy after an impossible message", "queue", g.label, "cause", cause)
	g.halt()
	g.machine.LeaderChanged()
	for _, f := range g.remotes {
		g.disclaim(g.envelope(kindHalted, f.Replica)) // Its node lives on, so nothing else would tell them.
	}
}

func (g *Replica) halt() {
	g.halted, g.leading, g.leader = true, false, 0
	g.timer.Stop()
	g.stopLeading()
	g.changed()
}

func (g *Replica) changed() { g.host.opts.OnChange(g.id) }

// process does all that Raft asks for.
func (g *Replica) process() {
	defer g.surviveCorruption()
	g.dirty = true // Whatever the work below sets off is part of it.
	for again := true; again && !g.halted; again = g.raft.HasReady() {
		for !g.halted && g.raft.HasReady() {
			g.handle(g.raft.Ready())
		}
		if !g.halted {
			g.review()
		}
	}
	g.dirty = false
	if g.halted {
		return
	}
	if g.config.Removed(g.replica) {
		g.host.Erase(g.id)
		return
	}
	g.checkpointIfDue()
	if !g.cleared {
		g.tryClear() // Its log may just have been replayed.
	}
}

func (g *Replica) handle(rd raft.Ready) {
	promised := false // Only a new term or vote has to reach the disk at once.
	if !raft.IsEmptyHardState(rd.HardState) {
		promised = rd.Term != g.hard.Term || rd.Vote != g.hard.Vote
		g.hard = rd.HardState
	}
	if rd.SoftState != nil {
		g.roleChanged(*rd.SoftState)
	}
	for i := range rd.Messages {
		switch m := &rd.Messages[i]; {
		case g.halted:
		case m.Type == raftpb.MsgStorageAppend:
			g.persist(m, promised)
		case m.Type == raftpb.MsgStorageApply:
			g.apply(m.Entries)
			g.release(m.Responses)
		default:
			g.sendRaft(m)
		}
	}
}

// persist writes entries together with the commit index, so that whoever has
// stored a membership change also knows that the one before it is committed.
func (g *Replica) persist(m *raftpb.Message, promised bool) {
	if m.Snapshot != nil {
		if g.adoptOffer(); g.halted {
			return
		}
	}
	if len(m.Entries) > 0 || promised && m.Snapshot == nil {
		g.stream.Append(g.hard, m.Entries)
		g.appended()
	}
	if !promised && m.Snapshot == nil && g.commitEarly(m) {
		return
	}
	g.afterSync(m.Responses, promised || m.Snapshot != nil || len(m.Entries) > 0)
}

// afterSync releases messages once all that the group has written is durable.
func (g *Replica) afterSync(responses []raftpb.Message, wrote bool) {
	switch last := len(g.unsynced) - 1; {
	case wrote:
		g.unsynced = append(g.unsynced, responses)
		g.host.log.Sync(g.syncedFunc)
	case last >= 0:
		g.unsynced[last] = append(g.unsynced[last], responses...)
	default:
		g.release(responses)
	}
}

func (g *Replica) synced() {
	responses := g.unsynced[0]
	g.unsynced = slices.Delete(g.unsynced, 0, 1)
	g.release(responses)
}

func (g *Replica) release(responses []raftpb.Message) {
	for i := range responses {
		switch m := &responses[i]; {
		case g.halted:
		case m.To == uint64(g.replica):
			g.step(*m)
		default:
			g.sendRaft(m)
		}
	}
}

func (g *Replica) apply(entries []raftpb.Entry) {
	for i := range entries {
		e := &entries[i]
		if g.halted {
			return
		}
		if e.Index != g.applied+1 {
			panic(fmt.Sprintf("group %d: entry %d follows %d", g.id, e.Index, g.applied))
		}
		g.applied, g.appliedTerm = e.Index, e.Term
		if e.Type != raftpb.EntryNormal {
			g.applyChange(e.Data)
		} else if len(e.Data) > 0 {
			g.machine.Apply(e.Index, e.Data)
		}
	}
	g.lastApplied = g.host.loop.Now()
	g.committed()
}

// review derives who leads from Raft's view and the detector's, and tells the
// machine of a change.
func (g *Replica) review() {
	g.reviewReserves()
	var leader ident.Node
	switch {
	case !g.cleared:
	case g.isRaftLeader():
		// Also when it resumes within a term, the machine must first see all that
		// it proposed before: it decides what to propose from its state.
		current := g.leading || g.applied == g.stream.LastIndex()
		if current && g.appliedTerm == g.hard.Term && g.transferee == 0 && g.majorityAlive() {
			leader = g.host.mesh.Self()
		}
	default:
		leader = g.liveLeader()
		g.reviewCandidacy(leader != 0)
	}
	if leader != g.leader {
		g.leader, g.leading = leader, leader == g.host.mesh.Self()
		g.machine.LeaderChanged()
		g.changed()
	}
}

func (g *Replica) isRaftLeader() bool { return g.soft.RaftState == raft.StateLeader }

func (g *Replica) roleChanged(now raft.SoftState) {
	was := g.isRaftLeader()
	g.soft = now
	if g.isRaftLeader() == was {
		return
	}
	g.timer.Stop()
	if was {
		g.stopLeading()
	} else {
		g.startLeading()
	}
}

// nodeOf returns where a replica is. A copy that is behind must be able to
// answer members that it has not heard of.
func (g *Replica) nodeOf(r ident.Replica) ident.Node {
	if f := g.remote(r); f != nil {
		return f.Node
	}
	if r == g.guest.Replica {
		return g.guest.Node
	}
	return 0
}

// sampleCommit reports the latency of one entry at a time.
func (g *Replica) sampleCommit(now time.Duration) {
	if g.sampledIndex != 0 && g.applied >= g.sampledIndex {
		g.host.opts.OnCommit(now - g.sampledAt)
		g.sampledAt, g.sampledIndex = 0, 0
	}
}
