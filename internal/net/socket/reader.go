package socket

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// shareBytes is what a reader may take at a time on the poller's thread. With
// more to decrypt, a thread of its own is worth waking.
const shareBytes = 16 << 10

// ackTimer is the least time for which Linux delays an acknowledgement.
const ackTimer = 40 * time.Millisecond

// The states of a reader.
const (
	running = iota
	nudged  // running, and more has arrived
	parked  // the poller resumes it
)

// pause is why a reader yields.
type pause bool

const (
	forBytes     pause = true
	forOwnThread pause = false
)

// reader is the coroutine that reads a connection for a Poller. Its home is the goroutine
// that called Serve, but the poller may resume it instead.
type reader struct {
	state  atomic.Int32
	hungUp atomic.Bool
	resume func() (pause, bool)
	home   chan struct{} // has Serve's goroutine resume it
	window int64         // the poller's, when it last had something to read

	// These belong to whoever has resumed it.
	yield         func(pause) bool
	sharing       bool // the poller's thread
	drained       bool // the last read left nothing
	readBytes     int
	acksDelayedAt time.Time

	mu sync.Mutex
	fd int // -1 once closed
}

// takeOver hides c's socket from the runtime, which would wake for each arrival.
func takeOver(c *Conn) (*reader, error) {
	r := &reader{home: make(chan struct{}, 1)}
	var dupErr error
	err := c.raw.Control(func(fd uintptr) { r.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil || dupErr != nil {
		return nil, errors.Join(err, dupErr, c.Close())
	}
	c.reader.Store(r)
	if err := c.TCPConn.Close(); err != nil { // Somebody else was first.
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *reader) serve(read func()) {
	r.resume, _ = iter.Pull(func(yield func(pause) bool) {
		r.yield = yield
		read()
		r.unshare()
	})
	for r.drive(false) {
		<-r.home
	}
}

// ready is the poller's news of an arrival.
func (r *reader) ready(hungUp, share bool) {
	if hungUp {
		r.hungUp.Store(true)
	}
	if r.state.Swap(nudged) != parked {
		return
	}
	r.state.Store(running) // It is about to read all that has arrived.
	if share {
		r.drive(true)
	} else {
		r.home <- struct{}{}
	}
}

// drive resumes the reader until it parks or goes home, and reports false at its end.
func (r *reader) drive(sharing bool) bool {
	r.sharing, r.readBytes = sharing, 0
	for {
		switch why, alive := r.resume(); {
		case !alive:
			return false
		case why == forOwnThread:
			r.home <- struct{}{}
			return true
		case r.state.CompareAndSwap(running, parked):
			return true
		}
		r.state.Store(running)
	}
}

func (r *reader) unshare() {
	if r.sharing {
		r.yield(forOwnThread)
	}
}

func (r *reader) read(p []byte) (int, error) {
	// A short read needs no other to show that it took everything. But the end
	// of the stream may have come with it, and is announced only once.
	if r.drained && !r.hungUp.Load() {
		r.yield(forBytes)
	}
	r.delayAcks()
	n, errno := read(uintptr(r.fd), p)
	for errno == syscall.EAGAIN {
		r.yield(forBytes)
		n, errno = read(uintptr(r.fd), p)
	}
	switch {
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	r.drained = n < len(p)
	if r.readBytes += n; r.readBytes > shareBytes {
		r.unshare()
	}
	return n, nil
}

// delayAcks has the kernel acknowledge every other segment, and not each as it is read.
//
// Linux does so by itself on a connection that answers what it reads. A link carries data
// one way, so each frame would cost a second packet. The kernel forgets the setting whenever an
// acknowledgement has waited for its timer, so it is renewed that often.
func (r *reader) delayAcks() {
	if now := time.Now(); now.Sub(r.acksDelayedAt) >= ackTimer {
		r.acksDelayedAt = now
		turnOffQuickAcks(r.fd)
	}
}

func (r *reader) write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n, _ := write(uintptr(r.fd), p); n < len(p) {
		return max(n, 0), io.ErrShortWrite
	}
	return len(p), nil
}

// shutdown wakes the reader to find the end of the stream.
func (r *reader) shutdown() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.fd < 0 {
		return net.ErrClosed
	}
	return unix.Shutdown(r.fd, unix.SHUT_RDWR)
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	unix.Close(r.fd)
	r.fd = -1
}
