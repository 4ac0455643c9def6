package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/rig"
)

// The faults of a machine that hangs or slows down, and goes on answering.

// halfDeadDrainMax is how long a drain may take beside one such machine. That is far more than it needs, on any number of cores.
const halfDeadDrainMax = 2 * time.Minute

// lasting gives one node some faults until the heal.
func lasting(verb string, draw func(*run) cluster.Faults) func(*run, context.Context) error {
	return func(r *run, _ context.Context) error {
		n := r.victims(verb, 1)[0]
		r.undo = append(r.undo, func() error { return n.Inject(cluster.Faults{}) })
		return n.Inject(draw(r))
	}
}

func (r *run) stallNowAndThen(ctx context.Context) error {
	n := r.victims("stall now and then the disk of", 1)[0]
	stall := func(isOn bool) error { return n.Inject(cluster.Faults{DiskStall: isOn}) }
	r.inRhythm(ctx, r.between(300*time.Millisecond, 3*time.Second), r.between(500*time.Millisecond, 7*time.Second), stall)
	return nil
}

func (r *run) stutter(ctx context.Context) error {
	n := r.victims("stutter", 1)[0]
	r.inRhythm(ctx, r.between(100*time.Millisecond, time.Second), r.between(20*time.Millisecond, 500*time.Millisecond), pauser(n))
	return nil
}

// starve lets some nodes run only in short slices, as on a crowded host.
func (r *run) starve(ctx context.Context) error {
	r.inRhythm(ctx, r.between(20*time.Millisecond, 80*time.Millisecond), 20*time.Millisecond, pauser(r.victims("starve", len(r.Nodes()))...))
	return nil
}

func pauser(nodes ...*cluster.Node) func(isOn bool) error {
	return func(isOn bool) error {
		for _, n := range nodes {
			if isOn {
				n.Pause()
			} else {
				n.Resume()
			}
		}
		return nil
	}
}

func (r *run) fillLink(context.Context) error {
	r.Cap(r.victims("cap the link of", 1)[0], 128<<10<<r.random.IntN(4))
	return nil
}

// inRhythm turns a fault on for a length of time and then off for a gap, again and again until the heal.
func (r *run) inRhythm(ctx context.Context, length, gap time.Duration, turn func(isOn bool) error) {
	r.Notef("for %v, with gaps of %v", length.Round(time.Millisecond), gap.Round(time.Millisecond))
	ctx, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = turn(true)
			_ = rig.Sleep(ctx, length)
			err = errors.Join(err, turn(false))
			_ = rig.Sleep(ctx, gap)
		}
		ended <- err
	}()
	// It ends first, so that it cannot undo what another fault's end has done.
	r.undo = slices.Insert(r.undo, 0, func() error {
		stop()
		return <-ended
	})
}

// awaitDrains requires every drain to end while one half-dead machine is all that is wrong.
func (r *run) awaitDrains(ctx context.Context) error {
	began := time.Now()
	for {
		status := r.status(ctx)
		draining := r.Where(func(n *cluster.Node) bool { return r.drained[n.Name] && status.Node(n.Name).State != "drained" })
		switch took := time.Since(began); {
		case len(draining) == 0:
			r.Report.Figures["half_dead_drain_s"] = max(r.Report.Figures["half_dead_drain_s"], took.Seconds())
			r.Notef("no drain is under way, after %.1f s", took.Seconds())
			return nil
		case took > halfDeadDrainMax:
			r.Report.Violate(history.Violationf(history.NotConverged, list(draining), "still draining beside one half-dead node: %+v", status))
			return errNotConverged
		}
		if err := rig.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}
