package fleet

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/history"
	"github.com/drover-mq/drover/test/lab/observe"
	"github.com/drover-mq/drover/test/lab/report"
	"github.com/drover-mq/drover/test/lab/rig"
	"github.com/drover-mq/drover/test/lab/timeline"
)

const (
	pollInterval     = 200 * time.Millisecond
	progressInterval = 3 * time.Second
	reportPatience   = 10 * time.Second
	// listRest keeps listings, which cost the broker too, from slowing what they time.
	listRest = time.Second
	copies   = 3
)

// Goal is the state that a cluster should reach.
type Goal struct {
	Nodes []Node // the first is the one asked about the cluster
	// Gone must hold nothing in the end, and Down cannot be asked.
	Gone, Down map[string]bool
	// Majority is content once every queue that has a majority has moved, and status names the rest.
	Majority bool
	Since    time.Time // the origin of the figures
	Log      io.Writer
}

// Await polls until the goal is reached, and records when, or else why not once ctx ends.
func (g Goal) Await(ctx context.Context, r *report.Report) {
	var moves observe.Moves
	var toldAt, listedAt time.Time
	var objections []history.Violation
	progress := "no status yet"
	for rig.Sleep(ctx, pollInterval) == nil {
		status, err := g.Nodes[0].Status(ctx)
		now := time.Now()
		if progress = status.String(); err != nil {
			progress = err.Error()
		}
		if now.Sub(toldAt) > progressInterval {
			toldAt = now
			fmt.Fprintf(g.Log, "%6.1fs  %s\n", now.Sub(g.Since).Seconds(), progress)
		}
		// Once only blocked moves are left, the counts stand still.
		quiet := status.Moves == moves
		moves = status.Moves
		switch {
		case err != nil || now.Sub(listedAt) < listRest:
			continue
		case g.Majority && quiet:
			if g.majorityMoved(ctx, r) {
				return
			}
		case !g.Majority && g.claimed(status):
			if r.Figures["claimed_done_s"] == 0 {
				r.Figures["claimed_done_s"] = now.Sub(g.Since).Seconds()
			}
			if objections = g.verify(ctx, status, r); len(objections) == 0 {
				r.Figures["done_s"] = now.Sub(g.Since).Seconds()
				return
			}
			fmt.Fprintf(g.Log, "status says done, against %d objections such as: %v\n", len(objections), objections[0])
		default:
			continue
		}
		listedAt = time.Now()
	}
	r.Violate(history.Violationf(history.NotConverged, "cluster", "not done after %v: %s", time.Since(g.Since).Round(time.Second), progress))
	r.Violate(objections...)
}

func (g Goal) claimed(status observe.Status) bool {
	// A drain can be done while a staying node is down, and then the cluster does not call itself converged.
	excused := false
	for _, n := range g.Nodes {
		switch line := status.Node(n.Name); {
		case g.Gone[n.Name]:
			if line.State != "drained" && (line.Live || line.Copies > 0 || line.State == "draining") {
				return false
			}
		case g.Down[n.Name]:
			excused = len(g.Gone) > 0
		case !line.Live || line.Copies == 0 && status.Queues > 0:
			return false
		}
	}
	return status.Converged || excused
}

// verify compares metadata with every reachable node's own account.
func (g Goal) verify(ctx context.Context, status observe.Status, r *report.Report) []history.Violation {
	inv := history.Inventory{Copies: copies, Gone: g.Gone, Zones: map[string]string{}, Racks: map[string]string{}}
	for _, n := range status.Nodes {
		inv.Zones[n.Name], inv.Racks[n.Name] = n.Zone, path.Join(n.Zone, n.Rack)
	}
	found := inv.CheckEnd(ctx, lister(g), status.Converged)
	most := 0
	for _, held := range inv.Replicas {
		most = max(most, len(held))
	}
	if r.Figures["queues"] = float64(len(inv.Queues)); most > 0 {
		r.Figures["balance"] = float64(most*(len(g.Nodes)-len(g.Gone))) / float64(copies*len(inv.Queues))
	}
	return found
}

// lister implements history.Lister.
type lister Goal

func (l lister) Queues(ctx context.Context) ([]history.Placement, error) {
	return l.Nodes[0].Queues(ctx)
}

func (l lister) Replicas(ctx context.Context) (map[string][]history.Replica, error) {
	reachable := slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return l.Down[n.Name] })
	return askAll(ctx, reachable, Node.Replicas)
}

func (g Goal) majorityMoved(ctx context.Context, r *report.Report) bool {
	queues, err := g.Nodes[0].Queues(ctx)
	if err != nil || len(queues) == 0 {
		return false
	}
	stuck := map[string]bool{}
	for _, q := range queues {
		if q.Settled(copies) && !slices.ContainsFunc(q.Voters, func(node string) bool { return g.Gone[node] }) {
			continue
		}
		if timeline.HasMajority(q, g.Down) {
			return false
		}
		stuck[q.Name] = true
	}
	r.Figures["majority_done_s"], r.Figures["no_majority"] = time.Since(g.Since).Seconds(), float64(len(stuck))
	for deadline := time.Now().Add(reportPatience); len(stuck) > 0 && time.Now().Before(deadline) && rig.Sleep(ctx, pollInterval) == nil; {
		status, _ := g.Nodes[0].Status(ctx) // An error names no queue.
		for _, b := range status.Blocked {
			delete(stuck, b.Queue)
		}
	}
	for name := range stuck {
		r.Violate(history.Violationf(history.Unreported, name, "it cannot move, and status did not say so within %v", reportPatience))
	}
	return true
}
