package sim

import (
	"testing"
	"time"
)

// A disk goes back to before a run that never registered, and so promised its queues nothing. A node that was cut off
// later shows it a mark of that run. If another disk goes back just then, one copy has lost writes, and not two.
func TestALateMarkDoesNotFailASoundCopy(t *testing.T) {
	stage(t, 6, 7, 7, func(s scene) {
		leader, followers := s.copies()
		first, second, witness := followers[0], followers[1], s.bystander()
		s.confirm(s.queue, leader, 1, 5*time.Second)
		s.kill(first)
		old := s.copyDisk(first)
		mend := s.isolate(first, witness)
		first.elsewhere = true
		s.start(first)
		s.pass(3 * time.Second)
		s.kill(first)
		s.restore(old)
		first.elsewhere = false // That machine's mark still vouches for the old disk.
		mend()
		mend = s.isolate(witness)
		s.start(first)
		s.await("the first copy is whole", 30*time.Second, func() bool { return !first.identity.failed })

		old = s.copyDisk(second)
		s.confirm(s.queue, leader, 1, 5*time.Second)
		s.kill(second)
		s.restore(old)
		mend()
		s.pass(5 * time.Second)
		s.start(second)
		s.confirm(s.queue, leader, 1, 30*time.Second)
		s.consume(s.queue, leader)
	})
}
