package sim

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// Each scene ends as any does: every confirmed message is consumed and checked, and the disks are audited for bodies that too few hold.

const (
	deepQueues, deepBytes = 3, 2 << 20
	// deepMoveTakes is how long the limit makes the backlogs take.
	deepMoveTakes = 3 * time.Second
)

// deepMove is the replacement of a machine that holds a few backlogs, beside busy queues.
type deepMove struct {
	replacement
	busy, deep []scene
	target     *node
	isConsumed *bool // before the heal
}

func namesTransfers(c *cluster) { c.shape.config.TransferBytes = deepBytes / 2 }

func (s scene) prepareDeepMove(targets int) (m deepMove) {
	m.isConsumed = new(bool)
	for i := range 6 + deepQueues {
		q := s.declareNow(fmt.Sprint("q", i), nil)
		if own := (scene{s.cluster, q, s.recordOf(q).Group}); i < deepQueues {
			s.awaitRest(time.Minute)
			own.fill(deepBytes)
			s.atHeal = append(s.atHeal, func() {
				if !*m.isConsumed {
					own.consumeAll()
				}
			})
			m.deep = append(m.deep, own)
		} else {
			own.traffic()
			m.busy = append(m.busy, own)
		}
	}
	m.replacement = replacement{scene: s, leaver: s.nodes[0], bystander: s.nodes[1]}
	s.pauseMoves(true)
	s.order(meta.SetMoves{BytesPerSecond: new(int64(deepQueues * deepBytes / deepMoveTakes.Seconds() / float64(targets)))})
	for range targets {
		name := fmt.Sprint("n", len(s.nodes))
		m.targets = append(m.targets, s.newMachine(name, name, name, m.leaver.rack))
		s.start(s.nodes[len(s.nodes)-1])
	}
	s.pass(5 * time.Second)
	return m
}

// begin returns when some target has half of a backlog.
func (m *deepMove) begin() {
	m.drain(m.leaver)
	m.pauseMoves(false)
	m.await("half of a backlog", time.Minute, func() bool {
		m.target = m.any(func(n *node) bool { return slices.Contains(m.targets, n) && received(n) > deepBytes/2 })
		return m.target != nil
	})
}

func (m deepMove) busyLedBy(n *node) (queues int) {
	for _, q := range m.busy {
		if m.leader(q.group) == n {
			queues++
		}
	}
	return queues
}

func TestNeitherEndOfATransferLeadsABusyQueueOrTakesClients(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		m := s.prepareDeepMove(1)
		s.expect(m.busyLedBy(m.leaver) > 0, "the leaver leads no busy queue, so the scene shows nothing")
		m.begin()
		cluster := m.bystander.Feed.Cluster
		shunning := s.where(func(n *node) bool { return cluster().ShunsClients(n.name) })
		s.expect(slices.Equal(shunning, []*node{m.leaver, m.target}), "new clients are kept from %s", namesOf(shunning))
		s.await("most of the backlogs", time.Minute, func() bool {
			s.expect(m.busyLedBy(m.leaver)+m.busyLedBy(m.target) == 0, "the leaver leads %d busy queues, and the target %d", m.busyLedBy(m.leaver), m.busyLedBy(m.target))
			return received(m.target) > deepQueues*deepBytes*9/10
		})
		s.awaitDrained(m.leaver, time.Minute)
		s.expect(sent(m.leaver) > received(m.target)*9/10, "the leaver sent only %d bytes of %d", sent(m.leaver), received(m.target))
		s.await("the target's share of leaders and clients", 5*time.Second, func() bool { return m.busyLedBy(m.target) > 0 && len(cluster().Transfers) == 0 })
	}, largeSegments, namesTransfers)
}

// rotColdFiles flips a bit in every block of a node's cold files.
func (s scene) rotColdFiles(n *node) {
	names, _ := n.disk.List(cold.Directory)
	for _, name := range names {
		f, err := n.disk.Open(cold.Directory + "/" + name)
		s.must(err)
		size, _ := f.Size()
		for at, b := int64(100), make([]byte, 1); at < size; at += 4096 {
			_, _ = f.ReadAt(b, at)
			_, _ = f.WriteAt([]byte{b[0] ^ 1}, at)
		}
		s.must(f.Sync())
		s.must(f.Close())
	}
}

// flow has the backlogs written to and consumed.
func (m deepMove) flow() {
	*m.isConsumed = true
	for _, q := range m.deep {
		p, o := m.newPublisher(q.queue), m.newConsumer(q.queue)
		p.bodyBytesMax, p.gapMax, o.gets, o.workMax = 16<<10, 10*time.Millisecond, false, 40*time.Millisecond
		p.start()
		o.start()
	}
}

func TestABacklogMovesThroughFaults(t *testing.T) {
	// Each is struck in mid-move, and may add so much to the drain.
	for name, fault := range map[string]struct {
		costs  time.Duration
		strike func(deepMove)
	}{
		"the leaver dies": {3 * time.Second, func(m deepMove) { m.kill(m.leaver) }},
		"a staying node dies, and returns": {12 * time.Second, func(m deepMove) {
			m.kill(m.bystander)
			m.mendAfter(8*time.Second, func() { m.start(m.bystander) })
		}},
		"the leaver's reads are slow": {3 * time.Second, func(m deepMove) { readsOf(500*time.Millisecond).strike(m.cluster, m.leaver) }},
		"the leaver's reads hang":     {halfDeadCost, func(m deepMove) { readsOf(time.Hour).strike(m.cluster, m.leaver) }},
		"the leaver's files rot":      {3 * time.Second, func(m deepMove) { m.rotColdFiles(m.leaver) }},
		"the leaver's reads fail": {3 * time.Second, func(m deepMove) {
			m.leaver.disk.Intercept(func(op memdisk.Op, name string) error {
				if op == memdisk.OpRead && strings.HasPrefix(name, cold.Directory) {
					return syscall.EIO
				}
				return nil
			})
		}},
		"the leaver reaches the target only through others": {3 * time.Second, func(m deepMove) {
			m.mends = append(m.mends, m.sever([]*node{m.leaver}, []*node{m.target}))
		}},
		"every machine loses power": {10 * time.Second, func(m deepMove) {
			for _, n := range m.nodes {
				m.cutPower(n)
				m.mendAfter(time.Second, func() { m.start(n) })
			}
		}},
		"the backlogs grow and are consumed": {3 * time.Second, deepMove.flow},
		"the leaver's reads hang while it spills": {halfDeadCost, func(m deepMove) {
			readsOf(time.Hour).strike(m.cluster, m.leaver)
			m.flow()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage(t, 2, 3, 3, func(s scene) {
				m := s.prepareDeepMove(1)
				m.begin()
				fault.strike(m)
				s.awaitDrained(m.leaver, deepMoveTakes+fault.costs)
			}, largeSegments, namesTransfers)
		})
	}
}

// The other target could take its copies, and would have to fetch them from the start.
func TestATargetThatRestartsKeepsTheBacklogsThatItIsFetching(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		m := s.prepareDeepMove(2)
		m.begin()
		planned := map[scene][]ident.Node{}
		for _, q := range m.deep {
			planned[q] = s.metadata.Queues.Record(q.group).Desired
		}
		s.pass(600 * time.Millisecond) // It records what it has twice a second.
		s.cutPower(m.target)
		s.mendAfter(8*time.Second, func() { s.start(m.target) })
		s.await("the drain", time.Minute, func() bool {
			for q, desired := range planned {
				s.expect(slices.Equal(s.metadata.Queues.Record(q.group).Desired, desired), "%s has been placed again", q.queue.Name)
			}
			return s.metadata.Vacated(m.leaver.identity.id)
		})
	}, largeSegments, namesTransfers)
}

func TestATargetThatStaysDeadIsGivenUp(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		m := s.prepareDeepMove(2)
		m.begin()
		s.kill(m.target)
		s.awaitDrained(m.leaver, 20*time.Second+2*deepMoveTakes)
	}, largeSegments, namesTransfers)
}

func TestTheStayingNodesShareTheServingOfADeadLeaversBacklogs(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		m := s.prepareDeepMove(1)
		s.kill(m.leaver)
		s.order(meta.SetMoves{BytesPerSecond: new(int64(0))})
		m.begin()
		s.awaitDrained(m.leaver, deepMoveTakes)
		for _, n := range s.nodes[1:3] {
			s.expect(sent(n) > deepQueues*deepBytes/5, "%s sent only %d bytes of %d", n.name, sent(n), received(m.target))
		}
	}, largeSegments, namesTransfers)
}

// Its disk has room for the backlogs, but not for those again that it has fetched already.
func TestANewcomerThatCrashesOnACrowdedDiskKeepsWhatItHasFetched(t *testing.T) {
	const allBytes, awayFor = deepQueues * deepBytes, 8 * time.Second
	stage(t, 2, 3, 3, func(s scene) {
		m := s.prepareDeepMove(1)
		crowded := m.targets[0].disk
		crowded.SetCapacity(allBytes * 7 / 4)
		s.pass(5 * time.Second)
		s.expect(!m.targets[0].Log.Room().Allows(allBytes*5/3), "it has plenty of room, so the scene shows nothing")
		m.begin()
		s.await("most of the backlogs", time.Minute, func() bool { return received(m.target) > allBytes*2/3 })
		s.cutPower(m.target)
		s.mendAfter(awayFor, func() { s.start(m.target) })
		s.awaitDrained(m.leaver, awayFor+deepMoveTakes+2*time.Second)
		s.expect(received(m.target) < allBytes*2/3, "it fetched %d bytes of %d after its restart", received(m.target), allBytes)
		crowded.SetCapacity(0)
	}, namesTransfers)
}

// Queues that are in use board no shelf, and these hold so little that it could travel with their snapshots.
func TestTheLimitOnMovesCountsSingleQueuesWithFewBytes(t *testing.T) {
	const queues, eachBytes, takes = 20, 12 << 10, 10 * time.Second
	stage(t, 2, 3, 3, func(s scene) {
		for i := range queues {
			q := s.declareNow(fmt.Sprint("q", i), nil)
			own := scene{s.cluster, q, s.recordOf(q).Group}
			s.awaitRest(time.Minute)
			own.publishBytes(eachBytes)
			s.atHeal = append(s.atHeal, own.consumeAll)
		}
		s.pauseMoves(true)
		s.order(meta.SetMoves{BytesPerSecond: new(int64(queues * eachBytes / takes.Seconds()))})
		s.start(s.newMachine("n3", "n3", "n3", s.nodes[0].rack))
		s.pass(5 * time.Second)
		moved, _ := replacement{scene: s, leaver: s.nodes[0]}.replace()
		s.expect(takes/2 < moved && moved < 3*takes, "the copies moved in %v", moved)
	}, largeSegments, func(c *cluster) { c.boardAfter = -1 })
}
