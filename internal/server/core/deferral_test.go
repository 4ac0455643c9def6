package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The queues are idle enough to board for a move, but have not boarded yet. Some are in use again by the time that it is their turn.
func TestIdleQueuesThatWaitBehindAPilotAllMove(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", isPaused), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 7, func(c *Config) { c.PlacementGroups, c.BoardAfter = 12, time.Minute })
			_, others := r.holders(ident.MetaGroup)
			via, leaver := others[0], others[1]
			var queues []*meta.Queue
			for i := range 360 {
				queues = append(queues, r.declare(via, fmt.Sprint("q", i)))
				r.client(via, queues[i]).publish("first")
			}
			r.RunFor(15 * time.Second)
			r.do(via, meta.SetMoves{Paused: &isPaused})
			r.do(via, meta.Drain{Selection: selectionOf([]*machine{leaver})})
			for i := 0; i < len(queues); i += 7 {
				r.client(via, queues[i]).send("second")
			}
			r.do(via, meta.SetMoves{Paused: new(false)})
			began := r.Now()
			r.await("the leaver is drained", func() bool { return r.record(leaver).State == meta.Drained })
			if took := r.Now() - began; took > 2*time.Second {
				t.Errorf("the drain took %v", took)
			}
			r.converge(via)
			for _, q := range r.listQueues(via) {
				holders, _ := r.holders(q.Record.Group)
				for _, n := range holders {
					if known := n.Steward.Record(q.Record.Group); known.Generation != q.Record.Generation {
						t.Errorf("%s has generation %d of %s, and not %d", n.name, known.Generation, q.Name, q.Record.Generation)
					}
				}
			}
		})
	}
}
