package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/rig"
)

const commandTimeout = 15 * time.Second

func (r *run) active() []*cluster.Node {
	return r.Where(func(n *cluster.Node) bool { return !r.drained[n.Name] })
}

func (r *run) rackOf(n *cluster.Node) []*cluster.Node {
	return r.Where(func(other *cluster.Node) bool { return other.Rack == n.Rack })
}

// pick draws so many different nodes.
func (r *run) pick(from []*cluster.Node, count int) []*cluster.Node {
	from = slices.Clone(from)
	r.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(count, len(from))]
}

// operate starts a move, as an operator might at the worst of times.
func (r *run) operate(ctx context.Context) error {
	leaving := r.pick(r.active(), 1+r.random.IntN(2))
	if r.random.IntN(2) == 0 {
		leaving = r.rackOf(leaving[0])
	}
	drained := r.Where(func(n *cluster.Node) bool { return r.drained[n.Name] })
	switch choice := r.random.IntN(10); {
	case choice == 0:
		return nil
	case choice < 7 && r.canSpare(leaving):
		return r.command(ctx, leaving, true, "drain", "--detach")
	case choice != 9 && len(drained) > 0:
		return r.command(ctx, r.pick(drained, 1+r.random.IntN(len(drained))), false, "undrain")
	case len(r.Nodes()) < r.config.Nodes*3/2:
		n, err := r.Add(fmt.Sprint("r", 1+r.random.IntN(r.Racks)))
		if err == nil {
			r.Notef("add %s in %s", n.Name, n.Rack)
		}
		return err
	}
	return nil
}

func (r *run) canSpare(leaving []*cluster.Node) bool {
	staying := slices.DeleteFunc(r.active(), func(n *cluster.Node) bool { return slices.Contains(leaving, n) })
	racks := map[string]bool{}
	for _, n := range staying {
		racks[n.Rack] = true
	}
	return len(staying) >= min(activeMin, r.config.Nodes) && len(racks) >= 3
}

// command repeats a drain or undrain until it is accepted. The cluster may still be
// recovering, and a command that fails leaves its outcome unknown.
func (r *run) command(ctx context.Context, nodes []*cluster.Node, drained bool, args ...string) error {
	args = append(args, cluster.Names(nodes)...)
	for _, n := range nodes {
		r.drained[n.Name] = drained
		r.Endpoint(n).Avoid(drained)
	}
	active := r.active()
	for try, deadline := 0, time.Now().Add(rig.HealLimit); ; try++ {
		attempt, cancel := context.WithTimeout(ctx, commandTimeout)
		_, err := cluster.Output(r.Command(attempt, active[try%len(active)], args...))
		cancel()
		if err == nil {
			r.Notef("%s", strings.Join(args, " "))
			return nil
		}
		if time.Now().After(deadline) {
			r.Report.Violate(history.Violationf(history.Unavailable, "metadata", "%v", err))
			return errNotConverged
		}
		if err := rig.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}
