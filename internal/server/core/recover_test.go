package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/member"
)

func (r *rig) assess(via *machine, g ident.Group, among []*machine) steward.Assessment {
	var nodes []ident.Node
	for _, n := range among {
		nodes = append(nodes, n.Mesh.Self())
	}
	record := &meta.Queue{Group: g}
	if g != ident.MetaGroup {
		list := call(r, via, func(done func(*meta.QueueList, error)) { via.Feed.Queues(meta.QueueQuery{WithClosed: true}, done) })
		record = list.Queues[slices.IndexFunc(list.Queues, func(q meta.QueueStatus) bool { return q.Record.Group == g })].Record
	}
	return call(r, via, func(done func(steward.Assessment, error)) {
		via.Steward.Assess(record, nodes, func(p steward.Assessment) { done(p, nil) })
	})
}

func (r *rig) recover(via *machine, p steward.Assessment) {
	r.Helper()
	call(r, via, func(done func(bool, error)) { via.Steward.Recover(p, "test", func(err error) { done(true, err) }) })
}

// isolate cuts a node off, and gives the others time to do without it.
func (r *rig) isolate(n *machine) {
	r.RunFor(2 * time.Second)
	n.cut = true
	r.RunFor(5 * time.Second)
}

// declareApartFromTheMetadata returns a queue whose nodes can all die while the
// metadata keeps its majority.
func (r *rig) declareApartFromTheMetadata() *meta.Queue {
	for name := "q"; ; name += "q" {
		q := r.declare(r.nodes[0], name)
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		if slices.ContainsFunc(copies, func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup) == nil }) {
			return q
		}
		r.do(r.nodes[0], meta.DeleteQueue{Group: q.Group})
		r.declare(r.nodes[0], name+"-spacer")
	}
}

func TestAQueueCarriesOnFromACopyThatIsBehindItsClients(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.RunFor(time.Second)
		copies, others := r.holders(q.Group)
		r.Rand().Shuffle(3, func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
		survivor, lost, via := copies[0], copies[1:], others[0]
		c := r.client(via, q)
		c.publish("a", "b")
		if p := r.assess(via, q.Group, copies); !strings.Contains(p.Refusal, "has a leader") {
			r.Fatalf("a healthy queue is refused with %q", p.Refusal)
		}

		r.isolate(survivor)
		c.consume()
		c.publish("lost")
		c.expect("a", "b", "lost")
		r.crash(lost...)
		survivor.cut = false
		r.RunFor(8 * time.Second)
		waiting := c.send("c")

		p := r.assess(via, q.Group, copies)
		if p.Refusal != "" || p.Survivor.Node != survivor.Mesh.Self() || p.Survivor.Messages != 2 || len(p.Missing) != 2 {
			r.Fatalf("the assessment is %+v", p)
		}
		r.recover(via, p)
		r.must(c.fate(waiting))
		r.RunFor(time.Second)
		if len(c.bodies) != 3 || c.bodies[0] != "a*" || c.bodies[1] != "b*" || c.bodies[2][0] != 'c' {
			r.Fatalf("after the recovery the consumer got %q", c.bodies)
		}

		// Acks for deliveries from before must not settle those that came after.
		via.loop.Post(func() {
			for _, d := range c.got[:3] {
				d.Settle(queue.Ack)
			}
		})
		c.publish("d")
		if stats, _ := survivor.Queues.Stats(q.Group); stats.Unacked != 4 {
			r.Fatalf("%d messages are unacknowledged, want 4", stats.Unacked)
		}

		// The recovery is on disk. The old majority returns while it is away, and
		// must yield all the same.
		r.crash(survivor)
		r.start(lost...)
		r.RunFor(3 * time.Second)
		r.start(survivor)
		r.await("the old copies are erased", func() bool {
			return !slices.ContainsFunc(lost, func(n *machine) bool { g := n.Raft.Replica(q.Group); return g != nil && g.ID() <= 3 })
		})
		r.converge(via)
		r.crash(survivor, via)
		after := r.client(others[1], q)
		r.RunFor(3 * time.Second)
		after.consume()
		after.expect("a*", "b*", "c*", "d*")
	})
}

func TestTheUncommittedTailOfALeaderIsKept(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		q := r.declare(r.nodes[0], "q")
		r.RunFor(time.Second)
		copies, others := r.holders(q.Group)
		c := r.client(others[0], q)
		c.publish("a")
		lost := slices.DeleteFunc(slices.Clone(copies), func(n *machine) bool { return n.Raft.Replica(q.Group).Leading() })
		lost[0].cut, lost[1].cut = true, true
		doubtful := c.send("b")
		r.RunFor(8 * time.Second)

		r.recover(others[0], r.assess(others[0], q.Group, copies))
		if err := c.fate(doubtful); err != session.ErrUnavailable {
			r.Fatalf("the publish that was in doubt ended with %v", err)
		}
		r.drain(others[0], lost...)
		c.publish("c")
		c.consume()
		c.expect("a*", "b*", "c")
		if with, _ := r.holders(q.Group); len(with) != 5 {
			r.Fatalf("%d nodes have a copy, want three and the two that are cut off", len(with))
		}
	})
}

func TestALeaderAndOneFollowerAreStillAMinorityOfFive(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		voters, others := r.holders(ident.MetaGroup)
		followers := slices.DeleteFunc(voters, func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup).Leading() })
		r.Rand().Shuffle(4, func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		r.RunFor(2 * time.Second)
		r.crash(followers[1:]...)
		r.RunFor(3 * time.Second)
		r.recover(others[0], r.assess(others[0], ident.MetaGroup, r.nodes))
		r.drain(others[0], followers[1:]...)
	})
}

func TestAQueueWithNoCopyLeftStartsAgainEmpty(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		via := others[0]
		c := r.client(via, q)
		c.publish("lost")
		c.consume()
		c.expect("lost")
		r.crash(copies...)
		r.RunFor(8 * time.Second)

		p := r.assess(via, q.Group, copies)
		if p.Refusal != "" || p.Survivor.Replica != 0 || len(p.Missing) != 3 {
			r.Fatalf("the assessment is %+v", p)
		}
		call(r, via, func(done func(bool, error)) {
			via.Steward.Recreate(p, "test", func(err error) { done(true, err) })
		})
		c.publish("a")
		c.expect("a")
		r.start(copies...)
		r.converge(via)
		c.publish("b")
		c.expect("b")
	})
}

func TestMetadataThatWentBackInTimeHarmsNoQueue(t *testing.T) {
	eachSeedWithFixedSeats(t, 12, func(r *rig) {
		voters, others := r.holders(ident.MetaGroup)
		survivor, lost, via := voters[0], voters[1:], others[0]
		if p := r.assess(via, ident.MetaGroup, r.nodes); p.Refusal == "" {
			r.Fatal("healthy metadata could be recovered")
		}
		// Keep queues off the voters, which are about to die.
		var sel meta.Selection
		for _, n := range voters {
			sel.Nodes = append(sel.Nodes, n.name)
		}
		r.do(via, meta.SetMaintenance{Selection: sel, On: true})
		moved := r.declare(via, "moved")
		r.client(via, moved).publish("m")

		r.isolate(survivor)
		forgotten, restarted := r.declare(via, "forgotten"), r.declare(via, "restarted")
		r.client(via, forgotten).publish("f")
		r.client(via, restarted).publish("r")
		r.do(via, meta.PutUser{User: meta.User{Name: "undone"}})
		holders, _ := r.holders(moved.Group)
		r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{holders[0].name}}})
		r.await("the move", func() bool { return !holders[0].Raft.Has(moved.Group) })
		r.RunFor(2 * time.Second)
		r.crash(lost...)
		survivor.cut = false
		holders, _ = r.holders(restarted.Group)
		r.crash(holders...)
		r.start(holders...)
		r.RunFor(5 * time.Second)

		r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
		if q := r.declare(via, "new"); q.Group == forgotten.Group || q.Group == restarted.Group {
			r.Fatalf("group %d is used again", q.Group)
		}
		r.drain(via, lost...)
		r.start(lost...)
		r.converge(via)
		for _, n := range lost {
			r.await("an old voter erases its copy", func() bool { return n.Raft.Replica(ident.MetaGroup) == nil })
		}
		for _, q := range []*meta.Queue{moved, forgotten, restarted} {
			now := call(r, via, func(done func(*meta.Queue, error)) { via.Feed.LookupFresh("/", q.Name, done) })
			c := r.client(via, now)
			c.consume()
			c.expect(q.Name[:1])
		}
		if _, ok := via.Feed.Cluster().User("undone"); ok {
			r.Error("a node still has a user that the metadata has lost")
		}
		if audit := call(r, via, via.Feed.Audit); !slices.ContainsFunc(audit, func(e meta.AuditEntry) bool { return strings.Contains(e.Action, `"forgotten"`) }) {
			r.Errorf("the audit list does not name the forgotten queue: %v", audit)
		}
		r.do(via, meta.DeleteQueue{Group: forgotten.Group})
		r.await("a deletion", func() bool { with, _ := r.holders(forgotten.Group); return len(with) == 0 })
	})
}

// The order reaches the survivor only after the majority is back.
func TestARecoveryThatIsOvertakenByEventsChangesNothing(t *testing.T) {
	for _, paused := range []bool{false, true} {
		eachSeed(t, 7, func(r *rig) {
			q := r.declare(r.nodes[0], "q")
			r.RunFor(time.Second)
			copies, others := r.holders(q.Group)
			survivor, lost, via := copies[0], copies[1:], others[0]
			c := r.client(via, q)
			c.publish("a")
			r.RunFor(2 * time.Second)
			r.crash(lost...)
			r.RunFor(8 * time.Second)
			p := r.assess(via, q.Group, copies)
			for _, n := range lost {
				n.flags = func(c *Config) { c.TrustDisk = paused } // Otherwise they would wait for the paused survivor.
			}

			var err error
			order := func() { via.Steward.Recover(p, "test", func(e error) { err = e }) }
			if paused {
				survivor.loop.Pause()
				via.loop.Post(order)
			}
			if r.start(lost...); paused {
				r.RunFor(40 * time.Second)
			}
			c.publish("b")
			if paused {
				survivor.loop.Resume()
			} else {
				via.loop.Post(order)
			}
			r.RunFor(5 * time.Second)
			if g := survivor.Raft.Replica(q.Group); err == nil || member.Era(g.Term()) != 0 {
				r.Fatalf("the order ended with %v, and term %d", err, g.Term())
			}
			c.consume()
			c.expect("a", "b")
		})
	}
}

// The second recovery is made from a copy that never heard of the first, on a
// machine whose clock is behind. Then the first survivor returns.
func TestTheLaterOfTwoRecoveriesOfAQueueWins(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		first, second, via := copies[0], copies[1], others[0]
		r.client(via, q).publish("a")
		r.RunFor(2 * time.Second)
		r.crash(copies[1:]...)
		r.RunFor(8 * time.Second)
		r.recover(via, r.assess(via, q.Group, copies))

		r.crash(first)
		r.start(second)
		r.RunFor(40 * time.Second)
		via.loop.WallOffset -= time.Hour
		r.recover(via, r.assess(via, q.Group, copies))
		c := r.client(others[1], q)
		c.publish("b")

		r.start(first, copies[2])
		r.converge(via)
		c.consume()
		c.expect("a*", "b")
	})
}

// Likewise for the metadata, where the only trace of the first recovery is on the
// disks of the nodes that followed it.
func TestTheLaterOfTwoRecoveriesOfTheMetadataWins(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		voters, others := r.holders(ident.MetaGroup)
		first, second, via := voters[0], voters[1], others[0]
		r.do(via, meta.SetMoves{Paused: new(true)})
		r.RunFor(2 * time.Second)
		r.crash(voters[1:]...)
		r.RunFor(8 * time.Second)
		r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
		r.do(via, meta.PutUser{User: meta.User{Name: "first"}})
		r.RunFor(2 * time.Second)
		firstTerm := first.Raft.Replica(ident.MetaGroup).Term()

		r.crash(first)
		r.crash(others...)
		r.start(second)
		r.start(others...)
		r.RunFor(8 * time.Second)
		via.loop.WallOffset -= time.Hour
		r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
		if term := second.Raft.Replica(ident.MetaGroup).Term(); member.Era(term) <= member.Era(firstTerm) {
			r.Fatalf("the second recovery has term %d, and the first %d", term, firstTerm)
		}
	})
}

// Two of the metadata's voters are being replaced at once, when all but one or two of the seven members die.
func TestTheMetadataIsRecoveredInMidStep(t *testing.T) {
	eachSeed(t, 10, func(r *rig) {
		voters, others := r.holders(ident.MetaGroup)
		via := others[0]
		r.Rand().Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		via.loop.Post(func() {
			via.Feed.Do(meta.Drain{Selection: meta.Selection{Nodes: []string{voters[0].name, voters[1].name}}}, func(meta.Result, error) {})
		})
		inMidStep := func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup).Config().Electors() == 7 }
		if !r.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(voters, inMidStep) }) {
			r.Fatal("the two did not move at once")
		}
		members, _ := r.holders(ident.MetaGroup)
		r.Rand().Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		survivor, dead := members[0], members[1+r.Rand().IntN(2):]
		r.crash(dead...)
		r.RunFor(8 * time.Second)
		r.recover(survivor, r.assess(survivor, ident.MetaGroup, r.nodes))
		q := r.declare(survivor, "q")
		r.client(survivor, q).publish("a")
		r.start(dead...)
		r.converge(survivor)
		r.expectMessages(survivor, "q", "a")
	})
}
