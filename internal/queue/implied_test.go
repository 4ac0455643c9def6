package queue

import "testing"

func TestASnapshotSaysWhetherImpliedPrioritiesCount(t *testing.T) {
	q := newFourthQueue(t, Settings{}, WorkRules{})
	for _, want := range []bool{false, true} {
		state, _, _ := q.Freeze().Encode()
		restored, err := Restore(state)
		if err != nil {
			t.Fatal(err)
		}
		if restored.store.ready.ranksImplied != want {
			t.Errorf("with %d messages, ranksImplied is %v", q.store.ready.len(), restored.store.ready.ranksImplied)
		}
		q.publish("")
	}
}
