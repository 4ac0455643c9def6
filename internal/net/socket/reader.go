package socket

import (
	"fmt"
	"io"
	"iter"
	"os"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"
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
	isLink bool          // it comes from a peer
	window int64         // the poller's, when it last had something to read

	// These belong to whoever has resumed it.
	yield             func(pause) bool
	sharing           bool // the poller's thread
	drained           bool // the last read left nothing
	readBytes         int
	acksDelayedAt     time.Time
	heavy             bool // it took more than shareBytes before it last waited, and is likely to again
	deadline, timerAt time.Time
	timer             *time.Timer
}

func (r *reader) serve(read func()) {
	r.resume, _ = iter.Pull(func(yield func(pause) bool) {
		defer panicWithOwnStack()
		r.yield = yield
		read()
		r.unshare()
	})
	for r.drive(false) {
		<-r.home
	}
	if r.timer != nil {
		r.timer.Stop()
	}
}

// panicWithOwnStack is deferred in a coroutine. iter.Pull repeats a panic on the resumer's stack, which does not show where it began.
func panicWithOwnStack() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
	}
}

// ready is the news of an arrival, or of another reason to look. Only the poller may offer to share its thread.
func (r *reader) ready(hungUp, share bool) {
	if hungUp {
		r.hungUp.Store(true)
	}
	if r.state.Swap(nudged) != parked {
		return
	}
	r.state.Store(running) // It is about to read all that has arrived.
	if share && !r.heavy {
		r.drive(true)
	} else {
		r.home <- struct{}{}
	}
}

// drive resumes the reader until it parks or goes home, and reports false at its end.
func (r *reader) drive(sharing bool) bool {
	r.sharing = sharing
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

func (a *adopted) read(p []byte) (n int, err error) {
	// A short read needs no other to show that it took everything. But the end
	// of the stream may have come with it, and is announced only once.
	if a.drained && !a.hungUp.Load() {
		a.awaitBytes()
	}
	var errno syscall.Errno
	try := func(fd uintptr) {
		a.delayAcks(fd)
		n, errno = read(fd, p)
	}
	for err = a.Control(try); err == nil && errno == syscall.EAGAIN; err = a.Control(try) {
		if !a.awaitBytes() {
			return 0, os.ErrDeadlineExceeded
		}
	}
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	a.drained = n < len(p)
	if a.readBytes += n; a.readBytes > shareBytes {
		a.unshare()
	}
	return n, nil
}

// awaitBytes waits until there may be some, and reports false at once if the deadline has passed.
// A deadline is put off before nearly every read, so the timer is left to ring early.
func (r *reader) awaitBytes() bool {
	if !r.deadline.IsZero() {
		left := time.Until(r.deadline)
		switch {
		case left <= 0:
			return false
		case r.timer == nil:
			r.timer, r.timerAt = time.AfterFunc(left, func() { r.ready(false, false) }), r.deadline
		case r.deadline.Before(r.timerAt) || time.Until(r.timerAt) <= 0:
			r.timerAt = r.deadline
			r.timer.Reset(left)
		}
	}
	r.heavy, r.readBytes = r.readBytes > shareBytes, 0
	r.yield(forBytes)
	return true
}

// delayAcks has the kernel acknowledge every other segment, and not each as it is read.
//
// Linux does so by itself on a connection that answers what it reads. A link carries data
// one way, so each frame would cost a second packet. The kernel forgets the setting whenever an
// acknowledgement has waited for its timer, so it is renewed that often.
func (r *reader) delayAcks(fd uintptr) {
	if r.isLink && time.Since(r.acksDelayedAt) >= ackTimer {
		r.acksDelayedAt = time.Now()
		turnOffQuickAcks(int(fd))
	}
}
