package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// These clusters are large, so by default only a few are played.
func TestZones(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Zones, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	} else {
		runChosenSeeds(t, Zones)
	}
}

// acrossZones plays a script in three zones that are 2 ms apart, and in three that are 30 ms apart.
func acrossZones(t *testing.T, seeds uint64, nodes int, script func(scene), setUp ...func(*cluster)) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(fmt.Sprint(nodes, " nodes, ", roundTrip), func(t *testing.T) {
			t.Parallel()
			stage(t, seeds, nodes, 6, script, append([]func(*cluster){inThreeZones(roundTrip)}, setUp...)...)
		})
	}
}

// loseLeadingZone cuts the power of the zone that leads the metadata, under load.
func (s scene) loseLeadingZone() (lost []*node) {
	s.manyQueues()
	p := s.newPublisher(s.queue)
	p.gapMax = 200 * time.Millisecond
	p.start()
	lost = s.zoneOf(s.leader(ident.MetaGroup))
	for _, n := range lost {
		s.cutPower(n)
	}
	s.expectService(3 * time.Second)
	s.pass(seatsWithin)
	return lost
}

func (s scene) awaitThreeRunningZones(limit time.Duration) {
	s.await("every group has all its voters running, in three zones", limit, func() bool {
		return !slices.ContainsFunc(s.metadata.Queues.Records(), func(q *meta.Queue) bool {
			zones := map[string]bool{}
			for _, n := range s.voters(q.Group) {
				if zones[s.zoneOfRack[n.rack]] = true; !n.running() || n.paused {
					return true
				}
			}
			return len(zones) < 3
		})
	})
}

func TestALostZoneIsReplacedWithoutAnOperator(t *testing.T) {
	for nodes, hangsEarly := range map[int]bool{6: true, 9: false} {
		acrossZones(t, 1, nodes, func(s scene) {
			lost := s.loseLeadingZone()
			for _, n := range s.where((*node).running) {
				stops[pick(s.cluster, "stopped and rebooted", "without power")](s.cluster, n)
				s.pass(s.between(0, 8*time.Second))
				s.start(n)
				s.expectServiceThrough(n, backWithin)
				s.pass(3 * time.Second)
			}

			var hung *node
			for i := range lost {
				name := fmt.Sprint("new", i)
				hung = s.newMachine(name, name, name, fmt.Sprint("r", 6+i%2))
				s.start(hung)
			}
			// It hangs as soon as it has joined, or at the very moment of the plan.
			due := s.RunUntil(2*time.Minute, func() bool {
				m, joined := s.record(hung)
				desired, _ := s.metadata.Queues.Load(m.ID)
				return hangsEarly && joined || desired > 1
			})
			s.expect(due, "no replacement was given copies")
			hung.paused = true
			hung.loop.Pause()
			s.await("the lost zone is given up", 90*time.Second, func() bool { m, _ := s.record(lost[0]); return m.Lost })
			s.awaitThreeRunningZones(30 * time.Second)
			hung.paused = false
			hung.loop.Resume()

			s.order(meta.Drain{Selection: meta.Selection{Zones: []string{s.zoneOfRack[lost[0].rack]}}})
			s.awaitDrained(lost[0], 5*time.Second)
			s.startAll(nil)
			s.await("the old zone has erased itself", 10*time.Second, func() bool {
				return !slices.ContainsFunc(lost, func(n *node) bool { return !n.running() || len(n.Raft.Replicas()) > 0 })
			})
		})
	}
}

func TestALostZoneIsReplacedUnderItsOwnNamesAtNewAddresses(t *testing.T) {
	acrossZones(t, 1, 6, func(s scene) {
		for _, old := range s.loseLeadingZone() {
			s.condemn(old)
			old.scrapped = true
			s.start(s.newMachine("new "+old.name, old.claim, "new-"+old.name, old.rack))
		}
		s.awaitThreeRunningZones(2 * time.Minute)
	})
}

func TestAConfirmCostsOneRoundTripBetweenZones(t *testing.T) {
	acrossZones(t, 2, 9, func(s scene) {
		const local = 5 * time.Millisecond // The hops inside a zone, the disk and the scene's own polling.
		for _, pause := range []time.Duration{0, 10 * time.Millisecond, 20 * time.Second} {
			for _, through := range s.zoneOf(s.leader(s.group)) {
				s.confirm(s.queue, through, 1, time.Second) // It finds the queue.
				s.pass(pause)
				s.confirm(s.queue, through, 1, time.Second)
				p := s.queue.Publishes[len(s.queue.Publishes)-1]
				took := p.Answered - p.Sent
				s.expect(took >= s.zoneRoundTrip && took <= s.zoneRoundTrip+local, "after %v, a confirm through %s took %v", pause, through.name, took)
			}
		}
		s.newConsumer(s.queue).start()
	})
}

// redeclare does what a framework does as it connects, and then binds some more keys.
func (s scene) redeclare(through *node, limit time.Duration, keys ...string) {
	finished := false
	s.insistThrough(func(n *node) bool { return n == through }, "declare and bind", func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareExchange(broker.ExchangeDeclare{Name: "events", Type: "direct", Durable: true}, func(*amqp.Error) {})
		ch.DeclareQueue(broker.QueueDeclare{Name: s.queue.Name, Durable: true}, func(broker.QueueInfo, *amqp.Error) {})
		for _, key := range keys {
			ch.Bind(broker.Binding{Source: "events", Destination: s.queue.Name, Key: key}, func(*amqp.Error) {})
		}
		ch.Bind(broker.Binding{Source: "events", Destination: s.queue.Name, Key: s.queue.Name}, done)
	}, func() { finished = true })
	s.expect(s.RunUntil(limit, func() bool { return finished }), "%s has not declared and bound within %v", through.name, limit)
}

func TestAFrameworkRedeclaresThroughAChangeOfTheMetadatasLeader(t *testing.T) {
	acrossZones(t, 3, 9, func(s scene) {
		through := s.any(func(n *node) bool { return !slices.Contains(s.voters(ident.MetaGroup), n) })
		s.redeclare(through, time.Second)
		for _, n := range s.nodes {
			p := s.newPublisher(s.queue)
			p.exchange, p.gapMax, p.suits = "events", 300*time.Millisecond, func(o *node) bool { return o == n || !s.serving(n) }
			p.start()
		}
		s.traffic()
		s.pass(time.Second)

		// Each of the four commands goes to the leader and is committed, which takes two round trips at any time.
		usual, drained := 8*s.zoneRoundTrip, s.leader(ident.MetaGroup)
		s.drain(drained)
		for end, i := s.Now()+3*time.Second, 0; s.Now() < end; i++ {
			s.redeclare(through, usual+300*time.Millisecond, fmt.Sprint("key", i))
		}
		s.expect(s.leader(ident.MetaGroup) != drained, "the drain has not moved the metadata")

		dead := s.leader(ident.MetaGroup)
		s.cutPower(dead)
		s.redeclare(s.any(func(n *node) bool { return n != dead && n != drained }), 1500*time.Millisecond)
	})
}
