//go:build !linux

package thread

import "time"

// Signal is a channel with room for one empty value.
type Signal struct{ sent chan struct{} }

// NewSignal returns one that has not been sent.
func NewSignal() *Signal { return &Signal{make(chan struct{}, 1)} }

// Send never waits.
func (s *Signal) Send() {
	select {
	case s.sent <- struct{}{}:
	default:
	}
}

// Wait returns once Send has been called since it last returned.
func (s *Signal) Wait() { <-s.sent }

func yieldCore() {}

// Sleeper cannot tell here whether its process has been stopped.
type Sleeper struct{}

// NewSleeper returns one.
func NewSleeper() *Sleeper { return new(Sleeper) }

// Close does nothing.
func (*Sleeper) Close() {}

// Sleep returns zero.
func (*Sleeper) Sleep(period time.Duration, periods int) (stopped time.Duration) {
	time.Sleep(period * time.Duration(periods))
	return 0
}

// SinceBoot is nil, since only Linux's clock is known to run on while the machine is suspended.
var SinceBoot func() time.Duration
