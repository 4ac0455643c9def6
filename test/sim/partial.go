package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/lab/history"
)

// servedWithin bounds every wait of a client during a partial partition.
const servedWithin = 2 * time.Second

// partialCuts each break some links, and return how to mend them. The storm draws
// from them too, among other faults; Partial uses them alone, and times the clients.
var partialCuts = []struct {
	name string
	cut  func(c *cluster, nodes []*node) (mend func())
}{
	{"one link", func(c *cluster, nodes []*node) func() { return c.eitherWay(nodes[:1], nodes[1:2]) }},
	{"the link to the metadata leader", func(c *cluster, nodes []*node) func() { return c.eitherWay(nodes[:1], c.metadataLeader()) }},
	{"one node from several", func(c *cluster, nodes []*node) func() {
		return c.eitherWay(nodes[:1], nodes[2:2+c.rand.IntN(len(nodes)-1)])
	}},
	{"one node from all but one", func(c *cluster, nodes []*node) func() { return c.eitherWay(nodes[:1], nodes[2:]) }},
	{"the metadata leader from several", func(c *cluster, nodes []*node) func() {
		return c.eitherWay(c.metadataLeader(), nodes[:len(nodes)/2])
	}},
	{"two sides and a bridge", func(c *cluster, nodes []*node) func() {
		half := 1 + len(nodes)/2
		return c.eitherWay(nodes[1:half], nodes[half:])
	}},
	{"all but a hub", func(c *cluster, nodes []*node) func() { return c.cut(nodes[1:], nodes[1:]) }},
	{"scattered one-way links", (*cluster).cutScattered},
}

func (c *cluster) eitherWay(a, b []*node) (mend func()) {
	if c.oneIn(2) {
		a, b = b, a
	}
	return pick(c, c.cut, c.sever, c.sever)(a, b)
}

func (c *cluster) cutScattered(nodes []*node) (mend func()) {
	var mends []func()
	for _, from := range nodes {
		to := slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return !c.oneIn(4) })
		mends = append(mends, c.cut([]*node{from}, to))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// cutPartly makes one of partialCuts among the nodes that run, and returns those in
// the order that the cut took them in.
func (c *cluster) cutPartly() (nodes []*node, mend func()) {
	nodes = c.where((*node).running)
	if len(nodes) < 3 {
		return nil, func() {}
	}
	c.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	kind := pick(c, partialCuts...)
	c.tell("partial cut: %s", kind.name)
	return nodes, kind.cut(c, nodes)
}

func (c *cluster) partialPartition() bool {
	nodes, mend := c.cutPartly()
	c.mendLater(mend)
	return nodes != nil
}

// connected reports whether each of the nodes reaches every other, directly or through one of them.
func (c *cluster) connected(nodes []*node) bool {
	direct := func(a, b *node) bool { return a == b || c.cuts[[2]string{a.addr, b.addr}] == 0 }
	for _, a := range nodes {
		for _, b := range nodes {
			if !slices.ContainsFunc(nodes, func(via *node) bool { return direct(a, via) && direct(via, b) }) {
				return false
			}
		}
	}
	return true
}

// Partial plays a seed in which links break, but never so many that two nodes are
// parted. Through any node, every publish must be confirmed and delivered, and every
// change to the metadata made, within servedWithin.
func Partial(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	var settling time.Duration
	err := c.play(func() {
		c.found(shape{
			nodes: pick(c, 3, 4, 5, 6, 7, 9, 12, 20), racks: pick(c, 1, 3, 6),
			netDelay: pick(c, 100*time.Microsecond, 3*time.Millisecond), diskDelay: time.Millisecond,
			config: core.Config{RepairAfter: pick(c, 5*time.Second, time.Minute), SegmentBytes: 64 << 10},
		})
		var queues []*queue
		for i := range 1 + c.rand.IntN(4) {
			queues = append(queues, c.declareNow(fmt.Sprint("q", i), nil))
		}
		c.awaitRest(time.Minute)
		for _, q := range queues {
			o := c.newConsumer(q)
			o.workMax, o.gets = time.Millisecond, false
			o.start()
		}
		if len(c.nodes) >= 5 && c.oneIn(3) {
			c.kill(pick(c, c.voters(ident.MetaGroup)...))
			c.pass(3 * time.Second)
		}
		for range 3 {
			c.partialEpisode(queues)
		}
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

func (c *cluster) partialEpisode(queues []*queue) {
	nodes, mend := c.cutPartly()
	if !c.connected(nodes) {
		mend()
		return
	}
	c.counts["partial partitions"]++
	if len(nodes) == len(c.nodes) && c.oneIn(3) {
		c.restartBehindTheCut(nodes[0])
	}
	// The longest outlasts every timeout: the grace period, a session's idleness, a route's memory.
	c.expectServed(queues, nodes, pick(c, time.Second, 4*time.Second, 4*time.Second, 75*time.Second))
	mend()
	c.expectServed(queues, nodes, c.between(0, 4*time.Second))
}

func (c *cluster) restartBehindTheCut(n *node) {
	c.pass(c.between(0, 3*time.Second))
	c.tell("%s restarts", n.name)
	c.kill(n)
	c.start(n)
	c.await(n.name+" joins", servedWithin, func() bool { return n.running() && n.Joined() })
}

// expectServed publishes now and then for a while, each time through a new connection.
func (c *cluster) expectServed(queues []*queue, nodes []*node, length time.Duration) {
	for end := c.Now() + length; c.Now() < end; c.pass(c.between(0, length/20+time.Millisecond)) {
		c.timePublish(pick(c, queues...), pick(c, nodes...))
		if c.oneIn(8) {
			c.timeCommand(pick(c, nodes...))
		}
	}
	c.pass(servedWithin)
}

func (c *cluster) timePublish(q *queue, through *node) {
	p := &publisher{c: c, key: q.Name, queues: []*queue{q}, stopped: true, suits: func(n *node) bool { return n == through }}
	c.publishers = append(c.publishers, p)
	p.connect()
	if p.connection == nil {
		c.failf("%s takes no clients", through.name)
		return
	}
	id := len(q.Publishes)
	p.publish()
	c.After(servedWithin, func() {
		if outcome := q.Publishes[id].Outcome; outcome != history.Confirmed {
			c.failf("%s: message %d through %s is not confirmed after %v", q.Name, id, through.name, servedWithin)
		}
		if !slices.ContainsFunc(q.Deliveries, func(d history.Delivery) bool { return int(d.Message) == id }) {
			c.failf("%s: message %d is not delivered after %v", q.Name, id, servedWithin)
		}
		if p.connection != nil {
			p.connection.abandon()
		}
	})
}

func (c *cluster) timeCommand(through *node) {
	made := false
	through.loop.Post(func() {
		through.Feed.Do(meta.PutVHost{Name: "partial"}, func(_ meta.Result, err error) { made = err == nil })
	})
	c.After(servedWithin, func() {
		if !made {
			c.failf("a command through %s is not carried out after %v", through.name, servedWithin)
		}
	})
}
