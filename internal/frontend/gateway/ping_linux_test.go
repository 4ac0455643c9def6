package gateway

import (
	"net"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAClosingChannelGivesNothingBackThatItsKernelHasYetToSend(t *testing.T) {
	r := newRig(t, Options{})
	c, publisher := r.open(), r.open()
	check(t, c.Conn.(*net.TCPConn).SetReadBuffer(32<<10))
	c.send(1, &amqp.BasicConsume{Queue: "q"})
	next[*amqp.BasicConsumeOk](c)
	publisher.write(publish(1, "q", 200_000)) // It fits the node's socket, but not the client's.
	r.awaitCall("passed 1")

	c.send(1, &amqp.ChannelClose{})
	c.send(2, &amqp.ChannelOpen{}, &amqp.TxSelect{})
	r.awaitCall("tx")
	same(t, slices.Contains(r.calls(), "close"), false)

	next[*amqp.BasicDeliver](c)
	c.expect(&amqp.ChannelOpenOk{}, &amqp.TxSelectOk{}, &amqp.ChannelCloseOk{})
}
