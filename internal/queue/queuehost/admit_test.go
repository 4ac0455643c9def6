package queuehost

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// waiter is a publisher that follows holds.
type waiter struct {
	publisher
	held      int
	abandoned bool
	yields    bool
}

func (w *waiter) Yields(uint64) bool { return w.yields }

func (w *waiter) Abandoned() bool { return w.abandoned }

func (w *waiter) Held(reason string) {
	if reason != "" {
		w.held++
	} else {
		w.held--
	}
}

func (w *waiter) send(n *node, count int) {
	for range count {
		n.queue.Publish(fmt.Appendf(nil, "%08d", w.sent), 8, queue.Terms{}, w, uint64(w.sent))
		w.sent++
	}
}

func TestWithoutRoomPublishesWaitAndAcksAndPurgesGoPast(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
	gateway := w.nodes[3]
	p.send(gateway, 3)
	w.await("confirms", time.Second, p.answered)

	w.noRoom = true
	p.send(gateway, 2)
	c := gateway.consume(session.ConsumeOptions{Prefetch: 1}, false)
	w.await("a delivery", time.Second, c.has(1))
	c.got[0].Passed()
	c.got[0].Settle(queue.Ack)
	w.await("the delivery that the ack makes room for", time.Second, c.has(2))
	purged := -1
	gateway.queue.Purge(always, func(dropped int, _ error) { purged = dropped })
	w.await("the purge", time.Second, func() bool { return purged == 1 })

	p.send(gateway, 2)
	entries := len(w.log)
	w.RunFor(5 * time.Minute)
	if len(p.answers) != 3 || p.held != 4 || len(w.log) > entries+2 {
		t.Fatalf("after five minutes there are %d answers, %d publishes held and %d more entries", len(p.answers), p.held, len(w.log)-entries)
	}

	w.elect(w.nodes[1])
	w.noRoom = false
	w.await("the confirms", 2*time.Second, p.answered)
	rest := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.RunFor(time.Second)
	if errors.Join(p.answers...) != nil || p.held != 0 || rest.String() != "[3 4 5 6]" {
		t.Errorf("answers %v, %d still held, delivered %v", p.answers, p.held, rest)
	}
}

func TestHeldPublishesFailWhenNothingIsLeftToWaitFor(t *testing.T) {
	for name, c := range map[string]struct {
		event func(*world, *waiter)
		want  error
	}{
		"the client has gone":         {func(_ *world, p *waiter) { p.abandoned = true }, session.ErrNoRoom},
		"the gateway takes them back": {func(_ *world, p *waiter) { p.yields = true }, session.ErrRejected},
		"the queue has no leader":     {func(w *world, _ *waiter) { w.elect(nil) }, session.ErrUnavailable},
		"the queue has been ended":    {func(w *world, _ *waiter) { w.nodes[4].queue.Seal(session.SealOptions{}, always, func(int, error) {}) }, session.ErrGone},
	} {
		w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
		w.noRoom = true
		p.send(w.nodes[3], 2)
		w.RunFor(time.Minute)
		c.event(w, p)
		w.await("the answers when "+name, 35*time.Second, p.answered)
		if !slices.Equal(p.answers, []error{c.want, c.want}) || p.held != 0 || w.stats().Published != 0 {
			t.Errorf("when %s: answers %v, %d still held, %+v", name, p.answers, p.held, w.stats())
		}
	}
}

// TestOrderUnderFaultsAsRoomComesAndGoes is TestOrderUnderFaults on disks that are full half of the time.
func TestOrderUnderFaultsAsRoomComesAndGoes(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			var flip func()
			flip = func() {
				c.noRoom = !c.noRoom
				c.After(min(c.faultLength(), 300*ms), flip)
			}
			flip()
			c.run()
		})
	}
}

func TestABatchThatOutgrowsTheWindowIsTakenInParts(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
	w.windowBytes = 10 * 9
	p.send(w.nodes[3], 35)
	w.await("some confirms", time.Second, func() bool { return len(p.answers) > 0 })
	if len(p.answers) != 10 {
		t.Fatalf("%d messages were taken at once", len(p.answers))
	}
	w.await("the other confirms", time.Second, p.answered)
}

// A session can miss the news that its leader is down, since a late update makes it follow that node again.
func TestHeldPublishesFindTheNextLeaderWhenTheirsFallsSilent(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
	w.noRoom = true
	p.send(w.nodes[3], 2)
	w.RunFor(time.Minute)
	w.leader.mesh.Handle(peer.ToQueue, func(ident.Node, []byte) {})
	w.leader.machine = nil // It never hears that it is deposed, and so tells nobody.
	w.lossRate = 1         // The new leader's greeting is lost.
	w.elect(w.nodes[1])
	w.RunFor(20 * ms)
	w.noRoom, w.lossRate = false, 0
	w.await("the confirms", 3*time.Second, p.answered)
	if err := errors.Join(p.answers...); err != nil {
		t.Fatal(err)
	}
}

func TestAQueueWhosePrioritiesCrowdMemoryHoldsItsPublishesUntilItIsEmpty(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{Order: queue.Order{MaxPriority: 255}}), new(waiter)
	for _, n := range w.nodes {
		n.host.options.FurtherBytesMax = 10 << 10
	}
	for priority := range uint8(100) {
		w.nodes[3].queue.Publish([]byte("00000000"), 8, queue.Terms{MessagePriority: queue.Priority{Set: true, Value: priority}}, p, uint64(p.sent))
		p.sent++
		w.RunFor(100 * time.Millisecond)
	}
	if len(p.answers) > 30 || p.held != 100-len(p.answers) {
		t.Fatalf("%d publishes were answered, and %d are held", len(p.answers), p.held)
	}

	// The lines alone now pass the bound, and yet the rest get in.
	c := w.nodes[4].consume(session.ConsumeOptions{}, true)
	w.await("all deliveries", time.Minute, c.has(100))
	w.await("all confirms", time.Second, p.answered)
	if err := errors.Join(p.answers...); err != nil {
		t.Error(err)
	}
}

func TestHeldPublishesUseRoomThatComesBetweenTwoPolls(t *testing.T) {
	for _, after := range []time.Duration{0, 170 * ms, 340 * ms} {
		w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
		w.noRoom = true
		p.send(w.nodes[3], 2)
		w.RunFor(10*time.Second + after)
		w.noRoom = false
		w.await("the confirms", 150*ms, p.answered)
	}
}
