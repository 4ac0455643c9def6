package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func TestAnExclusiveQueueCanBeDeclaredAgainJustAfterItsNodeHasDied(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		own := broker.QueueDeclare{Name: "q", Exclusive: true}
		r.declarer(r.nodes[1]).create(own)
		next := r.declarer(r.nodes[2])
		r.converge(r.nodes[2])
		r.crash(r.nodes[1])
		next.create(own)
	})
}

// A firewall that resets connections looks the same for a while.
func TestADrainWaitsALittleForANodeThatBeginsToRefuseConnections(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		here := r.metadataLeader()
		away := except(r.nodes, here)[0]
		r.lodge(away, "q", here)
		r.converge(here)
		r.do(here, meta.SetMoves{Paused: new(true)})
		r.do(here, meta.Drain{Selection: meta.Selection{Nodes: []string{r.record(away).Name}}, AllowSharedRacks: true})
		r.RunFor(time.Second)
		r.stop(away)
		for _, want := range []int{1, 0} {
			r.RunFor(8 * time.Second)
			if got := call(r, here, here.Feed.Status).Queues; got != want {
				r.Errorf("%d queues are left, want %d", got, want)
			}
		}
	})
}
