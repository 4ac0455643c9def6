package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestADrainEndsAlthoughItsOnlyTargetIsSecondsBehind(t *testing.T) {
	known.Bug(t, "drain-waits-for-its-only-slow-target", "the leaver is draining")
	r := newRig(t, 1, 4, func(c *Config) { c.SegmentBytes = 16 << 20 })
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	holders, others := r.holders(q.Group)
	leaver, via := holders[0], holders[1]
	r.client(via, q).keepSending(10, 50*ms)
	slowDisk(r, others[0], rhythm{length: 4 * time.Second})
	r.RunFor(12 * time.Second)
	r.beginDrain(via, leaver)
	if r.RunFor(2 * time.Minute); r.statusOf(via, leaver).State != meta.Drained.String() {
		t.Errorf("the leaver is %s", r.statusOf(via, leaver).State)
	}
}

func TestANewLeaderOfTheMetadataAnswersForTheStatusAtOnce(t *testing.T) {
	known.Bug(t, "status-is-silent-under-a-new-leader", "the status took")
	r := newRig(t, 1, 7)
	old := r.metadataLeader()
	voters, others := r.split(old.Feed.Cluster().Voters)
	r.net.Delay = func(from, _ string) time.Duration { // One node's reports are slow to come, as those of a dense node are.
		if from == others[0].name {
			return 400 * ms
		}
		return ms
	}
	r.RunFor(time.Minute)
	r.crash(old)
	var next *machine
	r.await("a new leader", func() bool {
		for _, n := range except(voters, old) {
			if n.Raft.Replica(ident.MetaGroup).Leading() {
				next = n
			}
		}
		return next != nil
	})
	began := r.Now()
	if call(r, next, next.Feed.Status); r.Now()-began > 300*ms {
		t.Errorf("the status took %v", r.Now()-began)
	}
}

func TestANodeWhoseLinkAddsATenthOfASecondIsNamed(t *testing.T) {
	known.Bug(t, "mildly-sick-node-is-not-named", "status names nobody")
	r := newRig(t, 1, 5)
	sick := except(r.nodes, r.metadataLeader())[0]
	others := except(r.nodes, sick)
	w := r.newStopwatch(others)
	r.net.Delay = func(from, to string) time.Duration {
		if from == sick.name || to == sick.name {
			return 60 * ms
		}
		return ms / 4
	}
	if r.RunFor(30 * time.Second); len(r.sickParts(others[0])) == 0 {
		t.Errorf("status names nobody, and the others' clients have a p99 of %v", w.p99(r.Now()-6*time.Second, 5*time.Second))
	}
}

func TestARestartInMidDrainMovesNoMoreCopies(t *testing.T) {
	known.Bug(t, "restart-in-a-drain-moves-more-copies", "copies were made")
	r := newRig(t, 1, 7, withoutShelves)
	via := r.metadataLeader()
	others := except(r.nodes, via)
	leaver, restarted := others[0], others[1]
	var queues []*meta.Queue
	for i := range 300 {
		queues = append(queues, r.declare(via, fmt.Sprint("q", i)))
	}
	r.converge(via)
	copiesMade := func() (count int) {
		for _, q := range queues {
			count += int(r.leaderOf(q.Group).Raft.Replica(q.Group).Config().NextReplica)
		}
		return count
	}
	needed, before := leaver.Raft.Copies(), copiesMade()
	r.net.Delay = func(_, _ string) time.Duration { return 20 * ms }
	r.do(via, meta.SetMoves{Pace: new(sched.Gentle)})
	r.beginDrain(via, leaver)
	r.RunFor(200 * ms)
	r.crash(restarted)
	r.RunFor(2 * time.Second)
	r.start(restarted)
	if r.converge(via); copiesMade()-before > needed*11/10 {
		t.Errorf("%d copies were made, where the leaver had %d", copiesMade()-before, needed)
	}
}

func TestADiskThatIsFilledInAnInstantStallsNoLog(t *testing.T) {
	known.Bug(t, "disk-filled-in-an-instant-stalls-its-log", "its log has stalled")
	r := newRig(t, 1, 3)
	n := r.nodes[0]
	var clients []*client
	for i := range 12 {
		clients = append(clients, r.client(n, r.declare(n, fmt.Sprint("q", i))))
	}
	r.converge(n)
	n.disk.SetFull(true)
	for _, c := range clients {
		c.send(strings.Repeat("x", 256<<10))
	}
	if r.RunFor(time.Minute); n.Mesh.Stalled() {
		t.Errorf("its log has stalled for %v", n.Log.Stalled())
	}
}

func TestAFollowerThatFellBehindCatchesUpOnDisksAsFullAsItsPeers(t *testing.T) {
	known.Bug(t, "lagging-follower-cannot-catch-up-on-full-disks", "it still lacks")
	r := newRig(t, 1, 3)
	for _, n := range r.nodes {
		n.disk.SetCapacity(8 << 20)
	}
	q := r.declare(r.nodes[0], "q")
	r.converge(r.nodes[0])
	leader := r.leaderOf(q.Group)
	slow := except(r.nodes, leader)[0]
	slow.disk.SetCapacity(7 << 20) // Its share of the disk is a little smaller.
	r.capLinksTo(4<<10, slow)      // It soon counts as down.
	r.client(leader, q).keepSending(32<<10, 100*ms)
	r.RunFor(45 * time.Second)
	r.capLinksTo(0)
	if r.RunFor(time.Minute); slow.Raft.Replica(q.Group).LacksRoom() {
		t.Errorf("it still lacks %d bytes", slow.Raft.Replica(q.Group).MissingBytes())
	}
}
