package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestAQueueThatLosesItsMajorityWithTheMetadatasLeaderIsNotSaidToBeEmpty(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		chief := r.nodes[slices.IndexFunc(r.nodes, func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup).Leading() })]
		q := r.declare(chief, "q")
		for !slices.Contains(q.Desired, chief.Mesh.Self()) {
			q = r.declare(chief, q.Name+"q")
		}
		r.client(chief, q).publish("1", "2", "3")
		r.RunFor(10 * time.Second)
		with, without := r.holders(q.Group)
		other := slices.DeleteFunc(with, func(n *machine) bool { return n == chief })[0]
		r.crash(chief, other)
		r.RunFor(10 * time.Second)

		asked := without[0]
		status := call(r, asked, func(done func(*meta.QueueStatus, error)) { asked.Feed.Queue("/", q.Name, done) })
		if !status.Uncounted && status.Stats.Ready != 3 {
			r.Errorf("it is said to hold %d messages", status.Stats.Ready)
		}
		if totals := call(r, asked, asked.Feed.Status).Totals; totals.Uncounted == 0 && totals.Ready != 3 {
			r.Errorf("the cluster is said to hold %+v", totals)
		}

		for _, n := range call(r, asked, asked.Feed.Status).Nodes {
			if n.Unreported == n.Live {
				r.Errorf("%s is live: %v, and its figures are said to be unknown: %v", n.Name, n.Live, n.Unreported)
			}
		}

		r.start(chief, other)
		r.RunFor(10 * time.Second)
		status = call(r, asked, func(done func(*meta.QueueStatus, error)) { asked.Feed.Queue("/", q.Name, done) })
		if status.Uncounted || status.Stats.Ready != 3 {
			r.Errorf("with a majority again, it is said to hold %+v", status.Stats)
		}
	})
}

func TestStatusDoesNotCountTheMetadataAsAQueue(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		here := r.metadataLeader()
		r.declare(here, "q")
		r.converge(here)
		r.crash(except(r.nodes, here)[0])
		r.RunFor(20 * time.Second)
		waits := call(r, here, here.Feed.Status).Waiting
		for _, want := range []string{"queues with a copy on a node that is down: 1", "the metadata has a copy on a node that is down"} {
			if !slices.Contains(waits, want) || slices.Contains(waits, meta.WaitingForQueues+": 2") {
				r.Errorf("with one queue, the cluster waits for %q", waits)
			}
		}
	})
}
