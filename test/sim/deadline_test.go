package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Departing nodes lead more than twice as many moves as the others. If all went at one
// rate, the others would hurry for nothing, and the departing ones would set the time.
func TestAllNodesStartTheirMovesByOneDeadline(t *testing.T) {
	t.Parallel()
	const queues = 480
	stage(t, 1, 6, 6, func(s scene) {
		declared := 0
		for i := range queues {
			s.declare(fmt.Sprint("idle", i), nil, func(*queue) { declared++ })
		}
		s.await("the declares", time.Minute, func() bool { return declared == queues })
		s.order(meta.SetMoves{Pace: new(sched.Gentle)})
		s.awaitRest(time.Minute)
		leaver := s.any(func(n *node) bool { return n != s.leader(ident.MetaGroup) })

		began, waitedUntil := s.Now(), map[*node]time.Duration{}
		s.drain(leaver)
		for record, _ := s.record(leaver); record.State != meta.Drained && s.Now()-began < time.Minute; record, _ = s.record(leaver) {
			for _, n := range s.nodes {
				if n.Steward.Stats().Waiting > 0 {
					waitedUntil[n] = s.Now() - began
				}
			}
			s.pass(5 * time.Millisecond)
		}
		s.awaitDrained(leaver, time.Second)
		for _, n := range s.nodes {
			s.expect(3*waitedUntil[n] > 2*waitedUntil[leaver], "%s had started its moves after %v, and the departing %s after %v", n.name, waitedUntil[n], leaver.name, waitedUntil[leaver])
		}
	})
}
