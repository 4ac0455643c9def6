package session

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A session rests while its queue is aboard a shelf. It has no timer, no leader and no part in the mesh's news, so it does
// nothing when the shelf moves or changes its leader. Three things end that:
//
//   - Its clients give it a command, which goes to the shelf's last known leader.
//   - The queue wakes, and its leader greets the session.
//   - The shelf's leader says that the seat has left, or no leader has spoken for that shelf for idleAfter. The session then
//     checks on its queue as any other does. So it finds out about a greeting that was lost, a fence or a deletion.
//
// A check wakes no queue: a shelf answers it with another protocol.Rest.

// checkSpread is the time over which the sessions of silent shelves check, since all shelves may be silent at once.
const checkSpread = 10 * time.Second

// A shelf is what a gateway knows of one on which some of its sessions rest.
type shelf struct {
	client  *Client
	id      ident.Group
	leader  ident.Node // is watched
	term    uint64
	members []ident.Node
	heardAt time.Duration
	timer   *loop.Timer
	// aboard is what the leader last said. It is nil if a session has come since.
	aboard   protocol.Seats
	sessions []*session
}

// A seat is a session's place on a shelf. The zero value is that of a session which is awake.
type seat struct {
	shelf *shelf
	// number is the queue's on that shelf, and index the session's among shelf.sessions.
	number, index uint32
}

func (s *session) isResting() bool { return s.seat.shelf != nil }

// mayRest reports whether the session waits for nothing but deliveries.
func (s *session) mayRest() bool {
	for c := range s.consumers.All {
		if c.get != nil {
			return false
		}
	}
	hasWork := s.pending.len+s.settlements.count > 0 || s.hold != nil || s.checkingEnd || s.rare != nil && len(s.rare.peeks)+len(s.rare.passing) > 0
	return !hasWork && !s.receiving.Waiting()
}

// rest takes a leader's word that the queue is aboard. If the session is not as the seat has it, it will ask.
func (s *session) rest(from ident.Node, r protocol.Rest) {
	if r.Applied != s.applied || !s.mayRest() {
		return
	}
	c := s.client
	s.leaveShelf()
	on := c.shelves[r.Shelf]
	if on == nil {
		on = &shelf{client: c, id: r.Shelf, members: s.members}
		on.timer = c.loop.After(idleAfter, on.tick)
		c.shelves[r.Shelf] = on
	}
	on.follow(from, r.Term)
	s.seat = seat{on, uint32(r.Seat), uint32(len(on.sessions))}
	on.sessions, on.aboard = append(on.sessions, s), nil
	c.awake.Remove(s)
	s.watch(0)
	s.timer.Stop()
	s.search, s.owed = search{term: s.term}, owed{}
	s.timer = nil
	s.tidy()
	for consumer := range s.consumers.All {
		if len(consumer.unsettled) == 0 {
			consumer.unsettled = nil
		}
	}
}

// rouse ends a rest. The session takes the shelf's leader for its queue's.
func (s *session) rouse() {
	on, c := s.seat.shelf, s.client
	if on == nil {
		return
	}
	s.members, s.usedAt = on.members, c.loop.Now()
	s.watch(on.leader)
	s.found = c.mesh.Alive(on.leader)
	s.doubt = !s.found
	s.leaveShelf()
	c.awake.Add(s)
	s.wakeBy(s.usedAt + idleAfter)
	s.flushSoon()
}

func (s *session) leaveShelf() {
	on := s.seat.shelf
	if on == nil {
		return
	}
	last := len(on.sessions) - 1
	moved := on.sessions[last]
	on.sessions[s.seat.index], moved.seat.index = moved, s.seat.index
	on.sessions[last], on.sessions, s.seat = nil, on.sessions[:last], seat{}
	if last == 0 {
		on.timer.Stop()
		s.client.swapLeader(on.leader, 0)
		delete(s.client.shelves, on.id)
	}
}

// checkWithin has a session that rests check on its queue at some random time.
func (s *session) checkWithin(spread time.Duration) {
	l := s.client.loop
	s.rouse()
	s.usedAt = l.Now() + time.Duration(l.Rand().Int64N(int64(spread))) - idleAfter
	s.wakeBy(s.usedAt + idleAfter)
}

// follow reports whether a node's word is that of the newest leader.
func (on *shelf) follow(from ident.Node, term uint64) bool {
	if term < on.term {
		return false
	}
	if from != on.leader {
		on.client.swapLeader(on.leader, from)
	}
	on.leader, on.term, on.heardAt = from, term, on.client.loop.Now()
	return true
}

func (on *shelf) hear(from ident.Node, news *protocol.Shelf) {
	isCurrent := on.follow(from, news.Term)
	if !isCurrent {
		return
	}
	on.members = news.Members
	if on.aboard != nil && slices.Equal(on.aboard, news.Aboard) {
		return
	}
	on.aboard = append(on.aboard[:0], news.Aboard...)
	for _, s := range slices.Backward(on.sessions) {
		if !news.Aboard.Has(uint64(s.seat.number)) {
			s.checkWithin(retryAfter) // Its greeting may be on its way.
		}
	}
}

func (on *shelf) tick() {
	l := on.client.loop
	if left := on.heardAt + idleAfter - l.Now(); left > 0 {
		on.timer = l.After(left, on.tick)
		return
	}
	// One session at a time keeps the turn short, even if every shelf has fallen silent.
	on.timer = l.After(time.Duration(l.Rand().Int64N(int64(2*checkSpread)))/time.Duration(len(on.sessions)), on.tick)
	on.sessions[len(on.sessions)-1].checkWithin(retryAfter)
}
