package wal

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// A disk that is low on room frees each segment as soon as it ends, so the head is often the only one.
func TestAPowerCutAndOneDamagedFileNeverCostTheRepeatedValue(t *testing.T) {
	const key, text = "identity", "whose this is"
	options := Options{SegmentBytes: 16 << 10, Repeated: key, Identified: func(l *Log) bool { return l.Get(key) != nil }}
	for seed := range uint64(4) {
		r := newRig(t, seed, options)
		r.log.Put(key, []byte(text))
		s := found(r.log, 1)
		r.settle()
		r.disk.SetCapacity(r.log.Stats().DiskBytes + 32<<10)
		r.settle()
		alone := 0
		for end := r.log.head().number + 6; r.log.head().number < end; {
			commit(s, body("churn", 200))
			checkpointAll(s)
			r.world.RunFor(2 * time.Millisecond)
			if len(r.log.segments) > 1 {
				continue
			}
			alone++
			cut := r.disk.Clone()
			cut.Crash(r.world.Rand())
			for _, spot := range cut.Find([]byte(text)) {
				if path.Ext(spot.Name) == spareSuffix {
					continue
				}
				if err := errors.Join(outlasts(r, cut, options, func(d *memdisk.Disk) error { return d.Remove(spot.Name) }),
					outlasts(r, cut, options, func(d *memdisk.Disk) error { return wipeStart(d, spot) })); err != nil {
					t.Fatalf("seed %d, at %v, with harm to %s: %v", seed, r.world.Now(), spot.Name, err)
				}
			}
		}
		if alone == 0 {
			t.Fatal("the head was never the only segment")
		}
	}
}

func wipeStart(d *memdisk.Disk, through memdisk.Spot) error {
	f, err := d.Open(through.Name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, through.Offset+64), 0)
	return errors.Join(err, f.Close())
}

func outlasts(r *rig, cut *memdisk.Disk, options Options, harm func(*memdisk.Disk) error) error {
	d, l := cut.Clone(), r.world.NewLoop()
	defer l.Kill()
	d.SetCapacity(1 << 30)
	if err := harm(d); err != nil {
		return err
	}
	log, err := Open(d, l, options)
	if err == nil && log.Get(options.Repeated) == nil {
		return fmt.Errorf("the log opens without %q", options.Repeated)
	}
	return err
}
