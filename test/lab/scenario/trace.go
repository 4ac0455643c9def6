package scenario

import (
	"cmp"
	"context"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/fleet"
)

// startTrace follows the nodes through the events. The function that it returns reports the phases, until all that had a majority was done.
func (r *run) startTrace(ctx context.Context) (finish func()) {
	var nodes []fleet.Node
	for _, n := range r.Nodes() {
		nodes = append(nodes, inFleet(n))
	}
	r.trace = fleet.StartTrace(ctx, nodes)
	return func() {
		g, origin := r.watcher.goal(), time.Now().Add(-r.Engine.Now())
		phases := r.trace.Stop(origin.Add(g.intendedAt), origin.Add(cmp.Or(g.majorityAt, g.doneAt, r.Engine.Now())))
		phases.AddTo(r.figures)
		phases.Print(r.options.Log)
	}
}

func inFleet(n *cluster.Node) fleet.Node { return fleet.Node{Name: n.Name, Client: n.API()} }
