package queue

import (
	"slices"
	"testing"
)

func TestResultsSurviveASpillABackupAndAGap(t *testing.T) {
	results := AppendResult(AppendResult(nil, []byte("to a: "), []byte("one"), 3), []byte("to b: "), []byte("two"), 3)
	commit := Transaction{Acks: AppendDelivery(nil, 0, 1), Results: results}.Command()
	q, restored, gapped := newOrderedQueue(t, 0, Order{}), newOrderedQueue(t, 0, Order{}), newOrderedQueue(t, 0, Order{})
	q.publish(1, Terms{})
	q.do(Command{Verb: Get, Consumer: 1})
	if r := q.command(commit, 2); r.Code != Stale || q.store.ready.held > 0 {
		t.Fatalf("the second commit of one delivery gives %+v", r)
	}
	if found := slices.Collect(Published(q.log[len(q.log)-1])); len(found) != 4 {
		t.Errorf("a salvage finds %q", found)
	}
	q.spill(ResultLine)
	stamp := Stamp{Source: 9}
	for e := range q.Export(Leaving, 0, q.read) {
		stamp.Number++
		restored.do(Command{Verb: Forward, Data: e.Payload, Terms: e.Terms(Priority{}), Stamp: &stamp})
	}
	gapped.apply(1, Op{Kind: Gap, First: 1})
	gapped.do(commit)
	for i, q := range []*orderedQueue{q, restored, gapped} {
		var got []string
		for m := range q.store.out.results.inMemory {
			got = append(got, m.Reason.String()+" "+string(q.read(m.Piece())))
		}
		if !slices.Equal(got, []string{"committed to a: one", "committed to b: two"}) || q.store.ready.len() > 0 {
			t.Errorf("queue %d has %q", i, got)
		}
	}
}
