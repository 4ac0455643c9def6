package broker

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// dieTwice returns what a client gets of a message that has expired in two queues, and how much the vhost stored for it.
func dieTwice(r *rig, a *app) (amqp.Message, int64) {
	a.durable("last", nil)
	a.durable("second", deadLetterTo("last", 10))
	a.durable("first", deadLetterTo("second", 10))
	r.world.RunFor(time.Minute - r.world.Now())
	p := amqp.Properties{MessageID: "id", Headers: amqp.Table{"note": strings.Repeat("n", 3000)}}
	a.Publish(amqp.NewMessage("", "first", p.Encode(), []byte("body")), false, 0)
	r.world.RunFor(5 * time.Second)
	storedBytes := r.storedBytes()
	a.ok(a.consume(Consume{Queue: "last"}))
	r.settle()
	return a.deliveries[0].Message, storedBytes
}

func TestAClientCannotTellThatALetterWasPacked(t *testing.T) {
	unlimited := newRig(t)
	want, plainBytes := dieTwice(unlimited, unlimited.connect(1))
	got, packedBytes := dieTwice(newLimitedRig(t))
	if !bytes.Equal(got, want) || packedBytes > plainBytes/4 {
		t.Errorf("in %d bytes and not %d, it came as\n%q, want\n%q", packedBytes, plainBytes, got, want)
	}
}

func TestAPackedLetterDoesNotGrowWhenItIsPutBack(t *testing.T) {
	again := func(a *app, d Delivery) {
		a.Publish(amqp.NewMessage("", "work", d.Message.Header(), d.Message.Body()), false, 1)
		a.Settle(d.Tag, false, Ack)
	}
	for name, putBack := range map[string]func(*app, Delivery){
		"move-back": func(a *app, d Delivery) {
			a.ok(refusal(call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(&d, done) })))
		},
		"a publish": again,
		"a commit": func(a *app, d Delivery) {
			a.do(a.TxSelect)
			again(a, d)
			a.do(a.TxCommit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newLimitedRig(t)
			a.durable("dead", nil)
			a.durable("work", amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
			note := strings.Repeat("n", 3000)
			p := amqp.Properties{Headers: amqp.Table{"note": note}}
			a.Publish(amqp.NewMessage("", "work", p.Encode(), []byte("body")), false, 0)
			r.settle()
			a.Settle(a.mustGet("work", false).Tag, false, Reject)
			r.world.RunFor(5 * time.Second)
			before := r.storedBytes()
			putBack(a, *a.mustGet("dead", false))
			r.world.RunFor(5 * time.Second)
			if after := r.storedBytes(); after > 2*before {
				t.Errorf("it took %d bytes, and now takes %d", before, after)
			}
			m := r.connect(1).mustGet("work", true).Message
			if got, _ := m.Header().Field("note"); got != note || string(m.Body()) != "body" {
				t.Errorf("it came as %q", m)
			}
		})
	}
}
