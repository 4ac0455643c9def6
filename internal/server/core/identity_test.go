package core

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/member"
)

// attempt is call for an operation that may fail.
func attempt[T any](r *rig, n *machine, start func(done func(T, error))) (result T, err error) {
	r.Helper()
	call(r, n, func(done func(bool, error)) {
		start(func(v T, e error) {
			result, err = v, e
			done(true, nil)
		})
	})
	return result, err
}

func (r *rig) lookUp(via *machine, name string) *meta.Queue {
	r.Helper()
	return call(r, via, func(done func(*meta.Queue, error)) { via.Feed.LookupFresh("/", name, done) })
}

func (r *rig) expectMessages(via *machine, name string, bodies ...string) {
	r.Helper()
	c := r.client(via, r.lookUp(via, name))
	c.consume()
	c.expect(bodies...)
}

// keepQueuesOff returns the metadata's voters, which get no new queue from now on, and the other nodes.
func (r *rig) keepQueuesOff() (voters, others []*machine) {
	voters, others = r.holders(ident.MetaGroup)
	var sel meta.Selection
	for _, n := range voters {
		sel.Nodes = append(sel.Nodes, n.name)
	}
	r.do(others[0], meta.SetMaintenance{Selection: sel, On: true})
	r.RunFor(3 * time.Second)
	return voters, others
}

func (r *rig) metadataLeader() *machine {
	voters, _ := r.holders(ident.MetaGroup)
	return voters[slices.IndexFunc(voters, func(n *machine) bool { return n.Raft.Replica(ident.MetaGroup).Leading() })]
}

func except(nodes []*machine, n *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(nodes), func(m *machine) bool { return m == n })
}

// backUp copies the disks of some nodes. restore puts the copies back, once the nodes are down.
func backUp(nodes ...*machine) (restore func()) {
	var disks []*memdisk.Disk
	for _, n := range nodes {
		disks = append(disks, n.disk.Clone())
	}
	return func() {
		for i, n := range nodes {
			n.disk = disks[i]
		}
	}
}

// All voters return from backups, and serve before any node can tell them so.
func TestMetadataFromABackupNeitherErasesQueuesNorGivesThemAway(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		restore := backUp(voters...)
		for _, name := range []string{"a", "b", "c"} {
			r.client(others[0], r.declare(others[0], name)).publish(name)
		}
		r.crash(r.nodes...)
		restore()
		r.start(voters...)
		via := voters[0]
		r.do(via, meta.SetMaintenance{Selection: meta.Selection{Racks: []string{voters[0].name, voters[1].name, voters[2].name}}})
		r.RunFor(5 * time.Second)
		r.do(via, meta.DeleteQueue{Group: r.declare(via, "short-lived").Group})
		r.declare(via, "new")

		r.start(others...)
		r.RunFor(20 * time.Second)
		r.expectMessages(via, "new")
		for _, name := range []string{"a", "b", "c"} {
			r.expectMessages(via, name, name)
		}
		isAboutBindings := func(w health.Warning) bool { return w.Code == health.BindingsLost }
		if !slices.ContainsFunc(call(r, via, via.Feed.Status).Warnings, isAboutBindings) {
			r.Error("the status does not say that their bindings are lost")
		}
	})
}

// The old leader's log ends with entries that were never committed.
func TestRecoveredMetadataErasesNothingForWhatItsSurvivorOnlyProposed(t *testing.T) {
	for _, proposed := range []string{"a declaration", "a deletion"} {
		t.Run(proposed, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				via, survivor := others[0], r.metadataLeader()
				earlier := r.declare(via, "earlier")
				r.do(via, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{survivor.name}}})
				r.RunFor(time.Second)
				var cmd meta.Command = meta.DeleteQueue{Group: earlier.Group}
				if proposed == "a declaration" {
					cmd = meta.DeclareQueue{VHost: "/", Name: "reply", Owner: meta.Owner{Node: survivor.Mesh.Self(), Boot: 1, Connection: 1}}
				}
				survivor.cut = true
				survivor.loop.Post(func() { survivor.Feed.Do(cmd, func(meta.Result, error) {}) })
				r.RunFor(70 * time.Second)
				r.client(via, earlier).publish("e")
				r.client(via, r.declare(via, "later")).publish("l")

				r.crash(except(voters, survivor)...)
				survivor.cut = false
				r.RunFor(8 * time.Second)
				r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
				r.RunFor(20 * time.Second)
				r.expectMessages(via, "earlier", "e")
				r.expectMessages(via, "later", "l")
			})
		})
	}
}

// forgetQueue recovers the metadata from a voter that has never heard of a queue. meanwhile runs just before that.
func (r *rig) forgetQueue(meanwhile func(q *meta.Queue, survivor *machine)) (q *meta.Queue, gateway, survivor *machine) {
	voters, _ := r.keepQueuesOff()
	survivor = except(voters, r.metadataLeader())[0]
	r.isolate(survivor)
	q = r.declare(except(voters, survivor)[0], "q")
	r.RunFor(time.Second)
	_, rest := r.holders(q.Group)
	gateway = rest[slices.IndexFunc(rest, func(n *machine) bool { return !slices.Contains(voters, n) })]
	r.client(gateway, r.lookUp(gateway, "q")).publish("old")
	r.crash(except(voters, survivor)...)
	survivor.cut = false
	meanwhile(q, survivor)
	r.RunFor(8 * time.Second)
	r.recover(survivor, r.assess(survivor, ident.MetaGroup, r.nodes))
	return q, gateway, survivor
}

func TestADeclarationAfterARecoveryFindsTheForgottenQueue(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		var declared *meta.Queue
		q, _, _ := r.forgetQueue(func(_ *meta.Queue, survivor *machine) {
			r.RunFor(8 * time.Second)
			survivor.loop.After(7*time.Second, func() { // It is waiting as the recovery ends.
				survivor.Feed.Do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}, func(result meta.Result, _ error) { declared = result.Queue })
			})
		})
		r.await("the declaration", func() bool { return declared != nil })
		if declared.Group != q.Group {
			r.Fatal("a new queue has taken the name")
		}
	})
}

func TestAQueueThatIsTakenBackWithoutALeaderIsNotSaidToBeEmpty(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q, _, survivor := r.forgetQueue(func(q *meta.Queue, _ *machine) {
			copies, _ := r.holders(q.Group)
			r.crash(copies[1:]...)
		})
		r.RunFor(10 * time.Second)
		list := call(r, survivor, func(done func(*meta.QueueList, error)) { survivor.Feed.Queues(meta.QueueQuery{}, done) })
		if got := list.Queues[slices.IndexFunc(list.Queues, func(s meta.QueueStatus) bool { return s.Record.Group == q.Group })]; !got.Uncounted {
			r.Errorf("it has a message, and is said to have %d", got.Stats.Ready)
		}
	})
}

// The survivor's majority dies before it has heard that the last message is committed.
func TestAnAssessmentSaysThatItsCountLeavesOutEntries(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, _ := r.keepQueuesOff()
		via := voters[0]
		q := r.declare(via, "q")
		r.client(via, q).publish("a")
		copies, _ := r.holders(q.Group)
		leader := copies[slices.IndexFunc(copies, func(n *machine) bool { return n.Raft.Replica(q.Group).Leading() })]
		r.crash(leader, except(copies, leader)[0])
		r.RunFor(10 * time.Second)
		p := r.assess(via, q.Group, r.nodes)
		if p.Survivor.Messages == 0 && p.Survivor.Unapplied == 0 {
			r.Error("the survivor is said to be empty")
		}
		r.recover(via, p)
		r.expectMessages(via, "q", "a*")
	})
}

func TestAGatewayDoesNotKeepANameForAForgottenQueue(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		var away []*machine
		q, gateway, survivor := r.forgetQueue(func(q *meta.Queue, _ *machine) {
			away, _ = r.holders(q.Group)
			r.crash(away...)
		})
		r.RunFor(5 * time.Second)
		_, err := attempt(r, gateway, func(done func(*meta.Queue, error)) { gateway.Feed.LookupFresh("/", "q", done) })
		if meta.KindOf(err) != meta.Unavailable {
			r.Fatalf("the gateway would drop publishes as unroutable: %v", err)
		}
		successor := r.declare(survivor, "q")
		r.start(away...)
		r.RunFor(10 * time.Second)
		if cached, ok := gateway.Feed.Cached("/", "q"); ok && cached.Group != successor.Group {
			r.Fatal("the gateway would confirm publishes into the forgotten queue")
		}
		r.expectMessages(gateway, fmt.Sprint("q.recovered-", q.Group), "old")
	})
}

func TestAQueueThatMovedInLostEntriesCanMoveAgain(t *testing.T) {
	eachSeed(t, 10, func(r *rig) {
		voters, others := r.keepQueuesOff()
		q := r.declare(others[0], "q")
		r.client(others[0], q).publish("a")
		r.RunFor(2 * time.Second)
		restore := backUp(voters...)
		copies, _ := r.holders(q.Group)
		for _, n := range copies {
			r.drain(voters[0], n)
			r.do(voters[0], meta.Undrain{Selection: meta.Selection{Nodes: []string{n.name}}})
		}
		r.crash(r.nodes...)
		restore()
		r.start(voters...)
		r.RunFor(5 * time.Second)
		r.start(others...)
		copies, _ = r.holders(q.Group)
		r.drain(voters[0], copies[0])
		r.expectMessages(voters[0], "q", "a")
	})
}

// Two copies seal the queue behind a partition. They are switched off, and the queue is recovered from the third.
func TestACopyThatWasGivenUpDoesNotDeleteTheRecoveredQueue(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		survivor, lost, via := copies[0], copies[1:], others[0]
		r.island = map[string]bool{lost[0].name: true, lost[1].name: true}
		r.RunFor(5 * time.Second)
		call(r, lost[0], func(done func(int, error)) {
			r.client(lost[0], q).queue.Seal(session.SealOptions{}, func() bool { return true }, done)
		})
		r.RunFor(3 * time.Second)
		r.crash(lost...)
		r.island = nil
		r.RunFor(3 * time.Second)
		r.recover(via, r.assess(via, q.Group, copies))
		r.client(via, q).publish("a")
		r.RunFor(time.Second)

		// Nobody can tell them that they were given up, and a new leader of the metadata has not heard from the survivor.
		r.crash(survivor)
		leader := r.metadataLeader()
		r.crash(leader)
		r.start(leader)
		for _, n := range lost {
			n.flags = func(c *Config) { c.TrustDisk = true }
		}
		r.start(lost...)
		r.RunFor(10 * time.Second)
		late := r.client(others[1], q)
		tag := late.send("b")
		via.loop.Post(func() { via.Feed.Do(meta.DeleteQueue{Group: q.Group}, func(meta.Result, error) {}) })
		r.RunFor(5 * time.Second)
		r.start(survivor)
		r.must(late.fate(tag))
		r.RunFor(70 * time.Second)
		r.expectMessages(via, q.Name, "a", "b")

		r.seal(via, q)
		r.do(via, meta.DeleteQueue{Group: q.Group})
		r.await("the real deletion", func() bool { with, _ := r.holders(q.Group); return len(with) == 0 })
	})
}

func TestRecreatingAQueueTwiceKeepsWhatItConfirmedMeanwhile(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, others := r.holders(q.Group)
		via := others[0]
		r.crash(copies...)
		r.RunFor(8 * time.Second)
		recreate := func(p steward.Assessment) error {
			_, err := attempt(r, via, func(done func(bool, error)) {
				via.Steward.Recreate(p, "test", func(err error) { done(true, err) })
			})
			return err
		}
		first, second := r.assess(via, q.Group, copies), r.assess(via, q.Group, copies)
		r.must(recreate(first))
		founders, _ := r.holders(q.Group)
		if holders := r.lookUp(via, q.Name).Holders(); !slices.Contains(holders, founders[0].Mesh.Self()) {
			r.Error("a further recovery would not ask the node that has the new copy")
		}
		r.client(via, q).publish("a")
		r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{founders[0].name}}})
		r.await("the copy leaves", func() bool { return !founders[0].Raft.Has(q.Group) })

		if err := recreate(second); err == nil || !strings.Contains(err.Error(), "meanwhile") {
			r.Errorf("the second order ended with %v", err)
		}
		r.expectMessages(via, q.Name, "a")
	})
}

// Four nodes have three voters. Two of those return from a backup, beside the third, which was off since.
func TestOldMetadataDoesNotVouchForAnOldCopy(t *testing.T) {
	eachSeed(t, 4, func(r *rig) {
		voters, others := r.holders(ident.MetaGroup)
		laggard, old, current := voters[0], voters[1:], others[0]
		r.do(current, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{old[1].name}}, On: true})
		q := r.declare(current, "q")
		r.client(current, q).publish("a")
		r.RunFor(2 * time.Second)
		r.stop(voters...)
		restore := backUp(old...)
		r.start(old...)
		for _, n := range old {
			n.loop.Post(func() { n.Raft.Evidence().Waive(laggard.Mesh.Self()) })
		}
		r.RunFor(10 * time.Second)
		r.client(current, q).publish("b")
		r.crash(old[0], old[1], current)

		restore()
		r.start(voters...)
		r.RunFor(20 * time.Second)
		if laggard.Raft.Replica(q.Group).Leader() != 0 {
			r.Fatal("the queue has gone on without the only copy that has all its messages")
		}
	})
}

// Two of five survive a blackout. The operator first proceeds without the others, which gives no majority.
func TestAWaiverThatGivesNoMajorityBeginsOneEraAndLetsARecoveryThrough(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		laggard, survivor, dead := r.nodes[0], r.nodes[1], r.nodes[2:]
		r.crash(laggard)
		r.RunFor(3 * time.Second)
		r.declare(survivor, "later")
		r.RunFor(time.Second)
		r.crash(r.nodes[1:]...)
		r.start(laggard, survivor)
		r.RunFor(5 * time.Second)
		r.proceedWithout(survivor, dead...)
		r.RunFor(10 * time.Second)
		era := member.Era(survivor.Raft.Replica(ident.MetaGroup).Term())
		p := r.assess(survivor, ident.MetaGroup, r.nodes)
		r.RunFor(5 * time.Second)
		if now := member.Era(survivor.Raft.Replica(ident.MetaGroup).Term()); now != era {
			r.Errorf("era %d has followed era %d", now, era)
		}
		r.recover(survivor, p)
	})
}

// The two that are leaving cover every quorum for the newcomer that reboots, but are no majority with it.
// So it never reaches its floor, and asks again and again, each time with a fence.
func TestACopyThatKeepsAskingInMidStepLetsARecoveryThrough(t *testing.T) {
	var staged atomic.Int32
	t.Cleanup(func() {
		if staged.Load() < 6 {
			t.Errorf("the term rose in only %d seeds", staged.Load())
		}
	})
	eachOfSeeds(t, 40, 10, func(r *rig) {
		voters, _ := r.keepQueuesOff()
		via := voters[0]
		q := r.declare(via, "q")
		c := r.client(via, q)
		c.publish("a")
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		staying, leaving := copies[0], copies[1:]
		drain := meta.Drain{Selection: meta.Selection{Nodes: []string{leaving[0].name, leaving[1].name}}}
		via.loop.Post(func() { via.Feed.Do(drain, func(meta.Result, error) {}) })
		var coming []*machine
		r.RunUntil(time.Minute, func() bool {
			with, _ := r.holders(q.Group)
			coming = slices.DeleteFunc(with, func(n *machine) bool { return slices.Contains(copies, n) })
			return slices.ContainsFunc(leaving[0].Raft.Replica(q.Group).Config().Members, func(m member.Member) bool { return m.Incoming })
		})
		r.crash(coming[0])
		c.publish("b")
		r.crash(staying, coming[1])
		r.RunFor(2 * time.Second)
		r.start(coming[0])
		r.RunFor(15 * time.Second)

		if leaving[0].Raft.Replica(q.Group).Leader() != 0 {
			return // The group had left that step in time, and needs no recovery.
		}
		p := r.assess(via, q.Group, r.nodes)
		if r.RunFor(5 * time.Second); leaving[0].Raft.Replica(q.Group).Term() != p.Survivor.Term {
			staged.Add(1)
		}
		r.recover(via, p)
		r.expectMessages(via, "q", "a*", "b*")
	})
}

func (r *rig) proceedWithout(via *machine, nodes ...*machine) {
	var disks []ident.Node
	for _, n := range nodes {
		disks = append(disks, n.Mesh.Self())
	}
	call(r, via, func(done func(bool, error)) {
		via.Registrar.Waits.ProceedWithout(disks, "test", func(registrar.Survey) { done(true, nil) })
	})
}

// The queue is declared while two of its nodes cannot hear of it, so they create their copies only after the waiver.
func TestAWaiverCoversTheCopiesThatAreCreatedAfterIt(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		r.do(r.nodes[0], meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{"n3", "n4"}}, On: true})
		restore := backUp(r.nodes[1], r.nodes[2])
		q := r.declare(r.nodes[0], "q")
		r.RunFor(time.Second)
		r.crash(r.nodes...)
		restore()
		r.start(r.nodes[1:]...)
		r.RunFor(5 * time.Second)
		if r.nodes[1].Raft.Has(q.Group) {
			r.Fatal("the copy exists before the waiver")
		}
		r.proceedWithout(r.nodes[3], r.nodes[:3]...)
		r.RunFor(10 * time.Second)
		r.client(r.nodes[3], q).publish("a")
	})
}

// Only the metadata's voters are awaited at first. The others are found to be old once it serves.
func TestOneWaiverEndsTheRestoreOfAWholeCluster(t *testing.T) {
	eachSeed(t, 8, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via := others[0]
		q := r.declare(via, "q")
		r.client(via, q).publish("a")
		r.stop(r.nodes...)
		for _, n := range r.nodes { // The machines keep their marks, and so notice the restore.
			n.anchor, n.flags = memnet.NewAnchor(), func(c *Config) { c.Memory = r.net.Memory(n.name) }
		}
		restore := backUp(r.nodes...)
		r.start(r.nodes...)
		r.RunFor(10 * time.Second)
		r.client(via, q).publish("b")
		r.crash(r.nodes...)
		restore()
		r.start(r.nodes...)
		r.RunFor(15 * time.Second)
		var names []string
		for _, n := range r.nodes {
			names = append(names, n.name)
		}
		waits := voters[0].Registrar.Waits
		call(r, voters[0], func(done func(bool, error)) {
			waits.Survey(func(s registrar.Survey) {
				disks, err := s.Waivable(voters[0].Feed.Cluster().Nodes, names)
				waits.ProceedWithout(disks, "test", func(registrar.Survey) { done(true, err) })
			})
		})
		r.RunFor(20 * time.Second)
		r.expectMessages(via, "q", "a*")
	})
}

func TestAQueueOfOneCopyDoesNotWaitForANodeThatWasRetired(t *testing.T) {
	eachSeed(t, 8, func(r *rig) {
		voters, _ := r.keepQueuesOff()
		via := voters[0]
		q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": int32(1)}}).Queue
		r.client(via, q).publish("a")
		retired, _ := r.holders(q.Group)
		r.drain(via, retired...)
		r.stop(retired...)
		r.do(via, meta.Remove{Selection: meta.Selection{Nodes: []string{retired[0].name}}})
		host, _ := r.holders(q.Group)
		r.crash(host...)
		r.start(host...)
		r.expectMessages(via, "q", "a")
	})
}

// restoreMetadata cuts all power, and has the voters serve from a backup before any node can tell them that it is one.
func (r *rig) restoreMetadata(restore func(), voters []*machine) {
	r.crash(r.nodes...)
	restore()
	r.start(voters...)
	r.RunFor(5 * time.Second)
}

func (r *rig) setPolicy(via *machine, definition amqp.Table) {
	r.Helper()
	r.do(via, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "all", Pattern: ".*", ApplyTo: "queues", Definition: definition}})
	r.RunFor(2 * time.Second)
}

// The lost entries had limited the queue, and had taken its record to the revision that lifts the limit, or past it.
func TestAQueueFollowsThePoliciesOfMetadataFromABackup(t *testing.T) {
	for lost := 1; lost <= 2; lost++ {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				via := voters[0]
				q := r.declare(via, "q")
				r.RunFor(2 * time.Second)
				restore := backUp(voters...)
				for limit := lost; limit > 0; limit-- {
					r.setPolicy(via, amqp.Table{"max-length": int32(limit)})
				}
				r.restoreMetadata(restore, voters)
				r.expectUnconfirmed(via, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "all", Pattern: ".*", ApplyTo: "queues", Definition: amqp.Table{"max-length": int32(100)}}})
				r.start(others...)
				r.RunFor(10 * time.Second)
				r.client(via, q).publish("a", "b", "c")
				r.expectMessages(via, "q", "a", "b", "c")
			})
		})
	}
}

// A full queue refuses messages, and drops none, by one setting from its arguments and one from a policy.
func TestAForgottenQueueKeepsItsArgumentsAndPoliciesThroughARestart(t *testing.T) {
	for name, c := range map[string]struct{ args, policy amqp.Table }{
		"the policy limits":   {amqp.Table{"x-overflow": "reject-publish", "x-max-priority": int32(3)}, amqp.Table{"max-length": int32(2)}},
		"the argument limits": {amqp.Table{"x-max-length": int32(2)}, amqp.Table{"overflow": "reject-publish"}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				via := voters[0]
				r.setPolicy(via, c.policy)
				restore := backUp(voters...)
				q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: c.args}).Queue
				r.client(via, q).publish("a", "b")
				r.restoreMetadata(restore, voters)
				r.start(others...)

				var first *meta.Queue
				r.await("the queue has a record again", func() bool {
					for _, n := range others {
						first = cmp.Or(first, n.Steward.Record(q.Group))
					}
					return first != nil
				})
				r.RunFor(5 * time.Second)
				publisher := r.client(via, q)
				if err := publisher.fate(publisher.send("c")); err != session.ErrRejected {
					r.Errorf("a publish to the full queue ended with %v", err)
				}
				r.expectMessages(via, "q", "a", "b")
				if first.Settings != q.Settings || first.Revision != member.EraStart(first.Revision)+1 || !reflect.DeepEqual(first.Args, q.Args) {
					r.Errorf("it was taken back as %+v, and declared as %+v", first, q)
				}
			})
		})
	}
}

// The lost entries had deleted one tenant's vhost, and had made one of the same name for another.
func TestAForgottenQueueDoesNotJoinAnotherVHostOfTheSameName(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via := voters[0]
		declare := func(vhost string) *meta.Queue {
			r.do(via, meta.PutVHost{Name: vhost})
			return r.do(via, meta.DeclareQueue{VHost: vhost, Name: "q", Durable: true}).Queue
		}
		r.do(via, meta.PutVHost{Name: "kept"})
		r.do(via, meta.PutVHost{Name: "reused"})
		r.RunFor(time.Second)
		restore := backUp(voters...)
		r.do(via, meta.DeleteVHost{Name: "reused"})
		queues := []*meta.Queue{declare("kept"), declare("new"), declare("reused")}
		r.RunFor(time.Second)
		r.restoreMetadata(restore, voters)
		r.start(others...)
		r.RunFor(20 * time.Second)

		for _, q := range queues {
			copies, _ := r.holders(q.Group)
			if now := copies[0].Steward.Record(q.Group).VHost; now == "reused" || now != q.VHost && q.VHost != "reused" {
				r.Errorf("a queue of vhost %s is now in %s", q.VHost, now)
			}
		}
	})
}

// The lost entries had raised a limit, or lifted it, and the queue has grown since.
func TestAPolicyThatTheMetadataBringsBackDropsNothing(t *testing.T) {
	raise := meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "all", Pattern: ".*", Definition: amqp.Table{"max-length": int32(100)}}}
	exempt := meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "own", Pattern: "^q$", Priority: 1, Definition: amqp.Table{"delivery-limit": int32(9)}}}
	for name, c := range map[string]struct {
		lost                 meta.Command
		forgotten, recovered bool
	}{
		"raised":                  {lost: raise},
		"deleted":                 {lost: meta.DeletePolicy{VHost: "/", Name: "all"}},
		"a forgotten exemption":   {lost: exempt, forgotten: true},
		"raised before a recover": {lost: raise, recovered: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				via := voters[0]
				r.setPolicy(via, amqp.Table{"max-length": int32(1), "expires": int32(25_000)})
				if !c.forgotten {
					r.declare(via, "q")
					r.RunFor(2 * time.Second)
				}
				restore := backUp(voters...)
				r.do(via, c.lost)
				r.RunFor(2 * time.Second)
				q := r.declare(via, "q")
				r.client(via, q).publish("a", "b", "c")
				if c.recovered {
					r.crash(voters...)
					restore()
					r.start(via)
					r.RunFor(8 * time.Second)
					r.recover(via, r.assess(via, ident.MetaGroup, r.nodes))
				} else {
					r.restoreMetadata(restore, voters)
					r.start(others...)
				}
				r.RunFor(40 * time.Second)
				revision := r.lookUp(via, "q").Revision
				for _, body := range []string{"d", "e"} {
					r.client(via, q).publish(body)
					r.RunFor(2 * time.Second)
				}
				if now := r.lookUp(via, "q").Revision; member.Era(now) != member.Era(revision) {
					r.Errorf("the record goes on leaping, from %d to %d", revision, now)
				}

				r.setPolicy(via, amqp.Table{"max-length": int32(4)}) // This one is meant.
				r.expectMessages(via, "q", "b", "c", "d", "e")
			})
		})
	}
}

// The operator declares the lost policies again, one at a time.
func TestAChangeOfOneLimitDoesNotBringBackAnotherThatTheMetadataHasLost(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via := voters[0]
		r.setPolicy(via, amqp.Table{"max-length": int32(1)})
		q := r.declare(via, "q")
		r.RunFor(2 * time.Second)
		restore := backUp(voters...)
		r.setPolicy(via, amqp.Table{"max-length": int32(100)})
		r.RunFor(2 * time.Second)
		r.client(via, q).publish("a", "b", "c")
		r.restoreMetadata(restore, voters)
		r.start(others...)
		r.RunFor(20 * time.Second)

		r.do(via, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "poison", Pattern: ".*", Operator: true, Definition: amqp.Table{"delivery-limit": int32(50)}}})
		r.RunFor(5 * time.Second)
		r.expectMessages(via, "q", "a", "b", "c")
	})
}

// No application knows the queue's new name, and no policy was written for it.
func TestAQueueThatIsTakenBackUnderAnotherNameDropsNothing(t *testing.T) {
	for name, c := range map[string]struct{ args, policy amqp.Table }{
		"it would expire":      {amqp.Table{"x-expires": int32(30_000)}, amqp.Table{"delivery-limit": int32(9)}},
		"it would be cut down": {nil, amqp.Table{"max-length": int32(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 9, func(r *rig) {
				voters, others := r.keepQueuesOff()
				via := voters[0]
				r.setPolicy(via, c.policy)
				r.do(via, meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "own", Pattern: "^q$", Priority: 1, Definition: amqp.Table{"max-length": int32(100)}}})
				r.RunFor(2 * time.Second)
				restore := backUp(voters...)
				q := r.do(via, meta.DeclareQueue{VHost: "/", Name: "q", Durable: true, Args: c.args}).Queue
				r.client(via, q).publish("a", "b", "c")
				r.restoreMetadata(restore, voters)
				r.do(via, meta.SetMaintenance{Selection: meta.Selection{Racks: []string{voters[0].name, voters[1].name, voters[2].name}}})
				r.RunFor(5 * time.Second)
				r.declare(via, "q")
				r.start(others...)
				r.RunFor(time.Minute)
				r.expectMessages(via, fmt.Sprint("q.recovered-", q.Group), "a", "b", "c")
			})
		})
	}
}
