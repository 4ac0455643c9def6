package history

import (
	"context"
	"maps"
	"slices"
)

// Lister reads a running cluster.
type Lister interface {
	Queues(context.Context) ([]Placement, error)
	Replicas(context.Context) (map[string][]Replica, error)
}

// CheckEnd is Check for a cluster in which queues may go on moving after a drain, as when nodes are evened out.
//
// Listings take time, so it lists the queues both before and after the nodes' copies. A queue that stood still meanwhile gets the
// whole of Check. One that moved must already be clear of the nodes that are gone, and have enough copies in distinct racks. It
// gets the whole of Check in a later round. If the cluster had called itself converged, a move in the first listing is a finding.
//
// It leaves the first listings in inv.
func (inv *Inventory) CheckEnd(ctx context.Context, cluster Lister, wasConverged bool) []Violation {
	before, err := cluster.Queues(ctx)
	var unproven map[string]bool // nil in the first round, which is for all queues
	for round := inv; err == nil; round = new(*inv) {
		round.Queues = before
		if round.Replicas, err = cluster.Replicas(ctx); err != nil {
			break
		}
		if len(round.Check()) == 0 {
			return nil
		}
		var after []Placement
		if after, err = cluster.Queues(ctx); err != nil {
			break
		}
		moving := movingBetween(before, after, wasConverged && unproven == nil)
		if found := round.checkAround(moving); len(found) > 0 {
			return found
		}
		stillUnproven := map[string]bool{}
		for name := range moving {
			if unproven == nil || unproven[name] {
				stillUnproven[name] = true
			}
		}
		if before, unproven = after, stillUnproven; len(unproven) == 0 {
			return nil
		}
	}
	found := []Violation{Violationf(NotConverged, "cluster", "%v", err)}
	for _, name := range slices.Sorted(maps.Keys(unproven)) {
		found = append(found, Violationf(NotConverged, name, "it was moving in every listing"))
	}
	return found
}

// movingBetween returns the later placements of the queues that may have moved between two listings.
func movingBetween(before, after []Placement, mustBeSettled bool) map[string]Placement {
	later := make(map[string]Placement, len(after))
	for _, q := range after {
		later[q.Name] = q
	}
	moving := map[string]Placement{}
	for _, q := range before {
		next, exists := later[q.Name]
		wasSettled := q.Settled(len(q.Desired))
		stoodStill := wasSettled && next.Settled(len(q.Desired)) && sameSet(q.Desired, next.Desired)
		if exists && !stoodStill && (wasSettled || !mustBeSettled) {
			moving[q.Name] = next
		}
	}
	return moving
}

// checkAround is Check for the queues that stood still. Of the others it checks what must hold at every moment of a later move.
func (inv *Inventory) checkAround(moving map[string]Placement) (found []Violation) {
	isMoving := func(name string) bool { _, is := moving[name]; return is }
	still := *inv
	still.Declared = slices.DeleteFunc(slices.Clone(inv.Declared), isMoving)
	still.Queues = slices.DeleteFunc(slices.Clone(inv.Queues), func(q Placement) bool { return isMoving(q.Name) })
	still.Replicas = map[string][]Replica{}
	held := map[copyOn]bool{}
	for node, replicas := range inv.Replicas {
		still.Replicas[node] = slices.DeleteFunc(slices.Clone(replicas), func(r Replica) bool {
			if isMoving(r.Queue) {
				held[copyOn{r.Queue, node}] = true
			}
			return isMoving(r.Queue) && !inv.Gone[node]
		})
	}
	racks, zones := inv.inUse(inv.Racks), inv.inUse(inv.Zones)
	for _, q := range inv.Queues {
		next, is := moving[q.Name]
		if !is {
			continue
		}
		if slices.ContainsFunc(slices.Concat(q.Learners, q.Desired), func(node string) bool { return inv.Gone[node] }) {
			found = append(found, Violationf(NotConverged, q.Name, "a departed node is among the learners %v or the desired %v", q.Learners, q.Desired))
		}
		found = append(found, inv.checkVoters(q, racks, zones)...)
		for _, node := range q.Voters {
			_, asked := inv.Replicas[node]
			if stays := slices.Contains(next.Voters, node) && slices.Contains(next.Desired, node); asked && stays && !held[copyOn{q.Name, node}] {
				found = append(found, Violationf(ShortOfCopies, q.Name, "voter %s holds no copy", node))
			}
		}
	}
	return append(found, still.Check()...)
}
