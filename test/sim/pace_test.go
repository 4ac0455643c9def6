package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The disks slow down only after the nodes have learnt their usual delay, so the scheduler's
// signal says that clients suffer. The backlogs and their traffic stay until all work has ended.
func TestAllBackgroundWorkEndsUnderLoadOnSlowDisks(t *testing.T) {
	paces := []sched.Pace{sched.Gentle, sched.Balanced, sched.Urgent}
	for i, first := range paces {
		then := paces[(i+2)%len(paces)]
		t.Run(fmt.Sprint(first, " then ", then), func(t *testing.T) {
			t.Parallel()
			stage(t, 1, 6, 1, func(s scene) {
				s.order(meta.SetMoves{Pace: &first})
				s.keepBusy(4, 1<<20)
				for _, n := range s.nodes {
					n.slowness = 60 * time.Millisecond
				}
				slowFrom := s.Now()
				leaving, followers := s.copies()
				dead := followers[0]
				s.cutPower(dead)
				dead.shelved = true
				waiting := s.declareNow("waiting", nil)

				s.drain(leaving)
				s.await("the drain moves bytes", time.Minute, func() bool { return s.spent(sched.Drain)+s.spent(sched.Repair) > sched.Bytes(64<<10) })
				record, _ := s.record(leaving)
				s.expect(record.State != meta.Drained, "the drain is over before the pace has changed")
				s.order(meta.SetMoves{Pace: &then})

				p := s.newStock(waiting, 128, 16<<10)
				s.awaitDrained(leaving, 3*time.Minute)
				s.await("the dead node's copies are replaced", 3*time.Minute, func() bool { return !s.anyVoterOn(dead) })
				s.await("a new backlog is in cold files", time.Minute, func() bool { return p.confirmed() >= p.depth && s.isSpilled(waiting) })
				s.await("every disk is scrubbed", 3*time.Minute, func() bool {
					return len(s.where(func(n *node) bool { return n.running() && n.Scrub.CoveredFrom() < slowFrom })) == 0
				})
				s.expect(s.metadata.Moves.MovePace == then, "the pace is %v", s.metadata.Moves.MovePace)
				for _, c := range []sched.Class{sched.Repair, sched.Drain, sched.Housekeeping} {
					s.expect(s.spent(c) > 0, "there was no work of class %v", c)
				}
				dead.shelved = false
				s.atHeal = append(s.atHeal, p.consumer(0).start)
			})
		})
	}
}

// keepBusy has some queues, the scene's among them, each hold a backlog that keeps turning over.
func (s scene) keepBusy(queues, bytes int) {
	const bodyBytesMax = 16 << 10
	for i, q := 0, s.queue; i < queues; i++ {
		if i > 0 {
			q = s.declareNow(fmt.Sprint("busy", i), nil)
		}
		stock := s.newStock(q, 2*bytes/bodyBytesMax, bodyBytesMax)
		s.await("a backlog", time.Minute, func() bool { return stock.confirmed() >= stock.depth })
		stock.consumer(30 * time.Millisecond).start()
	}
	s.pass(5 * time.Second)
}

// spent is the work of a class that the running nodes have started.
func (s scene) spent(c sched.Class) (sum sched.Cost) {
	for _, n := range s.where((*node).running) {
		sum += n.Scheduler.Stats().Spent[c]
	}
	return sum
}

func (s scene) anyVoterOn(n *node) bool {
	return slices.ContainsFunc(s.queues, func(q *queue) bool { return slices.Contains(s.voters(s.recordOf(q).Group), n) })
}

// isSpilled reports whether every voter has most of the queue in cold files.
func (s scene) isSpilled(q *queue) bool {
	group := s.recordOf(q).Group
	return !slices.ContainsFunc(s.voters(group), func(n *node) bool {
		if !n.running() || n.Raft.Replica(group) == nil {
			return true
		}
		stats, _ := n.Queues.Stats(group)
		return n.Raft.Replica(group).Cold().Bytes() < stats.Bytes*3/4
	})
}
