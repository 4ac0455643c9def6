package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// adopted is a socket that a Poller watches in the runtime's place. It implements syscall.RawConn, but for Read.
type adopted struct {
	reader

	writeDeadline atomic.Pointer[time.Time]
	// changed wakes a writer when there may be room, or its deadline has moved, or the socket is closed.
	changed chan struct{}

	// mu is held for reading during each system call, so that the descriptor is not closed and reused meanwhile.
	mu     sync.RWMutex
	fd     int    // -1 once closed
	forget func() // takes it off the poller's list
}

// takeOver hides c's socket from the runtime, which would wake for each arrival. It closes c if it fails.
func takeOver(c *Conn, forget func()) (*adopted, error) {
	a := &adopted{reader: reader{home: make(chan struct{}, 1)}, changed: make(chan struct{}, 1), forget: forget}
	var dupErr error
	err := c.raw.Control(func(fd uintptr) { a.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || dupErr != nil {
		return nil, errors.Join(err, dupErr, c.Close())
	}
	c.adopted.Store(a)
	if err := c.TCPConn.Close(); err != nil { // Somebody else was first.
		return nil, errors.Join(err, a.close())
	}
	return a, nil
}

// Control implements syscall.RawConn.
func (a *adopted) Control(f func(fd uintptr)) error {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(a.fd))
	return nil
}

// Read is not supported: only the function given to Serve may wait for bytes.
func (a *adopted) Read(func(fd uintptr) bool) error { return errors.ErrUnsupported }

// Write implements syscall.RawConn.
func (a *adopted) Write(try func(fd uintptr) bool) error {
	for {
		deadline := a.writeDeadline.Load()
		if deadline != nil && time.Until(*deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		var done bool
		if err := a.Control(func(fd uintptr) { done = try(fd) }); err != nil || done {
			return err
		}
		var late <-chan time.Time
		if deadline != nil {
			late = time.After(time.Until(*deadline))
		}
		select {
		case <-a.changed:
		case <-late:
		}
	}
}

func (a *adopted) setWriteDeadline(t time.Time) {
	if t.IsZero() {
		a.writeDeadline.Store(nil)
	} else {
		a.writeDeadline.Store(new(t))
	}
	a.wakeWriter()
}

func (a *adopted) wakeWriter() {
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// writeNow does not wait for room.
func (a *adopted) writeNow(p []byte) (n int, err error) {
	if err = a.Control(func(fd uintptr) { n, _ = write(fd, p) }); err == nil && n < len(p) {
		return max(n, 0), io.ErrShortWrite
	}
	return n, err
}

// close also ends the waits of the reader and the writer.
func (a *adopted) close() error {
	a.mu.Lock()
	fd := a.fd
	a.fd = -1
	a.mu.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	err := unix.Close(fd)
	a.forget()
	a.wakeWriter()
	a.ready(true, false)
	return err
}
