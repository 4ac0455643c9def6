package node

import (
	"hash/fnv"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// machineClock returns what tells this boot from all others, and a clock that counts from it.
func machineClock() (boot uint64, sinceBoot func() time.Duration) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return processClock()
	}
	hash := fnv.New64a()
	hash.Write(id)
	return hash.Sum64(), func() time.Duration {
		var since unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &since) // Every kernel that Go runs on has it.
		return time.Duration(since.Nano())
	}
}
