package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// Abandon is for the versions before version.Fifth. It says that an exclusive queue's connection has closed, and that the queue will end by itself once its dead
// letters have left. It loses its bindings, and the next exclusive declaration of its name takes it over.
// It does nothing if the queue is gone, or has another owner.
type Abandon struct {
	Group ident.Group
	Owner Owner
	// Late is as in DeleteQueue.
	Late bool `cbor:",omitempty"`
}

func (c Abandon) apply(s *State) (Result, *Error) {
	old := s.Queues.records.Get(c.Group)
	if old == nil || !old.Exclusive() || old.Owner != c.Owner || old.HasEnded() {
		return Result{}, nil
	}
	if s.Upgrade.Active >= version.Fifth {
		return Result{Changed: s.closeRecord(*old, c.Late || s.Nodes.endsLate(old))}, nil
	}
	q := *old
	q.Abandoned = true
	s.unbindAll(s.VHosts.vhosts[q.VHost], destination{name: q.Name}, c.Late || s.Nodes.endsLate(old))
	s.putQueue(q)
	return Result{Changed: true}, nil
}

// MayTakeOver reports whether a declaration can have an abandoned queue in place of a new one. A queue cannot change its order.
func (s *State) MayTakeOver(c DeclareQueue, q *Queue) bool {
	return q != nil && q.Abandoned && c.Declaration().Exclusive && c.Declaration().Order() == q.Settings.Order
}

// takeOver gives an abandoned queue a new owner and declaration. The result says that
// the queue was found, since it may have ended already, and only the queue knows that.
func (s *State) takeOver(v *vhost, c DeclareQueue, q Queue) (Result, *Error) {
	if err := c.Declaration().Check(s.Upgrade.Active); err != nil {
		return Result{}, invalid(err)
	}
	if err := s.VHosts.checkMatch(c.VHost, c.Match, c.Digest); err != nil {
		return Result{}, err
	}
	if err := s.checkNewQueue(v, c); err != nil {
		return Result{}, err
	}
	q.Owner, q.Abandoned, q.Durable, q.AutoDelete, q.Args = c.Owner, false, c.Durable, c.AutoDelete, c.Args
	q.Declarer = c.Declarer
	q.IsSpared = s.newRecord(c).IsSpared
	q.takeUp(s.Resolve(c))
	// An exclusive queue belongs on its owner's node, so that it fails only together with its connection.
	if home := []ident.Node{c.Owner.Node}; slices.Equal(c.InitialMembers, home) && !slices.Equal(q.Desired, home) && s.Nodes.canTake(home, nil) {
		q.place(home)
	}
	s.noteNewName(v, c.VHost, c.Name)
	return Result{Queue: s.putQueue(q)}, nil
}

// closeAbandoned follows the raise to version.Fifth.
func (s *State) closeAbandoned() {
	for _, q := range s.Queues.Records() {
		if q.Abandoned {
			s.closeRecord(*q, true)
		}
	}
}
