package queue

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
)

// randomEnd returns one of the operations that may end a queue, or that matter only once it is closed.
func randomEnd(rnd *rand.Rand, q *Queue, op Op, active version.Number) Op {
	c := Command{Verb: Seal, IfEmpty: rnd.IntN(2) == 0, IfUnused: rnd.IntN(4) == 0}
	switch kind := rnd.IntN(12); {
	case kind == 0:
		return Op{Kind: Dismiss, Gateway: op.Gateway}
	case active < version.Fifth:
		return op
	case kind == 1:
		return Op{Kind: Close}
	case kind == 2:
		c = Command{Verb: Release, Consumer: rnd.Uint64N(4), Terms: Terms{Options: ClientFailed}}
	case kind > 4 && q.Session(op.Gateway) != nil:
		c = Command{Verb: KeepHeld, Data: AppendDelivery(nil, 0, q.Session(op.Gateway).lastDelivery-rnd.Uint64N(3))}
	}
	op.Kind, op.Commands, op.Format = Batch, c.Append(nil), c.Format()
	return op
}

// The cluster is finalized at some time, also while a queue waits for its letters. Each entry is applied to a restored copy too.
func TestAClosedQueueOnlyFinishesWhatHasBegun(t *testing.T) {
	everClosed := 0
	for seed := range uint64(400) {
		rnd, q, index := rand.New(rand.NewPCG(seed, 1)), new(Queue), uint64(0)
		active, raisedAt := version.Fourth, rnd.Uint64N(120)
		apply := func(op Op) {
			index++
			entry, was, published := EncodeEntry(int64(index), []Op{op}), q.State(), q.store.ready.published
			PutUnder(active, entry)
			if err := applyTwice(t, q, index, entry); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			owed := q.store.ready.len() + q.store.ready.held + q.store.out.len()
			if q.State() < was || was != Open && q.store.ready.published != published || q.State() == Closed && (q.sessions.consumers.count > 0 || owed == 0) {
				t.Fatalf("seed %d: after %+v a queue that was %v is %v, with %+v", seed, op, was, q.State(), q.Stats())
			}
		}
		settings := Settings{DeadLetter: seed%2 == 0, AutoDelete: seed%3 == 0, Expires: time.Duration(seed%5/4) * 5 * time.Millisecond}
		apply(Op{Kind: Configure, Revision: 1, Settings: &settings})
		for index < 200 && !q.Sealed() {
			if index >= raisedAt {
				active = version.Fifth
			}
			switch op := randomOp(rnd, q, index); {
			case op.Kind == Configure:
			case op.Kind == Batch && index > 40 && rnd.IntN(8) == 0:
				apply(randomEnd(rnd, q, op, active))
			default:
				apply(op)
			}
		}
		if q.State() != Closed {
			continue
		}
		everClosed++
		for _, s := range q.Sessions() {
			apply(Op{Kind: Fence, Gateway: s.Gateway, Epoch: s.Epoch})
		}
		for _, id := range []LineID{DeadLine, ResultLine} {
			if !q.Sealed() {
				apply(Op{Kind: Amend, Line: id, First: q.Store().Line(id).End, Revision: q.store.out.of(id).outbox.Version})
			}
		}
		if !q.Sealed() {
			t.Fatalf("seed %d: it is not sealed, with %+v", seed, q.Stats())
		}
	}
	if everClosed < 20 {
		t.Errorf("only %d histories end with a closed queue", everClosed)
	}
}
