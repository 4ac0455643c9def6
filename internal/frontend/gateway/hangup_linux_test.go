package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/net/proxy"
)

// Cork holds back what is written to a TCP socket, so that it arrives together with the close.
func Cork(t *testing.T, tcp net.Conn) {
	var err error
	raw := must(tcp.(*net.TCPConn).SyscallConn())
	check(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }))
	check(t, err)
}

// openOver returns a client with the channels 1 and 2, and the socket beneath it.
func (r *rig) openOver(isProxied, isSecure bool) (c *raw, tcp net.Conn) {
	https := httptest.NewTLSServer(nil) // for its certificate
	defer https.Close()
	c = r.socket(r.listen(func(l net.Listener) net.Listener {
		if isProxied {
			l = proxy.Listen(l, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, 8, slog.New(slog.DiscardHandler))
		}
		if isSecure {
			l = tls.NewListener(l, https.TLS)
		}
		return l
	}))
	if tcp = c.Conn; isProxied {
		c.write([]byte("PROXY TCP4 192.0.2.1 192.0.2.2 1000 5672\r\n"))
	}
	if isSecure {
		c.Conn = tls.Client(tcp, &tls.Config{InsecureSkipVerify: true})
		c.in.sock = c.Conn
	}
	c.greet().send(0, plain("ann", "secret"), &amqp.ConnectionTuneOk{}, &amqp.ConnectionOpen{VirtualHost: "/"})
	next[*amqp.ConnectionTune](c)
	c.expect(&amqp.ConnectionOpenOk{})
	for id := range uint16(2) {
		c.send(1+id, &amqp.ChannelOpen{})
		next[*amqp.ChannelOpenOk](c)
	}
	return c, tcp
}

func (r *rig) hasCalled(verb string) bool {
	return slices.ContainsFunc(r.calls(), func(call string) bool { return strings.HasPrefix(call, verb+" ") })
}

func TestAChangeThatArrivesWithItsHangUpIsCarriedOutOnlyIfItHasNoWaitAndRemovesNothing(t *testing.T) {
	removals := []string{"unbind", "purge", "delete", "delete-exchange"}
	for _, noWait := range []bool{false, true} {
		changes := map[amqp.Method]string{
			&amqp.QueueDeclare{NoWait: noWait}:                  "declare",
			&amqp.ExchangeDeclare{NoWait: noWait}:               "exchange",
			&amqp.QueueBind{NoWait: noWait}:                     "bind",
			&amqp.ExchangeBind{NoWait: noWait}:                  "bind",
			&amqp.ExchangeUnbind{NoWait: noWait}:                "unbind",
			&amqp.QueuePurge{Queue: "q", NoWait: noWait}:        "purge",
			&amqp.QueueDelete{NoWait: noWait}:                   "delete",
			&amqp.ExchangeDelete{NoWait: noWait}:                "delete-exchange",
			&amqp.BasicCancel{ConsumerTag: "c", NoWait: noWait}: "cancel",
		}
		if !noWait {
			changes[&amqp.QueueUnbind{}] = "unbind"
		}
		for change, verb := range changes {
			for way := range 4 {
				isProxied, isSecure := way&1 != 0, way&2 != 0
				t.Run(fmt.Sprintf("%T, no-wait %v, PROXY %v, TLS %v", change, noWait, isProxied, isSecure), func(t *testing.T) {
					r := newRig(t, Options{})
					c, tcp := r.openOver(isProxied, isSecure)
					Cork(t, tcp)
					c.write(methods(1, change, &amqp.BasicAck{DeliveryTag: 1}), methods(2, &amqp.BasicAck{DeliveryTag: 2}))
					check(t, c.Close())
					r.awaitCall("settle 2 false 0")
					r.awaitEmpty()
					isCarriedOut := noWait && !slices.Contains(removals, verb)
					same(t, r.hasCalled(verb), isCarriedOut)
					if !isCarriedOut { // The ack may depend on the change.
						same(t, r.hasCalled("settle 1"), false)
					}
				})
			}
		}
	}
}

func TestARemovalWithNoWaitThatArrivesWithAnOrderlyCloseIsCarriedOut(t *testing.T) {
	for removal, verb := range map[amqp.Method]string{
		&amqp.ExchangeUnbind{NoWait: true}:         "unbind",
		&amqp.QueuePurge{Queue: "q", NoWait: true}: "purge",
		&amqp.QueueDelete{NoWait: true}:            "delete",
		&amqp.ExchangeDelete{NoWait: true}:         "delete-exchange",
	} {
		r := newRig(t, Options{})
		c, _ := r.openOver(false, false)
		c.write(methods(1, removal), methods(0, &amqp.ConnectionClose{}))
		next[*amqp.ConnectionCloseOk](c)
		check(t, c.Close())
		r.awaitEmpty()
		same(t, r.hasCalled(verb), true)
	}
}

func TestAPurgeWhoseCloseIsBehindAFullSocketIsCarriedOutOnlyIfItsClientStays(t *testing.T) {
	for _, isSecure := range []bool{false, true} {
		for _, stays := range []bool{false, true} {
			r := newRig(t, Options{})
			c, tcp := r.openOver(false, isSecure)
			isPaused, resume := make(chan struct{}), make(chan struct{})
			go r.onLoop(func() { close(isPaused); <-resume })
			<-isPaused
			c.send(1, &amqp.QueuePurge{Queue: "q"})
			for err := error(nil); err == nil; {
				check(t, tcp.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
				_, err = c.Write(publish(1, "slow", 8<<10))
			}
			if !stays {
				check(t, tcp.Close())
			}
			if close(resume); stays {
				r.awaitCall("purge q")
				check(t, tcp.Close())
			}
			r.awaitEmpty()
			same(t, r.hasCalled("purge"), stays)
		}
	}
}

func TestARequestWithLittleBehindItNeedsNoProbe(t *testing.T) {
	c := newRig(t, Options{}).open()
	c.write(methods(1, &amqp.QueuePurge{Queue: "q"}), publish(1, "q", 100))
	next[*amqp.QueuePurgeOk](c)
	same(t, c.heartbeats, 0)
}

func TestAHangUpBehindAFullSocketIsUncovered(t *testing.T) {
	for _, stays := range []bool{false, true} {
		r := newRig(t, Options{})
		c, tcp := r.openOver(false, false)
		for err := error(nil); err == nil; {
			check(t, tcp.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err = c.Write(publish(1, "slow", 8<<10))
		}
		hasGone := make(chan bool, 1)
		r.onLoop(func() {
			ch := r.all()[0].channels[2]
			if !stays {
				_ = tcp.Close()
			}
			if !ch.Uncover(func() { hasGone <- ch.HasGone() }) {
				hasGone <- ch.HasGone()
			}
		})
		same(t, <-hasGone, !stays)
	}
}
