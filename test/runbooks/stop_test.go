package runbooks

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// deafConn stops reading when it is told to, until the test ends.
type deafConn struct {
	net.Conn
	t    *testing.T
	deaf atomic.Bool
}

func (c *deafConn) Read(b []byte) (int, error) {
	if c.deaf.Load() {
		<-c.t.Context().Done()
	}
	return c.Conn.Read(b)
}

func TestAStopEndsTheExclusiveQueueOfASubscriberThatIsBehind(t *testing.T) {
	t.Parallel()
	s := stage(t, nil, cluster.Config{Nodes: 3})
	s.awaitWhole(3)
	away, socket := s.node("n1"), &deafConn{t: t}
	subscriber, err := amqp.DialConfig(away.AMQPURL(), amqp.Config{Dial: func(network, addr string) (_ net.Conn, err error) {
		socket.Conn, err = net.Dial(network, addr)
		return socket, err
	}})
	must(t, err)
	defer socket.Close()
	ch, err := subscriber.Channel()
	must(t, err)
	_, err = ch.QueueDeclare("mine", false, false, true, false, nil)
	must(t, err)
	_, err = ch.Consume("mine", "", true, false, false, false, nil)
	must(t, err)
	socket.deaf.Store(true)

	publisher, err := amqp.Dial(s.node("n2").AMQPURL())
	must(t, err)
	defer publisher.Close()
	ch, err = publisher.Channel()
	must(t, err)
	must(t, ch.Confirm(false))
	for range 40 { // far more than the sockets hold
		confirm, err := ch.PublishWithDeferredConfirm("", "mine", false, false, amqp.Publishing{Body: make([]byte, 512<<10)})
		must(t, err)
		confirm.Wait()
	}

	if !away.Terminate(patience) {
		t.Fatal("it did not stop")
	}
	if strings.Contains(s.logOf(away), "temporary queues are still here") {
		t.Error("it left the queue behind")
	}
	if _, err := ch.QueueDeclarePassive("mine", false, false, true, false, nil); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("a look at the queue got %v", err)
	}
}
