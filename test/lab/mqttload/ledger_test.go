package mqttload

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/test/lab/history"
)

func TestTheLedgerFindsEachBrokenPromise(t *testing.T) {
	l := ledger{unseen: map[int]int{}}
	var bodies [][]byte
	for i := range 5 {
		number, body := l.add(command{device: 7}, 8)
		if bodies = append(bodies, body); i < 4 { // The last has no PUBACK, and may be missing.
			l.noteAck(number)
		}
	}
	l.noteDelivery(7, bodies[0], false)
	l.noteDelivery(7, bodies[0], true)
	l.noteDelivery(7, bodies[0], false)
	l.noteDelivery(8, bodies[1], false)
	l.noteDelivery(7, bodies[2], false)
	l.noteDelivery(7, bodies[1], false)
	var got []history.Rule
	for _, v := range l.judge() {
		got = append(got, v.Rule)
	}
	if want := []history.Rule{history.UnflaggedRepeat, history.Phantom, history.Reordered, history.Lost}; !slices.Equal(got, want) || !slices.Equal(l.owed(), []int{7}) {
		t.Errorf("it found %v, want %v", got, want)
	}
}
