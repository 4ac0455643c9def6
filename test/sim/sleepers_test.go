package sim

import (
	"fmt"
	"slices"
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
				s.await("the expiry", 2*ttl, func() bool { return isEmpty(s) })
				s.expect(s.Now() > due-time.Second && s.Now() < due+5*time.Second, "it expired %v after its time", s.Now()-due)
			}, onShelves, func(c *cluster) { c.seed, c.spillsAsUsual = firstStockSeed+c.seed, true }) // Only stock machines have uptimes.
		})
	}
}

// A copy that has just arrived is named by no entry, and there may be no time to make one.
func TestATTLEndsOnTimeIfABlackoutFollowsItsMoveAtOnce(t *testing.T) {
	const ttl = 3 * time.Minute
	for _, c := range []struct {
		name             string
		neighbours       int // A shelf needs several.
		moved, blackouts int
		losesUptime      bool
	}{
		{"asleep", 20, 3, 1, false},
		{"asleep, twice", 20, 3, 2, false},
		{"asleep, and the last original copy loses its uptime", 20, 2, 1, true},
		{"awake", 0, 3, 1, false},
		{"awake, and the last original copy loses its uptime", 0, 2, 1, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			stage(t, 3, 7, 7, func(s scene) {
				for i := range c.neighbours {
					s.declareNow(fmt.Sprint("idle", i), nil)
				}
				q := s.declareNow("timed", amqp.Table{"x-message-ttl": ttl.Milliseconds()})
				q.optional = true
				s.awaitRest(time.Minute)
				s = scene{s.cluster, q, s.recordOf(q).Group}
				s.confirm(q, s.bystander(), 1, time.Minute)
				due := s.Now() + ttl
				s.pass(time.Minute)
				s.expect(s.leader(s.group).Steward.IsAboard(s.group) == (c.neighbours > 0), "the scene is not the one that was meant")
				leader, followers := s.copies()
				original := append([]*node{leader}, followers...) // Its successors make no entry.
				for _, n := range original[:c.moved] {
					s.drain(n)
					s.awaitDrained(n, time.Minute)
				}
				for range c.blackouts {
					voters := s.voters(s.group)
					for _, n := range voters {
						s.cutPower(n)
					}
					for _, n := range voters {
						if c.losesUptime && slices.Contains(original, n) {
							n.odometer.saved = 0
						}
						s.start(n)
					}
					s.await("a leader", time.Minute, func() bool { return s.leader(s.group) != nil })
				}
				s.await("the expiry", 2*ttl, func() bool { return isEmpty(s) })
				s.expect(s.Now() > due-time.Second && s.Now() < due+5*time.Second, "it expired %v after its time", s.Now()-due)
			}, onShelves, func(c *cluster) { c.seed, c.spillsAsUsual = firstStockSeed+c.seed, true })
		})
	}
}

func isEmpty(s scene) bool {
	leader := s.leader(s.group)
	if leader == nil {
		return false
	}
	stats, isKnown := leader.Queues.Stats(s.group)
	return isKnown && stats.Ready == 0
}
