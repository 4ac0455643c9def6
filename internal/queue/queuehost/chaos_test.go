package queuehost

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

var seeds = flag.Uint64("seeds", 20, "how many seeds TestOrderUnderFaults runs")

// TestOrderUnderFaults checks promise 2 from the clients' side. Two publishers
// and one consumer, which reconnects at once when its gateway dies, work through
// elections, lost frames, cuts, pauses and crashes.
func TestOrderUnderFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

func TestChaosReplays(t *testing.T) {
	if a, b := runChaos(t, 1), runChaos(t, 1); !slices.EqualFunc(a.log, b.log, slices.Equal) {
		t.Fatal("one seed gave two logs")
	}
}

type chaos struct {
	*world
	// gentle runs have only elections and lost frames, so nothing may repeat.
	gentle   bool
	messages []record
	byNode   [2][]int // the messages of each publisher
	clock    int      // orders sends and confirms

	reader *reader
	// newest is the latest send among the messages delivered so far.
	newest    int
	unread    [2]int // for each publisher, how many it has had delivered
	delivered int
}

type record struct {
	publisher           int
	sentAt, confirmedAt int
	deliveries          int
}

func runChaos(t *testing.T, seed uint64) *chaos {
	return newChaos(t, seed).run()
}

func newChaos(t *testing.T, seed uint64) *chaos {
	return &chaos{world: newWorld(t, seed, queue.Settings{}), gentle: seed%4 == 0}
}

func (c *chaos) run() *chaos {
	c.connect(c.nodes[3])
	for range 25 {
		heal := c.fault()
		for end := c.Now() + c.faultLength(); c.Now() < end; {
			c.publish(c.Rand().IntN(2))
			c.RunFor(time.Duration(c.Rand().ExpFloat64() * float64(15*ms)))
		}
		heal()
		c.await("confirms", 5*time.Second, func() bool { return c.clock == 2*len(c.messages) })
	}
	c.await("every delivery and ack", 20*time.Second, func() bool { return c.delivered == len(c.messages) && c.stats() == c.drained() })
	c.RunFor(5 * time.Second)
	if c.leader.machine.leader.timer.Pending() || c.reader.node.client.Stats().Unanswered != 0 {
		c.t.Error("something is still going on")
	}
	return c
}

func (c *chaos) drained() queue.Stats {
	now, count := c.stats(), uint64(len(c.messages))
	extra := queue.ExtraStats{Acks: count, Redeliveries: now.Extra.Redeliveries}
	return queue.Stats{Consumers: 1, Published: count, Delivered: now.Delivered, Extra: extra}
}

func (c *chaos) faultLength() time.Duration {
	return []time.Duration{ms, 5 * ms, 50 * ms, 300 * ms, 2 * time.Second, 7 * time.Second}[c.Rand().IntN(6)]
}

// fault starts a fault, and returns what ends it.
func (c *chaos) fault() (heal func()) {
	kinds := 8
	if c.gentle {
		kinds = 3
	}
	elect := func() { c.elect(c.nodes[c.Rand().IntN(3)]) }
	gateway, other := c.reader.node, c.nodes[3]
	if gateway == other {
		other = c.nodes[4]
	}
	switch c.Rand().IntN(kinds) {
	case 0:
		elect()
		return elect
	case 1:
		c.elect(nil)
		return elect
	case 2:
		c.lossRate = 0.1
		elect()
		return func() { c.lossRate = 0 }
	case 3:
		c.cut[gateway.addr] = true
		return func() { elect(); clear(c.cut) }
	case 4:
		gateway.loop.Pause()
		return gateway.loop.Resume
	case 5:
		gateway.kill()
		c.connect(other)
		return gateway.restart
	case 6:
		c.reader.Release(queue.Requeue)
		c.connect(other)
		return elect
	}
	victim := c.nodes[1+c.Rand().IntN(2)] // Node 0 has a publisher.
	victim.kill()
	c.elect(c.nodes[0])
	return func() { victim.restart(); elect() }
}

func (c *chaos) publish(publisher int) {
	id := len(c.messages)
	c.clock++
	c.messages = append(c.messages, record{publisher: publisher, sentAt: c.clock})
	c.byNode[publisher] = append(c.byNode[publisher], id)
	c.nodes[5*publisher].queue.Publish(fmt.Appendf(nil, "%08d", id), 8, queue.Terms{}, c, uint64(id))
}

func (c *chaos) Confirm(id uint64, err error) {
	if err != nil || c.messages[id].confirmedAt != 0 {
		c.t.Fatalf("message %d got %v, after %+v", id, err, c.messages[id])
	}
	c.clock++
	c.messages[id].confirmedAt = c.clock
}

// reader is one connection of the consuming client.
type reader struct {
	*session.Consumer
	chaos *chaos
	node  *node
}

func (c *chaos) connect(n *node) {
	r := &reader{chaos: c, node: n}
	c.reader = r
	r.Consumer = n.queue.Consume(session.ConsumeOptions{Prefetch: []int{0, 1, 5, 100}[c.Rand().IntN(4)]}, r, func(err error) {
		if err != nil {
			r.Cancelled(err)
		}
	})
}

func (r *reader) Cancelled(err error) { r.chaos.t.Fatalf("the consumer ended: %v", err) }

func (r *reader) Deliver(d session.Delivery) {
	if r != r.chaos.reader {
		r.chaos.t.Fatal("a released consumer got a message")
	}
	r.chaos.check(idOf(d.Payload), d.Redelivered)
	d.Passed()
	r.node.loop.After(time.Duration(r.chaos.Rand().IntN(3))*ms, func() { d.Settle(queue.Ack) })
}

func (c *chaos) check(id int, flagged bool) {
	m := &c.messages[id]
	switch m.deliveries++; {
	case c.gentle && flagged:
		c.t.Fatalf("message %d is flagged, though no gateway failed", id)
	case m.deliveries > 1 && !flagged:
		c.t.Fatalf("message %d came again without a flag", id)
	case m.deliveries > 1:
		return
	}
	if next := c.byNode[m.publisher][c.unread[m.publisher]]; next != id {
		c.t.Fatalf("message %d overtook %d, of the same publisher", id, next)
	}
	if m.confirmedAt != 0 && m.confirmedAt < c.newest {
		c.t.Fatalf("message %d came after one that was sent after its confirm", id)
	}
	c.newest = max(c.newest, m.sentAt)
	c.unread[m.publisher]++
	c.delivered++
}

// BenchmarkOneQueue costs a message's whole way, without Raft, disks or sockets.
func BenchmarkOneQueue(b *testing.B) {
	w := newWorld(b, 1, queue.Settings{})
	c := w.nodes[3].consume(session.ConsumeOptions{Prefetch: 1000}, true)
	p, payload := new(publisher), make([]byte, 1024)
	b.ReportAllocs()
	for b.Loop() {
		w.nodes[4].queue.Publish(payload, len(payload), queue.Terms{}, p, 0)
		if p.sent++; p.sent%200 == 0 {
			w.await("delivery", time.Second, c.has(200))
			c.got, p.answers = c.got[:0], p.answers[:0]
			clear(w.log[max(len(w.log)-20, 0):max(len(w.log)-10, 0)])
		}
	}
}
