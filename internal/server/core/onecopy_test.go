package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// lodge makes an exclusive queue with its one copy on home, for an owner on another node. Such a queue must move when home leaves.
// Without a node, no fault can end the owner.
func (r *rig) lodge(home *machine, name string, owner *machine) *meta.Queue {
	r.Helper()
	by := meta.Owner{Connection: 1 << 40}
	if owner != nil {
		by.Node, by.Boot = owner.Mesh.Self(), owner.Mesh.Boot()
	}
	return r.do(home, meta.DeclareQueue{VHost: "/", Name: name, Owner: by}).Queue
}

func TestAnOldDiskDoesNotReplaceAQueueThatWasToMoveBackToIt(t *testing.T) {
	for _, scene := range []struct{ hasCopy, returns bool }{{true, true}, {true, false}, {false, true}} {
		eachSeed(t, 7, func(r *rig) {
			voters, others := r.keepQueuesOff()
			here, first, second := voters[0], others[0], others[1]
			only := func(n *machine) meta.Selection { return meta.Selection{Nodes: []string{n.name}} }
			var q *meta.Queue
			if scene.hasCopy {
				q = r.lodge(first, "q", nil)
				r.converge(here)
			}
			r.crash(first)
			restore := backUp(first)
			r.start(first)
			r.converge(here)
			if !scene.hasCopy {
				q = r.lodge(first, "q", nil)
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
		})
	}
}

func TestARemovedNodeThatResumesConfirmsNothingForADurableNamesake(t *testing.T) {
	r := newRig(t, 0, 9)
	voters, others := r.keepQueuesOff()
	away := others[0]
	b := r.broadcaster(away)
	b.create(broker.QueueDeclare{Name: "orders", Exclusive: true})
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
