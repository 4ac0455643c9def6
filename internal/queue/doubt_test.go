package queue

import "testing"

func TestADoubtOutlastsASnapshotAndABackup(t *testing.T) {
	for _, isFourth := range []bool{false, true} {
		from, to := newOrderedQueue(t, 1, Order{}), newOrderedQueue(t, 1, Order{})
		configure := Op{Kind: Configure, Revision: 2, Settings: &Settings{DeliveryLimit: LimitOf(1)}}
		if isFourth {
			configure.Format = fourthFormat
		}
		from.apply(1, configure)
		from.do(Command{Verb: Publish, Data: []byte("body"), N: 4})
		for i, o := range []Outcome{Crash, Requeue} {
			from.do(Command{Verb: Get, Consumer: 1})
			from.do(Command{Verb: Settle, Outcome: o, Data: AppendDelivery(nil, 0, uint64(i+1))})
		}
		letters, _ := from.exported(t, Leaving)
		to.restore(Leaving, letters)
		to.spill(DeadLine)
		letters, _ = to.exported(t, Leaving)
		if isKept := len(letters) == 1 && *letters[0].Died == WornOut; isKept != isFourth {
			t.Errorf("under version 4: %v, but the letters are %v", isFourth, letters)
		}
	}
}

func TestALetterFromAnOlderBackupIsKeptIfItDiedAtItsDeliveryLimit(t *testing.T) {
	from, to := newOrderedQueue(t, 1, Order{}), newOrderedQueue(t, 1, Order{})
	settings := &Settings{DeliveryLimit: LimitOf(0), DeadLetter: true}
	from.apply(1, Op{Kind: Configure, Format: fourthFormat, Revision: 2, Settings: settings})
	to.apply(1, Op{Kind: Configure, Format: fifthFormat, Revision: 2, Settings: settings})
	from.do(Command{Verb: Publish, Data: []byte("body"), N: 4})
	from.do(Command{Verb: Get, Consumer: 1})
	from.do(Command{Verb: Settle, Outcome: Requeue, Data: AppendDelivery(nil, 0, 1)})
	letters, _ := from.exported(t, Leaving)
	to.restore(Leaving, letters)
	if letters, _ = to.exported(t, Leaving); len(letters) != 1 || *letters[0].Died != WornOut {
		t.Errorf("the letters are %v", letters)
	}
}
