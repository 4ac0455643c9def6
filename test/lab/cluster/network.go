package cluster

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// network is the proxies in front of the nodes' peer ports. A cut is silent, as
// a pulled cable is: nothing is reset, and bytes wait for the heal.
type network struct {
	cuts    atomic.Pointer[map[route]bool] // replaced, never changed, as every read consults it
	delayOn func(route) time.Duration
	capped  atomic.Pointer[bottleneck]

	mu      sync.Mutex
	changed chan struct{} // closed and replaced at each heal
	open    map[io.Closer]route
	closed  bool
}

// route is a direction of travel between two IP addresses. A peer connection lies on the
// one from its dialer to its listener. If the listener sends frames too, those lie on both.
type route struct{ from, to string }

// Cut loses all that the nodes in from send to those in to. The cluster must have Proxies.
func (c *Cluster) Cut(from, to []*Node) {
	w := &c.network
	w.mu.Lock()
	defer w.mu.Unlock()
	cuts := map[route]bool{}
	if old := w.cuts.Load(); old != nil {
		cuts = maps.Clone(*old)
	}
	for _, a := range from {
		for _, b := range to {
			cuts[route{a.ip, b.ip}] = a != b
		}
	}
	w.cuts.Store(&cuts)
}

// bottleneck is a link that all frames to one address share.
type bottleneck struct {
	to             string
	bytesPerSecond int

	mu     sync.Mutex
	freeAt time.Time
}

// Cap lets a node receive only so many bytes a second from all of its peers, until the next Heal. The cluster must have Proxies.
func (c *Cluster) Cap(n *Node, bytesPerSecond int) {
	c.network.capped.Store(&bottleneck{to: n.ip, bytesPerSecond: bytesPerSecond})
}

// pass returns once some bytes have had their turn. It may be called on nil.
func (b *bottleneck) pass(r route, bytes int) {
	if b == nil || r.to != b.to {
		return
	}
	b.mu.Lock()
	wait := max(time.Until(b.freeAt), 0) + time.Duration(bytes)*time.Second/time.Duration(b.bytesPerSecond)
	b.freeAt = time.Now().Add(wait)
	b.mu.Unlock()
	time.Sleep(wait)
}

// Heal ends every cut and cap. The bytes that were held up arrive late, or with reset, never.
func (c *Cluster) Heal(reset bool) {
	w := &c.network
	w.mu.Lock()
	defer w.mu.Unlock()
	for conn, r := range w.open {
		if reset && w.isCut(r) {
			conn.Close()
		}
	}
	w.cuts.Store(nil)
	w.capped.Store(nil)
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *network) isCut(r route) bool {
	cuts := w.cuts.Load()
	return cuts != nil && (*cuts)[r]
}

func (w *network) awaitHeal(r route) {
	for w.isCut(r) {
		w.mu.Lock()
		changed, cut := w.changed, w.isCut(r)
		w.mu.Unlock()
		if cut {
			<-changed
		}
	}
}

// track sees to it that c is closed with the network at the latest; release closes it now.
func (w *network) track(c io.Closer, r route) (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == nil {
		w.open = map[io.Closer]route{}
	}
	if w.open[c] = r; w.closed {
		c.Close()
	}
	return func() {
		c.Close()
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.open, c)
	}
}

func (w *network) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return
	}
	w.closed = true
	for c := range w.open {
		c.Close()
	}
	w.cuts.Store(nil)
	close(w.changed)
}

func (w *network) serve(ip string) error {
	listener, err := net.Listen("tcp", fmt.Sprint(ip, ":", proxyPort))
	if err != nil {
		return err
	}
	release := w.track(listener, route{})
	go func() {
		defer release()
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go w.relay(conn, ip)
		}
	}()
	return nil
}

func (w *network) relay(caller net.Conn, ip string) {
	source := caller.RemoteAddr().(*net.TCPAddr).IP
	r := route{source.String(), ip}
	defer w.track(caller, r)()
	if w.isCut(r) {
		w.swallow(caller, r)
		return
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Timeout: time.Minute}
	callee, err := dialer.Dial("tcp", fmt.Sprint(ip, ":", peerPort))
	if err != nil {
		return
	}
	defer w.track(callee, r)()
	back := route{ip, source.String()}
	defer w.track(&struct{ io.Closer }{callee}, back)()
	go w.copy(caller, callee, r, back)
	w.copy(callee, caller, r, r)
}

// swallow keeps a call that cannot get through waiting, until the caller gives up or the cut heals.
func (w *network) swallow(caller net.Conn, r route) {
	for buffer := make([]byte, 4<<10); w.isCut(r); {
		caller.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := caller.Read(buffer); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// handshakeBytes is a little more than a listener says before any frame.
const handshakeBytes = 800

func (w *network) copy(to, from net.Conn, r, ofFrames route) {
	to = withDelay(to, w.delayOn(r))
	defer to.Close()
	for buffer, total := make([]byte, 32<<10), 0; ; {
		n, err := from.Read(buffer)
		w.awaitHeal(r) // not even a close crosses a cut
		if total += n; total > handshakeBytes {
			w.awaitHeal(ofFrames)
		}
		if err != nil {
			return
		}
		w.capped.Load().pass(ofFrames, n)
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
