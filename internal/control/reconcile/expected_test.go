package reconcile

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

func TestOnlyAVoterThatIsExpectedBackOutstaysItsReplacementsPromotion(t *testing.T) {
	config := member.Initial([]ident.Node{1, 2, 3})
	config, _ = config.Apply(member.Change{Op: member.AddLearner, Node: 4, Version: config.Version, Generation: 2})
	well, always := Health{Live: true, Ready: true}, func(ident.Node) bool { return true }
	for third, want := range map[Health]member.Op{
		{}:                           member.Demote,
		{Expected: true}:             member.Promote,
		{Expected: true, Lost: true}: member.Demote,
	} {
		step := Next(View{
			Config: config, Health: []Health{well, well, third, well}, Leader: 1,
			Desired: []ident.Node{1, 2, 4}, Generation: 2, Live: always, MayLead: always,
		})
		if step.Change.Op != want {
			t.Errorf("with the third voter %+v: %v", third, step)
		}
	}
}

func TestFiveVotersReplaceADeadOneByWayOfSix(t *testing.T) {
	config := member.Initial([]ident.Node{1, 2, 3, 4, 5})
	config, _ = config.Apply(member.Change{Op: member.AddLearner, Node: 6, Version: config.Version, Generation: 2})
	well, always := Health{Live: true, Ready: true}, func(ident.Node) bool { return true }
	step := Next(View{
		Config: config, Health: []Health{well, well, well, well, {}, well}, Leader: 1,
		Desired: []ident.Node{1, 2, 3, 4, 6}, Generation: 2, Live: always, MayLead: always,
	})
	if step.Change.Op != member.Promote {
		t.Errorf("four voters could not bear the loss of two: %v", step)
	}
}
