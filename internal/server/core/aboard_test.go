package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/wal"
	"github.com/drover-mq/drover/internal/server/salvage"
)

// shelved is a cluster whose queues are all on shelves, apart from the metadata's voters. Each holds its messageOf, but for the last, which is empty.
type shelved struct {
	*rig
	via    *machine
	data   []*machine
	queues []*meta.Queue
}

func bodyOf(q *meta.Queue) string { return "<the message of " + q.Name + ">" }

func messageOf(q *meta.Queue) string {
	return string(amqp.NewMessage("", q.Name, nil, []byte(bodyOf(q))))
}

func withShelves(t *testing.T, test func(*shelved)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &shelved{rig: newRig(t, seed, 9, func(c *Config) { c.PlacementGroups, c.AbsentAfter, c.BoardAfter = 2, time.Hour, 2*time.Second })}
			voters, others := s.keepQueuesOff()
			s.via, s.data = voters[0], others
			for i := range 40 {
				s.queues = append(s.queues, s.declare(s.via, fmt.Sprint("q", i)))
			}
			for _, q := range s.filled() {
				s.client(s.via, q).publish(messageOf(q))
			}
			s.awaitAboard()
			test(s)
		})
	}
}

func (s *shelved) filled() []*meta.Queue { return s.queues[:len(s.queues)-1] }

// awaitAboard keeps the queues that have boarded. One that is alone in its placement group never does.
func (s *shelved) awaitAboard() {
	s.converge(s.via)
	s.RunFor(20 * time.Second)
	empty := s.queues[len(s.queues)-1]
	s.queues = slices.DeleteFunc(s.queues, func(q *meta.Queue) bool { return len(s.seatsOf(q)) < 3 })
	if len(s.queues) < 30 || !slices.Contains(s.queues, empty) {
		s.Fatalf("the scene is not set: %d queues are aboard", len(s.queues))
	}
}

// seatsOf returns the running nodes that have a queue aboard, its leader first.
func (s *shelved) seatsOf(q *meta.Queue) (nodes []*machine) {
	for _, n := range s.nodes {
		if shelf, _ := n.Raft.Shelves().Seat(q.Group); n.running && shelf != nil && shelf.Leading() {
			nodes = slices.Insert(nodes, 0, n)
		} else if n.running && shelf != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (s *shelved) wakes() (count uint64) {
	for _, n := range s.nodes {
		count += n.Raft.Stats().Wakes
	}
	return count
}

func (s *shelved) inventory(n *machine) []steward.Copy {
	return n.Steward.Inventory(n.Steward.Queues())
}

// expectEach requires every queue to deliver its message. After a fault it may be flagged.
func (s *shelved) expectEach(queues []*meta.Queue) {
	s.Helper()
	var clients []*client
	for _, q := range queues {
		clients = append(clients, s.client(s.via, s.lookUp(s.via, q.Name)))
		clients[len(clients)-1].consume()
	}
	s.RunFor(5 * time.Second)
	for i, c := range clients {
		if len(c.got) != 1 || string(c.got[0].Payload) != messageOf(queues[i]) {
			s.Fatalf("%s delivers %q", queues[i].Name, c.bodies)
		}
	}
}

func TestListingsAreExactWhileQueuesBoardAndWakeAndWakeNone(t *testing.T) {
	withShelves(t, func(s *shelved) {
		ready, wakes := map[string]int{}, s.wakes()
		for _, q := range s.filled() {
			ready[q.Name] = 1
		}
		// A queue's count may lag behind a publish, but never goes back, and no copy is ever missing or there twice.
		shown := map[string]int{}
		look := func(isSettled bool) {
			copies, leaders := map[ident.Group]int{}, map[ident.Group]int{}
			for _, n := range s.data {
				for _, c := range s.inventory(n) {
					if copies[c.Group]++; c.Role == "leader" {
						leaders[c.Group]++
					}
				}
			}
			listed := s.listQueues(s.via)
			for _, q := range s.queues {
				i := slices.IndexFunc(listed, func(l meta.QueueStatus) bool { return l.Name == q.Name })
				if i < 0 || copies[q.Group] != 3 || leaders[q.Group] != 1 {
					s.Fatalf("%s is at %d in the list, and has %d copies and %d leaders", q.Name, i, copies[q.Group], leaders[q.Group])
				}
				l := listed[i]
				if l.State != "settled" || int(l.Stats.Ready) > ready[q.Name] || int(l.Stats.Ready) < shown[q.Name] || isSettled && int(l.Stats.Ready) != ready[q.Name] {
					s.Fatalf("%s has %d messages, and is listed as %s with %d, after %d", q.Name, ready[q.Name], l.State, int(l.Stats.Ready), shown[q.Name])
				}
				shown[q.Name] = int(l.Stats.Ready)
			}
		}
		if look(true); s.wakes() != wakes {
			s.Fatalf("listing has woken %d copies", s.wakes()-wakes)
		}
		for range 150 {
			q := s.queues[s.Rand().IntN(len(s.queues))]
			ready[q.Name]++
			s.client(s.via, q).send("more")
			for range 3 {
				look(false)
				s.RunFor(time.Duration(s.Rand().IntN(80)) * time.Millisecond)
			}
		}
		if s.awaitAboard(); s.wakes() < wakes+150 {
			s.Fatalf("the scene is not set: there were %d wakes", s.wakes()-wakes)
		}
		look(true)
	})
}

func TestTheFilesOfAStoppedNodeShowItsSeatsAndTheirMessages(t *testing.T) {
	withShelves(t, func(s *shelved) {
		s.drain(s.via, s.data[0]) // The seats' own streams then have older members than their shelves.
		s.awaitAboard()
		for _, n := range s.data[1:] {
			want := s.inventory(n)
			s.stop(n)
			log, err := wal.OpenReadOnly(n.disk)
			s.must(err)
			got, err := steward.StoredCopies(log)
			s.must(err)
			isSame := func(a, b steward.Copy) bool {
				return a.Group == b.Group && a.Queue == b.Queue && slices.Equal(a.Voters, b.Voters)
			}
			if !slices.EqualFunc(got, want, isSame) {
				s.Fatalf("%s has stored %v, and had %v", n.name, got, want)
			}

			bodies := map[string]string{}
			tallies, err := salvage.Read(n.disk, 0, salvage.Filter{}, func(m *salvage.Message) error { bodies[m.Queue] += string(m.Body); return nil })
			if s.must(err); len(tallies) != len(want) {
				s.Fatalf("a salvage of %s counts %d copies of %d", n.name, len(tallies), len(want))
			}
			for _, q := range s.filled() {
				isHeld := slices.ContainsFunc(want, func(c steward.Copy) bool { return c.Group == q.Group })
				if isHeld && bodies[q.Name] != bodyOf(q) {
					s.Fatalf("a salvage of %s finds %q in %s", n.name, bodies[q.Name], q.Name)
				}
			}
		}
	})
}

func (s *shelved) askBackup(n *machine, q queuehost.BackupQuestion) queuehost.BackupAnswer {
	return call(s.rig, n, func(done func(queuehost.BackupAnswer, error)) {
		n.Queues.AnswerBackup(q, func(a queuehost.BackupAnswer) { done(a, nil) })
	})
}

func TestABackupReadsSeatsAndWakesNone(t *testing.T) {
	withShelves(t, func(s *shelved) {
		wakes := s.wakes()
		for _, q := range s.filled() {
			leader, one := s.seatsOf(q)[0], []ident.Group{q.Group}
			if frozen := s.askBackup(leader, queuehost.BackupQuestion{Freeze: one, Frozen: 1, Hold: time.Second}).Frozen; len(frozen) != 1 {
				s.Fatalf("%s was not frozen", q.Name)
			}
			snapshot := s.askBackup(leader, queuehost.BackupQuestion{Snapshots: one, Frozen: 1}).Snapshots[0]
			state, err := queue.Restore(snapshot.State)
			s.must(err)
			_, entries, _ := state.Freeze().Encode()
			read := queuehost.BackupRead{Group: q.Group, Term: snapshot.Term}
			read.Entry = entries[0]
			data := s.askBackup(leader, queuehost.BackupQuestion{Reads: []queuehost.BackupRead{read}}).Data[0]
			if payloads := slices.Collect(queue.Published(data)); len(payloads) != 1 || string(payloads[0]) != messageOf(q) {
				s.Fatalf("the backup of %s has %q", q.Name, payloads)
			}
			if told := s.askBackup(s.seatsOf(q)[1], queuehost.BackupQuestion{Snapshots: one}).Snapshots[0]; told.State != nil || told.Leader != leader.Mesh.Self() {
				s.Fatalf("a follower answers %+v", told)
			}
		}
		if s.wakes() != wakes {
			s.Fatalf("the backup has woken %d copies", s.wakes()-wakes)
		}
	})
}

// The old leader's loop stands still, so its shelf still believes that it leads when the question comes.
func TestASeatThatWasDeposedGivesABackupNothing(t *testing.T) {
	withShelves(t, func(s *shelved) {
		q := s.queues[0]
		old := s.seatsOf(q)[0]
		old.loop.Pause()
		old.cut = true
		s.client(s.via, q).publish("since")
		var answer *queuehost.BackupAnswer
		old.loop.Post(func() {
			if shelf, _ := old.Raft.Shelves().Seat(q.Group); shelf == nil || !shelf.Leading() {
				s.Error("the scene is not set: it knows")
			}
			old.Queues.AnswerBackup(queuehost.BackupQuestion{Snapshots: []ident.Group{q.Group}}, func(a queuehost.BackupAnswer) { answer = &a })
		})
		old.loop.Resume()
		if s.await("the answer", func() bool { return answer != nil }); answer.Snapshots[0].State != nil {
			s.Fatal("it has given a state that lacks a confirmed message")
		}
	})
}

func TestBrowsingShowsTheMessagesOfASeat(t *testing.T) {
	withShelves(t, func(s *shelved) {
		q := s.queues[0]
		leader := s.seatsOf(q)[0]
		browsed := call(s.rig, leader, func(done func(queuehost.Browsed, error)) {
			leader.Queues.Browse(queuehost.BrowseQuery{Group: q.Group, Count: 5, BodyBytesMax: 100}, func(b queuehost.Browsed) { done(b, nil) })
		})
		if !browsed.OK || len(browsed.Messages) != 1 || string(browsed.Messages[0].Payload) != messageOf(q) {
			s.Fatalf("it shows %+v", browsed)
		}
		s.await("it boards again", func() bool { return len(s.seatsOf(q)) == 3 })
	})
}

// sharing returns the queues with messages that are aboard on just those nodes.
func (s *shelved) sharing(nodes []*machine) []*meta.Queue {
	return slices.DeleteFunc(slices.Clone(s.filled()), func(q *meta.Queue) bool {
		return slices.ContainsFunc(s.seatsOf(q), func(n *machine) bool { return !slices.Contains(nodes, n) })
	})
}

func TestSeatsAreRecoveredFromAMinorityAndTheOthersAreSetAside(t *testing.T) {
	withShelves(t, func(s *shelved) {
		copies := s.seatsOf(s.queues[0])
		queues, lost := s.sharing(copies), copies[:2]
		s.crash(lost...)
		s.RunFor(10 * time.Second)
		if blocked := call(s.rig, s.via, s.via.Feed.Status).Blocked; len(blocked) < len(queues) {
			s.Fatalf("status lists %d of %d queues", len(blocked), len(queues))
		}
		for _, q := range queues {
			p := s.assess(s.via, q.Group, copies)
			if p.Survivor.Messages != 1 {
				s.Fatalf("the best copy of %s is said to have %d messages", q.Name, p.Survivor.Messages)
			}
			s.recover(s.via, p)
		}
		s.start(lost...)
		s.converge(s.via)
		for _, n := range lost {
			if aside := len(wal.ListAside(n.disk)); aside != len(queues) {
				s.Errorf("%s has set aside %d of %d copies", n.name, aside, len(queues))
			}
		}
		s.expectEach(s.filled())
	})
}

func TestSeatsWaitForAMissingDiskUntilAnOperatorProceedsWithoutIt(t *testing.T) {
	withShelves(t, func(s *shelved) {
		copies := s.seatsOf(s.queues[0])
		queues, gone := s.sharing(copies), copies[0]
		s.crash(s.data...)
		s.start(except(s.data, gone)...)
		s.RunFor(15 * time.Second)
		waiting := 0
		for _, c := range s.inventory(copies[1]) {
			if slices.Contains(c.Voters, gone.Mesh.Self()) {
				waiting++
			}
		}
		if counted := copies[1].Raft.Evidence().Waits()[gone.Mesh.Self()].Queues; counted != waiting {
			s.Errorf("%d queues wait, and the operator is told of %d", waiting, counted)
		}
		if blocked := call(s.rig, s.via, s.via.Feed.Status).Blocked; len(blocked) < len(queues) || !slices.Contains(blocked[0].Nodes, gone.name) {
			s.Fatalf("status lists %v", blocked)
		}
		s.proceedWithout(s.via, gone)
		s.expectEach(s.filled())
	})
}

func TestTheScrubMendsTheBodiesOfSeats(t *testing.T) {
	withShelves(t, func(s *shelved) {
		q := s.queues[0]
		for _, n := range s.seatsOf(q) { // Each in turn, so the message is lost unless the one before was mended.
			s.harm(n, memdisk.FlippedBit, bodyOf(q))
			s.await("the repair", func() bool { return len(n.disk.Find([]byte(bodyOf(q)))) > 0 })
			s.await("it boards again", func() bool { return len(s.seatsOf(q)) == 3 })
		}
		s.expectEach(s.filled())
	})
}

// A queue's name is in its seat, and so in the checkpoint of its shelf.
func TestTheScrubMendsAShelf(t *testing.T) {
	withShelves(t, func(s *shelved) {
		const name = "a set of idle queues"
		for _, n := range s.seatsOf(s.queues[0]) {
			s.harm(n, memdisk.FlippedBit, name)
			s.await("the repair", func() bool { return len(n.disk.Find([]byte(name))) > 0 })
			s.RunFor(time.Minute)
		}
		s.stop(s.data...)
		s.start(s.data...)
		s.expectEach(s.filled())
	})
}

func TestANodeThatCannotReadItsShelvesGetsItsCopiesBack(t *testing.T) {
	withShelves(t, func(s *shelved) {
		for _, n := range s.seatsOf(s.queues[0]) {
			had := len(s.inventory(n))
			s.stop(n)
			s.harm(n, memdisk.FlippedBit, "a set of idle queues")
			s.start(n)
			s.await("its copies", func() bool { return len(s.inventory(n)) == had && n.Raft.Evidence().Settled() })
			s.awaitAboard()
		}
		s.expectEach(s.filled())
	})
}

func TestASeatWhoseBodyNoCopyCanReadIsSalvaged(t *testing.T) {
	withShelves(t, func(s *shelved) {
		q := s.queues[0]
		for _, n := range s.seatsOf(q) {
			s.harm(n, memdisk.FlippedBit, bodyOf(q))
		}
		s.await("status names it", func() bool {
			return slices.ContainsFunc(call(s.rig, s.via, s.via.Feed.Status).Blocked, func(b meta.Blocked) bool { return b.Queue == q.Name && b.Reason == meta.Wrecked })
		})
		if messages, _ := s.salvage(q, func() {}); messages != 1 {
			s.Fatalf("the salvage gives up %d messages", messages)
		}
	})
}

func TestSeatsLeaveNothingOnADrainedNodeOrAfterADeletion(t *testing.T) {
	withShelves(t, func(s *shelved) {
		deleted, leaver := s.queues[0], s.seatsOf(s.queues[1])[0]
		holders := s.seatsOf(deleted)
		s.do(s.via, meta.DeleteQueue{Group: deleted.Group})
		s.RunFor(5 * time.Second)
		s.crash(holders[1])
		s.start(holders[1])
		for _, n := range holders {
			if n.Raft.Has(deleted.Group) || n.Log.Stream(deleted.Group) != nil {
				s.Errorf("%s still has the deleted queue", n.name)
			}
		}
		s.drain(s.via, leaver)
		if spots := leaver.disk.Find([]byte("<the message of ")); len(spots) > 0 || leaver.Raft.Copies() > 0 {
			s.Errorf("the drained node has %d copies, and %d messages in its files", leaver.Raft.Copies(), len(spots))
		}
		s.expectEach(s.filled()[1:])
	})
}

func TestMetadataFromABackupTakesBackTheSeatsThatItHasForgotten(t *testing.T) {
	withShelves(t, func(s *shelved) {
		voters, _ := s.holders(ident.MetaGroup)
		restore := backUp(voters...)
		empty := s.queues[len(s.queues)-1]
		s.queues = s.filled()
		for i := range 20 {
			q := s.declare(s.via, fmt.Sprint("later", i))
			s.client(s.via, q).publish(messageOf(q))
			s.queues = append(s.queues, q)
		}
		s.queues = append(s.queues, empty)
		s.awaitAboard()
		s.crash(s.nodes...)
		restore()
		s.start(voters...)
		s.RunFor(5 * time.Second) // They serve before any node can tell them that their disks are old.
		s.start(s.data...)
		s.await("all are listed", func() bool { return s.via.Feed.Connected() && len(s.listQueues(s.via)) == 60 })
		s.converge(s.via)
		s.expectEach(s.filled())
	})
}

// The node that has left is in each shelf's configuration before the last. So it is asked, and its answer names no seat.
func TestABlackoutAfterAMoveWakesNoSeat(t *testing.T) {
	withShelves(t, func(s *shelved) {
		leaver := s.seatsOf(s.queues[0])[0]
		s.drain(s.via, leaver)
		s.awaitAboard()
		s.crash(s.nodes...)
		s.start(s.nodes...)
		for _, n := range except(s.data, leaver) {
			n.loop.Post(func() { n.Mesh.Watch(leaver.Mesh.Self()) }) // As if they still shared other queues.
		}
		s.await("the metadata", s.via.Feed.Connected)
		if s.converge(s.via); s.wakes() > 0 {
			s.Errorf("%d copies have woken", s.wakes())
		}
		s.expectEach(s.filled())
	})
}

// The figures of an awake queue leave out the acks that wait at a gateway, for a few seconds.
func TestASeatIsListedWithTheDeliveriesThatItHolds(t *testing.T) {
	withShelves(t, func(s *shelved) {
		var clients []*client
		for _, q := range s.filled() {
			c := s.client(s.via, q)
			c.publish("second", "third")
			s.via.loop.Post(func() { c.queue.Consume(session.ConsumeOptions{Prefetch: 8}, c, s.must) })
			clients = append(clients, c)
		}
		s.RunFor(100 * time.Millisecond)
		for range 6 { // So they stay awake until a census is due.
			s.RunFor(time.Second)
			for _, c := range clients {
				s.via.loop.Post(func() { c.queue.Rouse(func() {}) })
			}
		}
		s.RunFor(100 * time.Millisecond)
		for i, c := range clients {
			s.via.loop.Post(func() { c.got[0].Settle(queue.Ack) })
			for _, n := range s.data {
				n.loop.Post(func() { n.Queues.Figures(s.queues[i].Group) }) // as for a report
			}
		}
		s.RunFor(100 * time.Millisecond)
		for _, c := range clients {
			c.send("another")
		}
		s.RunFor(time.Minute)
		for _, l := range s.listQueues(s.via) {
			if l.Stats.Consumers > 0 && l.Stats.Unacked != 3 {
				s.Fatalf("%s is listed with %d unacknowledged", l.Name, int(l.Stats.Unacked))
			}
		}
	})
}

func TestSeatsThatClientsWaitForShareTheElectionOfTheirShelf(t *testing.T) {
	withShelves(t, func(s *shelved) {
		s.crash(s.data...)
		s.RunFor(time.Second)
		var clients []*client
		for _, q := range s.queues {
			clients = append(clients, s.client(s.via, q))
			clients[len(clients)-1].send("more")
		}
		s.start(s.data...)
		began := s.Now()
		for _, c := range clients {
			s.must(c.fate(1))
		}
		var campaigns uint64
		for _, n := range s.data {
			campaigns += n.Raft.Stats().Campaigns
		}
		if took := s.Now() - began; campaigns >= uint64(len(clients))/2 || took > 3*time.Second {
			s.Errorf("%d queues confirmed after %d campaigns and %v", len(clients), campaigns, took)
		}
	})
}

// The targets are asked, since the metadata names them, and have never heard of the shelves.
func TestABlackoutBeforeAMoveWakesNoSeat(t *testing.T) {
	withShelves(t, func(s *shelved) {
		s.do(s.via, meta.SetMoves{Paused: new(true)})
		s.do(s.via, meta.Drain{Selection: meta.Selection{Nodes: []string{s.seatsOf(s.queues[0])[0].name}}})
		s.RunFor(3 * time.Second)
		s.crash(s.nodes...)
		s.start(s.nodes...)
		s.await("every queue has a leader", func() bool { return s.leaders() > len(s.queues) })
		if s.RunFor(time.Second); s.wakes() > 0 {
			s.Errorf("%d copies have woken", s.wakes())
		}
		s.expectEach(s.filled())
	})
}

// The followers name the silent leader until they find it down. The gateway's next question would come up to a second after the election.
func TestAGatewayThatDoubtsAShelfsLeaderIsToldOfTheNext(t *testing.T) {
	withShelves(t, func(s *shelved) {
		q := s.queues[0]
		copies := s.seatsOf(q)
		stale := *q
		stale.Desired = []ident.Node{copies[1].Mesh.Self(), copies[2].Mesh.Self()}
		copies[0].loop.Pause()
		c := s.client(s.via, &stale)
		c.send("more")
		leads := func(n *machine) bool {
			shelf, _ := n.Raft.Shelves().Seat(q.Group)
			return shelf == nil || shelf.Leading()
		}
		s.await("the next leader", func() bool { return slices.ContainsFunc(copies[1:], leads) })
		s.RunFor(50 * time.Millisecond)
		if _, isConfirmed := c.fates[1]; !isConfirmed {
			s.Error("the gateway has not found it")
		}
	})
}
