package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// preemption is a loop whose clock can jump within a turn, as a real one does when its thread loses the processor.
type preemption struct {
	loop.Loop
	// The clock jumps when readingsLeft reaches zero.
	readingsLeft int
	lost         time.Duration
}

func (p *preemption) Now() time.Duration {
	if p.readingsLeft--; p.readingsLeft == 0 {
		p.lost = time.Minute
	}
	return p.Loop.Now() + p.lost
}

func (n *machine) clock() loop.Loop {
	if n.preemption == nil {
		return n.loop
	}
	n.preemption.Loop = n.loop
	return n.preemption
}

// The copy has asked its peers, which are running. They fall silent while the steward is looking at it.
func TestANodeSurvivesAPauseWhileItLooksAtARejoiningCopy(t *testing.T) {
	t.Parallel()
	for reading := 1; reading <= 6; reading++ {
		r := newRig(t, 1, 3)
		g, n := r.declare(r.nodes[0], "q").Group, r.nodes[1]
		r.converge(r.nodes[0])
		r.crash(n)
		n.preemption = new(preemption)
		r.start(n)
		for deadline := r.Now() + time.Minute; n.Raft.Replica(g).Status() != rejoin.Asking; r.RunFor(20 * time.Microsecond) {
			if r.Now() > deadline {
				t.Fatal("the copy never asked")
			}
		}
		n.loop.Post(func() {
			n.preemption.readingsLeft = reading
			n.Steward.Changed(g)
		})
		r.await("the copy rejoins", func() bool { return n.Raft.Replica(g).Status() == rejoin.Active })
	}
}
