package wal

import (
	"math"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestMergedTombstonesTakeNoRoomAndStillHideTheirStreams(t *testing.T) {
	r := newRig(t, 1, Options{})
	for g := ident.Group(10); g < 1000; g += 2 {
		found(r.log, g).Erase()
	}
	r.log.MergeTombstones([]ident.GroupSpan{{From: 2, To: 2000}}, math.MaxUint64)
	r.sync()
	r.powerCycle() // The streams' records are all still in the file.
	r.checkAccounts()
	if l := r.log; l.Tombstones() != 1 || len(l.Streams()) > 0 || l.Stats().LiveBytes > 100 {
		t.Fatalf("%d tombstones and %d streams take %d bytes", l.Tombstones(), len(l.Streams()), l.Stats().LiveBytes)
	}
}

// The spans are drawn at random, as if the metadata kept changing its mind.
func TestAMergeNeitherRevivesNorErasesAStream(t *testing.T) {
	const groups, replicaMax = 60, 20
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{SegmentBytes: 16 << 10})
		random := r.world.Rand()
		var held, erased [groups]ident.Replica
		var deleted [groups]bool
		for range 600 {
			switch g, l := ident.Group(random.IntN(groups)), r.log; {
			case random.IntN(40) == 0:
				r.sync()
				r.powerCycle()
			case random.IntN(10) == 0:
				span := ident.GroupSpan{From: g, To: g + 1 + ident.Group(random.IntN(groups-int(g)))}
				l.MergeTombstones([]ident.GroupSpan{span}, replicaMax)
				for g := span.From; g < span.To; g++ {
					deleted[g] = true
				}
			case held[g] != 0:
				l.streams[g].Erase()
				held[g], erased[g] = 0, held[g]
			case random.IntN(4) == 0:
				held[g] = found(l, g).replica
			}
			r.checkAccounts()
			for g := range ident.Group(groups) {
				got, s := r.log.Erased(g), r.log.streams[g]
				isRaised := got > erased[g]
				if got < erased[g] || isRaised && (!deleted[g] || got > replicaMax) {
					t.Fatalf("seed %d: group %d has a tombstone for replica %d, and had one for %d", seed, g, got, erased[g])
				}
				if (s != nil) != (held[g] != 0) || s != nil && (s.replica != held[g] || s.replica <= got) {
					t.Fatalf("seed %d: group %d should have replica %d, and has %v with a tombstone for %d", seed, g, held[g], s, got)
				}
				erased[g] = got
			}
		}
	}
}
