package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

func TestARemovedIslandConfirmsNothingForANamesakeBeforeFinalizing(t *testing.T) {
	removeAnIsland(t, false)
}

func TestARemovedIslandBehindARejectingFirewallConfirmsNothingForANamesake(t *testing.T) {
	known.Bug(t, "removed-island-confirms-before-finalize", "the deleted queue has confirmed")
	removeAnIsland(t, true)
}

func removeAnIsland(t *testing.T, isRejected bool) {
	r := newRig(t, 0, 9, underThird)
	voters, _ := r.keepQueuesOff()
	other := r.declare(voters[0], "other")
	r.converge(voters[0])
	island, _ := r.holders(other.Group)
	b := r.broadcaster(island[0])
	b.create(broker.QueueDeclare{Name: "orders"})
	r.converge(voters[0])
	r.partition(island[:2]...)
	r.RunFor(30 * time.Second)
	for _, voter := range voters {
		b.node.loop.Post(func() { b.node.Mesh.Broken(voter.name, isRejected) })
	}
	r.do(voters[0], meta.DeleteQueue{Group: other.Group}) // No drain ends while that needs the island.
	it := meta.Selection{Nodes: []string{island[0].name}}
	r.do(voters[0], meta.Drain{Selection: it, AllowSharedRacks: true})
	for range 15 {
		b.isConfirmed("", "orders")
		r.RunFor(10 * time.Second)
	}
	r.do(voters[0], meta.Remove{Selection: it})
	if r.RunFor(15 * time.Second); r.declaresDurable(voters[0], "orders") && !island[0].CutOff() && b.isConfirmed("", "orders") {
		t.Error("the deleted queue has confirmed a message for its successor")
	}
}

func TestANamedExclusiveQueueOutlastsALongOutageOfTheMetadata(t *testing.T) {
	known.Bug(t, "named-exclusive-queue-stops-in-an-outage", "the queue has stopped")
	r := newRig(t, 0, 7)
	voters, others := r.keepQueuesOff()
	b := r.broadcaster(others[0])
	b.create(broker.QueueDeclare{Name: "replies", Exclusive: true})
	r.stop(voters[:3]...)
	for began := r.Now(); r.Now()-began < 3*time.Minute; r.RunFor(10 * time.Second) {
		if !b.isConfirmed("", "replies") {
			t.Fatalf("the queue has stopped after %v", r.Now()-began)
		}
	}
}
