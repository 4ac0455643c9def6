package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// fill publishes about so many bytes, and waits until they are in cold files.
func (s scene) fill(bytes int64) {
	s.publishBytes(bytes)
	s.pass(5 * time.Second)
}

func (s scene) publishBytes(bytes int64) {
	leader, _ := s.copies()
	p := s.newPublisher(s.queue)
	p.bodyBytesMax, p.stopped = 16<<10, true
	p.connect()
	queued := func() int64 {
		stats, _ := leader.Queues.Stats(s.group)
		return stats.Bytes
	}
	for before := queued(); queued() < before+bytes; {
		p.publish()
		s.pass(2 * time.Millisecond)
	}
}

func (s scene) consumeAll() {
	o := s.newConsumer(s.queue)
	o.gets, o.prefetch, o.workMax = false, 50, time.Millisecond
	o.start()
}

func received(n *node) int64 { return int64(n.Fill.Stats().ReceivedBytes) }
func sent(n *node) int64     { return int64(n.Fill.Stats().SentBytes) }

const backlogBytes = 4 << 20

// startMove drains a follower, and returns when a good part of the backlog has reached the new copy.
func (s scene) startMove() (leader, leaving, staying, target *node) {
	s.fill(backlogBytes)
	s.order(meta.SetMoves{BytesPerSecond: new(int64(backlogBytes / 2))})
	s.pass(time.Second)
	leader, followers := s.copies()
	s.drain(followers[0])
	s.await("the first bytes", time.Minute, func() bool { return s.target() != nil && received(s.target()) > 0 })
	s.pass(600 * time.Millisecond) // The receiver records what it has twice a second.
	return leader, followers[0], followers[1], s.target()
}

func TestABacklogMovesAsFilesFromTheDepartingCopy(t *testing.T) {
	stage(t, 3, 4, 1, func(s scene) {
		leader, leaving, _, target := s.startMove()
		s.awaitDrained(leaving, time.Minute)
		logged := target.Log.Stats().WrittenBytes
		s.expect(logged < backlogBytes/10, "%d bytes went through the new copy's log", logged)
		s.expect(sent(leaving) > 2*sent(leader), "the departing node sent %d bytes, and the leader %d", sent(leaving), sent(leader))
		s.consumeAll()
	})
}

func TestAMoveResumesAfterAnyEndLosesPower(t *testing.T) {
	for i, who := range []string{"leader", "source", "target", "all"} {
		t.Run(who, func(t *testing.T) {
			stage(t, 3, 4, 1, func(s scene) {
				leader, leaving, _, target := s.startMove()
				had, first := target.Cold.Stats().Bytes, target.process
				s.expect(had < backlogBytes, "the move is over")
				for _, n := range [][]*node{{leader}, {leaving}, {target}, s.nodes}[i] {
					s.cutPower(n)
					s.mendAfter(3*time.Second, func() { s.start(n) })
				}
				s.awaitDrained(leaving, time.Minute)
				most := int64(backlogBytes * 11 / 10)
				if target.process != first {
					most -= had * 2 / 3
				}
				s.expect(received(target) < most, "it had %d bytes, and has received %d in this run", had, received(target))
				s.consumeAll()
			})
		})
	}
}

func TestAFollowerFarBehindFetchesOnlyTheFilesThatItLacks(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		s.fill(backlogBytes)
		_, followers := s.copies()
		n := followers[0]
		s.kill(n)
		s.fill(backlogBytes / 2)
		s.start(n)
		s.await("a start", time.Second, n.running)
		s.awaitRest(time.Minute)
		read, logged := n.Cold.Stats().ReadBytes, n.Log.Stats().WrittenBytes
		s.expect(received(n) < backlogBytes*3/4 && max(read, logged) < backlogBytes/10, "received %d bytes, read %d and logged %d", received(n), read, logged)
		s.consumeAll()
	})
}

func TestAQueueMovesWhileItIsWrittenAndRead(t *testing.T) {
	stage(t, 2, 4, 1, func(s scene) {
		leader, leaving, _, target := s.startMove()
		s.traffic()
		s.isolate(leader)
		s.await("the copy", time.Minute, func() bool { return target.Raft.Replica(s.group) != nil })
		s.heal()
		s.awaitDrained(leaving, time.Minute)
	})
}

// Every copy has lost a third of its files, and no two the same one.
func TestDamageOnEveryCopyLosesNothing(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		s.fill(backlogBytes)
		for i, n := range s.nodes {
			names, _ := n.disk.List(cold.Directory)
			for _, name := range names {
				var group, replica, number int
				_, err := fmt.Sscanf(name, "%d-%d-%d", &group, &replica, &number)
				s.must(err)
				if number%3 == i {
					s.must(n.disk.Remove(cold.Directory + "/" + name))
				}
			}
		}
		s.spareWhatIsDestroyed()
		s.auditBodies(s.queue.Name)
		s.consumeAll()
	})
}

// spareWhatIsDestroyed excuses the messages that most disks have just lost a part of, on as few of those disks as will do.
func (s scene) spareWhatIsDestroyed() {
	disks := readDisks{s.cluster, map[copyOf]map[int]bool{}}
	for _, n := range s.nodes {
		n.identity.spared = map[int]bool{}
	}
	for number := range s.messages {
		lacking := 0
		for _, n := range s.nodes {
			if !disks.read(s.queue.Name, copyOf{s.group, n.identity.id})[number] {
				lacking++
				n.identity.spared[number] = lacking > len(s.nodes)/2
			}
		}
	}
}

func TestPowerFailsInEachKindOfColdWrite(t *testing.T) {
	for _, op := range coldWrites {
		for _, phase := range []string{"spill", "move", "consume"} {
			frees := op == memdisk.OpPunch || op == memdisk.OpRemove
			if frees != (phase == "consume") && op != memdisk.OpSyncDir {
				continue
			}
			t.Run(phase+"/"+string(op), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, 4, 1, func(s scene) { s.blackoutInColdWrite(phase, op) })
			})
		}
	}
}

// blackoutInColdWrite cuts all power when the first node makes some call, in some phase.
func (s scene) blackoutInColdWrite(phase string, at memdisk.Op) {
	if phase != "spill" {
		s.fill(backlogBytes / 8)
	}
	struck := false
	for _, n := range s.nodes {
		n.disk.Intercept(func(op memdisk.Op, name string) error {
			if struck || op != at || !strings.HasPrefix(name, cold.Directory) {
				return nil
			}
			struck = true
			s.blackout(nil)
			return errHalted
		})
	}
	switch phase {
	case "spill":
		p := s.newPublisher(s.queue)
		p.bodyBytesMax, p.gapMax = 16<<10, 50*time.Millisecond
		p.start()
	case "move":
		s.drain(s.leader(s.group))
	default:
		o := s.newConsumer(s.queue) // A slow one, so that files are emptied bit by bit.
		o.gets, o.autoAck, o.prefetch, o.workMax = false, false, 1, 100*time.Millisecond
		o.start()
	}
	s.await("the blackout", time.Minute, func() bool { return struck })
	if s.pass(3 * time.Second); phase != "consume" {
		s.consumeAll()
	}
}
