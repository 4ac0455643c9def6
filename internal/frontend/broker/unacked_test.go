package broker

import (
	"testing"
	"unsafe"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

func TestAnUnackedDeliveryTakesNoMoreThanItsAccountCounts(t *testing.T) {
	const mappedBytes = 40 // in the session's map, just after that has grown
	if bytes := unsafe.Sizeof(entry{}) + unsafe.Sizeof(queue.Delivery{}) + mappedBytes; bytes > session.UnsettledBytes {
		t.Errorf("an unacknowledged delivery takes %d bytes", bytes)
	}
}
