package node

import (
	"hash/fnv"
	"os"
	"time"

	"github.com/drover-mq/drover/internal/base/thread"
)

// machineClock returns what tells this boot from all others, and a clock that counts from it.
func machineClock() (boot uint64, sinceBoot func() time.Duration) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return processClock()
	}
	hash := fnv.New64a()
	hash.Write(id)
	return hash.Sum64(), thread.SinceBoot
}
