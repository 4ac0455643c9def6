package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// rejectInto has a consumer of the queue "q" reject two messages, which cannot reach the queue "dead" until that is resumed.
func rejectInto(t *testing.T, d QueueDeclare) (r *rig, a *app, dead *group) {
	r = newRig(t)
	a = r.connect(1)
	a.durable("dead", nil)
	d.Name, d.Args = "q", deadLetterTo("dead", 0)
	a.mustDeclare(d)
	a.send("", "q", "1")
	a.send("", "q", "2")
	a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
	r.settle()
	dead = r.groups[r.record("dead").Group]
	r.nodes[0].delay = time.Second // So the letters are not even routed yet.
	dead.stalled = true
	a.Settle(0, true, Reject)
	return r, a, dead
}

func (r *rig) exists(name string) bool {
	_, err := r.connect(1).declare(QueueDeclare{Name: name, Passive: true})
	return err == nil || err.Code != amqp.NotFound
}

func TestDeadLettersLeaveBeforeTheirQueueEnds(t *testing.T) {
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
			r, a, dead := rejectInto(t, c.declare)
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

func TestOnlyAPlainDeleteDropsLettersThatAreStuck(t *testing.T) {
	r, a, _ := rejectInto(t, QueueDeclare{})
	wantRefusal(t, refusal(a.delete("q", false, true)), "406 not empty")
	a = r.connect(1)
	a.ok(refusal(a.delete("q", false, false)))
}

func TestAnAutoDeleteQueueStaysIfItIsDeclaredWhileItsLettersLeave(t *testing.T) {
	for _, passive := range []bool{false, true} {
		r, a, dead := rejectInto(t, QueueDeclare{AutoDelete: true})
		a.conn.Close(nil)
		r.settle()
		r.connect(1).mustDeclare(QueueDeclare{Name: "q", Passive: passive, AutoDelete: true, Args: deadLetterTo("dead", 0)})
		dead.resume()
		if r.world.RunFor(time.Minute); r.exists("q") == passive {
			t.Errorf("after a declare with passive %v, the queue exists: %v", passive, passive)
		}
	}
}

func TestWaitingLettersOutlastTheirPolicy(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	match := func(name string) {
		m := meta.Matched{Group: r.record("q").Group}
		m.Match.Policy = name
		r.apply(meta.ApplyPolicies{VHost: "/", Matches: []meta.Matched{m}})
		r.settle()
	}
	r.apply(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "q", ApplyTo: "queues", Definition: amqp.Table{
		"dead-letter-exchange": "", "dead-letter-routing-key": "dead", "dead-letter-strategy": "at-least-once",
	}}})
	match("p")
	a.send("", "q", "1")
	a.Settle(a.mustGet("q", false).Tag, false, Reject)
	r.settle()
	match("")
	r.world.RunFor(time.Minute)
	a.durable("dead", nil)
	r.world.RunFor(time.Minute)
	r.wantQueue("dead", "1")
}
