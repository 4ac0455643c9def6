package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// commitShapes have the ack of the job of "second" in a commit that is not atomic for it.
var commitShapes = map[string]func(*app){
	"it only settles": func(a *app) { a.Settle(2, false, Ack) },
	"it only rejects": func(a *app) { a.Settle(2, false, Reject) },
	"it has two sources": func(a *app) {
		a.Settle(2, true, Ack)
		a.send("", "out", "result")
	},
}

func newWorkerOfTwoQueues(t *testing.T) *app {
	a := newRig(t).connect(1)
	a.durable("out", nil)
	for _, name := range []string{"first", "second"} {
		a.fill(name, nil, "job")
		a.mustGet(name, false)
	}
	a.do(a.TxSelect)
	return a
}

func TestCommitOkWaitsUntilEveryAckIsApplied(t *testing.T) {
	for name, work := range commitShapes {
		t.Run(name, func(t *testing.T) {
			a := newWorkerOfTwoQueues(t)
			resume, unackedAtAnswer := a.r.stall("second"), -1
			work(a)
			a.TxCommit(func(err *amqp.Error) {
				a.ok(err)
				unackedAtAnswer = a.r.stateOf("second").Stats().Unacked
			})
			a.send("", "out", "of the next transaction")
			a.r.world.RunFor(20 * time.Second)
			resume()
			if a.r.settle(); unackedAtAnswer != 0 {
				t.Errorf("%d jobs were unacknowledged when the commit was answered", unackedAtAnswer)
			}
		})
	}
}

func TestACommitFailsIfAnAckMayNotCount(t *testing.T) {
	for fault, inflict := range map[string]func(*rig){
		"the node was given up":         func(r *rig) { r.fence() },
		"it is given up as it commits":  func(r *rig) { r.fenceAll("second") },
		"the queue is out for a minute": func(r *rig) { r.nodes[0].loop.After(time.Minute, r.stall("second")) },
	} {
		for name, work := range commitShapes {
			t.Run(fault+", "+name, func(t *testing.T) {
				a := newWorkerOfTwoQueues(t)
				work(a)
				inflict(a.r)
				if err := a.try(a.TxCommit); err == nil || err.Code != amqp.PreconditionFailed {
					t.Errorf("the commit got %v", err)
				}
			})
		}
	}
}

func TestACommitThatOnlySettlesWaitsForEarlierPublishes(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	a.fill("in", nil, "job")
	a.mustGet("in", false)
	r.nodes[0].loop.After(10*time.Second, r.stall("full"))
	a.PublishUnconfirmed(amqp.NewMessage("", "full", amqp.Properties{}.Encode(), nil), false)
	a.do(a.TxSelect)
	a.Settle(1, false, Ack)
	wantRefusal(t, a.try(a.TxCommit), "406 an acknowledgement was undone")
	a.Close(nil)
	r.wantQueue("in", "job*")
}

// A channel is not sent again what it holds for the same consumer, or from a get that needs an ack. Otherwise it is.
func TestAMessageThatAChannelGetsAgainAfterAFenceIsFlaggedAndStaysWhileItsNewTagIsUnacked(t *testing.T) {
	for _, c := range []struct{ wasConsumed, noAck, comesAgain bool }{{false, false, false}, {false, true, true}, {true, false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			r := newRig(t)
			a := r.connect(1)
			if a.fill("q", nil, "job"); c.wasConsumed {
				a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
				r.settle()
				a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
			} else {
				a.mustGet("q", false)
			}
			r.fence()
			d, err := a.get("q", c.noAck)
			if a.ok(err); (d != nil) != c.comesAgain || d != nil && !d.Redelivered {
				t.Fatalf("the get brought %+v", d)
			}
			a.Settle(1, false, Ack)
			a.Close(nil)
			if r.settle(); c.wasConsumed {
				r.wantQueue("q", "job*")
			} else {
				r.wantQueue("q")
			}
		})
	}
}
