package node

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/member"
)

func TestExplainBelievesACopyThatWaitsToRejoin(t *testing.T) {
	const leader, restarted, dead ident.Node = 1, 2, 3
	nodes := []ident.Node{leader, restarted, dead}
	config := member.Initial(nodes)
	slow := reconcile.Step{Action: reconcile.Wait, Reason: reconcile.CatchingUp, Node: restarted}
	rejoining := reconcile.Step{Action: reconcile.Wait, Reason: reconcile.Rejoining, Node: dead}
	got := explanation([]steward.Testimony{
		{Node: leader, Replica: 1, Leading: true, Config: config, Next: slow},
		{Node: restarted, Replica: 2, Config: config, Next: rejoining},
	}, nodes, nil)
	if got.Next != rejoining.String() || got.Leader != leader {
		t.Errorf("explained as %q, with leader %v", got.Next, got.Leader)
	}
}
