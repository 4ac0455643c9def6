package strangers

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync/atomic"
)

const (
	// RationBytes is enough for a TLS handshake and a login. TLS by itself would
	// buffer a handshake message of 256 KiB from anybody.
	RationBytes = 32 << 10
	// Unrationed is for a connection that has logged in.
	Unrationed = math.MaxInt64
)

var errRation = errors.New("the peer sent too much before it logged in")

// Rationed is a connection from which only so many bytes may be read. It goes under TLS.
type Rationed struct {
	net.Conn
	leftBytes atomic.Int64
}

// Ration allows RationBytes.
func Ration(c net.Conn) *Rationed {
	r := &Rationed{Conn: c}
	r.leftBytes.Store(RationBytes)
	return r
}

func (r *Rationed) Read(p []byte) (int, error) {
	left := r.leftBytes.Load()
	if left <= 0 {
		return 0, errRation
	}
	n, err := r.Conn.Read(p[:min(int64(len(p)), left)])
	r.leftBytes.Add(-int64(n))
	return n, err
}

// NetConn returns the connection beneath, as tls.Conn's does.
func (r *Rationed) NetConn() net.Conn { return r.Conn }

// Allow sets how many more bytes may be read, if c is TLS over a Rationed.
func Allow(c net.Conn, bytes int64) {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	if r, ok := c.(*Rationed); ok {
		r.leftBytes.Store(bytes)
	}
}

// HangUp closes a connection without TLS's goodbye, which can block.
func HangUp(c net.Conn) {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	c.Close()
}
