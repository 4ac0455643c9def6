package gateway

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestTheBrokerKnowsForHowLongAPublishIsHeldBack(t *testing.T) {
	r := newRig(t, Options{})
	c := r.open()
	waits := func() (count int) {
		r.onLoop(func() { count = r.broker.waits })
		return count
	}
	r.SetBlocked("low on disk")
	c.write(publish(1, "q", 1))
	next[*amqp.ConnectionBlocked](c)
	same(t, waits(), 1)
	r.SetBlocked("")
	next[*amqp.ConnectionUnblocked](c)
	same(t, waits(), 0)
}
