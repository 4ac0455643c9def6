package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func (r *rig) upgradeBinaries() {
	r.stop(r.nodes...)
	r.flags = nil
	r.start(r.nodes...)
	r.converge(r.nodes[0])
}

func (r *rig) isCarriedOut() bool {
	v := call(r, r.nodes[0], r.nodes[0].Feed.Status).Version
	return v.Active >= version.Fourth && v.CarriedOut
}

func TestAnUpgradeIsNotCarriedOutWhileACopyWaitsForANodeInMaintenance(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		r.upgradeBinaries()
		here := r.nodes[0]
		q := r.declarer(here).create(broker.QueueDeclare{Name: "q"})
		r.client(here, q).publish("1")
		away := meta.Selection{Nodes: []string{r.nodes[2].name}}
		r.do(here, meta.SetMaintenance{Selection: away, On: true})
		r.do(here, meta.Finalize{})
		if r.RunFor(time.Minute); r.isCarriedOut() {
			r.Fatal("it is carried out with two copies")
		}
		r.do(here, meta.SetMoves{Paused: new(true)})
		r.do(here, meta.SetMaintenance{Selection: away})
		if r.RunFor(time.Minute); r.isCarriedOut() {
			r.Fatal("it is carried out before the third copy is made")
		}
		r.do(here, meta.SetMoves{Paused: new(false)})
		r.await("it is carried out", r.isCarriedOut)
		r.crash(here)
		r.client(r.nodes[1], q).publish("2")
	}, underThird)
}

func TestAnUpgradeIsCarriedOutOnFewerThanThreeNodes(t *testing.T) {
	for _, size := range []int{1, 2} {
		r := newRig(t, 0, size, underThird)
		r.upgradeBinaries()
		r.declarer(r.nodes[0]).create(broker.QueueDeclare{Name: "q"})
		r.do(r.nodes[0], meta.Finalize{})
		r.await("it is carried out", r.isCarriedOut)
	}
}

func TestANonDurableQueueOutlastsAnOutageOfTheMetadataBeforeFinalizing(t *testing.T) {
	r := newRig(t, 0, 7, underThird)
	voters, others := r.keepQueuesOff()
	c := r.client(others[0], r.declarer(others[0]).create(broker.QueueDeclare{Name: "q"}))
	c.publish("before it")
	r.stop(voters...)
	for range 20 {
		r.RunFor(15 * time.Second)
		c.publish("during it")
	}
}

func TestAnUnleasedNameStaysTakenUntilItsNodeIsBackOrRemoved(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r := newRig(t, 0, 9, underThird)
		voters, others := r.keepQueuesOff()
		away := others[0]
		r.declarer(away).create(broker.QueueDeclare{Name: "orders"})
		r.converge(voters[0])
		away.cut = true
		r.RunFor(30 * time.Second)
		it := meta.Selection{Nodes: []string{away.name}}
		r.do(voters[0], meta.Drain{Selection: it, AllowSharedRacks: true})
		if r.RunFor(10 * time.Minute); r.declaresDurable(voters[0], "orders") {
			t.Fatal("the name is free while the old queue may still confirm")
		}
		if away.cut = !returns; !returns {
			r.do(voters[0], meta.Remove{Selection: it})
		}
		if r.RunFor(15 * time.Second); !r.declaresDurable(voters[0], "orders") {
			t.Errorf("the name is still taken (the node has returned: %v)", returns)
		}
	}
}

func TestAnOldDiskDoesNotReplaceAQueueThatWasToMoveBackToIt(t *testing.T) {
	for _, scene := range []struct{ hasCopy, returns bool }{{true, true}, {true, false}, {false, true}} {
		eachSeed(t, 7, func(r *rig) {
			voters, others := r.keepQueuesOff()
			here, first, second := voters[0], others[0], others[1]
			only := func(n *machine) meta.Selection { return meta.Selection{Nodes: []string{n.name}} }
			var q *meta.Queue
			if scene.hasCopy {
				q = r.declarer(first).create(broker.QueueDeclare{Name: "q"})
				r.converge(here)
			}
			r.crash(first)
			restore := backUp(first)
			r.start(first)
			r.converge(here)
			if !scene.hasCopy {
				q = r.declarer(first).create(broker.QueueDeclare{Name: "q"})
			}
			r.client(here, q).publish("1", "2")
			r.do(here, meta.Drain{Selection: only(first), AllowSharedRacks: true})
			r.converge(here)
			r.do(here, meta.SetMoves{Paused: new(true)})
			r.do(here, meta.Undrain{Selection: only(first)})
			r.do(here, meta.Drain{Selection: only(second), AllowSharedRacks: true})
			r.RunFor(time.Second)

			second.loop.Pause()
			r.crash(first)
			restore()
			leader := r.metadataLeader() // The next one does not know the queue's members.
			r.stop(leader)
			r.RunFor(time.Second)
			r.start(leader)
			first.flags = func(c *Config) { c.OnFatal = func(error) {} } // A peer may expose the old disk, and the node then restarts.
			r.start(first)
			r.RunFor(time.Second)
			r.crash(first)
			first.flags = nil
			r.start(first)
			r.RunFor(6 * time.Second)
			r.do(here, meta.SetMoves{Paused: new(false)})
			if !scene.returns {
				r.RunFor(30 * time.Second)
				r.client(here, q).publish("3") // A dead node that is being drained is not awaited for ever.
				return
			}
			second.loop.Resume()
			r.converge(here)
			c := r.client(first, q)
			c.publish("3")
			if ready := call(r, first, c.queue.Stats).Ready; ready != 3 {
				r.Errorf("%d of 3 messages are left", ready)
			}
		}, underThird)
	}
}

func TestARemovedNodeThatResumesConfirmsNothingForADurableNamesake(t *testing.T) {
	r := newRig(t, 0, 9, underThird)
	voters, others := r.keepQueuesOff()
	away := others[0]
	b := r.broadcaster(away)
	b.create(broker.QueueDeclare{Name: "orders"})
	r.converge(voters[0])
	if !b.isConfirmed("", "orders") {
		t.Fatal("nothing is confirmed even before the pause")
	}
	away.cut = true
	away.loop.Pause()
	it := meta.Selection{Nodes: []string{away.name}}
	r.do(voters[0], meta.Drain{Selection: it, AllowSharedRacks: true})
	r.RunFor(5 * time.Minute)
	r.do(voters[0], meta.Remove{Selection: it})
	isDeclared := r.declaresDurable(voters[0], "orders")
	away.loop.Resume()
	if isDeclared && b.isConfirmed("", "orders") {
		t.Error("the deleted queue has confirmed a message for its successor")
	}
}
