package sim

import (
	"testing"
	"time"
)

// In a quick rolling restart, the last node stops while the two others are still on probation.
func TestAStoppingNodeHandsOverToNodesThatAreOnlyJustBack(t *testing.T) {
	stage(t, 4, 3, 3, func(s scene) {
		s.pass(5 * time.Second)
		last, others := s.copies()
		for _, n := range others {
			stops["stopped"](s.cluster, n)
			s.start(n)
			s.pass(600 * time.Millisecond)
		}
		s.expect(s.leader(s.group) == last, "%s no longer leads", last.name)
		last.loop.Post(last.StepDown)
		s.await("the handover", 500*time.Millisecond, func() bool { return last.Leaders() == 0 })
		s.stopInOrder(last)
		s.start(last)
	})
}
