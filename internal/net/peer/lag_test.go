package peer_test

import (
	"testing"
	"time"
)

// holdFrames keeps every frame that is sent from now on in the network, until d has passed.
func (w world) holdFrames(d time.Duration) {
	until := w.Now() + d
	w.net.Delay = func(_, _ string) time.Duration { return max(until-w.Now(), 0) + 200*time.Microsecond }
}

// The frames of a standstill are read when it ends, and fresh ones come only a second later.
func TestOneStandstillIsNotTakenForLag(t *testing.T) {
	const flight = 20 * time.Millisecond
	pause := func(w world, n *node, length time.Duration) {
		n.loop.Pause()
		w.RunFor(length)
		n.loop.Resume()
	}
	for name, standstill := range map[string]func(w world, a, b *node, length time.Duration){
		"its own":       func(w world, a, _ *node, length time.Duration) { pause(w, a, length) },
		"the network's": func(w world, _, _ *node, length time.Duration) { w.holdFrames(length); w.RunFor(length) },
		"its peer's, whose socket is soon full": func(w world, _, b *node, length time.Duration) {
			w.net.Lose = func(_, _ string) bool { return true }
			pause(w, b, length)
			w.net.Lose = nil
		},
	} {
		for _, length := range []time.Duration{time.Second, 4 * time.Second, 14 * time.Second, 90 * time.Second} {
			w, a, b := pair()
			w.net.Delay = func(_, _ string) time.Duration { return flight }
			a.AnsweredSince(b.Self(), w.Now())
			w.RunFor(flight / 2)
			standstill(w, a, b, length)
			w.RunFor(100 * time.Microsecond)
			w.net.Lose = func(_, _ string) bool { return true }
			if w.RunFor(time.Second); a.RoundTrip(b.Self()) > 3*flight {
				t.Errorf("%s, for %v: a round trip is expected to take %v", name, length, a.RoundTrip(b.Self()))
			}
		}
	}
}

func TestSlownessThatLastsCountsUpToABound(t *testing.T) {
	for oneWay, want := range map[time.Duration]time.Duration{time.Second: 2 * time.Second, 6 * time.Second: 5 * time.Second} {
		w, a, b := pair()
		w.net.Delay = func(_, _ string) time.Duration { return oneWay }
		w.RunFor(40 * time.Second)
		if got := a.RoundTrip(b.Self()); got < want*9/10 || got > want {
			t.Errorf("at %v each way, a round trip is expected to take %v", oneWay, got)
		}
	}
}

// The link carries a third of what it is given, so each round trip takes three times as long as the last that ended before it began.
func TestALineThatKeepsGrowingCounts(t *testing.T) {
	w, a, _ := pair()
	began := w.Now()
	w.net.Delay = func(from, _ string) time.Duration {
		if from == "a" {
			return 2 * (w.Now() - began)
		}
		return time.Millisecond
	}
	if w.RunFor(6 * time.Second); a.Lag() < 2*time.Second {
		t.Errorf("round trips take 4 s, and the lag is %v", a.Lag())
	}
}

func TestANodeWithManyLongTurnsTellsASilentPeerFromOneThatAnswers(t *testing.T) {
	w, a, b := pair()
	stutter := func() {
		for range 30 {
			a.loop.Pause()
			w.RunFor(400 * time.Millisecond)
			a.loop.Resume()
			w.RunFor(600 * time.Millisecond)
		}
	}
	if stutter(); len(a.events) > 0 {
		t.Errorf("the peer answers, and the events are %v", a.events)
	}
	b.loop.Pause()
	if stutter(); a.Alive(b.Self()) {
		t.Error("the peer is alive after 30 s of silence")
	}
}
