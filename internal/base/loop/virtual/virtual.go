// Package virtual runs many loops on one goroutine, in simulated time. The
// same seed gives the same run.
package virtual

import (
	"math/rand/v2"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World is the clock that its loops share.
type World struct {
	now    time.Duration
	events loop.Timers
	rand   *rand.Rand
}

// NewWorld returns a world without loops. From then on the process poisons the buffers that it reuses.
func NewWorld(seed uint64) *World {
	wire.PoisonReturned()
	return &World{now: time.Millisecond, rand: rand.New(rand.NewPCG(seed, 0))}
}

// Now is the simulated time.
func (w *World) Now() time.Duration { return w.now }

// Rand is the randomness of the world outside the loops.
func (w *World) Rand() *rand.Rand { return w.rand }

// After runs f outside every loop, once d has passed.
func (w *World) After(d time.Duration, f func()) *loop.Timer { return w.events.Add(w.now+d, f) }

// RunFor lets d pass.
func (w *World) RunFor(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done holds, and reports whether it did so
// within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		due, ok := w.events.Next()
		if !ok || due > end {
			w.now = end
			return done()
		}
		w.now = max(w.now, due)
		w.events.Fire(w.now)
	}
	return true
}

// Clock is a monotonic clock. The zero Clock is the world's.
type Clock struct {
	// Origin is the world's time at which it read zero.
	Origin time.Duration
	// GainPPM is how much faster than the world's it runs, in parts per million.
	GainPPM int64
}

// At returns its reading at one of the world's times.
func (c Clock) At(now time.Duration) time.Duration {
	elapsed := now - c.Origin
	return elapsed + time.Duration(float64(elapsed)*float64(c.GainPPM)/1e6)
}

// worldSpan returns how long the clock takes to advance by d. It is positive if d is.
func (c Clock) worldSpan(d time.Duration) time.Duration {
	return d - time.Duration(float64(d)*float64(c.GainPPM)/float64(1e6+c.GainPPM))
}

// Loop is a loop.Loop in a World. Tests may call into the code that runs on it
// directly; what that defers runs when time next passes.
type Loop struct {
	// Clock is what Now and the timers go by. Set it before the loop is used.
	Clock Clock
	// WallOffset is how wrong this loop's calendar is.
	WallOffset time.Duration
	// WorkDelay says how long work given to Go takes. The work happens at the
	// end of that time.
	WorkDelay func() time.Duration
	// DoneDelay, if set, does the work, and says how much longer it is to seem to take. So the delay can depend on what it did.
	DoneDelay func(work func()) time.Duration
	// FeignedLag is what Lag returns. A turn here takes no time.
	FeignedLag time.Duration
	// AfterTurn, if set, may look at what each turn has left behind.
	AfterTurn func()
	// Around, if set, calls each function that the loop is given from then on, so that it can measure it.
	Around func(f func())

	world          *World
	turn           loop.Turn
	timers         loop.Timers
	inbox          []event
	postedAt       time.Duration // of the event that is running
	rand           *rand.Rand
	wake           *loop.Timer
	wakeAt         time.Duration
	inTurn         bool
	paused, killed bool
}

type event struct {
	run      func()
	postedAt time.Duration
}

// NewLoop starts a loop.
func (w *World) NewLoop() *Loop {
	l := &Loop{world: w, rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0))}
	l.WorkDelay = func() time.Duration { return time.Duration(100+l.rand.IntN(900)) * time.Microsecond }
	return l
}

// Pause stops the loop from taking turns; its events pile up.
func (l *Loop) Pause() { l.paused = true }

// Resume undoes Pause.
func (l *Loop) Resume() {
	l.paused = false
	l.wakeIn(0)
}

// Swamp is Pause for a loop that spends d on one turn's events, and takes a break after each period.
func (l *Loop) Swamp(d, period time.Duration) {
	l.Pause()
	for waited := period; waited < d; waited += period {
		l.world.After(waited, func() {
			if !l.killed {
				l.inTurn = true
				l.turn.Break(waited)
				l.inTurn = false
			}
		})
	}
	l.world.After(d, l.Resume)
}

// Kill ends the loop, and the work that it has not yet done.
func (l *Loop) Kill() { l.killed = true }

// Now implements loop.Loop.
func (l *Loop) Now() time.Duration { return l.Clock.At(l.world.now) }

// Wall implements loop.Loop.
func (l *Loop) Wall() time.Time { return epoch.Add(l.world.now + l.WallOffset) }

// Rand implements loop.Loop.
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Lag implements loop.Loop.
func (l *Loop) Lag() time.Duration { return l.FeignedLag }

// Exact implements loop.Loop.
func (l *Loop) Exact() time.Duration { return l.Now() }

// Waited implements loop.Loop. Events wait only while the loop is paused.
func (l *Loop) Waited() time.Duration {
	if l.postedAt == 0 {
		return 0
	}
	return l.world.now - l.postedAt
}

// Post implements loop.Loop.
func (l *Loop) Post(f func()) {
	if !l.killed {
		l.inbox = append(l.inbox, event{l.wrap(f), l.world.now})
		l.wakeIn(time.Microsecond)
	}
}

// Do implements loop.Loop.
func (l *Loop) Do(f func()) { l.Post(f) }

// Defer implements loop.Loop.
func (l *Loop) Defer(f func()) {
	l.turn.Defer(l.wrap(f))
	l.needTurn()
}

// Finally implements loop.Loop.
func (l *Loop) Finally(f func()) {
	l.turn.Finally(l.wrap(f))
	l.needTurn()
}

// After implements loop.Loop.
func (l *Loop) After(d time.Duration, f func()) *loop.Timer {
	d = max(d, time.Microsecond)
	l.wakeIn(l.Clock.worldSpan(d))
	return l.timers.Add(l.Now()+d, l.wrap(f))
}

// Reset implements loop.Loop.
func (l *Loop) Reset(t *loop.Timer, d time.Duration) {
	d = max(d, time.Microsecond)
	l.wakeIn(l.Clock.worldSpan(d))
	l.timers.Reset(t, l.Now()+d)
}

// Within implements loop.Loop. Most loops have one clock here, so rounding would make nodes act together.
func (l *Loop) Within(d time.Duration, f func()) { l.After(d, f) }

// InBreaks implements loop.Loop. Only Swamp makes a turn long.
func (l *Loop) InBreaks(f func(waited time.Duration)) { l.turn.InBreaks(f) }

// Go implements loop.Loop.
func (l *Loop) Go(work, done func()) {
	l.world.After(l.WorkDelay(), func() {
		var delay time.Duration
		switch {
		case l.killed:
		case l.DoneDelay != nil:
			delay = l.DoneDelay(work)
		default:
			work()
		}
		if delay > 0 {
			l.world.After(delay, func() { l.Post(done) })
		} else {
			l.Post(done)
		}
	})
}

func (l *Loop) wrap(f func()) func() {
	if l.Around == nil {
		return f
	}
	return func() { l.Around(f) }
}

// InTurn reports whether the caller runs on the loop.
func (l *Loop) InTurn() bool { return l.inTurn }

func (l *Loop) needTurn() {
	if !l.inTurn {
		l.wakeIn(0)
	}
}

func (l *Loop) wakeIn(d time.Duration) {
	if at := l.world.now + d; !l.wake.Pending() || at < l.wakeAt {
		l.wake.Stop()
		l.wake, l.wakeAt = l.world.After(d, l.takeTurn), at
	}
}

func (l *Loop) takeTurn() {
	if l.paused || l.killed {
		return
	}
	l.inTurn = true
	events := l.inbox
	l.inbox = nil
	for _, e := range events {
		l.postedAt = e.postedAt
		e.run()
	}
	l.postedAt = 0
	l.timers.Fire(l.Now())
	l.turn.Finish()
	l.inTurn = false
	if l.AfterTurn != nil {
		l.AfterTurn()
	}
	if due, ok := l.timers.Next(); ok {
		l.wakeIn(l.Clock.worldSpan(due - l.Now()))
	}
}
