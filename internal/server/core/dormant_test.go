package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// dormant counts the copies of a queue that have dropped the library's state machine.
func (r *rig) dormant(g ident.Group) (copies int) {
	holders, _ := r.holders(g)
	for _, n := range holders {
		if n.Raft.Replica(g).Dormant() {
			copies++
		}
	}
	return copies
}

func (r *rig) awaitSleep(queues ...*meta.Queue) {
	r.Helper()
	for _, q := range queues {
		r.await("all copies of "+q.Name+" are dormant", func() bool { return r.dormant(q.Group) == 3 })
	}
}

func TestIdleCopiesSleepAndServeAsBefore(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		backlog, subscribed := r.declare(r.nodes[0], "backlog"), r.declare(r.nodes[0], "subscribed")
		producer, consumer := r.client(r.nodes[0], backlog), r.client(r.nodes[1], subscribed)
		producer.publish("1", "2", "3")
		consumer.consume()
		r.awaitSleep(backlog, subscribed)

		r.RunFor(5 * time.Minute)
		for range 120 {
			if r.RunFor(time.Second); r.dormant(backlog.Group) != 3 {
				r.Fatal("a copy has woken for nothing")
			}
		}

		r.awaitSleep(subscribed)
		term, last := r.nodes[0].Raft.Replica(subscribed.Group).Term(), r.nodes[0].Raft.Replica(subscribed.Group).LastIndex()
		consumer.publish("first")
		consumer.expect("first")
		if g := r.nodes[0].Raft.Replica(subscribed.Group); g.Term() != term || g.LastIndex() != last+1 {
			r.Errorf("the message took %d terms and %d entries", g.Term()-term, g.LastIndex()-last)
		}

		leader := r.nodes[slices.IndexFunc(r.nodes, func(n *machine) bool { return n.Raft.Replica(backlog.Group).Leading() })]
		r.crash(except(r.nodes, leader)[0])
		if r.RunFor(5 * time.Second); !leader.Raft.Replica(backlog.Group).Dormant() {
			r.Error("the death of a follower has woken the leader")
		}
		taker := r.client(leader, backlog)
		taker.consume()
		taker.expect("1", "2", "3")
	})
}

func TestTheMessagesOfADormantQueueExpireOnTime(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		const ttl = 3 * time.Minute
		q := r.declarer(r.nodes[0]).create(broker.QueueDeclare{Name: "q", Durable: true, Args: amqp.Table{"x-message-ttl": ttl.Milliseconds()}})
		r.client(r.nodes[0], q).publish("1")
		due := r.Now() + ttl
		r.awaitSleep(q)
		for _, step := range []struct {
			at    time.Duration
			ready int
		}{{due - time.Second, 1}, {due + 2*time.Second, 0}} {
			r.RunFor(step.at - r.Now())
			for _, n := range r.nodes {
				if stats, _ := n.Queues.Stats(q.Group); stats.Ready != step.ready {
					r.Fatalf("%v from the expiry, %s has %d messages", r.Now()-due, n.name, stats.Ready)
				}
			}
		}
	})
}

func TestIdleQueuesMoveWithoutWakingAndInFewMessages(t *testing.T) {
	t.Parallel()
	r := newCostRig(t, 6, 6, 120)
	before := r.tally(0)
	moves := r.emptyRack()
	if each := int(r.tally(0).messages-before.messages) / moves; each > 29 {
		t.Errorf("a move took %d messages", each)
	}
	for _, n := range r.nodes {
		for _, g := range n.Raft.Replicas() {
			if g.GroupID() != ident.MetaGroup && !g.Dormant() {
				t.Errorf("%v has woken on %s", g.Label(), n.name)
			}
		}
	}
}

// The leaver is sent none of the move's entries, and is needed when the other follower dies.
func TestASparedLeaverCatchesUpWhenItIsNeeded(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.client(r.nodes[0], q).publish("1")
		r.awaitSleep(q)
		holders, _ := r.holders(q.Group)
		leader := holders[slices.IndexFunc(holders, func(n *machine) bool { return n.Raft.Replica(q.Group).Leading() })]
		leaver, stayer, g := except(holders, leader)[0], except(holders, leader)[1], leader.Raft.Replica(q.Group)
		leader.loop.Post(func() {
			leader.Feed.Do(meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}}, func(meta.Result, error) {})
		})
		r.RunUntil(time.Minute, func() bool { return g.Config().HasReserves() })
		if behind := g.Applied() - leaver.Raft.Replica(q.Group).LastIndex(); behind != 2 {
			r.Fatalf("the leaver is %d entries behind", behind)
		}
		r.crash(stayer)
		began, c := r.Now(), r.client(leader, q)
		if c.publish("2"); r.Now()-began > time.Second {
			r.Errorf("the confirm took %v", r.Now()-began)
		}
		c.consume()
		c.expect("1", "2")
	})
}

func TestAQueueThatWasIdleIsMeasuredAgain(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		c := r.client(r.nodes[0], q)
		r.awaitSleep(q)
		for range 400 {
			c.send("x")
			r.RunFor(10 * time.Millisecond)
		}
		leader := r.nodes[slices.IndexFunc(r.nodes, func(n *machine) bool { return n.Raft.Replica(q.Group).Leading() })]
		if report, _ := leader.Steward.Report(q.Group); report.Load < 20 {
			r.Errorf("100 messages a second are measured as a load of %d", report.Load)
		}
	})
}

// Most of these copies have had no checkpoint since their last entry.
func TestIdleCopiesRestartAndElectWithoutWaking(t *testing.T) {
	if testing.Short() {
		t.Skip("it has many queues")
	}
	t.Parallel()
	const queues = 1000
	r := newCostRig(t, 3, 3, queues, withoutShelves)
	for _, n := range r.nodes {
		r.crash(n)
	}
	r.start(r.nodes...)
	r.await("all are led", func() bool { return r.leaders() == queues+1 })
	for _, n := range r.nodes {
		if awake := slices.DeleteFunc(slices.Clone(n.Raft.Replicas()), (*multiraft.Replica).Dormant); len(awake) > queues/20 {
			t.Errorf("%d copies are awake on %s", len(awake), n.name)
		}
	}
}

func TestANodeSpreadsTheRecordsOfAPlanOverTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it has many queues")
	}
	t.Parallel()
	r := newCostRig(t, 6, 6, 2400, withoutShelves)
	leaver := r.nodes[5]
	ids := leaver.Steward.Groups()
	placed := func() (count int) {
		for _, id := range ids {
			if q := leaver.Steward.Record(id); q != nil && q.IsGrouped() && len(q.Leaving) > 0 {
				count++
			}
		}
		return count
	}
	r.do(r.nodes[0], meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}})
	// At the feed's pace of 30 µs for each, 5 ms hold about 170 records.
	for before, began := 0, r.Now(); before < len(ids)*9/10; before = placed() {
		if r.RunFor(5 * time.Millisecond); placed()-before > len(ids)/4 || r.Now()-began > time.Second {
			t.Fatalf("after %v, 5 ms took the derived records from %d to %d of %d", r.Now()-began, before, placed(), len(ids))
		}
	}
	r.await("the node is empty", func() bool { return len(leaver.Raft.Replicas()) == 0 })
}

// With shelves a node derives no record for a seat. It passes over them, which is far quicker and is spread too.
func TestANodeSpreadsTheShelvesOfAPlanOverTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it has many queues")
	}
	t.Parallel()
	r := newCostRig(t, 4, 4, 24_000)
	leaver := r.nodes[3]
	wakesBefore := leaver.Raft.Stats().Wakes
	seats, shelves := leaver.Raft.Shelves().Seats(), slices.Collect(leaver.Raft.Shelves().All())
	placed := func() (count int) {
		for _, s := range shelves {
			if q := leaver.Steward.Record(s.GroupID()); q != nil && len(q.Leaving) > 0 {
				count += s.Len()
			}
		}
		return count
	}
	r.do(r.nodes[0], meta.Drain{Selection: meta.Selection{Nodes: []string{leaver.name}}})
	// The feed passes over 32 seats in 30 µs, and over 2,048 in its first turn. So 5 ms hold 7,400 at most.
	for before, began := 0, r.Now(); before < seats*2/3; before = placed() {
		if r.RunFor(5 * time.Millisecond); placed()-before > 7500 || r.Now()-began > time.Second {
			t.Fatalf("after %v, 5 ms took the seats with a new placement from %d to %d of %d", r.Now()-began, before, placed(), seats)
		}
	}
	r.await("the node is empty", func() bool { return leaver.Raft.Copies() == 0 })
	if wakes := leaver.Raft.Stats().Wakes - wakesBefore; seats < 17_000 || wakes > 0 {
		t.Errorf("%d of %d seats woke", wakes, seats)
	}
}
