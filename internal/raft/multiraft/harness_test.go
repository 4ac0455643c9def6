package multiraft

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const testGroup ident.Group = 7

// keeper is a machine that keeps every entry as a body.
type keeper struct{ live []uint64 }

func (k *keeper) LiveBytes() int64 { return int64(len(k.live)) << 10 }
func (k *keeper) LeaderChanged()   {}
func (k *keeper) Close()           {}

func (k *keeper) MayBoard() bool           { return true }
func (k *keeper) SeatNote() []byte         { return nil }
func (k *keeper) Board(ident.Group, int)   {}
func (k *keeper) Wake(ident.Group, []byte) {}

// idleKeeper is the Keeper of machines that wait for nothing.
type idleKeeper struct{}

func (idleKeeper) LeaderChanged()      {}
func (idleKeeper) MayMerge() bool      { return true }
func (idleKeeper) SeatNote(int) []byte { return nil }
func (idleKeeper) Mark() []byte        { return nil }
func (idleKeeper) SeatMark(int) []byte { return nil }
func (idleKeeper) Close()              {}

// purgeAll begins an entry that consumes all before it.
const purgeAll = "purge"

func (k *keeper) Apply(index uint64, data []byte) {
	if k.live = append(k.live, index); bytes.HasPrefix(data, []byte(purgeAll)) {
		k.live = nil
	}
}

func (k *keeper) Restore(state any) { k.live = state.([]uint64) }

func (k *keeper) Snapshot() (roughBytes int, encode func() ([]byte, []uint64, cold.Set)) {
	live := slices.Clone(k.live)
	return len(live), func() (state []byte, _ []uint64, _ cold.Set) {
		for _, i := range live {
			state = wire.Uint(state, i)
		}
		return state, live, nil
	}
}

func decodeKeeper(_ ident.Group, state []byte) (any, error) {
	var live []uint64
	r := wire.NewReader(state)
	for r.Len() > 0 {
		live = append(live, r.Uint())
	}
	return live, r.Err()
}

// Fetcher is package fill, which imports this one, and so is plugged in by fetcher_test.go.
type Fetcher interface {
	Found(ident.Group)
	Limit(bytesPerSecond int64)
	ReceivedBytes() uint64
}

var NewFetcher func(loop.Loop, *peer.Mesh, *wal.Log, *Host) Fetcher

type testNode struct {
	*Host
	fetcher Fetcher
	starved bool // it fetches nothing
	addr    string
	disk    *memdisk.Disk
	loop    *virtual.Loop
	port    *memnet.Port
	oldDisk bool // it has been told so
	down    bool
	// stalled holds the log's writes while it is not nil.
	stalled *[]func()
}

// logLoop is a node's loop as its log sees it.
type logLoop struct {
	*virtual.Loop
	n *testNode
}

func (l logLoop) Go(work, done func()) {
	if stalled := l.n.stalled; stalled != nil {
		*stalled = append(*stalled, func() { l.Loop.Go(work, done) })
		return
	}
	l.Loop.Go(work, done)
}

// watchedDisk notes a mark that proves the disk old, although the run may go on.
type watchedDisk struct {
	*trust.Disk
	n *testNode
}

func (d watchedDisk) Shown(run ident.Boot, mark ident.Mark) bool {
	before := d.Of(ident.MetaGroup).Level
	goesOn := d.Disk.Shown(run, mark)
	d.n.oldDisk = d.n.oldDisk || d.Of(ident.MetaGroup).Level > before
	return goesOn
}

func (n *testNode) group() *Replica { return n.Replica(testGroup) }
func (n *testNode) id() ident.Node  { return n.mesh.Self() }

func (n *testNode) holesFound(id ident.Group) {
	if !n.starved {
		n.fetcher.Found(id)
	}
}

// awaits reports whether n's replica cannot rejoin without other.
func (n *testNode) awaits(other *testNode) bool {
	return slices.Contains(n.group().Awaited(), other.id())
}

type testCluster struct {
	testing.TB
	*virtual.World
	net   *memnet.Net
	nodes []*testNode
	cut   map[string]bool
	// onStart, if set, follows each start of a node.
	onStart      func(*testNode)
	segmentBytes int
	// What the metadata would know.
	holders    []ident.Node
	registered map[ident.Node]trust.Registration
}

// newNodes starts size nodes that hold no group.
func newNodes(t testing.TB, seed uint64, size int, options ...func(*testCluster)) *testCluster {
	c := &testCluster{TB: t, World: virtual.NewWorld(seed), cut: map[string]bool{}, registered: map[ident.Node]trust.Registration{}}
	c.net = memnet.New(c.World)
	c.net.NoRelays = true // These scenes cut single links to part two replicas.
	c.net.Lose = func(from, to string) bool { return c.cut[from] || c.cut[to] }
	for _, set := range options {
		set(c)
	}
	for i := range size {
		c.nodes = append(c.nodes, &testNode{addr: fmt.Sprint("n", i), disk: memdisk.New()})
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	return c
}

// newCluster bootstraps testGroup on the first three of size nodes.
func newCluster(t testing.TB, seed uint64, size int) *testCluster {
	c := newNodes(t, seed, size)
	initialMembers := []ident.Node{c.nodes[0].id(), c.nodes[1].id(), c.nodes[2].id()}
	c.holders = slices.Clone(initialMembers)
	for _, n := range c.nodes[:3] {
		c.must(n.Bootstrap(testGroup, Label{VHost: "/", Name: "q"}, member.Initial(initialMembers), nil))
	}
	c.leader()
	return c
}

func (c *testCluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// start does for a node what packages core and registrar would, with a metadata that
// answers at once.
func (c *testCluster) start(n *testNode) {
	n.loop, n.down = c.NewLoop(), false
	var disk *trust.Disk
	log, err := wal.Open(n.disk, logLoop{n.loop, n}, wal.Options{SegmentBytes: cmp.Or(c.segmentBytes, 64<<10), CacheBytes: 8 << 10, OnSynced: func(uint64) { disk.Synced() }})
	c.must(err)
	options, disk := c.net.Begin(n.loop, log, peer.Options{Addr: n.addr, OnOldDisk: func(ident.Node) { c.restartExposed(n) }})
	options.Disk = watchedDisk{disk, n}
	mesh, port := c.net.Mesh(n.loop, log, 1, options)
	n.port = port
	h := New(n.loop, mesh, log, Options{
		NewMachine: func(*Replica) Machine { return &keeper{} }, Decode: decodeKeeper,
		NewShelfMark: func() []byte { return nil },
		NewKeeper:    func(*Shelf) Keeper { return idleKeeper{} }, OnWake: func(ident.Group) {}, OnSeat: func(_, _ ident.Group) {},
		OnChange: func(ident.Group) {}, OnCommit: func(time.Duration) {}, OnHoles: n.holesFound,
		AddsMessages:    func(entry []byte) bool { return !bytes.HasPrefix(entry, []byte(purgeAll)) },
		Disk:            disk,
		Holders:         func(ident.Group) []ident.Node { return c.holders },
		EraNotice:       func(ident.Group, uint64) []byte { return nil },
		Cold:            cold.New(n.disk, n.loop, log, cold.Options{}),
		PartBytes:       512,
		AllowsParts:     func() bool { return true },
		CheckpointBytes: 4 << 10, Log: slog.New(slog.DiscardHandler),
	})
	n.Host = h
	c.must(h.Start(ReadSaved(log, 2<<10, nil)))
	if c.onStart != nil {
		c.onStart(n)
	}
	if !n.starved {
		n.fetcher = NewFetcher(n.loop, mesh, log, h)
	}
	for _, o := range c.nodes {
		if o.Host != nil {
			o.mesh.Learn(n.id(), n.addr)
			n.mesh.Learn(o.id(), o.addr)
		}
	}
	if !mesh.Marks.CheckRun(0, c.registered[n.id()].Boot) {
		return
	}
	h.evidence.Judge(c.registered[n.id()])
	log.Sync(func() {
		c.registered[n.id()] = trust.Registration{Boot: mesh.Boot()}
		h.evidence.Confirm()
	})
}

// restartExposed restarts a node that has been shown that its disk is an old one.
func (c *testCluster) restartExposed(n *testNode) {
	n.oldDisk = true
	run := n.loop
	run.Defer(func() {
		n.log.Sync(func() {
			c.After(0, func() {
				if n.loop == run && !n.down {
					c.kill(n)
					c.start(n)
				}
			})
		})
	})
}

// suspend has n record, as its registrar would, that it deals with a dead node no more.
func (c *testCluster) suspend(n, dead *testNode) {
	n.loop.Post(func() { n.evidence.Suspend(dead.id()) })
	c.RunFor(0)
	c.awaitSync(n)
	r := c.registered[n.id()]
	r.Suspensions = append(r.Suspensions, trust.Suspension{Node: dead.id(), Position: n.log.Position()})
	c.registered[n.id()] = r
}

// kill ends a node's process. Its machine keeps the mark, and the unsynced writes.
func (c *testCluster) kill(n *testNode) {
	n.down = true
	n.loop.Kill()
	n.port.Close()
}

// crash cuts a node's power.
func (c *testCluster) crash(n *testNode) {
	c.kill(n)
	clear(c.net.Memory(n.addr))
	n.disk.Crash(c.Rand())
}

func (c *testCluster) await(what string, limit time.Duration, done func() bool) {
	c.Helper()
	if !c.RunUntil(limit, done) {
		c.Fatalf("not within %v: %s", limit, what)
	}
}

func (c *testCluster) findLeader() *testNode {
	for _, n := range c.nodes {
		if g := n.group(); !n.down && !c.cut[n.addr] && g != nil && g.Leading() {
			return n
		}
	}
	return nil
}

func (c *testCluster) leader() *testNode {
	c.Helper()
	c.await("a leader", 2*time.Second, func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

func (c *testCluster) commit(entries, size int) {
	c.Helper()
	g := c.leader().group()
	want := len(g.machine.(*keeper).live) + entries
	for i := range entries {
		c.must(g.Propose(fmt.Appendf(make([]byte, size), "%d", i)))
	}
	c.await("commit", time.Second, func() bool { return len(g.machine.(*keeper).live) == want })
}

func (c *testCluster) purge() {
	c.Helper()
	g := c.leader().group()
	c.must(g.Propose([]byte(purgeAll)))
	c.await("the purge", time.Second, func() bool { return len(g.machine.(*keeper).live) == 0 })
}

func (c *testCluster) propose(ch member.Change) *Replica {
	c.Helper()
	g := c.leader().group()
	ch.Version, ch.Generation = g.Config().Version, 1
	if ch.Op == member.AddLearner {
		ch.AddedIn, c.holders = c.registered[ch.Node].Boot, append(c.holders, ch.Node)
	}
	c.must(g.Change(ch))
	return g
}

func (c *testCluster) change(ch member.Change) {
	c.Helper()
	subject, _ := c.leader().group().Config().Find(ch.Replica)
	g := c.propose(ch)
	c.await("the change", time.Second, func() bool { return !g.Changing() })
	if ch.Op == member.Remove {
		c.holders = slices.DeleteFunc(c.holders, func(n ident.Node) bool { return n == subject.Node })
	}
}

// addLearner returns once the learner has caught up.
func (c *testCluster) addLearner(n *testNode) ident.Replica {
	c.Helper()
	r := c.leader().group().Config().NextReplica
	c.change(member.Change{Op: member.AddLearner, Node: n.id()})
	c.await("catching up", 2*time.Second, func() bool { return c.leader().group().Health(r).CaughtUp })
	return r
}

// bodies reads back all that a copy has applied.
func (c *testCluster) bodies(n *testNode) (all []string) {
	c.Helper()
	for live := n.group().machine.(*keeper).live; len(all) < len(live); {
		read := false
		n.group().Fetch(live[len(all):], 1<<20, func(data [][]byte, err error) {
			c.must(err)
			for _, b := range data {
				all = append(all, string(b))
			}
			read = true
		})
		c.await("a read", time.Second, func() bool { return read })
	}
	return all
}

func (c *testCluster) agree(nodes ...*testNode) {
	c.Helper()
	c.RunFor(3 * time.Second)
	want := c.bodies(c.leader())
	for _, n := range nodes {
		if got := c.bodies(n); !slices.Equal(got, want) {
			c.Fatalf("%s has %d entries, which differ from the leader's %d", n.addr, len(got), len(want))
		}
	}
}

func (c *testCluster) messages() (n uint64) {
	for _, node := range c.nodes {
		n += node.Stats().Messages
	}
	return n
}

func seeds(t *testing.T, size int, test func(*testCluster)) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(newCluster(t, seed, size)) })
	}
}
