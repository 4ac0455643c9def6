package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/socket"
)

// These deliveries are one write, which the node's socket would take and the client's window does not.
const stalledCount, stalledBodyBytes = 120, 1000

// stall sends them to a client that does not read, and waits until its window is full.
func (r *rig) stall(secure bool, lease *fakeLease) (*raw, *conn) {
	c, server := r.openNarrow(secure)
	r.deliverTooMany(lease)
	eventually(r.t, "a full window", func() bool {
		p, _ := socket.ProgressOf(server.sock)
		return p.RoomBytes < stalledBodyBytes && p.AcknowledgedBytes > 10*stalledBodyBytes
	})
	return c, server
}

func (r *rig) openNarrow(secure bool) (*raw, *conn) {
	c := r.openThrough(secure, func(l net.Listener) net.Listener { return l })
	tcp := c.Conn
	if secure {
		tcp = c.Conn.(*tls.Conn).NetConn()
	}
	check(r.t, tcp.(*net.TCPConn).SetReadBuffer(32<<10))
	server := r.all()[0]
	if p, _ := socket.ProgressOf(server.sock); p.RoomBytes == 0 {
		r.t.Skip("this kernel does not report the window")
	}
	return c, server
}

func (r *rig) deliverTooMany(lease *fakeLease) {
	m := amqp.NewMessage("", "q", nil, make([]byte, stalledBodyBytes))
	r.onLoop(func() {
		for tag := range uint64(stalledCount) {
			r.broker.sinks[0].Deliver(broker.Delivery{Tag: tag + 1, ConsumerTag: "c", Message: m, Lease: broker.Lease{Holder: lease}})
		}
	})
}

// The lease ends as it does when the node is fenced, and the kernel would send what it holds whenever the client read.
func TestNoUnflaggedDeliveryWaitsInTheKernelForASlowClient(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			r, lease := newRig(t, Options{}), new(fakeLease)
			c, server := r.stall(secure, lease)
			lease.ended.Store(true)
			var last bool
			for range stalledCount {
				last = next[*amqp.BasicDeliver](c).Redelivered
			}
			same(t, []bool{last, server.hasUnsentBytes()}, []bool{true, false})
			same(t, r.Stats().FlaggedSlow, uint64(0))
		})
	}
}

func TestAClientThatIsOnlySlowSeesNoFlag(t *testing.T) {
	for _, secure := range []bool{false, true} {
		c, _ := newRig(t, Options{}).stall(secure, new(fakeLease))
		time.Sleep(2 * slowAfter)
		for range stalledCount {
			same(t, next[*amqp.BasicDeliver](c).Redelivered, false)
		}
	}
}

func TestASlowClientsDeliveriesAreFlaggedAndWrittenWhenOthersNeedTheirMemory(t *testing.T) {
	r, lease := newRig(t, Options{}), new(fakeLease)
	c, _ := r.stall(false, lease)
	lease.crowds.Store(true)
	eventually(t, "the writes", func() bool { return r.Stats().Delivered == stalledCount })

	var last bool
	var flagged uint64
	for range stalledCount {
		if last = next[*amqp.BasicDeliver](c).Redelivered; last {
			flagged++
		}
	}
	same(t, last, true)
	same(t, r.Stats().FlaggedSlow, flagged)
}

// The node holds the deliveries up for a second itself. The client must still get a whole second of its own.
// That is a lower bound, so a busy machine cannot fail the test.
func TestAClientIsNotSlowForTheNodesOwnDelay(t *testing.T) {
	r, lease := newRig(t, Options{}), new(fakeLease)
	lease.crowds.Store(true)
	_, server := r.openNarrow(false)
	server.outbox.writing.Lock()
	r.deliverTooMany(lease)
	time.Sleep(slowAfter + stuckAfter)
	released := time.Now()
	server.outbox.writing.Unlock()
	eventually(t, "the writes", func() bool { return r.Stats().Delivered == stalledCount })
	if waited := time.Since(released); waited < slowAfter {
		t.Errorf("the deliveries were flagged after the client had kept them waiting for only %v", waited)
	}
}

func TestWhatWaitsForTheWindowIsFlaggedAndSentWhenTheNodeCloses(t *testing.T) {
	r := newRig(t, Options{})
	c, server := r.stall(false, new(fakeLease))
	c.write(publish(1, "nowhere", 1), methods(1, &amqp.TxSelect{}))
	r.awaitCall("tx")
	server.force("a test")
	eventually(t, "the close", func() (closed bool) {
		r.onLoop(func() { closed = server.state == connFailed })
		return closed
	})
	eventually(t, "the writes", func() bool { return r.Stats().Delivered == stalledCount && r.Stats().HeldBytes == 0 })
	r.Close()

	var last bool
	for range stalledCount {
		last = next[*amqp.BasicDeliver](c).Redelivered
	}
	same(t, last, true)
	next[*amqp.BasicReturn](c)
	next[*amqp.TxSelectOk](c)
	c.expectRefusal(amqp.ConnectionForced)
}
