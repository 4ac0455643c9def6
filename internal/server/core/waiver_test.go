package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func (r *rig) end(via *machine, q *meta.Queue, rule session.LetterRule) {
	r.Helper()
	call(r, via, func(done func(int, error)) {
		r.client(via, q).queue.Seal(session.SealOptions{Letters: rule}, func() bool { return true }, done)
	})
}

func (r *rig) seal(via *machine, q *meta.Queue) { r.end(via, q, session.DropLetters) }

// deleteAsAClient seals the queue, or only closes it if a job is held.
func (r *rig) deleteAsAClient(via *machine, q *meta.Queue, holdsJob bool) {
	if holdsJob {
		c := r.client(via, q)
		c.publish("held")
		call(r, via, func(done func(*session.Delivery, error)) {
			c.queue.Get(false, func(d *session.Delivery, _ int, err error) { done(d, err) })
		})
	}
	r.end(via, q, session.AwaitLetters)
}

func sealedAndClosed(t *testing.T, scene func(r *rig, holdsJob bool)) {
	for name, holdsJob := range map[string]bool{"sealed": false, "closed": true} {
		t.Run(name, func(t *testing.T) { eachSeed(t, 9, func(r *rig) { scene(r, holdsJob) }) })
	}
}

// forkByWaiver has two copies do something behind a partition. One of them is put back to before that,
// and the operator proceeds without the other, which stays cut off.
func (r *rig) forkByWaiver(q *meta.Queue, behindThePartition func(via *machine)) (givenUp, via *machine) {
	copies, others := r.holders(q.Group)
	givenUp, old, via := copies[0], copies[1], others[0]
	restore := backUp(old)
	r.island = map[string]bool{givenUp.name: true, old.name: true}
	r.RunFor(5 * time.Second)
	behindThePartition(givenUp)
	r.RunFor(time.Second)
	r.crash(old)
	restore()
	givenUp.cut, r.island = true, nil
	r.start(old)
	r.RunFor(10 * time.Second)
	r.proceedWithout(via, givenUp)
	r.RunFor(10 * time.Second)
	return givenUp, via
}

func TestACopyThatAWaiverGaveUpDoesNotEndTheLivingQueue(t *testing.T) {
	sealedAndClosed(t, func(r *rig, holdsJob bool) {
		q := r.declareApartFromTheMetadata()
		givenUp, via := r.forkByWaiver(q, func(via *machine) { r.deleteAsAClient(via, q, holdsJob) })
		r.client(via, q).publish("a")

		late := r.client(givenUp, q)
		tag := late.send("b")
		for _, unlinks := range []bool{false, true} {
			givenUp.loop.Post(func() {
				givenUp.Feed.Do(meta.DeleteQueue{Group: q.Group, Unlinks: unlinks}, func(meta.Result, error) {})
			})
		}
		r.RunFor(time.Second)
		givenUp.cut = false
		r.RunFor(20 * time.Second)
		if with, _ := r.holders(q.Group); len(with) == 0 {
			r.Fatal("the living queue was erased")
		}
		r.must(late.fate(tag)) // A gateway that is told of a seal confirms the message as unroutable.
		r.expectMessages(via, q.Name, "a", "b")

		r.seal(via, q)
		r.do(via, meta.DeleteQueue{Group: q.Group})
		r.await("the real deletion", func() bool { with, _ := r.holders(q.Group); return len(with) == 0 })
	})
}

func TestWhatAWaiverGaveUpIsSetAsideEvenIfTheQueueWasDeletedSince(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		givenUp, via := r.forkByWaiver(q, func(via *machine) { r.client(via, q).publish("only one copy has this") })
		r.seal(via, q)
		r.do(via, meta.DeleteQueue{Group: q.Group})

		givenUp.cut = false
		r.await("the old copy has gone", func() bool { return !givenUp.Raft.Has(q.Group) })
		if len(wal.ListAside(givenUp.disk)) == 0 {
			r.Error("the copy was erased")
		}
	})
}

// The given-up copy was frozen while it had a leader, and takes a publish before it notices how long ago that was.
func TestTheSealOfAFrozenCopyThatWasGivenUpDropsNoPublish(t *testing.T) {
	sealedAndClosed(t, func(r *rig, holdsJob bool) {
		q := r.declareApartFromTheMetadata()
		givenUp, via := r.forkByWaiver(q, func(via *machine) {
			r.deleteAsAClient(via, q, holdsJob)
			r.RunFor(100 * time.Millisecond)
			via.loop.Pause()
		})
		r.client(via, q).publish("a")

		late := r.client(givenUp, q)
		tag := late.send("b")
		givenUp.cut = false
		givenUp.loop.Resume()
		if holdsJob && late.fate(tag) == session.ErrUnavailable { // The job's session is from before the fork, so it starts over.
			r.expectMessages(via, q.Name, "a")
			return
		}
		r.must(late.fate(tag)) // A gateway that believes the seal confirms the message as unroutable.
		r.expectMessages(via, q.Name, "a", "b")
	})
}

func TestACopyWithNoRoomToBeSetAsideIsListedAndCanBeDeleted(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		givenUp, via := r.forkByWaiver(q, func(via *machine) { r.client(via, q).publish(padded("only here", 80)...) })
		givenUp.disk.SetFull(true)
		givenUp.cut = false
		var listed []meta.SetAside
		r.await("its listing", func() bool {
			r.RunFor(time.Second)
			listed, _ = call(r, via, via.Feed.Status).SetAsideOn(givenUp.name)
			return len(listed) > 0
		})
		old := givenUp.Raft.Replica(q.Group)
		if r.RunFor(time.Minute); old == nil || givenUp.Raft.Replica(q.Group) != old {
			r.Fatal("the copy was erased unasked")
		}

		r.do(via, meta.DeleteSetAside{Node: givenUp.name, Names: []string{listed[0].Name}})
		r.await("its erasure", func() bool { return givenUp.Raft.Replica(q.Group) != old })
	})
}

// The copies that go on have no metadata, and the one that was given up has.
func TestAQueueServesAfterAWaiverOnlyOnceTheMetadataKnowsOfThat(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		q := r.declareApartFromTheMetadata()
		copies, _ := r.holders(q.Group)
		givenUp, old, third := copies[0], copies[1], copies[2]
		restore := backUp(old)
		r.island = map[string]bool{givenUp.name: true, old.name: true}
		r.RunFor(5 * time.Second)
		r.deleteAsAClient(givenUp, q, false)
		r.RunFor(100 * time.Millisecond)
		givenUp.loop.Pause()
		r.crash(old)
		restore()
		givenUp.cut, r.island = true, nil
		r.start(old)
		r.RunFor(10 * time.Second)
		r.island = map[string]bool{old.name: true, third.name: true}
		r.proceedWithout(third, givenUp)
		living := r.client(third, q)
		first := living.send("a")
		r.RunFor(10 * time.Second)
		err, isAnswered := living.fates[first]

		late := r.client(givenUp, q)
		second := late.send("b")
		givenUp.cut = false
		givenUp.loop.Resume()
		r.RunFor(5 * time.Second)
		if isAnswered && err == nil && late.fates[second] == session.ErrGone {
			r.Error("a publish is told that the queue is gone, after that has confirmed an earlier one")
		}
	})
}
