package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/known"
)

// retryEach consumes "work", and fails the first so many deliveries. It publishes those to a queue and acks them, or with no queue rejects them.
func (g *guest) retryEach(count int, through string) { g.retryEachOf(heavyBytes, count, through) }

func (g *guest) retryEachOf(bytes, count int, through string) {
	g.retryEachIn("work", 10, bytes, count, through)
}

func (g *guest) retryEachIn(name string, prefetch int, bytes, count int, through string) {
	k := g.connectTo(g.vhost, g.nodes[2])
	k.onCancel, k.onPublished = func() {}, func(uint64, bool) {}
	k.onDelivery = func(d broker.Delivery) {
		count--
		hasFailed := count >= 0
		if !hasFailed {
			g.consumed++
		}
		k.send(func(ch *broker.Channel) {
			ch.Passed(d.Tag)
			outcome := broker.Ack
			if hasFailed && through == "" {
				outcome = broker.Reject
			} else if hasFailed {
				ch.Publish(amqp.NewMessage("", through, keyOf(d.Message), make([]byte, bytes)), false, 0)
			}
			ch.Settle(d.Tag, false, outcome)
		})
	}
	k.send(func(ch *broker.Channel) {
		ch.Qos(prefetch, 0, false, func(err *amqp.Error) { k.ok(err) })
		ch.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { k.ok(err) })
	})
}

// keyOf returns properties that have only a message's key, or nil if it has none.
func keyOf(m amqp.Message) amqp.Header {
	key, _ := m.Header().Field(keyHeader)
	if key == nil {
		return nil
	}
	return amqp.Properties{Headers: amqp.Table{keyHeader: key}}.Encode()
}

// publishWithKeys gives half of the messages one busy key, and spreads the rest over seven.
func (g *guest) publishWithKeys(name string, count int) {
	for i := range count {
		h := amqp.Properties{Headers: amqp.Table{keyHeader: fmt.Sprint(i % 2 * (1 + i%7))}}.Encode()
		g.connection.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", name, h, make([]byte, heavyBytes)), false, 0) })
		g.pass(10 * time.Millisecond)
	}
}

var littleMemory = core.MemoryPlan{Incoming: 1 << 10, Standing: 1 << 20, FanOut: 1 << 10, Sending: 1 << 10, Logging: 1 << 10, Reading: 1 << 10, Receiving: 1 << 10, Lines: 1, Waiting: 1, IDs: 1}

func TestABacklogIsWorkedOffThroughRetriesAtEveryLimit(t *testing.T) {
	const backlogBytes = 6 << 20
	const count = backlogBytes / heavyBytes
	limits := map[string]func(scene) (lift func()){
		"full disks": func(s scene) func() {
			var frees []func()
			for _, n := range s.nodes {
				frees = append(frees, s.occupy(n, 2<<20))
			}
			s.pass(5 * time.Second)
			s.expectAlarm()
			return func() {
				for _, free := range frees {
					free()
				}
			}
		},
		"a full vhost": func(s scene) func() {
			s.order(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "owner"}, Kind: meta.MaxStoredBytes, Value: backlogBytes}})
			s.pass(5 * time.Second)
			return func() {}
		},
		// Every account that messages use is then smaller than one of them. The memory alarm is a real node's, and package interop tests it.
		"little memory": func(s scene) func() {
			for _, n := range s.nodes {
				n.loop.Post(func() { n.Resize(littleMemory) })
			}
			s.pass(5 * time.Second)
			return func() {}
		},
	}
	kinds := map[string]amqp.Table{"plain": nil, "with priorities": {"x-max-priority": 5}, "with keys": {"x-group-header": keyHeader}}
	retries := map[string]string{"rejected": "", "published again": "work", "published to a retry queue": "retry"}
	for limit, reach := range limits {
		for kind, args := range kinds {
			for retry, through := range retries {
				t.Run(limit+"/"+kind+"/"+retry, func(t *testing.T) {
					stageNearTheAlarm(t, func(s scene) {
						owner, forth, back := s.newGuest("owner"), toQueue("retry"), toQueue("work")
						maps.Copy(forth, args)
						back["x-message-ttl"] = 1000
						owner.declare("work", forth, false)
						owner.declare("retry", back, false)
						if args["x-group-header"] == nil {
							owner.publish("work", backlogBytes)
						} else {
							owner.publishWithKeys("work", count)
						}
						s.pass(10 * time.Second)
						defer reach(s)()

						owner.retryEach(2*count, through)
						s.await("every message is acked", 10*time.Minute, func() bool { return owner.consumed == count })
						owner.leave()
					})
				})
			}
		}
	}
}

// pollEach gets the messages of "work" one by one, and acks them. It publishes the first so many again.
func (g *guest) pollEach(failures int) {
	k := g.connectTo(g.vhost, g.nodes[2])
	k.onPublished = func(uint64, bool) {}
	var poll func(*broker.Channel)
	poll = func(ch *broker.Channel) {
		ch.Get("work", false, func(d *broker.Delivery, err *amqp.Error) {
			if k.ok(err); d == nil {
				return
			}
			k.send(func(ch *broker.Channel) {
				ch.Passed(d.Tag)
				if failures--; failures >= 0 {
					ch.Publish(amqp.NewMessage("", "work", nil, make([]byte, heavyBytes)), false, 0)
				} else {
					g.consumed++
				}
				ch.Settle(d.Tag, false, broker.Ack)
				poll(ch)
			})
		})
	}
	k.send(poll)
}

func TestAPollerRetriesAJobOnFullDisks(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		const count = 6 << 20 / heavyBytes
		owner := s.newGuest("owner")
		owner.declare("work", nil, false)
		owner.publish("work", count*heavyBytes)
		s.pass(10 * time.Second)
		for _, n := range s.nodes {
			defer s.occupy(n, 2<<20)()
		}
		s.pass(5 * time.Second)

		owner.pollEach(1)
		s.await("every message is acked", time.Minute, func() bool { return owner.consumed == count })
		owner.leave()
	})
}

func TestABacklogGoesTwiceRoundARetryLoopWithTwoMebibytesFree(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		const count = 6 << 20 / heavyBytes
		owner, back := s.newGuest("owner"), toQueue("work")
		back["x-message-ttl"] = 1000
		owner.declare("work", toQueue("retry"), false)
		owner.declare("retry", back, false)
		owner.publish("work", count*heavyBytes)
		s.pass(10 * time.Second)
		for _, n := range s.nodes {
			defer s.occupy(n, 2<<20)()
		}
		s.pass(5 * time.Second)

		owner.retryEach(2*count, "")
		s.await("every message is acked", 10*time.Minute, func() bool { return owner.consumed == count })
		owner.leave()
	})
}

const smallBacklog = 30_000

// rejectSmallMessages sends a backlog of empty messages twice round a retry loop, with no room on one disk for the records of their deaths.
func (s scene) rejectSmallMessages() (owner *guest, enlarge func()) {
	owner, back := s.newGuest("owner"), toQueue("work")
	back["x-message-ttl"] = 1000
	owner.declare("work", toQueue("retry"), false)
	owner.declare("retry", back, false)
	for range smallBacklog / 1000 {
		owner.connection.send(func(ch *broker.Channel) {
			for range 1000 {
				ch.Publish(amqp.NewMessage("", "work", nil, nil), false, 0)
			}
		})
		s.pass(100 * time.Millisecond)
	}
	s.pass(5 * time.Second)
	enlarge = s.occupy(s.nodes[0], 2<<20)
	s.pass(5 * time.Second)
	owner.consume("work", 2*smallBacklog)
	return owner, enlarge
}

func TestABacklogOfSmallMessagesGetsThroughARetryLoopOnAFullDisk(t *testing.T) {
	known.Bug(t, "records-of-deaths-stall-a-full-disk", "every message is acked")
	stageNearTheAlarm(t, func(s scene) {
		owner, enlarge := s.rejectSmallMessages()
		s.await("every message is acked", 3*time.Minute, func() bool { return owner.consumed == smallBacklog })
		enlarge()
		owner.leave()
	})
}

func TestARetryLoopThatOutgrowsADiskIsReportedAndGoesOnOnceThatIsEnlarged(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		owner, enlarge := s.rejectSmallMessages()
		s.pass(time.Minute)
		blocked := s.awaitWarning(health.DiskFull).Blocked
		s.expect(strings.Contains(fmt.Sprintf("%+v", blocked), "cannot be consumed"), "the advice is %+v", blocked)
		enlarge()
		s.await("every message is acked", 3*time.Minute, func() bool { return owner.consumed == smallBacklog })
		owner.leave()
	})
}

func TestADeadLetterOfOverHalfTheFreeSpaceArrives(t *testing.T) {
	known.Bug(t, "large-letter-waits-for-room", "the letter arrives")
	stageOnSmallDisks(t, 3, func(s scene) {
		g := s.newGuest("owner")
		defer g.rejectALargeLetter()()
		s.await("the letter arrives", time.Minute, func() bool { return g.consumed == 1 })
		g.leave()
	})
}

// The backlog comes from dense cold files, and each retry is written to the log, where it takes more room.
func TestABacklogThatFillsTheDisksGoesRoundWhateverTheSizeOfItsMessages(t *testing.T) {
	for bytes, through := range map[int]string{16_000: "retry", 75_000: "work", 275_000: ""} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			t.Parallel()
			c := newCluster(0, nil)
			err := c.play(func() {
				c.found(shape{
					nodes: 3, racks: 3, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond,
					diskBytes: []int64{128 << 20}, otherPart: 0.3, config: core.Config{SegmentBytes: 1 << 20},
				})
				s := scene{cluster: c}
				owner, back, count := s.newGuest("owner"), toQueue("work"), 0
				back["x-message-ttl"] = 1000
				owner.declare("work", toQueue("retry"), false)
				owner.declare("retry", back, false)
				for ; !slices.ContainsFunc(s.nodes, (*node).DiskFull); count++ {
					owner.connection.send(func(ch *broker.Channel) { ch.Publish(amqp.NewMessage("", "work", nil, make([]byte, bytes)), false, 0) })
					s.pass(time.Duration(bytes) * 100)
				}
				s.pass(10 * time.Second)

				owner.retryEachOf(bytes, 2*count, through)
				s.await("every message is acked", 10*time.Minute, func() bool { return owner.consumed == count })
				owner.leave()
				c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// stageOnEmptyDisks leaves it to the script to fill them.
func stageOnEmptyDisks(t *testing.T, diskBytes int64, segmentBytes int, script func(scene)) {
	t.Parallel()
	c := newCluster(0, nil)
	err := c.play(func() {
		c.found(shape{
			nodes: 3, racks: 3, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond,
			diskBytes: []int64{diskBytes}, otherPart: 0.3, config: core.Config{SegmentBytes: segmentBytes},
		})
		script(scene{cluster: c})
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// fillDisks publishes to some queues in turn until an alarm is on.
func (g *guest) fillDisks(bytes int, names ...string) (count int) {
	for ; !slices.ContainsFunc(g.nodes, (*node).DiskFull); count++ {
		m := amqp.NewMessage("", names[count%len(names)], nil, make([]byte, bytes))
		g.connection.send(func(ch *broker.Channel) { ch.Publish(m, false, 0) })
		g.pass(time.Duration(bytes) * 100)
	}
	g.pass(10 * time.Second)
	return count
}

// Each letter that has gone round stays in "work" until "audit" has it too, which needs room.
func TestRetriesLeaveRoomForAnAuditThatLagsOnFullDisks(t *testing.T) {
	known.Bug(t, "retries-outrun-their-audit-on-full-disks", "the retries have left")
	stageNearTheAlarm(t, func(s scene) {
		const count, freeBytes = 8 << 20 / heavyBytes, 8 << 20
		owner, back := s.newGuest("owner"), toQueue("work")
		back["x-message-ttl"] = 100
		owner.declare("work", amqp.Table{"x-dead-letter-exchange": "amq.fanout"}, false)
		owner.declare("retry", back, true)
		owner.declare("audit", nil, true)
		owner.publish("work", count*heavyBytes)
		s.pass(10 * time.Second)
		for _, n := range s.nodes {
			defer s.occupy(n, freeBytes)()
		}
		s.pass(5 * time.Second)

		owner.retryEach(2*count, "")
		s.pass(time.Minute)
		left, _, _ := s.nodes[0].disk.Space()
		s.expect(left > freeBytes/4, "the retries have left %d bytes", left)
		owner.consume("audit", 0)
		s.await("every job and every copy is acked", 10*time.Minute, func() bool { return owner.consumed == 3*count })
		owner.leave()
	})
}

func TestADiskAtTheEdgeOfItsAlarmIsNotHandedLeadersAtEachFlip(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		edgy := s.leader(s.group)
		for range 10 {
			undo := s.occupy(edgy, 0)
			s.await("another node leads", 10*time.Second, func() bool { return edgy.DiskFull() && s.leader(s.group) != edgy })
			s.pass(time.Second)
			undo()
			s.await("the alarm ends", 10*time.Second, func() bool { return !edgy.DiskFull() })
			s.pass(time.Second)
			s.expect(s.leader(s.group) != edgy, "it leads again a second after its alarm")
		}
		s.await("it leads again", time.Minute, func() bool { return s.leader(s.group) == edgy })
	})
}

func TestAWorkerThatHoldsVeryLargeJobsPublishesThemAgainOnFullDisks(t *testing.T) {
	known.Bug(t, "large-held-jobs-stall-full-disks", "every message is acked")
	stageOnEmptyDisks(t, 256<<20, 4<<20, func(s scene) {
		const bytes = 3_000_000
		owner := s.newGuest("owner")
		owner.declare("work", nil, false)
		back := toQueue("work")
		back["x-message-ttl"] = 1000
		owner.declare("retry", back, false)
		count := owner.fillDisks(bytes, "work")
		owner.retryEachIn("work", 50, bytes, 2*count, "retry")
		s.await("every message is acked", 10*time.Minute, func() bool { return owner.consumed == count })
		owner.leave()
	})
}
