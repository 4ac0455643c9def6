package gateway

import (
	"net"
	"slices"
	"testing"
	"time"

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

// clog leaves most of a delivery in the node's socket.
func (r *rig) clog() *raw {
	c, publisher := r.open(), r.open()
	check(r.t, c.Conn.(*net.TCPConn).SetReadBuffer(32<<10))
	c.send(1, &amqp.BasicConsume{Queue: "q"})
	next[*amqp.BasicConsumeOk](c)
	publisher.write(publish(1, "q", 200_000))
	r.awaitCall("passed 1")
	return c
}

// finishTurn waits for all that the loop has been given or has deferred so far.
func (r *rig) finishTurn() {
	r.onLoop(func() {})
	r.onLoop(func() {})
}

func TestAnEvictionGivesNothingBackThatItsKernelHasYetToSend(t *testing.T) {
	r := newRig(t, Options{CloseTimeout: time.Hour})
	c := r.clog()
	var evicted *conn
	r.onLoop(func() {
		evicted = r.broker.sinks[0].(*channel).conn
		evicted.force("a test")
	})
	eventually(t, "the close", func() (closed bool) {
		r.onLoop(func() { closed = evicted.state == connFailed })
		return closed
	})
	r.finishTurn()
	same(t, slices.Contains(r.calls(), "evict"), false)

	next[*amqp.BasicDeliver](c)
	next[*amqp.ConnectionClose](c)
	c.send(0, &amqp.ConnectionCloseOk{})
	r.awaitCall("evict")
}

func TestAFailedChannelGivesNothingBackThatItsKernelHasYetToSend(t *testing.T) {
	r := newRig(t, Options{})
	r.clog()
	r.onLoop(func() { r.broker.sinks[0].Failed(amqp.Errorf(amqp.PreconditionFailed, "a test")) })
	r.finishTurn()
	if slices.Contains(r.calls(), "close") {
		t.Error("the delivery was given back too soon")
	}
}

func TestAFailedChannelGivesBackBeforeItsClientConsumesAgain(t *testing.T) {
	r := newRig(t, Options{})
	c := r.clog()
	c.send(2, &amqp.ChannelOpen{})
	c.send(1, &amqp.QueueDeclare{Queue: "missing"})
	next[*amqp.BasicDeliver](c)
	next[*amqp.ChannelOpenOk](c)
	next[*amqp.ChannelClose](c)
	c.write(methods(1, &amqp.ChannelCloseOk{}), methods(2, &amqp.BasicGet{Queue: "q"}))
	next[*amqp.BasicGetEmpty](c)
	same(t, r.calls()[3:], []string{"close", "get q false"})
}

func TestACloseThatCrossesAFailureIsAnsweredOnceAllIsGivenBack(t *testing.T) {
	r := newRig(t, Options{})
	c := r.clog()
	c.send(1, &amqp.QueueDeclare{Queue: "missing"}, &amqp.ChannelClose{})
	c.send(2, &amqp.ChannelOpen{}, &amqp.TxSelect{})
	r.awaitCall("tx")
	r.finishTurn()
	same(t, slices.Contains(r.calls(), "close"), false)

	next[*amqp.BasicDeliver](c)
	for m := next[amqp.Method](c); amqp.IDOf(m) != idChannelCloseOk; {
		m = next[amqp.Method](c)
	}
	same(t, slices.Contains(r.calls(), "close"), true)
}

func TestAChannelFailsOnceWhileItsCloseWaitsForTheSocket(t *testing.T) {
	r := newRig(t, Options{})
	c := r.clog()
	c.send(1, &amqp.ConfirmSelect{NoWait: true})
	c.write(publish(1, "slow", 1))
	c.send(1, &amqp.ChannelClose{})
	c.send(2, &amqp.ChannelOpen{}, &amqp.TxSelect{})
	r.awaitCall("tx")
	r.onLoop(func() {
		sink := r.broker.sinks[0]
		sink.Failed(errMissing)
		sink.Failed(errMissing)
		sink.Returned(nil)
		r.broker.resume() // The publish is answered after the failure.
	})

	next[*amqp.BasicDeliver](c)
	c.expect(&amqp.ChannelOpenOk{}, &amqp.TxSelectOk{})
	next[*amqp.ChannelClose](c)
	c.expect(&amqp.ChannelCloseOk{})
}
