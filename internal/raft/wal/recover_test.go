package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func contents(d disk.FS, name string) []byte {
	f := must(d.OpenRead(name))
	return must(io.ReadAll(io.NewSectionReader(f, 0, must(f.Size()))))
}

// damage flips a bit of the first copy of some bytes in the log.
func damage(t *testing.T, d disk.FS, target []byte) {
	t.Helper()
	for _, name := range must(d.List(directory)) {
		name = path.Join(directory, name)
		if at := bytes.Index(contents(d, name), target); at >= 0 {
			must(must(d.Open(name)).WriteAt([]byte{target[0] ^ 1}, int64(at)))
			return
		}
	}
	t.Fatalf("%q is not on the disk", target)
}

func quietModel(t testing.TB, seed uint64) *model {
	m := newModel(t, seed)
	for range 400 {
		m.step()
	}
	m.settle()
	return m
}

func TestRotIsReportedOrHarmless(t *testing.T) {
	reported := 0
	for seed := range uint64(*seeds) {
		m := quietModel(t, seed)
		for range 30 {
			d := m.disk.Clone()
			name := d.Corrupt(m.rand)
			l, err := OpenReadOnly(d)
			if errors.Is(err, ErrCorrupt) {
				reported++
			} else if err != nil || !reflect.DeepEqual(must(imageOf(l)), m.now) || l.Position() != m.log.Position() {
				t.Fatalf("seed %d: rot in %s changed the log unnoticed (%v)", seed, name, err)
			}
		}
	}
	if reported == 0 {
		t.Fatal("no rot was ever reported")
	}
}

func TestEveryMissingSegmentIsNoticed(t *testing.T) {
	for seed := range uint64(*seeds) {
		m := quietModel(t, seed)
		for _, s := range m.log.segments {
			d := m.disk.Clone()
			must(0, d.Remove(s.name))
			if _, err := OpenReadOnly(d); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("seed %d: without %s, got %v", seed, s.name, err)
			}
		}
	}
}

func TestLastBatchIsATearUntilWitnessed(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	r.sync()
	commit(s, []byte("the last word"))
	r.sync()
	fresh := r.disk.Clone()
	damage(t, fresh, []byte("the last word"))
	if l := must(OpenReadOnly(fresh)); l.Streams()[0].LastIndex() != 1 || l.Position() != r.log.Position()-1 {
		t.Fatal("the torn batch was not cut, or Position hides that it was")
	}
	r.settle()
	damage(t, r.disk, []byte("the last word"))
	if _, err := OpenReadOnly(r.disk); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// A process may die between a write and its sync. Its successor sees the write,
// and will tell peers so.
func TestOpenSyncsWhatItFinds(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{OnFailure: func(error) {}})
		r.disk.FailNext(memdisk.OpSync, errors.New("killed"))
		found(r.log, 1)
		r.world.RunFor(tickPeriod)
		r.open()
		seen := len(r.log.Streams())
		r.powerCycle()
		if seen != 1 || len(r.log.Streams()) != 1 {
			t.Fatalf("seed %d: %d streams, then %d", seed, seen, len(r.log.Streams()))
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	r := newRig(t, 1, Options{})
	must(r.log.head().file.WriteAt(encodeSegmentHeader(formatVersion+1, 1, 1), 0))
	if _, err := Open(r.disk, r.loop, Options{}); !errors.Is(err, ErrNewerFormat) {
		t.Fatalf("got %v", err)
	}
}

func TestReadOnlyChangesNothing(t *testing.T) {
	m := quietModel(t, 1)
	m.disk.Intercept(func(op memdisk.Op, name string) error {
		if op != memdisk.OpRead && op != memdisk.OpOpen && op != memdisk.OpList {
			t.Errorf("%s of %s", op, name)
		}
		return nil
	})
	must(0, must(OpenReadOnly(m.disk)).Close())
}

func TestCrashWhileCreatingOrSettingAside(t *testing.T) {
	world, random := virtual.NewWorld(1), rand.New(rand.NewPCG(1, 1))
	d := memdisk.New()
	mustBeKept := false
	d.Intercept(func(memdisk.Op, string) error {
		for range 20 {
			c := d.Clone()
			c.Crash(random)
			l, err := Open(c, world.NewLoop(), Options{SegmentBytes: 1024})
			if err != nil {
				t.Fatal(err)
			}
			if mustBeKept && (l.Get("key") != nil) == (len(ListAside(c)) > 0) {
				t.Fatal("the log must be either in place or set aside")
			}
		}
		return nil
	})
	l := must(Open(d, world.NewLoop(), Options{SegmentBytes: 1024}))
	l.Put("key", []byte("old value"))
	must(0, l.Close())
	mustBeKept = true
	must(0, SetAside(d, world.NewLoop(), "a test"))
	if len(ListAside(d)) != 1 || must(Open(d, world.NewLoop(), Options{SegmentBytes: 1024})).Get("key") != nil {
		t.Fatal("the log was not set aside")
	}
	mustBeKept = false
	must(0, DropAside(d, ListAside(d)[0].Name))
	d.Crash(random)
	if ListAside(d) != nil || d.Contains([]byte("old value")) {
		t.Fatal("the log was not dropped")
	}
}

// FuzzRecover gives recovery one batch of any bytes. It repairs the checksums
// if it can, or the fuzzer would never get past them.
func FuzzRecover(f *testing.F) {
	r := newRig(f, 1, Options{SegmentBytes: 1024})
	s := found(r.log, 1)
	checkpointAll(s, commit(s, []byte("body")))
	commit(s, []byte("entry"))
	s.Stage(9, []byte("staged"))
	found(r.log, 2).Erase()
	r.log.Put("key", []byte("value"))
	r.log.writeManifest()
	r.sync()
	head := r.log.head()
	f.Add(contents(r.disk, head.name)[segmentHeaderBytes:head.usedBytes])

	f.Fuzz(func(t *testing.T, batch []byte) {
		r := newRig(t, 1, Options{SegmentBytes: 1024})
		r.loop.Kill()
		batch = slices.Clone(batch)
		rest := batch[min(len(batch), batchHeaderBytes):]
		for raw := splitRecord(rest); raw != nil; raw = splitRecord(rest) {
			rest = rest[len(raw):]
		}
		if len(batch) >= batchHeaderBytes {
			finishBatch(batch[:len(batch)-len(rest)], r.log.head().salt, segmentHeaderBytes, 1, false)
		}
		must(r.log.head().file.WriteAt(batch, segmentHeaderBytes))

		l, err := Open(r.disk, r.world.NewLoop(), r.options)
		if errors.Is(err, ErrCorrupt) {
			return
		}
		r.log = must(l, err)
		for _, s := range l.Streams() {
			must(s.Entries(s.FirstIndex(), s.LastIndex()+1, 1<<20))
			s.Append(raftpb.HardState{}, nil)
		}
		r.await(l.Expunge)
		r.checkAccounts()
		r.powerCycle()
	})
}
