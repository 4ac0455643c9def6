package thread

import (
	"time"

	"golang.org/x/sys/unix"
)

// SinceBoot reads a clock that runs on while the machine is suspended. It is nil on a system without one.
var SinceBoot = func() time.Duration {
	var since unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &since) // Every kernel that Go runs on has it.
	return time.Duration(since.Nano())
}
