package broker

import (
	"bytes"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/queue"
)

func TestAPublishersTrailDoesNotDropItsDeadLetter(t *testing.T) {
	r := newRig(t)
	a, session, mover := r.connect(0), r.beginSession(1), r.connect(0)
	mover.conn.impersonates = true
	a.durable("dead", nil)
	a.durable("q", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	a.sendWith("", "q", "1", amqp.Properties{Headers: amqp.Table{form.TrailHeader: []any{"dead"}}})
	mover.sendWith("", "q", "2", amqp.Properties{Headers: amqp.Table{form.TrailHeader: []any{"dead"}, amqp.OriginField: []any{"x", "k"}}})
	r.settle()
	session.sendSections("", "q", "3", annotation(form.TrailHeader, []any{"dead"}))
	r.wantQueue("dead", "1", "2", "3")
}

func TestNoReservedHeaderOfAPlainUserIsStored(t *testing.T) {
	r := newRig(t)
	a := r.connect(0)
	a.durable("q", nil)
	a.conn.administers = false
	for _, name := range reservedHeaders {
		a.sendWith("", "q", "kept", amqp.Properties{Headers: amqp.Table{name: []byte("forged")}})
	}
	r.wantQueue("q", slices.Repeat([]string{"kept"}, len(reservedHeaders))...)
	if log := slices.Concat(r.groups[r.record("q").Group].log...); bytes.Contains(log, []byte("forged")) {
		t.Errorf("the queue stored %q", log)
	}
}

func TestAReaderOverAMQP10GetsNoReservedFieldOfThePublisher(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("q", nil)
	a.conn.impersonates = true
	forged := []any{"forged", "forged"}
	for _, name := range reservedHeaders {
		own := amqp1.AppendSection(nil, amqp1.CodeApplicationProperties, amqp1.Map{{Key: name, Value: forged}, {Key: "own", Value: 1}})
		a.sendSections("", "q", "body", annotation(name, forged), properties("id"), own)
		r.settle()
		o := amqp1.Export(nil, a.mustGet("q", true).Message, false, 0)
		got, want := slices.Concat(o.Head, o.Body), amqp1.AppendSection(append(properties("id"), property("own", 1)...), amqp1.CodeData, []byte("body"))
		if bytes.Contains(got, []byte("forged")) || !bytes.HasSuffix(got, want) {
			t.Errorf("%s: a reader gets %q", name, got)
		}
	}
}

func TestADelayedRepeatIsDroppedUnlessTheBrokerSawItDie(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}}))
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-dead-letter-exchange": "later"})
	a.ok(a.bind(Binding{Source: "later", Destination: "q"}))
	p := amqp.Properties{Headers: amqp.Table{queue.DedupHeader: "7", routing.DelayHeader: 10, "x-death": []any{amqp.Table{"queue": "q"}}}}
	a.sendWith("", "q", "letter", p)
	a.Settle(a.mustGet("q", false).Tag, false, Reject)
	a.sendWith("later", "", "repeat", p)
	r.settle()
	r.wantQueue("q", "letter")
}

// sendUnchecked is sendWith for a message with headers that only the broker can write.
func (a *app) sendUnchecked(exchange, key, body string, p amqp.Properties) {
	a.lastTag++
	m := amqp.NewMessage(exchange, key, p.Encode(), []byte(body))
	a.publisher.Publish(publisher.Message{Payload: m, Terms: form.TermsOf(m.Header()), Request: publisher.Request{Tag: a.lastTag, Number: a.settling.addPublish()}})
}
