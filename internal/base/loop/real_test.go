package loop

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Run must get the baton whichever turn of another goroutine its end falls into.
func TestRunEndsWhileAnotherGoroutineHoldsTheBaton(t *testing.T) {
	r := NewReal()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		r.Run(ctx)
		close(ended)
	}()
	// This is Do, held up between taking the baton and taking its turn.
	for !r.add(func() {}) {
		time.Sleep(time.Millisecond)
	}
	cancel()
	time.Sleep(50 * time.Millisecond)
	if r.takeTurn() {
		r.baton <- struct{}{}
	}
	select {
	case <-ended:
	case <-time.After(5 * time.Second):
		t.Fatal("Run is still waiting for the baton")
	}
}

func TestChoresShareTheirWakeUpsAndAreNeverLate(t *testing.T) {
	r := NewReal()
	for d := Grain; d < 3*Grain; d += time.Millisecond {
		r.Within(d, func() {})
		due, _ := r.timers.Next()
		if r.timers.Fire(due); due%Grain != 0 || due > r.Now()+d {
			t.Errorf("a chore for within %v is due at %v, and it is now %v", d, due, r.Now())
		}
	}
}

func TestWorkThatBlocksHoldsUpNoOther(t *testing.T) {
	r := NewReal()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	release, done := make(chan struct{}), 0
	var next func()
	next = func() {
		if done++; done < 100 {
			r.Go(func() {}, next)
		} else {
			cancel()
		}
	}
	r.Post(func() {
		r.Go(func() {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}, next)
		r.Go(func() {}, func() { close(release) })
	})
	if r.Run(ctx); done != 100 {
		t.Errorf("%d pieces of work were done", done)
	}
}

func TestAPacedGathererTakesEveryTurnUntilItsPaceEnds(t *testing.T) {
	r := NewReal()
	r.UseAlarm(func(func()) func(time.Duration) { return func(time.Duration) {} })
	<-r.baton
	r.takeTurn() // It leaves the loop idle.
	rounds, ran := 0, 0
	r.Gather(func() bool {
		if ran != rounds {
			t.Errorf("%d rounds have had %d turns", rounds, ran)
		}
		rounds++
		r.Post(func() { ran++ })
		return rounds < 5
	})
	if ran != 5 || len(r.baton) > 0 || !r.idle {
		t.Errorf("%d events ran, the baton was passed %d times, and idle is %v", ran, len(r.baton), r.idle)
	}
}

func TestTimersFireInOrderUnlessStopped(t *testing.T) {
	var timers Timers
	var all []*Timer
	var dues []time.Duration
	var fired, want []int
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 5000 {
		dues = append(dues, time.Duration(random.IntN(500)))
		all = append(all, timers.Add(dues[i], func() { fired = append(fired, i) }))
		if i%2 == 0 {
			all[random.IntN(len(all))].Stop()
		}
	}
	for i, timer := range all {
		if timer.Pending() {
			want = append(want, i)
		}
	}
	slices.SortStableFunc(want, func(a, b int) int { return cmp.Compare(dues[a], dues[b]) })
	if timers.Fire(500); !slices.Equal(fired, want) || slices.ContainsFunc(all, (*Timer).Pending) {
		t.Errorf("%d timers fired, of %d, or not in order", len(fired), len(want))
	}
}

// A leader's heartbeats must leave while it reads what all other nodes have sent it. Its timers must not judge those nodes before that.
func TestAFloodOfEventsIsTakenWithBreaksAndBeforeAnyTimer(t *testing.T) {
	const flood = 1000
	r, taken, fired := NewReal(), 0, make(chan int, 1)
	var breaksAt []int
	flushedAt := 0
	r.InBreaks(func(waited time.Duration) {
		if breaksAt = append(breaksAt, taken); waited < time.Duration(taken)*time.Millisecond {
			t.Errorf("after %d events, the next is said to have waited %v", taken, waited)
		}
	})
	r.Post(func() {
		r.After(time.Millisecond, func() { fired <- taken })
		r.Finally(func() { flushedAt = taken })
	})
	for range flood {
		r.Post(func() {
			taken++
			time.Sleep(time.Millisecond)
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go r.Run(ctx)
	if at := <-fired; at != flood {
		t.Fatalf("the timer overtook %d events", flood-at)
	}
	eventsMax, last := int(breakAfter/time.Millisecond)+eventsPerLook, 0
	for _, at := range append(breaksAt, flood) {
		if at-last > eventsMax || flushedAt > eventsMax {
			t.Fatalf("the breaks came after %v events, and the first one's output left after %d", breaksAt, flushedAt)
		}
		last = at
	}
}
