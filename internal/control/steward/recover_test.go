package steward

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

func TestAQueueThatIsForgottenInMidStepKeepsItsNumberOfCopies(t *testing.T) {
	c := member.Initial([]ident.Node{1, 2, 3, 4, 5})
	c.Members[3].Voter, c.Members[4].Voter = false, false
	c, err := c.Apply(member.Change{Op: member.Regroup, Voters: 0b11001, Version: 1, Generation: 1})
	if err != nil {
		t.Fatal(err)
	}
	for self, want := range map[ident.Node][]ident.Node{1: {1, 2, 3}, 3: {3, 1, 2}, 4: {4, 1, 5}} {
		if got := presentPlacement(c, self); !slices.Equal(got, want) {
			t.Errorf("node %v wants it on %v, and not %v", self, got, want)
		}
	}
}

func TestANewTermRefusesARecoveryOnlyIfItHasAnElectionOrOvertakesTheNewEra(t *testing.T) {
	then, now := Testimony{Term: 5, LastTerm: 3}, Testimony{Term: 7, LastTerm: 3}
	if hasChanged(then, now, false, 100) || hasChanged(then, then, true, 100) {
		t.Error("a fence or an earlier vote refuses it")
	}
	if !hasChanged(then, now, true, 100) || !hasChanged(then, now, false, 7) {
		t.Error("an election or a later era does not refuse it")
	}
}

func TestALabelKeepsWhatIsFixedAtAQueuesBirth(t *testing.T) {
	q := meta.Queue{HidesAttempts: true, Settings: queue.Settings{ActiveYields: true, Order: queue.Order{MaxPriority: 3}}}
	if got := recordOf(7, labelOf(&q)); got.Settings != q.Settings || !got.HidesAttempts {
		t.Errorf("it came back as %+v", got)
	}
}
