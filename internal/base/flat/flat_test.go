package flat

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type wanted struct {
	value int
	bytes string
}

// The keys come in runs and at random, and the sets grow and shrink, so chunks split and merge. Frozen copies are changed too.
func TestAMapAndItsFrozenCopiesEachActAsAMap(t *testing.T) {
	type pair struct {
		m    *Map[uint64, int]
		want map[uint64]wanted
	}
	random := rand.New(rand.NewPCG(1, 2))
	pairs := []pair{{new(Map[uint64, int]), map[uint64]wanted{}}}
	for round := range 300 {
		p := pairs[random.IntN(len(pairs))]
		key, stride, deletes, bytesMax := random.Uint64N(3000), random.Uint64N(3), random.IntN(2) == 0, 1+9*random.IntN(2)
		at := p.m.Cursor()
		for range random.IntN(2000) {
			if key += stride; stride == 0 {
				key = random.Uint64N(3000)
			}
			old, has := p.want[key]
			if item, found := at.Get(key); found != has || (wanted{item.Value, string(item.Bytes)}) != old {
				t.Fatalf("a cursor has the wrong item for %d", key)
			}
			switch {
			case deletes:
				p.m.Delete(key)
				delete(p.want, key)
			case has && round%3 == 0:
				p.want[key] = wanted{round, old.bytes}
				at.SetValue(key, round)
			default:
				p.want[key] = wanted{round, strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(bytesMax))}
				p.m.Put(key, round, []byte(p.want[key].bytes))
			}
			if p.m.Len() == 1 {
				p.m.Expect(100)
			}
		}
		if round%50 == 10 {
			pairs = append(pairs, pair{new(p.m.Freeze()), maps.Clone(p.want)})
		}
		for _, p := range pairs {
			check(t, p.m, p.want, random.Uint64N(7000))
		}
	}
}

func check(t *testing.T, m *Map[uint64, int], want map[uint64]wanted, probe uint64) {
	t.Helper()
	keys, room := slices.Sorted(maps.Keys(want)), 0
	for _, c := range m.chunks {
		room += cap(c.keys)
	}
	if !slices.Equal(m.Keys(), keys) || m.Len() != len(keys) || len(m.chunks) > 8*len(keys)/chunkItems+2 || room > 3*len(keys)+chunkItems {
		t.Fatalf("it has %d keys in %d chunks with room for %d, and should have %d", m.Len(), len(m.chunks), room, len(keys))
	}
	i, found := slices.BinarySearch(keys, probe)
	yielded := 0
	for key, item := range m.From(probe) {
		got, _ := m.Get(key)
		if yielded++; key < probe || (wanted{item.Value, string(item.Bytes)}) != want[key] || (wanted{m.Value(key), string(got.Bytes)}) != want[key] {
			t.Fatalf("from %d on, %d has the wrong item", probe, key)
		}
	}
	if yielded != len(keys)-i || m.Has(probe) != found {
		t.Fatalf("from %d on it has %d items, and should have %d", probe, yielded, len(keys)-i)
	}
	if bounds := slices.Concat([]uint64{0}, keys, []uint64{math.MaxUint64}); !found {
		if below, above := m.Neighbours(probe); below != bounds[i] || above != bounds[i+1] {
			t.Fatalf("the neighbours of %d are %d and %d, and should be %v", probe, below, above, bounds[i:i+2])
		}
	}
}
