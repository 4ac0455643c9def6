package wal

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
)

// churn writes about so many segments of entries that die young.
func (r *rig) churn(s *Stream, segments uint32) {
	for end := r.log.head().number + segments; r.log.head().number < end && r.log.stopped == nil; {
		commit(s, body("churn", 200))
		checkpointAll(s)
		r.world.RunFor(2 * time.Millisecond)
	}
}

func TestDiskUseStaysLevel(t *testing.T) {
	const segmentBytes, streamCount = 128 << 10, 750
	r := newRig(t, 1, Options{SegmentBytes: segmentBytes})
	// Every stream has one message that is never acknowledged, and takes a
	// checkpoint only when asked.
	r.log.OnReclaim(func(s *Stream) { checkpointAll(s, 2) })
	var streams []*Stream
	for g := range ident.Group(streamCount) {
		streams = append(streams, found(r.log, g+1))
		commit(streams[g], body(fmt.Sprint("stuck ", g+1), 100))
	}
	created := 0
	r.disk.Intercept(func(op memdisk.Op, name string) error {
		if op == memdisk.OpCreate && path.Ext(name) != catalogSuffix {
			created++
		}
		return nil
	})
	data, random := body("traffic", 1024), r.world.Rand()
	var peak, payload int64
	for r.log.head().number < 300 {
		for range 8 {
			commit(streams[random.IntN(1+random.IntN(streamCount/5))], data)
			payload += int64(len(data))
		}
		r.sync()
		peak = max(peak, r.log.Stats().DiskBytes)
	}
	amplification := float64(r.log.Stats().WrittenBytes) / float64(payload)
	t.Logf("peak of %d segments, %d files created, %.2f bytes written for each of payload", peak/segmentBytes, created, amplification)
	if peak > 14*segmentBytes || created > 30 || amplification > 1.6 {
		t.Fatal("too wasteful")
	}
	r.settle()
	r.powerCycle()
	for _, s := range r.log.Streams() {
		if got := must(r.fetch(s, 2))[0]; !bytes.Equal(got, body(fmt.Sprint("stuck ", s.Group()), 100)) {
			t.Fatalf("group %d has %q", s.Group(), got)
		}
	}
}

func TestBacklogIsLeftInPlace(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 8 << 10})
	backlog := found(r.log, 1)
	var live []uint64
	for range 100 {
		live = append(live, commit(backlog, body("backlog", 1000)))
	}
	checkpointAll(backlog, live...)
	before := *backlog.retained(50)
	r.churn(found(r.log, 2), 100)
	if *backlog.retained(50) != before || len(r.log.segments) > 25 {
		t.Fatalf("the backlog moved, or holds %d segments", len(r.log.segments))
	}
	checkpointAll(backlog)
	r.settle()
	if len(r.log.segments) > 4 {
		t.Fatalf("%d segments outlived the backlog", len(r.log.segments))
	}
}

// A checkpoint that fills segments, and frees none, must not call for another.
func TestCheckpointsDoNotFeedOnThemselves(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 1 << 10})
	r.log.OnReclaim(func(s *Stream) {
		s.Checkpoint(Checkpoint{Index: 1, Term: 1, State: body("unable to advance", 2000)}, 0)
	})
	for g := range ident.Group(20) {
		commit(found(r.log, g+1), body("x", 3000))
	}
	r.settle()
}

func TestExpungeLeavesNoTrace(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{SegmentBytes: 4 << 10})
		secret, kept := found(r.log, 1), found(r.log, 2)
		index := commit(kept, []byte("innocent"))
		// Stop at any point in the life of spare and prepared files.
		for range 200 + r.world.Rand().IntN(100) {
			checkpointAll(secret, commit(secret, body("secret", 100)))
			r.world.RunFor(300 * time.Microsecond)
		}
		secret.Erase()
		r.await(r.log.Expunge)
		r.disk.Crash(r.world.Rand())
		if r.disk.Contains([]byte("secret")) {
			t.Fatalf("seed %d: the secret survived", seed)
		}
		r.powerCycle()
		if r.log.Erased(1) != 1 || string(must(r.fetch(r.log.Streams()[0], index))[0]) != "innocent" {
			t.Fatalf("seed %d: expunging took too much", seed)
		}
	}
}

func TestFetchOutlastsItsSegment(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 4 << 10, CacheBytes: 1})
	s := found(r.log, 1)
	index := commit(s, []byte("slow read"))
	r.sync()
	usual := r.loop.WorkDelay
	r.loop.WorkDelay = func() time.Duration { return 10 * time.Second }
	var got [][]byte
	s.Fetch([]uint64{index, index + 1}, 100, func(data [][]byte, err error) { got = must(data, err) })
	r.loop.WorkDelay = usual
	s.Erase()
	r.await(r.log.Expunge)
	if len(got) != 1 || string(got[0]) != "slow read" {
		t.Fatalf("got %q", got)
	}
	if _, err := r.fetch(s, index); !errors.Is(err, ErrGone) {
		t.Fatalf("got %v", err)
	}
}

// The start finds files beyond the end of the log, and the disk refuses to delete them. A log
// that is idle never reaches their numbers, and one that is busy must not lose its own files.
func TestALeftoverThatTheStartCouldNotDeleteGoesLater(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{SegmentBytes: 4 << 10, OnFault: func(error) {}})
		r.sync()
		r.loop.Kill()
		for number := range uint32(8) {
			f := must(r.disk.Create(newSegment(r.disk, r.log.dir, 3+number, 0).path(segmentSuffix)))
			must(f.WriteAt([]byte("secret"), 0))
		}
		refusing := true
		r.disk.SetFlaky(func(op memdisk.Op) error {
			if op == memdisk.OpRemove && refusing {
				return syscall.EIO
			}
			return nil
		})
		r.open()
		s, count := found(r.log, 1), int(seed%2)*40
		var kept []uint64
		for i := range count {
			refusing = i < int(seed/2)
			kept = append(kept, commit(s, body("kept", 900)))
			r.sync()
			r.world.RunFor(tickPeriod / 7)
		}
		refusing = false
		r.settle()
		if r.disk.Contains([]byte("secret")) {
			t.Fatalf("seed %d: the secret survived", seed)
		}
		r.powerCycle()
		for _, index := range kept {
			must(r.fetch(r.log.Streams()[0], index))
		}
	}
}
