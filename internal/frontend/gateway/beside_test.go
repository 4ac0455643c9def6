package gateway

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestServersOfOneProcessShareTheConnectionLimit(t *testing.T) {
	first := newRig(t, Options{ConnectionsMax: 1})
	second := newRig(t, Options{ConnectionsMax: 1, Beside: first.Server})
	first.open()
	refused := second.socket(second.addr).greet()
	refused.send(0, plain("ann", "secret"), &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	next[*amqp.ConnectionTune](refused)
	refused.expectRefusal(amqp.NotAllowed)
}
