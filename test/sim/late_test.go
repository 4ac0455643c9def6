package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue/session"
)

// operation is something that a client asks of the queue "q" or of the exchange "x".
type operation func(ch *broker.Channel, done func(*amqp.Error))

func purgeQ(ch *broker.Channel, done func(*amqp.Error)) {
	ch.PurgeQueue("q", func(_ int, err *amqp.Error) { done(err) })
}

func deleteQ(ch *broker.Channel, done func(*amqp.Error)) {
	ch.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
}

// setUpQ is what an application does whenever it connects.
func setUpQ(ch *broker.Channel, done func(*amqp.Error)) {
	ch.DeclareQueue(broker.QueueDeclare{Name: "q", Durable: true}, func(broker.QueueInfo, *amqp.Error) {})
	ch.DeclareExchange(broker.ExchangeDeclare{Name: "x", Type: "fanout", Durable: true}, func(*amqp.Error) {})
	ch.Bind(broker.Binding{Source: "x", Destination: "q"}, done)
}

func only(n *node) func(*node) bool { return func(o *node) bool { return o == n } }

// perform returns once an operation has succeeded through a node.
func (s scene) perform(through *node, what string, limit time.Duration, op operation) {
	done := false
	s.insistThrough(only(through), what, op, func() { done = true })
	s.await(what, limit, func() bool { return done })
}

// A node's frames begin to be held up at some point of a request, later with each seed. Its client gives up, sets
// its queue up again through another node, and publishes. What is on the wire then arrives, and must take nothing.
func TestAnAbandonedRemovalTakesNothingNewer(t *testing.T) {
	for name, remove := range map[string]operation{
		"purge": purgeQ, "delete": deleteQ,
		"unbind": func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.Unbind(broker.Binding{Source: "x", Destination: "q"}, done)
		},
		"exchange.delete": func(ch *broker.Channel, done func(*amqp.Error)) { ch.DeleteExchange("x", false, done) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holdAt := time.Duration(0)
			stage(t, 12, 4, 4, func(s scene) {
				sound, _ := s.copies()
				stranded := s.any(func(n *node) bool { return n != sound && n != s.metadataLeader()[0] })
				s.perform(stranded, "set up", time.Second, setUpQ)
				s.connect(only(stranded), func(k *connection) {
					s.After(time.Millisecond/4, func() { k.send(func(ch *broker.Channel) { remove(ch, func(*amqp.Error) {}) }) })
					s.After(100*time.Millisecond, k.abandon)
				})
				s.pass(holdAt)
				holdAt += time.Millisecond / 2
				s.hold(3*time.Second, stranded)
				s.pass(200 * time.Millisecond)
				s.perform(sound, "set up again", time.Minute, setUpQ)
				s.confirm(s.queue, sound, 5, time.Minute)
				s.net.Delay = s.frameDelay
				s.pass(40 * time.Second)

				p := s.newPublisher(s.queue)
				p.exchange, p.winding = "x", true
				p.start()
				s.newConsumer(s.queue).start()
			})
		})
	}
}

// Every node publishes without a pause, so some message always comes between a claim and its command.
func TestAQueueInConstantUseCanBePurgedAndDeleted(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		publishing, nacks := true, 0
		for _, n := range s.nodes {
			s.connect(only(n), func(k *connection) {
				publish := func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", "q", nil, nil), false, 0) }
				k.onPublished = func(_ uint64, saved bool) {
					if !saved {
						nacks++
					}
					if publishing {
						k.send(publish)
					}
				}
				k.send(publish)
			})
		}
		s.pass(100 * time.Millisecond)
		purges := 0
		for _, n := range s.nodes {
			s.insistThrough(only(n), "purge", purgeQ, func() { purges++ })
		}
		s.await("purges through all nodes at once", 500*time.Millisecond, func() bool { return purges == len(s.nodes) })
		s.expect(nacks == 0, "%d publishes were nacked", nacks)
		s.perform(s.bystander(), "delete", 500*time.Millisecond, deleteQ)
		publishing, s.queue.transient = false, true
	})
}

// hold delays the frames that a node sends from now on.
func (s scene) hold(delay time.Duration, sender *node) {
	s.net.Delay = func(from, to string) time.Duration {
		if from == sender.addr {
			return delay
		}
		return s.frameDelay(from, to)
	}
}

// declareAndPublish has an application declare a queue, and then publish to it, however long that takes. All that is confirmed must be delivered.
func (s scene) declareAndPublish(q *queue, through *node, d broker.QueueDeclare) {
	s.perform(through, "declare", 2*time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(d, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	})
	s.confirm(q, through, 5, time.Minute)
	s.expect(s.recordOf(q) != nil, "the queue that was declared is gone")
}

// The followers stop at some point of a delete, later with each seed. The leader may then have a seal that it cannot commit.
func TestADeclareDoesNotVouchForAQueueWhoseDeleteIsInDoubt(t *testing.T) {
	stopAt := time.Duration(0)
	stage(t, 24, 5, 5, func(s scene) {
		for i := 0; slices.Contains(s.voters(s.group), s.metadataLeader()[0]); i++ { // A new one would not know the counts, and so not answer.
			s.queue = s.declareNow(fmt.Sprint("q", i), nil)
			s.group = s.recordOf(s.queue).Group
			s.awaitRest(time.Minute)
		}
		leader, followers := s.copies()
		s.connect(only(leader), func(k *connection) {
			k.send(func(ch *broker.Channel) { ch.DeleteQueue(s.queue.Name, false, false, func(int, *amqp.Error) {}) })
			s.After(100*time.Millisecond, k.abandon)
		})
		s.pass(stopAt)
		stopAt += time.Millisecond / 2
		s.After(20*time.Second, s.isolate(followers[0]))
		s.After(25*time.Second, s.isolate(followers[1]))
		s.pass(5 * time.Second)
		s.declareAndPublish(s.queue, leader, broker.QueueDeclare{Name: s.queue.Name, Durable: true})
		s.newConsumer(s.queue).start()
	})
}

func TestADeclareDoesNotVouchForAQueueThatMayHaveExpired(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		d := broker.QueueDeclare{Name: "expiring", Durable: true, Args: amqp.Table{"x-expires": 15_000}}
		q := s.declareNow(d.Name, d.Args)
		q.transient = true
		s.pass(time.Second)
		copies := s.voters(s.recordOf(q).Group)[:2]
		near := s.any(func(n *node) bool { return !slices.Contains(s.voters(s.recordOf(q).Group), n) })
		s.After(25*time.Second, s.isolate(copies...))
		s.pass(10 * time.Second)
		s.declareAndPublish(q, near, d)
		s.newConsumer(q).start()
	})
}

// Gets overtake the first claim of a delete. The frames of its node are held up at some later point, and its client gives up.
func TestADeclareIsNotUndoneByADeleteThatIsTriedAgain(t *testing.T) {
	holdAt := time.Duration(0)
	stage(t, 24, 4, 4, func(s scene) {
		sound, _ := s.copies()
		stranded := s.any(func(n *node) bool { return n != sound && n != s.metadataLeader()[0] })
		s.perform(stranded, "set up", time.Second, setUpQ)
		s.connect(only(stranded), func(k *connection) {
			k.send(func(ch *broker.Channel) { deleteQ(ch, func(*amqp.Error) {}) })
			s.After(100*time.Millisecond, k.abandon)
		})
		for i := range 40 {
			sound.loop.After(time.Duration(i)*time.Millisecond/2, func() {
				sound.Sessions.Queue(s.group, nil).Get(true, func(*session.Delivery, int, error) {})
			})
		}
		s.pass(holdAt)
		holdAt += time.Millisecond
		s.hold(700*time.Millisecond, stranded)
		s.pass(200 * time.Millisecond)
		s.declareAndPublish(s.queue, sound, broker.QueueDeclare{Name: "q", Durable: true})
		s.net.Delay = s.frameDelay
		s.newConsumer(s.queue).start()
	})
}

// The policy is deleted on the near side, where the queue's majority cannot hear of that.
func TestADeclareDoesNotVouchForAQueueThatMayHaveExpiredUnderAFormerPolicy(t *testing.T) {
	stage(t, 3, 7, 7, func(s scene) {
		s.order(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "^q$", Definition: amqp.Table{"expires": int32(15_000)}}})
		s.queue.transient = true
		s.pass(time.Second)
		copies := s.voters(s.group)
		near := s.any(func(n *node) bool { return !slices.Contains(copies, n) })
		s.After(25*time.Second, s.isolate(copies[:2]...))
		s.pass(5 * time.Second)
		near.loop.Post(func() { near.Feed.Do(meta.DeletePolicy{VHost: "/", Name: "p"}, func(meta.Result, error) {}) })
		s.pass(5 * time.Second)
		s.declareAndPublish(s.queue, near, broker.QueueDeclare{Name: "q", Durable: true})
		s.newConsumer(s.queue).start()
	})
}

// As in the test of a queue's delete. The operator then gives up on the vhost, and lets its application in again.
func TestADeclareDoesNotVouchForAQueueWhoseVHostWasPartlyDeleted(t *testing.T) {
	stopAt := time.Duration(0)
	stage(t, 24, 5, 5, func(s scene) {
		for i := 0; slices.Contains(s.voters(s.group), s.metadataLeader()[0]); i++ {
			s.queue = s.declareNow(fmt.Sprint("q", i), nil)
			s.group = s.recordOf(s.queue).Group
			s.awaitRest(time.Minute)
		}
		for _, q := range s.queues {
			q.transient = true
		}
		leader, followers := s.copies()
		permissions, wanted := s.metadata.Access().Listed().Permissions, true
		leader.loop.Post(func() {
			leader.Broker.DeleteVHost(meta.DeleteVHost{Name: "/"}, func() bool { return wanted }, func(meta.Result, error) {})
		})
		s.After(100*time.Millisecond, func() { wanted = false })
		s.pass(stopAt)
		stopAt += time.Millisecond / 2
		s.After(20*time.Second, s.isolate(followers[0]))
		s.After(25*time.Second, s.isolate(followers[1]))
		s.pass(10 * time.Second)
		leader.loop.Post(func() {
			leader.Feed.Do(meta.PutVHost{Name: "/"}, func(meta.Result, error) {
				for _, p := range permissions {
					leader.Feed.Do(meta.PutPermission{Permission: p}, func(meta.Result, error) {})
				}
			})
		})
		s.pass(time.Second)
		s.declareAndPublish(s.queue, leader, broker.QueueDeclare{Name: s.queue.Name, Durable: true})
		s.newConsumer(s.queue).start()
	})
}
