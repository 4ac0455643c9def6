package proxy

import (
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/pires/go-proxyproto"
)

const (
	v1 = "PROXY TCP4 192.0.2.1 192.0.2.2 1000 5672\r\n"
	v2 = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xc0\x00\x02\x01\xc0\x00\x02\x02\x03\xe8\x16\x28"
	// v2Local is how a balancer begins a health check.
	v2Local = "\r\n\r\n\x00\r\nQUIT\n\x20\x00\x00\x00"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen(t *testing.T, trusted string) net.Listener {
	l := Listen(must(net.Listen("tcp", "127.0.0.1:0")), must(ParseTrusted([]string{trusted})), awaitedMax, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { l.Close() })
	return l
}

func send(t *testing.T, l net.Listener, text string) *net.TCPConn {
	c := must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { c.Close() })
	must(io.WriteString(c, text))
	return c
}

func TestOnlyATrustedAddressIsBelieved(t *testing.T) {
	for _, c := range []struct{ trusted, header, wantFrom, wantText string }{
		{"127.0.0.1", v1, "192.0.2.1", "hello"},
		{"127.0.0.0/8", v2, "192.0.2.1", "hello"},
		{"127.0.0.1", v2Local, "127.0.0.1", "hello"},
		{"127.0.0.1", "PROXY UNKNOWN\r\n", "127.0.0.1", "hello"},
		{"10.0.0.0/8", v1, "127.0.0.1", v1 + "hello"},
	} {
		l := listen(t, c.trusted)
		_ = send(t, l, c.header+"hello").CloseWrite()
		got := must(l.Accept())
		if from, text := got.RemoteAddr().(*net.TCPAddr).IP.String(), string(must(io.ReadAll(got))); from != c.wantFrom || text != c.wantText {
			t.Errorf("%q gave %q from %s", c.header, text, from)
		}
		got.Close()
	}
}

func TestAMissingOrSlowHeaderHoldsUpNobody(t *testing.T) {
	l := listen(t, "127.0.0.1")
	send(t, l, "")
	_, _ = io.ReadAll(send(t, l, "AMQP\x00\x00\x09\x01")) // It is closed.
	send(t, l, v1)
	if from := must(l.Accept()).RemoteAddr().String(); from != "192.0.2.1:1000" {
		t.Errorf("accepted %s", from)
	}
}

func TestTheLoopbackOfAnotherMachineIsNotOurs(t *testing.T) {
	loopback := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1000}
	header := proxyproto.HeaderProxyFromAddrs(2, loopback, loopback)
	if remote, _ := addresses(header, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 7)}); remote != nil {
		t.Errorf("the client is at %s", remote)
	}
}
