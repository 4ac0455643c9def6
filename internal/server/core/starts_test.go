package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func (r *rig) unstarted() (copies int) {
	for _, n := range r.nodes {
		for _, g := range n.Raft.Replicas() {
			if g.Unstarted() {
				copies++
			}
		}
	}
	return copies
}

// The loops lag, so it takes the nodes longer than any election to start all their copies.
func TestAfterABlackoutAQueueInUseDoesNotWaitForIdleOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("it has many queues")
	}
	t.Parallel()
	const queues = 11000
	r := newRig(t, 1, 3, withoutShelves, func(c *Config) { c.SegmentBytes = 1 << 20 })
	via := r.nodes[0]
	var last *meta.Queue
	for i := range queues {
		last = r.declare(via, fmt.Sprint("q", i))
	}
	r.client(via, last).publish("before")
	r.converge(via)

	r.crash(r.nodes...)
	r.start(r.nodes...)
	for _, n := range r.nodes {
		n.loop.FeignedLag = 20 * time.Millisecond
	}
	r.client(via, last).publish("after")
	if led := r.leaders(); led > queues/4 {
		t.Errorf("the confirm came after %d of %d elections", led, queues)
	}

	began := r.Now()
	for r.unstarted() > 0 {
		status := call(r, via, via.Feed.Status)
		isUnavailable := slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return w.Code == health.QueuesUnavailable })
		if status.Converged && r.unstarted() > 0 || len(status.Blocked) > 0 || isUnavailable {
			t.Fatalf("with %d copies to start: converged %v, %d blocked, warnings %v", r.unstarted(), status.Converged, len(status.Blocked), status.Warnings)
		}
		r.RunFor(200 * time.Millisecond)
	}
	if took := r.Now() - began; took < 6*time.Second {
		t.Fatalf("the scene is not set: all had started after %v", took)
	}
	r.converge(via)
	r.expectMessages(via, last.Name, "before", "after")
}

// Each copy waits for the dead node. That must not keep the next from starting, or status would name only some of the queues.
func TestCopiesThatWaitForADeadNodeDoNotHoldUpOtherStarts(t *testing.T) {
	t.Parallel()
	const queues = 1500
	r := newRig(t, 1, 9, func(c *Config) { c.SegmentBytes, c.BoardAfter = 1<<20, -1 })
	voters, others := r.keepQueuesOff()
	for i := range queues {
		r.declare(voters[0], fmt.Sprint("q", i))
	}
	r.converge(voters[0])
	r.crash(others...)
	r.start(others[0])
	r.await("a confirmed run", others[0].Raft.Evidence().Confirmed)
	r.RunFor(500 * time.Millisecond)
	for _, g := range others[0].Raft.Replicas() {
		if len(g.Awaited()) == 0 {
			t.Fatalf("%v is %v, and waits for nobody", g.Label(), g.Status())
		}
	}
	if held := len(others[0].Raft.Replicas()); held < 1000 {
		t.Fatalf("the scene is not set: the node has %d copies", held)
	}
}

// The node is slow when it returns. Each leader would send it heartbeats until it has answered, and so make it slower still.
func TestLeadersDoNotBuryANodeThatHasReturned(t *testing.T) {
	t.Parallel()
	const queues = 1500
	r := newRig(t, 1, 3, func(c *Config) { c.SegmentBytes, c.BoardAfter = 1<<20, -1 })
	others := except(r.nodes, r.metadataLeader())
	via, away := others[0], others[1]
	var clients []*client
	for i := range queues {
		clients = append(clients, r.client(via, r.declare(via, fmt.Sprint("q", i))))
	}
	away.cut = true
	r.RunFor(10 * time.Second)
	for _, c := range clients {
		c.send("1")
	}
	r.RunFor(2 * time.Second)
	sent := func() (messages uint64) {
		for _, n := range except(r.nodes, away) {
			messages += n.Raft.Stats().Messages
		}
		return messages
	}
	away.cut = false
	r.await("its return", func() bool { return via.Mesh.Alive(away.Mesh.Self()) })
	before := sent()
	r.await("the first heartbeats", func() bool { return sent() > before+100 })
	away.loop.Pause()
	r.RunFor(400 * time.Millisecond)
	if messages := sent() - before; messages > 2*queues {
		t.Errorf("it was sent %d messages that it could not answer", messages)
	}
	away.loop.Resume()
	r.converge(via)
}

// Its state is large by then, so without the quiet the log would have to grow far longer first.
func TestIdleMetadataLeavesLittleToReplay(t *testing.T) {
	t.Parallel()
	checkLittleToReplay(t, func(r *rig) { r.RunFor(10 * time.Second) })
}

func TestMetadataThatIsOnlyAskedLeavesLittleToReplay(t *testing.T) {
	t.Parallel()
	checkLittleToReplay(t, func(r *rig) {
		for range 20 {
			r.listQueues(r.nodes[0])
			r.RunFor(500 * time.Millisecond)
		}
	})
}

func checkLittleToReplay(t *testing.T, afterDeclares func(*rig)) {
	r := newRig(t, 1, 3, func(c *Config) { c.SegmentBytes = 4 << 20 })
	via := r.nodes[0]
	for i := range 3500 {
		r.declare(via, fmt.Sprint(i, strings.Repeat("q", 200)))
	}
	afterDeclares(r)
	for _, n := range r.nodes {
		s := n.Log.Stream(ident.MetaGroup)
		if c, _ := s.ReadCheckpoint(); s.LastIndex()-c.Index > 100 {
			t.Errorf("%s would replay %d entries after a checkpoint of %d bytes", n.name, s.LastIndex()-c.Index, len(c.State))
		}
	}
}

// Simulated turns take no time, so this counts the work that comes before the confirm.
func TestAfterABlackoutAQueueInUseDoesNotWaitForTheUnusedOnes(t *testing.T) {
	const unused = 3000
	r := newRig(t, 1, 3, withoutShelves)
	n := r.nodes[0]
	for i := range unused {
		r.declare(n, fmt.Sprint("unused", i))
	}
	q := r.declare(n, "q")
	r.converge(n)
	r.crash(r.nodes...)
	r.start(r.nodes...)
	r.client(n, q).publish("m")
	rejoined := 0
	for _, replica := range n.Raft.Replicas() {
		if replica.Status().TakesPart() {
			rejoined++
		}
	}
	if rejoined -= 2; rejoined > unused/2 { // The two are the metadata and q.
		t.Errorf("%d of %d unused copies had rejoined before the first confirm", rejoined, unused)
	}
}
