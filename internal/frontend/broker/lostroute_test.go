package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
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
