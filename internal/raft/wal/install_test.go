package wal

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// The snapshot is larger than a segment, and has holes where the log has entries of another term.
func TestASnapshotIsInstalledWholeOrNotAtAllWheneverThePowerFails(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 512})
	s := found(r.log, 1)
	commit(s, []byte("agreed"))
	s.Append(s.HardState(), []raftpb.Entry{{Index: 3, Term: 1, Data: []byte("its own")}})
	r.sync()
	snapshot := Snapshot{Checkpoint: Checkpoint{Index: 100, Term: 2}, Terms: Terms{{1, 1}, {3, 2}}}
	for index := uint64(2); index <= 100; index++ {
		snapshot.Live = append(snapshot.Live, index)
	}
	var disks []*memdisk.Disk
	r.disk.Intercept(func(memdisk.Op, string) error {
		disks = append(disks, r.disk.Clone())
		return nil
	})
	s.Install(snapshot, raftpb.HardState{Term: 2})
	r.settle()

	installed := 0
	for i, d := range disks {
		after := &rig{t: t, world: r.world, loop: r.world.NewLoop(), disk: d, options: r.options}
		d.Intercept(nil)
		after.powerCycle()
		s, want := after.log.Streams()[0], snapshot.Live[1:]
		if s.LastIndex() == snapshot.Index {
			installed++
		} else {
			// Its own entry commits after all. No record of the snapshot may outrank it.
			want = nil
			s.Append(raftpb.HardState{Term: 1, Commit: 3}, nil)
			checkpointAll(s, 2, 3)
			after.sync()
			after.powerCycle()
			s = after.log.Streams()[0]
		}
		if !slices.Equal(s.Holes(), want) || string(must(after.fetch1(s, 2))) != "agreed" || after.log.LostRecords() {
			t.Fatalf("after %d calls, the log ends at %d and has the holes %v", i, s.LastIndex(), s.Holes())
		}
		after.loop.Kill()
	}
	if installed == 0 || installed == len(disks) {
		t.Fatalf("%d of %d disks had the snapshot", installed, len(disks))
	}
}

func TestAHoleTakesOnlyTheEntryOfItsOwnTerm(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 9, Term: 3, Live: []uint64{4, 8}}, Terms: Terms{{1, 1}, {3, 2}, {7, 3}}}, raftpb.HardState{Term: 3})
	if _, err := r.fetch(s, 4); err == nil {
		t.Error("a hole can be read")
	}
	if s.Fill(raftpb.Entry{Index: 4, Term: 3}) || s.Fill(raftpb.Entry{Index: 5, Term: 2}) {
		t.Error("another entry was taken")
	}
	if !s.Fill(raftpb.Entry{Index: 4, Term: 2}) || !s.Fill(raftpb.Entry{Index: 8}) || s.HasHoles() {
		t.Errorf("the holes %v are left", s.Holes())
	}
}
