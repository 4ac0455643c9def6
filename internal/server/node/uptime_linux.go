package node

import (
	"hash/fnv"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// uptime returns zero if the kernel does not say.
func uptime(l loop.Loop) queuehost.Uptime {
	var since unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &since) != nil {
		return queuehost.Uptime{}
	}
	boot := fnv.New64a()
	boot.Write(id)
	return queuehost.Uptime{Boot: boot.Sum64(), AtStart: time.Duration(since.Nano()) - l.Now()}
}
