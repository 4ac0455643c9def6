package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	group ident.Group = 7
	// The snapshot has these cold blocks, and these entries of 10 KiB.
	snapshotBlocks  = 400
	snapshotEntries = 20
)

// world is four members of a group without Raft. The first three hold one snapshot,
// and the first offers it to the last.
type world struct {
	testing.TB
	*virtual.World
	net       *memnet.Net
	nodes     []*node
	config    member.Config
	manifest  cold.Manifest
	snapshot  wal.Checkpoint
	departing ident.Node
}

type node struct {
	*Service
	Storage
	world    *world
	replica  ident.Replica
	disk     *memdisk.Disk
	running  bool // it has a copy
	complete bool
	room     int64
	era      uint64
}

func (n *node) ID() ident.Replica        { return n.replica }
func (n *node) Config() member.Config    { return n.world.config }
func (n *node) Applied() uint64          { return n.world.snapshot.Index }
func (n *node) Cold() *cold.Space        { return n.Space }
func (n *node) Era() uint64              { return n.era }
func (n *node) DamagedEntries() []uint64 { return nil }
func (n *node) Spilled()                 {}

func (n *node) Fetch(indexes []uint64, maxBytes int, done func([][]byte, error)) {
	n.Stream.Fetch(indexes, maxBytes, done)
}

func content() []byte {
	b := make([]byte, snapshotBlocks*cold.BlockBytes)
	for i := range b {
		b[i] = byte(i % 251)
	}
	return b
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, World: virtual.NewWorld(1)}
	w.net = memnet.New(w.World)
	w.net.NoRelays = true
	w.manifest.Stored = cold.Set{{To: snapshotBlocks * cold.BlockBytes}}
	w.snapshot = wal.Checkpoint{Index: snapshotEntries, Term: 1}
	for i := range uint64(snapshotEntries) {
		w.snapshot.Live = append(w.snapshot.Live, i+1)
	}
	var ids []ident.Node
	for i := range 4 {
		n := w.newNode(ident.Replica(i + 1))
		w.nodes, ids = append(w.nodes, n), append(ids, n.mesh.Self())
	}
	w.config = member.Initial(ids)
	for _, n := range w.nodes {
		for _, o := range w.nodes {
			n.mesh.Learn(o.mesh.Self(), o.mesh.Addr())
		}
	}
	for _, n := range w.nodes[:3] {
		n.running = true
		n.Space.Open(n, cold.Manifest{})
		n.Space.Spill(&cold.Spill{Head: content()})
		for _, index := range w.snapshot.Live {
			n.Stream.Stage(index, bytes.Repeat([]byte{byte(index)}, 10<<10))
		}
		n.Stream.Install(w.snapshot, raftpb.HardState{})
	}
	w.RunFor(time.Second)
	return w
}

func (w *world) newNode(r ident.Replica) *node {
	n, l := &node{world: w, replica: r, disk: memdisk.New(), room: 1 << 40}, w.NewLoop()
	log, err := wal.Open(n.disk, l, wal.Options{SegmentBytes: 64 << 10, CacheBytes: 8 << 10})
	if err != nil {
		w.Fatal(err)
	}
	mesh, _ := w.net.Mesh(l, log, 1, peer.Options{Addr: fmt.Sprint("n", r)})
	store := cold.New(n.disk, l, log, cold.Options{FileBlocks: 100})
	n.Storage = Storage{log.Create(group, r), store.Space(cold.Name{Group: group, Replica: r})}
	n.Service = New(l, mesh, store, Options{
		Replica: func(ident.Group) Replica {
			if !n.running {
				return nil
			}
			return n
		},
		OnOffer:    func(o *Offered) { n.Accept(o, n.Storage, w.manifest, w.config) },
		OnComplete: func(*Arrival) { n.complete = true },
		Departing:  func(id ident.Node) bool { return id == w.departing },
		Affords:    func(int64) bool { return true },
		HasRoom:    func(bytes int64) bool { return bytes <= n.room },
		Sync:       log.Sync, ChunkBlocks: 4,
	})
	return n
}

func (w *world) leader() *node   { return w.nodes[0] }
func (w *world) receiver() *node { return w.nodes[3] }

func (w *world) offer() *Offer {
	from, to := w.leader(), w.receiver()
	o := from.NewOffer(Route{group, from.replica, to.replica, to.mesh.Self()}, from.Storage, w.snapshot.Index)
	o.Send(1, w.snapshot)
	return o
}

// finish waits for the snapshot, installs it, and checks every byte.
func (w *world) finish(limit time.Duration) {
	w.Helper()
	n := w.receiver()
	if !w.RunUntil(limit, func() bool { return n.complete }) {
		w.Fatalf("after %v, %v is still missing", limit, n.Space.Missing(w.manifest))
	}
	n.Stream.Install(w.snapshot, raftpb.HardState{})
	n.Space.Open(n, w.manifest)
	n.Arrival(group).End()
	w.mustHoldAll(n)
}

func (w *world) mustHoldAll(n *node) {
	w.Helper()
	var blocks []byte
	var entries [][]byte
	n.Space.Read(w.manifest.Stored[0], func(data []byte, _ error) { blocks = data })
	n.Fetch(w.snapshot.Live, 1<<20, func(data [][]byte, _ error) { entries = data })
	w.RunFor(10 * time.Millisecond)
	if !bytes.Equal(blocks, content()) || len(entries) != snapshotEntries || entries[9][0] != 10 {
		w.Fatalf("replica %d has %d sound bytes of blocks, and %d entries", n.replica, len(blocks), len(entries))
	}
}

// share is how much of the blocks a member has sent, in percent.
func (n *node) share() uint64 { return 100 * n.stats.SentBytes / (snapshotBlocks * cold.BlockBytes) }

func TestAPacedTransferComesFromTheDepartingMember(t *testing.T) {
	w := newWorld(t)
	w.departing = w.nodes[2].mesh.Self()
	w.receiver().SetRate(1 << 20)
	began := w.Now()
	w.offer()
	w.finish(3 * time.Second)
	if took := w.Now() - began; w.nodes[2].share() < 95 || took < 1500*time.Millisecond {
		t.Errorf("it sent %d%%, in %v", w.nodes[2].share(), took)
	}
}

func TestASlowMemberIsAskedLess(t *testing.T) {
	w := newWorld(t)
	slow := w.nodes[2]
	w.departing = slow.mesh.Self()
	slow.loop.(*virtual.Loop).WorkDelay = func() time.Duration { return 50 * time.Millisecond }
	w.offer()
	if w.finish(200 * time.Millisecond); slow.share() > 15 || w.nodes[1].share() < max(25, 2*slow.share()) {
		t.Errorf("the slow member sent %d%%, and the other follower %d%%", slow.share(), w.nodes[1].share())
	}
}

func TestMembersThatDieOrCannotReadAreLeftOut(t *testing.T) {
	w := newWorld(t)
	w.leader().disk.Intercept(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead {
			return syscall.EIO
		}
		return nil
	})
	w.receiver().SetRate(4 << 20)
	w.offer()
	w.RunFor(100 * time.Millisecond)
	w.nodes[1].loop.(*virtual.Loop).Kill()
	w.finish(3 * time.Second)
}

func TestOneSoundCopyOfEachBlockIsEnough(t *testing.T) {
	w := newWorld(t)
	for i, n := range w.nodes[:3] {
		for block := range snapshotBlocks {
			if block%3 != i {
				f, _ := n.disk.Open(fmt.Sprintf("%s/%d-%d-%d", cold.Directory, group, n.replica, block/100))
				_, _ = f.WriteAt([]byte("rot"), int64(block%100)*4096)
			}
		}
	}
	w.offer()
	w.finish(10 * time.Second)
	for _, n := range w.nodes[:3] {
		n.Space.Read(w.manifest.Stored[0], func([]byte, error) {})
		w.RunFor(5 * time.Second)
		w.mustHoldAll(n)
	}
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.ticker.Pending() }) {
		t.Error("a node with nothing to pull has a timer")
	}
}

func TestNothingIsPulledUntilAllOfItFits(t *testing.T) {
	w := newWorld(t)
	w.receiver().room = 1 << 20
	o := w.offer()
	if w.RunFor(3 * time.Second); w.receiver().stats.ReceivedBytes > inlineBytesMax || !o.Stands() {
		t.Fatalf("a disk without room took %d bytes", w.receiver().stats.ReceivedBytes)
	}
	w.receiver().room = 2 << 20
	w.finish(time.Second)
}

func TestAnswersThatTakeLongerThanAnyPatienceStillCount(t *testing.T) {
	w := newWorld(t)
	for _, n := range w.nodes[:3] {
		n.loop.(*virtual.Loop).WorkDelay = func() time.Duration { return pullPatience + time.Second }
	}
	w.manifest.Stored = cold.Set{{To: 40 * cold.BlockBytes}}
	w.snapshot.Live = w.snapshot.Live[:2]
	w.offer()
	if !w.RunUntil(time.Minute, func() bool { return w.receiver().complete }) {
		t.Errorf("%v is missing", w.receiver().Space.Missing(w.manifest))
	}
}

func TestALongTransferAsksForNewerOffersAndLosesNothingByThem(t *testing.T) {
	w := newWorld(t)
	w.receiver().SetRate(100 << 10)
	o := w.offer()
	for !w.receiver().complete {
		if w.RunFor(100 * time.Millisecond); !o.Stands() {
			o.Withdraw()
			o = w.offer()
		}
	}
	offers, received := w.leader().stats.Offers, w.receiver().stats.ReceivedBytes
	if w.finish(0); offers < 3 || received > 2<<20 {
		t.Errorf("%d offers brought %d bytes", offers, received)
	}
}

func TestAnArrivalThatCannotGetAnEntryAsksForANewerOffer(t *testing.T) {
	w := newWorld(t)
	w.snapshot.Index++
	w.snapshot.Live = append(w.snapshot.Live, w.snapshot.Index) // Nobody has it.
	o := w.offer()
	if !w.RunUntil(2*renewPeriod, func() bool { return !o.Stands() }) {
		t.Error("the offer stands for ever")
	}
}

func TestAnArrivalStopsWhenItsLeaderLetsGo(t *testing.T) {
	w := newWorld(t)
	n := w.receiver()
	n.SetRate(100 << 10)
	o := w.offer()
	w.RunFor(time.Second)
	o.Withdraw()
	w.RunFor(offerPatience + time.Second)
	before := n.stats.ReceivedBytes
	if w.RunFor(10 * time.Second); n.stats.ReceivedBytes > before || n.Arrival(group).Idle() < 15*time.Second {
		t.Errorf("it pulled %d more bytes", n.stats.ReceivedBytes-before)
	}
}

func TestARemovedReplicaIsGivenNothing(t *testing.T) {
	w := newWorld(t)
	w.receiver().SetRate(1 << 20)
	w.offer()
	w.RunFor(100 * time.Millisecond)
	w.config.Members = w.config.Members[:3]
	w.RunFor(100 * time.Millisecond)
	before := w.receiver().stats.ReceivedBytes
	if w.RunFor(3 * time.Second); w.receiver().stats.ReceivedBytes > before {
		t.Error("it is still served")
	}
}

func TestAMemberOfAnotherEraGivesNothing(t *testing.T) {
	w := newWorld(t)
	w.nodes[1].era = 1
	w.offer()
	if w.finish(time.Second); w.nodes[1].stats.SentBytes > 0 {
		t.Error("it has served the other branch")
	}
}

func FuzzReceive(f *testing.F) {
	for k := range kindEntries + 1 {
		f.Add([]byte{byte(k), byte(group), 1, 4, 1, 0, 2, 1, 1, 1, 1, 0, 0})
		f.Add([]byte{byte(k), byte(group), 4, 1, 1, 0, 0xfc, 0x1f, 1, 1})
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		w := newWorld(t)
		w.receiver().SetRate(1 << 20)
		w.offer()
		w.RunFor(10 * time.Millisecond)
		w.receiver().Receive(w.leader().mesh.Self(), msg)
		w.leader().Receive(w.receiver().mesh.Self(), msg)
		w.RunFor(time.Second)
	})
}
