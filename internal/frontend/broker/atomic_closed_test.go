package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// Each of these once made a commit take a path on which the source was not asked.
var oddResults = map[string]func(*app){
	"an ordinary result": func(a *app) { a.send("", "out", "1") },
	"no route":           func(a *app) { a.sendLoosely("amq.fanout", "") },
	"a direct reply":     func(a *app) { a.sendLoosely("", publisher.ReplyTo+".gone") },
	"an origin":          (*app).sendWithOrigin,
}

// sendLoosely publishes a message that is not mandatory.
func (a *app) sendLoosely(exchange, key string) {
	a.lastTag++
	a.Publish(amqp.NewMessage(exchange, key, amqp.Properties{}.Encode(), []byte("result")), false, a.lastTag)
}

func (a *app) sendWithOrigin() {
	a.conn.impersonates = true
	a.sendWith("", "out", "1", amqp.Properties{Headers: amqp.Table{amqp.OriginField: []any{"first", "key"}}})
}

func TestOnlyTheSourcesAnswerGivesCommitOk(t *testing.T) {
	for name, publish := range oddResults {
		r := newRig(t)
		a := newBiller(r, nil, "1")
		a.bill()
		publish(a)
		resume := r.stall("in")
		answer := a.beginCommit()
		early := answer()
		resume()
		if r.settle(); early != "none" || answer() != "ok" {
			t.Errorf("%s: the answer is %q while the source is out, and then %q", name, early, answer())
		}
	}
}

func TestACommitOfAJobThatWentBackHasNoEffectHoweverLateItComes(t *testing.T) {
	for name, publish := range oddResults {
		for _, late := range []time.Duration{5 * time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", late), func(t *testing.T) {
				r := newRig(t)
				a := newBiller(r, amqp.Table{argConsumerTimeout: 2000}, "1")
				job := a.mustGet("in", false)
				r.world.RunFor(late)
				publish(a)
				a.Settle(job.Tag, false, Ack)
				wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
				r.wantQueue("out")
			})
		}
	}
}

func TestAResultKeepsTheOriginThatItNames(t *testing.T) {
	a := newBiller(newRig(t), nil, "1")
	a.bill()
	a.sendWithOrigin()
	a.do(a.TxCommit)
	m := a.mustGet("out", true).Message
	wantStrings(t, "its origin", []string{string(m.Exchange()), string(m.RoutingKey())}, "first", "key")
}

func TestAQueueIsNotEmptyWhileAnyResultIsOnItsWay(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1", "2"), r.connect(0)
	a.bill()
	a.sendLoosely("", "out")
	a.do(a.TxCommit)
	janitor.ok(refusal(janitor.purge("out")))
	a.bill()
	a.sendLoosely("", "out")
	resume := r.stall("in")
	a.beginCommit()
	wantRefusal(t, refusal(janitor.delete("out", false, true)), "406 not empty")
	resume()
	r.wantQueue("out", "result")
}

func TestACommitFailsIfATargetWasDeletedSinceThePublish(t *testing.T) {
	binding := Binding{Source: "amq.fanout", Destination: "target"}
	for _, c := range []struct {
		exchange, change   string
		isTemporary, fails bool
	}{
		{"", "delete", false, true}, {"amq.fanout", "delete", false, true}, {"amq.fanout", "replace", false, true},
		{"", "replace", false, false}, {"amq.fanout", "unbind", false, false}, {"", "delete", true, false}, {"amq.fanout", "delete", true, false},
	} {
		for node := range 2 { // The worker's node has the queue's record only if it was declared there.
			r := newRig(t)
			a, janitor := newBiller(r, amqp.Table{"x-delivery-limit": 0}, "1"), r.connect(node)
			janitor.mustDeclare(QueueDeclare{Name: "target", Durable: true, AutoDelete: c.isTemporary})
			janitor.ok(janitor.bind(binding))
			janitor.ok(janitor.bind(Binding{Source: "amq.fanout", Destination: "out"}))
			a.bill()
			a.sendLoosely(c.exchange, "target")
			if r.settle(); c.change == "unbind" {
				janitor.ok(janitor.unbind(binding))
			} else {
				janitor.ok(refusal(janitor.delete("target", false, true)))
			}
			if c.change == "replace" {
				janitor.durable("target", nil)
			}
			err := a.try(a.TxCommit)
			if a.Close(nil); (err != nil) != c.fails {
				t.Errorf("%+v, declared on node %d: the commit gives %v", c, node, err)
			} else if c.fails {
				wantRefusal(t, err, "406 had no effect: queue 'target'")
				r.wantQueue("in", "1*")
				r.wantQueue("out")
			}
		}
	}
}

func TestAFullQueueTakesACommitsRepeats(t *testing.T) {
	for _, by := range []string{"header", "message-id"} {
		r := newRig(t)
		a := newBiller(r, nil, "1", "2", "3", "4")
		a.durable("once", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": by, "x-max-length": 2, "x-overflow": "reject-publish"})
		commit := func(ids ...string) *amqp.Error {
			a.bill()
			for _, id := range ids {
				p := amqp.Properties{MessageID: "same", Headers: amqp.Table{"x-deduplication-header": id}}
				if by == "message-id" {
					p.MessageID, p.Headers["x-deduplication-header"] = id, "same"
				}
				a.sendWith("", "once", id, p)
			}
			return a.try(a.TxCommit)
		}
		a.ok(commit("a"))
		a.ok(commit("a", "b", "a"))
		a.ok(commit("b"))
		wantRefusal(t, commit("b", "c"), "406 had no effect")
		if r.wantQueue("once", "a", "b"); r.stateOf("once").Inbox().ExpectsResults() {
			t.Error("a repeat is still expected")
		}
	}
}

func TestAllOfACommitsMessagesCountForALimit(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	a.durable("narrow", takesOne)
	a.ok(a.bind(Binding{Source: "amq.fanout", Destination: "narrow"}))
	a.bill("narrow")
	a.send("amq.fanout", "", "1")
	wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
}

// bindWidely binds ten queues whose names add over 2 KiB to each result.
func (a *app) bindWidely() (last string) {
	for i := range 10 {
		last = fmt.Sprint(strings.Repeat("q", 200), i)
		a.durable(last, nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: last}))
	}
	return last
}

func TestWideCommitsTakeTurnsWithTheMemoryForTheirAddresses(t *testing.T) {
	r := newRig(t)
	const limit = 1 << 20
	account := r.nodes[1].broker.node.Brakes.Addresses
	account.SetLimit(limit)
	r.connect(0).bindWidely()
	var workers []*app
	for range 10 {
		a := newBiller(r, nil, "job")
		a.bill()
		for range 200 {
			a.sendLoosely("amq.fanout", "")
		}
		workers = append(workers, a)
	}
	resume := r.stall("in")
	var answers []func() string
	for _, a := range workers {
		answers = append(answers, a.beginCommit())
	}
	if held := account.Held(); held == 0 || held > 2*limit {
		t.Errorf("the addresses count for %d bytes", held)
	}
	resume()
	r.world.RunFor(20 * time.Second)
	if slices.ContainsFunc(answers, func(answer func() string) bool { return answer() != "ok" }) || account.Held() != 0 {
		t.Errorf("some commit has not succeeded, or %d bytes are still held", account.Held())
	}
}

func TestAVHostsLimitJudgesACommitWhole(t *testing.T) {
	const limit = 1 << 20
	r := newRig(t)
	first, second, huge := newBiller(r, nil, "1"), newBiller(r, nil, "2"), newBiller(r, nil, "3")
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limit}})
	r.connect(0).fill("other", nil, strings.Repeat("x", limit/2))
	commit := func(a *app, tenths int) func() string {
		a.bill()
		for range tenths {
			a.send("", "out", strings.Repeat("x", limit/10))
		}
		return a.beginCommit()
	}
	r.settle()
	answers := []func() string{commit(huge, 30), commit(first, 8), commit(second, 8)}
	r.world.RunFor(25 * time.Second)
	if !strings.Contains(answers[0](), "more than vhost '/' may store") || answers[1]() != "ok" || answers[2]() != "none" {
		t.Errorf("the answers are %q, %q and %q, and the vhost stores %d bytes", answers[0](), answers[1](), answers[2](), r.storedBytes())
	}
	first.ok(refusal(first.purge("out")))
	if r.world.RunFor(10 * time.Second); answers[2]() != "ok" {
		t.Errorf("with room, the answer is %q", answers[2]())
	}
}
