package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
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
				s.net.Delay = func(from, to string) time.Duration {
					if from == stranded.addr {
						return 3 * time.Second
					}
					return s.frameDelay(from, to)
				}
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
