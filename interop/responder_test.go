package interop

import (
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// The responder has no confirms. Three requests of the dead requester are ahead of the live one's.
func TestAResponderGoesOnWhenARequestersNodeDies(t *testing.T) {
	h := startCluster(t, 3)
	live, doomed := dial(t, h.node(0).AMQPURL()), dial(t, h.node(2).AMQPURL())
	live.queue("requests", nil)
	live.queue("live", nil)
	must(t, errorOf(doomed.QueueDeclare("doomed", false, true, false, false, nil)))
	doomed.consume("doomed")
	for _, replyTo := range []string{"doomed", "doomed", "doomed", "live"} {
		live.sendMessage("", "requests", amqp.Publishing{ReplyTo: replyTo})
	}
	replies := live.consume("live")
	h.kill(h.node(2))

	responder := dial(t, h.node(0).AMQPURL()).another()
	must(t, responder.Qos(1, 0, false))
	requests := responder.consume("requests")
	go func() {
		for request := range requests {
			if responder.Publish("", request.ReplyTo, false, false, amqp.Publishing{}) != nil || request.Ack(false) != nil {
				return
			}
		}
	}()
	select {
	case <-replies:
	case <-time.After(15 * time.Second):
		t.Error("the live requester has no reply")
	}
}
