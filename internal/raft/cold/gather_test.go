package cold

import (
	"bytes"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

// countedSources has content at every address and in every entry.
type countedSources struct {
	loop  *virtual.Loop
	reads int
}

func (s *countedSources) ReadCold(e Extent, done func([]byte, error)) {
	s.reads++
	s.loop.Defer(func() { done(content(e), nil) })
}

func (s *countedSources) Fetch(indexes []uint64, _ int, done func([][]byte, error)) {
	s.reads++
	var entries [][]byte
	for range indexes {
		entries = append(entries, content(Extent{0, 1 << 17}))
	}
	s.loop.Defer(func() { done(entries, nil) })
}

func TestShuffledPiecesTakeOneReadForEachPlace(t *testing.T) {
	world := virtual.NewWorld(1)
	from := &countedSources{loop: world.NewLoop()}
	places := []Piece{{}, {Extent: Extent{From: 1 << 40}}, {Entry: 7}, {Entry: 3}}
	var pieces []Piece
	var want, got []byte
	for _, i := range world.Rand().Perm(1000) {
		p := places[i%len(places)]
		p.Extent = Extent{p.From + uint64(i)*100, p.From + uint64(i)*100 + 60}
		pieces, want = append(pieces, p), append(want, content(p.Extent)...)
	}
	Gather(from.loop, from, pieces, func(data []byte, _ error) { got = data })
	world.RunFor(time.Second)
	if !bytes.Equal(got, want) || from.reads != 3 {
		t.Errorf("%d reads gave %d bytes; the right ones: %v", from.reads, len(got), bytes.Equal(got, want))
	}
}
