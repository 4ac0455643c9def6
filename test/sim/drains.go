package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	drainDiskBytes = 32 << 20
	// drainBacklogMax bounds all queues together, so that their copies fit any one disk.
	drainBacklogMax = 6 << 20
)

// Drains plays one random drain, which must finish if it is accepted. The seed chooses the
// queues' sizes, copies and inflow, how full the disks are, a limit on moves, and the faults
// that strike in mid-move. Unlike after a storm, the queues keep their backlogs and their
// traffic until the drain is done, since an empty queue is always easy to move.
func Drains(seed uint64, w io.Writer) Result { return newCluster(seed, w).runDrains(seed) }

// GrowingDrains is Drains on small disks, with publishers that begin to fill them once the drain is accepted.
func GrowingDrains(seed uint64, w io.Writer) Result { return newCluster(seed, w).playDrain(seed, true) }

func (c *cluster) runDrains(seed uint64) Result { return c.playDrain(seed, false) }

func (c *cluster) playDrain(seed uint64, grows bool) Result {
	var took time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		s.nodes, s.outageMax = pick(c, 4, 5, 6, 6, 7, 9), shortOutageMax
		if c.oneIn(2) || grows {
			s.diskBytes, s.config.SegmentBytes = []int64{drainDiskBytes}, c.smallSegmentBytes()
		}
		c.found(s)
		c.startStocks()
		c.crowdDisks()
		if limit := pick[int64](c, 0, 0, 64<<10, 256<<10); limit > 0 {
			c.order(meta.SetMoves{BytesPerSecond: &limit})
		}
		if leaving := c.requestDrain(); leaving != nil {
			if grows {
				c.growBacklogs()
			}
			c.disturbDrain()
			took = c.awaitDrain(leaving)
		}
		c.settle()
	})
	return Result{err, c.trace, c.counts, took}
}

// growBacklogs publishes to some queues, faster than they are consumed, until the heal.
func (c *cluster) growBacklogs() {
	for range pick(c, 1, 2, 4) {
		p := c.newPublisher(pick(c, c.queues...))
		p.gapMax, p.bodyBytesMax = pick(c, 30*time.Millisecond, 100*time.Millisecond), 16<<10
		p.start()
	}
}

// startStocks declares the queues, and returns once each has its backlog.
func (c *cluster) startStocks() {
	var stocks []*stock
	left := drainBacklogMax
	c.copiesAsked = map[string]int{}
	for i := range pick(c, 1, 2, 4, 8) {
		copies := pick(c, 1, 3, 3, 3, 5)
		if copies >= c.shape.nodes {
			copies = 3
		}
		q := c.declareNow(fmt.Sprint("q", i), amqp.Table{"x-quorum-initial-group-size": copies})
		c.copiesAsked[q.Name] = copies
		bytes, bodyBytesMax := min(left, pick(c, 0, 32<<10, 256<<10, 1<<20, 3<<20)), pick(c, 2<<10, 8<<10, 16<<10)
		left -= bytes
		stocks = append(stocks, c.newStock(q, 2*bytes/bodyBytesMax, bodyBytesMax))
	}
	c.await("the backlogs are confirmed", settleLimit, func() bool {
		return !slices.ContainsFunc(stocks, func(s *stock) bool { return s.confirmed() < s.depth })
	})
	for i, s := range stocks {
		// Only the first two are busy, to keep a seed quick.
		if gap := pick(c, 0, 10*time.Millisecond, 50*time.Millisecond, time.Second); gap == 0 {
			c.atHeal = append(c.atHeal, s.consumer(0).start)
		} else if i < 2 {
			s.consumer(gap).start()
		} else {
			s.consumer(time.Second).start()
		}
	}
	c.pass(c.between(0, 3*time.Second))
}

// stock is a publisher that keeps a queue at one depth, so the queue flows as fast as it is
// consumed. It cannot grow, and so a drain that fitted when it was accepted goes on fitting.
type stock struct {
	*publisher
	queue *queue
	depth int // in messages
	// taken counts the first messages, all of which are consumed or refused.
	taken int
}

func (c *cluster) newStock(q *queue, depth, bodyBytesMax int) *stock {
	s := &stock{publisher: c.newPublisher(q), queue: q, depth: max(depth, 4)}
	s.bodyBytesMax = bodyBytesMax
	c.tell("%s holds %d messages of up to %d bytes", q.Name, s.depth, bodyBytesMax)
	s.connect()
	s.replenish()
	return s
}

func (s *stock) replenish() {
	c, q := s.c, s.queue
	if c.healed {
		s.run()
		return
	}
	// A queue is consumed in order, so whatever precedes a consumed message is gone too.
	for id := s.taken; id < len(q.fates); id++ {
		if q.fates[id].acked {
			s.taken = id + 1
		}
	}
	for s.connection != nil && !s.connection.closed && s.unanswered < unansweredMax && s.held() < s.depth {
		s.publish()
	}
	c.After(c.between(10*time.Millisecond, 50*time.Millisecond), s.replenish)
}

// held counts the messages that the queue has, or that are on their way to it.
func (s *stock) held() int { return s.confirmed() + s.unanswered }

func (s *stock) confirmed() (count int) {
	for _, f := range s.queue.fates[s.taken:] {
		if f.saved {
			count++
		}
	}
	return count
}

// consumer takes a message about once in each gap.
func (s *stock) consumer(gap time.Duration) *consumer {
	o := s.c.newConsumer(s.queue)
	o.workMax, o.prefetch, o.gets, o.autoAck, o.throttles = 2*gap, 50, false, false, false
	s.c.tell("%s flows at one message in %v", s.queue.Name, gap)
	return o
}

// crowdDisks has other files bring each disk that has a size to some fullness, short of its alarm.
func (c *cluster) crowdDisks() {
	if len(c.shape.diskBytes) == 0 {
		return
	}
	least := pick(c, 40, 70, 80, 85)
	for _, n := range c.machines() {
		percent := least + c.rand.IntN(91-least)
		free, total, _ := n.disk.Space()
		if extra := free - total*int64(100-percent)/100; extra > 0 {
			c.tell("the disk of %s is %d%% full", n.name, percent)
			c.addOtherFile(n.disk, "other", extra)
		}
	}
	c.pass(c.between(2*time.Second, 6*time.Second)) // The nodes measure their disks, and report.
}

// requestDrain tries a few selections as `drover drain` would, and returns the first that is accepted, or nil.
func (c *cluster) requestDrain() []*node {
	for range 3 {
		nodes := pick(c, c.oneNode, c.oneNode, c.oneRack, func() []*node { return slices.Compact(append(c.oneNode(), c.oneNode()...)) })()
		drain := meta.Drain{Selection: named(nodes...), AllowSharedRacks: !c.oneIn(3)}
		if err := c.tryDrain(drain); err != nil {
			c.tell("OPERATOR: the drain of %s is refused: %v", namesOf(nodes), err)
			c.counts["drains refused"]++
			continue
		}
		c.tell("OPERATOR: the drain of %s is accepted", namesOf(nodes))
		c.counts["drains accepted"]++
		return nodes
	}
	return nil
}

func (c *cluster) tryDrain(drain meta.Drain) (refusal error) {
	n, answered := c.any(c.serving), false
	n.loop.Post(func() {
		n.Feed.PreviewDrain(drain, func(p *meta.Preview, err error) {
			if err != nil {
				refusal, answered = err, true
			} else if err := p.Refusal(drain.AllowSharedRacks); err != nil {
				refusal, answered = err, true
			} else {
				c.tell("OPERATOR reads: %+v", *p)
				n.Feed.Do(drain, func(_ meta.Result, err error) { refusal, answered = err, true })
			}
		})
	})
	c.await("the drain is answered", time.Minute, func() bool { return answered })
	return refusal
}

// drainFaults all pass, and take no machine away for good: a drain may rightly wait for one.
var drainFaults = []string{
	"kill", "kill the metadata leader", "kill a copy that is moving", "power loss", "power loss of a rack", "power loss of all",
	"crash in a write", "crash in a cold write", "crash in a move", "orderly restart", "pause",
	"isolate a node", "isolate a copy that is moving", "partial partition", "lose frames", "delay frames",
	"stalled disk", "slow disk", "full disk", "empty disk", "old disk", "damaged files", "failing reads", "failing writes",
	"hung disk", "disk that stalls now and then", "stuttering process", "slow reads", "slow shared storage",
}

// disturbDrain lets a few faults strike while copies move, and returns when they have ended.
func (c *cluster) disturbDrain() {
	for range pick(c, 0, 1, 2, 4, 8) {
		c.pass(c.between(0, pick(c, 100*time.Millisecond, time.Second, 3*time.Second)))
		name := pick(c, drainFaults...)
		f := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
		c.tell("FAULT: %s", f.name)
		if moving := c.mover() != nil; f.strike(c) && moving {
			c.counts["faults in mid-move"]++
		}
	}
	c.pass(max(0, c.lastMend-c.Now()))
}

// awaitDrain returns how long the drain takes from now. The operator does what status asks meanwhile.
func (c *cluster) awaitDrain(leaving []*node) time.Duration {
	start := c.Now()
	c.lookAfter()
	draining := func(n *node) bool {
		m, _ := c.record(n)
		return m.State != meta.Drained
	}
	if !c.within(settleLimit, func() bool { return !slices.ContainsFunc(leaving, draining) }) {
		var blocked []string
		if status := c.status(); status != nil {
			for _, b := range status.Blocked {
				blocked = append(blocked, b.Queue+": "+b.Reason)
			}
		}
		full := c.where(func(n *node) bool { return n.running() && n.DiskFull() })
		c.failf("the drain of %s was accepted, and has not finished: full are %s, and blocked %q", namesOf(leaving), namesOf(full), blocked)
		panic(errAborted)
	}
	return c.Now() - start
}
