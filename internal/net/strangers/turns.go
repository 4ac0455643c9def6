package strangers

import (
	"context"
	"crypto/tls"
	"hash/maphash"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
)

// turns gives TLS handshakes half of the processors, and shares those evenly among origins. One greeting costs
// its sender nothing and us a millisecond, and a pace cannot know how fast the machine and the key are.
type turns struct {
	processors chan struct{}
	// An origin waits in the line that its hash picks, so that only a few of its handshakes are ahead of anybody else's.
	lines [1024]chan struct{}
	seed  maphash.Seed
}

// processTurns serves all ports, since they share the processors.
var processTurns = sync.OnceValue(func() *turns { return newTurns(max(1, runtime.GOMAXPROCS(0)/2)) })

func newTurns(processors int) *turns {
	t := &turns{processors: make(chan struct{}, processors), seed: maphash.MakeSeed()}
	for i := range t.lines {
		t.lines[i] = make(chan struct{}, processors)
	}
	return t
}

// ListenTLS is tls.NewListener with each connection rationed, and with handshakes that take turns.
func ListenTLS(l net.Listener, config *tls.Config) net.Listener {
	return processTurns().listen(l, config)
}

func (t *turns) listen(l net.Listener, config *tls.Config) net.Listener {
	hooked := config.Clone()
	hooked.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := turnTakerOf(hello.Conn).begin(hello.Context()); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return tls.NewListener(turnListener{l, t}, hooked)
}

type turnListener struct {
	net.Listener
	turns *turns
}

func (l turnListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	line := l.turns.lines[maphash.String(l.turns.seed, Origin(c.RemoteAddr().String()))%uint64(len(l.turns.lines))]
	return Ration(&turnTaker{Conn: c, line: line, processors: l.turns.processors, closed: make(chan struct{})}), nil
}

// turnTaker goes under TLS. During the handshake it has a turn from the end of each read until
// the next read or write. That is when TLS computes, and so no turn waits for the client.
type turnTaker struct {
	net.Conn
	line, processors chan struct{}
	handshake        context.Context        // nil before the greeting; ends with the handshake
	pause            func() (resume func()) // see AroundWaits
	hasTurn          atomic.Bool
	closed           chan struct{}
	closeOnce        sync.Once
}

// turnTakerOf returns nil unless c is from ListenTLS.
func turnTakerOf(c net.Conn) *turnTaker {
	for {
		switch layer := c.(type) {
		case *turnTaker:
			return layer
		case interface{ NetConn() net.Conn }:
			c = layer.NetConn()
		default:
			return nil
		}
	}
}

// AroundWaits has pause called before each wait of c's TLS handshake for its turn, and resume afterwards,
// on the handshake's goroutine. It does nothing unless c is from ListenTLS.
func AroundWaits(c net.Conn, pause func() (resume func())) {
	if taker := turnTakerOf(c); taker != nil {
		taker.pause = pause
	}
}

func (c *turnTaker) begin(handshake context.Context) error {
	c.handshake = handshake
	context.AfterFunc(handshake, c.endTurn)
	return c.awaitTurn()
}

func (c *turnTaker) awaitTurn() error {
	if c.pause != nil {
		defer c.pause()()
	}
	select {
	case c.line <- struct{}{}:
	case <-c.closed:
		return net.ErrClosed
	}
	c.processors <- struct{}{}
	c.hasTurn.Store(true)
	if c.handshake.Err() != nil { // It was cancelled, and nothing else may end this turn.
		c.endTurn()
	}
	return nil
}

func (c *turnTaker) endTurn() {
	if c.hasTurn.CompareAndSwap(true, false) {
		<-c.processors
		<-c.line
	}
}

func (c *turnTaker) Read(p []byte) (int, error) {
	c.endTurn()
	n, err := c.Conn.Read(p)
	if shaking := c.handshake != nil && c.handshake.Err() == nil; shaking && err == nil {
		err = c.awaitTurn()
	}
	return n, err
}

func (c *turnTaker) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *turnTaker) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// NetConn returns the connection beneath, as tls.Conn's does.
func (c *turnTaker) NetConn() net.Conn { return c.Conn }
