package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/frontend/form"
)

func TestAMandatoryDelayedMessageThatIsDueWithoutARouteIsKept(t *testing.T) {
	t.Run("channel", func(t *testing.T) { sendDelayedWithoutARoute(t, (*rig).connect) })
	t.Run("session", func(t *testing.T) { sendDelayedWithoutARoute(t, (*rig).beginSession) })
}

func sendDelayedWithoutARoute(t *testing.T, connect func(*rig, int) *app) {
	r := newRig(t)
	a := connect(r, 1)
	a.durable("q", nil)
	a.ok(a.exchange(ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "direct"}}))
	a.ok(a.bind(Binding{Source: "later", Destination: "q", Key: "bound"}))
	delayed := amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 10}}.Encode()
	a.Publish(amqp.NewMessage("later", "unbound", delayed, []byte("mandatory")), true, 1)
	a.Publish(amqp.NewMessage("later", "unbound", delayed, []byte("plain")), false, 2)
	a.Publish(amqp.NewMessage("later", "bound", delayed, []byte("routed")), true, 3)
	r.world.RunFor(time.Minute)
	r.wantKept("mandatory")
	if a.mustGet("q", true).Message.Header().HasField(form.MandatoryHeader) {
		t.Error("a consumer sees the mark")
	}
}

func TestAMessageDoesNotFollowABindingToAnExchangeThatHasBeenDeleted(t *testing.T) {
	for way, send := range ways {
		t.Run(way, func(t *testing.T) {
			r := newRig(t)
			a := r.connect(0)
			a.durable("q", nil)
			a.durable("kept", nil)
			a.ok(a.bind(Binding{Source: "amq.fanout", Destination: "kept"}))
			a.ok(a.exchange(ExchangeDeclare{Name: "orders", Type: "fanout", Args: amqp.Table{"alternate-exchange": "amq.fanout"}}))
			a.ok(a.exchange(ExchangeDeclare{Name: "billing", Type: "fanout"}))
			a.ok(a.bind(Binding{Source: "orders", Destination: "billing", ToExchange: true}))
			var outdated *feed.Route
			r.nodes[0].Lease("/", "orders", func(x *feed.Route, _ error) { outdated = x })
			r.settle()
			a.ok(a.deleteExchange("billing", false))
			for _, n := range r.nodes {
				n.routes["orders"] = outdated
				n.loop.After(5*time.Second, func() { delete(n.routes, "orders") })
			}
			send(r, address{kind: "fanout", through: "orders"})
			r.world.RunFor(10 * time.Second)
			r.wantQueue("kept", "m")
		})
	}
}
