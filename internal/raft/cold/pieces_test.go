package cold

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesComeOutAsTheyWentIn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 50 {
		var want, got []Piece
		for range count {
			from := random.Uint64() >> (1 + random.IntN(63))
			want = append(want, Piece{random.Uint64() >> random.IntN(65), Extent{from, from + 1 + random.Uint64N(1<<24)}})
		}
		list := PiecesOf(want...)
		for i, p := range list.All {
			got = slices.Insert(got, i, p)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestASpillOfSmallMessagesTakesAFewBytesForEach(t *testing.T) {
	const messages = 8192
	var s Spill
	for i := range uint64(messages) {
		s.Add(Piece{1 + i/1000, Extent{i % 1000 * 20, i%1000*20 + 5}})
		s.Add(Piece{1 + i/1000, Extent{i%1000*20 + 5, i%1000*20 + 12}}) // This joins the one before.
	}
	if s.Pieces.count != messages || s.Blocks() != (Extent{0, 12 * messages}).Blocks() || cap(s.Pieces.packed) > 4*messages {
		t.Errorf("%d pieces fill %v, and take %d bytes", s.Pieces.count, s.Blocks(), cap(s.Pieces.packed))
	}
}

func TestASlicerFindsEachByteInAnyOrder(t *testing.T) {
	bytesOf := func(pieces ...Piece) (all []Piece) {
		for _, p := range pieces {
			for at := p.From; at < p.To; at++ {
				all = append(all, Piece{p.Entry, Extent{at, at + 1}})
			}
		}
		return all
	}
	const headBytes = 4
	random := rand.New(rand.NewPCG(3, 4))
	for count := range 40 {
		s, c := &Spill{Address: BlockBytes, Head: make([]byte, headBytes)}, new(slicer)
		var all []Piece
		for range count {
			from := random.Uint64N(20)
			p := Piece{random.Uint64N(3), Extent{from, from + 1 + random.Uint64N(5)}}
			s.Add(p)
			all = append(all, bytesOf(p)...)
		}
		index := func(offset int) int { return min(max(offset-headBytes, 0), len(all)) }
		for range 200 {
			from := random.IntN(len(all) + 10)
			to := from + random.IntN(12)
			got := bytesOf(c.within(s, Extent{BlockBytes + uint64(from), BlockBytes + uint64(to)})...)
			if want := all[index(from):index(to)]; !slices.Equal(got, want) {
				t.Fatalf("bytes %d to %d are %v, want %v", from, to, got, want)
			}
		}
	}
}

// Every second message of a page that has yet to be written moves to another line.
func BenchmarkASpillOfScatteredMessagesFromAPendingOne(b *testing.B) {
	var first, second Spill
	for i := range uint64(8192) {
		first.Add(Piece{1 + i/1000, Extent{i % 1000 * 40, i%1000*40 + 30}})
		if i%2 == 0 {
			second.Add(Piece{0, Extent{i * 30, i*30 + 30}})
		}
	}
	space := Space{pending: []*pendingSpill{{Spill: &first, blocks: first.Blocks()}}}
	for b.Loop() {
		if direct := space.bypassPending(&second); direct.Pieces.count != 4096 || direct.CopiesBlocks() {
			b.Fatalf("it has %d pieces, or some that are cold", direct.Pieces.count)
		}
	}
}

// The pieces that are unpacked stand in for time, since their number does not depend on the machine.
func TestASlicerUnpacksFewPiecesForEachExtentInAnyOrder(t *testing.T) {
	const pieces = 8192
	s, c := new(Spill), new(slicer)
	for i := range uint64(pieces) {
		s.Add(Piece{1, Extent{i * 40, i*40 + 30}})
	}
	c.within(s, Extent{30*pieces - 30, 30 * pieces})
	for i := range uint64(pieces) {
		from := 30 * []uint64{pieces - 1 - i, i}[i%2]
		c.seek(s, from)
		before := c.count
		if c.within(s, Extent{from, from + 30}); c.count-before > markStride {
			t.Fatalf("to find address %d took %d pieces", from, c.count-before)
		}
	}
}
