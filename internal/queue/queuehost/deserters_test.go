package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A deserter's node is so busy that it reads the hang-up 3 s after the client has gone.
type deserter struct {
	*world
	busy   *node
	socket socket
	worker session.Worker
}

// newDeserter's queue has the messages 0 to 2.
func newDeserter(t *testing.T) *deserter {
	d := &deserter{world: newWorld(t, 1, queue.Settings{})}
	d.busy, d.worker.Client = d.nodes[3], &d.socket
	d.busy.queue.For(&d.worker)
	new(publisher).send(d.nodes[5], 3, 0)
	d.RunFor(time.Second)
	return d
}

func (d *deserter) consumeTwo() (c *consumer, release func()) {
	c = d.busy.consume(session.ConsumeOptions{Prefetch: 2}, false)
	d.await("two deliveries", time.Second, c.has(2))
	return c, func() { c.Release(queue.Return) }
}

func (d *deserter) getTwo() (release func()) {
	var got []session.Delivery
	for i := range 2 {
		d.busy.queue.Get(false, func(m *session.Delivery, _ int, _ error) { got = append(got, *m) })
		d.await("a get", time.Second, func() bool { return len(got) > i })
	}
	return func() {
		for _, m := range got {
			m.Settle(queue.Return)
		}
	}
}

// comeBack subscribes at some node, and returns what arrives there.
func (d *deserter) comeBack(at int, release func()) (c *consumer) {
	n := d.nodes[at]
	d.busy.queue.For(nil)
	n.loop.Post(func() { n.client.AfterDecisions(group, nil, func() { c = n.consume(session.ConsumeOptions{}, true) }) })
	d.busy.loop.After(3*time.Second, release)
	d.RunFor(6 * time.Second)
	return c
}

func TestNobodyOvertakesWhatAClientThatHungUpStillHolds(t *testing.T) {
	scenes := map[string]func(d *deserter) (release func()){
		"gets": func(d *deserter) func() {
			release := d.getTwo()
			d.socket.hasHungUp = true
			return release
		},
		"a cancelled consumer": func(d *deserter) func() {
			c, release := d.consumeTwo()
			c.Cancel(nil)
			d.RunFor(time.Second)
			d.socket.hasHungUp = true
			return release
		},
		"a cancel that is read long before the hang-up": func(d *deserter) func() {
			c, release := d.consumeTwo()
			d.socket.hasHungUp = true
			d.busy.loop.After(time.Second, func() { c.Cancel(nil) })
			return release
		},
		"a hang-up behind a full socket": func(d *deserter) func() {
			_, release := d.consumeTwo()
			d.socket.uncover = func(done func()) {
				d.busy.loop.After(100*ms, func() { d.socket = socket{hasHungUp: true}; done() })
			}
			return release
		},
	}
	for name, leave := range scenes {
		for _, next := range []int{3, 4} {
			t.Run(fmt.Sprint(name, ", and then node ", next), func(t *testing.T) {
				d := newDeserter(t)
				want(t, d.comeBack(next, leave(d)), "[0* 1* 2]")
			})
		}
	}
}

func TestAHolderThatStaysKeepsNobodyWaiting(t *testing.T) {
	d := newDeserter(t)
	d.getTwo()
	d.socket.uncover = func(done func()) { d.busy.loop.After(25*ms, done) }
	c := d.nodes[4].consume(session.ConsumeOptions{}, true)
	d.await("the third message", 100*ms, c.has(1))
}

func TestARequestThatIsReadAfterItsClientsHangUpTakesNothing(t *testing.T) {
	requests := map[string]func(n *node) (end func()){
		"get": func(n *node) func() {
			return n.queue.Get(false, func(m *session.Delivery, _ int, _ error) { t.Errorf("the get was answered with %v", m) })
		},
		"consume": func(n *node) func() {
			c := n.consume(session.ConsumeOptions{Prefetch: 1}, false)
			return func() { c.Release(queue.Return) }
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			d := newDeserter(t)
			d.socket.hasHungUp = true
			d.busy.queue.Pinging(func(func()) {})
			end := request(d.busy)
			d.RunFor(100 * ms)
			want(t, d.comeBack(4, end), "[0 1 2]")
		})
	}
}

func TestARoutineProbeSendsNoClientAHeartbeat(t *testing.T) {
	d := newDeserter(t)
	c, _ := d.consumeTwo()
	d.socket.uncover = func(func()) { t.Error("the client was probed, though no consumer was joining") }
	d.elect(d.nodes[1]) // A new leader greets with a probe.
	d.RunFor(3 * time.Second)
	want(t, c, "[0 1]")
}
