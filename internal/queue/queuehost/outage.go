package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// outageMin is how long a queue must have been out of use for that not to count towards its expiry. A handover takes far less.
const outageMin = 2 * time.Second

// leaderless is how long a copy has known no leader.
type leaderless struct {
	is    bool
	since time.Duration
}

func (s *leaderless) note(is bool, now time.Duration) {
	if is != s.is {
		*s = leaderless{is, now}
	}
}

func (s *leaderless) until(now time.Duration) time.Duration {
	if !s.is {
		return 0
	}
	return now - s.since
}

// reopen has the next entry start the wait for the queue's expiry again, if it has one.
func (l *leader) reopen() {
	settings, _, _ := l.state.Settings()
	if settings.Expires > 0 && !slices.ContainsFunc(l.ops, func(op queue.Op) bool { return op.Kind == queue.Reopen }) {
		l.addFirst(queue.Op{Kind: queue.Reopen})
		l.urgent = true
	}
}

// reopenIfOverdue catches an outage through which this copy went on leading, as when its machine was frozen.
func (l *leader) reopenIfOverdue() {
	if settings, _, _ := l.state.Settings(); settings.Expires > 0 && l.clock.nowMillis()-outageMin.Milliseconds() >= l.state.Deadline() {
		l.reopen()
	}
}
