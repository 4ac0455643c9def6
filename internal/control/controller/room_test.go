package controller_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
)

const mib = 1 << 20

func (r *rig) group(name string) *group {
	return r.byNum[r.queues(meta.QueueQuery{Name: name}).Queues[0].Record.Group]
}

func (r *rig) groups() (queues []*group) {
	for _, id := range slices.Sorted(maps.Keys(r.byNum))[1:] {
		queues = append(queues, r.byNum[id])
	}
	return queues
}

func (g *group) on(h *host) bool { return h.copies[g.id] != 0 }

func (g *group) resize(bytes int64) {
	g.bytes = bytes
	g.leader.feed.Changed(g.id)
}

// copiesMade counts the copies that queues have had since they were declared.
func (r *rig) copiesMade() (copies int) {
	for _, g := range r.groups() {
		copies += int(g.config.NextReplica) - 1
	}
	return copies
}

// newTightRig has nine nodes whose disks of about 1,000 MiB are some 60 to 70% full, and a queue that takes 42% of one.
// It returns a node that holds that queue and does not lead the metadata.
func newTightRig(t *testing.T) (_ *rig, large *group, holder *host) {
	r := newRig(t, 1, 9, 9)
	r.declare(90)
	large = r.group("q0")
	large.resize(420 * mib)
	for grown := true; grown; {
		grown = false
		for _, g := range r.groups() {
			if g != large && !slices.ContainsFunc(r.hosts, func(h *host) bool { return g.on(h) && h.Vitals().Bytes >= 660*mib }) {
				g.resize(g.bytes + mib)
				grown = true
			}
		}
	}
	for _, h := range r.hosts {
		if h.diskBytes = min(1000*mib, h.Vitals().Bytes+400*mib); large.on(h) && h != r.metaLeader() {
			holder = h
		}
	}
	r.world.RunFor(2 * time.Second)
	return r, large, holder
}

// watchDisks fails the test if a disk is ever sent more than it has room for.
func (r *rig) watchDisks() {
	for _, h := range r.hosts {
		if h.up && h.Vitals().DiskFreeBytes < 19*mib {
			r.t.Fatalf("%s has %d MiB free", h.name, h.Vitals().DiskFreeBytes/mib)
		}
	}
	r.world.After(10*time.Millisecond, r.watchDisks)
}

func TestADrainMakesRoom(t *testing.T) {
	for name, loseLeaderAfter := range map[string]time.Duration{"calm": 0, "new leader at once": 5 * time.Millisecond, "new leader later": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			r, _, holder := newTightRig(t)
			r.watchDisks()
			p, before := r.preview(named(holder.name)), r.copiesMade()
			if p.Refusal(false) != nil || len(p.Blocked) > 0 {
				t.Fatalf("refused with %v, and blocked by %+v", p.Refusal(false), p.Blocked)
			}
			r.bystander().do(meta.Drain{Selection: named(holder.name)})
			if old := r.metaLeader(); loseLeaderAfter > 0 {
				r.world.RunFor(loseLeaderAfter)
				old.kill()
				r.world.RunFor(100 * time.Millisecond)
				old.start()
			}
			for deadline := r.world.Now() + 10*time.Second; len(holder.copies) > 0; r.world.RunFor(50 * time.Millisecond) {
				if s := r.status(); r.world.Now() > deadline || s.BlockedTotal > 0 {
					t.Fatalf("waiting for %q, and blocked by %+v", s.Waiting, s.Blocked)
				}
			}
			if moved := r.copiesMade() - before; moved != p.Copies {
				t.Errorf("%d copies moved, and the dry run said %d", moved, p.Copies)
			}
			r.converge(5 * time.Second)
		})
	}
}

func TestARepairMakesRoom(t *testing.T) {
	r, _, holder := newTightRig(t)
	r.watchDisks()
	holder.kill()
	r.world.RunFor(repairAfter)
	r.converge(10 * time.Second)
	r.checkCopies()
}

func TestFiveCopiesGoWhereTheDryRunPutThem(t *testing.T) {
	r := newRig(t, 1, 10, 5)
	r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": int32(5)}})
	r.converge(time.Second)
	g := r.group("q")
	g.resize(300 * mib)
	for _, h := range r.hosts {
		h.diskBytes = 1000 * mib
	}
	leaving, neighbour := r.hosts[4], r.hosts[9]
	if g.on(neighbour) {
		leaving, neighbour = neighbour, leaving
	}
	neighbour.diskBytes = 200 * mib
	r.world.RunFor(2 * time.Second)
	if p := r.preview(named(leaving.name)); p.Refusal(false) != nil {
		t.Fatal(p.Refusal(false))
	}
	r.bystander().do(meta.Drain{Selection: named(leaving.name)})
	r.converge(5 * time.Second)
}

func TestTheDryRunSaysWhenSharedRacksWouldMakeADrainFit(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(1)
	g := r.group("q0")
	g.resize(300 * mib)
	var leaving *host
	for _, h := range r.hosts {
		if h.diskBytes = 1000 * mib; h.rack == "r2" && g.on(h) {
			leaving = h
		} else if h.rack == "r2" {
			h.diskBytes = 200 * mib
		}
	}
	r.world.RunFor(2 * time.Second)
	if p := r.preview(named(leaving.name)); p.Refusal(false) == nil || !strings.Contains(p.Refusal(false).Error(), "--allow-shared-racks") {
		t.Errorf("the refusal is %v", p.Refusal(false))
	}
	r.bystander().do(meta.Drain{Selection: named(leaving.name), AllowSharedRacks: true})
	r.converge(5 * time.Second)
}

func TestTheClusterSaysWhenItCouldNotRepairTheLossOfANode(t *testing.T) {
	warning := func(r *rig) string {
		r.world.RunFor(10 * time.Second)
		for _, w := range r.status().Warnings {
			if w.Code == health.NodeLossIrreparable {
				return w.Message
			}
		}
		return ""
	}
	r, _, _ := newTightRig(t)
	if said := warning(r); said != "" {
		t.Errorf("room could be made, but: %s", said)
	}

	r = newRig(t, 1, 6, 6)
	r.declare(10)
	large := r.group("q3")
	large.resize(420 * mib)
	for _, h := range r.hosts {
		if h.diskBytes = 400 * mib; large.on(h) {
			h.diskBytes = 4000 * mib
		}
	}
	said := warning(r)
	namesHolder := slices.ContainsFunc(r.hosts, func(h *host) bool { return large.on(h) && strings.Contains(said, "node "+h.name) })
	if !namesHolder || !strings.Contains(said, "queue q3") {
		t.Errorf("the warning is %q", said)
	}
	large.resize(100 * mib)
	if said := warning(r); said != "" {
		t.Errorf("the queue has shrunk, but: %s", said)
	}
}

func TestACopyWithNoRoomIsReplaced(t *testing.T) {
	r := newRig(t, 1, 6, 6)
	r.declare(10)
	g := r.group("q0")
	cramped := r.byID[g.config.Members[1].Node]
	g.cramped = cramped.id()
	g.leader.feed.Changed(g.id)
	r.until("the copy is replaced", 3*time.Second, func() bool { return !g.on(cramped) })
	r.converge(time.Second)
	r.checkCopies()
}

func TestBytesStillToBeFetchedCountAsUsed(t *testing.T) {
	r := newRig(t, 1, 4, 4)
	r.declare(1)
	g := r.group("q0")
	g.resize(300 * mib)
	for _, h := range r.hosts {
		if h.diskBytes = 1000 * mib; !g.on(h) {
			h.missingBytes = 800 * mib
		}
	}
	r.world.RunFor(2 * time.Second)
	if p := r.preview(named(g.leader.name)); p.Fits {
		t.Errorf("it fits: %+v", p.Nodes)
	}
}

// newRigWithDisks has twelve nodes with disks of 1,000 MiB. It returns ten queues that share a node.
func newRigWithDisks(t *testing.T) (_ *rig, shared *host, queues []*group) {
	r := newRig(t, 1, 12, 4)
	r.declare(120)
	for _, h := range r.hosts {
		h.diskBytes = 1000 * mib
	}
	shared = r.hosts[5]
	return r, shared, slices.DeleteFunc(r.groups(), func(g *group) bool { return !g.on(shared) })[:10]
}

func resize(queues []*group, bytes int64) {
	for _, g := range queues {
		g.resize(bytes / int64(len(queues)))
	}
}

func TestBurstsMoveNoCopy(t *testing.T) {
	r, _, queues := newRigWithDisks(t)
	before := r.copiesMade()
	for second := range int64(600) {
		// It fills for 5 s, stays for 5 s, and is emptied in 5 s, with heavy traffic while it changes.
		at := second % 15
		for _, g := range queues {
			g.growthBytes, g.load = 0, 0
			if at < 5 {
				g.growthBytes = 40 * mib
			}
			if at < 5 || at >= 10 {
				g.load = 2000
			}
		}
		resize(queues, min(at+1, 5, 14-at)*40*mib)
		r.world.RunFor(time.Second)
	}
	if moved := r.copiesMade() - before; moved > 0 {
		t.Errorf("%d copies moved", moved)
	}
}

func TestCopiesMoveForAnImbalanceThatLasts(t *testing.T) {
	r, shared, queues := newRigWithDisks(t)
	before := r.copiesMade()
	resize(queues, 300*mib)
	if r.world.RunFor(110 * time.Second); r.copiesMade() > before {
		t.Errorf("%d copies moved within 110 s", r.copiesMade()-before)
	}
	r.until("the node sheds copies", 15*time.Second, func() bool { return shared.Vitals().Bytes < 160*mib })
}

func TestCopiesLeaveADiskThatIsAboutToFillAtOnce(t *testing.T) {
	r, shared, queues := newRigWithDisks(t)
	for _, g := range queues {
		g.growthBytes = 40 * mib
	}
	resize(queues, 600*mib)
	r.until("the node sheds copies", 3*time.Second, func() bool { return shared.Vitals().Bytes < 400*mib })
}

func TestLeadersFollowTrafficAtOnceAndCopiesLater(t *testing.T) {
	r, shared, _ := newRigWithDisks(t)
	before, led := r.copiesMade(), 0
	for _, g := range r.groups() {
		if g.on(shared) {
			g.load = 500
			g.leader.feed.Changed(g.id)
		}
	}
	r.world.RunFor(3 * time.Second)
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		if q.Desired[0] == shared.name {
			led++
		}
	}
	if r.world.RunFor(100 * time.Second); led > 0 || r.copiesMade() > before {
		t.Errorf("the busy node is to lead %d queues, and %d copies moved", led, r.copiesMade()-before)
	}
	r.until("copies move", 30*time.Second, func() bool { return r.copiesMade() > before })
}

func TestASpareCopyIsNotConvergence(t *testing.T) {
	r := newRig(t, 1, 6, 3)
	r.declare(60)
	for _, h := range r.hosts {
		h.keepsSpares = true
	}
	r.add("r0")
	r.world.RunFor(3 * time.Second)
	if s := r.status(); s.Converged || len(s.Waiting) != 1 {
		t.Errorf("while the old copies remain, it waits for %q", s.Waiting)
	}
	for _, h := range r.hosts {
		h.keepsSpares = false
		for _, id := range h.Groups() {
			if config := r.byNum[id].config; config.Removed(h.copies[id]) {
				h.Removed(id, config)
			}
		}
	}
	r.converge(200 * time.Millisecond)
}

func TestTheMetadataLeavesANodeWhoseClientsStayBusy(t *testing.T) {
	r := newRig(t, 1, 18, 6)
	r.declare(60)
	leader := r.metaLeader()
	load := func(own, others int64, d time.Duration) {
		for _, h := range r.hosts {
			h.clientLoad = others
		}
		leader.clientLoad = own
		r.world.RunFor(d)
	}
	load(5000, 4000, time.Minute) // All are busy.
	load(500, 0, time.Minute)     // None is.
	load(5000, 100, 5*time.Second)
	if load(100, 100, time.Minute); len(leader.handedTo) > 0 {
		t.Errorf("it handed over without a lasting cause")
	}
	if load(5000, 100, 12*time.Second); len(leader.handedTo) != 1 {
		t.Errorf("it tried %d handovers", len(leader.handedTo))
	}
}
