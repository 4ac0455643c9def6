package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// inboxDesk is a leader whose real tracker takes and weighs the reports. It notes the Seq of each batch that is taken.
type inboxDesk struct {
	*desk
	in    *inbox
	group *meta.PlacementGroup
	taken []uint64
}

const seatsPerShelf = 128

func newInboxDesk(t *testing.T) *inboxDesk {
	d := &inboxDesk{desk: newDesk(t)}
	d.placements = 1
	d.declare(seatsPerShelf)
	d.lead()
	l := d.m.leader
	d.in, d.group = l.inbox, d.m.state.Queues.PlacementGroup(l.tracker.groups.IDs()[0])
	d.in.take = func(n *node, batch *protocol.Reports, arrivedAt time.Duration) int {
		d.taken = append(d.taken, batch.Seq)
		return l.takeReports(n, batch, arrivedAt)
	}
	for _, id := range d.group.Record.Desired {
		l.publisher.openStream(l.roster.nodes[id])
	}
	return d
}

// add has one of the group's nodes send a batch.
func (d *inboxDesk) add(place int, batch protocol.Reports) {
	n := d.m.leader.roster.nodes[d.group.Record.Desired[place]]
	batch.Stream = n.id
	d.in.add(n, &batch)
}

// shelves reports the group's shelf several times. Each seat has so many bytes of figures, and four others.
func (d *inboxDesk) shelves(times, figureBytes int) (encoded []byte) {
	shelf := meta.Report{Group: aShelf, Replica: 1, Term: 1}
	for _, id := range d.group.MemberIDs() {
		shelf.Seats.AddListed(meta.ListedSeat{Group: id, Revision: 1, Figures: make([]byte, figureBytes)})
	}
	for range times {
		encoded = protocol.AppendShelf(encoded, &shelf)
	}
	return encoded
}

func TestAFloodOfReportsIsTakenInOrderOverSeveralTurns(t *testing.T) {
	d, quarter := newInboxDesk(t), []byte(nil)
	for len(quarter) < reportBytesPerTurn/4 {
		quarter = protocol.AppendReport(quarter, &meta.Report{Group: d.group.MemberIDs()[0], Replica: 1})
	}
	var sent []uint64
	d.in.loop.Post(func() {
		for seq := range uint64(100) {
			sent = append(sent, seq)
			d.add(0, protocol.Reports{Seq: seq, Groups: quarter})
		}
		if len(d.taken) != 4 {
			t.Errorf("the first turn took %d batches", len(d.taken))
		}
	})
	if d.world.RunFor(time.Second); len(d.taken) != 100 || !slices.Equal(d.taken, sent) || !d.in.isEmpty() || d.in.waitingBytes != 0 {
		t.Errorf("the batches %v were taken, and %d bytes wait", d.taken, d.in.waitingBytes)
	}
}

// A leader's report of a seat has some 25 bytes, and a follower's four. A drain of 500,000 copies brings several for each, and a busy loop has 300 turns a second.
func TestATurnTakesThousandsOfSeatsAndMoreOnceReportsAreStale(t *testing.T) {
	for figureBytes, seatsMin := range map[int]int{21: 1500, 0: 2000} {
		d := newInboxDesk(t)
		l, shelf := d.in.loop.(deskLoop).Loop.(*virtual.Loop), d.shelves(1, figureBytes)
		l.Post(func() {
			for range 1000 {
				d.add(0, protocol.Reports{Shelves: shelf})
			}
			l.Pause()
		})
		d.world.RunFor(time.Second)
		if seats := seatsPerShelf * len(d.taken); seats < seatsMin || seats > 2*seatsMin {
			t.Errorf("with %d bytes of figures, the first turn took %d seats", figureBytes, seats)
		}
		d.taken = nil
		l.Resume()
		d.world.RunFor(partPause / 2)
		if seats := seatsPerShelf * len(d.taken); seats < 4*seatsMin || seats > 8*seatsMin {
			t.Errorf("with %d bytes of figures, a late turn took %d seats", figureBytes, seats)
		}
	}
}

func TestReportsGiveWayToTheMembersThatAMoveWaitsFor(t *testing.T) {
	d := newInboxDesk(t)
	l, quarter := d.m.leader, d.shelves(reportBytesPerTurn/4/seatBytes/seatsPerShelf, 0)
	d.in.loop.Post(func() {
		l.tracker.oweMembers(l.roster.nodes[d.group.Record.Desired[1]], d.group.Record.Group)
		for range 8 {
			d.add(0, protocol.Reports{Shelves: quarter})
		}
		if len(d.taken) != 1 {
			t.Errorf("the turn took %d batches", len(d.taken))
		}
	})
	if d.world.RunFor(time.Second); len(d.taken) != 8 {
		t.Errorf("%d batches were taken in all", len(d.taken))
	}
}

func TestALongListIsSortedOnceAndSurvivesTheLossOfItsCursor(t *testing.T) {
	const queues = 2*meta.PartItems + 10
	d := newDesk(t)
	d.declare(queues)
	d.lead()
	in := d.m.leader.inspector
	for _, keepsCursor := range []bool{true, false} {
		q, listed, before := meta.QueueQuery{Part: true, Brief: true}, 0, in.listings.begun
		for listed < queues {
			pass, _ := in.listQueues(q, in.listings.begun)
			part := decodePart(t, pass)
			if part.Total != queues-listed || part.Queues[0].Name <= q.After.Name {
				t.Fatalf("after %d queues, a part begins with %s and says that %d are left", listed, part.Queues[0].Name, part.Total)
			}
			listed, q.After = listed+len(part.Queues), meta.Name{VHost: "/", Name: part.Queues[len(part.Queues)-1].Name}
			if keepsCursor {
				q.Cursor = part.Cursor
			}
		}
		if sorts := in.listings.begun - before; (sorts == 1) != keepsCursor {
			t.Errorf("the list was sorted %d times", sorts)
		}
	}
}

func TestReadersThatAskTogetherShareOneSort(t *testing.T) {
	const readers = 3 * listingsMax
	d := newDesk(t)
	d.declare(meta.PartItems + 10)
	d.lead()
	in, listed := d.m.leader.inspector, 0
	var next []meta.QueueQuery
	read := func(q meta.QueueQuery, begunBefore uint32) {
		pass, _ := in.listQueues(q, begunBefore)
		part := decodePart(t, pass)
		if listed += len(part.Queues); part.Next(q) != nil {
			next = append(next, *part.Next(q))
		}
	}
	for range readers {
		read(meta.QueueQuery{Part: true, Brief: true}, 0)
	}
	d.apply(meta.DeleteQueue{Group: d.m.state.Queues.Records()[1].Group})
	read(meta.QueueQuery{Part: true, Brief: true}, in.listings.begun) // It must see the deletion.
	for _, q := range next {
		read(q, in.listings.begun)
	}
	if in.listings.expire(in.loop.Now()); in.listings.begun != 2 || listed != (readers+1)*(meta.PartItems+10)-1 || len(in.listings.open) > 0 {
		t.Errorf("%d sorts have listed %d queues, and %d lists are still open", in.listings.begun, listed, len(in.listings.open))
	}
}

func TestANodesFirstBatchGoesAheadOfOtherNodesReportsButNotOfItsOwn(t *testing.T) {
	const flooding, starting = 0, 1
	d := newInboxDesk(t)
	flood := d.shelves(reportBytesPerTurn/seatBytes/seatsPerShelf, 0) // Only its seats make it fill a turn.
	d.in.loop.Post(func() {
		for seq := range uint64(3) {
			d.add(flooding, protocol.Reports{Seq: seq, Shelves: flood})
		}
		d.add(flooding, protocol.Reports{Seq: 3, First: true})
		d.add(starting, protocol.Reports{Seq: 9, First: true})
	})
	if d.world.RunFor(time.Second); !slices.Equal(d.taken, []uint64{0, 9, 1, 2, 3}) {
		t.Errorf("the batches were taken in the order %v", d.taken)
	}
}

func decodePart(t *testing.T, pass func() any) (part meta.QueueList) {
	if err := meta.Decode(pass().(encodedBody), &part); err != nil {
		t.Fatal(err)
	}
	return part
}

func TestReadersOfOneListShareItsParts(t *testing.T) {
	d := newDesk(t)
	d.declare(2*meta.PartItems + 10)
	d.lead()
	in, made := d.m.leader.inspector, map[*byte]bool{}
	var begun []func() any
	for range 5 {
		pass, _ := in.listQueues(meta.QueueQuery{Part: true}, 0)
		begun = append(begun, pass)
	}
	for _, pass := range begun {
		for q := (meta.QueueQuery{Part: true}); ; {
			made[&pass().(encodedBody)[0]] = true
			part := decodePart(t, pass)
			if len(part.Queues) == part.Total {
				break
			}
			q = *part.Next(q)
			pass, _ = in.listQueues(q, 0)
		}
	}
	if len(made) != 3 {
		t.Errorf("%d parts were made", len(made))
	}
}

func TestReportsYieldToWorkThatClientsWaitFor(t *testing.T) {
	const batchesPerTurn = 16
	for name, begin := range map[string]func(*inboxDesk){
		"lookups": func(d *inboxDesk) {
			for range 2 * lookupsPerTurn {
				d.m.leader.answerer.lookups.add(func() {})
			}
		},
		"a starting node": func(d *inboxDesk) { d.add(1, protocol.Reports{First: true}) },
	} {
		d := newInboxDesk(t)
		part := d.shelves(2, 0)
		d.in.loop.Post(func() {
			begin(d)
			d.taken = nil
			for range 2 * batchesPerTurn {
				d.add(0, protocol.Reports{Shelves: part})
			}
			if len(d.taken) > batchesPerTurn/yieldFactor {
				t.Errorf("beside %s, a turn took %d batches", name, len(d.taken))
			}
		})
		if d.world.RunFor(time.Second); len(d.taken) != 2*batchesPerTurn {
			t.Errorf("beside %s, %d batches were taken in the end", name, len(d.taken))
		}
	}
}
