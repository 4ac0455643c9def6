package auth

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

// RabbitMQ's Java client waits 5 s. One try in 14 is drawn by lot, so all 20 get in less than once in 10^22 runs.
func TestGuessesDoNotOutlastTheTimeoutOfARightLogin(t *testing.T) {
	known.Bug(t, "guesses-delay-right-logins", "the right password got")
	withDesk(t, func(d *desk) {
		d.NotePassword("admin", "pw", "pw")
		guess := func(ctx context.Context, i, n int) {
			_ = d.Verify(ctx, "balancer", "admin", fmt.Sprint(i, " ", n), is("pw"))
		}
		d.crowd(600, guess, func() {
			for range 20 {
				ctx, hangUp := context.WithTimeout(d.t.Context(), 5*time.Second)
				err := d.Verify(ctx, "balancer", "admin", "pw", is("pw"))
				if hangUp(); err != nil {
					t.Error("the right password got", err)
					return
				}
			}
		})
	})
}
