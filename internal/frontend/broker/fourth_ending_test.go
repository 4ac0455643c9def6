package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func TestOnlyAPlainDeleteDropsLettersThatAreStuck(t *testing.T) {
	for name, obstruct := range map[string]func(*app){
		"no route":      func(*app) {},
		"a full target": func(a *app) { a.durable("dead", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newFourthRig(t)
			a, args := r.connect(1), deadLetterTo("dead", 1)
			args["x-dead-letter-strategy"] = "at-least-once"
			obstruct(a)
			a.fill("q", args, "1", "2")
			r.settle()
			wantRefusal(t, refusal(a.delete("q", false, true)), "406 not empty")
			began := r.world.Now()
			dropped, err := r.connect(1).delete("q", false, false)
			if took := r.world.Now() - began; err != nil || dropped != 2 || took > 12*time.Second {
				t.Errorf("after %v, the delete gave %d, %v", took, dropped, err)
			}
		})
	}
}

func TestADeleteDoesNotDropLettersWhoseTargetOrRouteIsOnlySilent(t *testing.T) {
	for _, isMetadataSilent := range []bool{false, true} {
		r, _, dead := rejectInto(newFourthRig(t), QueueDeclare{})
		if isMetadataSilent {
			clear(r.nodes[0].cache)
			r.nodes[0].cut = true
			dead.resume()
		}
		wantRefusal(t, refusal(r.connect(1).delete("q", false, true)), "406 not empty")
		wantRefusal(t, refusal(r.connect(1).delete("q", false, false)), "541 dead letters")
		r.nodes[0].cut, r.nodes[0].delay = false, time.Millisecond
		dead.resume()
		a := r.connect(1)
		a.ok(refusal(a.delete("q", false, false)))
		r.wantQueue("dead", "1", "2")
	}
}

func TestAnAutoDeleteQueueStaysIfItIsDeclaredWhileItsLettersLeave(t *testing.T) {
	for _, passive := range []bool{false, true} {
		r, a, dead := rejectInto(newFourthRig(t), QueueDeclare{AutoDelete: true})
		a.conn.Close(nil)
		r.settle()
		r.connect(1).mustDeclare(QueueDeclare{Name: "q", Passive: passive, AutoDelete: true, Args: deadLetterTo("dead", 0)})
		dead.resume()
		if r.world.RunFor(time.Minute); r.exists("q") == passive {
			t.Errorf("after a declare with passive %v, the queue exists: %v", passive, passive)
		}
	}
}

func TestAnAbandonedExclusiveQueueCanBeDeleted(t *testing.T) {
	r, dead := abandon(newFourthRig(t))
	r.host.Configure(dead.record.Group, dead.record.Revision+1, queue.Since{}, queue.Settings{MaxLength: queue.LimitOf(0), Overflow: queue.RejectPublish})
	dead.log = dead.log[:dead.applied] // So its letters are stuck for a reason that the target gives.
	dead.term++
	dead.machine.LeaderChanged()
	dead.resume()
	a := r.connect(1)
	if a.ok(refusal(a.delete("q", false, false))); r.record("q") != nil {
		t.Error("the queue is still there")
	}
	r.wantQueue("dead")
}

// Its owner has closed, so without the mark nobody could declare it or delete it until its letters had left.
func TestAnAbandonedQueueIsStillAbandonedWhenItIsTakenBack(t *testing.T) {
	empty := newFourthRig(t).state.Snapshot()
	r, _ := abandon(newFourthRig(t))
	forgotten := r.record("q")
	r.state, _ = meta.Restore(empty)
	if _, err := r.apply(meta.Readmit{Queue: forgotten}); err != nil {
		t.Fatal(err)
	}
	r.connect(1).mustDeclare(QueueDeclare{Name: "q", Exclusive: true})
	if r.record("q").Group != forgotten.Group {
		t.Error("the queue with the letters was not taken over")
	}
}

// A dead letter that is turned away may be dropped. That says nothing of a result whose target is silent.
func TestDeletingASourceWaitsForItsResultsBesideADeadLetterThatIsStuck(t *testing.T) {
	r := newFourthRig(t)
	r.connect(0).durable("dead", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, "1", "2")
	a.Settle(a.mustGet("in", false).Tag, false, Reject)
	a.bill("out")
	resume := a.commitIntoAnOutage()
	deleteSource := func() (answer *amqp.Error) {
		r.connect(0).DeleteQueue("in", false, false, func(_ int, err *amqp.Error) { answer = err })
		r.world.RunFor(40 * time.Second)
		return answer
	}
	wantRefusal(t, deleteSource(), "541 wait for a disk")
	resume()
	if a.ok(deleteSource()); r.record("in") != nil {
		t.Error("the source is still there")
	}
	r.wantQueue("out", "2")
}

func TestADeleteDoesNotPassARejectThatWaits(t *testing.T) {
	r := newFourthRig(t)
	r.connect(0).durable("dead", nil)
	w := newLaborer(r, 1, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, nil, "1")
	r.nodes[0].loop.After(5*time.Second, r.stall("out"))
	w.emit("", "out", "r1", false)
	w.Settle(1, false, Reject)
	w.ok(refusal(w.delete("in", false, false)))
	r.wantQueue("dead", "1")
}

func TestDeadLettersLeaveBeforeTheirQueueEndsUnderVersion4(t *testing.T) {
	hangUp := func(a *app) { a.conn.Close(nil) }
	for name, c := range map[string]struct {
		declare QueueDeclare
		end     func(*app)
		outage  time.Duration
	}{
		"deleted":          {QueueDeclare{}, func(a *app) { a.DeleteQueue("q", false, false, func(int, *amqp.Error) {}) }, 5 * time.Second},
		"deleted if empty": {QueueDeclare{}, func(a *app) { a.DeleteQueue("q", false, true, func(int, *amqp.Error) {}) }, 5 * time.Second},
		"auto-delete":      {QueueDeclare{AutoDelete: true}, hangUp, 5 * time.Minute},
		"exclusive":        {QueueDeclare{Exclusive: true}, hangUp, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, dead := rejectInto(newFourthRig(t), c.declare)
			c.end(a)
			r.world.RunFor(c.outage)
			dead.resume()
			r.world.RunFor(time.Minute)
			r.nodes[0].delay = time.Millisecond
			r.wantQueue("dead", "1", "2")
			if r.exists("q") {
				t.Error("the queue is still there")
			}
		})
	}
}

func TestAnExclusiveQueueCanBeDeclaredAgainWhileItsLettersAreStuckUnderVersion4(t *testing.T) {
	for name, args := range map[string]amqp.Table{"as before": deadLetterTo("dead", 0), "without arguments": nil} {
		t.Run(name, func(t *testing.T) {
			r, dead := abandon(newFourthRig(t))
			a := r.connect(0)
			a.mustDeclare(QueueDeclare{Name: "q", Exclusive: true, Args: args})
			wantRefusal(t, refusal(r.connect(1).delete("q", false, false)), "405 locked")
			a.send("amq.fanout", "", "unbound")
			a.send("", "q", "new")
			dead.resume()
			r.world.RunFor(time.Minute)
			r.wantQueue("dead", "1", "2")
			a.ok(a.consume(Consume{Queue: "q", NoAck: true}))
			r.settle()
			wantStrings(t, "q", bodies(a.deliveries), "new")
			a.conn.Close(nil)
			if r.settle(); r.record("q") != nil {
				t.Error("the queue has outlived its second owner")
			}
		})
	}
}

func TestAnAbandonedExclusiveQueueTakesNoMessagesUnderVersion4(t *testing.T) {
	r, dead := abandon(newFourthRig(t))
	for node := range 2 { // One has cached its record from before, and the other has none.
		a := r.connect(node)
		a.send("", "q", "for the old owner")
		r.settle()
		a.wantConfirms("+")
		if len(a.returned) != 1 {
			t.Errorf("node %d returned %q", node, a.returned)
		}
	}
	a := r.connect(0)
	a.mustDeclare(QueueDeclare{Name: "q", Exclusive: true})
	r.connect(1).send("", "q", "new")
	a.ok(a.consume(Consume{Queue: "q", NoAck: true}))
	dead.resume()
	r.world.RunFor(time.Minute)
	wantStrings(t, "q", bodies(a.deliveries), "new")
	r.wantQueue("dead", "1", "2")
}

func TestADeadLetterFindsNoRouteToAnAbandonedExclusiveQueueUnderVersion4(t *testing.T) {
	for strategy, want := range map[string][]string{"at-most-once": nil, "at-least-once": {"letter"}} {
		t.Run(strategy, func(t *testing.T) {
			r, _ := abandon(newFourthRig(t))
			a, args := r.connect(1), deadLetterTo("q", 1)
			args["x-dead-letter-strategy"] = strategy
			a.durable("source", args)
			a.send("", "source", "letter")
			r.world.RunFor(10 * time.Second)
			a.mustDeclare(QueueDeclare{Name: "q", Exclusive: true})
			a.ok(a.consume(Consume{Queue: "q", NoAck: true}))
			r.world.RunFor(10 * time.Second)
			wantStrings(t, "q", bodies(a.deliveries), want...)
		})
	}
}

func TestFinalizingClosesAQueueThatWaitsForItsLetters(t *testing.T) {
	for name, c := range map[string]struct {
		declare QueueDeclare
		kept    []string
	}{
		"auto-delete": {QueueDeclare{AutoDelete: true}, []string{"confirmed meanwhile"}},
		"exclusive":   {QueueDeclare{Exclusive: true}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, dead := rejectInto(newFourthRig(t), c.declare)
			a.conn.Close(func() {})
			r.settle()
			r.nodes[0].delay = time.Millisecond
			other := r.connect(1)
			other.send("", "q", "confirmed meanwhile")
			r.settle()
			first := r.record("q").Group
			r.finalize()
			if info := other.durable("q", nil); !info.Created || !r.state.Record(first).Closed {
				t.Fatal("the queue has kept its name")
			}
			dead.resume()
			r.world.RunFor(time.Minute)
			r.wantQueue("dead", "1", "2")
			r.wantKept(c.kept...)
			r.wantSealed(first)
		})
	}
}
