package thread

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleeper finds out for how long its process is stopped: by a signal, in a freezer, or with its machine.
// It has the thread of the goroutine that made it, until Close.
type Sleeper struct {
	schedstat *os.File // nil if the kernel has none
	// The kernel reads and writes these, so they must be on the heap.
	length, before, after syscall.Timespec
}

// NewSleeper is called by the goroutine that will sleep.
func NewSleeper() *Sleeper {
	runtime.LockOSThread()
	schedstat, _ := os.Open("/proc/thread-self/schedstat")
	return &Sleeper{schedstat: schedstat}
}

// Close gives the thread back.
func (s *Sleeper) Close() {
	_ = s.schedstat.Close()
	runtime.UnlockOSThread()
}

// Sleep returns by how much it overslept, without the time that it waited for a core. It returns zero if it cannot tell.
func (s *Sleeper) Sleep(d time.Duration) (stopped time.Duration) {
	s.length = syscall.NsecToTimespec(int64(d))
	waitedBefore, knewBefore := s.waitedForCores()
	s.sleep()
	waited, knows := s.waitedForCores()
	if !knewBefore || !knows {
		return 0
	}
	return max(time.Duration(s.after.Nano()-s.before.Nano())-d-(waited-waitedBefore), 0)
}

// sleep reads the clock before it asks the runtime for a processor, since that wait is unknown to the kernel.
//
//go:nosplit
//go:norace
func (s *Sleeper) sleep() {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&s.before)), 0, 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&s.length)), 0, 0, 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&s.after)), 0, 0, 0, 0)
	exitsyscall()
}

func (s *Sleeper) waitedForCores() (waited time.Duration, isKnown bool) {
	var text [64]byte
	var ran time.Duration
	n, _ := s.schedstat.ReadAt(text[:], 0)
	_, err := fmt.Sscan(string(text[:n]), &ran, &waited)
	return waited, err == nil && ran > 0 // A kernel that keeps no such figures shows zeros.
}
