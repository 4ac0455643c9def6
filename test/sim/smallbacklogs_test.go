package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// Each queue holds less than would be spilled if it were in use.
const smallQueues, smallBytes = 30, 48 << 10

// smallMove is the replacement of a machine that holds many small backlogs, on shelves.
type smallMove struct {
	scene
	small                     []scene
	leaver, bystander, target *node
}

func onShelves(c *cluster) { c.placementGroups, c.leavesSeatsAlone = 1, true }

func (s scene) prepareSmallMove() smallMove {
	m := smallMove{scene: s, leaver: s.nodes[0], bystander: s.nodes[1]}
	for i := range smallQueues {
		q := s.declareNow(fmt.Sprint("q", i), nil)
		own := scene{s.cluster, q, s.recordOf(q).Group}
		s.awaitRest(time.Minute)
		own.publishBytes(smallBytes)
		s.atHeal = append(s.atHeal, own.consumeAll)
		m.small = append(m.small, own)
	}
	s.await("shelves of queues with files", time.Minute, func() bool { return m.seatsWithFiles(m.leaver) == smallQueues })
	s.pauseMoves(true)
	s.order(meta.SetMoves{BytesPerSecond: new(int64(smallQueues * smallBytes / 2))})
	m.target = s.newMachine("n3", "n3", "n3", m.leaver.rack)
	s.start(m.target)
	s.pass(5 * time.Second)
	s.drain(m.leaver)
	s.pass(time.Second)
	s.pauseMoves(false)
	s.await("half of the bytes", time.Minute, func() bool { return received(m.target) > smallQueues*smallBytes/2 })
	return m
}

func (m smallMove) seatsWithFiles(n *node) (seats int) {
	for _, q := range m.small {
		if shelf, i := n.Raft.Shelves().Seat(q.group); shelf != nil && shelf.SeatCold(i) != nil {
			seats++
		}
	}
	return seats
}

func TestSmallBacklogsMoveFromFileToFileOnShelves(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		m := s.prepareSmallMove()
		status, seats := s.status(), m.seatsWithFiles(m.target)
		s.expect(status != nil && status.Moves.BytesLeft > smallQueues*smallBytes/4, "in mid-move the status is %+v", status)
		s.awaitDrained(m.leaver, 5*time.Second)
		logged := m.target.Log.Stats().WrittenBytes
		s.expect(seats == smallQueues, "only %d queues came as seats with files", seats)
		s.expect(logged < smallQueues*smallBytes/4, "%d bytes went through its log", logged)
		s.expect(sent(m.leaver) > received(m.target)*8/10, "the leaver sent only %d bytes of %d", sent(m.leaver), received(m.target))
	}, largeSegments, onShelves)
}

func TestASeatIsNoVoterUntilTheFilesOfItsShelfAreSynced(t *testing.T) {
	stage(t, 2, 3, 3, func(s scene) {
		m := s.prepareSmallMove()
		s.await("the end of the move", 5*time.Second, func() bool {
			for _, q := range m.small {
				seat := heldBy(m.target.process, q.group)
				s.expect(seat == nil || !seat.lacksBodies() || seat.Filling() && !seat.Votes(), "%s counts without its bodies", q.queue.Name)
			}
			return s.metadata.Vacated(m.leaver.identity.id)
		})
	}, largeSegments, onShelves)
}

func TestSmallBacklogsMoveThroughFaults(t *testing.T) {
	losesPower := func(m smallMove, nodes ...*node) {
		for _, n := range nodes {
			m.cutPower(n)
			m.mendAfter(time.Second, func() { m.start(n) })
		}
	}
	for name, strike := range map[string]func(smallMove){
		"the leaver dies":           func(m smallMove) { m.kill(m.leaver) },
		"the leaver's files rot":    func(m smallMove) { m.rotColdFiles(m.leaver) },
		"the target loses power":    func(m smallMove) { losesPower(m, m.target) },
		"every machine loses power": func(m smallMove) { losesPower(m, m.nodes...) },
		"the target's files rot, and it loses power": func(m smallMove) {
			m.rotColdFiles(m.target)
			losesPower(m, m.target)
		},
		"queues wake, and the target loses power": func(m smallMove) {
			for _, q := range m.small[:smallQueues/2] {
				m.confirm(q.queue, m.bystander, 1, time.Second)
			}
			losesPower(m, m.target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage(t, 2, 3, 3, func(s scene) {
				m := s.prepareSmallMove()
				strike(m)
				s.awaitDrained(m.leaver, 15*time.Second)
				for _, q := range m.small {
					s.auditBodies(q.queue.Name)
				}
			}, largeSegments, onShelves)
		})
	}
}
