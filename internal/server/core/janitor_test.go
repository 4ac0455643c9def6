package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// churn declares and deletes some queues, twenty at a time.
func (r *rig) churn(via *machine, count int) {
	r.Helper()
	for range count / 20 {
		left := 20
		via.loop.Post(func() {
			for i := range left {
				via.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("short-lived-", i), Durable: true}, func(declared meta.Result, err error) {
					r.must(err)
					via.Feed.Do(meta.DeleteQueue{Group: declared.Queue.Group}, func(_ meta.Result, err error) {
						r.must(err)
						left--
					})
				})
			}
		})
		r.await("the deletions", func() bool { return left == 0 })
	}
}

func TestDeletedQueuesLeaveNothingThatGrows(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 5)
	via := r.nodes[0]
	for i := range 5 {
		r.client(via, r.declare(via, fmt.Sprint("kept-", i))).publish("kept")
		r.churn(via, 1000)
	}
	r.RunFor(time.Second)
	r.crash(r.nodes...)
	r.start(r.nodes...)
	for _, n := range r.nodes {
		if count := n.Log.Tombstones(); count > 2*tombstonesMin {
			t.Errorf("%s has %d tombstones", n.name, count)
		}
	}
	for i := range 5 {
		r.expectMessages(via, fmt.Sprint("kept-", i), "kept")
	}
}

// The leader never hears of the deletion, and still calls on the other copies once their tombstones have been merged.
func TestAMergedTombstoneStillKeepsADeletedQueueFromReturning(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 9)
	voters, others := r.keepQueuesOff()
	q := r.declare(voters[0], "deleted")
	r.RunFor(time.Second)
	holders, _ := r.holders(q.Group)
	stale := holders[0]
	for _, n := range holders {
		if n.Raft.Replica(q.Group).Leading() {
			stale = n
		}
	}
	stale.cut = true
	r.do(voters[0], meta.DeleteQueue{Group: q.Group})
	r.RunFor(10 * time.Second)
	r.churn(voters[0], 1000)
	r.RunFor(time.Second)

	r.island = map[string]bool{}
	for _, n := range others {
		r.island[n.name] = true
		if n.Log.Tombstones() > 2*tombstonesMin {
			t.Fatalf("%s has merged no tombstones", n.name)
		}
	}
	stale.cut = false
	c := r.client(stale, q)
	if err := c.fate(c.send("late")); err == nil {
		t.Error("the deleted queue confirmed a message")
	}
	if with, _ := r.holders(q.Group); len(with) != 1 {
		t.Errorf("%d nodes hold the deleted queue", len(with))
	}
	r.island = nil
	r.await("the last copy is erased", func() bool { return !stale.Raft.Has(q.Group) })
}

// All but one node return from backups. That one has a merged tombstone over a queue that lives again.
func TestAQueueWhoseDeletionWasLostCanMoveToANodeThatMergedIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 9)
	voters, others := r.keepQueuesOff()
	via := voters[0]
	r.churn(via, 40)
	q := r.declare(via, "restored")
	r.client(via, q).publish("kept")
	r.RunFor(time.Second)
	holders, _ := r.holders(q.Group)
	target := others[0]
	for _, n := range others {
		if n.Raft.Replica(q.Group) == nil {
			target = n
		}
	}
	restore := backUp(except(r.nodes, target)...)
	r.do(via, meta.DeleteQueue{Group: q.Group})
	r.churn(via, 1000)
	r.RunFor(time.Second)
	if target.Log.Erased(q.Group) == 0 {
		t.Fatal("no tombstone covers the queue")
	}

	r.crash(r.nodes...)
	restore()
	r.start(except(r.nodes, target)...)
	r.RunFor(20 * time.Second)
	r.start(target)
	r.RunFor(20 * time.Second)
	r.drain(via, holders[0])
	if target.Raft.Replica(q.Group) == nil {
		t.Error("the queue has not moved to the node")
	}
	r.expectMessages(via, "restored", "kept")
}
