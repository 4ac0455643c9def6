package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Each node's disk is one of a few sizes, and some are far fuller than the rest. The last shape has more racks than copies.
func TestLeadersAreEvenWhateverTheDisks(t *testing.T) {
	for _, shape := range []struct{ nodes, racks, zones int }{{3, 3, 0}, {3, 1, 0}, {6, 3, 0}, {6, 6, 3}, {12, 6, 3}, {5, 5, 0}} {
		for seed := range uint64(20) {
			random, nodes := rand.New(rand.NewPCG(seed, 0)), make([]Node, shape.nodes)
			disks := make([]Node, 3)
			for i := range disks {
				disks[i].DiskBytes = []int64{80, 100, 140, 200}[random.IntN(4)] << 30
				if shape.nodes%3 == 0 { // Each domain must hold every queue, so its disks may be anything.
					disks[i].DiskBytes <<= 3 * random.IntN(4)
					disks[i].OtherBytes = disks[i].DiskBytes / 10 * []int64{0, 0, 8}[random.IntN(3)]
				}
			}
			for i := range nodes {
				nodes[i] = disks[i%3]
				nodes[i].ID, nodes[i].Name, nodes[i].Rack = ident.Node('A'+i), fmt.Sprint(i), fmt.Sprint(i%shape.racks)
				if shape.zones > 0 {
					nodes[i].Zone = fmt.Sprint(i % shape.zones)
				}
			}
			const each = 200
			placer, leads := NewPlacer(nodes, nil, Options{}), map[ident.Node]int{}
			for range each * len(nodes) {
				leads[placer.PlaceInGroup(3, int(seed%2*8), 1)[0]]++
			}
			for _, n := range nodes {
				if leads[n.ID] < each*8/10 || leads[n.ID] > each*12/10 {
					t.Errorf("%+v, seed %d: the nodes lead %v", shape, seed, leads)
					break
				}
			}
		}
	}
}
