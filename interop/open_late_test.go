package interop

import (
	"io"
	"net"
	"sync"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/known"
	"github.com/drover-mq/drover/test/lab/cluster"
)

// A laggard is one client behind a proxy that can hold bytes back, and never passes on a hang-up.
type laggard struct {
	client
	socket net.Conn
	// up and down are locked while that direction is held. tookRequest tells of each read from the client.
	up, down    sync.Mutex
	tookRequest chan struct{}
}

func dialBehindAProxy(t *testing.T, n *cluster.Node) *laggard {
	far, err := net.Dial("tcp", n.AMQPAddress())
	must(t, err)
	t.Cleanup(func() { far.Close() })
	l := &laggard{tookRequest: make(chan struct{}, 1000)}
	near, socket := net.Pipe()
	pass := func(to io.Writer, from io.Reader, gate *sync.Mutex, took chan<- struct{}) {
		buffer := make([]byte, 1<<16)
		for read, err := from.Read(buffer); err == nil; read, err = from.Read(buffer) {
			if took != nil {
				took <- struct{}{}
			}
			gate.Lock()
			to.Write(buffer[:read])
			gate.Unlock()
		}
	}
	go pass(far, near, &l.up, l.tookRequest)
	go pass(near, far, &l.down, nil)
	conn, err := amqp.DialConfig(n.AMQPURL()+"?heartbeat=0", amqp.Config{Dial: func(string, string) (net.Conn, error) { return socket, nil }})
	must(t, err)
	l.socket, l.client = socket, client{t: t, conn: conn}.another()
	return l
}

func TestAPurgeThatAProxyHoldsBackTakesNoLaterMessage(t *testing.T) {
	known.Bug(t, "request-behind-a-proxy-takes-later-messages", "the confirmed message is gone")
	h := startCluster(t, 1)
	c, late := dial(t, h.node(0).AMQPURL()), dialBehindAProxy(t, h.node(0))
	c.queue("q", nil)
	c.send("", "q", "old")
	late.up.Lock()
	for len(late.tookRequest) > 0 {
		<-late.tookRequest
	}
	go late.QueuePurge("q", false)
	receive(t, late.tookRequest)
	late.socket.Close()

	c.send("", "q", "new")
	late.up.Unlock()
	left := 2
	eventually(t, "the purge arrives", func() bool {
		q, err := c.inspect("q")
		left = q.Messages
		return err == nil && left < 2
	})
	if left == 0 {
		t.Error("the confirmed message is gone")
	}
}

func TestAConsumerWhoseCloseAProxyHoldsBackDoesNotPassItsMessages(t *testing.T) {
	known.Bug(t, "consumer-overtakes-behind-a-proxy", "it got the second message first")
	h := startCluster(t, 1)
	c, old := dial(t, h.node(0).AMQPURL()), dialBehindAProxy(t, h.node(0))
	c.queue("q", nil)
	c.send("", "q", "1", "2")
	old.take("q")
	old.socket.Close()
	if string(c.take("q").Body) == "2" {
		t.Error("it got the second message first")
	}
}

func TestNoUnflaggedDeliveryIsReadAfterItsRepeat(t *testing.T) {
	known.Bug(t, "first-delivery-is-read-after-its-repeat", "it came unflagged after its repeat")
	h := startCluster(t, 1)
	c, slow := dial(t, h.node(0).AMQPURL()), dialBehindAProxy(t, h.node(0))
	c.queue("q", table{"x-consumer-timeout": 1000})
	deliveries := slow.consume("q")
	slow.down.Lock()
	c.send("", "q", "job")
	repeat := c.take("q")
	slow.down.Unlock()
	if first, isOpen := <-deliveries; isOpen && repeat.Redelivered && !first.Redelivered {
		t.Error("it came unflagged after its repeat")
	}
}
