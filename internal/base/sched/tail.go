package sched

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Moves answer for the tail of the confirms, since that is what clients notice. A mean that has grown by half may
// leave the tail where it was, and on a busy network it does so for many other reasons. See journal/one-pace-for-moves.md.

const (
	// A confirm is late if it exceeds the usual 99th percentile of a second by lateFactor times the pace's tolerance. At the
	// balanced pace that is twice the percentile. A lateShare of the confirms may be late.
	lateFactor = 1 / 0.3
	lateShare  = 0.02
	// However far the tail lies from the mean, that may grow by only spreadMax times the pace's tolerance.
	spreadMax = 2.5
)

// harm is the slowdown that moves answer for, on the scale of the pace's tolerance. Late confirms show a delay that few
// meet. The mean shows one that all meet, which adds as much to the 99th percentile, and so counts as a part of that.
func (t Tally) harm(tolerance float64) float64 {
	confirms := float64(t.Confirms + priorConfirms)
	return max(float64(t.Late)/confirms/lateShare*tolerance, t.slowdown()/min(1+t.Spread/confirms, spreadMax))
}

// tail counts this node's late confirms.
type tail struct {
	micros *hdrhistogram.Histogram // of this rest period
	p99s   []time.Duration         // of the last rest periods that moves did not disturb
	usual  time.Duration           // zero until it is known
	late   uint64                  // since the last tally
}

func newTail() tail { return tail{micros: hdrhistogram.New(1, time.Minute.Microseconds(), 1)} }

func (t *tail) add(took time.Duration, tolerance float64) {
	if t.usual > 0 && took > time.Duration((1+lateFactor*tolerance)*float64(t.usual))+2*slack {
		t.late++
	}
	_ = t.micros.RecordValue(min(took, time.Minute).Microseconds()) // It is in range.
}

// learn takes the rest period that has ended as a usual one.
func (t *tail) learn() { t.usual = medianWith(&t.p99s, t.quantile(99)) }

func (t *tail) quantile(percent float64) time.Duration {
	return time.Duration(t.micros.ValueAtQuantile(percent)) * time.Microsecond
}

// medianWith adds a figure to those of the last few rest periods, and returns their median.
func medianWith(last *[]time.Duration, figure time.Duration) time.Duration {
	*last = append(lastOf(*last, usualPeriods-1), figure)
	return slices.Sorted(slices.Values(*last))[len(*last)/2]
}

func lastOf(figures []time.Duration, n int) []time.Duration { return figures[max(len(figures)-n, 0):] }
