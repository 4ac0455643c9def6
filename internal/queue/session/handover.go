package session

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// closeGrace is time enough for a client to close after its last cancel has been answered.
const closeGrace = 500 * time.Millisecond

// LastCancel says when a client's latest cancel was answered. While one is under way, that is now.
type LastCancel func() time.Duration

// awaitClose follows the cancel of a single active consumer that holds messages. Its successor waits until
// they are back, or until the client has had closeGrace in which to close, and this node in which to read that.
func (c *Consumer) awaitClose(others LastCancel, wait time.Duration) {
	s, l := c.session, c.session.client.loop
	l.After(wait, func() {
		var left time.Duration
		if s.client.thaw.note(l.Now()) > 0 {
			left = closeGrace
		} else if others != nil {
			left = others() + closeGrace - l.Now()
		}
		switch {
		case s.closed:
		case left > 0:
			c.awaitClose(others, left)
		default:
			s.submit(pending{Command: queue.Command{Verb: queue.Keep, Consumer: c.id}, lasting: true})
		}
	})
}
