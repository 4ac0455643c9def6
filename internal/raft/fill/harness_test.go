package fill

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	group ident.Group = 7
	// A backlog has this many messages in cold blocks, and then this many in the log.
	backlogBlocks, backlogEntries = 400, 50
	backlogBytes                  = (backlogBlocks + backlogEntries) * cold.BlockBytes
)

// The entries of a queue. Any other is a message.
const opSpill, opTake = "spill", "take"

// queue is a machine whose messages each fill one block.
type queue struct {
	replica *multiraft.Replica
	queueState
	salvages uint64
	// paddingBytes make its snapshots larger.
	paddingBytes int
}

type queueState struct {
	// The messages from first to spilled are in cold blocks. Those after them are the entries of tail.
	first, spilled uint64
	tail           []uint64
}

func message(number uint64) []byte {
	b := make([]byte, cold.BlockBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(b)
	return b
}

func blocks(from, to uint64) cold.Extent {
	return cold.Extent{From: from * cold.BlockBytes, To: to * cold.BlockBytes}
}

func (q *queue) end() uint64       { return q.spilled + uint64(len(q.tail)) }
func (q *queue) LiveBytes() int64  { return int64(q.end()-q.first) * cold.BlockBytes }
func (q *queue) Restore(state any) { q.queueState = state.(queueState) }
func (q *queue) Salvages() uint64  { return q.salvages }
func (q *queue) LeaderChanged()    {}
func (q *queue) Close()            {}

func (q *queue) Apply(index uint64, data []byte) {
	switch string(data) {
	case opSpill:
		s := &cold.Spill{Address: q.spilled * cold.BlockBytes}
		for _, entry := range q.tail {
			s.Add(cold.Piece{Entry: entry, Extent: blocks(0, 1)})
		}
		q.replica.Spill(s)
		q.spilled, q.tail = q.end(), nil
	case opTake:
		if q.first++; q.first > q.spilled {
			q.spilled, q.tail = q.first, q.tail[1:]
		}
	default:
		q.tail = append(q.tail, index)
	}
}

func (q *queue) Snapshot() (int, func() ([]byte, []uint64, cold.Set)) {
	s := q.queueState
	return len(s.tail), func() ([]byte, []uint64, cold.Set) {
		state := wire.Ascending(wire.Uint(wire.Uint(nil, s.first), s.spilled), s.tail)
		state = append(state, make([]byte, q.paddingBytes)...)
		return state, slices.Clone(s.tail), cold.SetOf(blocks(s.first, s.spilled))
	}
}

func decodeQueue(_ ident.Group, state []byte) (any, error) {
	if len(state) == 0 {
		return queueState{}, nil
	}
	in := wire.NewReader(state)
	return queueState{in.Uint(), in.Uint(), in.Ascending(1, 1<<62)}, in.Err()
}

type node struct {
	*Service
	addr   string
	disk   *memdisk.Disk
	loop   *virtual.Loop
	port   *memnet.Port
	queue  *queue
	booted ident.Boot
	limit  int64
}

func (n *node) id() ident.Node              { return n.mesh.Self() }
func (n *node) replica() *multiraft.Replica { return n.host.Replica(group) }
func (n *node) received() uint64            { return n.stats.ReceivedBytes }

// share is how much of a backlog the node has sent, in percent.
func (n *node) share() uint64 { return 100 * n.stats.SentBytes / backlogBytes }

func (n *node) setLimit(bytesPerSecond int64) {
	n.limit = bytesPerSecond
	n.loop.Post(func() { n.Limit(bytesPerSecond) })
}

func (n *node) whole() bool {
	r := n.replica()
	return r != nil && !r.Filling() && !hasWork(r)
}

// cluster is a group on a, b and c, of which a leads, and a spare node d.
type cluster struct {
	testing.TB
	*virtual.World
	net        *memnet.Net
	nodes      []*node
	a, b, c, d *node
	departing  ident.Node
	version    version.Number
}

// newCluster returns one with a backlog.
func newCluster(t testing.TB, seed uint64) *cluster {
	c := &cluster{TB: t, World: virtual.NewWorld(seed), version: version.Supported.Newest}
	c.net = memnet.New(c.World)
	for i := range 4 {
		c.nodes = append(c.nodes, &node{addr: fmt.Sprint("n", i), disk: memdisk.New()})
		c.start(c.nodes[i])
	}
	c.a, c.b, c.c, c.d = c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	for _, n := range c.nodes[:3] {
		c.must(n.host.Bootstrap(group, multiraft.Label{VHost: "/", Name: "q"}, member.Initial(c.ids()[:3]), nil))
	}
	c.await("a leader", 2*time.Second, c.a.replica().Leading)
	c.publish(backlogBlocks)
	c.propose([]byte(opSpill))
	c.publish(backlogEntries)
	c.RunFor(10 * time.Second)
	return c
}

func (c *cluster) ids() (ids []ident.Node) {
	for _, n := range c.nodes {
		ids = append(ids, n.id())
	}
	return ids
}

func (c *cluster) start(n *node) {
	n.loop = c.NewLoop()
	var disk *trust.Disk
	log, err := wal.Open(n.disk, n.loop, wal.Options{
		SegmentBytes: 64 << 10, CacheBytes: 8 << 10, OnFault: func(error) {},
		OnSynced: func(uint64) { disk.Synced() }, OnDamage: func(s *wal.Stream) { n.Found(s.Group()) },
	})
	c.must(err)
	options, disk := c.net.Begin(n.loop, log, peer.Options{Addr: n.addr})
	mesh, port := c.net.Mesh(n.loop, log, 1, options)
	quiet := slog.New(slog.DiscardHandler)
	host := multiraft.New(n.loop, mesh, log, multiraft.Options{
		AddsMessages: func([]byte) bool { return true },
		NewMachine: func(r *multiraft.Replica) multiraft.Machine {
			n.queue = &queue{replica: r}
			return n.queue
		},
		Decode: decodeQueue, OnChange: func(ident.Group) {}, OnCommit: func(time.Duration) {}, OnHoles: func(id ident.Group) { n.Found(id) },
		Disk: disk, Holders: func(ident.Group) []ident.Node { return c.ids() },
		EraNotice:       func(ident.Group, uint64) []byte { return nil },
		Cold:            cold.New(n.disk, n.loop, log, cold.Options{FileBlocks: 100, OnWritten: log.Spend}),
		PartBytes:       2 << 10,
		AllowsParts:     func() bool { return c.version >= version.Seventh },
		CheckpointBytes: 16 << 10, Log: quiet,
	})
	c.must(host.Start(multiraft.ReadSaved(log, 8<<10, nil)))
	n.port, n.Service = port, New(n.loop, mesh, log, host, Options{
		Departing: func(id ident.Node) bool { return id == c.departing }, ChunkBlocks: 4, Version: func() version.Number { return c.version },
		Scheduler: sched.New(n.loop, func() sched.Delays { return sched.Delays{} }), Health: health.NewMonitor(n.addr, quiet), Log: quiet,
	})
	n.Limit(n.limit)
	for _, o := range c.nodes {
		o.mesh.Learn(n.id(), n.addr)
		n.mesh.Learn(o.id(), o.addr)
	}
	host.Evidence().Judge(trust.Registration{Boot: n.booted})
	log.Sync(func() {
		n.booted = mesh.Boot()
		host.Evidence().Confirm()
	})
}

func (c *cluster) crash(n *node) {
	n.loop.Kill()
	n.port.Close()
	n.disk.Crash(c.Rand())
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.Helper()
	if !c.RunUntil(limit, done) {
		c.Fatalf("not within %v: %s", limit, what)
	}
}

// propose commits entries.
func (c *cluster) propose(entries ...[]byte) {
	c.Helper()
	r := c.a.replica()
	want := r.LastIndex() + uint64(len(entries))
	for _, e := range entries {
		c.must(r.Propose(e))
	}
	c.await("a commit", time.Second, func() bool { return r.Applied() >= want })
}

func (c *cluster) publish(count uint64) {
	c.Helper()
	var entries [][]byte
	for i := range count {
		entries = append(entries, message(c.a.queue.end()+i))
	}
	c.propose(entries...)
}

func (c *cluster) take(count int) {
	c.Helper()
	c.propose(slices.Repeat([][]byte{[]byte(opTake)}, count)...)
}

// turnOver publishes some messages, spills them, and takes as many.
func (c *cluster) turnOver(count int) {
	c.Helper()
	c.publish(uint64(count))
	c.propose([]byte(opSpill))
	c.take(count)
}

func (c *cluster) change(ch member.Change) {
	c.Helper()
	r := c.a.replica()
	ch.Version, ch.Generation = r.Config().Version, 1
	c.must(r.Change(ch))
	c.await("the change", time.Second, func() bool { return !r.Changing() })
}

// addCopy returns once d has begun to fill.
func (c *cluster) addCopy() {
	c.Helper()
	c.change(member.Change{Op: member.AddLearner, Node: c.d.id(), AddedIn: c.d.booted})
	c.await("the copy", time.Second, func() bool { return c.d.replica() != nil })
	if !c.d.replica().Filling() {
		c.Fatal("the copy has no holes")
	}
}

// read returns a message, or nil.
func (c *cluster) read(n *node, number uint64) (data []byte) {
	done := false
	if number < n.queue.spilled {
		n.replica().ReadCold(blocks(number, number+1), func(d []byte, _ error) { data, done = d, true })
	} else {
		n.replica().Fetch([]uint64{n.queue.tail[number-n.queue.spilled]}, 1, func(d [][]byte, _ error) { data, done = bytes.Join(d, nil), true })
	}
	c.await("a read", time.Minute, func() bool { return done })
	return data
}

// scrub has a node find all of its damage.
func (c *cluster) scrub(n *node) {
	for number := n.queue.first; number < n.queue.end(); number++ {
		c.read(n, number)
	}
}

// finish waits until n is whole, and checks every byte.
func (c *cluster) finish(n *node, limit time.Duration) {
	c.Helper()
	c.await("a whole copy", limit, n.whole)
	c.await("the end of the log", 2*time.Second, func() bool { return n.queue.end() == c.a.queue.end() && n.queue.first == c.a.queue.first })
	for number := n.queue.first; number < n.queue.end(); number++ {
		if !bytes.Equal(c.read(n, number), message(number)) {
			c.Fatalf("%s has lost message %d", n.addr, number)
		}
	}
}

// rot damages every copy of a message on a disk, some way into it.
func (c *cluster) rot(n *node, number uint64, offset int) {
	c.Helper()
	spots := n.disk.Find(message(number)[offset:][:32])
	if len(spots) == 0 {
		c.Fatalf("%s does not have message %d", n.addr, number)
	}
	for _, at := range spots {
		n.disk.Inflict(memdisk.FlippedBit, at, 1, c.Rand())
	}
}
