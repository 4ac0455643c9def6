package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/history"
)

const backlogRack = "backlog-rack"

// selectNodes resolves selectors, in the order given; docs/internals/lab.md lists them.
func (r *run) selectNodes(ctx context.Context, selectors []string) ([]*cluster.Node, error) {
	var selected []*cluster.Node
	for _, selector := range selectors {
		name, limit, limited := strings.Cut(selector, ":")
		nodes, err := r.selectAll(ctx, name)
		if err != nil {
			return nil, err
		}
		count := len(nodes)
		if limited {
			count, err = strconv.Atoi(limit)
		}
		if err != nil || count < 1 || count > len(nodes) {
			return nil, fmt.Errorf("%q selects no nodes, or more than there are", selector)
		}
		for _, n := range nodes[:count] {
			if !slices.Contains(selected, n) {
				selected = append(selected, n)
			}
		}
	}
	return selected, nil
}

func (r *run) selectAll(ctx context.Context, name string) ([]*cluster.Node, error) {
	named := func(name string) []*cluster.Node {
		return r.Where(func(n *cluster.Node) bool {
			return name == n.Name || name == n.Rack || name == n.Zone && name != "" || name == "all"
		})
	}
	if isDrawn(name) {
		return r.draw(name), nil
	}
	switch spec := r.scenario.Load; name {
	case "metadata-leader":
		status, err := r.watcher.observer().API().Status(ctx)
		return named(status.MetadataLeader), err
	case "busiest-leader":
		return named(r.placement(spec.QueueName(0)).Leader), nil
	case backlogRack:
		for _, n := range named(r.placement(spec.QueueName(spec.BacklogRank(0))).Leader) {
			return named(n.Rack), nil
		}
	case "backlog-copies":
		q := r.placement(spec.QueueName(spec.BacklogRank(0)))
		followers := r.Where(func(n *cluster.Node) bool { return n.Name != q.Leader && slices.Contains(q.Voters, n.Name) })
		return append(named(q.Leader), followers...), nil
	case "down":
		down := r.watcher.goal().down
		return r.Where(func(n *cluster.Node) bool { return down[n.Name] }), nil
	case "partner":
		if r.partner == "" {
			r.partner = r.findPartner()
		}
		return named(r.partner), nil
	}
	return named(name), nil
}

func isDrawn(selector string) bool { return strings.HasPrefix(selector, "any-") }

// draw gives each selector a node of its own, which it keeps. "any-r6-a" draws from a rack or a zone, and "any-a" from the nodes that no event drains by name.
func (r *run) draw(selector string) []*cluster.Node {
	if r.drawn[selector] == nil {
		from, _, isNarrowed := strings.Cut(strings.TrimPrefix(selector, "any-"), "-")
		free := r.Where(func(n *cluster.Node) bool {
			names := func(s string) bool { return s == n.Name || s == n.Rack || s == n.Zone }
			drains := func(e Event) bool { return e.Do == "drain" && slices.ContainsFunc(e.Nodes, names) }
			if slices.Contains(slices.Collect(maps.Values(r.drawn)), n) {
				return false
			} else if isNarrowed {
				return names(from)
			}
			return !slices.ContainsFunc(r.scenario.Events, drains)
		})
		if len(free) == 0 {
			return nil
		}
		r.drawn[selector] = free[r.random.IntN(len(free))]
	}
	return []*cluster.Node{r.drawn[selector]}
}

// findPartner returns the staying node that shares most queues with the nodes that are
// down: the one whose failure hurts most, wherever the planner put things.
func (r *run) findPartner() string {
	g, shared := r.watcher.goal(), map[string]int{}
	racks := map[string]bool{}
	for _, n := range r.Nodes() {
		racks[n.Rack] = racks[n.Rack] || g.down[n.Name] || g.drained[n.Name]
	}
	for _, q := range r.harm.Before {
		if slices.ContainsFunc(q.Voters, func(node string) bool { return g.down[node] }) {
			for _, node := range q.Voters {
				shared[node]++
			}
		}
	}
	best := ""
	for _, n := range r.Nodes() {
		if !racks[n.Rack] && shared[n.Name] > shared[best] {
			best = n.Name
		}
	}
	return best
}

// placement is where a queue was before the events.
func (r *run) placement(queue string) history.Placement {
	if i := slices.IndexFunc(r.harm.Before, func(q history.Placement) bool { return q.Name == queue }); i >= 0 {
		return r.harm.Before[i]
	}
	return history.Placement{}
}
