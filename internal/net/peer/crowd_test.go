package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

func TestACrowdCostsAFixedAmountAndItsDeadAreStillFound(t *testing.T) {
	for _, size := range []int{100, 600} {
		w, a, _ := pair()
		var crowd []*node
		for i := range size {
			n := w.start(fmt.Sprint("c", i), memnet.NewStore(), 1)
			a.Learn(n.Self(), n.Addr())
			a.WatchLoosely(n.Self())
			crowd = append(crowd, n)
		}
		w.RunFor(5 * time.Second)
		sent := 0
		w.net.Lose = func(from, _ string) bool {
			if from == "a" {
				sent++
			}
			return false
		}
		if w.RunFor(30 * time.Second); sent > 30*120 || slices.Contains(a.events, peer.Down) {
			t.Errorf("%d peers: %d frames a second; a false death: %v", size, sent/30, slices.Contains(a.events, peer.Down))
		}

		doubted, unnoticed := crowd[0], crowd[1]
		doubted.loop.Pause()
		unnoticed.loop.Pause()
		a.Doubt(doubted.Self())
		if w.RunFor(1600 * time.Millisecond); a.Alive(doubted.Self()) {
			t.Errorf("%d peers: a doubt did not hasten the verdict", size)
		}
		if w.RunFor(time.Duration(size) * 10 * time.Millisecond); a.Alive(unnoticed.Self()) {
			t.Errorf("%d peers: a silent one is still alive", size)
		}
		unnoticed.loop.Resume()
		if w.RunFor(time.Second); !a.Alive(unnoticed.Self()) {
			t.Errorf("%d peers: it did not come back", size)
		}
	}
}

func TestACrowdThatSeemsDeadCostsNoMore(t *testing.T) {
	w, a, _ := pair()
	var last *node
	for i := range 500 {
		last = w.start(fmt.Sprint("c", i), memnet.NewStore(), 1)
		a.Learn(last.Self(), last.Addr())
		a.WatchLoosely(last.Self())
	}
	w.RunFor(5 * time.Second)
	sent := 0
	w.net.Lose = func(from, _ string) bool {
		if from == "a" {
			sent++
		}
		return true
	}
	w.RunFor(10 * time.Second)
	sent = 0
	if w.RunFor(30 * time.Second); sent > 30*120 || a.Alive(last.Self()) {
		t.Errorf("%d frames a second; alive: %v", sent/30, a.Alive(last.Self()))
	}
	w.net.Lose = nil
	if w.RunFor(6 * time.Second); !a.Alive(last.Self()) {
		t.Error("it did not come back")
	}
}
