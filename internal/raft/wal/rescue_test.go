package wal

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

const rescuedRounds, rescuedPerRound = 12, 4

func rescuedBody(round, i int) []byte {
	return body(fmt.Sprintf("<message %d of round %d>", i, round), 200)
}

// loseABatch writes rounds of entries, each as a batch, and then zeroes the header of the second round's first record, and deletes the catalogs.
// It returns the bodies that are intact, and of no use to their stream.
func loseABatch(t *testing.T, seed uint64) (r *rig, useless [][]byte) {
	r = newRig(t, seed, Options{SegmentBytes: 4 << 10, OnFault: func(error) {}})
	s := found(r.log, 7)
	for round := range rescuedRounds {
		for i := range rescuedPerRound {
			commit(s, rescuedBody(round, i))
			if round > 1 || round == 1 && i > 0 {
				useless = append(useless, rescuedBody(round, i))
			}
		}
		r.sync()
	}
	r.world.RunFor(time.Minute)
	r.loop.Kill()
	for _, segment := range r.log.segments {
		_ = r.disk.Remove(segment.path(catalogSuffix))
	}
	must(0, r.disk.SyncDir(directory))
	spot := r.disk.Find(rescuedBody(1, 0))[0]
	spot.Offset -= recordHeaderBytes + 6
	r.disk.Inflict(memdisk.LostWrite, spot, 40, r.world.Rand())
	if segment := must(OpenReadOnly(r.disk)); segment.Streams()[0].LastIndex() > rescuedPerRound+2 {
		t.Fatal("the scene is not set: the stream is not cut short")
	}
	return r, useless
}

func (r *rig) wantSetAside(bodies [][]byte) {
	r.t.Helper()
	r.world.RunFor(2 * time.Minute)
	r.powerCycle()
	r.world.RunFor(2 * time.Minute)
	for _, b := range bodies {
		spots := r.disk.Find(b)
		if len(spots) == 0 || !IsAside(spots[0].Name) {
			r.t.Fatalf("%s is in %v", strings.TrimSpace(string(b)), spots)
		}
	}
	if n := r.log.DamagedSegments(); n > 0 || len(r.log.rescuer.places) > 0 {
		r.t.Errorf("%d damaged segments are left, and %d records wait", n, len(r.log.rescuer.places))
	}
	r.checkAccounts()
}

func refuseExports(op memdisk.Op, name string) error {
	if op == memdisk.OpSync && strings.HasPrefix(name, exportPrefix) {
		return syscall.ENOSPC
	}
	return nil
}

func TestSoundEntriesInAndBehindALostBatchAreSetAside(t *testing.T) {
	r, useless := loseABatch(t, 1)
	r.open()
	r.wantSetAside(useless)
}

func TestEntriesAreKeptUntilTheyCanBeSetAside(t *testing.T) {
	for restarts := range 3 {
		r, useless := loseABatch(t, 1)
		r.disk.Intercept(refuseExports)
		r.open()
		for range restarts {
			commit(r.log.Streams()[0], []byte("takes the index of one of them"))
			r.world.RunFor(time.Minute)
			r.powerCycle()
		}
		r.world.RunFor(time.Minute)
		r.disk.Intercept(nil)
		r.wantSetAside(useless)
	}
}

func TestAPowerCutAtAnyMomentOnlyDelaysTheSettingAside(t *testing.T) {
	for seed := range uint64(40) {
		r, useless := loseABatch(t, seed)
		r.open()
		r.world.RunFor(time.Duration(seed) * 250 * time.Microsecond)
		r.powerCycle()
		r.wantSetAside(useless)
	}
}

func TestAnAbandonedStreamIsKeptUntilItCanBeSetAside(t *testing.T) {
	r := newRig(t, 1, Options{SegmentBytes: 4 << 10, OnFault: func(error) {}})
	s, other := found(r.log, 7), found(r.log, 8)
	commit(s, rescuedBody(0, 0))
	r.sync()
	r.disk.Intercept(refuseExports)
	s.Abandon("a test")
	for i := range 100 { // The segment would be used again.
		commit(other, rescuedBody(1, i))
		checkpointAll(other)
		r.world.RunFor(time.Second)
	}
	r.disk.Intercept(nil)
	r.wantSetAside([][]byte{rescuedBody(0, 0)})
}
