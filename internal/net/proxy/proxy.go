// Package proxy learns a client's own address from a load balancer that speaks the
// PROXY protocol, version 1 or 2.
//
// A connection from a trusted address must begin with the header. If that were optional, a
// client could send its own through a balancer that adds none. Other connections are left
// alone, so to them a header is only a malformed greeting.
package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/time/rate"

	"github.com/drover-mq/drover/internal/net/socket"
	"github.com/drover-mq/drover/internal/net/strangers"
)

const (
	// awaitedMax bounds the connections whose header has yet to come.
	awaitedMax    = 4096
	headerTimeout = 5 * time.Second
)

// ParseTrusted reads addresses such as 10.0.0.7, and networks such as 10.0.0.0/24.
func ParseTrusted(texts []string) (trusted []netip.Prefix, _ error) {
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		if addr, addrErr := netip.ParseAddr(text); addrErr == nil {
			prefix = netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen())
		} else if err != nil {
			return nil, fmt.Errorf("%q is neither an IP address nor a network such as 10.0.0.0/24", text)
		}
		trusted = append(trusted, prefix)
	}
	return trusted, nil
}

// listener reads each header on a goroutine of its own, since servers ask for a
// connection's address in their accept loop.
type listener struct {
	net.Listener
	trusted  []netip.Prefix
	awaited  *strangers.Room
	accepted chan accepted
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc

	log      *slog.Logger
	warnings rate.Sometimes
}

type accepted struct {
	conn net.Conn
	err  error
}

// Listen wraps a TCP listener. Its connections from trusted addresses report those in their header.
// At most placesMax wait for that.
func Listen(tcp net.Listener, trusted []netip.Prefix, placesMax int, log *slog.Logger) net.Listener {
	if len(trusted) == 0 {
		return tcp
	}
	l := &listener{
		Listener: tcp, trusted: trusted, awaited: strangers.NewRoom(min(awaitedMax, placesMax)), accepted: make(chan accepted),
		log: log, warnings: rate.Sometimes{Interval: time.Minute},
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.run()
	return l
}

func (l *listener) run() {
	for l.ctx.Err() == nil {
		c, err := l.Listener.Accept()
		if err != nil || !l.trusts(c.RemoteAddr()) {
			l.handOver(accepted{c, err})
			continue
		}
		ticket := l.awaited.Enter(c.RemoteAddr().String(), func() { c.Close() })
		go func() {
			defer ticket.Leave()
			l.readHeader(c.(*net.TCPConn))
		}()
	}
}

func (l *listener) trusts(from net.Addr) bool {
	addr := from.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	return slices.ContainsFunc(l.trusted, func(p netip.Prefix) bool { return p.Contains(addr) })
}

func (l *listener) readHeader(c *net.TCPConn) {
	// Setting a deadline fails only on a closed socket, and then so does what follows.
	_ = c.SetReadDeadline(time.Now().Add(headerTimeout))
	in := bufio.NewReaderSize(c, 256)
	header, err := proxyproto.Read(in)
	_ = c.SetReadDeadline(time.Time{})
	if err == nil {
		unread, _ := in.Peek(in.Buffered())
		remote, local := addresses(header, c.RemoteAddr().(*net.TCPAddr))
		l.handOver(accepted{conn: socket.Proxied(c, remote, local, unread)})
		return
	}
	c.Close()
	if !errors.Is(err, net.ErrClosed) {
		l.warnings.Do(func() {
			l.log.Warn("closed a connection from a trusted proxy that sent no valid PROXY header",
				"proxy", c.RemoteAddr().String(), "port", l.Addr().String(), "error", err)
		})
	}
}

// addresses returns nil if the socket's own should stand. That includes a client on the loopback
// of another machine, who could otherwise log in as guest.
func addresses(h *proxyproto.Header, proxy *net.TCPAddr) (remote, local net.Addr) {
	client, server, isTCP := h.TCPAddrs()
	if !isTCP || h.Command.IsLocal() || client.IP.IsLoopback() && !proxy.IP.IsLoopback() {
		return nil, nil
	}
	return client, server
}

func (l *listener) handOver(a accepted) {
	select {
	case l.accepted <- a:
	case <-l.ctx.Done():
		if a.conn != nil {
			a.conn.Close()
		}
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
