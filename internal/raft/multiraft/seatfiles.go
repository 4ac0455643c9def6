package multiraft

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
)

// A seat may refer to cold blocks. Those stay in its own files, so that boarding and waking move no byte, and package fill
// fetches them for a new member as for any copy. Whether a seat is filling is one more thing that is defined as its shelf's:
//
//   - A shelf that is made of new copies is filling from the start, if any of them has blocks. No other shelf ever is.
//   - It stays so until the blocks of all its seats are synced, and a checkpoint says so. Until then a restart fetches all of them again.
//   - A seat that wakes meanwhile is filling, even if it has its own.
//
// So each seat goes by the rules of filling.go. Damage wakes a seat, and is then repaired like any other.

// These bound the cold blocks of a seat, and of a shelf. A deeper queue gains nothing, since its bytes cost far more than its steps.
const (
	seatBlockBytesMax  = 4 << 20
	shelfBlockBytesMax = 64 << 20
)

// hasSettledFiles reports whether a copy's cold blocks are all written and sound. They then say all there is to say of its files.
func hasSettledFiles(r *Replica) bool {
	if r.cold.IsEmpty() {
		return true
	}
	// A seat could not tell whether another member's blocks are from after a salvage.
	return r.cold.IsSettled() && r.Salvages() == 0
}

// SeatCold returns a seat's share of the cold files, or nil if it has no blocks.
func (s *Shelf) SeatCold(i int) *cold.Space {
	if filed := s.table.Filed(); !filed.Has(i) {
		return nil
	}
	return s.replica.host.opts.Cold.Space(cold.Name{Group: s.table.Group(i), Replica: s.replica.replica})
}

// hasSeat reports whether some cold files are a seat's. One without blocks may have boarded before its old ones were freed.
func (ss *Shelves) hasSeat(n cold.Name) bool {
	s, _ := ss.Seat(n.Group)
	return s != nil && s.replica.replica == n.Replica
}

// Unfilled yields the groups whose seats lack blocks.
func (s *Shelf) Unfilled() iter.Seq[ident.Group] {
	return func(yield func(ident.Group) bool) {
		for i := range s.unfilled.All() {
			if !yield(s.table.Group(i)) {
				return
			}
		}
	}
}

func (s *Shelf) withFiles(seats seat.Set) seat.Set { return seats.Minus(seats.Minus(s.table.Filed())) }

func (s *Shelf) blockBytesOf(seats seat.Set) (bytes int64) {
	for i := range s.withFiles(seats).All() {
		bytes += s.table.Seat(i).BlockBytes
	}
	return bytes
}

// manifestOf is that of a seat whose files are open.
func (s *Shelf) manifestOf(i int) cold.Manifest {
	if space := s.SeatCold(i); space != nil {
		m := space.Manifest()
		return cold.Manifest{Stored: m.Stored, Missing: m.Missing}
	}
	return cold.Manifest{}
}

// manifestAtStart has all of a seat's blocks as stored, or all as missing if its shelf is filling.
func manifestAtStart(st seat.Seat, isFilling bool) cold.Manifest {
	if isFilling {
		return cold.Manifest{Missing: cold.DecodeSet(st.Blocks)}
	}
	return cold.Manifest{Stored: cold.DecodeSet(st.Blocks)}
}

// openFiles takes over the cold files of the seats.
func (s *Shelf) openFiles() {
	r, filed := s.replica, s.withFiles(s.aboard)
	for i := range filed.All() {
		s.SeatCold(i).Open(seatOwner{r.host, s.table.Group(i)}, manifestAtStart(s.table.Seat(i), r.fill.spell != nil))
	}
	if r.fill.spell != nil {
		s.unfilled, s.unfilledBytes = filed, s.blockBytesOf(filed)
		r.holed()
	}
}

func (s *Shelf) eraseFiles(seats seat.Set) {
	for i := range s.withFiles(seats).All() {
		s.SeatCold(i).Erase()
	}
}

// awaitNoMore takes word that some seats have their blocks, or have left.
func (s *Shelf) awaitNoMore(seats seat.Set) {
	if seats = seats.Minus(seats.Minus(s.unfilled)); !seats.IsEmpty() {
		s.unfilled, s.unfilledBytes = s.unfilled.Minus(seats), s.unfilledBytes-s.blockBytesOf(seats)
		s.replica.touch()
	}
}

// seatOwner is a seat as its cold space sees it. A seat has no spills.
type seatOwner struct {
	host  *Host
	group ident.Group
}

func (seatOwner) Fetch([]uint64, int, func([][]byte, error)) { panic("a seat has a spill") }
func (seatOwner) IsHole(uint64) bool                         { return false }
func (seatOwner) HasHoles() bool                             { return false }
func (seatOwner) Spilled(int64)                              {}

func (o seatOwner) Holed() { o.host.loop.Defer(func() { o.host.Wake(o.group) }) }

// Filled also records the blocks in the seat's own stream, which counts as a copy if the shelf is ever lost.
func (o seatOwner) Filled(int64) {
	if s, i := o.host.shelves.Seat(o.group); s != nil && s.unfilled.Has(i) && s.SeatCold(i).MissingBytes() == 0 {
		s.storeSeat(i, nil)
		s.awaitNoMore(seat.Only(i))
	}
}
