package wal

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// spread commits entries over several segments. The catalog has yet to list the last.
func (r *rig) spread() (s *Stream, indexes []uint64) {
	s = found(r.log, 1)
	for i := range 12 {
		r.world.RunFor(time.Second)
		indexes = append(indexes, commit(s, body(fmt.Sprint("entry ", i), 5<<10)))
		r.sync()
	}
	return s, indexes
}

// expectWhole restarts the log on a disk that works, and requires it to have every entry.
func (r *rig) expectWhole(indexes []uint64) {
	r.t.Helper()
	r.disk.Intercept(nil)
	r.powerCycle()
	if len(r.log.Streams()) != 1 || r.log.LostRecords() || len(ListAside(r.disk)) > 0 {
		r.t.Fatalf("the log has %d streams; lost records: %t; set aside: %v", len(r.log.Streams()), r.log.LostRecords(), ListAside(r.disk))
	}
	if got, err := r.fetch(r.log.Streams()[0], indexes...); len(got) != len(indexes) {
		r.t.Fatalf("%d of %d entries can be read: %v", len(got), len(indexes), err)
	}
}

// outage fails some calls, from one of them on, and up to another.
func outage(from, to int, strikes func(memdisk.Op, string) bool) func(memdisk.Op, string) error {
	calls := 0
	return func(op memdisk.Op, name string) error {
		if !strikes(op, name) {
			return nil
		}
		if calls++; from < calls && calls <= to {
			return syscall.EIO
		}
		return nil
	}
}

func TestErrorsThatPassDuringAStartCostNothing(t *testing.T) {
	for which, strikes := range map[string]func(op memdisk.Op, name, head string) bool{
		"reads of the head": func(op memdisk.Op, name, head string) bool { return op == memdisk.OpRead && name == head },
		"opens of the head": func(op memdisk.Op, name, head string) bool { return op == memdisk.OpOpen && name == head },
		"reads":             func(op memdisk.Op, _, _ string) bool { return op == memdisk.OpRead },
		"opens":             func(op memdisk.Op, _, _ string) bool { return op == memdisk.OpOpen },
		"all calls":         func(memdisk.Op, string, string) bool { return true },
	} {
		t.Run(which, func(t *testing.T) {
			t.Parallel()
			for from := range 30 {
				for _, to := range []int{from + 5, from + 20, from + 40, math.MaxInt} {
					r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate})
					_, indexes := r.spread()
					head := r.log.head().name
					r.loop.Kill()
					r.disk.Intercept(outage(from, to, func(op memdisk.Op, name string) bool { return strikes(op, name, head) }))
					r.loop = r.world.NewLoop()
					if _, err := Open(r.disk, r.loop, r.options); err != nil && !disk.IsFailure(err) {
						t.Fatalf("with errors from call %d to %d: %v", from, to, err)
					}
					r.world.RunFor(5 * time.Second)
					r.expectWhole(indexes)
				}
			}
		})
	}
}

func TestARunningLogDoesNotReplaceAFileThatItCannotRead(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s, indexes := r.spread()
	head := r.log.head().name
	r.disk.Intercept(outage(0, math.MaxInt, func(op memdisk.Op, name string) bool {
		return name == head && (op == memdisk.OpRead || op == memdisk.OpWrite)
	}))
	indexes = append(indexes, commit(s, []byte("waits")))
	r.world.RunFor(5 * time.Second)
	r.disk.Intercept(nil)
	r.sync()
	r.expectWhole(indexes)
}

func TestAStreamIsNotSetAsideWithoutTheRecordsOfAnUnreadableFile(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: tolerate})
	s, _ := r.spread()
	r.settle()
	r.disk.Intercept(outage(0, math.MaxInt, func(op memdisk.Op, _ string) bool { return op == memdisk.OpRead }))
	r.await(func(done func()) {
		s.SetAside("a test", func(_ string, err error) {
			if done(); err == nil {
				t.Error("the caller was told that it may erase the stream")
			}
		})
	})
}

func TestOnlyAFewUnreadableBlocksAreTakenForBadSectors(t *testing.T) {
	for _, blocks := range []int{1, 2 * badBlocksMax} {
		r := newRig(t, 1, Options{OnFault: tolerate})
		s := found(r.log, 1)
		commit(s, body("first", 2*blockBytes))
		r.settle()
		commit(s, body("not catalogued", blocks*blockBytes))
		r.sync()
		r.disk.Inflict(memdisk.BadSectors, r.disk.Find([]byte("not catalogued"))[0], blocks*blockBytes, nil)
		r.loop.Kill()
		if _, err := Open(r.disk, r.world.NewLoop(), r.options); (err == nil) != (blocks == 1) {
			t.Errorf("with %d blocks unreadable, the start gave %v", blocks, err)
		}
	}
}

// hide has the block in which some text begins fail every read.
func (r *rig) hide(text string) {
	r.disk.Inflict(memdisk.BadSectors, r.disk.Find([]byte(text))[0], 1, nil)
}

// expectAside lets the errors pass, and requires some text to be left in a set-aside directory.
func (r *rig) expectAside(text string) {
	r.t.Helper()
	if r.world.RunFor(time.Minute); slices.ContainsFunc(ListAside(r.disk), func(a Aside) bool { return a.Reason != "a test" }) {
		r.t.Fatal("a file that cannot be read is left for an operator")
	}
	r.powerCycle()
	r.world.RunFor(time.Minute)
	r.disk.ClearBadSectors()
	r.world.RunFor(2 * time.Minute)
	if !slices.ContainsFunc(r.disk.Find([]byte(text)), func(s memdisk.Spot) bool { return strings.HasPrefix(s.Name, asidePrefix) }) {
		r.t.Fatalf("%q was sound, and has been destroyed", text)
	}
}

func TestAStartWaitsForAFewUnreadableBlocksAndThenKeepsTheirFile(t *testing.T) {
	for _, lasts := range []time.Duration{badBlocksAfter / 2, 2 * badBlocksAfter} {
		r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate, Suspicion: new(Suspicion)})
		_, indexes := r.spread()
		r.loop.Kill()
		r.hide("entry 11")
		var err error
		for end := r.world.Now() + lasts; r.world.Now() < end; r.world.RunFor(time.Second) {
			r.loop = r.world.NewLoop()
			if r.log, err = Open(r.disk, r.loop, r.options); err == nil {
				break
			}
		}
		if lasts < badBlocksAfter {
			r.disk.ClearBadSectors()
			r.expectWhole(indexes)
		} else if err != nil {
			t.Fatalf("bad sectors have stopped the node for good: %v", err)
		} else {
			r.churn(found(r.log, 9), 20)
			r.expectAside("entry 11")
		}
	}
}

func TestARunningLogWaitsForAFewUnreadableBlocksAndThenKeepsTheirFile(t *testing.T) {
	for _, lasts := range []time.Duration{badBlocksAfter / 2, 2 * badBlocksAfter} {
		r := newRig(t, 1, Options{OnFault: tolerate})
		s, indexes := r.spread()
		r.hide("entry 5")
		failing := r.log.head().file
		r.disk.Intercept(func(op memdisk.Op, name string) error {
			if head := r.log.head(); op == memdisk.OpWrite && name == head.name && head.file == failing {
				return syscall.EIO
			}
			return nil
		})
		indexes = append(indexes, commit(s, []byte("waits")))
		r.log.Sync(func() {})
		if r.world.RunFor(lasts); lasts < badBlocksAfter {
			r.disk.ClearBadSectors()
			r.disk.Intercept(nil)
			r.sync()
			r.expectWhole(indexes)
		} else {
			r.sync()
			r.expectAside("entry 5")
		}
	}
}

func TestAStreamIsSetAsideWithTheFileOfARecordThatCannotBeRead(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate})
	s, _ := r.spread()
	r.settle()
	r.hide("entry 5")
	r.await(func(done func()) {
		s.SetAside("a test", func(_ string, err error) {
			if done(); err != nil {
				t.Error(err)
			}
		})
	})
	s.Erase()
	r.churn(found(r.log, 9), 20)
	r.expectAside("entry 5")
}

// A write now and then must not put off the catalog's sync, as a busy log does.
func TestABadSectorAndAPowerCutCostNoRecordThatIsThreeSecondsOld(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed, Options{OnFault: tolerate})
		s := found(r.log, 1)
		commit(s, body("old", 2*blockBytes))
		for range 4 {
			r.sync()
			r.world.RunFor(750 * time.Millisecond)
			commit(s, body("later", blockBytes))
		}
		r.sync()
		r.hide("old")
		if r.powerCycle(); r.log.LostRecords() {
			t.Fatalf("seed %d: records are lost", seed)
		}
	}
}

func TestAnExpungeLeavesNoFileThatWasKeptForItsBadSectors(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate})
	r.spread()
	r.hide("entry 11")
	r.powerCycle()
	r.log.Streams()[0].Erase()
	if r.await(r.log.Expunge); r.disk.Contains([]byte("entry 11")) {
		t.Error("the message is still on the disk")
	}
}

func TestAFileThatWasKeptForItsBadSectorsIsSetAsideWithItsLog(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate})
	r.spread()
	r.hide("entry 11")
	r.powerCycle()
	r.loop.Kill()
	if err := SetAside(r.disk, r.world.NewLoop(), "a test"); err != nil {
		t.Fatal(err)
	}
	for _, spot := range r.disk.Find([]byte("entry 11")) {
		if !strings.HasPrefix(spot.Name, asidePrefix) {
			t.Errorf("nothing lists %s", spot.Name)
		}
	}
}

// The log's own name for the file outlasts a restart, and the error may have passed by then.
func TestAFileThatWasKeptIsNotRecycledAfterARestart(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate})
	s, _ := r.spread()
	r.settle()
	r.hide("entry 5")
	r.await(func(done func()) { s.SetAside("a test", func(string, error) { done() }) })
	r.disk.ClearBadSectors()
	r.powerCycle()
	r.log.Streams()[0].Erase()
	r.churn(found(r.log, 9), 200)
	if !r.disk.Contains([]byte("entry 5")) {
		t.Fatal("the record was sound, and has been destroyed")
	}
}

// Files whose headers cannot be read have no salt to tell them apart.
func TestFilesThatAreKeptInOneSecondGetDirectoriesOfTheirOwn(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10})
	r.spread()
	for _, s := range r.log.segments[:2] {
		s.salt = 0
		if err := s.keepFile(r.loop.Wall()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStartWaitsForAllItsUnreadableFilesAtOnce(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 24 << 10, OnFault: tolerate, Suspicion: new(Suspicion)})
	r.spread()
	r.loop.Kill()
	for _, s := range r.log.segments {
		_ = r.disk.Remove(s.path(catalogSuffix)) // So nothing else says what the blocks held.
	}
	for _, text := range []string{"entry 2", "entry 6", "entry 11"} {
		r.hide(text)
	}
	began := r.world.Now()
	for ; r.world.Now() < began+3*badBlocksAfter/2; r.world.RunFor(time.Second) {
		if _, err := Open(r.disk, r.world.NewLoop(), r.options); err == nil {
			if r.world.Now() < began+badBlocksAfter {
				t.Error("it did not wait")
			}
			return
		}
	}
	t.Error("it has not started")
}
