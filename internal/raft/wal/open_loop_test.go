package wal

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/test/known"
)

func TestEntriesAreNeverReadOnTheLoop(t *testing.T) {
	known.Bug(t, "log-is-read-on-the-loop", "in a turn")
	r := newRig(t, 0, Options{})
	s := r.log.Create(1, 1)
	s.Checkpoint(Checkpoint{}, 1)
	s.Append(raftpb.HardState{}, []raftpb.Entry{{Index: 1, Term: 1, Data: []byte("m")}})
	r.sync()
	r.powerCycle()
	r.disk.Watch(func(op memdisk.Op, name string) {
		if r.loop.InTurn() {
			t.Errorf("%s %s in a turn", op, name)
		}
	})
	r.loop.Post(func() {
		_, _ = r.log.Streams()[0].Entries(1, 2, math.MaxUint64) // Either answer will do.
	})
	r.settle()
}
