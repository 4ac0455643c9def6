package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

// Of three messages, one is acknowledged, one is rejected, and one is requeued and then acknowledged.
func TestAcksAndRedeliveriesAreCountedOnlyInEntriesOfTheThirdVersion(t *testing.T) {
	settle := func(o Outcome, number uint64) Command {
		return Command{Verb: Settle, Outcome: o, Data: AppendDelivery(nil, 0, number)}
	}
	publish := Command{Verb: Publish, Data: make([]byte, 16), N: 16}
	commands := []Command{publish, publish, publish, {Verb: Consume, Consumer: 1}, settle(Ack, 1), settle(Ack, 1), settle(Reject, 2), settle(Requeue, 3), settle(Ack, 4)}
	for active, want := range map[version.Number]ExtraStats{version.Second: {}, version.Third: {Acks: 2, Redeliveries: 1}} {
		q := new(Queue)
		for i, c := range commands {
			entry := EncodeEntry(1, []Op{{Kind: Batch, Gateway: 1, First: uint64(i + 1), Commands: c.Append(nil)}})
			if active == version.Third {
				PutUnder(active, entry)
			}
			if err := applyTwice(t, q, uint64(i+1), entry); err != nil {
				t.Fatal(err)
			}
		}
		if snapshot, _, _ := q.Freeze().Encode(); q.Stats().Delivered != 4 || q.Stats().Extra != want || VersionOf(snapshot) != active {
			t.Errorf("under version %d the figures are %+v, and the snapshot has format %d", active, q.Stats(), snapshot[0])
		}
	}
}
