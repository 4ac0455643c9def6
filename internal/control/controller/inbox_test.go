package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

func TestAFloodOfReportsIsTakenInOrderOverSeveralTurns(t *testing.T) {
	world, taken := virtual.NewWorld(1), uint64(0)
	in := &inbox{term: &term{loop: world.NewLoop()}, take: func(_ *node, batch *protocol.Reports, _ time.Duration) int {
		if batch.Seq != taken {
			t.Fatalf("batch %d was taken as number %d", batch.Seq, taken)
		}
		taken++
		return 0
	}}
	in.loop.Post(func() {
		for seq := range uint64(100) {
			in.add(nil, &protocol.Reports{Seq: seq, Groups: make([]byte, reportBytesPerTurn/4)})
		}
		if taken != 4 {
			t.Errorf("the first turn took %d batches", taken)
		}
	})
	if world.RunFor(time.Second); taken != 100 || !in.isEmpty() || in.waitingBytes != 0 {
		t.Errorf("%d batches were taken, and %d bytes wait", taken, in.waitingBytes)
	}
}

// A leader's report of a seat has some 25 bytes. A drain of 500,000 copies brings several for each, and a busy loop has 300 turns a second.
func TestATurnTakesThousandsOfSeatsAndMoreOnceReportsAreStale(t *testing.T) {
	const seatsPerShelf = 100
	world, seats := virtual.NewWorld(1), 0
	l := world.NewLoop()
	in := &inbox{term: &term{loop: l}, take: func(*node, *protocol.Reports, time.Duration) int {
		seats += seatsPerShelf
		return seatsPerShelf
	}}
	l.Post(func() {
		for range 1000 {
			in.add(nil, &protocol.Reports{Shelves: make([]byte, 25*seatsPerShelf)})
		}
		l.Pause()
	})
	if world.RunFor(time.Second); seats < 1500 || seats > 3000 {
		t.Errorf("the first turn took %d seats", seats)
	}
	seats = 0
	l.Resume()
	if world.RunFor(partPause / 2); seats < 6000 || seats > 12_000 {
		t.Errorf("a late turn took %d seats", seats)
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
	world, flooding, starting := virtual.NewWorld(1), new(node), new(node)
	var taken []uint64
	in := &inbox{term: &term{loop: world.NewLoop()}, take: func(_ *node, batch *protocol.Reports, _ time.Duration) int {
		taken = append(taken, batch.Seq)
		return len(batch.Shelves)
	}}
	in.loop.Post(func() {
		for seq := range uint64(3) {
			in.add(flooding, &protocol.Reports{Seq: seq, Shelves: make([]byte, reportBytesPerTurn/seatBytes)})
		}
		in.add(flooding, &protocol.Reports{Seq: 3, First: true})
		in.add(starting, &protocol.Reports{Seq: 9, First: true})
	})
	if world.RunFor(time.Second); !slices.Equal(taken, []uint64{0, 9, 1, 2, 3}) {
		t.Errorf("the batches were taken in the order %v", taken)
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
