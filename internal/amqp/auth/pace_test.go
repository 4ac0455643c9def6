package auth

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// A guesser learns something from each attempt in which the right password would have been accepted.
// So each round hides the right one among the guesses, and counts how often it is found.
func TestGuessersAreSlowHoweverLongTheyWait(t *testing.T) {
	for _, stored := range []string{"pw", "imported:pw"} {
		for _, patience := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond, time.Minute} {
			withDesk(t, func(d *desk) {
				d.NotePassword("admin", stored, stored)
				const guessers, hiddenIn = 500, 10
				var attempts, found atomic.Int64
				d.crowd(guessers, func(ctx context.Context, i, n int) {
					ctx, hangUp := context.WithTimeout(ctx, patience)
					defer hangUp()
					password := fmt.Sprint(i, " ", n)
					if attempts.Add(1)%hiddenIn == 0 {
						password = stored
					}
					if d.Verify(ctx, "balancer", "admin", password, is(stored)) == nil {
						found.Add(1)
					}
				}, func() {})
				if perSecond := found.Load() * hiddenIn / 30; perSecond > 75 {
					t.Errorf("with %q stored and a patience of %v: %d guesses a second", stored, patience, perSecond)
				}
				if audited := d.TakeFailures()[0].Count; int64(audited) != attempts.Load()-found.Load() {
					t.Errorf("%d of %d failures are recorded", audited, attempts.Load()-found.Load())
				}
			})
		}
	}
}

func TestARightPasswordGetsInAmongGuessesForItsOwnUser(t *testing.T) {
	for guessers, within := range map[int]time.Duration{1: refusalDelay + guessSpacing, 100: 2 * refusalDelay, 4000: refusalDelay + turnWaitMax} {
		withDesk(t, func(d *desk) {
			d.NotePassword("admin", "pw", "pw")
			guess := func(ctx context.Context, i, n int) {
				_ = d.Verify(ctx, "balancer", "admin", fmt.Sprint(i, " ", n), is("pw"))
			}
			d.crowd(guessers, guess, func() { d.expect("balancer", "admin", "pw", nil, within) })
			time.Sleep(guessMemory + time.Second)
			d.expect("balancer", "admin", "pw", nil, 0)
		})
	}
}

// RabbitMQ's Java client waits 5 s for the answer to its password, and the line here takes twice that.
// One try in 14 is drawn, so all 500 miss less than once in 10^15 runs.
func TestAnImpatientClientGetsInAmongGuessesForItsOwnUser(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.NotePassword("admin", "pw", "pw")
		guess := func(ctx context.Context, i, n int) {
			_ = d.Verify(ctx, "balancer", "admin", fmt.Sprint(i, " ", n), is("pw"))
		}
		d.crowd(600, guess, func() {
			for range 500 {
				ctx, hangUp := context.WithTimeout(d.t.Context(), 5*time.Second)
				err := d.Verify(ctx, "balancer", "admin", "pw", is("pw"))
				if hangUp(); err == nil {
					return
				}
			}
			t.Error("it was kept out")
		})
	})
}

// Here the line for turns is empty, so the login's wait is all for hashes.
func TestAHintedLoginPassesTheGuessesThatWaitForAHash(t *testing.T) {
	withDesk(t, func(d *desk) {
		other := NewVerifier()
		other.NotePassword("victim", "pw", "pw")
		guess := func(ctx context.Context, i, _ int) {
			_ = d.Verify(ctx, "balancer", "victim", fmt.Sprint(i), is("pw"))
			<-ctx.Done()
		}
		d.crowd(1000, guess, func() {
			time.AfterFunc(refusalDelay+time.Millisecond, func() { d.Learn(other.Known(d.Wanted())) })
			d.expect("balancer", "victim", "pw", nil, refusalDelay+2*hashTime+time.Millisecond)
		})
	})
}
