package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestAQueueDoesNotExpireWhileItIsDown(t *testing.T) {
	restart := func(s scene, nodes []*node, outage time.Duration) {
		for _, n := range nodes {
			s.stopInOrder(n)
		}
		s.pass(outage)
		for _, n := range nodes {
			s.start(n)
		}
	}
	freeze := func(s scene, nodes []*node, outage time.Duration) {
		for _, n := range nodes {
			n.loop.Pause()
		}
		s.pass(outage)
		for _, n := range nodes {
			n.loop.Resume()
		}
	}
	for name, outage := range map[string]func(s scene, leader *node){
		"the followers": func(s scene, leader *node) {
			restart(s, s.where(func(n *node) bool { return n != leader }), time.Minute)
		},
		"a majority":                             func(s scene, _ *node) { restart(s, s.nodes[:2], time.Minute) },
		"all":                                    func(s scene, _ *node) { restart(s, s.nodes, time.Minute) },
		"for most of its time":                   func(s scene, _ *node) { restart(s, s.nodes[:2], 15*time.Second) },
		"a majority frozen for most of its time": func(s scene, _ *node) { freeze(s, s.nodes[:2], 15*time.Second) },
		"all frozen for most of its time":        func(s scene, _ *node) { freeze(s, s.nodes, 15*time.Second) },
		"frozen": func(s scene, _ *node) {
			for _, n := range s.nodes {
				n.loop.Pause()
			}
			s.pass(time.Minute)
			for _, n := range s.nodes {
				n.loop.Resume()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, 20, 3, 3, func(s scene) {
				q := s.declareNow("expiring", amqp.Table{"x-expires": 20_000})
				q.transient = true
				s.confirm(q, s.nodes[0], 5, time.Second)
				outage(s, s.leader(s.recordOf(q).Group))
				s.pass(15 * time.Second)
				s.expect(s.recordOf(q) != nil, "the queue has expired")
				q.optional = true
				s.await("the queue expires", 20*time.Second, func() bool { return s.recordOf(q) == nil })
			})
		})
	}
}

func TestADurableAutoDeleteQueueOutlivesTheNodeThatDeclaredIt(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		home := s.bystander()
		s.perform(home, "declare", time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeclareQueue(broker.QueueDeclare{Name: "auto", Durable: true, AutoDelete: true}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
		})
		q := s.addQueue("auto")
		s.confirm(q, home, 5, time.Second)
		s.kill(home)
		s.pass(10 * time.Minute)
		s.expect(s.recordOf(q) != nil, "the queue is gone")
		s.confirm(q, s.any(s.serving), 1, time.Second)
		s.start(home)
		q.transient = true
		o := s.newConsumer(q)
		o.gets = true // A subscription that ended would end the queue.
		o.start()
	})
}

// The address answers again, but for another node, so the consumer's own neither restarts nor refuses connections.
func TestAnAutoDeleteQueueEndsSoonAfterItsConsumersNodeIsReplaced(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		home, subscribed := s.bystander(), false
		s.perform(home, "declare", time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeclareQueue(broker.QueueDeclare{Name: "auto", Durable: true, AutoDelete: true}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
		})
		s.connect(only(home), func(k *connection) {
			k.onEnd = func() {}
			k.send(func(ch *broker.Channel) {
				ch.Consume(broker.Consume{Queue: "auto"}, func(_ string, err *amqp.Error) { subscribed = k.ok(err) })
			})
		})
		s.await("a consumer", 5*time.Second, func() bool { return subscribed })
		s.emptyDiskOf(home)
		s.start(home)
		s.await("the queue's end", 2*time.Minute, func() bool { return s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "auto"}) == nil })
	})
}

func TestAVHostIsNotDeletedWhileItsQueueCanGoOnConfirming(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		leader, followers := s.copies()
		near := s.any(func(n *node) bool { return n != leader && n != followers[0] })
		deleteVHost := func() (err error) {
			answered := false
			near.loop.Post(func() {
				near.Broker.DeleteVHost(meta.DeleteVHost{Name: "/"}, func() bool { return true }, func(_ meta.Result, e error) { err, answered = e, true })
			})
			s.await("an answer", time.Minute, func() bool { return answered })
			return err
		}
		s.confirm(s.queue, leader, 1, time.Second)
		mend := s.isolate(leader, followers[0])
		s.pass(5 * time.Second)
		err := deleteVHost()
		s.expect(err != nil && strings.Contains(err.Error(), "its queue 'q' did not answer"), "the deletion gave %v", err)
		s.confirm(s.queue, leader, 5, time.Second)
		mend()
		o := s.newConsumer(s.queue)
		o.start()
		s.await("the messages", time.Minute, func() bool { return s.queue.outstanding() < 0 })
		o.stop()
		s.queue.transient = true
		s.must(deleteVHost())
		s.expect(!s.metadata.Access().HasVHost("/"), "the vhost is still there")
	})
}

func TestAQueueDoesNotExpireWhileItsNodesArePausedInTurn(t *testing.T) {
	stage(t, 60, 3, 3, func(s scene) {
		q := s.declareNow("expiring", amqp.Table{"x-expires": 20_000})
		q.transient = true
		s.confirm(q, s.nodes[0], 5, time.Second)
		s.pass(2 * time.Second)
		leader := s.leader(s.recordOf(q).Group)
		others := s.where(func(n *node) bool { return n != leader })
		leader.loop.Pause()
		others[0].loop.Pause()
		s.pass(10 * time.Second)
		others[1].loop.Pause()
		leader.loop.Resume()
		s.pass(12 * time.Second)
		others[0].loop.Resume()
		others[1].loop.Resume()
		s.pass(17 * time.Second)
		s.expect(s.recordOf(q) != nil, "the queue has expired")
		q.optional = true
	})
}
