package fleet

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/drover-mq/drover/test/lab/rig"
)

// tracePeriod is how often a trace reads each node.
const tracePeriod = 200 * time.Millisecond

// sample is what one node had done by some time. Counters only grow.
type sample struct {
	at time.Duration
	// copies is a gauge, and so are the moves that the node leads: those that it has admitted, and those that wait for that.
	copies, running, queued float64
	steps, fetchedBytes     float64
	cpuSeconds, sentBytes   float64
	// lastSyncSeconds stands for all the syncs since the previous sample.
	syncs, lastSyncSeconds float64
}

func sampleOf(at time.Duration, metrics map[string]float64) sample {
	return sample{
		at: at, copies: metrics["drover_groups"],
		running: metrics["drover_led_moves_running"], queued: metrics["drover_led_moves_waiting"],
		steps: metrics["drover_member_changes_total"], fetchedBytes: metrics["drover_snapshot_received_bytes_total"],
		cpuSeconds: metrics["process_cpu_seconds_total"], sentBytes: metrics["drover_peer_sent_bytes_total"],
		syncs: metrics["drover_log_syncs_total"], lastSyncSeconds: metrics["drover_log_last_sync_seconds"],
	}
}

// Trace reads every node's metrics five times a second, to show where a move's time goes. That costs the nodes a little.
type Trace struct {
	ctx     context.Context
	stop    context.CancelFunc
	began   time.Time
	reading sync.WaitGroup
	samples map[string]*[]sample // by node
}

// StartTrace begins to read, and returns once every node has had its first turn.
func StartTrace(ctx context.Context, nodes []Node) *Trace {
	t := &Trace{began: time.Now(), samples: map[string]*[]sample{}}
	t.ctx, t.stop = context.WithCancel(ctx)
	for _, n := range nodes {
		t.Follow(n)
	}
	rig.Sleep(ctx, 2*tracePeriod)
	return t
}

// Follow adds a node. Nodes are read at different moments, since on one machine they would stall together.
func (t *Trace) Follow(n Node) {
	samples := new([]sample)
	t.samples[n.Name] = samples
	t.reading.Go(func() {
		due := time.Now().Add(rand.N(tracePeriod))
		for rig.Sleep(t.ctx, time.Until(due)) == nil {
			if metrics, err := n.Metrics(t.ctx); err == nil && metrics["drover_responsive"] == 1 {
				*samples = append(*samples, sampleOf(time.Since(t.began), metrics))
			}
			due = due.Add(tracePeriod * (time.Since(due)/tracePeriod + 1))
		}
	})
}

// Stop ends the trace, and divides the time from one moment to another into phases.
func (t *Trace) Stop(from, to time.Time) Phases {
	time.Sleep(time.Until(to.Add(2 * tracePeriod)))
	t.stop()
	t.reading.Wait()
	byName := map[string][]sample{}
	for name, samples := range t.samples {
		byName[name] = within(*samples, from.Sub(t.began), to.Sub(t.began))
	}
	return phasesOf(byName)
}

// within returns the samples from the last before one time to the first after another, timed from the former.
func within(samples []sample, from, to time.Duration) (kept []sample) {
	for _, s := range samples {
		isPast := s.at > to
		if s.at -= from; s.at <= 0 {
			kept = kept[:0]
		}
		if kept = append(kept, s); isPast {
			break
		}
	}
	return kept
}
