package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
)

// To the steward a shelf is a group like any other, and a seat is none. This file gives a shelf its record, and reports for its seats.
//
// Invariant: a shelf has a record only while that is, as far as this node knows, the record of each of its seats. Its moves and
// its rejoining rest on that. So a seat wakes when its own record changes, and a shelf waits while one of those is unknown.

const (
	// misfitsPerTurn seats of a shelf wake in one turn because their records have changed.
	misfitsPerTurn = 24
	// unknownAfter is how long a shelf waits for its placement group's members, before it asks for the unknown ones singly.
	unknownAfter = time.Second
	// membersAfter is how long one that has just started waits for those at all. After a blackout every node does, and reports would only make them later.
	membersAfter = 5 * time.Second
	// outrunAfter is how long a leader waits for a record that is as new as its seat. The metadata may have lost that one.
	outrunAfter = 5 * time.Second
)

// figures are what the steward keeps in a seat.
type figures struct {
	// revision is that of the record when the queue boarded, and since is that of its settings.
	revision, since uint64
	reported        []byte // as meta.AppendFigures gives them
}

func appendFigures(b []byte, q *meta.Queue, bytes int64, stats *queue.Stats) []byte {
	return meta.AppendFigures(wire.Uint(wire.Uint(b, q.Revision), q.SettingsSince.Latest()), bytes, stats)
}

func figuresOf(shelf *multiraft.Shelf, i int) figures { return readFigures(shelf.SeatFigures(i)) }

func readFigures(encoded []byte) figures {
	in := wire.NewReader(encoded)
	return figures{in.Uint(), in.Uint(), in.Take(in.Len())}
}

func tagOf(q *meta.Queue) seat.Tag {
	return seat.Tag{Placement: q.Shared.Group, GenerationOffset: q.Generation - q.Shared.Generation}
}

// needsNoMachine reports whether a record asks nothing of its queue, apart from its settings.
func needsNoMachine(q *meta.Queue) bool {
	return q.IsGrouped() && !q.Closed && !q.Unattended && q.Recovery == meta.Recovery{}
}

// fit says how a seat agrees with the record that this node has of its queue.
type fit uint8

const (
	fits    fit = iota
	unknown     // the node has no record
	outrun      // the record is older than the seat
	misfits     // the queue must wake
)

func fitOf(shelf *multiraft.Shelf, i int, q *meta.Queue) fit {
	switch f := figuresOf(shelf, i); {
	case q == nil:
		return unknown
	case q.Revision < f.revision:
		return outrun
	case needsNoMachine(q) && tagOf(q) == shelf.Tag() && q.SettingsSince.Latest() == f.since && member.Era(q.Revision) == member.Era(f.revision):
		return fits
	}
	return misfits
}

// IsAboard implements feed.Local.
func (s *Steward) IsAboard(id ident.Group) bool {
	shelf, _ := s.shelves.Seat(id)
	return shelf != nil
}

// AppendAboard implements feed.Local.
func (s *Steward) AppendAboard(to []ident.Group, placement ident.Group) []ident.Group {
	for _, shelf := range s.shelves.Of(placement) {
		for _, id := range shelf.Aboard() {
			to = append(to, id)
		}
	}
	return to
}

// Wants implements feed.Local. A copy that comes or wakes later asks for its record then.
func (s *Steward) Wants(id ident.Group, like *meta.Queue) bool {
	if s.IsAboard(id) {
		return false
	}
	if w := s.groups[id]; w != nil {
		return !s.deferrals.putsOff(w, like)
	}
	return s.host.Replica(id) != nil || slices.Contains(like.InitialMembers, s.mesh.Self()) && !s.host.HasErased(id)
}

// GroupPlaced implements feed.Local.
func (s *Steward) GroupPlaced(q *meta.Queue) {
	if q.Settled != q.Generation && s.onMove != nil {
		s.onMove()
	}
	for _, shelf := range s.shelves.Of(q.Group) {
		w := s.group(shelf.GroupID())
		w.hasCheckedSeats = false
		s.agenda.touch(w)
	}
}

// SeatsRemoved implements feed.Local.
func (s *Steward) SeatsRemoved(shelf ident.Group, seats []ident.Group, c member.Config) {
	s.shelves.EraseIfRemoved(shelf, seats, c)
	for _, id := range seats {
		s.host.SetAsideIfDisowned(id, c)
	}
}

// keepsSeat takes the record of a queue that may have a seat, and wakes that unless it can stay. It reports whether it does.
func (s *Steward) keepsSeat(q *meta.Queue) bool {
	shelf, i := s.shelves.Seat(q.Group)
	if shelf == nil {
		return false
	}
	if fitOf(shelf, i, q) == misfits {
		shelf.WakeSeat(i)
		return false
	}
	if w := s.groups[shelf.GroupID()]; w != nil && !w.hasCheckedSeats {
		s.agenda.trouble(w)
	}
	return true
}

// checkSeats gives a shelf its record, once those of all its seats agree with it.
func (s *Steward) checkSeats(w *group, shelf *multiraft.Shelf) {
	now := s.loop.Now()
	if w.uncheckedSince == 0 {
		w.uncheckedSince = now
	}
	waited, hasMembers := now-w.uncheckedSince, s.feed.Placement(shelf.Tag().Placement) != nil
	hasHadRecord := w.changedAt != 0
	if w.awaitsMembers = !hasMembers && !hasHadRecord && waited < membersAfter; w.awaitsMembers {
		s.agenda.trouble(w)
		return
	}
	var leaving []int
	fitting, pilot := 0, ident.Group(0)
	for i, id := range shelf.Aboard() {
		switch fit := fitOf(shelf, i, s.feed.Like(id)); {
		case fit == fits:
			fitting, pilot = fitting+1, id
		case fit == misfits, fit == outrun && shelf.Leading() && waited >= outrunAfter:
			leaving = append(leaving, i)
		case hasMembers && waited >= unknownAfter && now-w.askedForSeatsAt >= unknownAfter:
			s.feed.Changed(id)
		}
	}
	if waited >= unknownAfter && now-w.askedForSeatsAt >= unknownAfter {
		w.askedForSeatsAt = now
	}
	for _, i := range leaving[:min(len(leaving), misfitsPerTurn)] {
		shelf.WakeSeat(i)
	}
	switch {
	case fitting == 0 || fitting < shelf.Len():
		if w.record = nil; len(leaving) > misfitsPerTurn {
			s.agenda.awaitTurn(w)
		}
		s.agenda.trouble(w)
	default:
		w.hasCheckedSeats, w.uncheckedSince = true, 0
		record := *s.feed.Like(pilot)
		record.Group, record.Name, record.InitialMembers, record.SettingsSince = w.id, "", nil, queue.Since{}
		s.takeRecord(w, &record)
		shelf.Replica().Reconsider()
	}
}

// Woken follows a seat's becoming a copy again.
func (s *Steward) Woken(id ident.Group) {
	w := s.group(id)
	w.reported = summary{sent: true} // A follower has nothing to add to what its shelf has said.
	s.pullRecord(w)
}

// pullRecord gives a copy the record that the feed has for it, if any.
func (s *Steward) pullRecord(w *group) {
	if q := s.feed.Record(w.id); q != nil {
		s.Placed(q)
	}
}

// SeatChanged follows the arrival or the erasure of a seat.
func (s *Steward) SeatChanged(shelf, id ident.Group) {
	if w := s.groups[id]; w != nil {
		s.agenda.touch(w)
	}
	if s.IsAboard(id) {
		delete(s.Nursery.waiting, id)
		return
	}
	// The cluster has not converged until it hears that the copies are gone. They go in a report of their own, under a new name.
	if s.erased.shelf != shelf {
		s.erased.shelf, s.erased.name = shelf, ident.FirstShelf|ident.Group(s.loop.Rand().Uint64())
	}
	if s.erased.seats[s.erased.name] == nil {
		s.feed.Changed(s.erased.name)
		name := s.erased.name
		s.loop.After(erasedLasts, func() { delete(s.erased.seats, name) })
	}
	s.erased.seats[s.erased.name] = append(s.erased.seats[s.erased.name], id)
}

// erasedLasts is far longer than a report takes to be sent. Without a subscription none is, and the next begins with all groups.
const erasedLasts = 10 * time.Second

// erasedSeats are those that have yet to be reported.
type erasedSeats struct {
	seats       map[ident.Group][]ident.Group // by the name of their report
	shelf, name ident.Group                   // of the latest
}

// reportErased returns the report that SeatChanged has asked for.
func (s *Steward) reportErased(name ident.Group) (r meta.Report, exists bool) {
	for _, id := range s.erased.seats[name] {
		if !s.host.Has(id) {
			r.Seats.Add(&meta.Seat{Group: id})
		}
	}
	delete(s.erased.seats, name)
	if name == s.erased.name {
		s.erased.shelf = 0
	}
	return r, r.IsOfShelf()
}

// reportShelf describes a shelf and its seats.
func (s *Steward) reportShelf(w *group, shelf *multiraft.Shelf) meta.Report {
	r := s.report(w, shelf.Replica())
	r.Seats.Grow(shelf.Len())
	s.stats.ReportedSeats += uint64(shelf.Len())
	for i, id := range shelf.Aboard() {
		f := figuresOf(shelf, i)
		if !r.Leading {
			f.reported = nil
		}
		r.Seats.AddListed(meta.ListedSeat{Group: id, Term: shelf.SeatTerm(i) - shelf.Term(), Revision: f.revision, Figures: f.reported})
	}
	return r
}

// reportSeat describes one seat as its copy would describe itself.
func (s *Steward) reportSeat(id ident.Group, shelf *multiraft.Shelf, i int) meta.Report {
	whole, f := s.report(s.group(shelf.GroupID()), shelf.Replica()), figuresOf(shelf, i)
	r := whole.OfSeat(meta.ListedSeat{Group: id, Term: shelf.SeatTerm(i) - shelf.Term(), Revision: f.revision, Figures: f.reported})
	if fitOf(shelf, i, s.feed.Like(id)) != fits {
		r.Revision = 0 // That asks for the record.
	}
	return r
}

// describeSeat is Describe for a seat.
func describeSeat(id ident.Group, shelf *multiraft.Shelf, i int) Copy {
	g := shelf.Replica()
	bytes, _ := meta.ReadFigures(figuresOf(shelf, i).reported)
	return Describe(multiraft.Stored{Group: id, Replica: g.ID(), Label: shelf.SeatLabel(i), Config: g.Config(), Commit: shelf.SeatIndex(i, g.Applied())}, bytes)
}
