package core

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// rig is a cluster in simulated time. Unlike package sim it keeps no ledger of
// committed entries, so history may be rewritten in it.
type rig struct {
	*testing.T
	*virtual.World
	net   *memnet.Net
	nodes []*machine
	// seeds are the --join of every machine whose flags do not change it.
	seeds []string
	// flags are those of every machine.
	flags []func(*Config)
	// island names the nodes that reach only each other.
	island map[string]bool
}

type machine struct {
	*Core
	name string // also its address
	// flags, if set, changes what it is started with.
	flags func(*Config)
	disk  *memdisk.Disk
	// anchor keeps receipts, and no marks, so that old disks are as hard to notice as they can be.
	anchor       *memnet.Anchor
	loop         *virtual.Loop
	port         *memnet.Port
	running, cut bool

	preemption *preemption // may be nil
}

func eachSeed(t *testing.T, size int, test func(*rig), flags ...func(*Config)) {
	eachOfSeeds(t, 12, size, test, flags...)
}

func eachOfSeeds(t *testing.T, seeds uint64, size int, test func(*rig), flags ...func(*Config)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newRig(t, seed, size, flags...))
		})
	}
}

// newWorld returns a rig without machines.
func newWorld(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, World: virtual.NewWorld(seed), seeds: []string{"n0"}}
	r.net = memnet.New(r.World)
	r.net.Lose = func(from, to string) bool {
		return slices.ContainsFunc(r.nodes, func(n *machine) bool { return n.cut && (n.name == from || n.name == to) }) ||
			r.island[from] != r.island[to]
	}
	return r
}

// eachSeedWithFixedSeats is for scenes in which a voter of the metadata must fall behind, and not be replaced meanwhile.
func eachSeedWithFixedSeats(t *testing.T, size int, test func(*rig)) {
	eachSeed(t, size, test, func(c *Config) { c.AbsentAfter = time.Hour })
}

// withoutShelves is for tests of many single copies, as a cluster has whose queues are in use now and then.
func withoutShelves(c *Config) { c.BoardAfter = -1 }

func newRig(t *testing.T, seed uint64, size int, flags ...func(*Config)) *rig {
	r := newWorld(t, seed)
	r.flags = flags
	r.seeds = []string{"n0", "n1"}[:min(size, 2)]
	for i := range size {
		r.nodes = append(r.nodes, &machine{name: fmt.Sprint("n", i), disk: memdisk.New()})
		r.start(r.nodes[i])
	}
	call(r, r.nodes[0], func(done func(bool, error)) { r.nodes[0].Init(meta.User{Name: "admin"}, done) })
	r.await("all join", func() bool { return !slices.ContainsFunc(r.nodes, func(n *machine) bool { return !n.Joined() }) })
	r.converge(r.nodes[0])
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) start(nodes ...*machine) {
	for _, n := range nodes {
		n.loop, n.cut = r.NewLoop(), false
		n.port = r.net.Listen(n.loop, n.name)
		if n.anchor == nil {
			n.anchor = memnet.NewAnchor()
			n.anchor.Marks = nil
		}
		config := Config{
			Name: n.name, Rack: n.name, Addr: n.name, Seeds: r.seeds, RepairAfter: time.Hour, SegmentBytes: 64 << 10, Anchor: n.anchor,
			OnStart: func() { n.running, n.port.Receiver = true, n.Mesh }, OnFatal: r.must, Log: slog.New(slog.DiscardHandler),
		}
		for _, set := range r.flags {
			set(&config)
		}
		if n.flags != nil {
			n.flags(&config)
		}
		var err error
		n.Core, err = Open(n.clock(), n.disk, n.port, config)
		r.must(err)
		r.await("a start", func() bool { return n.running })
	}
}

// crash cuts the power.
func (r *rig) crash(nodes ...*machine) {
	for _, n := range nodes {
		n.running = false
		n.loop.Kill()
		n.port.Close()
		n.disk.Crash(r.Rand())
	}
}

// stop ends the processes in order. The machines keep no marks, so that is as a reboot.
func (r *rig) stop(nodes ...*machine) {
	for _, n := range nodes {
		n.running = false
		n.loop.Kill()
		n.port.Close()
		r.must(n.Close())
	}
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := r.Now() + 90*time.Second; !done(); r.RunFor(5 * time.Millisecond) {
		if r.Now() > deadline {
			r.Fatalf("still waiting for this: %s", what)
		}
	}
}

// call runs an operation on a node's loop, and waits for it to succeed.
func call[T any](r *rig, n *machine, start func(done func(T, error))) (result T) {
	r.Helper()
	answered := false
	var err error
	n.loop.Post(func() { start(func(v T, e error) { result, err, answered = v, e, true }) })
	r.await("an answer", func() bool { return answered })
	r.must(err)
	return result
}

func (r *rig) do(n *machine, cmd meta.Command) meta.Result {
	r.Helper()
	return call(r, n, func(done func(meta.Result, error)) { n.Feed.Do(cmd, done) })
}

func (r *rig) declare(n *machine, name string) *meta.Queue {
	r.Helper()
	return r.do(n, meta.DeclareQueue{VHost: "/", Name: name, Durable: true}).Queue
}

func (r *rig) drain(via *machine, nodes ...*machine) {
	r.Helper()
	var sel meta.Selection
	for _, n := range nodes {
		sel.Nodes = append(sel.Nodes, n.name)
	}
	r.do(via, meta.Drain{Selection: sel})
	r.converge(via)
}

func (r *rig) converge(n *machine) {
	r.Helper()
	for tries := 0; ; tries++ {
		r.RunFor(time.Second)
		if status := call(r, n, n.Feed.Status); status.Converged {
			return
		} else if tries > 90 {
			r.Fatalf("not converged: %v %v", status.Waiting, status.Blocked)
		}
	}
}

// holders splits the running nodes into those with a copy of a group, and the rest.
func (r *rig) holders(g ident.Group) (with, without []*machine) {
	for _, n := range r.nodes {
		if n.running && n.Raft.Has(g) {
			with = append(with, n)
		} else if n.running {
			without = append(without, n)
		}
	}
	return with, without
}

// client uses one queue through one node.
type client struct {
	terms  queue.Terms // of the messages that it sends
	r      *rig
	node   *machine
	queue  *session.Queue
	sent   int
	fates  map[uint64]error
	got    []session.Delivery
	bodies []string
}

func (r *rig) client(n *machine, q *meta.Queue) *client {
	return &client{r: r, node: n, queue: n.Sessions.Queue(q.Group, q.Desired), fates: map[uint64]error{}}
}

func (c *client) Confirm(tag uint64, err error) { c.fates[tag] = err }
func (c *client) Cancelled(err error)           { c.bodies = append(c.bodies, err.Error()) }

func (c *client) Deliver(d session.Delivery) {
	body := string(d.Payload)
	if d.Redelivered {
		body += "*"
	}
	c.got, c.bodies = append(c.got, d), append(c.bodies, body)
}

func (c *client) send(body string) (tag uint64) {
	c.sent++
	tag = uint64(c.sent)
	terms := c.terms
	c.node.loop.Post(func() { c.queue.Publish([]byte(body), len(body), terms, c, tag) })
	return tag
}

func (c *client) fate(tag uint64) error {
	c.r.Helper()
	c.r.await("a confirm", func() bool { _, ok := c.fates[tag]; return ok })
	return c.fates[tag]
}

func (c *client) publish(bodies ...string) {
	c.r.Helper()
	for _, body := range bodies {
		c.r.must(c.fate(c.send(body)))
	}
}

func (c *client) consume() {
	c.r.Helper()
	call(c.r, c.node, func(done func(bool, error)) {
		c.queue.Consume(session.ConsumeOptions{}, c, func(err error) { done(true, err) })
	})
}

// expect takes the deliveries since it was last called. A star is the flag.
func (c *client) expect(bodies ...string) {
	c.r.Helper()
	if c.r.RunFor(3 * time.Second); !slices.Equal(c.bodies, bodies) {
		c.r.Fatalf("the consumer got %q, want %q", c.bodies, bodies)
	}
	c.bodies = nil
}
