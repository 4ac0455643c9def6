package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/rig"
)

// diskPollInterval is how often the fullest disk is looked for.
const diskPollInterval = 500 * time.Millisecond

// noteFullness reports how full the active nodes are, in percent, under a prefix.
func (r *run) noteFullness(prefix string, status observe.Status) {
	if len(r.Config.Disks) == 0 {
		return // The nodes share one disk, so they are all alike.
	}
	fullest, all := status.Fullness()
	r.figures[prefix+"fullest_percent"], r.figures[prefix+"cluster_percent"] = fullest, all
	r.figures[prefix+"fullest_over_points"] = fullest - all
}

// watchDisks looks for the fullest that any node gets. The function that it returns stops it, and reports that.
func (r *run) watchDisks(ctx context.Context) (stop func()) {
	if len(r.Config.Disks) == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	api, found := r.Nodes()[0].API(), make(chan float64)
	go func() {
		peak := 0.0
		for rig.Sleep(ctx, diskPollInterval) == nil {
			status, _ := api.Status(ctx) // An error shows no node.
			fullest, _ := status.Fullness()
			peak = max(peak, fullest)
		}
		found <- peak
	}()
	return func() {
		cancel()
		r.figures["peak_fullest_percent"] = <-found
	}
}

// sumMetrics adds up some counters over the nodes that are awake.
func (r *run) sumMetrics(ctx context.Context, names ...string) (sum float64, err error) {
	for _, n := range r.Where((*cluster.Node).Awake) {
		metrics, failure := n.API().Metrics(ctx)
		err = errors.Join(err, failure)
		for _, name := range names {
			sum += metrics[name]
		}
	}
	return sum, err
}

func (r *run) receivedBytes(ctx context.Context) float64 {
	sum, _ := r.sumMetrics(ctx, "drover_snapshot_received_bytes_total") // A node that is starting has received nothing.
	return sum
}

// shift makes other queues the busy ones.
func (r *run) shift(context.Context, step) error {
	r.Notef("other queues become the busy ones")
	r.Engine.Shift()
	return nil
}

// observe lets time pass, and reports how evenly the nodes worked and how much moved.
func (r *run) observe(ctx context.Context, s step) error {
	moves := func() (float64, error) {
		return r.sumMetrics(ctx, "drover_member_changes_total", "drover_handovers_total")
	}
	nodes := r.Where((*cluster.Node).Awake)
	used := make([]time.Duration, len(nodes))
	for i, n := range nodes {
		used[i] = -n.Usage().CPU
	}
	before, errBefore := moves()
	if err := rig.Sleep(ctx, s.For); err != nil {
		return err
	}
	after, errAfter := moves()
	for i, n := range nodes {
		used[i] += n.Usage().CPU
	}
	slices.Sort(used)
	median := (used[len(used)/2] + used[(len(used)-1)/2]) / 2
	ratio := float64(used[len(used)-1]) / float64(max(median, 1))
	r.figures[s.As+"_busiest_cpu"], r.figures[s.As+"_move_steps"] = ratio, after-before
	r.Notef("%s: the busiest node used %.2f times the median's CPU; %.0f steps of moves", s.As, ratio, after-before)
	return errors.Join(errBefore, errAfter)
}

// noteExcessMoved compares the bytes that have moved with those that the drained nodes held.
func (r *run) noteExcessMoved(ctx context.Context, drained map[string]bool) {
	var needed int64
	for name := range drained {
		needed += r.before.Node(name).Bytes
	}
	if needed > 0 && r.scenario.Load.Backlog.Bytes > 0 {
		r.figures["moved_over_needed"] = (r.receivedBytes(ctx) - r.receivedBefore) / float64(needed)
	}
}
