//go:build !linux

package thread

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
