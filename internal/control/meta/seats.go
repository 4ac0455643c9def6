package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// The report of a shelf means exactly one report for each seat that it names, and nothing about any other queue.
// So the metadata's leader need not know which queue is on which shelf, and a queue that has woken must speak for itself.

// Seat is what the report of a shelf says of one queue, beyond what it says of all.
type Seat struct {
	Group ident.Group
	// Term is added to the shelf's.
	Term uint64
	// Revision is one of the queue's record whose settings the seat has applied.
	Revision uint64
	// Bytes and Stats are as in Report. Only a leader need set them.
	Bytes int64
	Stats queue.Stats
}

// Seats is an encoded list of them. The zero value is empty.
type Seats struct {
	Encoded []byte
	last    ident.Group
}

// Add appends a seat. The order of IDs makes the shortest list, and the one that is quickest to take.
func (s *Seats) Add(seat *Seat) {
	var figures [192]byte
	s.AddListed(ListedSeat{seat.Group, seat.Term, seat.Revision, AppendFigures(figures[:0], seat.Bytes, &seat.Stats)})
}

// AddListed is Add for a seat whose figures are encoded already.
func (s *Seats) AddListed(seat ListedSeat) {
	b := wire.Uint(wire.Uint(wire.Int(s.Encoded, int64(seat.Group-s.last)), seat.Term), seat.Revision)
	s.Encoded, s.last = wire.Bytes(b, seat.Figures), seat.Group
}

// Grow makes room for about so many more seats.
func (s *Seats) Grow(seats int) { s.Encoded = slices.Grow(s.Encoded, 12*seats) }

// Len counts the seats.
func (s Seats) Len() (n int) {
	for range s.All {
		n++
	}
	return n
}

// ListedSeat is a Seat whose figures are still as AppendFigures gave them.
type ListedSeat struct {
	Group          ident.Group
	Term, Revision uint64
	Figures        []byte
}

// All yields the seats, as far as they are well formed.
func (s Seats) All(yield func(ListedSeat) bool) {
	var last ident.Group
	for in := wire.NewReader(s.Encoded); in.Len() > 0; {
		last += ident.Group(in.Int())
		seat := ListedSeat{last, in.Uint(), in.Uint(), in.Bytes()}
		if in.Err() != nil || !yield(seat) {
			return
		}
	}
}

// IsOfShelf reports whether the report has seats.
func (r *Report) IsOfShelf() bool { return len(r.Seats.Encoded) > 0 }

// OfSeat returns what the report of a shelf says of one of its seats.
func (r *Report) OfSeat(seat ListedSeat) Report {
	own := Report{
		Group: seat.Group, Replica: r.Replica, Revision: seat.Revision, Leading: r.Leading, Leaderless: r.Leaderless, Term: r.Term + seat.Term, Config: r.Config,
		Settled: r.Settled, Behind: r.Behind, Moving: r.Moving, Reason: r.Reason, ReasonNode: r.ReasonNode, Awaited: r.Awaited,
	}
	if own.Bytes, own.Stats = ReadFigures(seat.Figures); r.BytesLeft > 0 {
		own.BytesLeft = own.Bytes
	}
	return own
}

// AppendFigures encodes a queue's size and statistics. Those that are seldom set come last, and final zeros are left out.
func AppendFigures(b []byte, bytes int64, s *queue.Stats) []byte {
	e := &s.Extra
	figures := [...]int64{
		bytes, int64(s.Consumers), int64(s.Published), int64(s.Delivered), int64(e.Acks), int64(s.Ready), s.Bytes, s.OldestUnixMillis, int64(s.Unacked),
		int64(e.Redeliveries), int64(s.Dead), s.StrandedBytes, int64(e.RememberedIDs), int64(e.DroppedRepeats), int64(e.Paused), int64(e.Parked), int64(e.BlockedKeys),
	}
	end := len(figures)
	for end > 0 && figures[end-1] == 0 {
		end--
	}
	for _, n := range figures[:end] {
		b = wire.Int(b, n)
	}
	return b
}

// ReadFigures reverses AppendFigures.
func ReadFigures(b []byte) (bytes int64, s queue.Stats) {
	var f [17]int64
	in := wire.NewReader(b)
	for i := 0; i < len(f) && in.Len() > 0; i++ {
		f[i] = in.Int()
	}
	return f[0], queue.Stats{
		Consumers: int(f[1]), Published: uint64(f[2]), Delivered: uint64(f[3]), Ready: int(f[5]), Bytes: f[6], OldestUnixMillis: f[7], Unacked: int(f[8]),
		Dead: int(f[10]), StrandedBytes: f[11],
		Extra: queue.ExtraStats{
			Acks: uint64(f[4]), Redeliveries: uint64(f[9]), RememberedIDs: uint64(f[12]), DroppedRepeats: uint64(f[13]),
			Paused: uint64(f[14]), Parked: uint64(f[15]), BlockedKeys: uint64(f[16]),
		},
	}
}
