package meta

import (
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A queue that has ended may still owe something: see queue.Closed. Its record then loses its name and its bindings, and is
// placed, moved and repaired like any other until the queue is sealed. Its settings never change again.

// ClosedPrefix, the queue's ID and its first name make the name of such a record.
const ClosedPrefix = "amq.ended."

// FirstName is the name under which clients knew the queue.
func (q *Queue) FirstName() string {
	if !q.Closed {
		return q.Name
	}
	return strings.TrimPrefix(q.Name, ClosedName(q.Group, ""))
}

// ClosedName is the name that a queue has once it is closed.
func ClosedName(g ident.Group, first string) string {
	return fmt.Sprintf("%s%d.%s", ClosedPrefix, g, first)
}

// HasEnded reports whether no client may find the queue.
func (q *Queue) HasEnded() bool { return q.Closed || q.Abandoned }

// closeRecord reports whether the record had its name until now.
func (s *State) closeRecord(q Queue, late bool) bool {
	if q.Closed {
		return false
	}
	v := s.VHosts.vhosts[q.VHost]
	s.endFills(&q)
	s.unbindAll(v, destination{name: q.Name}, late)
	q.Name, q.Closed, q.Abandoned, q.Settings.Still = ClosedName(q.Group, q.Name), true, false, false
	s.putQueue(q)
	return true
}

// Shows reports whether a list has a place for a record. Only the lists of operators have any for one that is closed.
func (q *QueueQuery) Shows(record *Queue) bool {
	return !record.Closed || q.WithClosed || q.Troubled || q.PassesOn || q.Node != "" ||
		q.Name != "" || strings.HasPrefix(q.Search, ClosedPrefix)
}

// countEnding keeps the counts of the queues that take none of the vhost's limit.
func (v *vhost) countEnding(q *Queue, count int) {
	switch {
	case q == nil:
	case q.Closed:
		v.closedQueues += count
	case q.Unattended:
		v.unattended += count
	}
}

// countedQueues is what MaxQueues bounds. A delete makes room at once, but a vhost cannot hoard closed queues:
// those beyond the same limit count too.
func (v *vhost) countedQueues(limit int64) int64 {
	return int64(v.queues.Len()-v.unattended) - min(int64(v.closedQueues), limit)
}
