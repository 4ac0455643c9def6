package queuehost

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A seat that does not lead sends gateways on, and stays aboard. If it woke while its shelf has no leader, as after a
// blackout, it would need questions and an election of its own. The shelf's leader wakes it in the term that it has won for all.

// shelfPatience is how long gateways wait for a shelf to get a leader. Its seats then wake, in case only some other seat holds it up.
const shelfPatience = 5 * time.Second

// seatAskers are the gateways that have asked a shelf's copy for a leader, while it knew of none or named one that they doubt.
type seatAskers struct {
	byQueue map[ident.Group][]asker
	since   time.Duration // when the first asked while it knew of none
}

// sendOn answers a request for a seat of a shelf that does not lead. It reports false if the seat must wake for it after all.
func (s *Shelf) sendOn(gateway ident.Node, head protocol.Header, seat int, req *protocol.Request) bool {
	now, a, clientWaits := s.host.loop.Now(), &s.askers, req.Count > 0 || req.Waits
	isLeaderless := s.seats.Leader() == 0
	if isLeaderless {
		if a.since = cmp.Or(a.since, now); clientWaits && now-a.since >= shelfPatience {
			return false
		}
	}
	if isLeaderless || clientWaits && req.Doubt {
		if a.byQueue == nil {
			a.byQueue = map[ident.Group][]asker{}
		}
		others := slices.DeleteFunc(a.byQueue[head.Group], func(o asker) bool { return o.gateway == gateway })
		a.byQueue[head.Group] = append(others, asker{gateway, head.Epoch, now})
	}
	s.redirect(gateway, head.Group, head.Epoch, seat, req)
	s.seats.Hasten(clientWaits)
	if req.Doubt {
		s.seats.Poke()
	}
	return true
}

func (s *Shelf) redirect(gateway ident.Node, g ident.Group, epoch queue.Epoch, seat int, req *protocol.Request) {
	s.host.redirect(gateway, g, epoch, &protocol.Redirect{
		First: req.First, Count: req.Count, Term: s.seats.SeatTerm(seat), Leader: s.seats.Leader(), Members: s.voters(),
	})
}

// tellAskers names the leader, which may be this node.
func (s *Shelf) tellAskers() {
	byQueue := s.askers.byQueue
	if s.askers = (seatAskers{}); len(byQueue) == 0 {
		return
	}
	for seat, g := range s.seats.Aboard() {
		for _, a := range byQueue[g] {
			s.redirect(a.gateway, g, a.epoch, seat, &protocol.Request{})
		}
	}
}

// take returns those of a queue that wakes.
func (a *seatAskers) take(g ident.Group) []asker {
	askers := a.byQueue[g]
	delete(a.byQueue, g)
	return askers
}
