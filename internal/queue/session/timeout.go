package session

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// timeout is the queue's consumer timeout, as its leader last said. The caller enforces it.
type timeout struct {
	length time.Duration // zero is none
	// since is when the queue got a timeout. Earlier deliveries count from then.
	since time.Duration
}

// noteTimeout takes an update from the newest leader.
func (s *session) noteTimeout(u *protocol.Update) {
	length := u.ConsumerTimeout
	if s.timeout.length == 0 && length != 0 {
		s.timeout.since = s.client.loop.Now()
	}
	isNews := length != s.timeout.length
	s.timeout.length = length
	if isNews && s.unsettled > 0 && s.client.TimeoutChanged != nil {
		s.client.TimeoutChanged()
	}
}

// Deadline says when a delivery times out that was handed to its client at some time. A timeout of the consumer's own takes
// the place of the queue's. The result is zero if there is neither, or if the delivery has been settled.
// One that the queue has taken back times out only while it is unwritten, since it then holds memory that other consumers need.
func (d Delivery) Deadline(handedAt, own time.Duration) time.Duration {
	s := d.consumer.session
	length := cmp.Or(own, s.timeout.length)
	if isWritten := d.number <= d.consumer.passedThrough; length == 0 || d.Void() && isWritten {
		return 0
	}
	if _, isHeld := d.consumer.unsettled[d.number]; !isHeld {
		return 0
	}
	if own == 0 {
		handedAt = max(handedAt, s.timeout.since)
	}
	// If this node has stood still, it may not have written the delivery before.
	s.client.thaw.note(s.client.loop.Now())
	return max(handedAt, s.client.thaw.wokeAt) + length
}

// InOutage reports whether the delivery's queue has no leader in reach, so that nothing could go back to it.
func (d Delivery) InOutage() bool {
	s := d.consumer.session
	if s.isResting() {
		return !s.client.mesh.Alive(s.seat.shelf.leader)
	}
	if !s.found && !s.needsLeader() {
		return false // It would look for one only once it had something to send.
	}
	return !s.found || !s.client.mesh.Alive(s.leader)
}
