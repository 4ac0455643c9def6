package reconcile

import (
	"testing"
	"time"
)

// run plays ticks against a disk whose latency depends on the rate.
func run(p *Pace, ticks int, busy bool, latency func(rate float64) time.Duration) {
	for range ticks {
		p.Observe(latency(p.Rate()))
		p.Adjust(busy)
	}
}

func TestPaceFindsWhatFastAndSlowDisksCanBear(t *testing.T) {
	for _, quiet := range []time.Duration{200 * time.Microsecond, 3 * time.Millisecond, 20 * time.Millisecond} {
		p := NewPace()
		run(p, 20, false, func(float64) time.Duration { return quiet })
		run(p, 100, true, func(rate float64) time.Duration {
			if rate > 200 {
				return 3*quiet + 2*slack
			}
			return quiet
		})
		if p.Rate() < 100 || p.Rate() > 250 {
			t.Errorf("with a quiet latency of %v the rate is %.0f, and the disk bears 200", quiet, p.Rate())
		}
	}
}

func TestPaceNeverStopsAndStartsAfreshAfterARest(t *testing.T) {
	p := NewPace()
	quiet := func(float64) time.Duration { return time.Millisecond }
	run(p, 20, false, quiet)
	if run(p, 100, true, func(float64) time.Duration { return time.Second }); p.Rate() != rateMin {
		t.Errorf("under overload the rate is %.0f", p.Rate())
	}
	if run(p, 100, true, quiet); p.Rate() != rateMax {
		t.Errorf("with room to spare the rate is %.0f", p.Rate())
	}
	if run(p, restTicks+1, false, quiet); p.Rate() != rateStart {
		t.Errorf("after a rest the rate is %.0f", p.Rate())
	}
}

func TestTheByteRateFillsAFastLinkInASecondAndBacksOffAtOnce(t *testing.T) {
	const link = 1 << 30
	p := NewPace()
	run(p, 20, false, func(float64) time.Duration { return time.Millisecond })
	pull := func(ticks int, latency time.Duration) {
		for range ticks {
			p.Received(int64(min(p.ByteRate(), link) / 10))
			p.Observe(latency)
			p.Adjust(true)
		}
	}
	if pull(10, time.Millisecond); p.ByteRate() < link {
		t.Errorf("after a second the rate is %.0f", p.ByteRate())
	}
	pull(100, time.Millisecond)
	if pull(1, time.Second); p.ByteRate() >= link {
		t.Errorf("after a slow tick the rate is %.0f", p.ByteRate())
	}
}
