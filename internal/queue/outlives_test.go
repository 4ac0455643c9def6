package queue

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

func TestAMessageOutlivesALoweredTTLAlsoBesideADeadLetterExchange(t *testing.T) {
	q := newWorkQueue(t, Settings{DeadLetter: true, MessageTTLMillis: LimitOf(60_000)}, WorkRules{})
	q.publish("")
	for ttl, want := range map[int64]bool{60_000: false, 3000: true} {
		q.reconfigure(Settings{DeadLetter: true, MessageTTLMillis: LimitOf(ttl)}, WorkRules{})
		for m := range q.Messages(q.read, nil) {
			if q.Outlives(&m) != want {
				t.Errorf("under a TTL of %d ms, its mark is not %t", ttl, want)
			}
		}
	}
}

func TestWhatIsLeftOfAMovedMessagesTTLOnlyLengthensItsQueues(t *testing.T) {
	for _, c := range []struct {
		queue, left Limit
		expiration  string
		wantSeconds uint32
	}{
		{queue: LimitOf(5000), wantSeconds: 0},
		{queue: LimitOf(5000), left: LimitOf(19_000), wantSeconds: 19},
		{queue: LimitOf(5000), left: LimitOf(19_000), expiration: "60000", wantSeconds: 19},
		{queue: LimitOf(30_000), left: LimitOf(19_000), wantSeconds: 30},
		{queue: LimitOf(30_000), left: LimitOf(19_000), expiration: "20000", wantSeconds: 20},
		{left: LimitOf(19_000), wantSeconds: 0},
		{left: LimitOf(19_000), expiration: "60000", wantSeconds: 60},
	} {
		q := newWorkQueue(t, Settings{MessageTTLMillis: c.queue}, WorkRules{})
		q.active = version.Fourth
		header := (&amqp.Properties{Expiration: c.expiration}).Encode()
		q.do(Command{Verb: Publish, Data: amqp.NewMessage("", "", header, []byte("body")), N: 4, Terms: Terms{TTLMillis: c.left, Options: OutlivesTTL}})
		var got []uint32
		for m := range q.Messages(q.read, nil) {
			got = append(got, q.TTLSecondsLeft(&m))
		}
		if len(got) != 1 || got[0] != c.wantSeconds {
			t.Errorf("%+v: the seconds are %v, where zero is for ever", c, got)
		}
	}
}
