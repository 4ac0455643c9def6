package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// temporaries returns the records of the temporary queues that have a copy here.
func (s *Steward) temporaries() (held []*meta.Queue) {
	for _, g := range s.host.Replicas() {
		if q := s.Record(g.GroupID()); q != nil && q.Group != ident.MetaGroup && q.Temporary() {
			held = append(held, q)
		}
	}
	return held
}

// TemporariesLeft counts the temporary queues that a stopping node should wait for, since other nodes' publishers would
// otherwise wait for its return. Those of its own connections end, and the controller moves the rest if another node can take them.
func (s *Steward) TemporariesLeft() (n int) {
	self := s.mesh.Self()
	stays := func(o meta.Node) bool {
		return o.ID.Machine() != self.Machine() && !o.Down && s.mesh.Alive(o.ID) && !s.mesh.Resting(o.ID)
	}
	if s.cluster == nil || !slices.ContainsFunc(s.cluster.Nodes, stays) {
		return 0
	}
	canMove := slices.ContainsFunc(s.cluster.Nodes, func(o meta.Node) bool { return stays(o) && o.Open() })
	for _, q := range s.temporaries() {
		if canMove || q.AutoDelete || q.EndsWith(self) {
			n++
		}
	}
	return n
}

// nextQueueWait is how long after one queue has gone the next may take to go, or to begin its move.
const nextQueueWait = 10 * time.Second

// StopWait decides how long a stopping node waits for its temporary queues. They serve their publishers
// meanwhile, and could not if it left. Only a count that is lower than ever before puts the end off,
// so the wait ends even if their moves go round in circles.
type StopWait struct {
	s   *Steward
	end time.Duration
	// fewest is the lowest count of queues so far, and lowest that of the bytes which each new copy lacks.
	fewest int
	lowest map[newCopy]int64
	// gainedAt is when one of a queue's counts last fell.
	gainedAt map[ident.Group]time.Duration
}

type newCopy struct {
	group ident.Group
	node  ident.Node
}

// NewStopWait begins a wait, which lasts for patience if nothing gets anywhere.
func (s *Steward) NewStopWait(patience time.Duration) *StopWait {
	return &StopWait{
		s: s, end: s.loop.Now() + patience, fewest: len(s.temporaries()),
		lowest: map[newCopy]int64{}, gainedAt: map[ident.Group]time.Duration{},
	}
}

// StopVerdict says whether the wait is over, and how many queues would be left behind if it were.
type StopVerdict struct {
	Over bool
	Left int
}

// Check must be called often, since it sees progress only then.
func (w *StopWait) Check() StopVerdict {
	s := w.s
	if s.cluster == nil || len(meta.Machines(s.cluster.Nodes, meta.Node.IsFirst)) == 1 {
		return StopVerdict{Over: true} // No other node has publishers.
	}
	held, now := s.temporaries(), s.loop.Now()
	if len(held) < w.fewest {
		w.fewest, w.end = len(held), max(w.end, now+nextQueueWait)
	}
	end, hasHope := w.end, s.TemporariesLeft() > 0
	for _, q := range held {
		if w.noteBytesLeft(q.Group) {
			w.gainedAt[q.Group] = now
		}
		if at, hasGained := w.gainedAt[q.Group]; hasGained {
			end = max(end, at+stallAfter)
		}
		// If it has somewhere to go, the other nodes may seem dead only because of a short cut.
		hasHope = hasHope || !slices.Contains(q.Desired, s.mesh.Self())
	}
	return StopVerdict{Over: !hasHope || now >= end, Left: len(held)}
}

// noteBytesLeft reports whether a new copy of a queue lacks fewer bytes than it ever did.
func (w *StopWait) noteBytesLeft(id ident.Group) (fell bool) {
	g := w.s.host.Replica(id)
	if !g.Leading() {
		return false
	}
	for _, m := range g.Config().Members {
		// The count is also 0 before the snapshot has arrived. Without room, it falls only because consumers take messages.
		h, c := g.Health(m.Replica), newCopy{id, m.Node}
		if lowest, known := w.lowest[c]; h.Bytes > 0 && !h.NoRoom && (!known || h.Bytes < lowest) {
			w.lowest[c], fell = h.Bytes, true
		}
	}
	return fell
}
