// Package socket reads and writes TCP connections without waking other threads.
//
// Most of Drover's writes are one small frame, and on a virtual machine waking a
// thread costs more than sending one. Two things wake threads needlessly: handing
// the frame to a writer goroutine, and the runtime's bookkeeping around a system
// call that might block, which rouses its monitor. A socket of the runtime's never
// blocks, so this package skips the bookkeeping, and lets the loop try a write
// itself. A Poller goes further, and reads many connections on one thread.
package socket

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// Gather calls round, in which a Poller reads its connections. It may call it again for as long as that reports true.
type Gather func(round func() (isPaced bool))

// Conn is a TCP connection. As with any other, one goroutine may read while
// another writes, but no two may do the same.
type Conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out call
	adopted atomic.Pointer[adopted] // set once a Poller has taken the socket over

	// Proxied sets these.
	remote, local net.Addr
	unread        []byte
}

// call is the arguments and result of a system call, and a function that makes
// it. Keeping them here saves allocating a closure each time.
type call struct {
	buffer []byte
	n      int
	errno  syscall.Errno
	try    func(fd uintptr) (done bool)
}

// Wrap returns c as a *Conn if it is a TCP connection, and otherwise as it is.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	s := &Conn{TCPConn: tcp, raw: raw}
	s.in.try = func(fd uintptr) bool {
		s.in.n, s.in.errno = read(fd, s.in.buffer)
		return s.in.errno != syscall.EAGAIN
	}
	s.out.try = func(fd uintptr) bool {
		s.out.n, s.out.errno = write(fd, s.out.buffer)
		return true
	}
	return s
}

// Proxied returns a connection from which a proxy's header has been read. It reports the
// client's addresses, and begins with the bytes that were read beyond the header.
func Proxied(tcp *net.TCPConn, remote, local net.Addr, unread []byte) *Conn {
	c := Wrap(tcp).(*Conn)
	c.remote, c.local, c.unread = remote, local, unread
	return c
}

func (c *Conn) RemoteAddr() net.Addr { return cmp.Or(c.remote, c.TCPConn.RemoteAddr()) }
func (c *Conn) LocalAddr() net.Addr  { return cmp.Or(c.local, c.TCPConn.LocalAddr()) }

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 || len(c.unread) > 0 {
		n := copy(p, c.unread)
		c.unread = c.unread[n:]
		return n, nil
	}
	if a := c.adopted.Load(); a != nil {
		return a.read(p)
	}
	c.in.buffer = p
	err := c.raw.Read(c.in.try)
	c.in.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.in.errno != 0:
		return 0, os.NewSyscallError("read", c.in.errno)
	case c.in.n == 0:
		return 0, io.EOF
	}
	return c.in.n, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	if a := c.adopted.Load(); a != nil && len(p) > 0 {
		return a.writeNow(p)
	}
	return c.TCPConn.Write(p)
}

// TryWrite writes as much of p as it can without waiting. It leaves any error
// for the Write of the rest to find.
func (c *Conn) TryWrite(p []byte) int {
	if len(p) == 0 {
		return 0
	}
	n, _ := c.writeOnce(p)
	return n
}

// writeOnce makes one system call, which does not wait.
func (c *Conn) writeOnce(p []byte) (int, error) {
	c.out.buffer = p
	err := c.rawConn().Write(c.out.try)
	c.out.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.out.errno != 0:
		return 0, c.out.errno
	}
	return c.out.n, nil
}

func (c *Conn) rawConn() syscall.RawConn {
	if a := c.adopted.Load(); a != nil {
		return a
	}
	return c.raw
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.rawConn(), nil }

// SetReadDeadline implements net.Conn. Once a Poller has c, only its reader may call it.
func (c *Conn) SetReadDeadline(t time.Time) error {
	if a := c.adopted.Load(); a != nil {
		a.deadline = t
		return nil
	}
	return c.TCPConn.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	if a := c.adopted.Load(); a != nil {
		a.setWriteDeadline(t)
		return nil
	}
	return c.TCPConn.SetWriteDeadline(t)
}

// Serve calls read, which makes all of c's reads from now on. If a Poller has adopted c, read mostly
// runs on the poller's thread. So it may block only in c.Read, or after c.Unshare.
func (c *Conn) Serve(read func()) {
	if a := c.adopted.Load(); a != nil {
		a.serve(read)
	} else {
		read()
	}
}

// Unshare moves the function given to Serve off the poller's thread, until
// it next waits for bytes. Only that function may call it.
func (c *Conn) Unshare() {
	if a := c.adopted.Load(); a != nil {
		a.unshare()
	}
}

// Abort is Close, and also discards what the kernel has yet to send. c must not belong to a Poller.
func (c *Conn) Abort() error {
	_ = c.SetLinger(0) // If it fails, the bytes only arrive late.
	return c.Close()
}

// Close also ends the reads of a Serve.
func (c *Conn) Close() error {
	err := c.TCPConn.Close()
	if a := c.adopted.Load(); a != nil {
		return a.close()
	}
	return err
}
