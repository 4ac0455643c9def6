package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A node that was away, or is back on an old disk, has other shelves than the rest of their members. Any of its messages could wake
// every seat, on all of them. This file says which messages are ignored instead, so that the node is offered the shelves that it lacks.
// To ignore a message is always safe, and each rule says why no wait comes of it.

// returnWindow is how long after its return a member may take to board the shelves that it lacks.
const returnWindow = 30 * time.Second

func (s *Shelf) hasJustReturned(f *remote) bool {
	return s.replica.host.mesh.Since(f.Node) < returnWindow
}

// mayLack reports whether a member has yet to tell the leader that it has the shelf, in its node's present run.
func (s *Shelf) mayLack(f *remote) bool {
	h := s.replica.host
	mayHaveForgotten := f.answered < h.loop.Now()-h.mesh.Since(f.Node) && f.match <= s.replica.applied
	return f.missing || f.match == 0 || mayHaveForgotten
}

// offersTo takes a member's word that it lacks the shelf, and reports whether this node leads and will offer it.
// An offer has all that is applied, so it makes good what an old disk has forgotten, and the leader need not stand again.
func (s *Shelf) offersTo(id ident.Replica) bool {
	r := s.replica
	f := r.members.remote(id)
	if r.lead == nil || f == nil || !s.mayLack(f) {
		return false
	}
	if !f.missing && f.match > 0 {
		f.missing, f.hasForgotten, f.offer = true, true, nil
		r.lead.setPace(f, Behind)
	}
	return true
}

// leavesToLeader reports whether a follower ignores a member's word that it lacks the shelf. The leader sees to that member, or has removed it.
func (s *Shelf) leavesToLeader(e envelope) bool {
	r := s.replica
	switch {
	case r.lead != nil || r.soft.Lead == uint64(e.from):
		return false
	case s.knowsRemoved(e.from):
		return true
	}
	return e.kind == kindMissing && (r.liveLeader() != 0 || s.electsWithout(r.members.remote(e.from)))
}

// electsWithout reports whether a shelf without a leader is about to get one, although a member that has just returned may lack it.
// That member may well have been the leader. If the first campaigns fail, others lack the shelf too.
func (s *Shelf) electsWithout(away *remote) bool {
	r := s.replica
	isOtherAndPresent := func(m member.Member) bool {
		f := r.members.remote(m.Replica)
		return f == nil || f != away && r.members.present(f)
	}
	isElecting := r.Status() == rejoin.Active && r.election.failures < askAgainAfter
	if away == nil || !isElecting || !s.hasJustReturned(away) {
		return false
	}
	mesh := r.host.mesh
	hasSeenItReturn := mesh.Since(away.Node) < mesh.Since(mesh.Self()) // Otherwise this node is the one with the outdated shelves.
	return hasSeenItReturn && r.Config().Majority(isOtherAndPresent)
}

// putsOff reports whether a message comes from the copy of a member that has just returned, and is about to be offered the shelf.
// That copy then boards, or else the answer to the offer wakes its seat. Meanwhile the shelf's leader serves the queue.
func (s *Shelf) putsOff(e envelope) bool {
	r := s.replica
	if r.dirty && r.leader == e.node {
		r.process() // The news of its restart may have come in this very frame.
	}
	f := r.members.remote(e.from)
	switch {
	case f == nil || r.leader == e.node || !s.hasJustReturned(f):
		return false
	case r.lead == nil && r.leader == 0:
		return e.kind == kindQuestion && s.electsWithout(f) // Anything else may come from a queue that goes on without this node.
	case r.lead == nil:
		r.Poke() // The leader answers if some seats have left.
		return true
	case f.rejoining:
		return false // It has asked for the shelf, so this seat has boarded there and woken again. It would after another offer too.
	case f.missing:
		r.out.makeOffer(f, offerTravel)
		return true
	case s.mayLack(f):
		r.Poke() // The answer to its heartbeat will show.
		return true
	}
	return false
}

// knowsRemoved goes by the other members' answers too, since a shelf on an old disk has missed whole moves.
func (s *Shelf) knowsRemoved(id ident.Replica) bool {
	return s.replica.Config().Removed(id) || s.replica.rejoin.newest.Removed(id)
}

// hearSeatless takes the answer of a member that has no such shelf, or has been removed.
func (s *Shelf) hearSeatless(e envelope, nonce uint64) {
	j, from := &s.replica.rejoin, member.Member{Replica: e.from, Node: e.node}
	if nonce != j.nonce || e.to != s.replica.replica || !j.Inquiring() {
		return
	}
	if !slices.Contains(s.seatless, from) {
		s.seatless = append(s.seatless, from)
	}
	s.reviewSeatless()
}

// reviewSeatless follows each answer. That of a removed member counts as if it held nothing, which is safe since its disk may go back at any time.
// Any other wakes the seats, once no answer is due that might show it to have been removed.
func (s *Shelf) reviewSeatless() {
	r, j := s.replica, &s.replica.rejoin
	members, fence := j.Questions()
	s.seatless = slices.DeleteFunc(s.seatless, func(m member.Member) bool {
		isRemoved := s.knowsRemoved(m.Replica)
		if isRemoved {
			j.Hear(m, rejoin.Blank(fence))
			r.Reconsider()
		}
		return isRemoved
	})
	isDue := func(m member.Member) bool {
		return j.Silent(m.Node) && r.inReach(m.Node) && !slices.ContainsFunc(s.seatless, func(o member.Member) bool { return o.Node == m.Node })
	}
	if len(s.seatless) > 0 && !slices.ContainsFunc(members, isDue) {
		s.Dissolve()
	}
}

// heldQuestion names one that a seat has put off. Its asker repeats it only after a long pause, so the seat answers it if it wakes after all.
type heldQuestion struct {
	seat int
	from ident.Node
}

func (s *Shelf) holdQuestion(i int, from ident.Node, msg []byte) {
	if s.held == nil {
		s.held = map[heldQuestion][]byte{}
	}
	s.held[heldQuestion{i, from}] = slices.Clone(msg)
}

// releaseQuestions follows the wake of some seats.
func (s *Shelf) releaseQuestions(seats seat.Set) {
	if len(s.held) == 0 {
		return
	}
	h := s.replica.host
	for i := range seats.All() {
		for _, f := range s.replica.members.remotes {
			if msg, isHeld := s.held[heldQuestion{i, f.Node}]; isHeld {
				delete(s.held, heldQuestion{i, f.Node})
				h.loop.Defer(func() { h.receive(f.Node, msg) })
			}
		}
	}
}

// dropQuestions follows a member's word that it has all the seats aboard. Its shelf asks for them now.
func (s *Shelf) dropQuestions(from ident.Node) {
	if maps.DeleteFunc(s.held, func(q heldQuestion, _ []byte) bool { return q.from == from }); len(s.held) == 0 {
		s.held = nil
	}
}
