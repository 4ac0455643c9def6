package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/control/steward"
)

func (r *rig) declareOneCopy(via *machine, name string) *meta.Queue {
	return r.do(via, meta.DeclareQueue{VHost: "/", Name: name, Durable: true, Args: amqp.Table{"x-quorum-initial-group-size": int32(1)}}).Queue
}

// recoverMetadataFrom recovers it from the first voter, which is cut off, once the others have died.
func (r *rig) recoverMetadataFrom(voters []*machine) {
	r.crash(voters[1:]...)
	voters[0].cut = false
	r.RunFor(5 * time.Second)
	r.recover(voters[0], r.assess(voters[0], ident.MetaGroup, r.nodes))
}

// assessAsListed asks the nodes that the operator's command asks.
func (r *rig) assessAsListed(via *machine, name string) steward.Assessment {
	r.Helper()
	list := call(r, via, func(done func(*meta.QueueList, error)) {
		via.Feed.Queues(meta.QueueQuery{VHost: "/", Name: name}, done)
	})
	if len(list.Queues) != 1 {
		r.Fatalf("queue %q was not taken back", name)
	}
	return call(r, via, func(done func(steward.Assessment, error)) {
		via.Steward.Assess(list.Queues[0].Record, list.Queues[0].Members, func(p steward.Assessment) { done(p, nil) })
	})
}

func (r *rig) expectToStay(via, n *machine) {
	r.Helper()
	err := call(r, via, func(done func(error, error)) {
		via.Feed.Do(meta.Remove{Selection: named(n)}, func(_ meta.Result, err error) { done(err, nil) })
	})
	if err == nil {
		r.Fatal("a running node with the only copy of a queue was removed")
	}
}

// retire drains a node, and perhaps removes it. It returns the command that undoes that.
func (r *rig) retire(via, n *machine, removed bool) (undo meta.Command) {
	if r.drain(via, n); !removed {
		return meta.Undrain{Selection: named(n)}
	}
	r.do(via, meta.Remove{Selection: named(n)})
	return meta.Admit{Selection: named(n)}
}

func eachRetirement(t *testing.T, size int, test func(r *rig, removed bool)) {
	t.Run("drained", func(t *testing.T) { eachSeedWithFixedSeats(t, size, func(r *rig) { test(r, false) }) })
	t.Run("removed", func(t *testing.T) { eachSeedWithFixedSeats(t, size, func(r *rig) { test(r, true) }) })
}

func TestForgottenQueuesAreTakenBackFromANodeWhoseReturnWasForgottenToo(t *testing.T) {
	eachRetirement(t, 8, func(r *rig, removed bool) {
		voters, others := r.keepQueuesOff()
		via, spare, lost := voters[0], others[0], others[1:]
		undo := r.retire(via, spare, removed)
		r.isolate(via)
		r.do(lost[0], undo)
		r.client(spare, r.declare(spare, "three")).publish("a")
		r.do(spare, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{lost[0].name, lost[1].name}}, On: true})
		r.client(spare, r.declareOneCopy(spare, "one")).publish("b")
		r.RunFor(2 * time.Second)
		r.crash(lost...)
		r.recoverMetadataFrom(voters)
		if !removed {
			r.expectToStay(via, spare)
		}
		r.RunFor(10 * time.Second)

		p := r.assessAsListed(via, "three")
		if p.Survivor.Node != spare.Mesh.Self() {
			r.Fatalf("the assessment is %+v", p)
		}
		r.expectToStay(via, spare)
		r.recover(via, p)

		// The drain ends by itself, once the copies have somewhere to go.
		r.start(slices.Concat(voters[1:], lost)...)
		r.do(via, meta.SetMaintenance{Selection: named(via)})
		r.converge(via)
		r.do(via, meta.Remove{Selection: named(spare)})
		r.crash(spare)
		r.expectMessages(via, "three", "a*")
		r.expectMessages(via, "one", "b")
	})
}

func TestANodeIsNotDrainedWhileItHasAQueueThatLostEntriesMovedThere(t *testing.T) {
	eachRetirement(t, 7, func(r *rig, removed bool) {
		voters, others := r.keepQueuesOff()
		via, spare, first := voters[0], others[0], others[1]
		undo := r.retire(via, spare, removed)
		r.client(first, r.declareOneCopy(first, "q")).publish("a")
		r.isolate(via)
		r.do(first, undo)
		r.do(first, meta.Drain{Selection: named(first)})
		r.await("the move", first.bare)
		r.crash(first)
		r.recoverMetadataFrom(voters)
		r.RunFor(10 * time.Second)
		if record, _ := via.Feed.Cluster().Node(spare.Mesh.Self()); record.State != meta.Draining {
			r.Fatalf("the node with the only copy is %v", record.State)
		}
		r.crash(spare)
		r.RunFor(10 * time.Second)
		r.expectToStay(via, spare)

		r.start(slices.Concat(voters[1:], others)...)
		r.converge(via)
		r.do(via, meta.Remove{Selection: named(spare)})
		r.crash(spare)
		r.expectMessages(via, "q", "a")
	})
}

func TestAQueueThatIsTakenBackFromAnOldCopyIsRecoveredFromItsBest(t *testing.T) {
	eachSeedWithFixedSeats(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via := voters[0]
		r.isolate(via)
		q := r.declare(others[0], "q")
		r.client(others[0], q).publish("a")
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		old, best := copies[0], others[slices.IndexFunc(others, func(n *machine) bool { return !slices.Contains(copies, n) })]
		r.stop(old)
		r.do(best, meta.Drain{Selection: named(old)})
		r.RunFor(20 * time.Second)
		r.client(best, r.lookUp(best, "q")).publish("b")
		r.RunFor(2 * time.Second)
		r.crash(copies[1:]...)
		r.start(old)
		r.recoverMetadataFrom(voters)
		r.RunFor(5 * time.Second)
		if p := r.assessAsListed(via, "q"); p.Survivor.Node != best.Mesh.Self() {
			r.Fatalf("the assessment is %+v", p)
		}
	})
}

func TestARemovedNodeWithACopyThatWasReplacedStaysRemovedAfterARecovery(t *testing.T) {
	eachSeedWithFixedSeats(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via, q := voters[0], r.declare(others[0], "q")
		r.client(via, q).publish("a")
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		r.stop(copies[0])
		r.retire(via, copies[0], true)
		r.isolate(via)
		r.recoverMetadataFrom(voters)
		r.start(copies[0])
		r.RunFor(15 * time.Second)
		if record, _ := via.Feed.Cluster().Node(copies[0].Mesh.Self()); record.State != meta.Removed || !copies[0].bare() {
			r.Fatalf("the node is %v, with %d copies", record.State, len(copies[0].Raft.Replicas()))
		}
	})
}

func TestARemovedNodeStaysRemovedAfterAWaiverWhileTheCopiesThatReplacedItAreAway(t *testing.T) {
	eachSeedWithFixedSeats(t, 9, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via, q := voters[0], r.declare(others[0], "q")
		r.client(via, q).publish("a")
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		gone := copies[0]
		r.stop(gone)
		r.retire(via, gone, true)
		r.client(via, q).publish("b")
		away := slices.Concat(voters[3:], except(others, gone))
		r.crash(except(r.nodes, gone)...)
		r.start(voters[:3]...)
		for range 2 {
			r.RunFor(6 * time.Second)
			r.proceedWithout(via, away...)
		}
		r.RunFor(6 * time.Second)
		r.start(gone)
		r.RunFor(15 * time.Second)
		if record, _ := via.Feed.Cluster().Node(gone.Mesh.Self()); record.State != meta.Removed {
			r.Fatalf("the node is %v", record.State)
		}
	})
}

// moveToANodeThatIsForgotten leaves the only copy of queue "q" on a node that joined while the first voter was cut off.
func (r *rig) moveToANodeThatIsForgotten() (voters []*machine, late *machine) {
	voters, others := r.keepQueuesOff()
	first := others[0]
	r.client(first, r.declareOneCopy(first, "q")).publish("a")
	r.isolate(voters[0])
	late = &machine{name: "late", disk: memdisk.New()}
	r.nodes = append(r.nodes, late)
	r.start(late)
	r.await("the join", late.Joined)
	r.do(first, meta.Drain{Selection: named(first)})
	r.await("the move", first.bare)
	r.crash(first)
	return voters, late
}

func TestARecoveryStraightAfterThatOfTheMetadataAsksANodeThatWasForgotten(t *testing.T) {
	eachSeedWithFixedSeats(t, 6, func(r *rig) {
		voters, late := r.moveToANodeThatIsForgotten()
		r.declareOneCopy(late, "forgotten")
		r.crash(voters[1:]...)
		voters[0].cut = false
		r.RunFor(5 * time.Second)
		r.recover(late, r.assess(late, ident.MetaGroup, r.nodes))
		if p := r.assessAsListed(voters[0], "q"); p.Survivor.Node != late.Mesh.Self() {
			r.Fatalf("the assessment is %+v", p)
		}
		r.assessAsListed(voters[0], "forgotten")
	})
}

func TestAQueueIsNotMadeAnewOnceAForgottenNodeThatWasNotAskedIsHeard(t *testing.T) {
	eachSeedWithFixedSeats(t, 6, func(r *rig) {
		voters, late := r.moveToANodeThatIsForgotten()
		via := voters[0]
		late.cut = true
		r.recoverMetadataFrom(voters)
		r.do(via, meta.SetMaintenance{Selection: named(via)})
		r.RunFor(5 * time.Second)
		p := r.assessAsListed(via, "q")
		late.cut = false
		for back := r.Now(); r.Now() < back+10*time.Second && !slices.Contains(via.Mesh.Speakers(time.Second), late.Mesh.Self()); {
			r.RunFor(100 * time.Microsecond)
		}
		err := call(r, via, func(done func(error, error)) { via.Steward.Recreate(p, "test", func(err error) { done(err, nil) }) })
		if err == nil {
			r.Fatal("the queue was made anew")
		}
		r.expectMessages(via, "q", "a")
	})
}

func TestAQueueThatAForgottenNodeMayHoldIsListedAsSuch(t *testing.T) {
	eachSeedWithFixedSeats(t, 6, func(r *rig) {
		voters, late := r.moveToANodeThatIsForgotten()
		late.cut = true
		r.recoverMetadataFrom(voters)
		r.RunFor(5 * time.Second)
		if q := call(r, voters[0], func(done func(*meta.QueueStatus, error)) { voters[0].Feed.Queue("/", "q", done) }); !q.MayHaveStrayed {
			r.Error("nothing says that an unknown node may have a copy")
		}
	})
}

func TestANodeWhoseEarlierDiskIsLongDeadCanBeRemovedAfterARecovery(t *testing.T) {
	eachSeedWithFixedSeats(t, 8, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via, spare := voters[0], others[0]
		r.crash(spare)
		spare.disk = memdisk.New()
		r.start(spare)
		r.await("the new disk joins", spare.Joined)
		r.drain(via, spare)
		r.isolate(via)
		r.recoverMetadataFrom(voters)
		r.start(voters[1:]...)
		r.converge(via)
		r.do(via, meta.Remove{Selection: named(spare)})
	})
}

func TestAQueueOnARetiredNodeIsRecoveredStraightAfterTheMetadata(t *testing.T) {
	eachRetirement(t, 9, func(r *rig, removed bool) {
		voters, others := r.keepQueuesOff()
		via, spare, first := voters[0], others[0], others[1]
		undo := r.retire(via, spare, removed)
		r.client(first, r.declare(first, "q")).publish("a")
		r.isolate(via)
		r.do(first, undo)
		r.do(first, meta.Drain{Selection: named(first)})
		r.await("the move", first.bare)
		r.crash(voters[1:]...)
		via.cut = false
		r.RunFor(5 * time.Second)
		metadata := r.assess(via, ident.MetaGroup, r.nodes)
		r.crash(others[1:]...) // The spare's copy has yet to miss its leader for long.
		r.recover(via, metadata)
		list := call(r, via, func(done func(*meta.QueueList, error)) { via.Feed.Queues(meta.QueueQuery{Troubled: true}, done) })
		if len(list.Queues) != 1 || !slices.Contains(list.Queues[0].Record.Holders(), spare.Mesh.Self()) {
			r.Fatalf("the list is %+v", list)
		}
		p := r.assessAsListed(via, "q")
		if p.Survivor.Node != spare.Mesh.Self() {
			r.Fatalf("the assessment is %+v", p)
		}
		if record, _ := via.Feed.Cluster().Node(spare.Mesh.Self()); record.State != meta.Draining {
			r.Fatalf("the node with the only copy is %v", record.State)
		}
		r.recover(via, p)
	})
}

// One copy has missed the deletion too, one has been erased, and the third is dead.
func TestAQueueWhoseDeletionARecoveryMissedIsOneToRecover(t *testing.T) {
	eachSeedWithFixedSeats(t, 8, func(r *rig) {
		voters, others := r.keepQueuesOff()
		via, behind, dead := voters[0], others[0], others[1]
		q := r.declare(via, "q")
		r.client(via, q).publish("a")
		r.RunFor(time.Second)
		r.isolate(via)
		r.crash(behind)
		r.do(dead, meta.DeleteQueue{Group: q.Group})
		r.await("the erasure", others[2].bare)
		r.crash(dead)
		r.recoverMetadataFrom(voters)
		r.start(behind)
		r.RunFor(10 * time.Second)
		r.proceedWithout(via, dead)
		r.RunFor(10 * time.Second)
		status := call(r, via, via.Feed.Status)
		if i := slices.IndexFunc(status.Blocked, func(b meta.Blocked) bool { return b.Queue == "q" }); i < 0 || status.Blocked[i].Reason != reconcile.Erased.String() {
			r.Errorf("status lists %+v", status.Blocked)
		}
		if text := fmt.Sprint(status.Warnings); strings.Contains(text, "old or damaged") {
			r.Error(text)
		}
		r.recover(via, r.assessAsListed(via, "q"))
		r.expectMessages(via, "q", "a*")
	})
}
