package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

func TestATemporaryQueueOutlastsATargetThatDiesWhileBothVote(t *testing.T) {
	r, _, target := interruptedMove(t)
	target.kill()
	if r.world.RunFor(2 * time.Minute); len(r.queues(meta.QueueQuery{}).Queues) == 0 {
		t.Error("the queue was deleted, although the node that it was leaving has run throughout")
	}
}

func TestATemporaryQueueGoesWithASourceThatDiesWhileBothVote(t *testing.T) {
	r, source, _ := interruptedMove(t)
	source.kill()
	if r.world.RunFor(2 * time.Minute); len(r.queues(meta.QueueQuery{}).Queues) != 0 {
		t.Error("the queue was kept")
	}
}

func TestATemporaryQueueOutlastsABriefOutageOfItsSourceAfterItsTargetIsGivenUp(t *testing.T) {
	r, source, target := interruptedMove(t)
	target.kill()
	r.world.RunFor(2 * time.Minute)
	source.kill()
	r.handOver()
	r.world.RunFor(3 * time.Second)
	source.withholdsConfigs = true
	source.start()
	if r.world.RunFor(time.Minute); len(r.queues(meta.QueueQuery{}).Queues) == 0 {
		t.Error("the queue was deleted")
	}
}

// interruptedMove holds the move of a temporary queue at the step in which both nodes vote.
func interruptedMove(t *testing.T) (r *rig, source, target *host) {
	r = newRig(t, 8, 8, 4)
	source = r.hosts[6]
	source.do(meta.DeclareQueue{VHost: "/", Name: "q", Owner: meta.Owner{Connection: 1}})
	r.converge(time.Second)
	g := r.group("q")
	g.waits = true
	source.do(meta.Drain{Selection: named(source.name)})
	r.world.RunFor(time.Second)
	record := r.queues(meta.QueueQuery{}).Queues[0].Record
	target = r.byID[record.Desired[0]]
	g.config.Members = append(g.config.Members, member.Member{Replica: g.config.NextReplica, Node: target.id(), Voter: true})
	g.config.Version, g.config.NextReplica = g.config.Version+1, g.config.NextReplica+1
	r.handOut(g)
	source.feed.Changed(g.id)
	r.world.RunFor(time.Second)
	return r, source, target
}
