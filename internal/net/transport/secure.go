package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/drover-mq/drover/internal/net/socket"
)

// protocolVersion also covers what the frames hold.
const protocolVersion = 6

// Why a handshake is refused. Match them with errors.Is.
var (
	ErrWrongSecret = errors.New("the peer has a different cluster secret")
	ErrVersion     = errors.New("incompatible peer protocol")
)

// purpose is what a connection is for.
type purpose uint8

const (
	forFrames purpose = iota + 1
	forCall
)

const helloBytes = 1 + 1 + 8

// conn is an authenticated connection.
type conn struct {
	*tls.Conn
	socket *corked
}

// dial connects and shakes hands. The context bounds only that.
func dial(ctx context.Context, d *net.Dialer, config *tls.Config, addr string, why purpose, link uint64) (conn, error) {
	raw, err := d.DialContext(ctx, "tcp", addr)
	if err != nil {
		return conn{}, err
	}
	giveUpEarly(raw)
	under := &corked{Conn: socket.Wrap(raw)}
	c := conn{tls.Client(under, config), under}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = greet(c, why, link)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return conn{}, err
	}
	return c, nil
}

func greet(c io.ReadWriter, why purpose, link uint64) error {
	if _, err := c.Write(binary.BigEndian.AppendUint64([]byte{protocolVersion, byte(why)}, link)); err != nil {
		return err
	}
	var reply [1]byte
	if _, err := io.ReadFull(c, reply[:]); err != nil {
		return err
	}
	return checkVersion(reply[0])
}

// welcome is the listener's half of the handshake.
func welcome(c *tls.Conn) (why purpose, link uint64, err error) {
	var hello [helloBytes]byte
	if _, err := io.ReadFull(c, hello[:]); err != nil {
		// The dialer checks our key first, so its alert is all we see of a wrong secret.
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Err.Error() == "tls: bad certificate" {
			err = ErrWrongSecret
		}
		return 0, 0, err
	}
	// Reply even to the wrong version, so that both ends can say what is wrong.
	if _, err := c.Write([]byte{protocolVersion}); err != nil {
		return 0, 0, err
	}
	return purpose(hello[1]), binary.BigEndian.Uint64(hello[2:]), checkVersion(hello[0])
}

func checkVersion(theirs byte) error {
	if theirs != protocolVersion {
		return fmt.Errorf("%w: it speaks version %d, and this program %d", ErrVersion, theirs, protocolVersion)
	}
	return nil
}

const corkBytes = 256 << 10

// corked gathers TLS records, which would otherwise take a system call each.
type corked struct {
	net.Conn
	mu   sync.Mutex // TLS may also write while it is being read
	held *[]byte    // nil unless corked
}

var corks = sync.Pool{New: func() any { return new([]byte) }}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		c.held = corks.Get().(*[]byte)
	}
}

// tryUncork is uncork without waiting. If it fails, the rest stays corked.
func (c *corked) tryUncork() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := *c.held
	if *c.held = held[:copy(held, held[c.Conn.(*socket.Conn).TryWrite(held):])]; len(*c.held) > 0 {
		return false
	}
	corks.Put(c.held)
	c.held = nil
	return true
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	if *c.held = append(*c.held, p...); len(*c.held) < corkBytes {
		return len(p), nil
	}
	return len(p), c.flush()
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.flush()
	corks.Put(c.held)
	c.held = nil
	return err
}

func (c *corked) flush() (err error) {
	if len(*c.held) > 0 {
		_, err = c.Conn.Write(*c.held)
		*c.held = (*c.held)[:0]
	}
	return err
}

// write sends batches, in one system call unless they are very large.
func (c conn) write(batches []*batch) (size int, err error) {
	c.socket.cork()
	for i := 0; i < len(batches) && err == nil; i++ {
		var n int
		n, err = c.Write(batches[i].bytes)
		size += n
	}
	return size, errors.Join(err, c.socket.uncork())
}

// tryWrite sends a small batch without waiting, and reports whether all of it
// left. If not, the next write sends the rest, or meets the same error.
func (c conn) tryWrite(b *batch) bool {
	c.socket.cork()
	_, _ = c.Write(b.bytes) // A corked write cannot fail.
	return c.socket.tryUncork()
}
