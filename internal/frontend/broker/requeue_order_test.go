package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestNothingOfItsChannelOvertakesARequeueUnderADeliveryLimit(t *testing.T) {
	for name, next := range map[string]func(*app){
		"an ack":    func(a *app) { a.Settle(2, false, Ack) },
		"a publish": func(a *app) { a.send("", "in", "3") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, limit := r.connect(1), amqp.Table{"x-delivery-limit": 5}
			if a.fill("in", limit, "1", "2"); name == "an ack" {
				a.fill("in", limit, "3")
				a.do(func(done func(*amqp.Error)) { a.Qos(2, 0, false, done) })
			}
			a.ok(a.consume(Consume{Queue: "in"}))
			r.settle()
			a.Settle(1, false, Requeue)
			next(a)
			r.settle()
			wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "1*", "3")
		})
	}
}
