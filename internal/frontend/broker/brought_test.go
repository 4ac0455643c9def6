package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

func (r *rig) operator() *app {
	a := r.connect(1)
	a.conn.administers = true
	return a
}

// bring publishes a message in an envelope.
func (a *app) bring(exchange, key, body string, p amqp.Properties) {
	header, content := (&amqp.Moved{Exchange: "first", Key: key, Header: p.Encode(), Body: []byte(body)}).Wrap()
	wrapper, _ := amqp.ParseProperties(header)
	a.sendWith(exchange, key, string(content), wrapper)
}

func (a *app) moveBack(from string) (moved bool, _ *amqp.Error) {
	letter := a.mustGet(from, false)
	return call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) })
}

func TestTheQuarantineGetsABroughtMessageWhereverItWouldBeDropped(t *testing.T) {
	for name, queues := range map[string]map[string]amqp.Table{
		"a TTL":                 {"q": {"x-message-ttl": 100}},
		"a length limit":        {"q": {"x-max-length": 1}},
		"the queue's expiry":    {"q": {"x-expires": 3000}},
		"a missing exchange":    {"q": {"x-message-ttl": 100, "x-dead-letter-exchange": "missing"}},
		"a missing queue":       {"q": deadLetterTo("missing", 100)},
		"a cycle":               {"q": deadLetterTo("next", 100), "next": deadLetterTo("q", 100)},
		"a later queue's limit": {"q": deadLetterTo("next", 100), "next": deadLetterTo("last", 100), "last": {"x-max-length": 0}},
		"a later queue's end":   {"q": deadLetterTo("next", 100), "next": {"x-expires": 6000}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := r.operator()
			for _, name := range []string{"last", "next", "q"} {
				if args, has := queues[name]; has {
					a.durable(name, args)
				}
			}
			a.bring("", "q", "brought", amqp.Properties{})
			a.send("", "q", "published")
			a.send("", "q", "published")
			r.world.RunFor(time.Minute)
			a.wantConfirms("+++")
			r.wantQueue(meta.QuarantineQueue, "brought")
		})
	}
}

func TestABroughtMessageTakesItsRouteIfItHasOne(t *testing.T) {
	r := newRig(t)
	a := r.operator()
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 100))
	a.bring("", "q", "m", amqp.Properties{})
	r.world.RunFor(time.Minute)
	if r.wantQueue("dead", "m"); r.record(meta.QuarantineQueue) != nil {
		t.Error("there is a quarantine")
	}
}

func TestARetryLoopKeepsOneMarkedCopyAndMakesNoMore(t *testing.T) {
	r := newRig(t)
	a := r.operator()
	a.ok(a.exchange(ExchangeDeclare{Name: "failed", Type: "fanout"}))
	a.durable("work", amqp.Table{"x-dead-letter-exchange": "failed"})
	a.durable("retry", deadLetterTo("work", 100))
	bindLog := func(name string) {
		a.durable(name, amqp.Table{"x-max-length": 0})
		a.ok(a.bind(Binding{Source: "failed", Destination: name}))
	}
	reject := func() {
		r.world.RunFor(10 * time.Second)
		a.Settle(a.mustGet("work", false).Tag, false, Reject)
		r.world.RunFor(10 * time.Second)
	}
	bindLog("log")
	a.ok(a.bind(Binding{Source: "failed", Destination: "retry"}))
	a.bring("", "work", "m", amqp.Properties{})
	for range 10 {
		reject()
	}
	if got := r.ready(meta.QuarantineQueue); got != 1 {
		t.Errorf("the quarantine has %d copies, and should have that of the first round", got)
	}
	a.ok(refusal(a.delete("retry", false, false)))
	bindLog("second log")
	if reject(); r.ready(meta.QuarantineQueue) != 3 {
		t.Errorf("it has left the loop for two queues, and the quarantine has %d copies", r.ready(meta.QuarantineQueue))
	}
}

func TestALetterThatIsMovedBackIsNotDroppedEither(t *testing.T) {
	r := newRig(t)
	a := r.operator()
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 5000))
	a.send("", "q", "m")
	r.world.RunFor(10 * time.Second)
	if moved, err := a.moveBack("dead"); !moved {
		t.Fatal(err)
	}
	a.ok(refusal(a.delete("dead", false, false)))
	r.world.RunFor(time.Minute)
	r.wantQueue(meta.QuarantineQueue, "m")
}

func TestABroughtResultWhoseQueueIsGoneCanMoveThereLater(t *testing.T) {
	r := newRig(t)
	a := r.operator()
	a.durable("source", nil)
	address := queue.Address{To: []queue.Addressee{{Name: "out", IsByName: true}}}
	payload := append(amqp.AppendEnvelope(nil, address.Append(nil)), amqp.NewMessage("", "out", nil, []byte("m"))...)
	r.nodes[1].broker.Restore(&courier.Restoration{
		VHost: "/", Group: r.record("source").Group, Stamp: queue.Stamp{Source: 1 << 63, Round: queue.Round{Term: 2}, Number: 1},
		Messages: []queue.Exported{{Payload: payload, Died: new(queue.Committed)}},
	}, func(courier.Restored, error) {})
	r.world.RunFor(time.Minute)
	a.durable("out", nil)
	if moved, err := a.moveBack(meta.QuarantineQueue); !moved {
		t.Fatal(err)
	}
	r.wantQueue("out", "m*")
}

func TestABroughtDelayedMessageIsNoRepeatAndNeedsNoRoute(t *testing.T) {
	r := newRig(t)
	a := r.operator()
	a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "direct"}}))
	delayed := amqp.Properties{MessageID: "id", Headers: amqp.Table{routing.DelayHeader: 60_000}}
	a.bring("later", "bound", "salvaged", delayed)
	a.bring("later", "unbound", "stray", delayed)
	a.sendWith("later", "bound", "repeat", delayed)
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	a.ok(a.bind(Binding{Source: "later", Destination: "q", Key: "bound"}))
	a.sendWith("", "q", "live", amqp.Properties{MessageID: "id"})
	r.world.RunFor(2 * time.Minute)
	r.wantQueue("q", "live*", "salvaged*")
	r.wantQueue(meta.QuarantineQueue, "stray*")
}

func TestNothingIsBroughtThatCouldNotBeMarked(t *testing.T) {
	for want, act := range map[string]func(*app){
		"403 user 'admin' needs the tag": func(a *app) {
			a.conn.administers, a.conn.impersonates = false, false
			a.bring("", "q", "m", amqp.Properties{})
		},
		"406 the message has the header": func(a *app) {
			a.sendWith("", "q", "m", amqp.Properties{Headers: amqp.Table{amqp.EnvelopeField: int32(1)}})
		},
		"406 this `drover` command is older": func(a *app) {
			a.sendWith("", "q", "m", amqp.Properties{Headers: amqp.Table{amqp.MoveField: int32(0), amqp.OriginField: []any{"", "q"}}})
		},
	} {
		r := newRig(t)
		a := r.operator()
		a.durable("q", nil)
		act(a)
		r.settle()
		wantRefusal(t, a.failed, want)
		r.wantQueue("q")
	}
}

func TestOnlyALettersLatestDeathIsUndone(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("retry", deadLetterTo("work", 0))
	a.durable("work", deadLetterTo("retry", 0))
	a.send("", "work", "m")
	for _, name := range []string{"work", "retry", "work"} {
		r.settle()
		a.Settle(a.mustGet(name, false).Tag, false, Reject)
	}
	r.settle()
	if moved, err := a.moveBack("retry"); !moved {
		t.Fatal(err)
	}
	r.settle()
	letter := a.mustGet("work", false)
	if moved, _ := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); moved || !letter.IsBackAlready() {
		t.Errorf("a second try has moved it (%t), or does not say why not", moved)
	}
}
