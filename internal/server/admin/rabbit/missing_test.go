package rabbit_test

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/admintest"
)

// making returns the declare or bind that a Forestall is meant to stop.
func making(stop meta.Forestall) meta.Command {
	switch {
	case stop.Binding != nil:
		return meta.Bind{Binding: *stop.Binding}
	case stop.Exchange.Name != "":
		return meta.DeclareExchange{Exchange: meta.Exchange{VHost: stop.Exchange.VHost, Name: stop.Exchange.Name, Type: "fanout"}}
	}
	return meta.DeclareQueue{VHost: stop.Queue.VHost, Name: stop.Queue.Name, Durable: true, InitialMembers: []ident.Node{1, 2, 3}}
}

func TestADeleteThatFindsNothingTellsTheFenceAndLooksAgain(t *testing.T) {
	c := admintest.New(t, 3, 1, 1)
	c.SetFaults(admintest.Faults{Overtakes: making})
	play(t, c,
		step{"DELETE /api/exchanges/%2F/x", "", 204, ""},
		step{"GET /api/exchanges/%2F/x", "", 404, ""},
		step{"DELETE /api/bindings/%2F/e/amq.direct/q/q0000/a.%23", "", 204, ""},
		step{"DELETE /api/bindings/%2F/e/amq.direct/q/q0000/a+b", "", 204, ""},
		step{"DELETE /api/bindings/%2F/e/amq.direct/q/q0000/a:b%20*", "", 204, ""},
		step{"DELETE /api/bindings/%2F/e/amq.direct/e/amq.fanout/a@b", "", 204, ""},
		step{"DELETE /api/bindings/%2F/e/amq.direct/e/amq.fanout/~", "", 204, ""},
		step{"GET /api/exchanges/%2F/amq.direct/bindings/source", "", 200, "[]"},
		step{"DELETE /api/queues/%2F/q", "", 409, "use an AMQP client"}, // It is found, but this cluster has no broker to delete it.
		step{"DELETE /api/queues/%2F/" + strings.Repeat("q", 256), "", 404, ""},
	)
}
