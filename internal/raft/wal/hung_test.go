package wal

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

func TestAHungCatalogKeepsOnlySoManyBatchesInMemory(t *testing.T) {
	r, isHit := newRig(t, 1, Options{}), false
	r.disk.Watch(func(op memdisk.Op, name string) {
		isHit = isHit || op == memdisk.OpWrite && strings.HasSuffix(name, catalogSuffix)
	})
	r.loop.DoneDelay = func(work func()) time.Duration {
		isHit = false
		if work(); isHit {
			return time.Hour
		}
		return 0
	}
	const valueBytes = 256 << 10
	for range 4 * catalogPendingBytesMax / valueBytes {
		r.log.Put("key", make([]byte, valueBytes))
		r.sync()
		r.world.RunFor(100 * time.Millisecond)
	}
	held := 0
	for _, b := range r.log.cataloguer.pending {
		held += len(b.data)
	}
	if !r.log.cataloguer.busy || held > catalogPendingBytesMax+2*valueBytes {
		t.Errorf("%d bytes wait for the catalog, which is busy: %v", held, r.log.cataloguer.busy)
	}
}

func TestARefusalOnADiskWithRoomIsReportedEvenIfItPassesAtOnce(t *testing.T) {
	r := newRig(t, 1, Options{})
	r.log.NoteRefusal()
	r.world.RunFor(2 * tickPeriod)
	at := r.log.Stats().RefusedWithRoomAt
	if at == 0 || r.log.Shortage() != "" {
		t.Fatalf("it is not reported, or the shortage is %q", r.log.Shortage())
	}
	if r.world.RunFor(4 * tickPeriod); r.log.Stats().RefusedWithRoomAt != at {
		t.Error("it is reported for good")
	}
}
