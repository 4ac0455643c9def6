package queue

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// shuntedQueue has had some letters, which are now all in each of two sidings.
func shuntedQueue(t *testing.T, letters int) *pagedQueue {
	q := newPagedQueue(t)
	q.apply(0, Op{Kind: Configure, Revision: 1, Settings: &Settings{MaxLength: LimitOf(0), DeadLetter: true}})
	q.command(Command{Verb: Publish, Data: []byte("letter"), N: 6}, letters)
	q.spill(DeadLine)
	for q.dead.len() > 0 {
		var shunted []Shunted
		for position := range q.Letters(DeadLine) {
			shunted = append(shunted, Shunted{position, 7})
		}
		q.apply(0, Op{Kind: Bury, Line: DeadLine, Revision: q.Outbox(DeadLine).Version, First: shunted[len(shunted)-1].Position + 1, Shunts: []Shunt{
			{Line: SidingLine(0), Siding: Siding{"a", []string{"b"}}, Letters: shunted},
			{Line: SidingLine(1), Siding: Siding{Target: "b"}, Letters: shunted},
		}})
		q.load(DeadLine)
	}
	return q
}

// passOnAll buries a siding's letters, and returns how many there were.
func (q *pagedQueue) passOnAll(id LineID) (count int) {
	for q.line(id).len() > 0 {
		var end uint64
		for position, m := range q.Letters(id) {
			if end, count = position+1, count+1; string(q.read(m.Piece())) != "letter" || m.Mark() != 7 {
				q.t.Fatalf("letter %d is %+v", position, m)
			}
		}
		q.apply(0, Op{Kind: Bury, Line: id, Revision: q.Outbox(id).Version, First: end})
		q.load(id)
	}
	return count
}

func TestADeepSidingTakesLittleMemoryAndOutlastsAPurge(t *testing.T) {
	const letters = 10_000
	q := shuntedQueue(t, letters)
	q.spill(SidingLine(0))
	q.spill(SidingLine(1))
	q.command(Command{Verb: Purge}, 1)
	if bytes, held := q.FurtherMemoryBytes(), len(q.pieces()); bytes > 200<<10 || held != 2*letters {
		t.Errorf("%d letters take %d bytes", held, bytes)
	}
	if a, b := q.passOnAll(SidingLine(0)), q.passOnAll(SidingLine(1)); a != letters || b != letters || q.Stats().Bytes != 0 {
		t.Errorf("the sidings gave %d and %d letters, and left %+v", a, b, q.Stats())
	}
}

func TestAQueueDoesNotEndWhileLettersWaitInASiding(t *testing.T) {
	q := shuntedQueue(t, 3)
	if r := q.command(Command{Verb: Claim}, 1); r.Buried != 0 || r.Messages != 3 {
		t.Errorf("a claim gives %+v", r)
	}
	for _, seal := range []Command{{Verb: Seal, IfEmpty: true}, {Verb: Seal, KeepsLetters: true}} {
		if r := q.command(seal, 1); r.Code != NotEmpty {
			t.Errorf("%+v gives %+v", seal, r)
		}
	}
	if q.passOnAll(SidingLine(0)); q.Sealed() {
		t.Error("the queue has ended with letters in its second siding")
	}
	if q.passOnAll(SidingLine(1)); !q.Sealed() {
		t.Error("the queue has outlived its letters")
	}
}

func TestAGiveUpDropsALetterFromEverySiding(t *testing.T) {
	q := shuntedQueue(t, 3)
	before := q.pieces()
	loss := &Loss{Holes: Holes{Bytes: cold.SetOf(before[1].Extent)}}
	q.apply(0, Op{Kind: GiveUp, Loss: loss})
	if got, want := q.pieces(), slices.DeleteFunc(before, loss.Touch); len(got) != 4 || !slices.Equal(got, want) {
		t.Errorf("%v are left, and not %v", got, want)
	}
}
