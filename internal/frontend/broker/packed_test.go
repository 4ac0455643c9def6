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
