package controller

import (
	"math"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func TestRatesAreRightWhenCountersPassThirtyTwoBits(t *testing.T) {
	var f figures
	for step := range uint64(2) {
		at := func(perSecond uint64) uint64 { return 1<<32 - 5 + step*perSecond }
		f.stats = queue.Stats{Published: at(10), Delivered: at(40), Extra: queue.ExtraStats{Acks: at(20), Redeliveries: at(30)}}
		f.sample(time.Duration(step+1) * time.Second)
	}
	if publish, deliver, others := f.rates(2 * time.Second); publish != 10 || deliver != 40 || others != (meta.TallyRates{Ack: 20, Redeliver: 30}) {
		t.Errorf("the rates are %v, %v and %+v", publish, deliver, others)
	}
}

// growthOver reports a queue's figures at some times, and returns the mean of the growth that is shown over a minute.
func growthOver(reports map[time.Duration]queue.Stats, from time.Duration) (mean float64) {
	const step = 100 * time.Millisecond
	var f figures
	for now := step; now < from+time.Minute; now += step {
		if stats, isReported := reports[now]; isReported {
			f.stats = stats
			f.sample(now)
		}
		if _, _, others := f.rates(now); now >= from {
			mean += others.Growth * float64(step) / float64(time.Minute)
		}
	}
	return mean
}

func TestGrowthIsTheChangeInDepthHoweverMessagesLeave(t *testing.T) {
	for name, c := range map[string]struct {
		after func(seconds uint64) queue.Stats
		want  float64
	}{
		"a backlog": {func(s uint64) queue.Stats { return queue.Stats{Published: 58 * s, Ready: int(58 * s)} }, 58},
		"a limit":   {func(s uint64) queue.Stats { return queue.Stats{Published: 58 * s, Ready: 100} }, 0},
		"requeues": {func(s uint64) queue.Stats {
			return queue.Stats{Delivered: 40 * s, Unacked: 5, Extra: queue.ExtraStats{Redeliveries: 40 * s}}
		}, 0},
		"acks of redeliveries": {func(s uint64) queue.Stats {
			return queue.Stats{Delivered: 40 * s, Ready: int(9000 - 40*s), Extra: queue.ExtraStats{Acks: 40 * s, Redeliveries: 40 * s}}
		}, -40},
	} {
		reports := map[time.Duration]queue.Stats{}
		for s := uint64(1); s < 130; s += 1 + s%4 {
			reports[time.Duration(s)*time.Second] = c.after(s)
		}
		if got := growthOver(reports, time.Minute); math.Abs(got-c.want) > 0.1 {
			t.Errorf("with %s it grows by %v", name, got)
		}
	}
}

func TestAQuietQueueThatIsEmptiedAgainHasNotGrown(t *testing.T) {
	reports := map[time.Duration]queue.Stats{time.Second: {}, 20 * time.Second: {Published: 1, Unacked: 1}, 21 * time.Second: {Published: 1, Delivered: 1, Extra: queue.ExtraStats{Acks: 1}}}
	if got := growthOver(reports, 0); math.Abs(got) > 0.001 {
		t.Errorf("it has grown by %v messages in a minute", 60*got)
	}
}
