package history

import (
	"cmp"
	"maps"
	"slices"
)

// Placement is what metadata says about one queue.
type Placement struct {
	Name     string   `json:"name"`
	Leader   string   `json:"leader"`
	Desired  []string `json:"desired"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners"`
	// Copies is what its declaration asked for, if that differs from the Inventory's.
	Copies int `json:"-"`
}

// Settled reports whether the queue has just the voters that it should, and so many of them.
func (q Placement) Settled(copies int) bool {
	return len(q.Voters) == copies && len(q.Learners) == 0 && sameSet(q.Voters, q.Desired)
}

// Replica is a copy that a node says it holds.
type Replica struct {
	Queue   string   `json:"queue"`
	Role    string   `json:"role"`
	Voters  []string `json:"voters"`
	Applied uint64   `json:"applied"`
	Bytes   int64    `json:"bytes"`
}

// Inventory is a cluster that claims to have finished moving.
type Inventory struct {
	Declared []string // queues that must exist
	Copies   int      // how many each must have
	Queues   []Placement
	Racks    map[string]string    // by node, for every node
	Zones    map[string]string    // likewise, if they have zones
	Gone     map[string]bool      // drained or replaced nodes, which must hold nothing
	Replicas map[string][]Replica // by node, for the reachable ones only
}

type copyOn struct{ queue, node string }

// Check compares metadata with what is wanted, and each node's own account with metadata.
func (inv *Inventory) Check() []Violation {
	var found []Violation
	byName := make(map[string]Placement, len(inv.Queues))
	racks, zones := inv.inUse(inv.Racks), inv.inUse(inv.Zones)
	for _, q := range inv.Queues {
		byName[q.Name] = q
		found = append(found, inv.checkPlacement(q, racks, zones)...)
	}
	for _, name := range inv.Declared {
		if _, ok := byName[name]; !ok {
			found = append(found, Violationf(Lost, name, "the queue was declared, and metadata does not list it"))
		}
	}
	held := map[copyOn]bool{}
	for _, node := range slices.Sorted(maps.Keys(inv.Replicas)) {
		for _, r := range inv.Replicas[node] {
			q := byName[r.Queue]
			switch {
			case inv.Gone[node] || !slices.Contains(q.Voters, node) || held[copyOn{r.Queue, node}]:
				found = append(found, Violationf(Leftover, node, "holds a spare copy of %s, whose voters are %v", r.Queue, q.Voters))
			case r.Role == "learner" || !sameSet(r.Voters, q.Voters):
				found = append(found, Violationf(NotConverged, r.Queue, "%s is a %s among %v, but metadata lists %v", node, r.Role, r.Voters, q.Voters))
			}
			held[copyOn{r.Queue, node}] = true
		}
	}
	for _, q := range inv.Queues {
		for _, node := range q.Voters {
			if _, asked := inv.Replicas[node]; asked && !held[copyOn{q.Name, node}] {
				found = append(found, Violationf(ShortOfCopies, q.Name, "voter %s holds no copy", node))
			}
		}
	}
	return found
}

// inUse counts the racks, or the zones, that have a node which is not gone.
func (inv *Inventory) inUse(byNode map[string]string) int {
	used := map[string]bool{}
	for node, domain := range byNode {
		if !inv.Gone[node] {
			used[domain] = true
		}
	}
	return len(used)
}

func (inv *Inventory) checkPlacement(q Placement, racksInUse, zonesInUse int) []Violation {
	found := inv.checkVoters(q, racksInUse, zonesInUse)
	if len(found) == 0 && !q.Settled(cmp.Or(q.Copies, inv.Copies)) {
		return []Violation{Violationf(NotConverged, q.Name, "voters %v and learners %v, desired %v", q.Voters, q.Learners, q.Desired)}
	}
	return found
}

func (inv *Inventory) checkVoters(q Placement, racksInUse, zonesInUse int) []Violation {
	zones := map[string]bool{}
	var racks []string
	for _, node := range q.Voters {
		if inv.Gone[node] {
			return []Violation{Violationf(NotConverged, q.Name, "departed node %s is among the voters %v", node, q.Voters)}
		}
		zones[inv.Zones[node]] = true
		if !slices.Contains(racks, inv.Racks[node]) {
			racks = append(racks, inv.Racks[node])
		}
	}
	copies := cmp.Or(q.Copies, inv.Copies)
	switch {
	case len(q.Voters) < copies:
		return []Violation{Violationf(ShortOfCopies, q.Name, "voters %v, want %d", q.Voters, copies)}
	case len(racks) < min(copies, racksInUse):
		return []Violation{Violationf(NotConverged, q.Name, "voters %v share racks %v", q.Voters, racks)}
	case len(zones) < min(copies, zonesInUse):
		return []Violation{Violationf(NotConverged, q.Name, "voters %v are in only %d zones", q.Voters, len(zones))}
	}
	return nil
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
