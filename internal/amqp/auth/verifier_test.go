package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const hashTime = 50 * time.Millisecond

// desk is a Verifier with one slot, whose stored hashes are the passwords themselves.
type desk struct {
	*Verifier
	t      *testing.T
	hashes atomic.Int64
}

func withDesk(t *testing.T, scene func(*desk)) {
	synctest.Test(t, func(t *testing.T) {
		d := &desk{Verifier: NewVerifier(), t: t}
		d.freeSlots = 1
		d.matches = func(stored, password string) bool {
			if costly(stored) {
				d.hashes.Add(1)
				time.Sleep(hashTime)
			}
			return stored != "" && stored == password
		}
		scene(d)
	})
}

func is(stored string) func() string { return func() string { return stored } }

// expect tries a password of a user whose own is "pw".
func (d *desk) expect(from, user, password string, want error, within time.Duration) {
	d.t.Helper()
	began := time.Now()
	if err := d.Verify(d.t.Context(), from, user, password, is("pw")); !errors.Is(err, want) || time.Since(began) > within {
		d.t.Errorf("%s from %s with %q: %v after %v", user, from, password, err, time.Since(began))
	}
}

// crowd has so many clients try again and again for 30 s, while meanwhile runs.
func (d *desk) crowd(clients int, try func(ctx context.Context, client, attempt int), meanwhile func()) {
	ctx, stop := context.WithCancel(d.t.Context())
	var running sync.WaitGroup
	for i := range clients {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				try(ctx, i, n)
			}
		})
	}
	time.Sleep(30 * time.Second)
	meanwhile()
	stop()
	running.Wait()
}

func TestIdenticalLoginsHashOnce(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.freeSlots = 4 // One slot would let only one login be hashed, whether or not the others are identical.
		var wg sync.WaitGroup
		for range 1000 {
			wg.Go(func() { d.expect("here", "u", "pw", nil, hashTime) })
		}
		wg.Wait()
		d.expect("there", "u", "pw", nil, 0)
		d.expect("here", "u", "wrong", ErrRefused, refusalDelay)
		if d.hashes.Load() != 1 {
			t.Errorf("%d hashes", d.hashes.Load())
		}
		if d.Verify(d.t.Context(), "here", "u", "pw", is("changed")) == nil {
			t.Error("a remembered login outlived its password")
		}
	})
}

func TestAStalePasswordHoldsUpNobodyAtItsAddress(t *testing.T) {
	withDesk(t, func(d *desk) {
		stale := func(ctx context.Context, _, _ int) { _ = d.Verify(ctx, "balancer", "shop", "stale", is("pw")) }
		d.crowd(30, stale, func() {
			d.expect("balancer", "shop", "stale", ErrRefused, refusalDelay)
			d.expect("balancer", "shop", "pw", nil, hashTime)
		})
		if failures := d.TakeFailures(); d.hashes.Load() != 2 || len(failures) != 1 || failures[0].Count < 30*30 {
			t.Errorf("%d hashes, recorded as %v", d.hashes.Load(), failures)
		}
	})
}

func TestGuessesDelayAFirstLoginByOneHash(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.expect("elsewhere", "known", "pw", nil, hashTime)
		d.expect("elsewhere", "unguessed", "pw", nil, hashTime)
		guess := func(ctx context.Context, i, n int) {
			user := []string{"known", "victim", fmt.Sprint("nobody", i, n)}[i%3]
			stored := []string{"pw", "pw", ""}[i%3]
			_ = d.Verify(ctx, "balancer", user, fmt.Sprint(i, n), is(stored))
		}
		d.crowd(1000, guess, func() {
			d.expect("balancer", "unguessed", "pw", nil, 0)
			d.expect("elsewhere", "known", "pw", nil, 0)
			d.expect("balancer", "newcomer", "pw", nil, 2*hashTime)
			d.expect("elsewhere", "victim", "pw", nil, 2*hashTime)
			d.expect("balancer", "known", "pw", nil, refusalDelay+334*guessSpacing)
			d.expect("balancer", "victim", "pw", nil, refusalDelay+334*guessSpacing)
		})
	})
}

func TestEveryRefusalTakesAsLong(t *testing.T) {
	withDesk(t, func(d *desk) {
		for _, stored := range []string{"", "pw", "imported:pw"} {
			began := time.Now()
			if err := d.Verify(d.t.Context(), "here", "u", "", is(stored)); err != ErrRefused || time.Since(began) != refusalDelay {
				t.Errorf("with %q stored: %v after %v", stored, err, time.Since(began))
			}
		}
	})
}

// Two timers that are already due crash the race detector in a bubble, but only now and then.
// A select would choose at random between such a timer and the context, which shows it without the detector.
func TestARefusalThatHasWaitedLongEnoughStartsNoTimer(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		if err := NewVerifier().delayRefusal(ended, "here", time.Now().Add(-refusalDelay)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAPasswordThatIsStillOnItsWayToTheNodeIsNotRefused(t *testing.T) {
	withDesk(t, func(d *desk) {
		arrives := time.Now().Add(refusalDelay / 2)
		stored := func() string { return map[bool]string{false: "old", true: "new"}[time.Now().After(arrives)] }
		if err := d.Verify(d.t.Context(), "here", "u", "new", stored); err != nil {
			t.Error(err)
		}
	})
}

func TestGivingUpIsNoVerdict(t *testing.T) {
	withDesk(t, func(d *desk) {
		go d.expect("here", "other", "pw", nil, hashTime)
		synctest.Wait()
		impatient, cancel := context.WithTimeout(d.t.Context(), time.Millisecond)
		defer cancel()
		if err := d.Verify(impatient, "here", "u", "pw", is("pw")); err != context.DeadlineExceeded {
			t.Error(err)
		}
		d.expect("here", "u", "pw", nil, 2*hashTime)
	})
}

func TestAnEquivalentPasswordDoesNotShutOutTheRealOne(t *testing.T) {
	stored, _ := HashPassword("pw")
	v := NewVerifier()
	for _, password := range []string{"pw\x00pw", "pw"} {
		if err := v.Verify(t.Context(), "here", "u", password, is(stored)); (err == nil) != (password == "pw") {
			t.Errorf("%q: %v", password, err)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	withDesk(t, func(d *desk) {
		for i := range rememberedMax + 10 {
			d.expect("here", fmt.Sprint(i), "wrong", ErrRefused, refusalDelay)
			d.expect("here", fmt.Sprint(i), "pw", nil, hashTime)
		}
		if len(d.right) != rememberedMax || len(d.wrong) != rememberedMax || len(d.hashing)+len(d.waiting)+len(d.suspicion) != 0 {
			t.Errorf("%d right, %d wrong, %d suspects", len(d.right), len(d.wrong), len(d.suspicion))
		}
	})
}

func TestAFirstLoginAmongGuessesIsHashedFirstOnceAnotherNodeHasSeenIt(t *testing.T) {
	withDesk(t, func(d *desk) {
		other := NewVerifier()
		other.NotePassword("victim", "pw", "pw")
		guess := func(ctx context.Context, i, n int) {
			_ = d.Verify(ctx, "balancer", "victim", fmt.Sprint(i, n), is("pw"))
		}
		d.crowd(1000, guess, func() {
			time.AfterFunc(time.Millisecond, func() { d.Learn(other.Known(d.Wanted())) })
			// Behind the guesses that have had their turn and wait for a hash, it would take 50 s.
			d.expect("balancer", "victim", "pw", nil, refusalDelay+1000*guessSpacing)
		})
	})
}

func TestAFalseHintLetsNobodyInAndKeepsNobodyOut(t *testing.T) {
	withDesk(t, func(d *desk) {
		forged := []RightLogin{{fingerprint("victim", "pw"), fingerprint("victim", "pw", "forged")}}
		d.Learn(forged)
		d.expect("here", "victim", "forged", ErrRefused, refusalDelay)
		d.Learn(forged)
		if passedOn := d.Known([]Fingerprint{forged[0].Account}); len(passedOn) > 0 {
			t.Error("a hint was passed on as if it had been checked")
		}
		d.expect("here", "victim", "pw", nil, hashTime)
	})
}

// The forged answers come before the logins, while those wait for a hash, and after their verdicts.
func TestForgedAnswersAtAnyMomentNeitherAdmitNorRefuse(t *testing.T) {
	withDesk(t, func(d *desk) {
		const users = 20
		var forged []RightLogin
		for i := range users {
			user := fmt.Sprint("device", i)
			forged = append(forged, RightLogin{fingerprint(user, "pw"), fingerprint(user, "pw", "forged")})
		}
		forge := func(context.Context, int, int) {
			d.Learn(forged)
			time.Sleep(hashTime / 5)
		}
		d.crowd(1, forge, func() {
			for range 2 {
				var logins sync.WaitGroup
				for i := range users {
					user := fmt.Sprint("device", i)
					logins.Go(func() { d.expect("forger", user, "forged", ErrRefused, refusalDelay+2*users*hashTime) })
					logins.Go(func() { d.expect("owner", user, "pw", nil, 2*users*hashTime) })
				}
				logins.Wait()
			}
		})
		for _, lie := range forged {
			if slices.Contains(d.Known([]Fingerprint{lie.Account}), lie) {
				t.Fatal("a forged answer was passed on")
			}
		}
	})
}

func TestARetryingCrowdSpendsItsTimeBeingRefused(t *testing.T) {
	withDesk(t, func(d *desk) {
		var attempts atomic.Int64
		guess := func(ctx context.Context, _, _ int) {
			attempts.Add(1)
			_ = d.Verify(ctx, "balancer", "nobody", "x", is(""))
		}
		d.crowd(2500, guess, func() {
			if perSecond := attempts.Load() / 30; perSecond > 400 {
				t.Errorf("%d attempts a second", perSecond)
			}
			d.expect("elsewhere", "u", "wrong", ErrRefused, refusalDelay)
		})
	})
}
