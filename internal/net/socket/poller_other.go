//go:build !linux

package socket

// Poller needs Linux. Elsewhere each connection is read by its own goroutine.
type Poller struct{}

// NewPoller returns one that does nothing.
func NewPoller(func(round func())) (*Poller, error) { return &Poller{}, nil }

// Close does nothing.
func (*Poller) Close() error { return nil }

// Serve calls read, and then closes c.
func (*Poller) Serve(c *Conn, read func()) error {
	defer c.Close()
	read()
	return nil
}
