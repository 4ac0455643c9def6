package wal

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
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

func quietModel(t testing.TB, seed uint64) *model {
	m := newModel(t, seed)
	for range 400 {
		m.step()
	}
	m.settle()
	return m
}

// A process may die between a write and its sync. Its successor sees the write,
// and will tell peers so.
func TestOpenSyncsWhatItFinds(t *testing.T) {
	for seed := range uint64(*seeds) {
		r := newRig(t, seed, Options{})
		r.disk.Intercept(func(op memdisk.Op, _ string) error {
			if op != memdisk.OpSync {
				return nil
			}
			r.loop.Kill()
			return errors.New("killed")
		})
		found(r.log, 1)
		r.world.RunFor(tickPeriod)
		r.disk.Intercept(nil)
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
	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 9, Term: 1, Live: []uint64{2, 8, 9}}}, s.HardState())
	s.Fill(raftpb.Entry{Index: 9, Data: []byte("fetched")})
	commit(s, []byte("entry"))
	found(r.log, 2).Erase()
	r.log.Put("key", []byte("value"))
	r.log.writeManifest()
	r.sync()
	head := r.log.head()
	f.Add(contents(r.disk, head.name)[segmentHeaderBytes:head.usedBytes])

	f.Fuzz(func(t *testing.T, batch []byte) {
		r := newRig(t, 1, Options{SegmentBytes: 1024, OnFault: func(error) {}})
		r.loop.Kill()
		batch = slices.Clone(batch)
		rest := batch[min(len(batch), batchHeaderBytes):]
		for raw := splitRecord(rest); raw != nil; raw = splitRecord(rest) {
			rest = rest[len(raw):]
		}
		if len(batch) >= batchHeaderBytes {
			sealRecords(batch[:len(batch)-len(rest)])
			sealBatch(batch[:len(batch)-len(rest)], r.log.head().salt, segmentHeaderBytes, 1, false)
		}
		must(r.log.head().file.WriteAt(batch, segmentHeaderBytes))

		l, err := Open(r.disk, r.world.NewLoop(), r.options)
		if errors.Is(err, ErrCorrupt) {
			return
		}
		r.log = must(l, err)
		for _, s := range l.Streams() {
			must(s.ReadEntries(s.FirstIndex(), s.LastIndex()+1, 1<<20))
			s.Append(raftpb.HardState{}, nil)
		}
		expunged := false
		l.Expunge(func() { expunged = true })
		r.settle()
		awaitsRepair := slices.ContainsFunc(l.Streams(), func(s *Stream) bool { return len(s.Holes()) > 0 })
		if !expunged && !awaitsRepair {
			t.Fatal("the log is never expunged, although no damaged entry keeps a file")
		}
		r.checkAccounts()
		r.powerCycle()
	})
}

func TestCloseWritesAHeadThatOpenFoundMissing(t *testing.T) {
	r := newRig(t, 1, Options{OnFault: func(error) {}})
	r.log.Put("key", []byte("old"))
	r.sync()
	name := r.log.head().name
	r.loop.Kill()
	must(0, r.log.Close())
	must(0, r.disk.Remove(name))
	r.open()
	r.log.Put("key", []byte("new"))
	for r.log.retry.failures == 0 {
		r.world.RunFor(tickPeriod / 10_000)
	}
	must(0, r.log.Close())
	r.powerCycle()
	if got := string(r.log.Get("key")); got != "new" {
		t.Fatalf("got %q", got)
	}
}

// Only a device that can read a new file shows that the old ones are damaged. A full one shows nothing.
func TestAFullDiskThatCannotBeReadIsNotCorrupt(t *testing.T) {
	r := newRig(t, 1, Options{})
	r.log.Put("key", []byte("kept"))
	r.sync()
	r.loop.Kill()
	r.disk.SetFull(true)
	r.disk.SetFlaky(func(op memdisk.Op) error {
		if op == memdisk.OpRead {
			return syscall.EIO
		}
		return nil
	})
	if _, err := Open(r.disk, r.world.NewLoop(), Options{}); !disk.IsFailure(err) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}
