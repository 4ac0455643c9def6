package meta

import "github.com/drover-mq/drover/internal/base/ident"

// RenewDeclarer replaces a queue's Declarer, if that is still Former. It needs version.Fourth.
type RenewDeclarer struct {
	Group            ident.Group
	Former, Declarer string
}

func (c RenewDeclarer) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	if old == nil || old.Declarer != c.Former {
		return Result{Queue: old}, nil
	}
	if len(c.Declarer) > len(c.Former) {
		if err := s.checkRoom(s.VHosts.vhosts[old.VHost], old.VHost); err != nil {
			return Result{}, err
		}
	}
	q := *old
	q.Declarer = c.Declarer
	return Result{Changed: true, Queue: s.putQueue(q)}, nil
}
