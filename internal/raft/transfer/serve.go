package transfer

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// A member answers every pull, with nothing if need be, so that the asker can turn
// to another at once.

// ticket opens a pull, and its answer.
type ticket struct {
	number uint64
	// era is that of the state for which the asker pulls. When an operator goes on without
	// some members, the group's history forks, and in each branch an address or an index
	// can mean other bytes. So nothing passes from one era to another.
	era uint64
}

func (k ticket) append(b []byte) []byte { return wire.Uint(wire.Uint(b, k.number), k.era) }
func readTicket(r *wire.Reader) ticket  { return ticket{r.Uint(), r.Uint()} }

// server returns the replica that a pull is for, if it may answer. A recovery changes the
// members a moment before the era, which is why a removed replica gets nothing either.
func (t *Service) server(route Route, k ticket) Replica {
	g := t.options.Replica(route.Group)
	if g == nil || g.ID() != route.Local || g.Era() != k.era || g.Config().Removed(route.Remote) {
		return nil
	}
	return g
}

func (t *Service) serveBlocks(route Route, r *wire.Reader) {
	k, asked := readTicket(r), cold.Extent{From: r.Uint(), To: r.Uint()}
	if r.Err() != nil || !wholeBlocks(asked) || asked.Len() > pullBytesMax {
		return
	}
	answer := func(address uint64, data []byte) {
		t.stats.SentBytes += uint64(len(data))
		t.send(route, len(data) > 0, wire.Uint(k.append(route.begin(kindBlocks)), address), data)
	}
	g := t.server(route, k)
	if g == nil {
		answer(asked.To, nil)
		return
	}
	run, ok := g.Cold().Readable(asked)
	if !ok {
		answer(asked.To, nil)
		return
	}
	g.Cold().Read(run, func(data []byte, err error) {
		if err != nil {
			run.From += cold.BlockBytes // Only that block is known to be bad.
		}
		answer(run.From, data)
	})
}

func wholeBlocks(e cold.Extent) bool {
	return e.From <= e.To && e.To <= cold.AddressMax && e.Blocks() == e
}

func (t *Service) serveEntries(route Route, r *wire.Reader) {
	k, maxBytes, indexes := readTicket(r), min(r.Uint(), pullBytesMax), r.Ascending(1, counterMax)
	if r.Err() != nil || len(indexes) > pullEntriesMax {
		return
	}
	answer := func(data [][]byte, _ error) {
		for _, d := range data {
			t.stats.SentBytes += uint64(len(d))
		}
		b := wire.Ascending(k.append(route.begin(kindEntries)), indexes[:len(data)])
		t.send(route, len(data) > 0, appendSizes(b, data), data...)
	}
	g := t.server(route, k)
	if g == nil {
		answer(nil, nil)
		return
	}
	// Later entries of this log may never commit.
	applied, _ := slices.BinarySearch(indexes, g.Applied()+1)
	g.Fetch(indexes[:applied], int(maxBytes), answer)
}
