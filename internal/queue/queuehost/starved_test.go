package queuehost

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// TestNoConsumerStallsOnceStarvationEnds starves every node of time and memory, beside elections, cuts and lost frames.
// Afterwards the backlog must flow at once, and to every consumer: none may have lost its credit or its subscription.
func TestNoConsumerStallsOnceStarvationEnds(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStarvation(t, seed)
			for range 40 {
				s.step()
			}
			s.end()
			s.expectFlow()
		})
	}
}

type starvation struct {
	*world
	publisher
	readers []*slowReader
	over    bool
	// delayedUntil is when the last of its delays ends.
	delayedUntil time.Duration
}

func newStarvation(t *testing.T, seed uint64) *starvation {
	s := &starvation{world: newWorld(t, seed, queue.Settings{})}
	for _, n := range s.nodes {
		n.client = session.NewClient(n.loop, n.mesh, n, session.Limits{SendingBytes: 64 << 10, ReceivingBytes: 256 << 10})
		n.host.reads = newReadAccount(256 << 10)
		n.host.assigned += int(seed/2%2) * assignedMax
		n.queue = n.client.Queue(group, s.members()).Pinging(func(answered func()) { n.loop.After(s.delay(), answered) })
		s.starve(n)
	}
	for range 1 + s.Rand().IntN(4) {
		s.connect()
	}
	return s
}

// delay is how long something takes on a starved machine.
func (s *starvation) delay() time.Duration {
	if s.over {
		return ms
	}
	usual := []time.Duration{ms, ms, 30 * ms, 30 * ms, 300 * ms, 3 * time.Second}[s.Rand().IntN(6)]
	d := time.Duration(s.Rand().ExpFloat64() * float64(usual))
	s.delayedUntil = max(s.delayedUntil, s.Now()+d)
	return d
}

func (s *starvation) starve(n *node) {
	n.loop.WorkDelay = s.delay
	n.loop.Pause()
	s.After(s.delay(), func() {
		n.loop.Resume()
		if !s.over {
			s.After(s.delay(), func() { s.starve(n) })
		}
	})
}

func (s *starvation) anyNode() *node { return s.nodes[s.Rand().IntN(len(s.nodes))] }

func (s *starvation) step() {
	switch random := s.Rand(); random.IntN(10) {
	case 0:
		s.elect(s.nodes[random.IntN(3)])
	case 1:
		s.cut[s.anyNode().addr] = true
	case 2, 3:
		clear(s.cut)
		s.lossRate = float64(random.IntN(2)) / 10
	case 4:
		i := random.IntN(len(s.readers))
		s.readers[i].Release(queue.Requeue)
		s.readers = slices.Delete(s.readers, i, i+1)
		s.connect()
	default:
		s.send(s.anyNode(), random.IntN(100), []int{0, 1 << 10, 40 << 10}[random.IntN(3)])
	}
	s.RunFor(3 * s.delay())
}

func (s *starvation) end() {
	s.over, s.lossRate = true, 0
	clear(s.cut)
	for _, n := range s.nodes {
		n.loop.Resume()
	}
	s.RunFor(max(s.delayedUntil-s.Now(), 0) + 20*time.Second) // Leases and pauses that have grown end by then.
}

func (s *starvation) expectFlow() {
	s.await("the backlog", 5*time.Second, func() bool { return s.answered() && s.stats().Bytes == 0 })
	for _, r := range s.readers {
		r.count = 0
	}
	for range 3 * len(s.readers) {
		s.send(s.nodes[5], 1, 0)
		s.RunFor(100 * ms)
	}
	for _, r := range s.readers {
		if r.count == 0 {
			s.t.Errorf("the consumer on %s gets nothing", r.node.addr)
		}
	}
}

// slowReader takes its time to write and to settle, but keeps the order of its writes.
type slowReader struct {
	*session.Consumer
	scene     *starvation
	node      *node
	unwritten []session.Delivery
	count     int
}

func (s *starvation) connect() {
	r := &slowReader{scene: s, node: s.anyNode()}
	s.readers = append(s.readers, r)
	r.subscribe()
}

func (r *slowReader) subscribe() {
	random := r.scene.Rand()
	options := session.ConsumeOptions{Prefetch: []int{0, 1, 5, 100}[random.IntN(4)], AutoAck: random.IntN(5) == 0}
	r.Consumer = r.node.queue.Consume(options, r, func(err error) {
		if err != nil && slices.Contains(r.scene.readers, r) {
			r.subscribe()
		}
	})
}

func (r *slowReader) Cancelled(err error) { r.scene.t.Fatalf("the consumer ended: %v", err) }

func (r *slowReader) Deliver(d session.Delivery) {
	r.count++
	if r.unwritten = append(r.unwritten, d); len(r.unwritten) == 1 {
		r.node.loop.After(r.scene.delay(), r.write)
	}
}

func (r *slowReader) write() {
	for _, d := range r.unwritten {
		d.Passed()
		outcome := queue.Ack
		if r.scene.Rand().IntN(20) == 0 && !r.scene.over {
			outcome = queue.Requeue
		}
		r.node.loop.After(r.scene.delay(), func() { d.Settle(outcome) })
	}
	r.unwritten = nil
}
