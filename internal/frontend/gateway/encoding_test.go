package gateway

import (
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// fakeLease holds until it is ended.
type fakeLease struct {
	ended, crowds atomic.Bool
	renewable     bool
}

func (l *fakeLease) CrowdsOthers() bool { return l.crowds.Load() }

func (l *fakeLease) LeaseEnd(uint64) time.Duration {
	if l.ended.Load() {
		return 0
	}
	return math.MaxInt64
}

func (l *fakeLease) RenewLease(_ uint64, done func()) {
	l.ended.Store(!l.renewable)
	done()
}

// tightListener gives its connections small buffers, so that little can be in a socket.
type tightListener struct{ net.Listener }

const tightBytes = 16 << 10

func (l tightListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		err = c.(*net.TCPConn).SetWriteBuffer(tightBytes)
	}
	return c, err
}

// openTight returns a client that has channel 1 open, and whose socket holds less than the writer encodes at once.
func (r *rig) openTight(secure bool) *raw {
	return r.openThrough(secure, func(l net.Listener) net.Listener { return tightListener{l} })
}

func (r *rig) openThrough(secure bool, wrap func(net.Listener) net.Listener) *raw {
	https := httptest.NewTLSServer(nil) // for its certificate
	defer https.Close()
	c := r.socket(r.listen(func(l net.Listener) net.Listener {
		if secure {
			return tls.NewListener(wrap(l), https.TLS)
		}
		return wrap(l)
	}))
	if secure {
		c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
		c.in.sock = c.Conn
	}
	c.greet().send(0, plain("ann", "secret"), &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	c.send(1, &amqp.ChannelOpen{})
	next[*amqp.ConnectionTune](c)
	c.expect(&amqp.ConnectionOpenOk{}, &amqp.ChannelOpenOk{})
	return c
}

func TestDeliveriesThatWaitForASlowClientAreFlaggedOnlyIfTheirLeaseIsLost(t *testing.T) {
	const count = 1000
	for _, secure := range []bool{false, true} {
		for _, renewable := range []bool{false, true} {
			t.Run(fmt.Sprint("TLS ", secure, ", renewable ", renewable), func(t *testing.T) {
				r, lease := newRig(t, Options{}), &fakeLease{renewable: renewable}
				c := r.openTight(secure)
				m := amqp.NewMessage("", "q", nil, make([]byte, 2<<10))
				r.onLoop(func() {
					for tag := range uint64(count) {
						r.broker.sinks[0].Deliver(broker.Delivery{Tag: tag + 1, ConsumerTag: "c", Message: m, Lease: broker.Lease{Holder: lease}})
					}
				})
				same(t, next[*amqp.BasicDeliver](c).Redelivered, false)
				lease.ended.Store(true)
				var last bool
				for range count - 1 {
					last = next[*amqp.BasicDeliver](c).Redelivered
					same(t, last && renewable, false)
				}
				same(t, last, !renewable)
			})
		}
	}
}

func TestAGetOrADeliveryOfAnySizeIsFlaggedIfItsLeaseIsLost(t *testing.T) {
	r, lease := newRig(t, Options{}), new(fakeLease)
	lease.ended.Store(true)
	c := r.open()
	for _, bodyBytes := range []int{1, 2 * writeNowBytes, 3 * writeBytes} {
		d := broker.Delivery{Tag: 1, ConsumerTag: "c", Message: amqp.NewMessage("", "q", nil, make([]byte, bodyBytes)), Lease: broker.Lease{Holder: lease}}
		r.onLoop(func() { r.broker.sinks[0].Deliver(d) })
		c.expect(&amqp.BasicDeliver{ConsumerTag: "c", DeliveryTag: 1, Redelivered: true, RoutingKey: "q"})
		r.onLoop(func() { r.broker.sinks[0].(*channel).begin(0, false).replyToGet(&d, nil) })
		c.expect(&amqp.BasicGetOk{DeliveryTag: 1, Redelivered: true, RoutingKey: "q"})
	}
}
