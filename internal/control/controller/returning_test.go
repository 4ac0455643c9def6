package controller

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

// The end of the drain would follow the Join in the log, and so call a running node drained that has erased nothing.
func TestADrainDoesNotEndWhileItsDeadNodeIsJoining(t *testing.T) {
	d := newDesk(t)
	leaver, _ := d.m.state.Nodes.Get(d.nodes[1])
	d.apply(meta.SetHealth{Node: leaver.ID, Down: true}, meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.Name}}})
	d.lead()
	r := d.m.leader.roster
	r.joining[leaver.ID] = claimOf(leaver)
	if r.finishDrains(); r.nodes[leaver.ID].busy {
		t.Error("the drain is being ended")
	}
	delete(r.joining, leaver.ID)
	if r.finishDrains(); !r.nodes[leaver.ID].busy {
		t.Error("the drain of a node that stays down is not being ended")
	}
}
