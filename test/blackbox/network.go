package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A network stands at every node's advertised address and knows a sender by its IP.
// A cut holds bytes back silently, as a dead switch would; they arrive late if the link survives.
type network struct {
	ctx   context.Context
	lag   atomic.Int64 // nanoseconds for which each read is held
	bytes atomic.Int64 // passed on so far
	mu    sync.Mutex
	cuts  map[[2]string]bool // by sending and receiving IP
	conns map[net.Conn]bool
}

func newNetwork(ctx context.Context) *network {
	return &network{ctx: ctx, cuts: map[[2]string]bool{}, conns: map[net.Conn]bool{}}
}

// claimSubnet draws a block of loopback addresses, and keeps other runs off it by listening there.
func (w *network) claimSubnet() (subnet string, err error) {
	for range 20 {
		subnet = fmt.Sprintf("127.%d.%d.", 128+rand.IntN(120), rand.IntN(250))
		var claim net.Listener
		if claim, err = net.Listen("tcp", subnet+"254:7671"); err == nil {
			context.AfterFunc(w.ctx, func() { claim.Close() })
			break
		}
	}
	return subnet, err
}

func (w *network) attach(n *node) error {
	l, err := net.Listen("tcp", n.advertised())
	if err != nil {
		return err
	}
	context.AfterFunc(w.ctx, func() { l.Close() })
	peer := n.peer() // The node may move, and this address then leads nowhere.
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			go w.relay(in, n, peer)
		}
	}()
	return nil
}

func (w *network) relay(in net.Conn, to *node, peer string) {
	defer in.Close()
	from := in.RemoteAddr().(*net.TCPAddr).IP
	w.await(from.String(), to.ip)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	out, err := dialer.DialContext(w.ctx, "tcp", peer)
	if err != nil {
		return
	}
	w.mu.Lock()
	w.conns[in] = true
	w.mu.Unlock()
	go w.pipe(in, out, to.ip, from.String())
	w.pipe(out, in, from.String(), to.ip)
	w.mu.Lock()
	delete(w.conns, in)
	w.mu.Unlock()
}

func (w *network) pipe(dst, src net.Conn, from, to string) {
	defer dst.Close()
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		time.Sleep(time.Duration(w.lag.Load()))
		w.await(from, to)
		w.bytes.Add(int64(n))
		if _, werr := dst.Write(buf[:n]); err != nil || werr != nil {
			return
		}
	}
}

func (w *network) await(from, to string) {
	for w.ctx.Err() == nil {
		w.mu.Lock()
		cut := w.cuts[[2]string{from, to}]
		w.mu.Unlock()
		if !cut {
			return
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// cut stops what any of from sends to any of to.
func (w *network) cut(from, to []*node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			w.cuts[[2]string{a.ip, b.ip}] = a != b
		}
	}
}

// join ends the cut between two nodes.
func (w *network) join(a, b *node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.cuts, [2]string{a.ip, b.ip})
	delete(w.cuts, [2]string{b.ip, a.ip})
}

// slow delays all that follows, so that a step of one round trip lasts long enough to be seen.
func (w *network) slow(lag time.Duration) { w.lag.Store(int64(lag)) }

func (w *network) heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.cuts)
}

// reset breaks every open link, losing the bytes under way.
func (w *network) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for c := range w.conns {
		c.Close()
	}
}
