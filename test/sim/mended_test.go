package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// Each scene here is a kind of failure from journal/last-seeds.md.

// bodyOf is how the run's nth message begins.
func bodyOf(nth uint32) []byte { return binary.BigEndian.AppendUint32([]byte(bodyMark), nth) }

// harm damages a text wherever a node's disk has it.
func (s scene) harm(n *node, text []byte) {
	spots := n.disk.Find(text)
	s.expect(len(spots) > 0, "%s does not have %q", n.name, text)
	for _, spot := range spots {
		n.disk.Inflict(memdisk.FlippedBit, spot, len(text), s.rand)
	}
	s.condemnSick(n)
}

// strandMessage leaves a message in the leader's log alone, and cuts every node's power.
func (s scene) strandMessage(leader *node) {
	mend := s.isolate(leader)
	s.send(s.queue, leader, 1)
	s.pass(50 * time.Millisecond)
	for _, n := range s.nodes {
		s.cutPower(n)
		s.reap(n)
	}
	mend()
}

// After a power cut, five copies in doubt need a fence. One has stopped at a damaged entry,
// and its repair gets no answer.
func TestADamagedCopyEntersAFence(t *testing.T) {
	stage(t, 4, 5, 5, func(s scene) {
		s.newConsumer(s.queue).start()
		const note = "an entry to damage"
		s.order(meta.Note{Action: note})
		s.pass(time.Second)
		s.stopInTurn((*cluster).cutPower)
		damaged := s.bystander()
		s.reap(damaged)
		s.harm(damaged, []byte(note))
		s.start(damaged)
		s.await("it starts", time.Second, damaged.running)
		damaged.Mesh.Handle(peer.Fill, func(ident.Node, []byte) {})
		s.startAll(nil)
		s.expectServiceThrough(s.voters(s.group)[0], backWithin)
		s.expect(damaged.Raft.Replica(ident.MetaGroup).AwaitsRepair(), "the copy was repaired, so the scene shows nothing")
		s.kill(damaged)
	})
}

// The damaged copy has the longest log, so a copy in doubt votes for no other. It has stopped
// before the move, and the voter that it would ask about its last entry has since left.
func TestAFloorThatRestsOnADamagedCopy(t *testing.T) {
	stage(t, 4, 4, 4, func(s scene) {
		leader, followers := s.copies()
		s.confirm(s.queue, leader, 2, time.Second)
		s.drain(followers[0])
		s.awaitDrained(followers[0], time.Minute)
		s.awaitRest(time.Minute)
		s.expect(s.leader(s.group) == leader, "the leader has changed")
		s.strandMessage(leader)
		s.harm(leader, bodyOf(0))
		s.harm(leader, bodyOf(2))
		s.startAll(nil)
		s.expectServiceThrough(followers[1], 2*backWithin)
		s.newConsumer(s.queue).start()
	})
}

// A queue that is new has nothing for a disk to forget.
func TestAQueueDeclaredOnTwoOldDisksJustBeforeTheyAreJudged(t *testing.T) {
	stage(t, 8, 7, 7, func(s scene) {
		old := s.where(func(n *node) bool { return !slices.Contains(s.voters(ident.MetaGroup), n) })
		if slices.Contains(s.voters(s.group), old[0]) && slices.Contains(s.voters(s.group), old[1]) {
			return // Two old disks would rightly stop this queue.
		}
		backups := []snapshot{s.snapshotOf(old[0]), s.snapshotOf(old[1])}
		for _, n := range old {
			s.kill(n)
			s.start(n)
		}
		s.awaitRest(time.Minute)
		for _, backup := range backups {
			s.cutPower(backup.of.node)
			s.restore(backup)
		}
		const queues = 40
		s.startAll(nil)
		for i := range queues {
			s.declare(fmt.Sprint("new", i), nil, func(q *queue) { s.newConsumer(q).start() })
			s.pass(500 * time.Microsecond)
		}
		s.await("the declarations", backWithin, func() bool { return len(s.queues) == 1+queues })
		s.newConsumer(s.queue).start()
		s.expectServiceThrough(s.anyVoter(), backWithin)
	})
}

// If it forgot that it had caught up, it and the next old disk would be a majority.
func TestACopyThatHasJustCaughtUpLosesPower(t *testing.T) {
	stage(t, 8, 6, 6, func(s scene) {
		leader, followers := s.copies()
		backups := []snapshot{s.snapshotOf(followers[0]), s.snapshotOf(followers[1])}
		s.confirm(s.queue, leader, 5, time.Second)
		s.kill(followers[0])
		s.restore(backups[0])
		s.start(followers[0])
		s.await("it catches up", backWithin, func() bool {
			return followers[0].running() && followers[0].Raft.Replica(s.group).Status() == rejoin.Active
		})
		s.pass(3 * s.shape.diskDelay)
		s.cutPower(followers[0])
		s.kill(followers[1])
		s.restore(backups[1])
		s.startAll(nil)
		s.expectServiceThrough(leader, backWithin)
		s.newConsumer(s.queue).start()
	})
}

// The wiped disk's process stands for its frames, which are still under way. It hears nothing.
func TestALateJoinFromAWipedDiskDoesNotKeepItsSuccessorOut(t *testing.T) {
	stage(t, 4, 6, 6, func(s scene) {
		wiped := s.any(func(n *node) bool { return !slices.Contains(s.voters(ident.MetaGroup), n) })
		wiped.loop.Pause()
		successor := s.newMachine("successor", wiped.claim, wiped.addr, wiped.rack)
		s.start(successor)
		s.await("the successor takes the name", backWithin, func() bool { return s.nameless(wiped) })
		s.pass(time.Second)
		wiped.loop.Resume()
		for range 200 {
			s.pass(50 * time.Millisecond)
			s.expect(!s.nameless(successor), "the wiped disk has taken the name back")
		}
		s.scrapOf(wiped)
	})
}

// Its first answer no longer counts, so its disk is missing and not old.
func TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent(t *testing.T) {
	stage(t, 4, 5, 5, func(s scene) {
		dying, late := s.nodes[0], s.nodes[1]
		s.stopInTurn((*cluster).cutPower)
		s.startAll(late)
		s.pass(time.Second)
		s.cutPower(dying)
		s.start(late)
		s.pass(5 * time.Second)
		for _, n := range s.where((*node).running) {
			warning := s.warningOf(n, health.CopiesWaiting)
			s.expect(strings.Contains(warning, " for "+dying.claim+", which may hold") && strings.Contains(warning, "Start them"), "%s", warning)
		}
		s.pass(5 * time.Second) // The command that can lose data is named only once the wait has stood still.
		for _, n := range s.where((*node).running) {
			warning := s.warningOf(n, health.CopiesWaiting)
			s.expectAdvice("the warning", warning, dying)
			s.expect(strings.Contains(warning, "Start them"), "%s", warning)
		}
	})
}

// The restored disks' lost runs may have higher numbers than their present ones, and the third
// node remembers those. That is no new loss, so the operator's one waiver must be enough.
func TestTheReturnOfAWaivedNodeStopsNothing(t *testing.T) {
	stage(t, 16, 3, 3, func(s scene) {
		intact, restored := s.copies()
		s.stopInTurn(stops["stopped"])
		backups := []snapshot{s.snapshotOf(restored[0]), s.snapshotOf(restored[1])}
		s.startAll(nil)
		s.expectService(backWithin)
		s.pass(2 * time.Second)
		s.stopInTurn((*cluster).cutPower)
		s.forgive(func(int) bool { return true })
		s.groups[ident.MetaGroup].forked = true
		for _, backup := range backups {
			s.restore(backup)
		}
		s.startAll(intact)
		s.pass(5 * time.Second)
		s.waive(restored[0], intact)
		s.expectService(backWithin)
		s.start(intact)
		s.pass(3 * time.Second)
		s.expectServiceThrough(restored[0], backWithin)
		panic(errAborted) // The judges cannot follow a metadata that has been rewritten.
	})
}

// The node is back so soon that its peers hear of its new address while they still trust the old one.
func TestANodeThatMovesQuicklyIsFoundAtItsNewAddress(t *testing.T) {
	stage(t, 4, 9, 9, func(s scene) {
		moved := s.any(func(n *node) bool {
			return slices.Contains(s.voters(ident.MetaGroup), n) && n != s.leader(ident.MetaGroup)
		})
		s.cutPower(moved)
		s.reap(moved)
		moved.addr = "elsewhere"
		s.start(moved)
		s.await("all know the new address", 5*time.Second, func() bool {
			return len(s.where(func(n *node) bool { return n.running() && n.Mesh.AddrOf(moved.identity.id) == moved.addr })) == len(s.nodes)
		})
	})
}
