package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// inZones gives each node the zone whose letter is at its place, or none for a dot.
func inZones(nodes []Node, zones string) []Node {
	for i := range nodes {
		if zones[i] != '.' {
			nodes[i].Zone = zones[i : i+1]
		}
	}
	return nodes
}

func TestZonesComeBeforeRacks(t *testing.T) {
	for _, c := range []struct{ name, nodes, zones, desired, want string }{
		{"a copy stays in its zone", "A1 B2 C3x D4 E5", "abcac", "ABC", "ABE"},
		{"two racks of a zone give up a majority", "A1c B2 C3 D4", "aabc", "ABC", "ACD"},
		{"one name in three zones is three racks", "A1 B1 C1x D1 E1", "abcac", "ABC", "ABE"},
		{"with two zones, racks still differ", "A1 B2 C3x D1 E4 F2", "abcaab", "ABC", "ABE"},
		{"and with one", "A1c B1 C2 D3", "aaaa", "ABC", "ACD"},
		{"five copies are two, two and one", "A1c B2c C3 D4 E5c F6 G5", "aaabcac", "ABCDE", "ABDEG"},
		{"a node without a zone is in its rack's", "A1 B2 C3x D1 E3", "a....", "ABC", "ABE"},
	} {
		q := Queue{Desired: parseIDs(c.desired)}
		nodes := inZones(parseNodes(c.nodes), c.zones)
		for _, m := range Plan(nodes, []Queue{q}, Options{}).Moves {
			q.Desired = m.Desired
		}
		if got := sorted(q.Desired); got != c.want || len(Plan(nodes, []Queue{q}, Options{}).Moves) > 0 {
			t.Errorf("%s: got %s, want %s for good", c.name, got, c.want)
		}
	}
}

func TestACopyWaitsForRoomInItsZone(t *testing.T) {
	for nodes, moves := range map[string]int{"A1 B2 C3x D4 E5f": 0, "A1 B2 C3xs D4 E5f": 1, "A1 B2 C3xd D4 E5f": 1} {
		if got := Plan(inZones(parseNodes(nodes), "abcac"), []Queue{{Desired: parseIDs("ABC")}}, Options{}).Moves; len(got) != moves {
			t.Errorf("%s: the moves are %v", nodes, got)
		}
	}
}

func TestNoZoneHasAMajorityOfTheMetadata(t *testing.T) {
	if got := sorted(MetaVoters(inZones(parseNodes("A1c B2c C3 D4 E5 F6 G6 H7"), "aaaaabbc"), parseIDs("ABCDE"))); got != "ABFGH" {
		t.Errorf("got %s", got)
	}
}

// The zones have 1, 2 and 3 racks, so shares that followed the nodes alone would put two copies in the largest.
func TestEveryQueueHasACopyInEachOfThreeUnequalZones(t *testing.T) {
	var nodes []Node
	for i := range 48 {
		nodes = append(nodes, Node{ID: ident.Node(i + 1), Name: fmt.Sprint(i), Rack: fmt.Sprint(i % 6), Zone: "abbccc"[i%6 : i%6+1]})
	}
	queues, placer := make([]Queue, 2400), NewPlacer(nodes[:42], nil, Options{})
	for i := range queues {
		queues[i] = Queue{Group: ident.Group(i), Desired: placer.Place(3, 0)}
	}
	for _, drained := range []string{"", "5"} {
		for i := range nodes {
			nodes[i].Departing = nodes[i].Rack == drained
		}
		for plans := 0; ; plans++ {
			moves := Plan(nodes, queues, Options{Balance: true}).Moves
			if len(moves) == 0 {
				break
			}
			if plans == 5 {
				t.Fatal("the plans do not come to rest")
			}
			for _, m := range moves {
				queues[m.Group].Desired = m.Desired
			}
		}
		copies, size := map[ident.Node]int{}, map[string]int{}
		for _, q := range queues {
			var zones []string
			for _, id := range q.Desired {
				zones, copies[id] = append(zones, nodes[id-1].Zone), copies[id]+1
			}
			if slices.Sort(zones); fmt.Sprint(zones) != "[a b c]" {
				t.Fatalf("queue %d is in zones %v", q.Group, zones)
			}
		}
		for _, n := range nodes {
			size[n.Zone] += count(!n.Departing)
		}
		for _, n := range nodes {
			if share := len(queues) / size[n.Zone]; !n.Departing && (copies[n.ID] < share*8/10 || copies[n.ID] > share*12/10) {
				t.Errorf("node %s has %d copies, and its share is %d", n.Name, copies[n.ID], share)
			}
		}
	}
}
