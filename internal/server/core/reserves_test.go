package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/raft/member"
)

// In the step in which two copies move, the only voter is no majority without the reserves.
func TestAMessageWaitsForAReserveThatHasNoRoom(t *testing.T) {
	r := newRig(t, 1, 5)
	q := r.declare(r.nodes[0], "q")
	r.RunFor(time.Second)
	wanted, others := r.holders(q.Group)
	leader, full := wanted[0], wanted[2]
	var nodes []ident.Node
	for _, n := range slices.Concat(wanted[:1], others, wanted[1:]) {
		nodes = append(nodes, n.Mesh.Self())
	}
	config := member.Initial(nodes)
	config.Members[3].Voter, config.Members[4].Voter = false, false
	inStep, err := config.Apply(member.Change{Op: member.Regroup, Voters: 0b11001, Version: 1, Generation: 1})
	r.must(err)
	lacking := func(c member.Config) ident.Node {
		return leader.Steward.LacksRoom(q.Group, c, room.Request{Bytes: 1 << 10})
	}
	if r.RunFor(5 * time.Second); lacking(inStep) != 0 {
		t.Fatal("a message waits while all have room")
	}

	full.disk.SetCapacity(1)
	r.await("the news", func() bool { return leader.Mesh.Windows.Full(full.Mesh.Self()) })
	if lacking(config) != 0 {
		t.Error("a message waits for a learner")
	}
	if slices.Index(nodes, lacking(inStep)) != 4 {
		t.Error("a message is let in, though a reserve cannot take it")
	}
}
