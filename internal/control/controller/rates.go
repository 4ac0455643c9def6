package controller

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A meter measures the rate of one of a queue's counters. Every queue has five, so they keep only the counter's low bits.
type meter struct {
	count     uint32
	perSecond float32
}

func (m meter) append(b []byte) []byte {
	return wire.Uint(wire.Uint(b, m.count), math.Float32bits(m.perSecond))
}

func readMeter(r *wire.Reader) meter {
	return meter{uint32(r.Uint()), math.Float32frombits(uint32(r.Uint()))}
}

// sampleDepth shows each change for rateSpanMax in all, whenever the next report comes. A quiet queue reports its message's
// coming and its going after gaps of different lengths, so rates over those gaps would not add up to zero.
func (f *figures) sampleDepth(span time.Duration) {
	m, depth := &f.depth, uint32(f.stats.Ready+f.stats.Unacked)
	if f.sampled != 0 {
		unshown := float64(m.perSecond) * (rateSpanMax - span).Seconds()
		m.perSecond = float32((unshown + float64(int32(depth-m.count))) / rateSpanMax.Seconds())
	}
	m.count = depth
}

func (f *figures) sample(now time.Duration) {
	span := min(now-f.sampled, rateSpanMax)
	if f.sampled != 0 && span < rateSpanMin {
		return
	}
	s := &f.stats
	for i, count := range [...]uint64{s.Published, s.Delivered, s.Extra.Acks, s.Extra.Redeliveries} {
		m := &f.meters[i]
		if rise := int32(uint32(count) - m.count); f.sampled != 0 && rise >= 0 { // A new leader may be behind the last one.
			m.perSecond = float32(float64(rise) / span.Seconds())
		}
		m.count = uint32(count)
	}
	f.sampleDepth(span)
	f.sampled = now
}

func (f *figures) stopMeters() {
	f.depth.perSecond = 0
	for i := range f.meters {
		f.meters[i].perSecond = 0
	}
}

// rates are in messages a second.
func (f *figures) rates(now time.Duration) (publish, deliver float64, others meta.TallyRates) {
	if now-f.sampled > rateSpanMax {
		return 0, 0, others
	}
	of := func(i int) float64 { return float64(f.meters[i].perSecond) }
	return of(0), of(1), meta.TallyRates{Ack: of(2), Redeliver: of(3), Growth: float64(f.depth.perSecond)}
}
