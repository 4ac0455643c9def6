package meta

import (
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
)

// SetUnattended copies into a queue's record what its leader has reported: see Queue.Unattended. It needs version.Fourth.
type SetUnattended struct {
	Group      ident.Group
	Unattended bool
}

func (c SetUnattended) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	if old == nil || old.Unattended == c.Unattended || s.VHosts.vhosts[old.VHost] == nil {
		return Result{}, nil
	}
	q, v := *old, s.VHosts.vhosts[old.VHost]
	q.Unattended = c.Unattended
	s.putQueue(q)
	for _, source := range sortedKeys(v.inbound.sourcesOf(destination{name: q.Name})) {
		s.VHosts.noteAttendance(v.exchanges[source])
	}
	return Result{Changed: true}, nil
}

// mindsAttendance reports whether a queue can take a message from x that would otherwise go elsewhere.
func (x *exchange) mindsAttendance() bool {
	return x.HasAlternate || routing.ChoosesOne(x.declaration().RoutingType())
}

// noteAttendance has the holders of x fetch its unattended queues again.
func (t *VHostTable) noteAttendance(x *exchange) {
	if x.mindsAttendance() {
		t.rerouted(x, nil, false)
	}
}

// UnattendedBehind returns the unattended queues that are bound to an exchange, if its routing depends on that.
func (s *State) UnattendedBehind(name Name) (groups []ident.Group) {
	x := s.VHosts.exchange(name)
	if x == nil || s.VHosts.vhosts[name.VHost].unattended == 0 || !x.mindsAttendance() {
		return nil
	}
	for b := range x.bindings.allStored {
		if s.Queues.isUnattended(b.group) {
			groups = append(groups, b.group)
		}
	}
	return groups
}

func (t *QueueTable) isUnattended(g ident.Group) bool {
	q := t.Like(g)
	return q != nil && q.Unattended
}
