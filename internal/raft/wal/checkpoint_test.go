package wal

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// BenchmarkDeepStream times what is done on the loop for a backlog of a million
// messages, at its worst: each has an entry to itself.
func BenchmarkDeepStream(b *testing.B) {
	const entries = 1_000_000
	c := Checkpoint{Index: entries, Term: 1, State: make([]byte, 6*entries)}
	for i := range uint64(entries) {
		c.Live = append(c.Live, i+1)
	}
	var install, checkpoint, erase time.Duration
	for b.Loop() {
		r := newRig(b, 1, Options{})
		timed := func(total *time.Duration, f func()) {
			r.await(r.log.Sync)
			start := time.Now()
			f()
			*total += time.Since(start)
		}
		s := r.log.Create(1, 1)
		timed(&install, func() { s.Install(Snapshot{Checkpoint: c}, raftpb.HardState{Term: 1}) })
		for _, index := range c.Live {
			if s.Fill(raftpb.Entry{Index: index, Data: []byte("body")}); index%4096 == 0 {
				r.await(r.log.Sync)
			}
		}
		timed(&checkpoint, func() { s.Checkpoint(c, entries+1) })
		timed(&erase, s.Erase)
	}
	b.ReportMetric(install.Seconds()*1e3/float64(b.N), "install-ms")
	b.ReportMetric(checkpoint.Seconds()*1e3/float64(b.N), "checkpoint-ms")
	b.ReportMetric(erase.Seconds()*1e3/float64(b.N), "erase-ms")
}
