package placement

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// MetaVoters returns the first cells that should vote in the metadata group: five if
// there are that many, else three, else all there are. They are spread over
// zones and racks, and otherwise differ from current as little as possible.
//
// Current is the desired voters so far, preferred leader first. While the group
// is moving its actual voters should follow, repeats allowed: as with a queue,
// a voter that is down is replaced only if another is leaving, or once it is Absent.
//
// One Absent voter of five keeps its seat if a zone would otherwise have a majority. The other four still bear
// a reboot, and the metadata goes on if a second zone fails and the first returns. See journal/first-to-fail.md.
func MetaVoters(nodes []Node, current []ident.Node) []ident.Node {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Cell != ident.FirstCell })
	size := seatsAmong(nodes, current)
	var absent []ident.Node
	for i := range nodes {
		nodes[i].DiskBytes = 0 // The metadata is small, so any node that is not Full can take it.
		if nodes[i].Absent {
			absent = append(absent, nodes[i].ID)
		}
	}
	voters, gathered := seat(nodes, current, size, 0)
	if gathered && len(voters) > 1 {
		// A running node in maintenance is better than a majority in one zone or rack.
		opened := slices.Clone(nodes)
		for i := range opened {
			opened[i].Closed = opened[i].Closed && opened[i].Down
		}
		if spread, gathered := seat(opened, current, seatsAmong(opened, current), 0); !gathered {
			return spread
		}
	}
	for _, kept := range current {
		if gathered && size == maxCopies && slices.Contains(absent, kept) {
			staying := slices.DeleteFunc(slices.Clone(current), func(id ident.Node) bool { return id != kept && slices.Contains(absent, id) })
			if spread, gathered := seat(nodes, staying, size, kept); !gathered && len(spread) == size {
				return spread
			}
		}
	}
	return voters
}

// WithoutSlowNewcomers takes the slow nodes that do not vote yet out of the current voters, during a drain. They may never catch up.
func WithoutSlowNewcomers(nodes []Node, current, voting []ident.Node) []ident.Node {
	if !hasDrain(nodes) {
		return current
	}
	return slices.DeleteFunc(slices.Clone(current), func(id ident.Node) bool {
		return !slices.Contains(voting, id) && slices.ContainsFunc(nodes, func(n Node) bool { return n.ID == id && n.Slow })
	})
}

func hasDrain(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Draining })
}

// seatsAmong returns how many voters the metadata can have now.
func seatsAmong(nodes []Node, current []ident.Node) int {
	usable, sound, expected := 0, 0, 0
	for _, n := range nodes {
		expected += count(!n.Departing || n.Lost)
		stays := !n.Departing && slices.Contains(current, n.ID)
		usable += count(n.open() || stays)
		sound += count(n.open() && !n.Slow || stays)
	}
	// A slow node may never catch up, so no drain waits for it to become a fourth or fifth voter.
	if hasDrain(nodes) {
		usable = max(sound, min(usable, 3))
	}
	// A dead third voter is better than none: with two, either one is fatal.
	return max(MetaSize(usable), min(expected, 3))
}

// seat places the metadata, and replaces every Absent voter but the kept one. It reports whether
// one zone then has a majority of the voters or, if only one zone is open, whether one rack has.
func seat(nodes []Node, current []ident.Node, size int, kept ident.Node) (voters []ident.Node, gathered bool) {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		if n := &nodes[i]; n.Absent && !n.Departing && n.ID != kept {
			n.Departing, n.Lost = true, true // It has not been retired, so the group must not shrink for want of it.
		}
	}
	c := newCluster(nodes, []Queue{{Copies: size, Desired: current, Holders: current}}, Options{Neighbours: -1})
	c.repair()
	c.spreadOverRacks()
	members := c.queues[0].members
	domainOf, _ := c.widestDomains()
	seats := make([]int32, len(domainOf))
	for _, m := range members.all() {
		domain := domainOf[c.nodes[m].rack]
		seats[domain]++
		gathered = gathered || 2*seats[domain] > members.size
	}
	return c.ids(members), gathered
}

// MetaSize is how many voters the metadata should have among so many nodes.
func MetaSize(nodes int) int {
	switch nodes {
	case 0:
		return maxCopies // There is nowhere to go, so all stay.
	case 4:
		return 3
	}
	return min(nodes, maxCopies)
}
