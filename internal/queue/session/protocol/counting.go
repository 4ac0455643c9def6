package protocol

import "github.com/drover-mq/drover/internal/queue"

// Counting has those settings of a queue that decide how a message's attempts are shown. A gateway's own record of them may be old.
// It is zero for a message without attempts, and from a leader of v0.4.0 or earlier, whose gateways ignore it.
type Counting uint8

// The bits of a Counting.
const (
	HasDeliveryLimit Counting = 1 << (5 + iota)
	HasDelayedRetry
	isTold

	// OutlivesTTL is about the message: see queue.Queue.Outlives. It may come without the others, and an older release ignores it.
	OutlivesTTL Counting = 1 << 4

	allCounting = HasDeliveryLimit | HasDelayedRetry | isTold | OutlivesTTL
)

// CountingOf is never zero.
func CountingOf(s *queue.Settings) Counting {
	c := isTold
	if s.DeliveryLimit.Set {
		c |= HasDeliveryLimit
	}
	if s.Work.Rules().Retry.Type != 0 {
		c |= HasDelayedRetry
	}
	return c
}
