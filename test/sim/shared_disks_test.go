package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/core"
)

// The backlog grows after the drain is accepted, and before its copy has moved. The five minutes begin when the pause ends.
func TestAnAcceptedDrainEndsThoughItsQueueGrowsMeanwhile(t *testing.T) {
	stageCrowded(t, 4, core.Config{}, func(s scene) {
		undo := s.occupy(s.bystander(), 8<<20)
		s.hoard(s.queue, 256<<10)
		s.pass(3 * time.Second)
		leaving, _ := s.copies()
		s.order(meta.SetMoves{Paused: new(true)})
		s.must(s.tryDrain(meta.Drain{Selection: named(leaving)}))
		s.flood(s.nodes[0], 8<<20, "", s.queue)
		s.pass(5 * time.Second)

		s.order(meta.SetMoves{Paused: new(false)})
		s.awaitDrained(leaving, 5*time.Minute)
		undo()
		s.consume(s.queue, s.nodes[0])
	})
}

// connectTo opens a connection to a vhost other than the usual one.
func (s scene) connectTo(vhost string, n *node) *connection {
	k := &connection{c: s.cluster, node: n, process: n.process, onPublished: func(uint64, bool) {}}
	n.loop.Post(func() {
		k.conn = k.process.Broker.ConnectTrusted(vhost)
		k.channel = k.conn.OpenChannel(k)
	})
	return k
}

func TestAVHostThatFillsTheDisksDoesNotStopAnother(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		s.order(meta.PutVHost{Name: "hoarder"})
		s.pass(time.Second)
		hoarder := s.connectTo("hoarder", s.nodes[1])
		hoarder.send(func(ch *broker.Channel) {
			ch.DeclareQueue(broker.QueueDeclare{Name: "pile", Durable: true}, func(_ broker.QueueInfo, err *amqp.Error) { hoarder.ok(err) })
		})
		s.pass(time.Second)
		for range smallDisk / 2 / heavyBytes {
			hoarder.send(func(ch *broker.Channel) {
				ch.Publish(amqp.NewMessage("", "pile", nil, make([]byte, heavyBytes)), false, 0)
			})
			s.pass(10 * time.Millisecond)
		}

		confirmed := s.send(s.queue, s.nodes[0], 1)
		s.await("a confirm in the other vhost", time.Minute, func() bool { return confirmed() == 1 })
		hoarder.abandon()
		s.order(meta.DeleteVHost{Name: "hoarder"})
	})
}

// guest is a client of a vhost of its own, whose messages no history follows.
type guest struct {
	scene
	*connection
	vhost    string
	consumed int
}

func (s scene) newGuest(vhost string) *guest {
	s.order(meta.PutVHost{Name: vhost})
	s.pass(time.Second)
	return &guest{scene: s, connection: s.connectTo(vhost, s.nodes[1]), vhost: vhost}
}

// declare makes a queue, and binds it to amq.fanout if it is to get what goes there.
func (g *guest) declare(name string, args amqp.Table, isBound bool) {
	g.connection.send(func(ch *broker.Channel) {
		ch.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true, Args: args}, func(_ broker.QueueInfo, err *amqp.Error) { g.ok(err) })
		if isBound {
			ch.Bind(broker.Binding{Source: "amq.fanout", Destination: name}, func(err *amqp.Error) { g.ok(err) })
		}
	})
	g.pass(time.Second)
}

func (g *guest) publish(name string, bytes int) {
	for range bytes / heavyBytes {
		g.connection.send(func(ch *broker.Channel) {
			ch.Publish(amqp.NewMessage("", name, nil, make([]byte, heavyBytes)), false, 0)
		})
		g.pass(10 * time.Millisecond)
	}
}

// consume rejects the first so many deliveries, and acks the rest.
func (g *guest) consume(name string, rejections int) {
	k := g.connectTo(g.vhost, g.nodes[2])
	k.onCancel = func() {}
	k.onDelivery = func(d broker.Delivery) {
		outcome := broker.Reject
		if rejections--; rejections < 0 {
			outcome = broker.Ack
			g.consumed++
		}
		k.send(func(ch *broker.Channel) {
			ch.Passed(d.Tag)
			ch.Settle(d.Tag, false, outcome)
		})
	}
	k.send(func(ch *broker.Channel) {
		ch.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { k.ok(err) })
	})
}

func (g *guest) leave() {
	g.abandon()
	g.order(meta.DeleteVHost{Name: g.vhost})
}

func (s scene) expectAlarm() {
	s.expect(slices.ContainsFunc(s.nodes, func(n *node) bool { return n.DiskFull() }), "no disk is full")
}

// passTraffic sends many times what the alarms keep back through the usual queue, which is consumed: steadily, and then in a burst.
func (s scene) passTraffic() {
	before := len(s.queue.Publishes)
	for range 500 {
		s.flood(s.nodes[0], heavyBytes, "", s.queue)
		s.pass(20 * time.Millisecond)
	}
	s.flood(s.nodes[0], 200*heavyBytes, "", s.queue)
	s.awaitConsumed(s.queue, before+700)
	s.expectNobodyRefused()
}

// The hoarder has many queues, and its messages expire into a fanout, whose letters may pass the alarm.
func TestAVHostWhoseLettersFanOutOnFullDisksDoesNotStopAnother(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		hoarder := s.newGuest("hoarder")
		for i := range 20 {
			hoarder.declare(fmt.Sprint(i), nil, true)
		}
		hoarder.declare("pile", amqp.Table{"x-message-ttl": 60_000, "x-dead-letter-exchange": "amq.fanout"}, false)
		hoarder.publish("pile", smallDisk/2)
		s.pass(2 * time.Minute)
		s.expectAlarm()

		s.consume(s.queue, s.nodes[0])
		s.passTraffic()
		s.expectAlarm()
		hoarder.leave()
	})
}

// A vhost's backlog from before the alarm does not count against it, even if it is the largest.
func TestTheLargestVHostGoesOnWhenSmallerOnesFillTheDisks(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		idle := s.declareNow("idle", nil)
		s.hoard(idle, 4<<20)
		hoarders := []*guest{s.newGuest("first"), s.newGuest("second")}
		for _, h := range hoarders {
			h.declare("pile", nil, false)
		}
		for range 32 {
			for _, h := range hoarders {
				h.publish("pile", 256<<10)
			}
		}
		s.pass(10 * time.Second)
		s.expectAlarm()

		s.consume(s.queue, s.nodes[0])
		s.passTraffic()
		s.expectAlarm()
		for _, h := range hoarders {
			h.leave()
		}
		s.consume(idle, s.nodes[0])
	})
}

func TestANewQueueIsServedThoughEveryDiskIsFull(t *testing.T) {
	stageOnSmallDisks(t, 4, func(s scene) {
		other := s.newGuest("other")
		for _, n := range s.nodes {
			defer s.occupy(n, smallDisk/25)()
		}
		s.await("every node is known to be full", time.Minute, func() bool {
			return !slices.ContainsFunc(s.nodes[0].Feed.Cluster().Nodes, func(n meta.Node) bool { return !n.Full })
		})
		s.pass(5 * time.Second)
		other.declare("fresh", nil, false)
		other.consume("fresh", 0)
		other.publish("fresh", 100*heavyBytes)
		s.await("the messages", time.Minute, func() bool { return other.consumed == 100 })
		other.leave()
	})
}

// stageNearTheAlarm has disks of 512 MiB, with about 10 MiB left before their alarms. Those keep back enough for several queues' letters.
func stageNearTheAlarm(t *testing.T, script func(scene)) {
	t.Parallel()
	c := newCluster(0, nil)
	err := c.play(func() {
		c.found(shape{
			nodes: 3, racks: 3, netDelay: 500 * time.Microsecond, diskDelay: time.Millisecond,
			diskBytes: []int64{512 << 20}, otherPart: 0.925, config: core.Config{SegmentBytes: 512 << 10, CheckpointBytes: 4 << 10},
		})
		script(scene{cluster: c})
		c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

// What is kept for other vhosts must leave letters the room that they need to go on.
func TestLettersGetThroughTheirDelaysOnDisksThatAnotherVHostHasFilled(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		const bytes = 4 << 20
		owner, hoarder := s.newGuest("owner"), s.newGuest("hoarder")
		for i, ttlMillis := range []int{60_000, 1000, 1000, 1000} {
			args := toQueue(fmt.Sprint(i + 1))
			args["x-message-ttl"] = ttlMillis
			owner.declare(fmt.Sprint(i), args, false)
		}
		owner.declare("4", nil, false)
		hoarder.declare("pile", nil, false)
		owner.publish("0", bytes)
		hoarder.publish("pile", smallDisk/2)
		s.expectAlarm()
		s.pass(2 * time.Minute)

		owner.consume("4", 0)
		s.await("all the letters", 10*time.Minute, func() bool { return owner.consumed == bytes/heavyBytes })
		owner.leave()
		hoarder.leave()
	})
}

func TestARetryLoopGoesRoundOnDisksThatAnotherVHostHasFilled(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		const count = 64
		owner, hoarder := s.newGuest("owner"), s.newGuest("hoarder")
		back := toQueue("work")
		back["x-message-ttl"] = 1000
		owner.declare("work", toQueue("retry"), false)
		owner.declare("retry", back, false)
		hoarder.declare("pile", nil, false)
		owner.publish("work", count*heavyBytes)
		hoarder.publish("pile", smallDisk/2)
		s.expectAlarm()

		owner.consume("work", 3*count)
		s.await("every message is acked", 10*time.Minute, func() bool { return owner.consumed == count })
		owner.leave()
		hoarder.leave()
	})
}

// On a small disk, the spare files that traffic leaves behind can take all the free space that the alarm kept back.
func TestAVHostGoesOnWhileTheOnlyRoomLeftIsInSpareFiles(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		other := s.newGuest("other")
		other.declare("work", nil, false)
		other.consume("work", 0)
		const before, after = 2000, 200
		other.publish("work", before*heavyBytes)
		for _, n := range s.nodes {
			defer s.occupy(n, 2<<20)()
		}
		other.publish("work", after*heavyBytes)
		s.pass(10 * time.Second)
		// A log that is low on room has a file beyond its head and its three spares only once the head is half full.
		const surplusFromBytes = 5 * 512 << 10
		extra := 0
		for ; slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Log.Stats().DiskBytes < surplusFromBytes }); extra++ {
			s.expect(extra < after, "some log never has a surplus file")
			other.publish("work", heavyBytes)
			s.pass(3 * time.Second)
		}
		for _, n := range s.nodes {
			free, _, _ := n.disk.Space()
			s.addOtherFile(n.disk, "rest", free)
			defer n.disk.Remove("rest")
		}
		s.pass(5 * time.Second)
		other.publish("work", after*heavyBytes)
		s.await("the messages", 2*time.Minute, func() bool { return other.consumed == before+2*after+extra })
		other.leave()
	})
}

// The first hop of each chain has a backlog, and only the last hop frees any room.
func TestAnEmptyVHostStallsNoChainOfDelaysOnFullDisks(t *testing.T) {
	stageNearTheAlarm(t, func(s scene) {
		const chains, count = 12, 96
		owner := s.newGuest("owner")
		owner.declare("end", nil, false)
		for i := range chains {
			delay := toQueue("end")
			delay["x-message-ttl"] = 30_000
			owner.declare(fmt.Sprint("delay", i), delay, false)
			owner.declare(fmt.Sprint("work", i), toQueue(fmt.Sprint("delay", i)), false)
			owner.publish(fmt.Sprint("work", i), count*heavyBytes)
		}
		s.pass(5 * time.Second)
		for _, n := range s.nodes {
			defer s.occupy(n, 8<<20)()
		}
		s.pass(5 * time.Second)
		s.expectAlarm()

		owner.consume("end", 0)
		for i := range chains {
			owner.consume(fmt.Sprint("work", i), count)
		}
		s.await("all the letters", 5*time.Minute, func() bool { return owner.consumed == chains*count })
		owner.leave()
	})
}

// To drop its letters may be the only way to make room, which takes a second delete.
func TestAQueueWhoseLettersFindNoRoomCanBeDeleted(t *testing.T) {
	stageOnSmallDisks(t, 3, func(s scene) {
		owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[1]), vhost: "/"}
		for i := range 4 {
			owner.declare(fmt.Sprint(i), nil, true)
		}
		owner.declare("pile", amqp.Table{"x-message-ttl": 60_000, "x-dead-letter-exchange": "amq.fanout"}, false)
		owner.publish("pile", smallDisk/2)
		owner.abandon()
		s.pass(2 * time.Minute)
		s.expectAlarm()
		for _, name := range []string{"pile", "0", "1", "2", "3"} {
			dropped := 0
			s.perform(s.nodes[0], "the delete", 15*time.Second, func(ch *broker.Channel, done func(*amqp.Error)) {
				count := func(n int, err *amqp.Error) { dropped = n; done(err) }
				ch.DeleteQueue(name, false, false, func(n int, err *amqp.Error) {
					if name != "pile" || err != nil {
						count(n, err)
						return
					}
					closed := s.recordsOnceNamed(name)
					s.expect(len(closed) == 1, "the first delete has dropped the letters")
					ch.DeleteQueueWithCare(closed[0].Name, 0, false, false, count)
				})
			})
			s.expect(dropped > 0, "%s was empty", name)
		}
	})
}

// attempt runs a command, and returns its answer.
func (s scene) attempt(cmd meta.Command) (err error) {
	n, isAnswered := s.nodes[0], false
	n.loop.Post(func() { n.Feed.Do(cmd, func(_ meta.Result, e error) { err, isAnswered = e, true }) })
	s.await(fmt.Sprintf("an answer to %T", cmd), time.Minute, func() bool { return isAnswered })
	return err
}

func TestTheCatalogLeavesFullDisksTheRoomToDeleteABacklog(t *testing.T) {
	note := strings.Repeat("z", 8<<10)
	for kind, grow := range map[string]func(name string) meta.Command{
		"queues": func(name string) meta.Command {
			return meta.DeclareQueue{VHost: "/", Name: name, Durable: true, Args: amqp.Table{"note": note}}
		},
		"exchanges": func(name string) meta.Command {
			return meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: name, Type: "direct", Durable: true, Args: amqp.Table{"note": note}}}
		},
		"bindings": func(name string) meta.Command {
			return meta.Bind{Binding: meta.Binding{VHost: "/", Source: "amq.direct", Destination: "pile", Key: name, Args: amqp.Table{"note": note}}}
		},
		"policies": func(name string) meta.Command {
			return meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: name, Pattern: "^" + name + note[:200] + "$", Definition: amqp.Table{"max-length": int32(1)}}}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			stageOnSmallDisks(t, 3, func(s scene) {
				owner := &guest{scene: s, connection: s.connectTo("/", s.nodes[1]), vhost: "/"}
				owner.declare("pile", nil, false)
				owner.publish("pile", smallDisk/2)
				s.expectAlarm()
				owner.abandon()

				var err error
				for i := 0; i < 1000 && err == nil; i++ {
					err = s.attempt(grow(fmt.Sprint(i)))
				}
				s.expect(errors.Is(err, health.CatalogDisk), "the last of the %s is answered: %v", kind, err)
				s.must(s.attempt(meta.DeclareQueue{VHost: "/", Name: "pile", Durable: true}))
				k := s.connectTo("/", s.nodes[0])
				k.send(func(ch *broker.Channel) {
					ch.DeleteQueue("pile", false, false, func(_ int, err *amqp.Error) { k.ok(err) })
				})
				s.await("room", time.Minute, func() bool { return !slices.ContainsFunc(s.nodes, (*node).DiskFull) })
				s.pass(5 * time.Second)
				s.must(s.attempt(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "later", Type: "direct", Durable: true}}))
			})
		})
	}
}
