package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// lonelyQueue declares a queue with one copy, and returns the node that has it.
func (s scene) lonelyQueue(name string) (*queue, *node) {
	q := s.declareNow(name, amqp.Table{"x-quorum-initial-group-size": 1})
	s.copiesAsked, q.optional = map[string]int{name: 1}, true
	s.awaitRest(time.Minute)
	return q, s.leader(s.recordOf(q).Group)
}

// publishUnjudged sends messages that no history follows.
func (s scene) publishUnjudged(through *node, m amqp.Message, count int) {
	confirmed := 0
	s.connect(only(through), func(k *connection) {
		k.onPublished = func(_ uint64, saved bool) {
			if saved {
				confirmed++
			}
		}
		for range count {
			k.send(func(ch *broker.Channel) { ch.Publish(m, false, 0) })
		}
	})
	s.await("confirms", time.Minute, func() bool { return confirmed == count })
}

func (s scene) ready(q *queue) int {
	g := s.recordOf(q).Group
	stats, _ := s.leader(g).Queues.Stats(g)
	return stats.Ready
}

func (s scene) purge(q *queue) {
	s.perform(s.any(s.serving), "purge", time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.PurgeQueue(q.Name, func(_ int, err *amqp.Error) { done(err) })
	})
}

func TestATargetThatIsDownHoldsUpOnlyItsOwnSources(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		const sources, letters = 24, 10
		s.shape.config.Plan.Reading = 2 << 20
		for _, n := range s.nodes {
			s.stopInOrder(n)
			s.pass(5 * time.Second)
			s.start(n)
			s.awaitRest(time.Minute)
		}
		failed, victim := s.lonelyQueue("failed")
		sound := s.any(func(n *node) bool { return n != victim })
		args := func(target string, ttlMillis int) amqp.Table {
			args := toQueue(target)
			args["x-message-ttl"] = ttlMillis
			return args
		}
		s.declareNow("retry", args("q", 100))
		for i := range sources {
			name := fmt.Sprint("source", i)
			s.declareNow(name, args("failed", 30_000))
			s.publishUnjudged(sound, amqp.NewMessage("", name, nil, make([]byte, 50<<10)), letters)
		}
		s.kill(victim)
		s.pass(40 * time.Second)
		s.publishUnjudged(sound, amqp.NewMessage("", "retry", nil, make([]byte, 50<<10)), letters)
		s.await("the letters between two sound queues", 2*time.Second, func() bool { return s.ready(s.queue) == letters })

		s.start(victim)
		s.awaitRest(time.Minute)
		s.await("the other letters", time.Minute, func() bool { return s.ready(failed) == sources*letters })
		s.purge(failed)
		s.purge(s.queue)
	})
}

func TestATargetThatIsDownHoldsUpNoOtherTargetOfADelayedExchange(t *testing.T) {
	stage(t, 1, 3, 3, func(s scene) {
		_, victim := s.lonelyQueue("failed")
		sound := s.any(func(n *node) bool { return n != victim })
		s.perform(sound, "set up", time.Minute, func(ch *broker.Channel, done func(*amqp.Error)) {
			later := broker.ExchangeDeclare{Name: "later", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "direct"}}
			ch.DeclareExchange(later, func(*amqp.Error) {})
			ch.Bind(broker.Binding{Source: "later", Destination: "failed", Key: "failed"}, func(*amqp.Error) {})
			ch.Bind(broker.Binding{Source: "later", Destination: "q", Key: "q"}, done)
		})
		s.kill(victim)
		delayed := (&amqp.Properties{Headers: amqp.Table{"x-delay": 100}}).Encode()
		s.publishUnjudged(sound, amqp.NewMessage("later", "failed", delayed, nil), 2000)
		s.pass(time.Second)
		s.publishUnjudged(sound, amqp.NewMessage("later", "q", delayed, nil), 1)
		s.await("the message for the sound queue", time.Minute, func() bool { return s.ready(s.queue) == 1 })
		s.purge(s.queue)
	})
}
