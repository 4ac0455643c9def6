package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

func TestLetterStorms(t *testing.T) { runFewSeeds(t, Letters, 6) }

// runFewSeeds is runChosenSeeds for a costly storm.
func runFewSeeds(t *testing.T, play player, count int) {
	if *oneSeed >= 0 || *seedRange != flag.Lookup("seeds").DefValue {
		runChosenSeeds(t, play)
		return
	}
	seeds := make([]uint64, count)
	for i := range seeds {
		seeds[i] = uint64(i)
	}
	runSeeds(t, play, seeds)
}

// delayQueue puts a busy delay queue in front of the scene's queue, and returns its group.
func (s scene) delayQueue(ttl time.Duration) ident.Group {
	args := toQueue(s.queue.Name)
	args["x-message-ttl"] = ttl.Milliseconds()
	delay := s.declareNow("delay", args)
	s.queue.entrance, s.queue.delay = delay.Name, ttl
	p := s.newPublisher(s.queue)
	p.key, p.gapMax = delay.Name, 10*time.Millisecond
	p.start()
	o := s.newConsumer(s.queue)
	o.gets, o.prefetch, o.workMax = false, 50, 0
	o.start()
	s.pass(ttl + 100*time.Millisecond)
	return s.recordOf(delay).Group
}

func TestDrainsRepeatNoDeadLetter(t *testing.T) {
	stage(t, 5, 7, 1, func(s scene) {
		delay := s.delayQueue(50 * time.Millisecond)
		for _, g := range []ident.Group{delay, s.group, delay} {
			leader := s.leader(g)
			s.drain(leader)
			s.awaitDrained(leader, time.Minute)
			s.await("a leader", time.Minute, func() bool { return s.leader(delay) != nil && s.leader(s.group) != nil })
		}
	})
}

func TestACorrectedClockStallsNoDelay(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		stage(t, 1, 3, 3, func(s scene) {
			leader := s.leader(s.delayQueue(time.Second))
			for _, offset := range []time.Duration{jump, 0} {
				leader.loop.WallOffset = offset
				s.pass(2 * time.Second)
				last := s.queue.Deliveries[len(s.queue.Deliveries)-1]
				s.expect(s.Now()-last.At < 500*time.Millisecond, "with the clock off by %v, nothing has come since %v", offset, last.At)
			}
		})
	}
}

// The queue is idle, so its new copies learn nothing about the time from its log.
func TestALeaderWithAnotherClockExpiresNoQueue(t *testing.T) {
	stage(t, 3, 6, 1, func(s scene) {
		const expires = time.Minute
		declared := s.Now()
		q := s.declareNow("idle", amqp.Table{"x-expires": expires.Milliseconds()})
		q.transient = true
		s.pass(expires / 2)
		for i, n := range s.nodes {
			n.loop.WallOffset = time.Duration(2*i-5) * time.Hour
		}
		copies := s.voters(s.recordOf(q).Group)
		s.drain(copies...)
		s.await("the expiry", expires/2+time.Second, func() bool { return s.recordOf(q) == nil })
		s.expect(s.Now()-declared >= expires, "it expired after %v", s.Now()-declared)
	})
}
