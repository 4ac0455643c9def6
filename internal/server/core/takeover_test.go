package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue"
)

func TestAnExclusiveQueueThatIsTakenOverOutlivesItsFormerOwnersNode(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		declare := func(n *machine) *meta.Queue {
			owner := meta.Owner{Node: n.Mesh.Self(), Boot: n.Mesh.Boot(), Connection: 1}
			return r.do(n, meta.DeclareQueue{VHost: "/", Name: "q", Owner: owner}).Queue
		}
		former, next := r.nodes[1], r.nodes[2]
		q := declare(former)
		r.do(former, meta.Abandon{Group: q.Group, Owner: q.Owner})
		if taken := declare(next); taken.Group != q.Group {
			r.Fatal("the queue was not taken over")
		}
		c := r.client(next, q)
		call(r, next, func(done func(queue.Stats, error)) { c.queue.Redeclare(done) })
		c.publish("a")
		r.converge(next)
		r.crash(former)
		c.publish("b")
		if stats := call(r, next, c.queue.Stats); stats.Ready != 2 {
			r.Errorf("it has %d messages", stats.Ready)
		}
	})
}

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
