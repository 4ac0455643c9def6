// Package multiraft runs thousands of Raft groups on one loop, one log and one
// set of peer links. It knows nothing of what an entry means.
//
// Consensus is etcd's RawNode, but it is never ticked. Its timers would cost
// something for every idle group, and draw on randomness that cannot be
// seeded. Instead the host acts on news about nodes (election.go), and a
// leader stays awake only until its followers have caught up (leader.go).
// Snapshots travel outside Raft too: the leader offers one, and the receiver
// pulls the bodies that it lacks at its own pace (offer.go, intake.go).
// A large one is encoded and decoded off the loop (snapshot.go).
package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Machine is the state that a group replicates.
type Machine interface {
	// Apply takes the committed entries in order, on every copy, and again
	// after a restart. The data may pin a large frame: copy what is kept.
	Apply(index uint64, data []byte)
	// Snapshot freezes the state, and must be quick. encode is called once at
	// most, perhaps off the loop and after further entries. It also lists,
	// ascending, the applied entries whose data the state refers to. The log keeps
	// those readable. An entry that has left the list must never return to it.
	Snapshot() (roughBytes int, encode func() (state []byte, live []uint64))
	// LiveBytes is roughly the size of that data. When it falls, a checkpoint
	// gives the disk back.
	LiveBytes() int64
	// Restore takes what Options.Decode gave. It is the first call, and is
	// repeated when a snapshot arrives.
	Restore(state any)
	// LeaderChanged follows a change of Replica.Leading or Replica.Leader. Entries
	// proposed before it may or may not commit.
	LeaderChanged()
	// Close says that the copy was erased.
	Close()
}

// Options configure a Host.
type Options struct {
	NewMachine func(*Replica) Machine
	// Volatile, if set, says that a group with one member may commit before it has
	// synced. Its machine must then expect a crash to take back entries that it applied.
	Volatile func(ident.Group) bool
	// Decode reads the state in a snapshot. It may be called off the loop.
	Decode func(id ident.Group, state []byte) (any, error)
	// OnChange follows a change of a group's leader, members or their health,
	// and its creation and erasure. It must not call back into the group.
	OnChange func(ident.Group)
	// OnCommit samples the time from proposing an entry to applying it.
	OnCommit func(time.Duration)
	// OnCorrupt reports that stored data could not be read back.
	OnCorrupt func(error)
	// WitnessWait is how long a restarted copy waits for a silent voter to
	// vouch for its disk.
	WitnessWait time.Duration
	// CheckpointBytes is the least log between two checkpoints of a group.
	CheckpointBytes int64
	Log             *slog.Logger
}

// Stats count what a host has done in this run.
type Stats struct {
	Proposals, Messages, Campaigns, Snapshots, ReceivedBytes uint64
}

// Host is the copies on one node. It is used only on the loop.
type Host struct {
	aheadBytes int // see aheadBytesMax

	loop loop.Loop
	mesh *peer.Mesh
	log  *wal.Log
	opts Options

	groups map[ident.Group]*Replica
	sorted []*Replica
	shared map[ident.Node]int // how many members of our groups each node holds
	dirty  []*Replica
	stats  Stats

	clearance
	elections
	intake
	owing []*Replica // leaders that hold back commit notices

	processFunc func()
	head        []byte // scratch for encoding
	parts       [][]byte
}

// New returns a host that holds no copies until Start.
func New(l loop.Loop, mesh *peer.Mesh, log *wal.Log, o Options) *Host {
	o.WitnessWait = cmp.Or(o.WitnessWait, 30*time.Second)
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, 2<<20)
	h := &Host{
		loop: l, mesh: mesh, log: log, opts: o,
		groups: map[ident.Group]*Replica{}, shared: map[ident.Node]int{},
	}
	h.processFunc = h.process
	h.bytesPerSec = math.MaxInt64
	return h
}

// Start revives the copies in the log.
func (h *Host) Start() error {
	h.startClearance()
	for _, s := range h.log.Streams() {
		c, err := s.LoadCheckpoint()
		if err == nil {
			_, err = h.open(s, h.decode(s.Group(), c))
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", s.Group(), err)
		}
	}
	h.mesh.Handle(peer.Raft, h.receive)
	h.mesh.Subscribe(h.peerChanged)
	h.log.OnReclaim(func(s *wal.Stream) {
		if g := h.groups[s.Group()]; g != nil && g.stream == s {
			g.checkpointDue = true
			g.touch()
		}
	})
	loop.Every(h.loop, auditPeriod, h.audit)
	return nil
}

// Replica returns this node's copy of a group, or nil.
func (h *Host) Replica(id ident.Group) *Replica { return h.groups[id] }

// Replicas returns the copies in order of ID. The slice is the host's own.
func (h *Host) Replicas() []*Replica { return h.sorted }

// Stats returns the counters.
func (h *Host) Stats() Stats { return h.stats }

// Bootstrap creates this node's copy of a new group, unless it ever had one. Every
// initial member must be given the same arguments.
func (h *Host) Bootstrap(id ident.Group, label Label, initialMembers []ident.Node, state []byte) error {
	i := slices.Index(initialMembers, h.mesh.Self())
	if i < 0 || h.groups[id] != nil || h.arrival(id) != nil || h.log.Erased(id) != 0 {
		return nil
	}
	if !h.trusted {
		return ErrNotCleared
	}
	c := wal.Checkpoint{Index: 1, Term: 1, State: image{label, member.Initial(initialMembers), state}.encode()}
	g, err := h.install(h.log.Create(id, ident.Replica(i+1)), h.decode(id, c), c.Term)
	if err == nil && i == 0 {
		g.campaignIn(0)
	}
	return err
}

// ErrNotCleared says that the disk may be an old one, so that what it lacks
// proves nothing yet.
var ErrNotCleared = errors.New("the metadata voters have not yet vouched for this disk")

// install starts a copy from a snapshot.
func (h *Host) install(s *wal.Stream, d decoded, term uint64) (*Replica, error) {
	s.Install(d.Checkpoint, raftpb.HardState{Term: term, Commit: d.Index})
	g, err := h.open(s, d)
	if err != nil {
		s.Erase()
		return nil, err
	}
	g.afterSync(nil, true)
	return g, nil
}

func (h *Host) open(s *wal.Stream, d decoded) (*Replica, error) {
	if d.err != nil {
		return nil, d.err
	}
	g := &Replica{host: h, stream: s, id: s.Group(), replica: s.Replica()}
	g.syncedFunc = g.synced
	g.machine = h.opts.NewMachine(g)
	g.restore(d)
	g.startRaft()
	h.groups[g.id] = g
	i, _ := slices.BinarySearchFunc(h.sorted, g.id, byID)
	h.sorted = slices.Insert(h.sorted, i, g)
	g.tryClear()
	g.touch()
	return g, nil
}

func byID(g *Replica, id ident.Group) int { return cmp.Compare(g.id, id) }

// Erase deletes this node's copy of a group. The caller has committed proof
// that the group, or this member of it, is gone.
func (h *Host) Erase(id ident.Group) {
	h.abandon(id)
	g := h.groups[id]
	if g == nil {
		return
	}
	g.halt()
	g.stream.Erase()
	delete(h.groups, id)
	i, _ := slices.BinarySearchFunc(h.sorted, id, byID)
	h.sorted = slices.Delete(h.sorted, i, i+1)
	g.machine.Close()
	g.setConfig(member.Config{})
}

// EraseIfRemoved erases this node's copy if c, which must be a committed
// configuration of the group, proves that it was removed. An older one than the
// copy's own proves nothing: it is from before a recovery (revive.go).
func (h *Host) EraseIfRemoved(id ident.Group, c member.Config) {
	if g := h.groups[id]; g != nil && c.Removed(g.replica) && c.Version > g.config.Version {
		h.Erase(id)
	} else if a := h.arrival(id); a != nil && c.Removed(a.from.to) {
		h.abandon(id)
	}
}

// touch has the group's output handled at the end of this turn.
func (g *Replica) touch() {
	if h := g.host; !g.dirty {
		g.dirty = true
		if h.dirty = append(h.dirty, g); len(h.dirty) == 1 {
			h.loop.Defer(h.processFunc)
		}
	}
}

func (h *Host) process() {
	for i := 0; i < len(h.dirty); i++ {
		h.dirty[i].process()
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
}

func (h *Host) peerChanged(n ident.Node, e peer.Event) {
	if e == peer.Vouched {
		h.tryTrust()
	}
	if e == peer.Down || e == peer.Rebooted {
		h.senderFailed(n)
	}
	if h.shared[n] == 0 {
		return
	}
	for _, g := range h.sorted {
		for _, f := range g.remotes {
			if f.Node == n && !g.halted {
				g.remoteChanged(f, e)
			}
		}
		if g.guest.Node == n && !g.halted && !g.isRaftLeader() {
			g.remoteChanged(&remote{Member: g.guest}, e)
		}
	}
}
