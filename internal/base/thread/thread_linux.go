package thread

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The runtime keeps these two available to other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Block makes a system call that is expected to wait, and gives up the caller's processor first.
// A pointer among the arguments must be to the heap, and the caller must keep it alive.
//
//go:nosplit
//go:norace
func Block(trap, a1, a2, a3 uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, 0, 0, 0)
	exitsyscall()
	return errno
}

// The operations on a futex that only this process uses.
const (
	futexWait = 128
	futexWake = 129
)

// The states of a Signal.
const (
	unsent = iota
	sent
	awaited
)

// Signal is like a channel with room for one empty value. Only one goroutine may wait for it.
type Signal struct{ state atomic.Uint32 }

// NewSignal returns one that has not been sent.
func NewSignal() *Signal { return new(Signal) }

// Send never waits. It wakes the thread that waits, and no other.
func (s *Signal) Send() {
	if s.state.Swap(sent) == awaited {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWake, 1)
	}
}

// Wait returns once Send has been called since it last returned.
func (s *Signal) Wait() {
	for s.state.Swap(unsent) != sent {
		if s.state.CompareAndSwap(unsent, awaited) {
			_ = Block(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWait, awaited) // Whatever ends the wait, the state says what to do.
		}
	}
}

func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
