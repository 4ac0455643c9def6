package interop

import (
	"fmt"
	"net"
	"testing"
	"time"

	amqp091 "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/amqp"
)

// leaver connects. What it returns sends a method on channel 1 and hangs up, in one packet.
func leaver(t *testing.T, url string) (sendAndHangUp func(amqp.Method)) {
	var sock net.Conn
	conn, err := amqp091.DialConfig(url, amqp091.Config{Dial: func(network, address string) (_ net.Conn, err error) {
		sock, err = net.Dial(network, address)
		return sock, err
	}})
	must(t, err)
	must(t, errorOf(conn.Channel()))
	return func(m amqp.Method) {
		raw, err := sock.(*net.TCPConn).SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }))
		must(t, err)
		must(t, errorOf(sock.Write(amqp.AppendMethod(nil, 1, m))))
		must(t, sock.Close())
	}
}

func TestAfterAPauseAnAbandonedRequestIsCarriedOutOnlyIfItHasNoWaitAndRemovesNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	near := h.metadataLeader(t)
	apart := h.node(0)
	if apart == near {
		apart = h.node(1)
	}
	c := dial(t, near.AMQPURL())
	messagesIn := func(queue string) int {
		if q, err := c.inspect(queue); err == nil {
			return q.Messages
		}
		return -1
	}
	// Each scene has a queue with one message. Another client acts in the pause, after the request has been abandoned.
	scenes := map[string]struct {
		request    func(queue string, noWait bool) amqp.Method
		meanwhile  func(queue string)
		hasApplied func(queue string) bool
	}{
		"declare": {
			func(q string, noWait bool) amqp.Method {
				return &amqp.QueueDeclare{Queue: q + "-new", Durable: true, NoWait: noWait}
			},
			func(q string) { must(t, errorOf(c.QueueDelete(q+"-new", false, false, false))) },
			func(q string) bool { return messagesIn(q+"-new") == 0 },
		},
		"bind": {
			func(q string, noWait bool) amqp.Method {
				return &amqp.QueueBind{Queue: q, Exchange: "amq.direct", RoutingKey: q, NoWait: noWait}
			},
			func(q string) { must(t, c.QueueUnbind(q, q, "amq.direct", nil)) },
			func(q string) bool { c.send("amq.direct", q, "routed"); return messagesIn(q) > 1 },
		},
		"purge": {
			func(q string, noWait bool) amqp.Method { return &amqp.QueuePurge{Queue: q, NoWait: noWait} },
			func(string) {},
			func(q string) bool { return messagesIn(q) == 0 },
		},
		"delete": {
			func(q string, noWait bool) amqp.Method { return &amqp.QueueDelete{Queue: q, NoWait: noWait} },
			func(string) {},
			func(q string) bool { return messagesIn(q) < 0 },
		},
	}
	for _, pause := range []time.Duration{0, 200 * time.Millisecond, 700 * time.Millisecond, 3 * time.Second} {
		nameOf := func(scene string, noWait bool) string { return fmt.Sprint(scene, "-", noWait, "-", pause) }
		var abandon []func()
		for name, scene := range scenes {
			for _, noWait := range []bool{false, true} {
				queue, send := nameOf(name, noWait), leaver(t, apart.AMQPURL())
				c.queue(queue, table{"x-queue-leader-locator": "client-local"})
				c.send("", queue, "kept")
				abandon = append(abandon, func() { send(scene.request(queue, noWait)) })
			}
		}
		if pause > 0 {
			apart.Pause()
		}
		for name, scene := range scenes { // A script that does not wait acts after this, as far as it can tell.
			scene.meanwhile(nameOf(name, true))
		}
		for _, send := range abandon {
			send()
		}
		for name, scene := range scenes {
			scene.meanwhile(nameOf(name, false))
		}
		if time.Sleep(pause); pause > 0 {
			apart.Resume()
		}
		for _, name := range []string{"declare", "bind"} {
			queue := nameOf(name, true)
			eventually(t, queue+" is carried out", func() bool { return scenes[name].hasApplied(queue) })
		}
		for name, scene := range scenes {
			withdrawn := []string{nameOf(name, false)}
			if name == "purge" || name == "delete" {
				withdrawn = append(withdrawn, nameOf(name, true))
			}
			for _, queue := range withdrawn {
				if scene.hasApplied(queue) {
					t.Errorf("%s was carried out", queue)
				}
			}
		}
	}
}
