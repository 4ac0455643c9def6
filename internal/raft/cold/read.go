package cold

import (
	"fmt"
	"slices"
)

const (
	// fetchBytesMax bounds the log entries that one step of a gathering holds.
	fetchBytesMax = 4 << 20
	// readAheadBytes lets one read serve the many small pieces that may follow.
	readAheadBytes = 64 << 10
)

// Read passes done the start of e: as much as the space holds without a gap or a
// damaged block, and at least one byte. What one Spill wrote is cut short only by
// damage. done never runs before Read returns.
func (s *Space) Read(e Extent, done func(data []byte, err error)) {
	p := s.pendingAt(e.From)
	if p == nil || p.stuck && s.stored.overlaps(Extent{e.From, e.From + 1}) {
		s.readStored(e, done)
		return
	}
	e.To = min(e.To, p.blocks.To)
	s.gather(p.Spill, e, func(data []byte, err error) {
		if err != nil {
			s.markStuck(p)
		}
		done(data, err)
	})
}

// Readable returns the first run of blocks in e that Read is expected to succeed on.
func (s *Space) Readable(e Extent) (Extent, bool) {
	var pending []Extent
	for _, p := range s.pending {
		if !p.stuck {
			pending = append(pending, p.blocks)
		}
	}
	found := Set{e}.Intersect(s.stored.Minus(s.damaged).Union(SetOf(pending...)))
	if len(found) == 0 {
		return Extent{}, false
	}
	return found[0], true
}

func (s *Space) readStored(e Extent, done func(data []byte, err error)) {
	s.readFrom(anywhere, e, done)
}

func (s *Space) readFrom(o origin, e Extent, done func(data []byte, err error)) {
	st := s.store
	run, stored := s.stored.find(e.From)
	if !stored || e.From >= e.To {
		st.loop.Defer(func() { done(nil, ErrGone) })
		return
	}
	e.To = min(e.To, run.To)
	var r reading
	st.loop.Go(func() { r = st.files.read(s.name, e, o) }, func() {
		st.stats.ReadBytes += uint64(diskBytes(e.Blocks().Len()))
		if len(s.damaged) > 0 { // An error can pass.
			s.damaged = s.damaged.Minus(Set{e.Blocks()}.Minus(r.damaged))
		}
		s.markDamaged(r.damaged, r.cause)
		switch {
		case len(r.data) > 0:
			done(r.data, nil)
		case !s.stored.overlaps(Extent{e.From, e.From + 1}):
			done(nil, ErrGone)
		default:
			done(nil, fmt.Errorf("%w: group %d at address %d: %w", ErrDamaged, s.name.Group, e.From, r.cause))
		}
	})
}

// gathering puts a part of a pending spill together from its pieces. It takes turns
// at reading some sources and, off the loop, copying out of them.
type gathering struct {
	space  *Space
	size   int
	head   []byte
	pieces []Piece // those that are not yet in data
	data   []byte
	done   func([]byte, error)
}

func (s *Space) gather(spill *Spill, e Extent, done func([]byte, error)) {
	g := &gathering{space: s, size: int(e.Len()), done: done}
	g.head, g.pieces = spill.slice(e)
	g.step()
}

func (g *gathering) step() {
	switch {
	case g.space.owner == nil:
		g.space.store.loop.Defer(func() { g.done(nil, ErrGone) })
	case len(g.pieces) == 0:
		g.copyFrom(nil, nil)
	case g.pieces[0].Entry == 0:
		g.readSpace()
	default:
		g.readEntries()
	}
}

// source returns a piece's bytes, or nil if it does not have them.
type source func(Piece) []byte

func (g *gathering) readSpace() {
	first := g.pieces[0].Extent
	g.space.readStored(Extent{first.From, max(first.To, first.From+readAheadBytes)}, func(data []byte, err error) {
		g.copyFrom(func(p Piece) []byte {
			if p.Entry != 0 {
				return nil
			}
			return chunk{first.From, data}.cut(p.Extent)
		}, err)
	})
}

func (g *gathering) readEntries() {
	var indexes []uint64
	var last uint64
	for _, p := range g.pieces {
		if p.Entry < last {
			break
		}
		if p.Entry > last {
			indexes, last = append(indexes, p.Entry), p.Entry
		}
	}
	g.space.owner.Fetch(indexes, fetchBytesMax, func(entries [][]byte, err error) {
		g.copyFrom(func(p Piece) []byte {
			i, found := slices.BinarySearch(indexes[:len(entries)], p.Entry)
			if !found {
				return nil
			}
			return chunk{0, entries[i]}.cut(p.Extent)
		}, err)
	})
}

// cut returns the bytes of e, or nil unless the chunk has them all.
func (c chunk) cut(e Extent) []byte {
	if !c.extent().Covers(e) {
		return nil
	}
	return c.data[e.From-c.address : e.To-c.address]
}

// copyFrom takes as many of the next pieces as a source has, and goes on.
func (g *gathering) copyFrom(from source, err error) {
	if err != nil {
		g.done(nil, err)
		return
	}
	before := len(g.pieces)
	g.space.store.loop.Go(func() { g.copyPieces(from) }, func() {
		switch len(g.pieces) {
		case 0:
			g.done(g.data[:g.size], nil) // The rest is the padding, and is still zero.
		case before:
			g.done(nil, fmt.Errorf("%w: group %d: the source of a spill is cut short", ErrDamaged, g.space.name.Group))
		default:
			g.step()
		}
	})
}

func (g *gathering) copyPieces(from source) {
	if g.data == nil {
		g.data = append(make([]byte, 0, g.size), g.head...)
	}
	for ; len(g.pieces) > 0; g.pieces = g.pieces[1:] {
		bytes := from(g.pieces[0])
		if bytes == nil {
			return
		}
		g.data = append(g.data, bytes...)
	}
}
