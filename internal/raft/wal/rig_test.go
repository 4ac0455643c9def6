package wal

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
)

var seeds = flag.Int("seeds", 40, "how many seeds the random tests try")

// rig is a log on a simulated loop and disk.
type rig struct {
	t       testing.TB
	world   *virtual.World
	loop    *virtual.Loop
	disk    *memdisk.Disk
	options Options
	log     *Log
}

func newRig(t testing.TB, seed uint64, o Options) *rig {
	if o.OnFault == nil {
		o.OnFault = func(err error) { t.Fatalf("a sound disk had a fault: %v", err) }
	}
	r := &rig{t: t, world: virtual.NewWorld(seed), disk: memdisk.New(), options: o}
	r.open()
	return r
}

func (r *rig) open() {
	r.t.Helper()
	r.loop = r.world.NewLoop()
	l, err := Open(r.disk, r.loop, r.options)
	if err != nil {
		r.t.Fatal(err)
	}
	r.log = l
}

func (r *rig) powerCycle() {
	r.t.Helper()
	r.loop.Kill()
	r.disk.Crash(r.world.Rand())
	r.open()
}

func (r *rig) await(start func(done func())) {
	r.t.Helper()
	done := false
	start(func() { done = true })
	if !r.world.RunUntil(time.Minute, func() bool { return done }) {
		r.t.Fatalf("a callback never ran; the log has %d segments and %+v", len(r.log.segments), r.log.Room())
	}
}

func (r *rig) sync() { r.await(r.log.Sync) }

// settle lets housekeeping finish, and checks that it does.
func (r *rig) settle() {
	r.t.Helper()
	r.world.RunFor(30 * time.Second)
	before := r.log.Stats().Syncs
	r.world.RunFor(30 * time.Second)
	if s := r.log.Stats(); s.Syncs != before || s.PendingBytes != 0 || r.log.cache.bytes != 0 {
		r.t.Fatalf("an idle log made %d syncs, with %d bytes pending and %d cached", s.Syncs-before, s.PendingBytes, r.log.cache.bytes)
	}
	onDisk, err := OpenReadOnly(r.disk)
	if err != nil {
		r.t.Fatal(err)
	}
	if got, want := r.log.Stats().DiskBytes, onDisk.Stats().DiskBytes; got != want {
		r.t.Fatalf("DiskBytes is %d, but the files have %d", got, want)
	}
}

// checkAccounts recounts what the log keeps count of.
func (r *rig) checkAccounts() {
	r.t.Helper()
	l, live := r.log, map[uint32]int{}
	entries := map[*chunk]int{}
	if l.open.segment != nil {
		entries[l.cache.tail] = -l.open.entries
	}
	for _, t := range l.tombstones {
		live[t.at.segment] += int(t.at.size)
	}
	for _, v := range l.values {
		live[v.at.segment] += int(v.at.size)
	}
	for _, p := range l.parts {
		for _, at := range p.places {
			live[at.segment] += int(at.size)
		}
	}
	for _, s := range l.streams {
		live[s.stateAt.segment] += int(s.stateAt.size)
		live[s.checkpointAt.segment] += int(s.checkpointAt.size)
		bytes, logBytes := s.CheckpointBytes(), int64(0)
		for _, places := range [][]place{s.held.places, s.entries} {
			for _, at := range places {
				live[at.segment] += int(at.size)
				bytes += int64(at.size)
				entries[l.cache.find(at)]++
			}
		}
		for _, at := range s.entries[s.checkpointIndex+1-s.first:] {
			logBytes += int64(at.size)
		}
		if bytes != s.Bytes() || logBytes != s.LogBytes() {
			r.t.Fatalf("group %d counts %d and %d bytes, want %d and %d", s.group, s.Bytes(), s.LogBytes(), bytes, logBytes)
		}
	}
	for _, s := range l.segments {
		if s.liveBytes != live[s.number] {
			r.t.Fatalf("segment %d counts %d live bytes, want %d", s.number, s.liveBytes, live[s.number])
		}
	}
	for _, k := range l.cache.chunks {
		if k.entries != entries[k] {
			r.t.Fatalf("a chunk counts %d entries, want %d", k.entries, entries[k])
		}
	}
}

func found(l *Log, g ident.Group) *Stream {
	s := l.Create(g, l.Erased(g)+1)
	s.Install(Snapshot{Checkpoint: Checkpoint{Index: 1, Term: 1, State: []byte("bootstrapped")}}, raftpb.HardState{Term: 1})
	return s
}

// commit appends one committed entry, and returns its index.
func commit(s *Stream, data []byte) uint64 {
	index := s.LastIndex() + 1
	s.Append(raftpb.HardState{Term: 1, Commit: index}, []raftpb.Entry{{Index: index, Term: 1, Data: data}})
	return index
}

func checkpointAll(s *Stream, live ...uint64) {
	s.Checkpoint(Checkpoint{Index: s.LastIndex(), Term: 1, State: []byte("a small state"), Live: live}, s.LastIndex()+1)
}

func body(label string, size int) []byte { return fmt.Appendf(nil, "%-*s", size, label) }

func (r *rig) fetch(s *Stream, indexes ...uint64) (data [][]byte, err error) {
	r.await(func(done func()) {
		s.Fetch(indexes, 1<<30, func(d [][]byte, e error) {
			data, err = d, e
			done()
		})
	})
	return data, err
}
