package broker

import (
	"testing"
	"unsafe"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts(t *testing.T) {
	known.Bug(t, "unacked-deliveries-are-undercounted", "an unacknowledged delivery takes")
	const countedBytes = 128 // see docs/limits.md
	if bytes := unsafe.Sizeof(entry{}) + unsafe.Sizeof(queue.Delivery{}); bytes > countedBytes {
		t.Errorf("an unacknowledged delivery takes %d bytes in the two ledgers alone", bytes)
	}
}
