package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
)

func TestWatchdogNoticesAStuckLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watchdog
		l := loop.NewReal()
		go l.Run(t.Context())
		go w.run(t.Context(), l, nil)
		l.Post(func() { time.Sleep(10 * time.Second) })
		for i, want := range []bool{false, true, false} {
			time.Sleep(4 * time.Second)
			if w.stuck() != want {
				t.Errorf("after %d s, stuck is %v", 4*(i+1), !want)
			}
		}
	})
}
