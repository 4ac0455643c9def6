package wal

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
)

func foundReplica(l *Log, g ident.Group, replica ident.Replica) *Stream {
	s := l.Create(g, replica)
	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 1, Term: 1}}, raftpb.HardState{Term: 1, Commit: 1})
	return s
}

// A stream that is forgotten stands for one whose tombstone was in a hole.
func TestASeatHidesItsOldStreamAndThoseOfEarlierReplicas(t *testing.T) {
	r := newRig(t, 1, Options{})
	const bare, bodied = 10, 11
	for _, g := range []ident.Group{bare, bodied} {
		foundReplica(r.log, g, 1).Forget()
	}
	foundReplica(r.log, bare, 6).Forget()
	foundReplica(r.log, ident.FirstShelf, 6).SetSeats([]uint64{bare, bodied}, []uint64{bodied})
	r.sync()
	r.powerCycle()
	r.checkAccounts()
	if streams := r.log.Streams(); len(streams) != 1 {
		t.Fatalf("there are %d streams", len(streams))
	}
	if seats, _ := r.log.Stream(ident.FirstShelf).Seats(); !slices.Equal(seats, []uint64{bare, bodied}) {
		t.Errorf("the seats are %v", seats)
	}
}

func TestAShelfThatIsGoneLeavesNothingAndItsSlotIsUsedAgain(t *testing.T) {
	r := newRig(t, 1, Options{})
	for i := range ident.Group(20) {
		s := foundReplica(r.log, ident.FirstShelf+i, 1)
		s.SetSeats([]uint64{10}, nil)
		s.SetSeats(nil, nil)
		s.Forget()
	}
	r.sync()
	r.powerCycle()
	r.checkAccounts()
	if l := r.log; len(l.Streams()) > 0 || l.Tombstones() > 0 || l.slots.count != 1 {
		t.Errorf("%d streams, %d tombstones and %d slots are left", len(l.Streams()), l.Tombstones(), l.slots.count)
	}
}
