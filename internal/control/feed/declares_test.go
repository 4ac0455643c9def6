package feed

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
)

func TestTheWindowOfDeclarationsFollowsTheLeadersAnswers(t *testing.T) {
	d, now := newDeclares(), time.Minute
	d.fit(16, sentMax)
	holders := make([]fair.Holder, sentMax)
	account := d.account(now)
	// answer keeps the window full.
	answer := func(count int, took time.Duration) {
		for range count {
			for i := int(account.Held()); i < d.window; i++ {
				holders[i] = account.Holder("/")
				holders[i].Take(1)
			}
			now += 10 * time.Millisecond
			d.answered(now, took)
		}
	}
	if d.window != clusterDeclaresMin/16 {
		t.Fatalf("a burst begins with %d", d.window)
	}
	if answer(sentMax, time.Millisecond); d.window != sentMax {
		t.Fatalf("quick answers have opened it only to %d", d.window)
	}
	if answer(100, slowDeclare); d.window != sentMax/2 {
		t.Fatalf("one round of slow answers has left %d", d.window)
	}
	if answer(2000, slowDeclare); d.window != d.least {
		t.Fatalf("many have left %d", d.window)
	}
}
