package sweep

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/net/peer"
)

type item struct {
	slot   Slot
	visits int
	news   News
}

func crowd(count int) (*virtual.World, *Set[item], []item) {
	w, items := virtual.NewWorld(1), make([]item, count)
	s := NewSet(w.NewLoop(), func(it *item) *Slot { return &it.slot })
	for i := range items {
		s.Add(&items[i])
	}
	return w, s, items
}

func TestASweepMissesNothingThatStaysAndTakesManyTurns(t *testing.T) {
	w, s, items := crowd(10_000)
	visits, isDone := 0, false
	s.Sweep(func(it *item) Cost {
		it.visits, visits = it.visits+1, visits+1
		if victim := w.Rand().IntN(2 * len(items)); victim < len(items) {
			s.Remove(&items[victim])
		}
		return Served
	}, func() { isDone = true })
	if visits != int(turnCost/Served) {
		t.Errorf("the first turn made %d visits", visits)
	}
	w.RunUntil(time.Second, func() bool { return isDone })
	for i, it := range items {
		if it.slot != 0 && it.visits == 0 {
			t.Fatalf("item %d was missed", i)
		}
	}
}

func TestEventsDuringASweepShareTheNext(t *testing.T) {
	w, s, items := crowd(1000)
	h := herald[item]{set: s, visit: func(it *item, news News) Cost {
		it.visits, it.news = it.visits+1, news
		return Served
	}}
	for range 100 {
		h.note(1, peer.Down)
		h.note(1, peer.Up)
		h.note(2, peer.Down)
		h.note(2, peer.Reset)
	}
	w.RunFor(time.Second)
	if it := items[0]; it.visits != 2 || it.news[1] != (Change{MayHaveLost: true}) || it.news[2] != (Change{WentDown: true, MayHaveLost: true}) {
		t.Errorf("an item had %d visits, and last heard %+v", it.visits, it.news)
	}
}
