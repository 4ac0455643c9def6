package rejoin

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
)

// B is handing its place to a sibling. With A, the two can commit. If their machine has gone back to an old disk,
// that is one failure, and only A has what they committed. Two doubts on two machines would be beyond the promise.
func TestSiblingsInDoubtAreOneFailure(t *testing.T) {
	for _, c := range []struct {
		name      string
		successor ident.Node
		waitsForA bool
	}{{"siblings", ident.NewNode(B, 1<<32), true}, {"two machines", D, false}} {
		t.Run(c.name, func(t *testing.T) {
			prior := after(voters(3), member.Change{Op: member.AddLearner, Node: c.successor})
			config := after(prior, member.Change{Op: member.Demote, Replica: B, Successor: D})
			doubted := Answer{Trust: trust.Doubted, Term: 1, Config: config}
			tally := newTally(config.Members[B-1], View{Own: doubted}, []heard{{config.Members[D-1], doubted}}, nil, 0)
			var o outcome
			tally.cover([]member.Member{config.Members[A-1], config.Members[B-1], config.Members[D-1]}, &o)
			if slices.Contains(o.awaited, A) != c.waitsForA {
				t.Errorf("it waits for %v", o.awaited)
			}
		})
	}
}
