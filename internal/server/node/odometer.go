package node

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

const (
	// The file has the boot, the offset, the latest reading and a checksum, in eight bytes each.
	odometerName  = "uptime"
	odometerBytes = 32
	// odometerPeriod is how much of the time before a power cut may go uncounted.
	odometerPeriod = time.Second
)

// An odometer carries the machine's uptime on over reboots. After one it goes on from the last reading that it saved, so it never
// advances by more than the time that has passed. Without its file it starts again, which can only make queues' timers late.
type odometer struct {
	fs        disk.FS
	boot      uint64
	sinceBoot func() time.Duration
	offset    time.Duration
}

func openOdometer(files disk.FS, boot uint64, sinceBoot func() time.Duration) *odometer {
	o := &odometer{fs: files, boot: boot, sinceBoot: sinceBoot}
	f, err := files.OpenRead(odometerName)
	if err != nil {
		return o
	}
	defer f.Close()
	saved := make([]byte, odometerBytes)
	_, err = f.ReadAt(saved, 0)
	r := wire.NewReader(saved)
	savedBoot, offset, reading, sum := r.Fixed(), time.Duration(r.Fixed()), time.Duration(r.Fixed()), r.Fixed()
	switch {
	case err != nil || sum != xxhash.Sum64(saved[:odometerBytes-8]):
	case savedBoot == boot:
		o.offset = offset
	default:
		o.offset = reading - sinceBoot() // The disk may have come to a machine that was up all along.
	}
	return o
}

// uptime has the offset in its Boot, since readings with different offsets are not those of one clock.
func (o *odometer) uptime(l loop.Loop) queuehost.Uptime {
	return queuehost.Uptime{Boot: o.boot + uint64(o.offset), AtStart: o.offset + o.sinceBoot() - l.Now()}
}

func (o *odometer) run(ctx context.Context) {
	for ctx.Err() == nil {
		_ = o.save() // The log reports a disk that is full or failing.
		select {
		case <-nextPeriod(odometerPeriod):
		case <-ctx.Done():
		}
	}
}

func (o *odometer) save() error {
	f, err := o.fs.Open(odometerName)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		f, err = o.fs.Create(odometerName)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	b := wire.Fixed(wire.Fixed(wire.Fixed(nil, o.boot), uint64(o.offset)), uint64(o.offset+o.sinceBoot()))
	if _, err := f.WriteAt(wire.Fixed(b, xxhash.Sum64(b)), 0); err != nil {
		return err
	}
	if err := f.Sync(); err != nil || !isNew {
		return err
	}
	return o.fs.SyncDir(".")
}

// processClock stands in where the kernel does not name its boot. Each start then counts as a reboot.
func processClock() (boot uint64, sinceBoot func() time.Duration) {
	start := time.Now()
	return rand.Uint64(), func() time.Duration { return time.Since(start) }
}
