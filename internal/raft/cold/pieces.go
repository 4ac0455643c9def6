package cold

import (
	"encoding/binary"
	"sort"
)

// Piece is some bytes of a log entry or, if Entry is zero, of one earlier Spill.
type Piece struct {
	Entry uint64
	Extent
}

// Pieces is a list that takes about three bytes for each piece. A node has one piece
// for every message whose spill has yet to be written, which can be millions.
type Pieces struct {
	// packed has all but last, each as its difference from the one before. packedLast is the final one there.
	packed           []byte
	packedLast, last Piece
	count            int
	bytes            uint64
}

// PiecesOf returns the list of these pieces.
func PiecesOf(pieces ...Piece) (list Pieces) {
	for _, p := range pieces {
		list.push(p)
	}
	return list
}

func (l *Pieces) push(p Piece) {
	if l.count > 0 {
		l.packed = binary.AppendVarint(l.packed, int64(l.last.Entry-l.packedLast.Entry))
		l.packed = binary.AppendVarint(l.packed, int64(l.last.From-l.packedLast.To))
		l.packed = binary.AppendUvarint(l.packed, l.last.Len())
		l.packedLast = l.last
	}
	l.last, l.count, l.bytes = p, l.count+1, l.bytes+p.Len()
}

// All yields each piece with its index.
func (l *Pieces) All(yield func(int, Piece) bool) {
	var r pieceReader
	for r.next(l) && yield(r.count-1, r.piece) {
	}
}

// pieceReader has unpacked so many pieces and bytes of a list. piece is the latest.
type pieceReader struct {
	count, bytes int
	piece        Piece
}

func (r *pieceReader) next(l *Pieces) bool {
	if r.count == l.count {
		return false
	}
	if r.count++; r.count == l.count {
		r.piece = l.last
		return true
	}
	rest := l.packed[r.bytes:]
	entry, a := binary.Varint(rest)
	gap, b := binary.Varint(rest[a:])
	length, c := binary.Uvarint(rest[a+b:])
	from := r.piece.To + uint64(gap)
	r.piece, r.bytes = Piece{r.piece.Entry + uint64(entry), Extent{from, from + length}}, r.bytes+a+b+c
	return true
}

// A slicer finds the pieces for some of one spill's addresses. It goes on where it stopped, so ascending extents take one pass in all.
type slicer struct {
	slicerPosition
	// marks has its position at every markStride-th piece, once it has had to go back. They take about as much memory as the packed pieces.
	marks []slicerPosition
}

type slicerPosition struct {
	pieceReader
	at uint64 // the address of piece
}

const markStride = 16

// seek moves to a piece that starts at or before an address, or else to the start.
func (c *slicer) seek(s *Spill, address uint64) {
	start := slicerPosition{at: s.Address + uint64(len(s.Head))}
	switch {
	case c.marks != nil:
	case c.count == 0:
		c.slicerPosition = start
	case address < c.at:
		c.marks = start.marksOf(s)
	}
	if c.marks != nil {
		later := sort.Search(len(c.marks), func(i int) bool { return c.marks[i].at > address })
		c.slicerPosition = c.marks[max(later-1, 0)]
	}
}

func (p slicerPosition) marksOf(s *Spill) (marks []slicerPosition) {
	for ok := true; ok; ok = p.advance(s) {
		if p.count%markStride == 0 {
			marks = append(marks, p)
		}
	}
	return marks
}

// advance reports whether there was a further piece.
func (p *slicerPosition) advance(s *Spill) bool {
	end := p.at + p.piece.Len()
	if !p.next(&s.Pieces) {
		return false
	}
	p.at = end
	return true
}

// within returns the parts of the pieces that are to lie within e.
func (c *slicer) within(s *Spill, e Extent) (pieces []Piece) {
	for c.seek(s, e.From); ; {
		p, end := c.piece, c.at+c.piece.Len()
		if from, to := max(c.at, e.From), min(end, e.To); from < to {
			pieces = append(pieces, Piece{p.Entry, Extent{p.From + from - c.at, p.From + to - c.at}})
		}
		if end >= e.To || !c.advance(s) {
			return pieces
		}
	}
}

func (l *Pieces) contains(match func(Piece) bool) bool {
	for _, p := range l.All {
		if match(p) {
			return true
		}
	}
	return false
}
