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
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
)

// Conn is a TCP connection. As with any other, one goroutine may read while
// another writes, but no two may do the same.
type Conn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out call
	reader  atomic.Pointer[reader] // set once a Poller has taken the socket over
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

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if r := c.reader.Load(); r != nil {
		return r.read(p)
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
	if r := c.reader.Load(); r != nil && len(p) > 0 {
		return r.write(p)
	}
	return c.TCPConn.Write(p)
}

// TryWrite writes as much of p as it can without waiting. It leaves any error
// for the Write of the rest to find.
func (c *Conn) TryWrite(p []byte) int {
	if len(p) == 0 {
		return 0
	}
	c.out.buffer = p
	err := c.raw.Write(c.out.try)
	c.out.buffer = nil
	if err != nil || c.out.errno != 0 {
		return 0
	}
	return c.out.n
}

// Unshare moves the function given to Poller.Serve off the poller's thread, until
// it next waits for bytes. Only that function may call it.
func (c *Conn) Unshare() {
	if r := c.reader.Load(); r != nil {
		r.unshare()
	}
}

// Close also ends the reads of a Poller.Serve.
func (c *Conn) Close() error {
	err := c.TCPConn.Close()
	if r := c.reader.Load(); r != nil {
		return r.shutdown()
	}
	return err
}
