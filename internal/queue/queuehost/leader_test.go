package queuehost

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// stream publishes one message each period, and returns the entries that it took and the longest wait for a confirm.
func stream(t *testing.T, lag, commit, period time.Duration) (entries int, longest time.Duration) {
	w := newWorld(t, 1, queue.Settings{})
	w.slowness, w.leader.loop.FeignedLag = commit, lag
	var p publisher
	var sentAt []time.Duration
	before := len(w.log)
	for next := w.Now(); p.sent < 100 || !p.answered(); w.RunFor(ms / 4) {
		if p.sent < 100 && w.Now() >= next {
			p.send(w.nodes[3], 1, 0)
			sentAt, next = append(sentAt, w.Now()), next+period
		}
		if !p.answered() {
			longest = max(longest, w.Now()-sentAt[len(p.answers)])
		}
	}
	return len(w.log) - before, longest
}

func TestEntriesGrowWhileTheLoopIsBusy(t *testing.T) {
	idle, _ := stream(t, 0, 15*ms, ms)
	busy, _ := stream(t, 5*ms, 15*ms, ms)
	if 2*busy > idle {
		t.Errorf("%d entries on a busy loop, and %d on an idle one", busy, idle)
	}
}

func TestGrowingCostsNoRoundTrip(t *testing.T) {
	for name, c := range map[string]struct{ lag, commit, period, extra time.Duration }{
		"an idle loop":      {busyLag / 2, 100 * ms, 60 * ms, 0},
		"a lone publisher":  {50 * ms, 10 * ms, 20 * ms, 0},
		"a distant network": {20 * ms, 200 * ms, 150 * ms, 0},
		"and a busy loop":   {5 * ms, 200 * ms, 10 * ms, growthLags * 5 * ms},
	} {
		_, usual := stream(t, 0, c.commit, c.period)
		if _, got := stream(t, c.lag, c.commit, c.period); got > usual+c.extra {
			t.Errorf("%s: a confirm took %v instead of %v", name, got, usual)
		}
	}
}

func TestOrderUnderFaultsOnBusyLoops(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			for _, n := range c.nodes {
				n.loop.FeignedLag = time.Duration(1+seed) * busyLag
			}
			c.run()
		})
	}
}
