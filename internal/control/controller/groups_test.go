package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// groupedQueues are enough for placement groups of up to eight, on up to eight nodes.
const groupedQueues = 2100

func newGroupedRig(t *testing.T, seed uint64, nodes, racks int) *rig {
	r := newRig(t, seed, nodes, racks)
	r.declare(groupedQueues)
	r.world.RunFor(3 * time.Second)
	if sizes := r.groupSizes(); sizes[0] > 0 || len(sizes) > groupedQueues/4 {
		t.Fatalf("%d queues are in no group, and there are %d groups", sizes[0], len(sizes))
	}
	return r
}

// groupSizes counts the queues of each placement group, and under zero those that are in none.
func (r *rig) groupSizes() map[ident.Group]int {
	sizes := map[ident.Group]int{}
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		sizes[q.Record.Shared.Group]++
	}
	return sizes
}

func (r *rig) describeQueue(name string) meta.QueueStatus {
	return r.queues(meta.QueueQuery{VHost: "/", Name: name}).Queues[0]
}

// placementsSince counts the placements in the log from an index on.
func (r *rig) placementsSince(index int) (count int) {
	for _, data := range r.log[index:] {
		var entry meta.Entry
		if err := meta.Decode(data, &entry); err != nil {
			r.t.Fatal(err)
		}
		for _, request := range entry.Requests {
			cmd, _ := meta.DecodeCommand(request.Command)
			if place, ok := cmd.(meta.Place); ok {
				count += len(place.Placements)
			}
		}
	}
	return count
}

// checkList compares the list of queues with the groups themselves.
func (r *rig) checkList() {
	r.t.Helper()
	list := r.queues(meta.QueueQuery{}).Queues
	if len(list) != groupedQueues {
		r.t.Fatalf("%d queues are listed", len(list))
	}
	for _, q := range list {
		g := r.byNum[q.Record.Group]
		sameNodes := slices.Equal(slices.Sorted(slices.Values(q.Voters)), slices.Sorted(slices.Values(q.Desired)))
		if q.State != "settled" || q.Leader != g.leader.name || !sameNodes || q.Bytes != 100+g.bytes || q.Record.Generation != g.config.Generation {
			r.t.Fatalf("%+v is listed for %+v", q, g)
		}
	}
}

func TestQueuesJoinPlacementGroupsWithoutAMove(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 1, 8, 4)
	for id, g := range r.byNum {
		if id != ident.MetaGroup && g.config.Version != 1 {
			t.Fatalf("group %d has changed its configuration", id)
		}
	}
	r.checkList()
}

func TestADrainPlacesGroupsAndCountsQueues(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 2, 8, 4)
	drain := meta.Drain{Selection: meta.Selection{Racks: []string{"r3"}}}
	affected := r.queues(meta.QueueQuery{Node: "n3"}).Total + r.queues(meta.QueueQuery{Node: "n7"}).Total
	preview := must(r, func(done func(*meta.Preview, error)) { r.hosts[0].feed.PreviewDrain(drain, done) })
	if preview.Queues != affected || preview.Bytes != 100*int64(affected) || affected < groupedQueues/2 {
		t.Errorf("%d queues have a copy in the rack, and the dry run says %+v", affected, preview)
	}
	before := len(r.log)
	r.hosts[0].do(drain)
	status := r.converge(10 * time.Second)
	if placed := r.placementsSince(before); placed > affected/4 {
		t.Errorf("it took %d placements to move %d queues", placed, affected)
	}
	for _, n := range preview.Nodes {
		if got := nodeIn(status, n.Name); got.Copies != n.After || got.Desired != n.After {
			t.Errorf("the dry run said %+v, and the status says %+v", n, got)
		}
	}
	r.checkCopies()
	r.checkList()
}

func TestADrainOfGroupsOutlastsLostMessagesAndItsLeader(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 3, 8, 4)
	r.bystander().do(meta.Drain{Selection: named("n5", "n6")})
	r.lossRate = 0.05
	r.world.RunFor(60 * time.Millisecond)
	leader := r.metaLeader()
	leader.kill()
	r.world.RunFor(5 * time.Second)
	leader.start()
	r.lossRate = 0
	r.world.RunFor(5 * time.Second)
	r.converge(20 * time.Second)
	r.checkCopies()
	r.checkList()
}

func TestALargeOrBusyQueueLeavesItsGroupUntilItIsLightAgain(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 4, 6, 3)
	large, busy := r.byNum[r.describeQueue("q7").Record.Group], r.byNum[r.describeQueue("q8").Record.Group]
	for _, c := range []struct {
		bytes, load int64
		alone       int
	}{{4 << 20, 40, 2}, {1 << 19, 5, 2}, {0, 0, 0}} {
		large.bytes, busy.load = c.bytes, c.load
		large.leader.feed.Changed(large.id)
		busy.leader.feed.Changed(busy.id)
		r.world.RunFor(3 * time.Second)
		if alone := r.groupSizes()[0]; alone != c.alone || r.describeQueue("q7").Record.IsGrouped() != (c.alone == 0) {
			t.Errorf("with %+v, %d queues have their own placement", c, alone)
		}
	}
}

func TestGroupsAreSplitWhenTheClusterGrows(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 5, 3, 3)
	for i := range 18 {
		r.add(fmt.Sprint("r", i%3))
	}
	r.world.RunFor(10 * time.Second)
	for _, n := range r.converge(20 * time.Second).Nodes {
		if share := 3 * groupedQueues / 21; n.Copies < share*85/100 || n.Copies > share*115/100 {
			t.Errorf("%s has %d copies, and its share is %d", n.Name, n.Copies, share)
		}
	}
	for id, size := range r.groupSizes() {
		if size > 6 {
			t.Fatalf("group %d still has %d queues", id, size)
		}
	}
	r.checkCopies()
}

func TestTroubleIsReportedForEachMember(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 6, 8, 4)
	pair := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h == r.metaLeader() })[:2]
	var want []string
	for _, q := range r.queues(meta.QueueQuery{Node: pair[0].name}).Queues {
		if slices.Contains(q.Desired, pair[1].name) {
			want = append(want, q.Name)
		}
	}
	check := func(what string, blocked []meta.Blocked) {
		if len(want) == 0 || !slices.EqualFunc(blocked, want, func(b meta.Blocked, name string) bool { return b.Queue == name }) {
			t.Errorf("%s lists %d queues, and %d have both nodes", what, len(blocked), len(want))
		}
	}
	question := meta.StopQuestion{Selection: named(pair[0].name, pair[1].name)}
	check("safe-to-stop", must(r, func(done func(*meta.StopVerdict, error)) { r.metaLeader().feed.SafeToStop(question, done) }).Queues)
	pair[0].kill()
	pair[1].kill()
	r.world.RunFor(3 * time.Second)
	check("the status", r.status().Blocked)

	own := r.byNum[ident.MetaGroup] // Nobody reports those queues to the next leader.
	own.leader, own.term = nil, own.term+1
	r.world.RunFor(time.Second)
	check("a new leader's status", r.status().Blocked)
	pair[0].start()
	pair[1].start()
	r.world.RunFor(3 * time.Second)
	r.converge(10 * time.Second)
	r.checkList()
}

func TestMembersWithNowhereToGoAreBlocked(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 7, 3, 3)
	r.bystander().kill()
	r.world.RunFor(repairAfter + 5*time.Second)
	if s := r.status(); s.BlockedTotal < groupedQueues || s.Blocked[1].Reason != meta.NoRoom || s.Blocked[1].Queue[0] != 'q' {
		t.Errorf("%d queues are blocked", s.BlockedTotal)
	}
	if troubled := r.queues(meta.QueueQuery{Troubled: true, Limit: 1}); troubled.Total != groupedQueues || troubled.Queues[0].State != "blocked" {
		t.Errorf("the troubled queues are %+v", troubled)
	}
}

// So it is after a recovery of the metadata that has lost a move.
func TestAQueueThatIsLedFromOutsideItsGroupGetsAPlacementOfItsOwn(t *testing.T) {
	t.Parallel()
	r := newGroupedRig(t, 8, 8, 4)
	record := r.describeQueue("q1").Record
	outsider := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return !record.IsHeldBy(h.id()) })]
	g := r.byNum[record.Group]
	g.config.Members = append(slices.Clone(g.config.Members), member.Member{Replica: g.config.NextReplica, Node: outsider.id(), Voter: true})
	g.config.Version, g.config.NextReplica = g.config.Version+1, g.config.NextReplica+1
	r.handOut(g)
	g.leader, g.term = outsider, g.term+1
	outsider.feed.Changed(g.id)
	g.waits = true
	r.metaLeader().do(meta.Drain{Selection: named(r.byID[record.Desired[0]].name, outsider.name)}) // Otherwise the plan may bring the outsider into the group.
	r.until("the queue has left its group", 10*time.Second, func() bool { return !r.describeQueue("q1").Record.IsGrouped() })
	g.waits = false
	r.converge(time.Minute)
	r.checkCopies()
}
