package protocol

import (
	"math"
	"slices"
	"time"
)

// OwnsTimeouts, as Request.Settled, says that the gateway times out its own consumers. A leader
// of v0.3.0 waits for a command of that number before it times out anything, and so never does.
const OwnsTimeouts = math.MaxUint64

// timeoutMark sets Update.ConsumerTimeout apart from the consumers in Update.TimedOut, behind which
// it is encoded. A gateway of v0.3.0 ignores a consumer that it does not have, so both releases share one format.
const timeoutMark = 1 << 63

func joinTimeout(timedOut []uint64, timeout time.Duration) []uint64 {
	if timeout <= 0 {
		return timedOut
	}
	return append(slices.Clip(timedOut), timeoutMark|uint64(timeout))
}

func splitTimeout(list []uint64) (timedOut []uint64, timeout time.Duration) {
	if last := len(list) - 1; last >= 0 && list[last] >= timeoutMark {
		return list[:last], time.Duration(list[last] - timeoutMark)
	}
	return list, 0
}
