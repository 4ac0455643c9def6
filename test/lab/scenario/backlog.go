package scenario

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/rawcopy"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
)

// These events and figures concern deep backlogs.

func (r *run) consume(_ context.Context, s step) error {
	r.Notef("consume the backlogs")
	r.consumingSince = r.Engine.Now()
	r.Engine.ConsumeBacklogs(cmp.Or(s.Share, 1), s.Rate)
	return nil
}

func (r *run) awaitConsumed(ctx context.Context, _ step) error {
	if !r.Engine.AwaitConsumed(ctx, rig.Patience) {
		return cmp.Or(ctx.Err(), errors.New("the backlogs are not delivered"))
	}
	consumed := 0
	for _, b := range r.Engine.Backlogs() {
		consumed += b.Consumed
	}
	r.figures["consume_rate"] = float64(consumed) / (r.Engine.Now() - r.consumingSince).Seconds()
	r.Notef("consumed %d messages of the backlogs", consumed)
	return nil
}

// coldRestart stops the nodes, drops their files from the kernel's cache, and times
// them from their start until every queue has confirmed, and every backlog has delivered.
func (r *run) coldRestart(ctx context.Context, s step) error {
	if err := errors.Join(r.kill(ctx, s), together(s.nodes, (*cluster.Node).DropCache)); err != nil {
		return err
	}
	r.Engine.ConsumeBacklogs(0, 0)
	return r.Timed("restart_s", "the restarted nodes served every queue", func() error {
		if err := errors.Join(r.revive(ctx, s), r.awaitConfirms(ctx, s)); err != nil {
			return err
		}
		if !r.Engine.AwaitFirstDeliveries(ctx, rig.Patience) {
			return cmp.Or(ctx.Err(), errors.New("a backlog is not delivered"))
		}
		return nil
	})
}

// measureDisk compares the room that the nodes' files take with the bodies still queued.
func (r *run) measureDisk(context.Context, step) error {
	var used, live int64
	for _, n := range r.Nodes() {
		bytes, err := n.DiskUsed()
		if err != nil {
			return err
		}
		used += bytes
	}
	for _, b := range r.Engine.Backlogs() {
		live += b.Bytes * int64(r.copies())
	}
	nodes := float64(len(r.Nodes()))
	r.figures["disk_used_mb"], r.figures["disk_live_mb"] = float64(used)/1e6/nodes, float64(live)/1e6/nodes
	r.figures["disk_allowance_mb"] = r.figures["disk_used_mb"] - 1.2*r.figures["disk_live_mb"]
	return nil
}

// noteMoved records the bytes of backlog that each new copy's node was sent by each node that lost one.
func (r *run) noteMoved(after []history.Placement) {
	backlogs, voters := r.Engine.Backlogs(), votersByName(r.harm.Before)
	r.movedBytes = map[[2]string]int64{}
	for _, q := range after {
		b, has := backlogs[q.Name]
		if !has {
			continue
		}
		before := voters[q.Name]
		left := slices.DeleteFunc(slices.Clone(before), func(n string) bool { return slices.Contains(q.Voters, n) })
		for _, to := range q.Voters {
			if !slices.Contains(before, to) && len(left) > 0 {
				r.movedBytes[[2]string{left[0], to}] += b.Bytes
				left = left[1:]
			}
		}
		r.figures["backlog_stall_ms"] = max(r.figures["backlog_stall_ms"], float64(b.LongestGap)/float64(time.Millisecond))
	}
}

// copyRaw runs after the backlogs were consumed, when the disk has room and the nodes are idle.
func (r *run) copyRaw(ctx context.Context) error {
	if len(r.movedBytes) == 0 {
		return nil
	}
	// A node stores more than the bodies, and for small ones that matters.
	var bodies, stored int64
	senders := map[string]bool{}
	for route, bytes := range r.movedBytes {
		bodies, senders[route[0]] = bodies+bytes, true
	}
	for name := range senders {
		stored += r.before.Node(name).Bytes
	}
	var sizes []int64
	for _, bytes := range r.movedBytes {
		sizes = append(sizes, int64(float64(bytes)*max(1, float64(stored)/float64(bodies))))
	}
	took, checked, err := rawcopy.Local(ctx, r.Dir, sizes)
	if err != nil {
		return err
	}
	r.figures["moved_mb"] = float64(max(bodies, stored)) / 1e6
	r.figures["raw_copy_s"], r.figures["checked_copy_s"] = took.Seconds(), checked.Seconds()
	if whole, returned := r.figures["whole_s"]; returned {
		r.figures["whole_less_twice_raw_s"] = whole - 2*took.Seconds()
	} else {
		done, moved := r.figures["done_s"], r.figures["moved_mb"]
		r.figures["done_over_raw"], r.figures["done_less_twice_raw_s"] = done/took.Seconds(), done-2*took.Seconds()
		r.figures["done_over_checked"], r.figures["moved_mb_per_s"] = done/checked.Seconds(), moved/done
		r.figures["move_cpu_s_per_gb"] = (r.figures["move_cores"] - r.figures["steady_cores"]) * r.moveTook.Seconds() / (moved / 1000)
	}
	r.Logf("plain copies of the same %s MB took %s s, and checked ones %s s", report.Number(r.figures["moved_mb"]), report.Number(took.Seconds()), report.Number(checked.Seconds()))
	return nil
}

// compareTails sets the worst 5 s during the events against the worst 5 s before them.
func (r *run) compareTails() {
	summary := r.Report.Summary()
	during := cmp.Or(summary["during_with_leader_worst5s_p99_ms"], summary["during_worst5s_p99_ms"])
	if steady := summary["before_worst5s_p99_ms"]; steady > 0 && during > 0 {
		r.figures["p99_over_steady"] = during / steady
	}
}
