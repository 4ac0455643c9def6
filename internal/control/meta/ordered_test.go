package meta

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The IDs come in runs and at random, and the sets grow and shrink, so chunks split and merge. Frozen copies are changed too.
func TestAnOrderedAndItsFrozenCopiesEachActAsAMap(t *testing.T) {
	type pair struct {
		o    *Ordered[uint64, int]
		want map[uint64]*int
	}
	random := rand.New(rand.NewPCG(1, 2))
	pairs := []pair{{new(Ordered[uint64, int]), map[uint64]*int{}}}
	for round := range 300 {
		p := pairs[random.IntN(len(pairs))]
		id, stride, deletes := random.Uint64N(3000), random.Uint64N(3), random.IntN(2) == 0
		for range random.IntN(2000) {
			if id += stride; stride == 0 {
				id = random.Uint64N(3000)
			}
			if deletes {
				p.o.Delete(id)
				delete(p.want, id)
			} else {
				p.want[id] = new(round)
				p.o.Put(id, p.want[id])
			}
		}
		if round%50 == 10 {
			pairs = append(pairs, pair{p.o.Freeze(), maps.Clone(p.want)})
		}
		for _, p := range pairs {
			checkOrdered(t, p.o, p.want, random.Uint64N(7000))
		}
	}
}

func checkOrdered(t *testing.T, o *Ordered[uint64, int], want map[uint64]*int, probe uint64) {
	t.Helper()
	ids := sortedKeys(want)
	if !slices.Equal(o.IDs(), ids) || o.Len() != len(ids) || len(o.chunks) > 8*len(ids)/chunkSlots+2 {
		t.Fatalf("it has %d IDs in %d chunks, and should have %d", o.Len(), len(o.chunks), len(ids))
	}
	for id, v := range o.From(probe) {
		if id < probe || v != want[id] || o.Get(id) != v {
			t.Fatalf("from %d on, %d has the wrong record", probe, id)
		}
	}
	if i, found := slices.BinarySearch(ids, probe); !found {
		bounds := slices.Concat([]uint64{0}, ids, []uint64{math.MaxUint64})
		if below, above := o.neighbours(probe); below != bounds[i] || above != bounds[i+1] || o.Get(probe) != nil {
			t.Fatalf("the neighbours of %d are %d and %d, and should be %v", probe, below, above, bounds[i:i+2])
		}
	}
}
