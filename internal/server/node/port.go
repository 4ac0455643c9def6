package node

import (
	"errors"
	"net"
	"sync"
)

// port is a TCP listener that can stop listening and start again. While it does not listen, the kernel
// refuses connections, so even a load balancer that checks only TCP sends its clients elsewhere.
type port struct {
	addr net.Addr

	mu       sync.Mutex
	changed  sync.Cond
	listener net.Listener // nil while the port does not listen
	closed   bool
}

func listenOn(addr string) (*port, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	p := &port{addr: l.Addr(), listener: l}
	p.changed.L = &p.mu
	return p, nil
}

// setListening starts or stops listening. It fails if another program has taken the address meanwhile.
func (p *port) setListening(on bool) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case on && p.listener == nil && !p.closed:
		p.listener, err = net.Listen("tcp", p.addr.String())
	case !on && p.listener != nil:
		err, p.listener = p.listener.Close(), nil
	}
	p.changed.Broadcast()
	return err
}

// Accept waits through the times at which the port does not listen.
func (p *port) Accept() (net.Conn, error) {
	for {
		l := p.awaitListener()
		if l == nil {
			return nil, net.ErrClosed
		}
		if c, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
			return c, err
		}
	}
}

// awaitListener returns nil once the port is closed.
func (p *port) awaitListener() net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.listener == nil && !p.closed {
		p.changed.Wait()
	}
	return p.listener
}

// Close ends the port for good.
func (p *port) Close() error {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	return p.setListening(false)
}

func (p *port) Addr() net.Addr { return p.addr }
