package sim

import (
	"testing"
	"time"
)

// The consumer's close is lost in the cut, so its old node still takes it for connected after the heal.
func TestAConsumerThatLeftACutOffNodeIsNotLedPastMessagesAfterTheHeal(t *testing.T) {
	stage(t, 3, 4, 4, func(s scene) {
		leader, _ := s.copies()
		far := s.bystander()
		o := &consumer{c: s.cluster, queue: s.queue, prefetch: 2, workMax: 100 * time.Millisecond, suits: s.on(far)}
		o.start()
		s.pass(100 * time.Millisecond)
		mend := s.isolate(far)
		o.suits = s.on(leader)
		o.connection.vanish()
		s.confirm(s.queue, leader, 200, 5*time.Second)
		s.await("a delivery", 5*time.Second, func() bool { return len(s.queue.Deliveries) > 0 })
		mend()
		s.pass(5 * time.Second)
	})
}
