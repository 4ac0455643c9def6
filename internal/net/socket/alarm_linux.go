package socket

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm returns a function that sets when ring is next called, in one of the poller's rounds. A timer of the
// runtime's would wake two other threads, and be up to a millisecond late. A poller has one alarm, which must not be set after Close.
func (p *Poller) Alarm(ring func()) (set func(time.Duration)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ring = ring
	return func(d time.Duration) {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // Zero would stop the timer.
		// With a valid time it cannot fail.
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	}
}
