package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

// Every queue has a consumer, so gateways ask for the leaders of all of them.
func TestAnIdleQueueThatAClientWaitsForGetsItsLeaderFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3, withoutShelves)
	others := except(r.nodes, r.metadataLeader())
	dying, gateway, survivors := others[0], others[1], except(r.nodes, others[0])
	var queues []*meta.Queue
	for i := range 2400 {
		queues = append(queues, r.declare(gateway, fmt.Sprint("q", i)))
	}
	r.converge(gateway)
	var wanted *client
	orphans := 0
	for _, q := range queues {
		if dying.Raft.Replica(q.Group).Leading() {
			wanted, orphans = r.client(gateway, q), orphans+1
			wanted.consume()
		}
	}
	r.RunFor(10 * time.Second)
	leaders := func() int { return survivors[0].Raft.Leading() + survivors[1].Raft.Leading() }
	before := leaders()

	r.crash(dying)
	r.await("the first election", func() bool { return leaders() > before })
	wanted.publish("1")
	if elected := leaders() - before; orphans < 600 || elected > orphans*2/3 {
		t.Errorf("the confirm came after %d of %d elections", elected, orphans)
	}
	r.await("the other elections", func() bool { return leaders() == before+orphans })
}

// watchBursts notes the most messages that the copies on one of some nodes send in one turn.
func watchBursts(nodes ...*machine) (most *uint64) {
	most = new(uint64)
	for _, n := range nodes {
		sent := n.Raft.Stats().Messages
		n.loop.AfterTurn = func() { *most, sent = max(*most, n.Raft.Stats().Messages-sent), n.Raft.Stats().Messages }
	}
	return most
}

func TestDenseNodesTakeAReturnAndABlackoutInTheirStride(t *testing.T) {
	t.Parallel()
	withAndWithoutShelves(t, denseNodesTakeAReturnAndABlackout)
}

func denseNodesTakeAReturnAndABlackout(t *testing.T, flag func(*Config)) {
	queues := 4000
	if testing.Short() {
		queues = 1200
	}
	r := newCostRig(t, 3, 3, queues, flag)
	away, others := r.nodes[2], r.nodes[:2]
	away.cut = true
	r.RunFor(20 * time.Second)
	burst := watchBursts(others...)
	away.cut = false
	if r.converge(others[0]); *burst > 1000 {
		t.Errorf("a node's return made another send %d messages in one turn", *burst)
	}

	r.crash(r.nodes...)
	r.start(r.nodes...)
	r.await("the first election", func() bool { return r.leaders() > 1 })
	began := r.Now()
	r.await("the other elections", func() bool { return r.leaders() == queues+1 })
	if took := r.Now() - began; took > time.Second {
		t.Errorf("the elections took %v", took)
	}
	r.converge(others[0])
	c := r.client(others[0], call(r, others[0], func(done func(*meta.Queue, error)) {
		others[0].Feed.LookupFresh("/", fmt.Sprint("queue-", queues-5), done)
	}))
	c.consume()
	if r.RunFor(time.Second); len(c.got) != 3 {
		t.Errorf("the last queue with messages has %d of them", len(c.got))
	}
}

// On a slow node, answers and the steward's timer share a turn, so the steward sees answers that have yet to be counted.
func TestASlowNodeCallsNoDiskOldAfterABlackout(t *testing.T) {
	t.Parallel()
	withAndWithoutShelves(t, aSlowNodeCallsNoDiskOld)
}

func aSlowNodeCallsNoDiskOld(t *testing.T, flag func(*Config)) {
	const queues = 1500
	r := newCostRig(t, 3, 3, queues, flag)
	r.crash(r.nodes...)
	r.start(r.nodes...)
	slow := r.nodes[1]
	for deadline := r.Now() + time.Minute; r.leaders() <= queues; {
		if r.Now() > deadline {
			t.Fatal("some queues have no leader")
		}
		slow.loop.Pause()
		r.RunFor(3 * time.Millisecond)
		slow.loop.Resume()
		r.RunFor(50 * time.Microsecond)
		for _, g := range slow.Raft.Replicas() {
			if report, _ := slow.Steward.Report(g.GroupID()); report.Reason == reconcile.OldDisks {
				t.Fatalf("%v is said to wait for this reason: %v", g.Label(), report.Reason)
			}
		}
	}
}

func withAndWithoutShelves(t *testing.T, scene func(*testing.T, func(*Config))) {
	t.Run("with shelves", func(t *testing.T) { scene(t, func(*Config) {}) })
	t.Run("without", func(t *testing.T) { scene(t, withoutShelves) })
}

// The same with the default, where the queues are seats. Small placement groups keep the elections many.
func TestASeatThatAClientWaitsForGetsItsLeaderFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3, func(c *Config) { c.PlacementGroups = 2400 })
	others := except(r.nodes, r.metadataLeader())
	dying, gateway, survivors := others[0], others[1], except(r.nodes, others[0])
	var queues []*meta.Queue
	for i := range 7200 {
		queues = append(queues, r.declare(gateway, fmt.Sprint("q", i)))
	}
	r.converge(gateway)
	isOrphan := func(q *meta.Queue) bool {
		shelf, _ := dying.Raft.Shelves().Seat(q.Group)
		return shelf != nil && shelf.Leading()
	}
	r.RunFor(20 * time.Second)
	var wanted *client
	for _, q := range queues {
		if isOrphan(q) {
			wanted = r.client(gateway, q)
			wanted.consume()
		}
	}
	r.RunFor(time.Minute)
	orphans, leaders := dying.Raft.Leading(), func() int { return survivors[0].Raft.Leading() + survivors[1].Raft.Leading() }
	before := leaders()
	if dying.Raft.Shelves().Seats() < len(queues)*2/3 {
		t.Fatalf("the scene is not set: %d queues are aboard", dying.Raft.Shelves().Seats())
	}

	r.crash(dying)
	r.await("the first election", func() bool { return leaders() > before })
	wanted.publish("1")
	if elected := leaders() - before; orphans < 1800 || elected > orphans*2/3 {
		t.Errorf("the confirm came after %d of %d queues had a leader", elected, orphans)
	}
	r.await("the other elections", func() bool { return leaders() == before+orphans })
}
