package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// No machine that the queue's last entry names is left to vouch for the time since then.
func TestATTLEndsOnTimeAfterEveryCopyHasMovedAndLostPower(t *testing.T) {
	const ttl = 3 * time.Minute
	for _, left := range []time.Duration{time.Second, time.Minute} { // A seat wakes 3 s before its deadline.
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			stage(t, 3, 7, 7, func(s scene) {
				for i := range 20 {
					s.declareNow(fmt.Sprint("idle", i), nil) // A shelf needs several.
				}
				q := s.declareNow("timed", amqp.Table{"x-message-ttl": ttl.Milliseconds()})
				q.optional = true
				s.awaitRest(time.Minute)
				s = scene{s.cluster, q, s.recordOf(q).Group}
				s.confirm(q, s.bystander(), 1, time.Minute)
				due := s.Now() + ttl
				s.pass(20 * time.Second)
				for _, n := range s.voters(s.group) {
					s.drain(n)
					s.awaitDrained(n, time.Minute)
				}
				s.pass(due - left - s.Now())
				for _, n := range s.voters(s.group) {
					s.cutPower(n)
					s.start(n)
				}
				isEmpty := func() bool {
					leader := s.leader(s.group)
					if leader == nil {
						return false
					}
					stats, isKnown := leader.Queues.Stats(s.group)
					return isKnown && stats.Ready == 0
				}
				s.await("the expiry", 2*ttl, isEmpty)
				s.expect(s.Now() > due-time.Second && s.Now() < due+5*time.Second, "it expired %v after its time", s.Now()-due)
			}, onShelves, func(c *cluster) { c.seed, c.spillsAsUsual = firstStockSeed+c.seed, true }) // Only stock machines have uptimes.
		})
	}
}
