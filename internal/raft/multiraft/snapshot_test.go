package multiraft

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/member"
)

// heldWork keeps back a host's work off the loop, but not its log's.
type heldWork struct {
	loop.Loop
	node *testNode
	jobs []func()
}

func holdWork(n *testNode) *heldWork {
	w := &heldWork{Loop: n.loop, node: n}
	n.Host.loop = w
	return w
}

func (w *heldWork) Go(work, done func()) {
	w.jobs = append(w.jobs, func() { w.Loop.Go(work, done) })
}

func (w *heldWork) some() bool { return len(w.jobs) > 0 }

func (w *heldWork) release() {
	w.node.Host.loop = w.Loop
	for _, start := range w.jobs {
		start()
	}
}

// holdCheckpoint returns once n is encoding a checkpoint.
func (c *testCluster) holdCheckpoint(n *testNode) *heldWork {
	c.Helper()
	c.RunFor(time.Second)
	w := holdWork(n)
	c.commit(500, 100)
	c.await("a checkpoint", time.Second, w.some)
	return w
}

func (c *testCluster) restart(n *testNode) {
	c.RunFor(time.Second)
	c.crash(n)
	c.start(n)
}

func TestALateCheckpointHoldsTheStateAtItsOwnIndex(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		n := c.nodes[1]
		w := c.holdCheckpoint(n)
		index := n.group().checkpoints.saving.index
		c.commit(50, 10)
		if c.RunFor(time.Second); len(w.jobs) != 1 {
			c.Fatalf("%d checkpoints are being encoded", len(w.jobs))
		}
		w.release()
		if c.restart(n); n.group().checkpoints.checkpointed < index {
			c.Fatalf("the checkpoint at %d was not saved", index)
		}
		c.agree(n)
	})
}

func TestACheckpointThatASnapshotOvertookIsDropped(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		n := c.nodes[1]
		w := c.holdCheckpoint(n)
		n.Host.loop = n.loop
		c.cut[n.addr] = true
		c.RunFor(3 * time.Second)
		c.commit(1000, 1000)
		c.RunFor(time.Second)
		clear(c.cut)
		if c.agree(n); c.leader().Stats().Offers == 0 {
			c.Fatal("the scene is not set")
		}
		w.release()
		c.restart(n)
		c.agree(n)
	})
}

func TestACheckpointOfAnErasedCopyIsDropped(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[1]
	w := c.holdCheckpoint(n)
	n.Erase(testGroup)
	w.release()
	if c.restart(n); n.group() != nil {
		t.Fatal("the copy is back")
	}
}

func TestALateCheckpointDoesNotUndoARevival(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[1]
	w := c.holdCheckpoint(n)
	c.crash(c.nodes[0])
	c.crash(c.nodes[2])
	c.RunFor(3 * time.Second)
	n.group().Revive(member.EraStart(1<<50), nil, nil, c.must)
	w.release()
	if c.restart(n); n.group().Config().Voters() != 1 {
		t.Fatalf("the members are %+v", n.group().Config())
	}
}

// holdOffer returns once the leader is encoding an offer for the last node.
func (c *testCluster) holdOffer() *heldWork {
	c.Helper()
	c.commit(500, 1000)
	c.RunFor(time.Second)
	w := holdWork(c.leader())
	c.change(member.Change{Op: member.AddLearner, Node: c.nodes[3].id()})
	c.await("an offer", time.Second, w.some)
	w.node.Host.loop = w.Loop
	return w
}

// The leader keeps no bodies for an offer. It keeps the log after it, which tells the copy that they are dead.
func TestACopyIsWholeOnceItsOffersBodiesAreConsumed(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		w, to := c.holdOffer(), c.nodes[3]
		g := c.leader().group()
		index := g.Applied()
		c.commit(1, 10)
		c.purge()
		c.commit(1, 10)
		if c.RunFor(10 * time.Second); g.checkpoints.checkpointed <= index || to.group() != nil {
			c.Fatal("the scene is not set")
		}
		w.release()
		c.await("a whole copy", time.Second, func() bool { return to.group() != nil && !to.group().Filling() })
		c.agree(to)
	})
}

func TestAnOfferIsDroppedWithItsLeadership(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		w := c.holdOffer()
		w.node.group().HandOver(2)
		c.await("the handover", time.Second, c.nodes[1].group().Leading)
		w.release()
		if c.agree(c.nodes...); w.node.Stats().Offers != 0 {
			c.Fatal("a follower made an offer")
		}
	})
}

// holdArrival returns once the last node is decoding a snapshot.
func (c *testCluster) holdArrival() *heldWork {
	c.Helper()
	c.commit(500, 1000)
	w := holdWork(c.nodes[3])
	c.change(member.Change{Op: member.AddLearner, Node: w.node.id()})
	c.await("the bodies", time.Second, w.some)
	return w
}

func TestASnapshotIsDroppedIfItsLearnerIsRemovedWhileItIsDecoded(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		w := c.holdArrival()
		c.change(member.Change{Op: member.Remove, Replica: 4})
		c.RunFor(20 * time.Millisecond)
		w.release()
		if c.RunFor(time.Second); w.node.group() != nil || len(w.node.decoding) != 0 {
			c.Fatal("the removed learner is there")
		}
	})
}

func TestOnlyTheLatestOfferIsInstalled(t *testing.T) {
	seeds(t, 4, func(c *testCluster) {
		w := c.holdArrival()
		c.commit(10, 10)
		c.crash(c.leader())
		c.await("another offer", 5*time.Second, func() bool { return len(w.jobs) > 1 })
		w.jobs[0]()
		if c.RunFor(10 * time.Millisecond); w.node.group() != nil {
			c.Fatal("the first offer was installed")
		}
		w.jobs = w.jobs[1:]
		w.release()
		c.agree(w.node)
	})
}

func TestALargeStateIsNotWrittenAgainForEachSpill(t *testing.T) {
	c := newCluster(t, 1, 3)
	g := c.leader().group()
	checkpoints := func(spills int, bytes int64) (count int) {
		for range spills {
			c.commit(1, 1)
			coldOwner{g}.Spilled(bytes)
			if c.RunFor(10 * time.Millisecond); g.checkpoints.checkpointed == g.applied {
				count++
			}
		}
		return count
	}
	if n := checkpoints(10, 100); n != 10 {
		t.Errorf("a small state got %d checkpoints for 10 spills", n)
	}
	c.commit(1000, 1)
	checkpoints(1, 1<<20)
	if n := checkpoints(20, g.stream.CheckpointBytes()/2); n < 1 || n > 3 {
		t.Errorf("a large state got %d checkpoints for 20 spills of half its size", n)
	}
}
