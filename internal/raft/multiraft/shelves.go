package multiraft

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// Up to wakeBurst seats of a shelf wake in one turn, which takes about a millisecond. The next follow after wakePace.
const (
	wakeBurst = 24
	wakePace  = 2 * time.Millisecond
)

// Shelves is the part of a Host that knows which copies are seats, and where.
//
// Invariant: a group has a seat or a Replica on a node, and never both.
type Shelves struct {
	host   *Host
	slots  []*Shelf // nil where free
	free   []uint32
	seats  map[ident.Group]seatRef
	placed map[ident.Group][]*Shelf // by seat.Tag.Placement
	closed map[ident.Group]erasure  // by shelf, for closedLasts
}

// erasure names the seats of a shelf whose copies have been erased here. The node can then answer for them as for any copy that is gone.
// Otherwise a member that was away, and has yet to hear of the removal, would take its answer to mean that all seats had woken.
type erasure struct {
	replica ident.Replica
	seats   seat.Set
}

// closedLasts outlasts a restart or a brief partition of another member.
const closedLasts = 2 * time.Minute

// seatRef is a slot times seat.Max, and a seat. It is no pointer, so the collector need not scan the index.
type seatRef uint32

// Shelves returns the host's.
func (h *Host) Shelves() *Shelves { return &h.shelves }

// Seat returns the shelf on which a group's copy is, or nil.
func (ss *Shelves) Seat(id ident.Group) (*Shelf, int) {
	if ref, isSeated := ss.seats[id]; isSeated {
		return ss.slots[ref/seat.Max], int(ref % seat.Max)
	}
	return nil, 0
}

// Get returns the shelf with an ID, or nil.
func (ss *Shelves) Get(id ident.Group) *Shelf {
	if r := ss.host.groups[id]; r != nil {
		return r.shelf
	}
	return nil
}

// All yields the shelves.
func (ss *Shelves) All() iter.Seq[*Shelf] {
	return func(yield func(*Shelf) bool) {
		for i := 0; i < len(ss.slots); i++ {
			if s := ss.slots[i]; s != nil && !yield(s) {
				return
			}
		}
	}
}

// Of returns the shelves of a placement group. The slice never changes.
func (ss *Shelves) Of(placement ident.Group) []*Shelf { return ss.placed[placement] }

// Len counts the shelves.
func (ss *Shelves) Len() int { return len(ss.slots) - len(ss.free) }

// Seats counts the copies that are aboard.
func (ss *Shelves) Seats() int { return len(ss.seats) }

func (ss *Shelves) add(s *Shelf) {
	if last := len(ss.free) - 1; last >= 0 {
		s.slot, ss.free = ss.free[last], ss.free[:last]
	} else {
		s.slot, ss.slots = uint32(len(ss.slots)), append(ss.slots, nil)
	}
	ss.slots[s.slot] = s
	placement := s.Tag().Placement
	ss.placed[placement] = append(slices.Clip(ss.placed[placement]), s)
	for i, id := range s.Aboard() {
		ss.seats[id] = seatRef(s.slot*seat.Max + uint32(i))
	}
	s.keeper = ss.host.opts.NewKeeper(s)
}

// forgetSeats leaves alone those that have passed to another shelf.
func (ss *Shelves) forgetSeats(s *Shelf, seats seat.Set) {
	for i := range seats.All() {
		if id := s.table.Group(i); ss.seats[id] == seatRef(s.slot*seat.Max+uint32(i)) {
			delete(ss.seats, id)
		}
	}
}

// erase deletes the copies that a shelf still has, and then its stream.
func (ss *Shelves) erase(s *Shelf) {
	if !s.aboard.IsEmpty() {
		s.eraseSeats(s.aboard)
	}
	if id := s.replica.id; !s.erased.IsEmpty() {
		ss.closed[id] = erasure{s.replica.replica, s.erased}
		ss.host.loop.After(closedLasts, func() { delete(ss.closed, id) })
	}
	s.replica.stream.Forget()
	ss.slots[s.slot], ss.free = nil, append(ss.free, s.slot)
	placement := s.Tag().Placement
	ss.placed[placement] = slices.DeleteFunc(slices.Clone(ss.placed[placement]), func(o *Shelf) bool { return o == s })
	if len(ss.placed[placement]) == 0 {
		delete(ss.placed, placement)
	}
}

// open takes the seats that the log has for a shelf, when the node starts. One whose bodies are not as it left them is given up.
func (ss *Shelves) open(s *Shelf) {
	h, seats := ss.host, storedSet(s.replica.stream, s.table)
	var lost seat.Set
	for i := range s.withBodies(seats).All() {
		if stream := h.log.Stream(s.table.Group(i)); stream == nil {
			h.Distrust(s.table.Group(i))
			lost.Add(i)
		} else if stream.HasHoles() {
			h.loop.Defer(func() { h.opts.OnHoles(stream.Group()) })
		}
	}
	if s.take(seats.Minus(lost)); !lost.IsEmpty() {
		s.store()
		h.loop.Defer(s.closeIfEmpty)
	}
}

// dropUnreadable gives up the seats of a shelf whose checkpoint cannot be read. Those with bodies are older copies from the next start on.
func (ss *Shelves) dropUnreadable(stream *wal.Stream, cause error) {
	h := ss.host
	groups, withStreams := stream.Seats()
	h.log.Atomically(len(groups)*wal.SeatBytes, func() {
		ids := make([]ident.Group, len(groups))
		for i, g := range groups {
			ids[i] = ident.Group(g)
		}
		h.evidence.disk.AddToAll(ids, trust.Doubt{Level: trust.Old})
		stream.SetSeats(nil, nil)
	})
	for _, g := range withStreams {
		if bodies := h.log.Stream(ident.Group(g)); bodies != nil {
			h.dropUnreadable(bodies, cause)
		}
	}
}

// named returns the seats that a message from this node is for. A node without the shelf names only those that it knows to be gone.
func (ss *Shelves) named(e envelope) seat.Set {
	if s := ss.Get(e.group); s != nil && s.replica.replica == e.from {
		return s.aboard
	}
	if e.kind == kindGone && ss.hasErased(e.group, e.from) {
		return ss.closed[e.group].seats
	}
	return seat.Set{}
}

// lacking returns the seats for which a node without the shelf may answer a question: those of which it has no copy, and never had
// the one that is asked for. It would give each of them that blank answer. So a move's target does not wake all seats in a blackout.
func (ss *Shelves) lacking(e envelope, groups []uint64) (seats seat.Set) {
	for i, g := range groups {
		if id := ident.Group(g); !ss.host.Has(id) && !ss.host.isGone(id, e.to) {
			seats.Add(i)
		}
	}
	return seats
}

func (ss *Shelves) hasErased(shelf ident.Group, replica ident.Replica) bool {
	closed, isKnown := ss.closed[shelf]
	return isKnown && closed.replica == replica
}

// admit takes a message of a shelf, and first wakes the seats that it does not name. To them it is lost.
// It reports whether the shelf may act on the message now. If many must wake, the message comes again later.
func (ss *Shelves) admit(e envelope, named seat.Set, rest wire.Reader, msg []byte) bool {
	h, s := ss.host, ss.Get(e.group)
	if member.Era(e.term) > 0 {
		return false
	}
	if s == nil {
		return true
	}
	r := s.replica
	if s.turnAway(e) {
		return false
	}
	if e.kind == kindMissing && s.offersTo(e.from) {
		return true // It promises nothing.
	}
	if (e.kind == kindMissing || e.kind == kindGone) && s.leavesToLeader(e) {
		return false
	}
	if e.kind == kindPoke && !named.Minus(s.aboard).IsEmpty() {
		r.wakeLeader() // The round tells the sender which seats have left.
	}
	leaving := s.aboard.Minus(named)
	if e.kind == kindAnswer && !leaving.IsEmpty() && (named.IsEmpty() || s.knowsRemoved(e.from)) {
		s.hearSeatless(e, rest.Fixed())
		return false
	}
	if leaving.Len() <= wakeBurst {
		s.wake(leaving)
		s.dropQuestions(e.node)
		return true
	}
	s.wake(leaving.First(wakeBurst))
	again := slices.Clone(msg)
	h.loop.After(loop.Yielding(h.loop, wakePace), func() { h.receive(e.node, again) })
	return false
}

// turnAway answers a member that has been removed, and reports whether the message needs nothing more.
// It may be for the shelf or for one seat, and wakes none.
func (s *Shelf) turnAway(e envelope) bool {
	r := s.replica
	if !r.Config().Removed(e.from) || e.kind == kindAnswer || e.to != r.replica || member.Era(e.term) > 0 {
		return false
	}
	if e.kind == kindRaft || e.kind == kindPoke || e.kind == kindQuestion {
		r.out.tellRemoved(e.reply(kindRemoved, e.term))
	}
	return true
}

// admitForSeat takes a message of a group whose copy may be a seat, and wakes that if it is to act on the message.
// It reports whether anything is left to do. rest is what follows the envelope.
func (ss *Shelves) admitForSeat(e envelope, rest wire.Reader, msg []byte) bool {
	s, i := ss.Seat(e.group)
	switch {
	case e.kind == kindRemoved:
		return true
	case s == nil:
		ss.host.summon(e.group)
		return true
	case s.turnAway(e), e.kind == kindNotice, e.kind == kindRaft && e.term <= s.SeatTerm(i) && isAcknowledgement(rest):
		return false // Those two were on their way when the copy boarded, or tell it nothing that a later message would not.
	case (e.term <= s.SeatTerm(i) || e.kind == kindRaft && isPreVote(rest)) && s.putsOff(e):
		if e.kind == kindQuestion {
			s.holdQuestion(i, e.node, msg)
		}
		return false
	}
	s.WakeSeat(i)
	return true
}

func isPreVote(in wire.Reader) bool { return raftpb.MessageType(in.Byte()) == raftpb.MsgPreVote }

func isAcknowledgement(in wire.Reader) bool {
	t, flags := raftpb.MessageType(in.Byte()), in.Byte()
	return (t == raftpb.MsgAppResp || t == raftpb.MsgHeartbeatResp) && flags&flagReject == 0
}

// eraseSeat deletes a group's copy if it is a seat, given committed proof that it is gone. reached is a term or a version
// that the group has had. A copy that may have to be set aside wakes instead, and takes the ordinary way.
func (ss *Shelves) eraseSeat(id ident.Group, reached uint64) {
	switch s, i := ss.Seat(id); {
	case s == nil:
	case s.mayHoldLastCopies(reached):
		s.WakeSeat(i)
	default:
		s.eraseSeats(seat.Only(i))
		s.replica.changed()
		s.closeIfEmpty()
	}
}

func (s *Shelf) mayHoldLastCopies(reached uint64) bool {
	return member.Era(reached) > 0 || s.replica.stopped() || s.replica.history.mayBeOfOther()
}

// EraseIfRemoved is Host.EraseIfRemoved for several groups, which were seats of one shelf.
func (ss *Shelves) EraseIfRemoved(shelf ident.Group, groups []ident.Group, c member.Config) {
	s := ss.Get(shelf)
	if s != nil && s.replica.isRemovedBy(c) && !s.mayHoldLastCopies(c.Version) {
		var seats seat.Set
		for _, id := range groups {
			if i, found := s.table.Find(id); found && s.aboard.Has(i) {
				seats.Add(i)
			}
		}
		s.eraseSeats(seats)
		s.replica.changed()
		s.closeIfEmpty()
	}
	for _, id := range groups {
		ss.host.EraseIfRemoved(id, c)
	}
}
