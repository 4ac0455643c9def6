package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

// newBiller has jobs in the queue "in", a queue "out", and transactions.
func newBiller(r *rig, args amqp.Table, jobs ...string) *app {
	a := r.connect(1)
	a.fill("in", args, jobs...)
	a.durable("out", nil)
	a.do(a.TxSelect)
	return a
}

// bill takes a job, and publishes its body to some queues.
func (a *app) bill(to ...string) {
	d := a.mustGet("in", false)
	for _, name := range to {
		a.send("", name, string(d.Message.Body()))
	}
	a.Settle(d.Tag, false, Ack)
}

// beginCommit returns what reports the answer so far.
func (a *app) beginCommit() (answer func() string) {
	text := "none"
	a.TxCommit(func(err *amqp.Error) {
		if text = "ok"; err != nil {
			text = err.Text
		}
	})
	a.r.settle()
	return func() string { return text }
}

// replay returns the state that the log leads to.
func (g *group) replay() *queue.Queue {
	state := new(queue.Queue)
	for i, entry := range g.log {
		_ = state.Apply(uint64(i+1), entry)
	}
	return state
}

func (r *rig) stateOf(name string) *queue.Queue { return r.groups[r.record(name).Group].replay() }

// fenceAll has a queue take back every delivery.
func (r *rig) fenceAll(name string) {
	for _, s := range r.stateOf(name).Sessions() {
		_ = r.groups[r.record(name).Group].Propose(queue.EncodeEntry(0, []queue.Op{{Kind: queue.Fence, Gateway: s.Gateway, Epoch: s.Epoch}}))
	}
}

func TestACommitThatOneQueueRefusesLeavesNothingInTheOthers(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, amqp.Table{"x-delivery-limit": 0}, "1")
	a.durable("narrow", takesOne)
	a.bill("out", "narrow", "narrow")
	wantRefusal(t, a.try(a.TxCommit), "406 the transaction had no effect")
	a.Close(nil)
	r.wantQueue("in", "1*")
	r.wantQueue("out")
	r.wantQueue("narrow")
}

func TestACommitWhoseJobWasTakenBackHasNoEffect(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	a.bill("out")
	resume := r.stall("in")
	r.fenceAll("in")
	answer := a.beginCommit()
	resume()
	if r.settle(); !strings.Contains(answer(), "had gone back to its queue") {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out")
	r.wantQueue("in", "1*")
}

func TestACommitThatHasTakenEffectOutlastsItsTargetsOutageAndItsClient(t *testing.T) {
	for _, clientStays := range []bool{true, false} {
		r := newRig(t)
		a := newBiller(r, nil, "1")
		a.bill("out")
		resumeIn := r.stall("in")
		answer := a.beginCommit()
		resumeOut := r.stall("out")
		resumeIn()
		if r.world.RunFor(3 * time.Minute); answer() != "none" {
			t.Fatalf("the answer is %q before the result is saved", answer())
		}
		if !clientStays {
			a.conn.Close(nil)
			r.settle()
		}
		resumeOut()
		if r.settle(); clientStays && answer() != "ok" {
			t.Errorf("the answer is %q", answer())
		}
		r.wantQueue("out", "1")
		r.wantQueue("in")
	}
}

func TestAResultFollowsItsQueuesNameButNotABindingThatHasGone(t *testing.T) {
	r := newRig(t)
	a, other := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-strategy": "at-least-once"}, "1"), r.connect(0)
	other.durable("bound", nil)
	other.ok(other.bind(Binding{Source: "amq.fanout", Destination: "bound"}))
	a.bill("out")
	a.send("amq.fanout", "", "1")
	resume := r.stall("in")
	answer := a.beginCommit()
	for _, name := range []string{"out", "bound"} {
		other.ok(refusal(other.delete(name, false, false)))
		other.durable(name, nil)
	}
	resume()
	if r.settle(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
	r.wantQueue("bound")
}

func TestACommitDoesNotWaitForADeadLetterThatIsStuck(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("dead", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, "1", "2")
	a.Settle(a.mustGet("in", false).Tag, false, Reject)
	a.send("", "out", "sorry")
	a.do(a.TxCommit)
	a.bill("out", "in")
	answer := ""
	a.TxCommit(func(err *amqp.Error) { a.ok(err); answer = "ok" })
	a.send("", "out", "of the next transaction")
	if r.settle(); answer != "ok" {
		t.Error("the commit has no answer")
	}
	r.wantQueue("out", "sorry", "2")
	r.wantQueue("in", "2")
}

func TestResultsKeepTheirPrioritiesDelaysAndIDs(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	a.durable("ranked", amqp.Table{"x-max-priority": 5, "x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}}))
	a.ok(a.bind(Binding{Source: "later", Destination: "out"}))
	a.bill()
	a.sendWith("later", "", "delayed", amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 600_000}})
	a.sendWith("", "ranked", "low", amqp.Properties{MessageID: "a"})
	a.sendWith("", "ranked", "repeat", amqp.Properties{MessageID: "a"})
	a.sendWith("", "ranked", "high", amqp.Properties{Priority: new(uint8(3))})
	a.sendWith("", "ranked", "expired", amqp.Properties{Priority: new(uint8(4)), Expiration: "1"})
	a.do(a.TxCommit)
	r.wantQueue("ranked", "high", "low")
	r.wantQueue("out")
	r.world.RunFor(10 * time.Minute)
	r.wantQueue("out", "delayed")
}

func TestACommitOverSeveralSourcesSettlesThemAll(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("second", nil, "2")
	a := newBiller(r, nil, "1")
	a.bill("out")
	a.Settle(a.mustGet("second", false).Tag, false, Ack)
	a.do(a.TxCommit)
	a.Close(nil)
	r.wantQueue("out", "1")
	r.wantQueue("in")
	r.wantQueue("second")
}

func TestACommitSucceedsIfItIsTooLargeToBeAtomic(t *testing.T) {
	a := newBiller(newRig(t), nil, "1")
	a.bill()
	for range 2 {
		a.send("", "out", strings.Repeat("x", int(a.b.transactions.AtomicBytesMax/2)))
	}
	if a.do(a.TxCommit); a.durable("out", nil).Messages != 2 {
		t.Error("results are missing")
	}
}

func TestDeletingASourceBesideItsWorkerLeavesNoCommitInPart(t *testing.T) {
	for lead := range 80 {
		r := newRig(t)
		a, deleter := newBiller(r, nil, "1"), r.connect(lead%2)
		a.durable("also", nil)
		a.bill("out", "also")
		r.settle()
		answers := map[string]*amqp.Error{}
		r.nodes[1].loop.After(10*time.Millisecond, func() { a.TxCommit(func(err *amqp.Error) { answers["commit"] = err }) })
		r.nodes[lead%2].loop.After(time.Duration(lead)*250*time.Microsecond, func() {
			deleter.DeleteQueue("in", false, false, func(_ int, err *amqp.Error) { answers["delete"] = err })
		})
		if r.world.RunFor(5 * time.Second); len(answers) != 2 || answers["delete"] != nil || answers["commit"] != nil {
			t.Fatalf("lead %d: the answers are %v", lead, answers)
		}
		r.wantQueue("out", "1")
		r.wantQueue("also", "1")
	}
}

func TestACommitThatIsTooLargeToBeAtomicSaysWhatItHasLeft(t *testing.T) {
	const partial = "partial tx completion: the transaction was too large"
	for fault, want := range map[string]struct {
		answer string
		stored int
	}{"full target": {partial, 2}, "job lost before": {"had no effect", 0}, "job lost meanwhile": {"had no effect", 0}, "silent source": {"had no effect", 0}} {
		r := newRig(t)
		a := newBiller(r, nil, "1")
		a.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		a.bill()
		for range 2 {
			a.send("", "out", strings.Repeat("x", int(a.b.transactions.AtomicBytesMax/2)))
		}
		switch fault {
		case "full target":
			a.send("", "full", "1")
		case "job lost before":
			r.fenceAll("in")
			r.settle()
		case "job lost meanwhile":
			r.fenceAll("in")
		default:
			r.stall("in")
		}
		answer := a.beginCommit()
		r.world.RunFor(time.Minute)
		if stored := r.stateOf("out").Stats().Ready; !strings.Contains(answer(), want.answer) || stored != want.stored {
			t.Errorf("%s: %d messages are stored, and the answer is %q", fault, stored, answer())
		}
	}
}
