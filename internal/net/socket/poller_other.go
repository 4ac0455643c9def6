//go:build !linux

package socket

import (
	"math"
	"time"
)

// Poller needs Linux. Elsewhere each connection is read by its own goroutine.
type Poller struct{}

// NewPoller returns one that does nothing.
func NewPoller(Gather) (*Poller, error) { return &Poller{}, nil }

// Close does nothing.
func (*Poller) Close() error { return nil }

// Serve calls read, and then closes c.
func (*Poller) Serve(c *Conn, read func()) error {
	defer c.Close()
	read()
	return nil
}

// Adopt leaves c to the runtime.
func (*Poller) Adopt(*Conn) error { return nil }

// Alarm returns a function that sets when ring is next called.
func (*Poller) Alarm(ring func()) (set func(time.Duration)) {
	timer := time.AfterFunc(math.MaxInt64, ring)
	return func(d time.Duration) { timer.Reset(d) }
}

// Bell returns a function that has answer called.
func (*Poller) Bell(answer func()) (ring func(isCrowded bool)) { return func(bool) { go answer() } }

// ReadsTrunks does nothing.
func (*Poller) ReadsTrunks() {}
