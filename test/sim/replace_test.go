package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAQueueThatAsksForFiveCopiesBarsOnlyADrainThatCostsItOne(t *testing.T) {
	for _, c := range []struct {
		nodes, added, leavers int
		dead, refused         bool
	}{
		{nodes: 3, added: 1, leavers: 1, dead: true},
		{nodes: 3, added: 1, leavers: 1},
		{nodes: 4, added: 1, leavers: 1, dead: true},
		{nodes: 5, leavers: 1, dead: true},
		{nodes: 5, leavers: 2, dead: true},
		{nodes: 5, leavers: 1, refused: true},
		{nodes: 3, leavers: 1, dead: true, refused: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			stage(t, 3, c.nodes, 5, func(s scene) {
				wide := s.declareNow("wide", amqp.Table{"x-quorum-initial-group-size": int32(5)})
				s.confirm(wide, s.nodes[0], 5, time.Second)
				leavers := s.nodes[c.nodes-c.leavers : c.nodes]
				for _, n := range leavers {
					if c.dead {
						s.kill(n)
					}
				}
				s.pass(pick(s.cluster, 5*time.Second, 2*time.Minute))
				for range c.added {
					s.addNode()
				}
				s.pass(5 * time.Second)
				s.order(meta.Drain{Selection: named(leavers...)})
				s.pass(time.Second)
				s.expect(s.departing(leavers[0]) != c.refused, "the drain was refused: %v", !c.refused)
				for _, n := range leavers {
					if !c.refused {
						s.awaitDrained(n, 20*time.Second)
						s.expect(len(s.recordOf(wide).Desired) == c.nodes+c.added-c.leavers, "the queue is on %v", s.recordOf(wide).Desired)
					}
				}
				s.confirm(wide, s.nodes[0], 5, time.Second)
				s.copiesAsked = map[string]int{"wide": len(s.staying())}
				s.newConsumer(wide).start()
				for _, n := range leavers {
					s.start(n)
				}
			})
		})
	}
}

func TestOneNewMachineDoesNotReplaceBothALiveOneAndADeadOne(t *testing.T) {
	stage(t, 3, 3, 5, func(s scene) {
		q, dead := s.declareNow("q", nil), s.nodes[2]
		s.confirm(q, s.nodes[1], 5, time.Second)
		s.kill(dead)
		s.pass(5 * time.Second)
		s.addNode()
		s.pass(5 * time.Second)
		live := pick(s.cluster, s.nodes[0], s.nodes[3])
		s.order(meta.Drain{Selection: named(live)})
		s.pass(time.Second)
		s.order(meta.Drain{Selection: named(dead)})
		s.pass(time.Second)
		s.expect(s.departing(live) && !s.departing(dead), "the live node leaves: %v, and the dead one: %v", s.departing(live), s.departing(dead))
		s.addNode()
		s.pass(5 * time.Second)
		s.order(meta.Drain{Selection: named(dead)})
		s.awaitDrained(dead, 20*time.Second)
		s.expect(len(s.recordOf(q).Desired) == 3, "the queue is on %v", s.recordOf(q).Desired)
		s.newConsumer(q).start()
		s.start(dead)
	})
}
