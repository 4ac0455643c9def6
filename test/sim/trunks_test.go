package sim

import (
	"slices"
	"testing"
	"time"
)

// Seeds 0 and 1 use trunks, and seeds 2 and 3 the cells' own links.
func TestAMachineWithABadLinkIsReportedWhetherOrNotItsCellsShareLinks(t *testing.T) {
	for name, link := range badLinks {
		t.Run(name, func(t *testing.T) {
			stage(t, 4, 5, 5, func(s scene) {
				s.declareThrough(s.nodes[0], 40)
				s.awaitRest(time.Minute)
				leader, _ := s.copies()
				sick := leader.first()
				s.After(time.Second, func() {
					for _, cell := range sick.cells {
						s.spoilLink(cell, link, 25*time.Second)
					}
				})
				through := s.any(func(n *node) bool { return !n.isFirst() && !n.sharesHost(sick) })
				first := s.slowestConfirm(through, 10*time.Second)
				later := s.slowestConfirm(through, 5*time.Second)
				s.expect(first < 3*time.Second && later < 100*time.Millisecond, "confirms took up to %v at first, and %v later", first, later)
				blamed := s.where(blamesLinks)
				s.expect(len(blamed) > 0 && !slices.ContainsFunc(blamed, func(n *node) bool { return !n.sharesHost(sick) }), "%d cells blame their links", len(blamed))
				s.newConsumer(s.queue).start()
			}, withCells(3))
		})
	}
}
