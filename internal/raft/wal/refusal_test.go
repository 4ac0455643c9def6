package wal

import (
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

func TestADiskThatRefusesInSpiteOfFreeBytesStaysLowUntilItGivesRoom(t *testing.T) {
	for want, refusal := range map[Shortage]struct {
		op  memdisk.Op
		err error
	}{
		NoQuota:  {memdisk.OpAllocate, syscall.EDQUOT},
		NoInodes: {memdisk.OpCreate, syscall.ENOSPC},
		NoRoom:   {memdisk.OpAllocate, syscall.ENOSPC},
	} {
		r := newRig(t, 0, Options{SegmentBytes: 16 << 10})
		r.disk.Intercept(func(op memdisk.Op, _ string) error {
			if op == refusal.op {
				return refusal.err
			}
			return nil
		})
		for i := 0; !r.log.Room().Low; i++ {
			if i > 100 {
				t.Fatalf("%s: no alarm", want)
			}
			r.log.Put(string(rune('a'+i)), make([]byte, 4<<10))
			r.log.Sync(func() {})
			r.world.RunFor(100 * time.Millisecond)
		}
		for range 100 {
			if r.world.RunFor(100 * time.Millisecond); !r.log.Room().Low {
				t.Fatalf("%s: the alarm has ended", want)
			}
		}
		if got := r.log.Shortage(); got != want || r.log.Stats().FreeBytes == 0 {
			t.Errorf("the shortage is %q and not %q, with %d bytes free", got, want, r.log.Stats().FreeBytes)
		}
		r.disk.Intercept(nil)
		if r.world.RunFor(10 * time.Second); r.log.Room().Low || r.log.Shortage() != "" {
			t.Errorf("%s: the alarm has outlasted its cause", want)
		}
	}
}
