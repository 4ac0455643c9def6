package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// The client sleeps for up to a second whenever it finds the queue empty. If that happened after every two letters, it would need over two minutes.
func TestAPollerKeepsUpWithTheLettersThatAShortQueueHasRefused(t *testing.T) {
	const letters = 500
	stage(t, 4, 6, 3, func(s scene) {
		short := s.declareNow("short", amqp.Table{"x-max-length": 2, "x-overflow": "reject-publish"})
		p := s.delay("delay", toQueue(short.Name), short)
		p.gapMax = 20 * time.Millisecond
		s.await("the letters", time.Minute, func() bool { return len(short.Publishes) >= 2*letters })
		p.stopped = true
		s.pass(10 * time.Second)

		o := &consumer{c: s.cluster, queue: short, gets: true, steady: true}
		o.start()
		s.await("their deliveries", 30*time.Second, func() bool { return len(short.Deliveries) >= letters })
	})
}

func TestAGetIsAnsweredThoughTheLettersThatAreDueNeverCome(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		closed := s.declareNow("closed", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		closed.optional, closed.transient = true, true
		p := s.delay("delay", toQueue(closed.Name), closed)
		s.await("a letter", time.Minute, func() bool { return len(closed.Publishes) > 0 })
		s.pass(closed.delay)
		var longest time.Duration
		for end := s.Now() + 3*time.Second; s.Now() < end; {
			asked, answered := s.Now(), false
			s.insist("get", func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.Get(closed.Name, true, func(_ *broker.Delivery, err *amqp.Error) { done(err) })
			}, func() { longest, answered = max(longest, s.Now()-asked), true })
			s.await("the answer", 500*time.Millisecond, func() bool { return answered })
		}
		s.expect(longest > 100*time.Millisecond, "no get waited for the letters: the longest took %v", longest)
		p.stopped = true
		s.insist("delete it", func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueueWithCare(closed.Name, 0, false, false, func(_ int, err *amqp.Error) { done(err) })
		}, func() {})
	})
}
