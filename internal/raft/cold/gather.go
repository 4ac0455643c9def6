package cold

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	// fetchBytesMax bounds the log entries that one step of a gathering holds.
	fetchBytesMax = 4 << 20
	// One read serves pieces that are up to gapBytesMax apart. One step has at most stepSpansMax reads, of stepBytesMax in all.
	gapBytesMax  = 16 << 10
	stepSpansMax = 32
	stepBytesMax = 1 << 20
)

// Sources are where pieces lie: a replica's log and its cold files.
type Sources interface {
	Fetch(indexes []uint64, maxBytes int, done func(entries [][]byte, err error))
	ReadCold(e Extent, done func(data []byte, err error))
}

// Gather passes done the bytes of some pieces, one after the other. done never runs before Gather returns.
func Gather(l loop.Loop, from Sources, pieces []Piece, done func(data []byte, err error)) {
	size := 0
	for _, p := range pieces {
		size += int(p.Len())
	}
	gather(l, from, nil, pieces, size, done)
}

// gathering takes turns at reading some sources and, off the loop, copying out of them. It reads them in
// their own order, since delayed messages are shuffled, and each would otherwise take a read of its own.
type gathering struct {
	loop    loop.Loop
	sources Sources
	size    int
	head    []byte
	pieces  []placedPiece // those that are not yet in data
	data    []byte
	done    func([]byte, error)
}

type placedPiece struct {
	Piece
	at int // in data
}

// gather joins a head and some pieces, and pads them with zeros to a size.
func gather(l loop.Loop, from Sources, head []byte, pieces []Piece, size int, done func([]byte, error)) {
	g := &gathering{loop: l, sources: from, size: size, head: head, done: done, pieces: make([]placedPiece, len(pieces))}
	at := len(head)
	for i, p := range pieces {
		g.pieces[i], at = placedPiece{p, at}, at+int(p.Len())
	}
	slices.SortFunc(g.pieces, func(a, b placedPiece) int { return cmp.Or(cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.From, b.From)) })
	g.step()
}

func (g *gathering) step() {
	switch {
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

// nextSpans returns a few extents that cover the first pieces, in order.
func (g *gathering) nextSpans() []Extent {
	spans, bytes := []Extent{g.pieces[0].Extent}, g.pieces[0].Len()
	for _, p := range g.pieces[1:] {
		last := &spans[len(spans)-1]
		switch isNear := p.From <= last.To+gapBytesMax; {
		case p.Entry != 0 || bytes+p.Len() > stepBytesMax || !isNear && len(spans) == stepSpansMax:
			return spans
		case !isNear:
			spans, bytes = append(spans, p.Extent), bytes+p.Len()
		case p.To > last.To:
			last.To, bytes = p.To, bytes+p.To-last.To
		}
	}
	return spans
}

// readSpace reads its spans all at once. Only the first must succeed, since the next step comes back to the others.
func (g *gathering) readSpace() {
	spans := g.nextSpans()
	chunks, awaited := make([]chunk, len(spans)), len(spans)
	from := func(p Piece) []byte {
		after := sort.Search(len(spans), func(i int) bool { return spans[i].From > p.From })
		if p.Entry != 0 || after == 0 {
			return nil
		}
		return chunks[after-1].cut(p.Extent)
	}
	var firstErr error
	for i, span := range spans {
		g.sources.ReadCold(span, func(data []byte, err error) {
			if chunks[i] = (chunk{address: span.From, data: data}); i == 0 {
				firstErr = err
			}
			if awaited--; awaited == 0 {
				g.copyFrom(from, firstErr)
			}
		})
	}
}

func (g *gathering) readEntries() {
	var indexes []uint64
	var last uint64
	for _, p := range g.pieces {
		if p.Entry > last {
			indexes, last = append(indexes, p.Entry), p.Entry
		}
	}
	g.sources.Fetch(indexes, fetchBytesMax, func(entries [][]byte, err error) {
		g.copyFrom(func(p Piece) []byte {
			i, found := slices.BinarySearch(indexes[:len(entries)], p.Entry)
			if !found {
				return nil
			}
			return chunk{data: entries[i]}.cut(p.Extent)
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
	g.loop.Go(func() { g.copyPieces(from) }, func() {
		switch len(g.pieces) {
		case 0:
			g.done(g.data, nil)
		case before:
			g.done(nil, fmt.Errorf("%w: the source of a piece is cut short", ErrDamaged))
		default:
			g.step()
		}
	})
}

func (g *gathering) copyPieces(from source) {
	if g.data == nil {
		g.data = make([]byte, g.size)
		copy(g.data, g.head)
	}
	for ; len(g.pieces) > 0; g.pieces = g.pieces[1:] {
		bytes := from(g.pieces[0].Piece)
		if bytes == nil {
			return
		}
		copy(g.data[g.pieces[0].at:], bytes)
	}
}
