package queue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// pieces says where each message is, once every page has been loaded.
func (q *pagedQueue) pieces() (pieces []cold.Piece) {
	state, _, _ := q.Freeze().Encode()
	loaded, err := Restore(state)
	if err != nil {
		q.t.Fatal(err)
	}
	for id := range loaded.Store().Lines {
		for l := loaded.store.line(id); l.middle.Len() > 0; {
			loaded.store.load(&loaded.env, id, q.pages[l.middle.From], loaded.kill)
		}
	}
	var bytes int64
	for _, m := range loaded.messages() {
		pieces, bytes = append(pieces, m.Piece()), bytes+int64(m.Length)
	}
	if stats := loaded.Stats(); stats.Bytes != bytes || stats.Ready+stats.Unacked+stats.Dead != len(pieces) {
		q.t.Fatalf("%d messages have %d bytes, but the queue says %+v", len(pieces), bytes, stats)
	}
	return pieces
}

// The messages are anywhere: delivered, returned, dead, and in heads, middles and tails.
func TestAGiveUpDropsExactlyTheMessagesThatTouchItsHoles(t *testing.T) {
	for seed := range uint64(40) {
		rnd, q := rand.New(rand.NewPCG(seed, 0)), newPagedQueue(t)
		q.apply(0, ordering(seed)...)
		for index := uint64(2); index <= 300; index++ {
			q.apply(int64(index), randomOp(rnd, &q.Queue, index))
			lines := slices.Collect(q.Store().Lines)
			id := lines[rnd.IntN(len(lines))]
			q.apply(0, Op{Kind: Spill, Line: id, First: q.Store().Line(id).TailFrom + rnd.Uint64N(3)})
			if rnd.IntN(4) == 0 {
				q.load(id)
			}
			before := q.pieces()
			if len(before) == 0 || rnd.IntN(10) > 0 {
				continue
			}
			var loss Loss
			if victim := before[rnd.IntN(len(before))]; victim.Entry != 0 {
				loss.Entries = []uint64{victim.Entry}
			} else {
				loss.Bytes = cold.SetOf(victim.Extent)
			}
			// Without the dispatch that follows an op, which may expire or drop the next message.
			q.giveUp(q.Store().LossRevision(), &loss)
			q.giveUp(q.Store().LossRevision()-1, &Loss{Holes: Holes{Bytes: cold.Set{{To: cold.AddressMax}}}}) // It is too late.
			got, want := q.pieces(), slices.DeleteFunc(before, loss.Touch)
			byPlace := func(a, b cold.Piece) int { return slices.Compare([]uint64{a.Entry, a.From}, []uint64{b.Entry, b.From}) }
			if !slices.Equal(slices.SortedFunc(slices.Values(got), byPlace), slices.SortedFunc(slices.Values(want), byPlace)) {
				t.Fatalf("seed %d, entry %d: giving up %v left\n%v, and not\n%v", seed, index, loss, got, want)
			}
		}
	}
}

func TestAfterAGapEveryMessageIsTakenOnceAndNoneIsDropped(t *testing.T) {
	q := newPagedQueue(t)
	publish := Command{Verb: Publish, Data: []byte("message"), N: 7}
	q.apply(1, Op{Kind: Configure, Revision: 1, Settings: &Settings{MaxLength: Limit{N: 3, Set: true}, Overflow: RejectPublish}})
	q.command(publish, 2)
	q.command(Command{Verb: Get, Consumer: 1}, 1)

	q.sent += 5
	q.apply(0, Op{Kind: Gap, First: 7})
	q.command(Command{Verb: Settle, Data: AppendDelivery(nil, 0, 1)}, 1)
	q.command(Command{Verb: Purge}, 1)
	q.command(Command{Verb: Seal}, 1)
	q.command(publish, 3)
	q.sent -= 2
	q.command(publish, 3) // Two of these are sent again.
	if q.apply(0, Op{Kind: Rewind, First: 7}); !q.Store().InGap() {
		t.Fatal("an old Rewind has ended the gap")
	}
	q.apply(0, Op{Kind: Rewind, First: 8})

	messages := q.messages()
	if q.Store().InGap() || len(messages) != 6 || slices.ContainsFunc(messages, func(m Message) bool { return !m.Redelivered }) {
		t.Fatalf("the queue has %+v", messages)
	}
}

func TestADeadLetterThatAGapLetsInTwiceIsFlaggedBothTimes(t *testing.T) {
	q := newPagedQueue(t)
	forward := func(round, number uint64) {
		q.command(Command{Verb: Forward, Data: []byte("letter"), Stamp: &Stamp{Source: 9, Round: Round{1, round}, Number: number}}, 1)
	}
	q.apply(0, Op{Kind: Gap, First: 1}) // It had the first letter.
	forward(1, 2)
	q.apply(0, Op{Kind: Rewind, First: 2})
	forward(1, 1)
	forward(1, 2)
	forward(2, 1)

	var flags []bool
	for _, m := range q.messages() {
		flags = append(flags, m.Redelivered)
	}
	if !slices.Equal(flags, []bool{true, true, true, false}) {
		t.Fatalf("the flags are %v", flags)
	}
}
