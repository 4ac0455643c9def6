package interop

import (
	"bytes"
	byteorder "encoding/binary"
	"io"
	"net"
	"net/url"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// swallower passes a broker's connections on. Once it is told to, it drops each answer of one kind, and the connection stays open.
type swallower struct {
	method           string // a class and a method, as on the wire
	isOn, hasDropped atomic.Bool
}

func (s *swallower) before(t *testing.T, broker side) side {
	u, err := url.Parse(broker.urls[0])
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func(address string) {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go s.relay(client, address)
		}
	}(u.Host)
	u.Host = listener.Addr().String()
	broker.urls = []string{u.String()}
	return broker
}

func (s *swallower) relay(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client) // Either end may go.
	}()
	for head := make([]byte, 7); errorOf(io.ReadFull(server, head)) == nil; {
		rest := make([]byte, byteorder.BigEndian.Uint32(head[3:])+1)
		_, _ = io.ReadFull(server, rest) // The next read fails too.
		if head[0] == 1 && bytes.HasPrefix(rest, []byte(s.method)) && s.isOn.Load() {
			s.hasDropped.Store(true)
		} else {
			_, _ = client.Write(append(head, rest...))
		}
	}
}

func TestAnInterruptEndsAMoverWhoseSourceLeavesACallUnanswered(t *testing.T) {
	t.Parallel()
	for name, method := range map[string]string{"queue.declare-ok": "\x00\x32\x00\x0b", "basic.consume-ok": "\x00\x3c\x00\x15"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to, proxy := startLoneDrover(t), startLoneDrover(t), &swallower{method: method}
			old := dial(t, from.urls[0])
			old.queue("q", nil)
			m := startMover(t, proxy.before(t, from), to, "--follow")
			eventually(t, "the queue is copied", func() bool { return to.api.try(t, "GET /api/queues/%2F/q", "", nil) == 200 })
			proxy.isOn.Store(true)
			old.send("", "q", "late")
			eventually(t, "an answer is lost", proxy.hasDropped.Load)
			must(t, m.Process.Signal(os.Interrupt))
			select {
			case <-m.exited:
			case <-time.After(3 * time.Minute):
				t.Fatalf("the mover goes on:\n%s", &m.log)
			}
			m.finish(t, 1)
			startMover(t, from, to).finish(t, 0)
			dial(t, to.urls[0]).expect("q", "late")
		})
	}
}
