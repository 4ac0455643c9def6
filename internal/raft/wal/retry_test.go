package wal

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// TestFailedWritesLoseNothing is TestCrashAnywhere on a disk that also refuses
// calls, singly and in spells, and is full at times.
func TestFailedWritesLoseNothing(t *testing.T) {
	for _, seed := range modelSeeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.options.OnFault, m.log.options.OnFault = tolerate, tolerate
			spell := 0
			m.disk.Intercept(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpRead || op == memdisk.OpOpen || op == memdisk.OpList {
					return nil
				}
				if m.rand.IntN(16) == 0 {
					m.crashCopy()
				}
				if m.rand.IntN(30) == 0 {
					spell = 1 + m.rand.IntN(6)
				}
				if spell == 0 {
					return nil
				}
				spell--
				return syscall.EIO
			})
			for range 600 {
				m.step()
				switch m.rand.IntN(150) {
				case 0:
					m.disk.SetFull(false)
					m.restart()
				case 1, 2:
					m.disk.SetFull(m.rand.IntN(2) == 0)
				}
			}
			m.disk.Intercept(nil)
			m.disk.SetFull(false)
			m.sync()
			m.checkRunning()
			m.crashCopy()
		})
	}
}

func TestTheLogLeavesAFileThatTakesNoMoreWrites(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s := found(r.log, 1)
	before := commit(s, []byte("before"))
	r.settle()
	bad := r.log.head().file
	r.disk.Intercept(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync && r.log.head().file == bad && r.log.retry.failures < 2 {
			return syscall.EIO
		}
		return nil
	})
	after := commit(s, []byte("after"))
	r.sync()
	if r.log.head().file == bad || r.log.Stats().WriteFaults != 2 {
		t.Fatalf("after %d faults the log has the same file", r.log.Stats().WriteFaults)
	}
	r.powerCycle()
	if got := must(r.fetch(r.log.Streams()[0], before, after)); len(got) != 2 {
		t.Fatalf("recovered %q", got)
	}
}

func TestADiskThatTakesNoWritesStallsTheLog(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	r.disk.Intercept(func(memdisk.Op, string) error { return syscall.EROFS })
	found(r.log, 1)
	synced := false
	r.log.Sync(func() { synced = true })
	r.world.RunFor(time.Minute)
	if synced || r.log.Stalled() != time.Minute {
		t.Fatalf("synced: %t; stalled for %v", synced, r.log.Stalled())
	}
	r.disk.Intercept(nil)
	r.sync()
}

// The power is cut after every sync, on a clone of the disk, so no scrub can come to the rescue.
func TestNoSyncRestsOnAFileThatHasLostItsName(t *testing.T) {
	victims := map[string]func(*Log) []*segment{
		"the head":         func(l *Log) []*segment { return []*segment{l.head()} },
		"the next segment": func(l *Log) []*segment { return []*segment{l.next} },
		"the spares":       func(l *Log) []*segment { return l.spares },
	}
	for which, choose := range victims {
		for _, harm := range []string{"deleted", "replaced"} {
			t.Run(which+" "+harm, func(t *testing.T) {
				r := newRig(t, 1, Options{SegmentBytes: 64 << 10, OnFault: tolerate})
				s := found(r.log, 1)
				indexes := []uint64{commit(s, body("first", 40<<10))}
				r.settle()
				for _, victim := range choose(r.log) {
					if err := r.disk.Remove(victim.name); err != nil {
						t.Fatal(err)
					}
					if harm == "replaced" {
						must(r.disk.Create(victim.name))
					}
				}
				for range 40 {
					indexes = append(indexes, commit(s, body("later", 8<<10)))
					r.sync()
					clone := &rig{t: t, world: r.world, disk: r.disk.Clone(), options: r.options}
					clone.disk.Crash(r.world.Rand())
					clone.open()
					streams := clone.log.Streams()
					if len(streams) != 1 || streams[0].LastIndex() != s.LastIndex() {
						t.Fatalf("entry %d was synced, and a power cut lost it", s.LastIndex())
					}
					if got := must(clone.fetch(streams[0], indexes...)); len(got) != len(indexes) {
						t.Fatalf("%d of %d entries can be read", len(got), len(indexes))
					}
					clone.loop.Kill()
				}
				if r.log.Stats().WriteFaults == 0 {
					t.Error("no fault was reported")
				}
			})
		}
	}
}
