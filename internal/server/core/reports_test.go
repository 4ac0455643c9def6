package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// A member fails between the end of a shelf's move and its report, and is back so soon that the leader has nothing new to say.
func TestAReportOfAPassingStateIsFollowedByAnother(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, 9, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 1, time.Hour })
			voters, others := r.keepQueuesOff()
			via := voters[0]
			for i := range 60 {
				r.declare(via, fmt.Sprint("q", i))
			}
			r.RunFor(20 * time.Second)
			q := r.lookUp(via, "q0")
			holders, _ := r.split(q.Desired[:1])
			leavers, _ := r.split(q.Desired[1:2])
			leader, leaver := holders[0], leavers[0]
			r.beginDrain(via, leaver)
			var moved member.Config
			hasMoved := func(g *multiraft.Replica) bool {
				moved = g.Config()
				return g.GroupID().IsShelf() && g.Leading() && moved.Version > 1 && len(moved.Members) == 3
			}
			if !r.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(leader.Raft.Replicas(), hasMoved) }) {
				t.Fatal("the scene is not set: no shelf has moved")
			}
			target := others[slices.IndexFunc(others, func(n *machine) bool { return n.Mesh.Self() == moved.Members[2].Node })]
			r.RunFor(ms)
			r.stop(target)
			r.RunFor(100 * ms)
			r.start(target)
			r.RunFor(2 * time.Second)
			if status := call(r, via, via.Feed.Status); !status.Converged {
				t.Errorf("it waits for %v", status.Waiting)
			}
		})
	}
}
