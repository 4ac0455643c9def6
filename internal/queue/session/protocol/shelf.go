package protocol

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A seat never changes, and a queue that has left one never returns to it. So for as long as the leader of a shelf says that
// a seat is aboard, the queue has every consumer that it had when it boarded, and has nothing to tell their sessions.

// ShelfPeriod is how often the leader of a shelf sends a Shelf to each gateway that has consumers or deliveries aboard.
const ShelfPeriod = 20 * time.Second

// Rest tells a session that its queue is aboard a shelf, which the sender leads in Term.
type Rest struct {
	Shelf      ident.Group
	Term, Seat uint64
	// Applied is the session's last command in that seat.
	Applied uint64
}

// Append encodes r.
func (r Rest) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, r.Shelf), r.Term), r.Seat), r.Applied)
}

// ReadRest decodes what Append wrote.
func ReadRest(r *wire.Reader) Rest { return Rest{ident.Group(r.Uint()), r.Uint(), r.Uint(), r.Uint()} }

// Shelf says that its sender leads a shelf in Term. Its Header names the shelf, and has no Epoch.
type Shelf struct {
	Term uint64
	// Members are the voters.
	Members []ident.Node
	Aboard  Seats
}

// Append encodes s.
func (s *Shelf) Append(b []byte) []byte {
	return wire.Bytes(appendList(wire.Uint(b, s.Term), s.Members), s.Aboard)
}

// ReadShelf decodes what Append wrote. Aboard is not copied.
func ReadShelf(r *wire.Reader) Shelf { return Shelf{r.Uint(), readList[ident.Node](r), r.Bytes()} }

// Seats is a set, with a bit for each.
type Seats []byte

// Has reports whether a seat is in the set.
func (s Seats) Has(seat uint64) bool { return seat/8 < uint64(len(s)) && s[seat/8]>>(seat%8)&1 != 0 }

// Add puts it there.
func (s *Seats) Add(seat int) {
	for len(*s) <= seat/8 {
		*s = append(*s, 0)
	}
	(*s)[seat/8] |= 1 << (seat % 8)
}
