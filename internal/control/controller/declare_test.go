package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The metadata has its majority back a moment before its record says that the node is up.
func TestAQueueDeclaredAsAnOutageEndsHasAllItsCopies(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	stayer := r.metaLeader()
	others := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h == stayer })
	for _, h := range others {
		h.kill()
		r.world.RunFor(3 * time.Second)
	}
	others[0].start()
	const queues = 400
	declared := 0
	for i := range queues {
		stayer.feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(res meta.Result, err error) {
			if declared++; err != nil || len(res.Queue.InitialMembers) != 3 {
				t.Fatalf("queue %d: %+v, %v", i, res.Queue, err)
			}
		})
		r.world.RunFor(5 * time.Millisecond)
	}
	r.until("the declarations", 10*time.Second, func() bool { return declared == queues })
}

func TestADeclareDoesNotWaitForOneNodeOfThree(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	stayer := r.metaLeader()
	r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h != stayer })].kill()
	r.world.RunFor(3 * time.Second)
	began := r.world.Now()
	q := stayer.do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}).Queue
	if took := r.world.Now() - began; len(q.InitialMembers) != 3 || took > 200*time.Millisecond {
		t.Errorf("it was declared on %v after %v", q.InitialMembers, took)
	}
}

func TestStatusWarnsWhileTheMetadataHasTooFewVoters(t *testing.T) {
	r := newRig(t, 1, 4, 4)
	warns := func() bool {
		return slices.ContainsFunc(r.status().Warnings, func(w health.Warning) bool { return w.Code == health.MetadataVotersFew })
	}
	spare := r.bystander()
	spare.do(meta.SetMaintenance{Selection: named(spare.name), On: true})
	if r.converge(5 * time.Second); warns() {
		t.Error("three voters are enough for four nodes")
	}
	r.add("r4")
	if r.world.RunFor(20 * time.Second); !warns() {
		t.Error("five nodes have three voters, without a warning")
	}
	spare.do(meta.SetMaintenance{Selection: named(spare.name)})
	if r.converge(20 * time.Second); warns() {
		t.Error("the warning outlasts its cause")
	}
}

// No choice of nodes is enough for such a queue, and the rest of the import must not wait for one.
func TestAnImportSkipsAQueueWithAMalformedGroupSize(t *testing.T) {
	r := newRig(t, 1, 7, 7)
	q := &meta.Queue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": int64(-7)}}
	skipped := r.metaLeader().do(meta.Import{Definitions: meta.Definitions{Queues: []*meta.Queue{q}}}).Skipped
	if len(skipped) != 1 || !strings.Contains(skipped[0], "at least 1") {
		t.Errorf("it skipped %q", skipped)
	}
}

func TestAQueueGetsTheCopiesThatItAsksForOrAWarning(t *testing.T) {
	for _, c := range []struct {
		nodes, asked, gets int
		warns              bool
	}{{7, 2, 3, false}, {7, 4, 5, false}, {7, 7, 5, true}, {3, 2, 3, false}, {3, 4, 3, true}, {3, 5, 3, true}} {
		r := newRig(t, 1, c.nodes, c.nodes)
		warns := func() bool {
			return slices.ContainsFunc(r.status().Warnings, func(w health.Warning) bool { return w.Code == health.CopiesFewer })
		}
		q := &meta.Queue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": c.asked}}
		r.metaLeader().do(meta.Import{Definitions: meta.Definitions{Queues: []*meta.Queue{q}}})
		q = r.metaLeader().do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}).Queue
		if r.converge(5 * time.Second); len(q.Desired) != c.gets || warns() != c.warns {
			t.Errorf("%+v: it got %d copies, and the warning is %v", c, len(q.Desired), warns())
		}
		if r.metaLeader().do(meta.DeleteQueue{Group: q.Group}); warns() {
			t.Errorf("%+v: the warning outlasts the queue", c)
		}
	}
}

func TestADeclareThatWaitsForDeadNodesDoesNotBlameTheMetadata(t *testing.T) {
	r := newRig(t, 1, 4, 4)
	stayer := r.metaLeader()
	voters := stayer.feed.Cluster().Voters
	for _, isVoter := range []bool{true, false} {
		r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h != stayer && slices.Contains(voters, h.id()) == isVoter })].kill()
	}
	r.world.RunFor(3 * time.Second)
	var refusal error
	wide := meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": int32(5)}}
	stayer.feed.Do(wide, func(_ meta.Result, err error) { refusal = err })
	if r.world.RunFor(30 * time.Second); refusal == nil || !strings.Contains(refusal.Error(), "waits until most of its nodes answer") {
		t.Errorf("the answer is %v", refusal)
	}
}
