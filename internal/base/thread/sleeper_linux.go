package thread

import (
	"fmt"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// lateMin is by how much a sleep must be too long for the sleeper to ask why.
const lateMin = 5 * time.Millisecond

// Sleeper finds out for how long its process is stopped: by a signal, in a freezer, or with its machine.
// It has the thread of the goroutine that made it, until Close.
type Sleeper struct {
	schedstat int // -1 if the kernel has none
	// The kernel reads and writes these, so they must be on the heap.
	length, before, after   syscall.Timespec
	statsBefore, statsAfter threadStats
}

// threadStats is the text of a thread's schedstat.
type threadStats struct {
	text  [64]byte
	bytes uintptr
}

// NewSleeper is called by the goroutine that will sleep.
func NewSleeper() *Sleeper {
	runtime.LockOSThread()
	schedstat, _ := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return &Sleeper{schedstat: schedstat}
}

// Close gives the thread back.
func (s *Sleeper) Close() {
	_ = unix.Close(s.schedstat)
	runtime.UnlockOSThread()
}

// Sleep sleeps for up to so many periods, of which the first that lasts too long is the last. It returns by how
// much, without the time that it waited for a core. It returns zero if it cannot tell.
func (s *Sleeper) Sleep(period time.Duration, periods int) (stopped time.Duration) {
	s.length = syscall.NsecToTimespec(int64(period))
	late := s.sleep(period, periods)
	if late < lateMin {
		return 0
	}
	waitedBefore, knewBefore := s.statsBefore.waitedForCores()
	waited, knows := s.statsAfter.waitedForCores()
	if !knewBefore || !knows {
		return 0
	}
	return max(late-(waited-waitedBefore), 0)
}

// sleep asks the runtime for a processor only at its end. That wait is unknown to the kernel, and it wakes several other threads.
//
//go:nosplit
//go:norace
func (s *Sleeper) sleep(period time.Duration, periods int) (late time.Duration) {
	entersyscallblock()
	for ; periods > 0 && late < lateMin; periods-- {
		s.statsBefore.read(s.schedstat)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&s.before)), 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&s.length)), 0, 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&s.after)), 0, 0, 0, 0)
		late = time.Duration(s.after.Sec-s.before.Sec)*time.Second + time.Duration(s.after.Nsec-s.before.Nsec) - period
	}
	s.statsAfter.read(s.schedstat)
	exitsyscall()
	return late
}

//go:nosplit
//go:norace
func (t *threadStats) read(fd int) {
	var errno syscall.Errno
	if t.bytes, _, errno = syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&t.text)), uintptr(len(t.text)), 0, 0, 0); errno != 0 {
		t.bytes = 0
	}
}

func (t *threadStats) waitedForCores() (waited time.Duration, isKnown bool) {
	var ran time.Duration
	_, err := fmt.Sscan(string(t.text[:t.bytes]), &ran, &waited)
	return waited, err == nil && ran > 0 // A kernel that keeps no such figures shows zeros.
}
