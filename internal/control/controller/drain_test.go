package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestDrainRackWithTheLeaderInIt(t *testing.T) {
	r := newRig(t, 1, 12, 4)
	r.declare(300)
	rack := meta.Selection{Racks: []string{r.metaLeader().rack}}
	preview := must(r, func(done func(*meta.Preview, error)) {
		r.bystander().feed.PreviewDrain(meta.Drain{Selection: rack}, done)
	})
	held := 0
	for _, name := range preview.Draining {
		held += nodeIn(r.status(), name).Desired
	}
	if preview.Copies != held || preview.Bytes != int64(100*held) || len(preview.Blocked) != 0 {
		t.Errorf("preview %+v, but the rack holds %d copies", preview, held)
	}
	r.hosts[5].do(meta.Drain{Selection: rack, By: "ada"})
	if r.status().Converged {
		t.Error("converged right after a drain was accepted")
	}
	s := r.converge(3 * time.Second)
	for _, h := range r.hosts {
		if n := nodeIn(s, h.name); h.rack == rack.Racks[0] && (n.State != "drained" || n.MetadataVoter || len(h.copies) != 0) {
			t.Errorf("%+v holds %d copies", n, len(h.copies))
		}
	}
	r.checkCopies()
	if audit := must(r, r.bystander().feed.Audit); len(audit) != 1 || audit[0].By != "ada" {
		t.Errorf("audit list %+v", audit)
	}
	r.hosts[5].do(meta.Undrain{Selection: rack})
	if s = r.converge(3 * time.Second); nodeIn(s, preview.Draining[0]).Desired < 60 {
		t.Errorf("an undrained node did not take its share: %+v", s.Nodes)
	}
}

func TestBlockedQueuesAreNamedAndResume(t *testing.T) {
	r := newRig(t, 2, 12, 4)
	r.declare(300)
	victim := r.queues(meta.QueueQuery{Name: "q7"}).Queues[0]
	dead, silent := r.byID[victim.Record.Desired[0]], r.byID[victim.Record.Desired[1]]
	verdict := must(r, func(done func(*meta.StopVerdict, error)) {
		r.bystander().feed.SafeToStop(meta.StopQuestion{Selection: named(dead.name, silent.name)}, done)
	})
	dead.kill()
	silent.cut = true
	r.bystander().do(meta.Drain{Selection: named(dead.name)})
	r.world.RunFor(4 * time.Second)
	s := r.status()
	i := slices.IndexFunc(s.Blocked, func(b meta.Blocked) bool { return b.Queue == "q7" })
	if s.Converged || i < 0 || !strings.Contains(s.Blocked[i].Reason, "majority") || len(s.Blocked[i].Nodes) != 2 {
		t.Fatalf("status %+v", s)
	}
	if verdict.Safe || verdict.QueuesTotal != s.BlockedTotal {
		t.Errorf("safe-to-stop foresaw %d queues, but %d are blocked", verdict.QueuesTotal, s.BlockedTotal)
	}
	silent.cut = false
	if n := nodeIn(r.converge(5*time.Second), dead.name); n.State != "drained" || n.Copies != 0 {
		t.Errorf("%+v", n)
	}

	// It is removed while dead, and erases its copies when it returns.
	r.bystander().do(meta.Remove{Selection: named(dead.name)})
	dead.start()
	r.until("the removed node is empty", 5*time.Second, func() bool { return len(dead.copies) == 0 })
	if len(r.status().Nodes) != 11 {
		t.Error("a removed node is listed")
	}
}

func TestAQueueWhoseNodesAreAllUpIsNotSaidToBeUnreachable(t *testing.T) {
	r := newRig(t, 2, 5, 5)
	r.declare(1)
	r.byNum[r.queues(meta.QueueQuery{}).Queues[0].Record.Group].stopped = true
	r.world.RunFor(10 * time.Second)
	if s := r.status(); len(s.Blocked) != 1 || !strings.Contains(s.Blocked[0].Reason, "elected no leader") {
		t.Errorf("status lists %+v", s.Blocked)
	}
}

func TestAMajorityThatIsUpIsNotSaidToBeUnreachable(t *testing.T) {
	r := newRig(t, 2, 5, 5)
	r.declare(1)
	g := r.byNum[r.queues(meta.QueueQuery{}).Queues[0].Record.Group]
	dead := slices.DeleteFunc(r.liveVoters(g), func(h *host) bool { return h == r.metaLeader() })[0]
	g.stopped = true
	dead.kill()
	r.world.RunFor(10 * time.Second)
	if s := r.status(); len(s.Blocked) != 1 || !strings.Contains(s.Blocked[0].Reason, "elected no leader") || !slices.Equal(s.Blocked[0].Nodes, []string{dead.name}) {
		t.Errorf("status lists %+v", s.Blocked)
	}
}

func TestAPreviewLeavesOutTheMovesOfAnotherDrain(t *testing.T) {
	r := newRig(t, 1, 6, 6)
	r.declare(60)
	before := r.status()
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		r.byNum[q.Record.Group].stopped = true
	}
	r.bystander().do(meta.Drain{Selection: named("n4")})
	r.world.RunFor(time.Second)
	for _, name := range []string{"n4", "n5"} {
		if p := r.preview(named(name)); p.Copies != nodeIn(before, name).Copies {
			t.Errorf("%d copies would move, and %s has %d", p.Copies, name, nodeIn(before, name).Copies)
		}
	}
}

func TestLeaderKilledMidDrain(t *testing.T) {
	for delay := 0 * time.Millisecond; delay < 120*time.Millisecond; delay += 20 * time.Millisecond {
		r := newRig(t, uint64(delay), 12, 4)
		r.declare(100)
		old := r.metaLeader()
		r.bystander().do(meta.Drain{Selection: meta.Selection{Racks: []string{old.rack}}})
		r.world.RunFor(delay)
		old.kill()
		r.converge(3 * time.Second)
		r.checkCopies()
	}
}

func TestRepairWaitsForTheGracePeriod(t *testing.T) {
	r := newRig(t, 3, 8, 4)
	r.declare(100)
	r.hosts[1].do(meta.SetMaintenance{Selection: named("n2"), On: true})
	r.hosts[2].kill()
	r.hosts[3].kill()
	r.world.RunFor(repairAfter - time.Second)
	if n := nodeIn(r.status(), "n3"); n.Live || n.Lost || n.Desired == 0 {
		t.Fatalf("before the grace period is over: %+v", n)
	}
	r.world.RunFor(3 * time.Second)
	if s := r.status(); nodeIn(s, "n3").Desired != 0 || nodeIn(s, "n2").Lost || s.Converged {
		t.Fatalf("after it: %+v", s)
	}
	r.hosts[2].start()
	r.converge(3 * time.Second)
	r.checkCopies()
}

func TestMassFailureHoldsRepairBack(t *testing.T) {
	r := newRig(t, 4, 9, 3)
	r.declare(90)
	for _, h := range r.hosts {
		h.cut = h.rack == "r1"
	}
	r.world.RunFor(3 * repairAfter)
	if s := r.status(); s.RepairHeld == "" || nodeIn(s, "n1").Lost || nodeIn(s, "n1").Desired == 0 {
		t.Fatalf("%+v", s)
	}
	for _, h := range r.hosts {
		h.cut = false
	}
	r.converge(5 * time.Second)
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		if q.Record.Generation != 1 {
			t.Fatalf("%s moved", q.Name)
		}
	}
}

func TestJoinTakesItsShare(t *testing.T) {
	r := newRig(t, 5, 6, 3)
	r.declare(180)
	for _, rack := range []string{"r0", "r1", "r2"} {
		r.add(rack)
	}
	r.world.RunFor(100 * time.Millisecond)
	for _, n := range r.converge(3 * time.Second).Nodes {
		if n.Desired < 52 || n.Desired > 68 {
			t.Errorf("%s is to hold %d copies of a mean of 60", n.Name, n.Desired)
		}
	}
	if nodes, err := feed.StoredNodes(r.hosts[8].store); err != nil || len(nodes) < 7 {
		t.Errorf("%d nodes stored, %v", len(nodes), err)
	}
}

func TestEmptyDiskIsRepairedAtOnce(t *testing.T) {
	r := newRig(t, 6, 3, 3)
	r.declare(30)
	h := r.hosts[2]
	h.kill()
	h.wipe()
	h.start()
	r.until("it joins", 2*time.Second, h.feed.Synced)
	if s := r.converge(3 * time.Second); len(s.Nodes) != 3 || len(h.copies) != 31 {
		t.Errorf("%d copies, %+v", len(h.copies), s.Nodes)
	}
}

func TestWholeClusterRestartsWithoutSeeds(t *testing.T) {
	r := newRig(t, 7, 8, 4)
	r.declare(50)
	r.bystander().do(meta.Drain{Selection: named("n0", "n1")})
	r.converge(3 * time.Second)
	r.world.RunFor(2 * time.Second)
	for _, h := range r.hosts {
		h.kill()
	}
	r.world.RunFor(time.Second)
	for _, h := range r.hosts[2:] {
		h.start()
	}
	r.converge(5 * time.Second)
	r.checkCopies()
}

func TestTemporaryQueues(t *testing.T) {
	r := newRig(t, 8, 8, 4)
	declare := func(h *host, name string) *meta.Queue {
		cmd := meta.DeclareQueue{VHost: "/", Name: name, AutoDelete: true}
		cmd.Owner = meta.Owner{Node: h.id(), Boot: h.mesh.Boot(), Connection: 1}
		q := h.do(cmd).Queue
		if !slices.Equal(q.Desired, []ident.Node{h.id()}) {
			t.Fatalf("%s is on %v, not where it was declared", name, q.Desired)
		}
		return q
	}
	declare(r.hosts[3], "drained alive")
	declare(r.hosts[4], "drained dead")
	declare(r.hosts[5], "owner rebooted")
	declare(r.hosts[6], "owner moved")
	sealed := declare(r.hosts[1], "sealed")
	r.converge(time.Second)

	r.hosts[1].sealed = sealed.Group
	r.hosts[1].feed.Changed(sealed.Group)
	r.hosts[4].kill()
	r.hosts[1].do(meta.Drain{Selection: named("n3", "n4")})
	r.hosts[5].kill()
	r.hosts[5].start()
	r.converge(5 * time.Second)
	r.hosts[6].kill()
	r.world.RunFor(time.Second)
	declare(r.hosts[2], "owner moved")
	var names []string
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		names = append(names, q.Name)
	}
	if !slices.Equal(names, []string{"drained alive", "owner moved"}) {
		t.Errorf("left: %q", names)
	}
}

// churn drains, declares and deletes while frames vanish and nodes come and go.
func churn(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed, 9, 3)
	r.declare(40)
	rnd := r.world.Rand()
	r.lossRate = 0.03
	for i := range 60 {
		h := r.hosts[rnd.IntN(len(r.hosts))]
		other := named(r.hosts[rnd.IntN(len(r.hosts))].name)
		ignore := func(meta.Result, error) {}
		switch choice := rnd.IntN(8); {
		case !h.up:
			h.start()
		case h.cut:
			h.cut = false
		case choice == 0:
			h.kill()
		case choice == 1:
			h.cut = true
		case choice == 2:
			h.feed.Do(meta.Drain{Selection: other}, ignore)
		case choice == 3:
			h.feed.Do(meta.Undrain{Selection: other}, ignore)
		case choice == 4:
			declared := slices.Sorted(maps.Keys(r.byNum))
			h.feed.Do(meta.DeleteQueue{Group: declared[min(rnd.IntN(40), len(declared)-1)]}, ignore)
		default:
			h.feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("late", i), Durable: true}, ignore)
		}
		r.world.RunFor(time.Duration(rnd.IntN(700)) * time.Millisecond)
	}
	r.lossRate = 0
	for _, h := range r.hosts {
		if h.cut = false; !h.up {
			h.start()
		}
	}
	r.world.RunFor(11 * time.Second)
	r.converge(time.Second)
	r.checkCopies()
	return r
}

func TestConvergesAfterChurn(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { churn(t, seed) })
	}
}

func TestReplaysFromItsSeed(t *testing.T) {
	a, b := churn(t, 99), churn(t, 99)
	if !slices.EqualFunc(a.log, b.log, slices.Equal) {
		t.Error("two runs of one seed wrote different logs")
	}
}

func TestIdleClusterWritesNothing(t *testing.T) {
	r := newRig(t, 9, 6, 3)
	r.declare(50)
	entries := len(r.log)
	if r.world.RunFor(3 * time.Minute); len(r.log) != entries {
		t.Errorf("%d entries while idle", len(r.log)-entries)
	}
}

func TestADrainGivesUpTheTemporaryQueuesOfASilentNodeOnlyAfterAWhile(t *testing.T) {
	for silence, left := range map[time.Duration]int{5 * time.Second: 1, 13 * time.Second: 0} {
		r := newRig(t, 8, 8, 4)
		h := r.hosts[6]
		h.do(meta.DeclareQueue{VHost: "/", Name: "q", Owner: meta.Owner{Connection: 1}})
		r.converge(time.Second)
		h.cut = true
		r.hosts[1].do(meta.Drain{Selection: named(h.name)})
		r.world.RunFor(silence)
		h.cut = false
		r.converge(10 * time.Second)
		if got := len(r.queues(meta.QueueQuery{}).Queues); got != left {
			t.Errorf("after %v of silence, %d queues are left", silence, got)
		}
	}
}

func TestADrainIsPlannedAroundASilentNodeBeforeThatIsMarkedDown(t *testing.T) {
	for _, drains := range []bool{true, false} {
		r := newRig(t, 3, 12, 4)
		r.declare(300)
		others := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.machine != nil })
		leaver, silent := others[0], others[1]
		before := nodeIn(r.status(), silent.name).Desired
		silent.cut = true
		if drains {
			r.metaLeader().do(meta.Drain{Selection: named(leaver.name)})
		}
		mesh := r.metaLeader().mesh
		r.world.RunUntil(5*time.Second, func() bool { return !mesh.Alive(silent.id()) })
		r.world.RunFor(300 * time.Millisecond)
		record, _ := r.metaLeader().feed.Cluster().Node(silent.id())
		if desired := nodeIn(r.status(), silent.name).Desired; record.Down || desired > before || desired < before && !drains {
			t.Errorf("in a drain: %t. The node is down: %t, and is to have %d copies in place of %d", drains, record.Down, desired, before)
		}
	}
}

func TestALargeClusterMarksASilentLeaverDownAsSoonAsASmallOne(t *testing.T) {
	r := newRig(t, 1, 260, 10)
	r.declare(260)
	r.converge(30 * time.Second)
	leavers := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.rack != r.bystander().rack || h.copies[ident.MetaGroup] != 0 })
	var names []string
	for _, h := range leavers {
		names = append(names, h.name)
	}
	leader, silent := r.metaLeader(), leavers[0]
	r.world.RunFor(3 * time.Second) // Only the rare heartbeats are heard by now.
	silent.cut = true
	began := r.world.Now()
	leader.do(meta.Drain{Selection: named(names...)})
	r.until("the mark", 5*time.Second, func() bool {
		return slices.ContainsFunc(leader.control.Nodes(), func(n meta.Node) bool {
			if !leader.mesh.Alive(n.ID) && n.ID != silent.id() {
				t.Fatalf("%s is taken for dead", n.Name)
			}
			return n.Down
		})
	})
	if took := r.world.Now() - began; took > 1500*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}
