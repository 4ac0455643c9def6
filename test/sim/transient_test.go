package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// talker is a connection that publishes to a transient queue and consumes from it.
type talker struct {
	*connection
	got       []string
	confirmed int
}

// transientQueue declares an exclusive queue, while its owner's node takes no copies. It returns the queue's node and the owner.
func (s scene) transientQueue(args amqp.Table) (host *node, client *talker) {
	client = new(talker)
	s.connect(nil, func(k *connection) { client.connection = k })
	s.order(meta.SetMaintenance{Selection: named(client.node), On: true})
	s.pass(20 * time.Millisecond)
	client.send(func(ch *broker.Channel) {
		ch.DeclareQueue(broker.QueueDeclare{Name: "transient", Exclusive: true, Args: args}, func(_ broker.QueueInfo, err *amqp.Error) { client.ok(err) })
	})
	s.await("a declare", time.Minute, func() bool { return s.recordOfTransient() != nil })
	s.order(meta.SetMaintenance{Selection: named(client.node)})
	s.pass(time.Second)
	host = s.leader(s.recordOfTransient().Group)
	s.expect(host != client.node, "the queue is on its owner's node")
	client.onPublished = func(_ uint64, saved bool) {
		if saved {
			client.confirmed++
		}
	}
	client.onDelivery = func(d broker.Delivery) {
		client.got = append(client.got, string(d.Message.Body())+map[bool]string{true: "*"}[d.Redelivered])
	}
	client.send(func(ch *broker.Channel) {
		ch.Consume(broker.Consume{Queue: "transient", Tag: "talker"}, func(_ string, err *amqp.Error) { client.ok(err) })
	})
	s.pass(time.Second)
	return host, client
}

func (s scene) recordOfTransient() *meta.Queue {
	return s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "transient"})
}

// ownerlessQueue makes an exclusive queue with one message, whose owner no fault can end. It returns the queue's node.
func (s scene) ownerlessQueue(afterDeclare func(host *node)) (host *node) {
	s.order(meta.DeclareQueue{VHost: "/", Name: "transient", Owner: meta.Owner{Connection: 1}})
	s.await("a declare", time.Minute, func() bool { return s.recordOfTransient() != nil })
	s.pass(time.Second)
	host, client := s.leader(s.recordOfTransient().Group), new(talker)
	afterDeclare(host)
	s.connect(func(n *node) bool { return n != host }, func(k *connection) { client.connection = k })
	client.onPublished = func(_ uint64, saved bool) { s.expect(saved, "the message is refused") }
	client.say("kept")
	s.pass(time.Second)
	client.abandon()
	return host
}

// expectKept deletes the ownerless queue, once its leader has read the message.
func (s scene) expectKept() {
	g := s.recordOfTransient().Group
	var read queuehost.Browsed
	for deadline := s.Now() + time.Minute; len(read.Messages) == 0; s.pass(100 * time.Millisecond) {
		s.expect(s.Now() < deadline, "the message cannot be read")
		if n := s.leader(g); n != nil {
			n.loop.Post(func() {
				n.Queues.Browse(queuehost.BrowseQuery{Group: g, Count: 1, BodyBytesMax: 100}, func(b queuehost.Browsed) { read = b })
			})
		}
	}
	s.expect(read.Ready == 1 && string(amqp.Message(read.Messages[0].Payload).Body()) == "kept", "the queue has %+v", read)
	s.order(meta.DeleteQueue{Group: g})
}

func (k *talker) say(body string) {
	k.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", "transient", nil, []byte(body)), false, 0) })
	k.c.pass(10 * time.Millisecond)
}

func TestATransientQueueWaitsForNoSyncAndGoesOnAfterAPowerCut(t *testing.T) {
	stage(t, 5, 4, 1, func(s scene) {
		host, client := s.transientQueue(nil)
		client.say("synced")
		s.pass(time.Second)
		host.stalledUntil = s.Now() + 300*time.Millisecond
		client.say("a")
		client.say("b")
		s.expect(client.confirmed == 3 && len(client.got) == 3, "with the disk stalled: %d confirms, and %q", client.confirmed, client.got)

		s.cutPower(host)
		s.pass(time.Second)
		s.start(host)
		s.await("a redelivery", time.Minute, func() bool { return len(client.got) > 3 })
		client.say("after")
		s.pass(time.Second)
		again := client.got[3:]
		s.expect(again[0] == "synced*" && again[len(again)-1] == "after" && client.confirmed == 4, "after the restart: %q", again)
		s.expect(fmt.Sprint(again[1:len(again)-1]) != "[a b]", "repeats are not flagged: %q", again)
		client.abandon()
	})
}

func TestATransientQueueMovesWithItsMessages(t *testing.T) {
	stage(t, 5, 5, 1, func(s scene) {
		host, client := s.transientQueue(nil)
		s.drain(host)
		var sent []string
		for i := range 200 {
			sent = append(sent, fmt.Sprint(i))
			client.say(sent[i])
		}
		s.awaitDrained(host, time.Minute)
		s.expect(fmt.Sprint(client.got) == fmt.Sprint(sent), "got %q", client.got)
		client.abandon()
	})
}

func TestATransientQueuesDeadLetterIsFlaggedIfACrashRepeatsIt(t *testing.T) {
	repeats := 0
	stage(t, 10, 5, 1, func(s scene) {
		args := toQueue(s.queue.Name)
		args["x-message-ttl"] = 1000
		host, client := s.transientQueue(args)
		client.send(func(ch *broker.Channel) { ch.Cancel("talker", func(*amqp.Error) {}) })
		s.queue.entrance, s.queue.unsynced = "transient", true
		elsewhere := func(n *node) bool { return n != host }
		o := s.newConsumer(s.queue)
		o.suits, o.gets, o.requeues, o.workMax = elsewhere, false, 0, 0
		o.start()
		p := s.newPublisher(s.queue)
		p.key, p.suits, p.winding = "transient", elsewhere, true
		p.start()
		s.pass(900 * time.Millisecond)
		host.stalledUntil = s.Now() + 300*time.Millisecond
		s.pass(250 * time.Millisecond)
		s.cutPower(host)
		s.pass(time.Second)
		s.start(host)
		s.pass(10 * time.Second)
		repeats += len(s.queue.Deliveries) - len(s.queue.Publishes)
		client.abandon()
	})
	if repeats <= 0 {
		t.Error("no letter was repeated, so the scene shows nothing")
	}
}

// A new leader fetches its queue's record before it drops anything. That once held up the first letter of every new queue.
func TestTheFirstDeadLetterOfANewTransientQueueWaitsForNoSync(t *testing.T) {
	stage(t, 5, 4, 1, func(s scene) {
		host, client := s.transientQueue(nil)
		var rejecter *connection
		s.connect(func(n *node) bool { return n == host }, func(k *connection) { rejecter = k })
		rejecter.onPublished = func(uint64, bool) {}
		var held []uint64
		rejecter.onDelivery = func(d broker.Delivery) { held = append(held, d.Tag) }
		rejecter.send(func(ch *broker.Channel) {
			ch.Publish(amqp.NewMessage("", "transient", nil, []byte("now this node knows the target")), false, 0)
			ch.DeclareQueue(broker.QueueDeclare{Name: "source", Exclusive: true, Args: toQueue("transient")}, func(_ broker.QueueInfo, err *amqp.Error) {
				rejecter.ok(err)
				ch.Consume(broker.Consume{Queue: "source"}, func(_ string, err *amqp.Error) { rejecter.ok(err) })
				ch.Publish(amqp.NewMessage("", "source", nil, []byte("poison")), false, 0)
			})
		})
		s.await("the delivery", time.Second, func() bool { return len(held) > 0 })
		s.pass(100 * time.Millisecond)

		for _, n := range s.nodes {
			n.stalledUntil = s.Now() + 300*time.Millisecond
		}
		rejecter.send(func(ch *broker.Channel) { ch.Settle(held[0], false, broker.Reject) })
		s.pass(100 * time.Millisecond)
		s.expect(len(client.got) == 2, "with the disks stalled, the letters are %q", client.got)

		rejecter.abandon()
		client.abandon()
	})
}

// The queue is on its way back to its first node, whose disk has forgotten that it ever had a copy.
func TestAnOldDiskDoesNotFoundAQueueThatIsMovingBackToIt(t *testing.T) {
	reached := 0
	stage(t, 10, 4, 1, func(s scene) {
		backups := map[*node]snapshot{}
		for _, n := range s.nodes {
			backups[n] = s.snapshotOf(n)
		}
		first := s.ownerlessQueue(func(*node) {})
		record := func() *meta.Queue { return s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "transient"}) }
		s.drain(first)
		s.awaitDrained(first, time.Minute)
		second := s.leader(record().Group)
		s.cutPower(first)
		s.restore(backups[first])
		s.net.NoRelays = true
		mend := s.sever(listed(first), listed(second))
		s.start(first)
		s.order(meta.SetMaintenance{Selection: named(s.where(func(n *node) bool { return n != first && n != second })...), On: true})
		s.pass(5 * time.Second)
		s.order(meta.Undrain{Selection: named(first)})
		s.pass(5 * time.Second)
		// The metadata needs a leader that hears the first node.
		rejoin := s.sever(listed(second), s.where(func(n *node) bool { return n != first && n != second }))
		s.pass(3 * time.Second)
		rejoin()
		s.await("the second node is back", 10*time.Second, func() bool {
			n, _ := s.metadata.Nodes.Get(second.Mesh.Self())
			return !n.Down
		})
		s.order(meta.Drain{Selection: named(second)})
		if s.within(5*time.Second, func() bool { return record().Desired[0] == first.Mesh.Self() }) {
			reached++
		}
		s.pass(5 * time.Second)
		s.expect(!first.Raft.Has(record().Group), "%s has a copy, and cannot reach the queue", first.name)
		mend()
		s.expectKept()
	})
	if reached == 0 {
		t.Error("in no seed was the queue to move back")
	}
}

// unreportedMove moves a transient queue off its node, while the target cannot tell the metadata. It returns nil if the metadata has heard.
func (s scene) unreportedMove(first *node) (second *node, mend func()) {
	record := func() *meta.Queue { return s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "transient"}) }
	s.drain(first)
	for start := s.Now(); s.Now() < start+time.Minute; s.pass(100 * time.Microsecond) {
		if n := s.leader(record().Group); n != nil && n != first && len(n.Raft.Replica(record().Group).Config().Members) == 1 {
			mend = s.isolate(n)
			if s.pass(500 * time.Millisecond); record().Settled != record().Generation {
				return n, mend
			}
			mend()
			break
		}
	}
	return nil, nil
}

// The disk is from before the declare, or from before the message.
func TestAnOldDiskAwaitsTheTargetOfAMoveWhoseEndWasNotReported(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		reached := 0
		stage(t, 10, 5, 1, func(s scene) {
			backups := map[*node]snapshot{}
			for _, n := range s.nodes {
				backups[n] = s.snapshotOf(n)
			}
			first := s.ownerlessQueue(func(host *node) {
				if hasCopy {
					backups[host] = s.snapshotOf(host)
				}
			})
			if second, mend := s.unreportedMove(first); second != nil {
				reached++
				s.cutPower(first)
				s.restore(backups[first])
				for _, n := range s.where(func(n *node) bool { return n != first && n != second }) {
					s.kill(n) // It forgets what would expose the disk.
					s.start(n)
				}
				s.start(first)
				s.pass(4 * time.Second)
				g := first.Raft.Replica(s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "transient"}).Group)
				s.expect(g == nil || !g.Leading(), "%s leads, and cannot reach the messages", first.name)
				mend()
			}
			s.pass(5 * time.Second)
			s.expectKept()
		})
		if reached == 0 {
			t.Error("the metadata heard of every move")
		}
	}
}

func TestATransientQueueGoesOnOnceTheTargetThatItAwaitsIsGivenUp(t *testing.T) {
	stage(t, 10, 7, 1, func(s scene) {
		first := s.ownerlessQueue(func(*node) {})
		s.pass(time.Second)
		record := func() *meta.Queue { return s.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: "transient"}) }
		voters := s.voters(ident.MetaGroup)
		second := s.any(func(n *node) bool { return n != first && !slices.Contains(voters, n) })
		s.order(meta.SetMaintenance{Selection: named(s.where(func(n *node) bool { return n != first && n != second })...), On: true})
		s.pass(time.Second)
		s.net.NoRelays = true
		mend := s.sever(listed(first), listed(second))
		s.orderThrough(first, meta.Drain{Selection: named(first)}) // It may lead the metadata, which second cannot reach then.
		s.await("a move", time.Minute, func() bool { return record().Desired[0] == second.Mesh.Self() })
		s.cutPower(second)
		s.cutPower(first)
		s.start(first)
		s.await("a leader", 3*time.Minute, func() bool { return record() != nil && s.leader(record().Group) != nil })
		s.expectKept()
		mend()
		s.start(second)
	})
}
