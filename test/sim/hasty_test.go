package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/test/known"
)

// With six nodes, one dead node keeps its seat. Each machine loses power while the last is still rejoining.
func TestMachinesRebootInQuickTurnBesideADeadRack(t *testing.T) {
	known.Bug(t, "quick-reboots-beside-a-dead-zone", "not within 45s: the metadata has a leader")
	stage(t, 4, 6, 3, func(s scene) {
		rack, _ := s.fullestRack()
		for _, n := range rack {
			s.cutPower(n)
		}
		s.pass(seatsWithin)
		survivors := s.where((*node).running)
		for _, n := range survivors[:3] {
			s.cutPower(n)
			s.pass(s.between(0, time.Second))
			s.start(n)
			s.pass(20 * time.Millisecond)
		}
		s.await("the metadata has a leader", 45*time.Second, func() bool { return s.leader(ident.MetaGroup) != nil })
		s.confirm(s.queue, survivors[3], 1, 45*time.Second)
		s.newConsumer(s.queue).start()
	})
}
