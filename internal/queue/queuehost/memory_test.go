package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

const waitingBound = 64 << 10

var anHour = queue.Retry{Type: queue.RetryAll, MinMillis: 3_600_000, MaxMillis: 3_600_000}

// shortOfMemory returns a world with a backlog on disk, whose messages have some keys in turn.
func shortOfMemory(t *testing.T, s queue.Settings, keys, messages int) (*world, *waiter) {
	w, p := emptyWorld(t, 1, s), new(waiter)
	for _, n := range w.nodes {
		n.host.options.WaitingBytesMax, n.host.options.Version = waitingBound, func() version.Number { return version.OldestServed }
	}
	w.found()
	for p.sent < messages {
		for range 100 {
			w.publishKeyed(p, p.sent%keys, queue.Terms{})
		}
		w.await("confirms", time.Second, p.answered)
	}
	w.RunFor(time.Second)
	return w, p
}

func (w *world) publishKeyed(p *waiter, key int, terms queue.Terms) {
	w.nodes[3].queue.Publish(amqp.NewMessage("", fmt.Sprint(key), nil, fmt.Appendf(nil, "%08d", p.sent)), 8, terms, p, uint64(p.sent))
	p.sent++
}

func numberOf(d session.Delivery) int { return idOf(amqp.Message(d.Payload).Body()) }

// hold has a consumer take some messages, and settle none.
func (w *world) hold(count int) *consumer {
	c := w.nodes[4].consume(session.ConsumeOptions{Prefetch: count}, false)
	w.await("deliveries", 5*time.Second, c.has(count))
	return c
}

func (w *world) requireWaitingBelow(bytes int64) {
	w.t.Helper()
	for i, n := range w.nodes[:3] {
		if n.catchUp(); n.host.memory.waiting.bytes >= bytes {
			w.t.Fatalf("node %d keeps %d bytes for waiting messages", i, n.host.memory.waiting.bytes)
		}
	}
}

func TestAKeyedBacklogThatHasSpentItsMemoryServesGetsPublishesAndPurges(t *testing.T) {
	s := queue.Settings{MessageTTLMillis: queue.LimitOf(86_400_000), DeadLetter: true, Work: queue.WorkOf(queue.WorkRules{KeyIsRoutingKey: true})}
	w, p := shortOfMemory(t, s, 1000, 80_000)
	c := w.hold(1000)
	w.RunFor(3 * time.Second)
	if w.requireWaitingBelow(8 * waitingBound); w.leader.host.HeldUp() != 1 {
		t.Error("the host does not say that keys are held up")
	}
	answers := 0
	w.nodes[5].queue.Get(true, func(d *session.Delivery, _ int, err error) {
		if answers++; d != nil || err != nil {
			t.Errorf("a get gave %v, %v", d, err)
		}
	})
	w.publishKeyed(p, 0, queue.Terms{})
	w.await("the get and the confirm", time.Second, func() bool { return answers == 1 && p.answered() })
	w.nodes[5].queue.Purge(always, func(dropped int, err error) {
		if answers++; dropped != 79_001 || err != nil {
			t.Errorf("the purge gave %d, %v", dropped, err)
		}
	})
	w.await("the purge", time.Second, func() bool { return answers == 2 })
	if w.leader.host.HeldUp() != 0 {
		t.Error("the host still says that keys are held up")
	}
	for _, d := range c.got {
		d.Passed()
		d.Settle(queue.Ack)
	}
	w.RunFor(time.Second)
	w.requireWaitingBelow(1)
}

func TestWorkersEmptyAConfinedBacklogInOrderThroughElections(t *testing.T) {
	const keys, messages = 200, 10_000
	w, _ := shortOfMemory(t, queue.Settings{Work: queue.WorkOf(queue.WorkRules{KeyIsRoutingKey: true})}, keys, messages)
	c := w.hold(keys)
	w.RunFor(time.Second)
	w.requireWaitingBelow(8 * waitingBound)
	c.eager = true
	for _, d := range c.got {
		d.Passed()
		d.Settle(queue.Ack)
	}
	for got := 1000; got <= messages; got += 1000 {
		w.await("more deliveries", 5*time.Second, c.has(got))
		w.requireWaitingBelow(8 * waitingBound)
		w.elect(w.nodes[w.Rand().IntN(3)])
	}
	turns := map[int]int{}
	for _, d := range c.got {
		n := numberOf(d)
		if turns[n%keys]++; turns[n%keys] != n/keys+1 {
			t.Fatalf("message %d is out of turn", n)
		}
	}
}

func TestAQueueIsConfinedBeforeItsFirstConsumerAndUntilOthersFreeMemory(t *testing.T) {
	w, _ := shortOfMemory(t, queue.Settings{Work: queue.WorkOf(queue.WorkRules{KeyIsRoutingKey: true})}, 10, 200)
	var others part
	w.leader.host.memory.waiting.set(&others, 2*waitingBound, w.leader.machine.vhost)
	w.hold(10)
	if w.RunFor(10 * time.Second); w.stats().Extra.Parked != leastAllowance {
		t.Errorf("while memory is short, the queue has %+v", w.stats())
	}
	w.leader.host.memory.waiting.set(&others, 0, nil)
	w.await("the rest", 2*time.Second, func() bool { return w.stats().Extra.Parked == 190 })
}

func TestMessagesThatWereGivenBackLeaveMemoryAndKeepTheirOrder(t *testing.T) {
	const messages = 12_000
	w, _ := shortOfMemory(t, queue.Settings{}, 1, messages)
	for _, count := range []int{10_000, 6000, 8000} {
		c := w.hold(count)
		c.Cancel(nil)
		for _, d := range c.got {
			d.Passed()
			d.Settle(queue.Requeue)
		}
		w.RunFor(time.Second)
		w.requireWaitingBelow(4 * waitingBound) // Each line keeps a page or two at hand.
		if bytes, _ := w.leader.machine.Snapshot(); bytes > 40<<10 {
			t.Fatalf("after %d messages came back, a snapshot takes %d bytes", count, bytes)
		}
		w.elect(w.nodes[w.Rand().IntN(3)])
	}
	c := w.nodes[5].consume(session.ConsumeOptions{Prefetch: 300}, true)
	w.await("the backlog", 10*time.Second, c.has(messages))
	for i, d := range c.got {
		if attempts := min(max(5-i/2000, 0), 3); numberOf(d) != i || d.Attempts != attempts || d.Redelivered != (attempts > 0) {
			t.Fatalf("delivery %d is message %d, after %d attempts", i, numberOf(d), d.Attempts)
		}
	}
}

func TestALeaderDropsTheOldestOfThePausedMessagesOnDisk(t *testing.T) {
	const messages = 3000
	w, p := shortOfMemory(t, queue.Settings{MaxLength: queue.LimitOf(messages), Work: queue.WorkOf(queue.WorkRules{Retry: anHour})}, 1, messages)
	c := w.hold(messages)
	c.Cancel(nil)
	for _, i := range w.Rand().Perm(messages) {
		c.got[i].Passed()
		c.got[i].Settle(queue.Requeue)
	}
	w.RunFor(time.Second)
	for range 500 {
		w.publishKeyed(p, 0, queue.Terms{})
	}
	w.RunFor(100 * time.Millisecond)
	w.elect(w.nodes[1])
	w.await("the drops", 30*time.Second, func() bool { return p.answered() && w.stats().Ready == messages })
	for _, n := range w.nodes[:3] {
		n.host.Configure(group, 2, queue.Since{}.After(2, w.settings, queue.Settings{}), queue.Settings{})
	}
	c = w.nodes[5].consume(session.ConsumeOptions{}, true)
	w.await("the rest", 10*time.Second, c.has(messages))
	for _, d := range c.got {
		if numberOf(d) < 500 {
			t.Fatalf("message %d was kept", numberOf(d))
		}
	}
}

func TestAWorkersPublishDoesNotWaitForTheMemoryOfPriorities(t *testing.T) {
	w, p := newWorld(t, 1, queue.Settings{Order: queue.Order{MaxPriority: 255}}), new(waiter)
	w.leader.host.options.FurtherBytesMax = 10 << 10
	for priority := range uint8(100) {
		w.publishKeyed(p, 0, queue.Terms{MessagePriority: queue.Priority{Set: true, Value: priority}, Options: queue.FromWorker})
		w.await("a confirm", time.Second, p.answered)
	}
}

func TestOneVHostCannotUseUpAnothersShareOfAnAccount(t *testing.T) {
	const bound = 1000
	var a account
	var crowd [100]part
	var other part
	for i := range crowd {
		a.set(&crowd[i], 10, func() string { return "crowd" })
	}
	for _, c := range []struct {
		bytes int64
		waits bool
	}{{499, false}, {500, true}, {0, false}} {
		if a.set(&other, c.bytes, func() string { return "other" }); a.isSpentBy(other, bound) != c.waits || !a.isSpentBy(crowd[0], bound) {
			t.Errorf("with %d bytes, the other vhost's queue waits: %v", c.bytes, !c.waits)
		}
	}
	for i := range crowd {
		a.set(&crowd[i], 0, nil)
	}
	if a.bytes != 0 || len(a.vhosts) != 0 {
		t.Errorf("%+v is left", a)
	}
}

func TestADeliveryIsChargedForItsKeyUntilItIsSettled(t *testing.T) {
	const count = 1000
	w, _ := shortOfMemory(t, queue.Settings{Work: queue.WorkOf(queue.WorkRules{KeyIsRoutingKey: true})}, count, count)
	charged := func() (bytes int64) {
		w.RunFor(3 * time.Second)
		for _, n := range w.nodes {
			bytes += n.client.Stats().ReceivingBytes
		}
		return bytes
	}
	c := w.hold(count)
	for _, d := range c.got {
		d.Passed()
	}
	held := charged()
	for _, d := range c.got {
		d.Settle(queue.Ack)
	}
	if left := charged(); held != 2*count*session.UnsettledBytes || left != 0 {
		t.Errorf("%d bytes were charged, and %d are left", held, left)
	}
}

func TestAPackedDeliveryIsChargedAsItsClientGetsIt(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	gateway := w.nodes[3]
	m := amqp.NewMessage("", "q", amqp.Properties{Headers: amqp.Table{"zeros": make([]byte, 4000)}}.Encode(), nil)
	gateway.queue.Publish(m.Packed(), 0, queue.Terms{}, new(publisher), 0)
	c := gateway.consume(session.ConsumeOptions{}, false)
	w.RunFor(3 * time.Second)
	unwritten := gateway.client.Stats().ReceivingBytes
	c.got[0].Passed()
	w.RunFor(3 * time.Second)
	if left := gateway.client.Stats().ReceivingBytes; unwritten-left != int64(queue.Cost(len(m))) || left != session.UnsettledBytes {
		t.Errorf("it was charged %d bytes, and %d once it was written", unwritten, left)
	}
}
