package session

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// Under version.Fourth a queue is sealed while its deliveries are held, so their gateway must know which it had taken back.

func (c *Client) isFifth() bool { return c.Version != nil && c.Version() >= version.Fifth }

// IsOutlasted reports whether the delivery's queue is known to stay until the delivery is settled or taken back.
func (d Delivery) IsOutlasted() bool { return d.consumer.session.isOutlasted }

// mayBeOutlasted also covers a queue whose word of that has yet to come.
func (d Delivery) mayBeOutlasted() bool {
	return d.IsOutlasted() || d.consumer.session.client.isFifth()
}

// isOrphan reports whether the delivery's queue was sealed without taking it back.
func (d Delivery) isOrphan() bool { return !d.IsOutlasted() && !d.IsUntraceable() }

// IsOfDeletedQueue reports whether the delivery's queue is known to be deleted, whether or not that had taken it back.
func (d Delivery) IsOfDeletedQueue() bool { return d.consumer.session.isGone && !d.IsOutlasted() }

// AskIfDeleted is IsOfDeletedQueue once the queue has answered, or has failed to. The delivery may have outlived its session.
func (d Delivery) AskIfDeleted(tenant string, done func(isDeleted bool)) {
	s := d.consumer.session
	if s.isGone || d.IsOutlasted() {
		done(d.IsOfDeletedQueue())
		return
	}
	s = s.client.session(s.group, nil, tenant)
	s.ask(queue.Command{Verb: queue.Skip}, func(queue.Result, error) {
		s.client.loop.Defer(func() { done(s.isGone && !d.IsOutlasted()) })
	})
}

// noteLastFence takes that word from a copy which is sealed, or from the Directory.
func (s *session) noteLastFence(through uint64) {
	s.lastFence, s.knowsLastFence = max(s.lastFence, s.voided+through), true
}

// noteSavedFence takes one of those that the Directory has given with its word that the queue is gone.
func (s *session) noteSavedFence(f queue.LastFence) {
	switch {
	case f.Gateway != s.client.mesh.Self():
	case f.IsForgotten():
		s.mayLackFence = s.mayLackFence || s.epoch.Boot == f.Epoch.Boot && s.epoch.Counter <= f.Epoch.Counter
	case f.Epoch == s.epoch:
		s.noteLastFence(f.Through)
	}
}

// IsUntraceable reports whether the delivery's queue has been deleted, and nobody knows if that had taken it back.
func (d Delivery) IsUntraceable() bool {
	s := d.consumer.session
	_, isUnsettled := d.consumer.unsettled[d.number]
	mayLackFence := s.mayLackFence || s.client.isFifth() // No queue of that version saves its fences.
	return s.closed && mayLackFence && !s.knowsLastFence && isUnsettled && !d.Void()
}
