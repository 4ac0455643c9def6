package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
)

// stopScene is a node that is to stop, with a temporary queue of 32 MiB that moves at 1 MiB/s.
type stopScene struct {
	*rig
	away, here *machine
	q          *meta.Queue
	wait       *steward.StopWait
	verdict    steward.StopVerdict
}

func newStopScene(r *rig) *stopScene {
	others := except(r.nodes, r.metadataLeader())
	s := &stopScene{rig: r, away: others[0], here: others[1]}
	s.q = r.lodge(s.away, "q", r.metadataLeader())
	c := r.client(s.here, s.q)
	for range 32 {
		c.publish(strings.Repeat("x", 1<<20))
	}
	r.do(s.here, meta.SetMoves{BytesPerSecond: new(int64(1 << 20))})
	return s
}

func (s *stopScene) begin() {
	s.away.loop.Post(s.away.StepDown)
	s.wait = s.away.Steward.NewStopWait(10 * time.Second)
}

// waitFor does as a real node does, until the wait is over or some time has passed.
func (s *stopScene) waitFor(d time.Duration) {
	for end := s.Now() + d; !s.verdict.Over && s.Now() < end; s.verdict = s.wait.Check() {
		s.RunFor(20 * time.Millisecond)
	}
}

func (s *stopScene) expectAfter(d time.Duration, over bool, left int) {
	s.Helper()
	if s.waitFor(d); s.verdict != (steward.StopVerdict{Over: over, Left: left}) {
		s.Fatalf("the verdict is %+v", s.verdict)
	}
}

func (s *stopScene) record() *meta.Queue { return s.away.Steward.Record(s.q.Group) }

func (s *stopScene) target() *machine {
	targets, _ := s.split(s.record().Desired)
	return targets[0]
}

// cramp leaves some nodes too little room for the queue, but no alarm.
func (s *stopScene) cramp(nodes ...*machine) {
	for _, n := range nodes {
		n.disk.SetCapacity(24 << 20)
	}
	if s.RunFor(30 * time.Second); slices.ContainsFunc(nodes, func(n *machine) bool { return n.DiskFull() }) {
		s.Fatal("a disk is full")
	}
}

func TestAStoppingNodeKnowsWhetherItsTemporaryQueuesAreGettingAway(t *testing.T) {
	for _, targetDies := range []bool{false, true} {
		eachSeed(t, 3, func(r *rig) {
			s := newStopScene(r)
			s.begin()
			if s.expectAfter(15*time.Second, false, 1); targetDies {
				r.stop(s.target())
			}
			s.expectAfter(40*time.Second, true, 0)
		})
	}
}

func TestAStopEndsThoughNoOtherNodeHasRoomForItsQueue(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := newStopScene(r)
		s.cramp(except(r.nodes, s.away)...)
		before := s.record().Generation
		s.begin()
		if s.expectAfter(11*time.Second, true, 1); s.record().Generation != before {
			r.Errorf("the queue was placed %d times", s.record().Generation-before)
		}
	})
}

func TestAStoppingNodesQueueGoesToTheOnlyNodeWithRoom(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		s := newStopScene(r)
		s.cramp(except(except(r.nodes, s.away), s.here)...)
		before := s.record().Generation
		s.begin()
		if s.expectAfter(5*time.Second, false, 1); s.target() != s.here || s.record().Generation != before+1 {
			r.Errorf("the queue was placed %d times, last on %s", s.record().Generation-before, s.target().name)
		}
		s.expectAfter(40*time.Second, true, 0)
	})
}

func TestAStopEndsThoughTheMovesOfItsQueueGoRoundInCircles(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := newStopScene(r)
		before := s.record().Generation
		s.begin()
		// Another program keeps taking the room, and giving it back.
		for end := r.Now() + 5*time.Minute; !s.verdict.Over && r.Now() < end; {
			for _, capacity := range []int64{1 << 30, 24 << 20} {
				for _, n := range except(r.nodes, s.away) {
					n.disk.SetCapacity(capacity)
				}
				s.waitFor(3 * time.Second)
			}
		}
		if s.record().Generation < before+4 {
			r.Fatal("the moves did not go round")
		}
		s.expectAfter(0, true, 1)
	})
}

func TestAStopWaitsForItsQueueThroughAShortCut(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := newStopScene(r)
		s.begin()
		s.expectAfter(15*time.Second, false, 1)
		s.away.cut = true
		s.expectAfter(2*time.Second, false, 1)
		s.away.cut = false
		s.expectAfter(40*time.Second, true, 0)
	})
}

func TestAStopGivesUpItsQueueInALongCut(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := newStopScene(r)
		s.begin()
		s.expectAfter(15*time.Second, false, 1)
		s.away.cut = true
		s.expectAfter(21*time.Second, true, 1)
	})
}

func TestAStopWaitsForAMoveThatBeginsAgainElsewhere(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		s := newStopScene(r)
		s.begin()
		s.expectAfter(25*time.Second, false, 1)
		target := s.target()
		target.loop.Post(target.StepDown)
		s.expectAfter(time.Minute, true, 0)
	})
}

func TestAStopWaitsForAMoveThatIsBehindAnotherNodes(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := newStopScene(r)
		c := r.client(s.here, r.lodge(s.here, "smaller", r.metadataLeader()))
		for range 28 {
			c.publish(strings.Repeat("x", 1<<20))
		}
		s.here.loop.Post(s.here.StepDown)
		s.begin()
		s.expectAfter(40*time.Second, false, 1)
		if s.here.Steward.TemporariesLeft() > 0 {
			r.Error("the smaller queue did not go first")
		}
		s.expectAfter(40*time.Second, true, 0)
	})
}
