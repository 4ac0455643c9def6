package peer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/net/peer"
)

// framesFor counts the frames that carry a thousand messages, sent a millisecond apart and each answered.
func framesFor(w world, a, b *node) (frames int) {
	w.net.Lose = func(from, _ string) bool {
		if from == a.Addr() {
			frames++
		}
		return false
	}
	for range 1000 {
		a.Send(b.Self(), peer.Raft, []byte("question"))
		b.Send(a.Self(), peer.Raft, []byte("answer"))
		w.RunFor(time.Millisecond)
	}
	return frames
}

func TestFramesAreKeptApartWhileTheyWaitInLine(t *testing.T) {
	w, a, b := pair()
	quick := w.net.Delay
	w.net.Delay = func(_, _ string) time.Duration { return 5 * time.Millisecond }
	if frames := framesFor(w, a, b); frames > 200 {
		t.Errorf("%d frames on a slow link", frames)
	}
	w.net.Delay = quick
	framesFor(w, a, b)
	if frames := framesFor(w, a, b); frames < 1000 {
		t.Errorf("%d frames once the line has gone", frames)
	}
	if w.RunFor(time.Second); len(b.got) != 3000 {
		t.Errorf("%d of 3000 arrived", len(b.got))
	}
}

func TestDistanceIsNotTakenForALine(t *testing.T) {
	w, a, b := pair()
	w.net.Delay = func(_, _ string) time.Duration { return 150 * time.Millisecond }
	w.RunFor(70 * time.Second)
	if frames := framesFor(w, a, b); frames < 1000 || a.Lag() > time.Millisecond {
		t.Errorf("%d frames, and a lag of %v", frames, a.Lag())
	}
}

func TestAnUnhurriedMessageKeepsItsPlaceAndLeavesWithinATick(t *testing.T) {
	w, a, b := pair()
	a.SendUnhurried(b.Self(), peer.Raft, []byte("1"))
	a.Send(b.Self(), peer.Raft, []byte("2"))
	w.RunFor(time.Millisecond)
	a.SendUnhurried(b.Self(), peer.Raft, []byte("3"))
	if w.RunFor(51 * time.Millisecond); !slices.Equal(b.got, []string{"1", "2", "3"}) {
		t.Errorf("got %q", b.got)
	}
}

func TestABusyLoopIsNotTakenForALine(t *testing.T) {
	w, a, b := pair()
	a.loop.FeignedLag = 3 * time.Millisecond
	w.net.Delay = func(_, _ string) time.Duration { return 2 * time.Millisecond } // It stands for the waits in both loops.
	if frames := framesFor(w, a, b); frames < 1000 {
		t.Errorf("%d frames", frames)
	}
}
