package broker

import (
	"maps"
	"slices"
)

// Linger gives up all that a connection holds but its publishes, since its client has gone. Acks that wait for those are undone.
func (c *Conn) Linger() {
	c.isEvicted = true // Its jobs are not to blame.
	c.releaseAdmission()
	for _, ch := range c.channels {
		ch.pauseConsumers()
	}
	for _, ch := range slices.Clone(c.channels) {
		if ch.releasePlace(); ch.isOpen() {
			ch.endSettling()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.exclusive)) {
		c.discard(name)
	}
}
