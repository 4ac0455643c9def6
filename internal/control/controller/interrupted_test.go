package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/test/known"
)

func TestATemporaryQueueOutlastsATargetThatDiesWhileBothVote(t *testing.T) {
	known.Bug(t, "dead-target-deletes-a-temporary-queue", "the queue was deleted")
	r := newRigUnder(version.Third, t, 8, 8, 4)
	source := r.hosts[6]
	source.do(meta.DeclareQueue{VHost: "/", Name: "q"})
	r.converge(time.Second)
	g := r.group("q")
	g.waits = true
	source.do(meta.Drain{Selection: named(source.name)})
	r.world.RunFor(time.Second)
	record := r.queues(meta.QueueQuery{}).Queues[0].Record
	target := r.byID[record.Desired[0]]
	g.config.Members = append(g.config.Members, member.Member{Replica: g.config.NextReplica, Node: target.id(), Voter: true})
	g.config.Version, g.config.NextReplica = g.config.Version+1, g.config.NextReplica+1
	r.handOut(g)
	source.feed.Changed(g.id)
	r.world.RunFor(time.Second)
	target.kill()
	if r.world.RunFor(2 * time.Minute); target != source && len(r.queues(meta.QueueQuery{}).Queues) == 0 {
		t.Error("the queue was deleted, although the node that it was leaving has run throughout")
	}
}
