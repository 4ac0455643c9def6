package queue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
)

func TestOnlyOneSingleActiveConsumerEverHoldsMessages(t *testing.T) {
	takeovers := 0
	for seed := range uint64(30) {
		rnd, q := rand.New(rand.NewPCG(seed, 1)), new(Queue)
		settings := &Settings{SingleActiveConsumer: true, ActiveYields: true, Order: Order{MaxPriority: uint8(seed % 2)}}
		for index := uint64(1); index <= 500; index++ {
			op := randomOp(rnd, q, index)
			if index == 1 || op.Kind == Configure {
				op = Op{Kind: Configure, Revision: index, Settings: settings}
			}
			active := q.sessions.consumers.first()
			if err := applyTwice(t, q, index, EncodeEntry(int64(index), []Op{op})); err != nil {
				t.Fatal(err)
			}
			line := slices.Collect(q.sessions.consumers.all)
			for i, c := range line {
				if i > 0 && c.unacked > 0 || i > 1 && c.priority > line[i-1].priority {
					t.Fatalf("seed %d, entry %d: consumer %d waits out of order, or holds messages: %+v", seed, index, i, *c)
				}
				if i > 0 && c == active {
					takeovers++
				}
			}
		}
	}
	if takeovers == 0 {
		t.Error("no consumer has yielded")
	}
}

func TestYieldingNeedsVersionThree(t *testing.T) {
	for want, s := range map[version.Number]*Settings{version.Second: {SingleActiveConsumer: true}, version.Third: {SingleActiveConsumer: true, ActiveYields: true}} {
		q, entry := new(Queue), EncodeEntry(0, []Op{{Kind: Configure, Settings: s}})
		if err := applyTwice(t, q, 1, entry); err != nil || q.settings != *s {
			t.Fatal(q.settings, err)
		}
		if snapshot, _, _ := q.Freeze().Encode(); VersionOf(entry) != want || VersionOf(snapshot) != want {
			t.Errorf("%+v has the formats %d and %d", s, entry[0], snapshot[0])
		}
	}
}
