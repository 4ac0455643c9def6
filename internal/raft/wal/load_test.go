package wal

import (
	"errors"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// restartWith returns a stream whose entries, from 2 on, are only on the disk. Any file call in a turn then fails the test.
func (r *rig) restartWith(bodies ...[]byte) *Stream {
	s := found(r.log, 1)
	for _, b := range bodies {
		commit(s, b)
	}
	r.sync()
	r.powerCycle()
	r.disk.Watch(func(op memdisk.Op, name string) {
		if r.loop.InTurn() {
			r.t.Errorf("%s %s in a turn", op, name)
		}
	})
	return r.log.Streams()[0]
}

func (r *rig) inTurn(f func()) {
	r.await(func(done func()) { r.loop.Post(func() { f(); done() }) })
}

func TestEntriesAreNeverReadOnTheLoop(t *testing.T) {
	r := newRig(t, 0, Options{})
	s := r.restartWith([]byte("a"), []byte("b"), []byte("c"))
	mustLack := func() {
		_, err := s.Entries(2, 5, math.MaxUint64)
		_, checkpointErr := s.LoadedCheckpoint()
		if !errors.Is(err, ErrNotLoaded) || !errors.Is(checkpointErr, ErrNotLoaded) || s.IsLoaded(2) {
			t.Errorf("outside a load the errors are %v and %v", err, checkpointErr)
		}
	}
	r.inTurn(mustLack)
	r.await(func(done func()) {
		s.Load(2, 4, math.MaxUint64, func() {
			if e := must(s.Entries(2, 5, math.MaxUint64)); len(e) != 2 || string(e[0].Data)+string(e[1].Data) != "ab" {
				t.Errorf("the entries are %v", e)
			}
			done()
		})
	})
	r.await(func(done func()) {
		s.LoadCheckpoint(func() {
			if c := must(s.LoadedCheckpoint()); string(c.State) != "bootstrapped" {
				t.Errorf("the checkpoint is %v", c)
			}
			done()
		})
	})
	r.inTurn(mustLack)
}

func TestALoadNeverShowsAnEntryThatHasBeenReplaced(t *testing.T) {
	r := newRig(t, 0, Options{CacheBytes: 1})
	s := r.restartWith([]byte("old"))
	r.loop.DoneDelay = func(work func()) time.Duration { work(); return 10 * time.Second }
	r.await(func(done func()) {
		s.Load(2, 3, math.MaxUint64, func() {
			if e, err := s.Entries(2, 3, math.MaxUint64); !errors.Is(err, ErrNotLoaded) {
				t.Errorf("got %v, %v", e, err)
			}
			done()
		})
		r.world.RunFor(time.Second)
		r.loop.DoneDelay = nil
		s.Discard(2)
		commit(s, []byte("new"))
	})
}

func TestALoadFindsDamage(t *testing.T) {
	announced := 0
	r := newRig(t, 0, Options{OnFault: tolerate, OnDamage: func(*Stream) { announced++ }})
	s := r.restartWith(body("sound", 100), body("rotten", 100))
	for _, spot := range r.disk.Find([]byte("rotten")) {
		r.disk.Inflict(memdisk.FlippedBit, spot, 1, r.world.Rand())
	}
	r.await(func(done func()) {
		s.Load(2, 4, math.MaxUint64, func() {
			if e := must(s.Entries(2, 4, math.MaxUint64)); len(e) != 1 {
				t.Errorf("the entries are %v", e)
			}
			done()
		})
	})
	r.inTurn(func() {
		if _, err := s.Entries(3, 4, math.MaxUint64); !errors.Is(err, ErrCorrupt) || !s.IsHole(3) || announced != 1 {
			t.Errorf("the error is %v, after %d announcements", err, announced)
		}
	})
}

func TestLoadsAreBoundedTimedAndAllServed(t *testing.T) {
	for size, wantRunning := range map[int]int{10: loadsMax, loadBytesMax / 8: 8} {
		running, most, used := 0, 0, 0
		r := newRig(t, 0, Options{OnRead: func(int) func() {
			running++
			most = max(most, running)
			return func() { running-- }
		}})
		s := r.restartWith(make([]byte, size))
		for range 2 * wantRunning {
			s.Load(2, 3, 0, func() { used += len(must(s.Entries(2, 3, 0))) })
		}
		if r.world.RunFor(time.Second); most != wantRunning || used != 2*wantRunning {
			t.Errorf("entries of %d bytes: %d loads ran at once, and %d were used", size, most, used)
		}
	}
}

func TestLoadsThatHangHoldUpOnlyThoseOfTheSameFile(t *testing.T) {
	const size = 40 << 10
	r := newRig(t, 0, Options{SegmentBytes: 64 << 10})
	s := r.restartWith(make([]byte, size), make([]byte, size))
	hung, isHung, reads, used := r.log.segment(s.entries[2-s.first].segment), false, 0, map[uint64]int{}
	r.disk.Watch(func(op memdisk.Op, name string) {
		isHung = isHung || op == memdisk.OpRead && path.Base(name) == path.Base(hung.name)
	})
	endsAt := r.world.Now() + time.Minute
	r.loop.DoneDelay = func(work func()) time.Duration {
		isHung = false
		if work(); !isHung {
			return 0
		}
		reads++
		return max(endsAt-r.world.Now(), 0)
	}
	load := func(index uint64) {
		s.Load(index, index+1, 0, func() { used[index] += len(must(s.Entries(index, index+1, 0))) })
	}
	for range 10 * loadsMax {
		load(2)
	}
	load(3)
	if r.world.RunFor(2 * loadHangsAfter); used[3] != 1 || used[2] != 0 || reads != loadsMax {
		t.Errorf("while %d reads hang, the loads that were used are %v", reads, used)
	}
	if r.world.RunFor(2 * time.Minute); used[2] != 10*loadsMax {
		t.Errorf("afterwards they are %v", used)
	}
}

func TestOnlySoManyLoadsMayHang(t *testing.T) {
	running := 0
	r := newRig(t, 0, Options{SegmentBytes: 64 << 10, OnRead: func(int) func() {
		running++
		return func() { running-- }
	}})
	const files = 2 * hungFactor
	s := r.restartWith(slices.Repeat([][]byte{make([]byte, 40<<10)}, files)...)
	r.loop.DoneDelay = func(work func()) time.Duration { work(); return time.Hour }
	for i := range uint64(files * loadsMax) {
		s.Load(2+i/loadsMax, 3+i/loadsMax, 0, func() {})
	}
	if r.world.RunFor(time.Minute); running != hungFactor*loadsMax {
		t.Errorf("%d reads hang", running)
	}
}
