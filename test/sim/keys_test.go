package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	machine "github.com/drover-mq/drover/internal/queue"
)

func TestKeys(t *testing.T) { runFewSeeds(t, Keys, 12) }

// withWorkQueue returns the scene with such a queue in place of its own.
func (s scene) withWorkQueue(keyCount int, pause time.Duration) scene {
	rules, args := newWorkRules(keyCount, pause)
	q := s.declareNow("work", args)
	q.work = rules
	s.awaitRest(time.Minute)
	return scene{s.cluster, q, s.recordOf(q).Group}
}

// replaceLeaders drains the queue's leader, and then cuts the power of every copy.
func (s scene) replaceLeaders() {
	leader, _ := s.copies()
	s.drain(leader)
	s.awaitDrained(leader, time.Minute)
	for _, n := range s.voters(s.group) {
		s.cutPower(n)
		s.start(n)
	}
	s.awaitRest(time.Minute)
}

func (s scene) countAcked() (acked int) {
	for _, f := range s.queue.fates {
		if f.acked {
			acked++
		}
	}
	return acked
}

func TestOtherKeysPassABacklogOnDiskBehindABlockedKey(t *testing.T) {
	const messages = 1500
	stage(t, 2, 5, 5, func(s scene) {
		s = s.withWorkQueue(2, 2*time.Second)
		home, q := s.bystander(), s.queue
		for len(q.work.keys) == 0 || q.work.keys[len(q.work.keys)-1] != 1 {
			s.confirm(q, home, 1, time.Minute)
		}
		// This one keeps failing the first message of key 1, and acks all else.
		o := &consumer{c: s.cluster, queue: q, prefetch: 20, shared: true, steady: true, workMax: 5 * time.Millisecond}
		o.fails = func(id uint32) bool { return q.work.keys[id] == 1 }
		o.start()
		othersHavePassed := func() bool {
			stats, _ := s.leader(s.group).Queues.Stats(s.group)
			return stats.Extra.BlockedKeys == 1 && s.countAcked()+int(stats.Extra.Parked)+1 == len(q.fates) && !hasUnackedKey(q, 2)
		}
		for range 2 {
			s.confirm(q, home, messages/2, time.Minute)
			s.await("the other keys pass", time.Minute, othersHavePassed)
			s.pass(3 * time.Second)
		}
		_, _, blocks := s.groups[s.group].state.Freeze().Encode()
		s.expect(len(blocks) > 0, "the backlog has not been spilled")
		s.replaceLeaders()
		o.fails = nil
		s.await("the backlog is worked off", 30*time.Second, func() bool { return s.countAcked() == len(q.fates) })
	})
}

// A message that waits behind its key keeps its whole entry on disk, and costs a read of all of it.
func TestAQueueWithKeysLogsSmallEntries(t *testing.T) {
	stage(t, 1, 3, 3, func(s scene) {
		s = s.withWorkQueue(100, 0)
		s.onEntry = func(_ string, entry []byte) {
			s.expect(len(entry) < 9<<10 || !machine.AddsMessages(entry), "an entry has %d bytes", len(entry))
		}
		s.confirm(s.queue, s.nodes[0], 500, time.Minute)
		(&consumer{c: s.cluster, queue: s.queue, prefetch: 50, shared: true}).start()
	})
}

func hasUnackedKey(q *queue, key int) bool {
	for id, f := range q.fates {
		if q.work.keys[id] == key && !f.acked {
			return true
		}
	}
	return false
}

func TestPausesEndOnTimeThroughAMoveAndAPowerCut(t *testing.T) {
	const pause = 150 * time.Second
	for _, messages := range []int{3, 1000} { // Copies with a few messages go dormant, and the others spill.
		stage(t, 2, 5, 5, func(s scene) {
			s = s.withWorkQueue(0, pause)
			q, began := s.queue, s.Now()
			s.confirm(q, s.bystander(), messages, time.Minute)
			o := &consumer{c: s.cluster, queue: q, prefetch: 50, shared: true, steady: true, workMax: time.Millisecond}
			o.fails = func(uint32) bool { return s.Now() < began+pause }
			o.start()
			s.pass(20 * time.Second)
			s.replaceLeaders()
			s.wakeOneIn = 0 // The pause is to end on a dormant copy, so the simulator must stop waking copies at random.
			s.pass(began + pause - s.Now())
			leader, _ := s.copies()
			s.expect(len(q.Deliveries) == messages, "%d deliveries of %d messages", len(q.Deliveries), messages)
			s.expect(messages > 3 || leader.Raft.Replica(s.group).Dormant(), "the leader is not dormant")
			s.await("every retry", 5*time.Second, func() bool { return s.countAcked() == messages })
		})
	}
}

func TestAWorkerThatCrashesTakesOnlyItsPoisonWithIt(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		q := s.declareNow("jobs", amqp.Table{"x-delivery-limit": 2, "x-crash-blames": "oldest"})
		q.optional = true
		s.confirm(q, s.nodes[0], 10, time.Minute)
		crashes, done := 0, 0
		var work func()
		work = func() {
			s.connect(nil, func(k *connection) {
				isDying := false
				k.onEnd, k.onDelivery = work, func(d broker.Delivery) {
					if q.identify(s.cluster, d.Message.Body()) == 0 {
						crashes, isDying = crashes+1, true
						s.After(100*time.Millisecond, k.abandon)
					} else if !isDying {
						done++
						s.expect(!d.Message.Header().HasField("x-delivery-count"), "a good message was blamed")
						k.send(func(ch *broker.Channel) { ch.Settle(d.Tag, false, broker.Ack) })
					}
				}
				k.send(func(ch *broker.Channel) {
					ch.Consume(broker.Consume{Queue: q.Name}, func(_ string, err *amqp.Error) { k.ok(err) })
				})
			})
		}
		work()
		s.pass(10 * time.Second)
		s.expect(crashes == 3 && done == 9, "%d of 9 good messages outlived %d crashes", done, crashes)
	})
}
