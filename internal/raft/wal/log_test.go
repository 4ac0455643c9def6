package wal

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
)

func TestATurnIsOneWriteAndOneSync(t *testing.T) {
	r := newRig(t, 1, Options{})
	var calls []memdisk.Op
	r.disk.Intercept(func(op memdisk.Op, _ string) error {
		calls = append(calls, op)
		return nil
	})
	for g := range ident.Group(100) {
		commit(found(r.log, g+1), body("x", 1024))
	}
	r.sync()
	if !slices.Equal(calls, []memdisk.Op{memdisk.OpWrite, memdisk.OpSync}) || r.log.Position() != 1 {
		t.Fatalf("calls %v, position %d", calls, r.log.Position())
	}
	r.log.Put("key", []byte("value"))
	r.await(r.log.Expunge)
	r.settle()
	r.powerCycle()
	if r.log.Position() != 1 {
		t.Fatalf("housekeeping moved the position to %d", r.log.Position())
	}
}

func TestStalled(t *testing.T) {
	r := newRig(t, 1, Options{})
	r.loop.WorkDelay = func() time.Duration { return 5 * time.Second }
	found(r.log, 1)
	r.world.RunFor(3 * time.Second)
	during := r.log.Stalled()
	r.sync()
	if during != 3*time.Second || r.log.Stalled() != 0 {
		t.Fatalf("stalled for %v, then %v", during, r.log.Stalled())
	}
}

func TestRaftBounds(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	s.Append(raftpb.HardState{Term: 3, Commit: 99}, []raftpb.Entry{{Index: 2, Term: 1}, {Index: 3, Term: 2}, {Index: 4, Term: 3}})
	s.Checkpoint(Checkpoint{Index: 4, Term: 3}, 4)
	if s.HardState().Commit != 4 {
		t.Fatalf("the state is %v", s.HardState())
	}
	_, below := s.Term(2)
	_, above := s.Term(5)
	_, compacted := s.ReadEntries(3, 5, 100)
	if s.Retains(2) || below != raft.ErrCompacted || compacted != raft.ErrCompacted || above != raft.ErrUnavailable {
		t.Fatalf("holds %v, errors %v, %v and %v", s.Retains(2), below, compacted, above)
	}
	if must(s.Term(3)) != 2 || len(must(s.ReadEntries(4, 5, 0))) != 1 {
		t.Fatal("the log for laggards is wrong")
	}
}

func TestAMovedBacklogDoesNotLingerInTheCache(t *testing.T) {
	r := newRig(t, 1, Options{})
	busy, learner := found(r.log, 1), r.log.Create(2, 1)
	recent := commit(busy, body("recent", chunkBytesMax))
	r.sync()
	backlog := Checkpoint{Index: 8 << 10, Term: 1}
	for index := range backlog.Index {
		backlog.Live = append(backlog.Live, index+1)
	}
	learner.Install(Snapshot{Checkpoint: backlog}, raftpb.HardState{Term: 1})
	for index := range backlog.Index {
		if learner.Fill(raftpb.Entry{Index: index + 1, Data: body("backlog", 1<<10)}); index%2000 == 0 {
			r.sync()
		}
	}
	r.world.RunFor((coldAgeTicks + 1) * tickPeriod)
	if _, cached := busy.Cached(recent); !cached || r.log.cache.bytes > 3*chunkBytesMax {
		t.Fatalf("%d bytes are cached; the recent entry among them: %v", r.log.cache.bytes, cached)
	}
}

func TestCheckpointEmptiesTheCache(t *testing.T) {
	r := newRig(t, 1, Options{})
	s := found(r.log, 1)
	for range 4000 {
		commit(s, body("x", 1024))
		r.sync()
	}
	if _, cached := s.Cached(2); !cached {
		t.Fatal("a recent entry is not cached")
	}
	checkpointAll(s)
	r.sync()
	if r.log.cache.bytes > 2*chunkBytesMax {
		t.Fatalf("%d bytes are still cached", r.log.cache.bytes)
	}
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// realLog is a log on a real loop and real files.
type realLog struct {
	*Log
	stop func()
}

func openReal(t testing.TB, dir string, o Options) realLog {
	lp := loop.NewReal()
	o.OnFault = func(err error) { panic(err) }
	l := must(Open(disk.OS(dir), lp, o))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		lp.Run(ctx)
		close(stopped)
	}()
	return realLog{l, func() {
		cancel()
		<-stopped
		must(0, l.Close())
	}}
}

// rounds calls write on the loop count times, each after the last is durable.
func (l realLog) rounds(count int, write func(round int)) {
	done := make(chan struct{})
	round := 0
	var next func()
	next = func() {
		if round == count {
			close(done)
			return
		}
		write(round)
		round++
		l.Sync(next)
	}
	l.loop.Post(next)
	<-done
}

func TestOnRealFiles(t *testing.T) {
	dir, o := t.TempDir(), Options{SegmentBytes: 32 << 10, CacheBytes: 8 << 10}
	l := openReal(t, dir, o)
	var s *Stream
	l.rounds(1, func(int) { s = found(l.Log, 1) })
	var live []uint64
	l.rounds(200, func(round int) {
		if index := commit(s, body(fmt.Sprint(round), 4000)); round%20 == 0 {
			live = append(live, index)
		}
		checkpointAll(s, live...)
		s.Fetch(live, 1<<20, func(data [][]byte, err error) { must(data, err) })
	})
	l.stop()
	l = openReal(t, dir, o)
	defer l.stop()
	data := must(loop.Await(t.Context(), l.loop, func(done func([][]byte, error)) { l.Streams()[0].Fetch(live, 1<<20, done) }))
	if len(data) != 10 || !slices.Equal(data[9], body("180", 4000)) {
		t.Fatalf("recovered %d bodies", len(data))
	}
}

// BenchmarkCommit appends 1 KiB entries over 750 streams, so many to a sync,
// with recycling and copying in the background. One operation is one entry.
func BenchmarkCommit(b *testing.B) {
	for _, perSync := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(perSync, "-per-sync"), func(b *testing.B) {
			l := openReal(b, b.TempDir(), Options{})
			defer l.stop()
			var streams []*Stream
			l.rounds(1, func(int) {
				l.OnReclaim(func(s *Stream) { checkpointAll(s, 2) })
				for g := range ident.Group(750) {
					streams = append(streams, found(l.Log, g+1))
				}
			})
			data, written := body("x", 1024), 0
			write := func(count int) {
				for range count {
					commit(streams[written%len(streams)], data)
					written++
				}
			}
			l.rounds(800, func(int) { write(256) }) // until files are being recycled
			took := make([]time.Duration, 0, b.N/perSync+1)
			b.SetBytes(1024)
			b.ReportAllocs()
			b.ResetTimer()
			last := time.Now()
			l.rounds(cap(took), func(int) {
				took, last = append(took, time.Since(last)), time.Now()
				write(perSync)
			})
			b.StopTimer()
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs/sync")
			l.rounds(1, func(int) { b.ReportMetric(float64(l.Stats().DiskBytes>>20), "MiB-on-disk") })
		})
	}
}

// BenchmarkBacklog measures the memory, the checkpoint and the restart of ten
// million small entries, and the memory of an idle stream.
func BenchmarkBacklog(b *testing.B) {
	const entries, idle = 10_000_000, 6000
	for range b.N {
		dir := b.TempDir()
		l := openReal(b, dir, Options{CacheBytes: 1})
		empty := heapBytes()
		l.rounds(1, func(int) {
			for g := range ident.Group(idle) {
				found(l.Log, g+1)
			}
		})
		before := heapBytes()
		b.ReportMetric(float64(before-empty)/idle, "B/idle-stream")
		s, data := l.streams[1], body("x", 16)
		var live []uint64
		l.rounds(1000, func(int) {
			for range entries / 1000 {
				live = append(live, commit(s, data))
			}
		})
		l.rounds(2, func(int) {
			start := time.Now()
			checkpointAll(s, live...)
			b.ReportMetric(float64(time.Since(start).Milliseconds()), "ms/repeated-checkpoint")
		})
		live = nil
		b.ReportMetric(float64(heapBytes()-before)/entries, "B/entry")
		l.stop()
		start := time.Now()
		openReal(b, dir, Options{}).stop()
		b.ReportMetric(time.Since(start).Seconds(), "s/restart")
	}
}
