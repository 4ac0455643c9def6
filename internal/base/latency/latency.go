// Package latency counts how long each stage of a message's way takes on one node, so
// that a slow tail can be traced to where the time goes.
//
//	publish   Gateway → (Metadata) → Link → Quorum (Sync, Link, Sync) → Link → Write
//	                                 └────────────── Confirm ────────────────┘
//	delivery  (Fetch) → Link → Write
//
// Each step on each node also waits for that node's Loop. Stages overlap, and count
// different things (messages, frames, batches), so their figures do not add up.
//
// An observation is two atomic additions.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Stage is a part of a message's way.
type Stage uint8

// The stages.
const (
	// Confirm is from when a session takes a publish until its queue has saved it.
	Confirm Stage = iota
	// Gateway is from reading a publish until it is routed, any blocking included.
	Gateway
	// Metadata is a lookup of a queue or a lease on an exchange, when none was cached.
	Metadata
	// Link is a round trip to another node, with the waits for both loops.
	Link
	// Loop is from when a turn's first event was posted until the turn's output has left.
	Loop
	// Turn is one turn of a loop, during which all other events wait.
	Turn
	// Sync is from asking for what was written to be durable until it is.
	Sync
	// Quorum is from proposing an entry until a majority has synced it.
	Quorum
	// Fetch is a leader's read of messages from disk, when they were not in memory.
	Fetch
	// Write is from when confirms and deliveries are ready until the client's socket has taken them.
	Write

	// Stages is the number of stages.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"confirm", "gateway", "metadata", "link", "loop", "turn", "sync", "quorum", "fetch", "write"}[s]
}

// Buckets double from firstBound, up to 33 s. One more takes all that is longer.
const (
	firstBound = 125 * time.Microsecond
	buckets    = 19
)

// Recorder holds a histogram for each stage. Any goroutine may use it, and a nil one records nothing.
type Recorder struct {
	stages [Stages]struct {
		counts [buckets + 1]atomic.Uint64
		micros atomic.Uint64
	}
}

// Observe records that a stage took d.
func (r *Recorder) Observe(s Stage, d time.Duration) { r.ObserveMany(s, d, 1) }

// ObserveMany records that a stage took d for each of count things.
func (r *Recorder) ObserveMany(s Stage, d time.Duration, count int) {
	if r == nil {
		return
	}
	d = max(d, 1)
	h := &r.stages[s]
	h.counts[min(bits.Len64(uint64((d-1)/firstBound)), buckets)].Add(uint64(count))
	h.micros.Add(uint64(d/time.Microsecond) * uint64(count))
}

// Total returns the sum and the number of a stage's observations.
func (r *Recorder) Total(s Stage) (sum time.Duration, count uint64) {
	for i := range buckets + 1 {
		count += r.stages[s].counts[i].Load()
	}
	return time.Duration(r.stages[s].micros.Load()) * time.Microsecond, count
}

// Histogram is a stage's observations so far, in Prometheus's terms.
type Histogram struct {
	Count      uint64
	SumSeconds float64
	// AtMost counts the observations of up to so many seconds.
	AtMost map[float64]uint64
}

// Read returns a stage's histogram.
func (r *Recorder) Read(s Stage) Histogram {
	if r == nil {
		r = new(Recorder)
	}
	h := Histogram{SumSeconds: float64(r.stages[s].micros.Load()) / 1e6, AtMost: map[float64]uint64{}}
	for i := range buckets + 1 {
		h.Count += r.stages[s].counts[i].Load()
		if i < buckets {
			h.AtMost[(firstBound << i).Seconds()] = h.Count
		}
	}
	return h
}
