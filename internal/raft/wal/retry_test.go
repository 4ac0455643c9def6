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
	for seed := range uint64(*seeds) {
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
