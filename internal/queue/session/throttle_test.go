package session

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

func TestALullDoesNotReleaseTheBacklogAtOnce(t *testing.T) {
	const limitMax = 64 << 20
	account := fair.NewAccount(limitMax, lightBytes)
	th, now := &throttle{account: account, limit: limitMax, limitMax: limitMax}, time.Duration(0)
	pass := func(length, lag time.Duration) {
		for end := now + length; now < end; now += throttlePeriod {
			th.adjust(now, lag)
		}
	}
	sessions := account.Holder("/")
	sessions.Force(1 << 20)

	pass(30*time.Second, time.Second)
	if th.limit != throttledBytesMin {
		t.Fatalf("under overload the limit is %d", th.limit)
	}
	pass(time.Second, 0)
	if th.limit > 2*throttledBytesMin {
		t.Fatalf("after a lull of a second, with sessions waiting, it is %d", th.limit)
	}
	sessions.Reset()
	pass(6*time.Second, 0)
	if th.limit != limitMax {
		t.Fatalf("once all is calm it is %d", th.limit)
	}
}
