package peer_test

import (
	"testing"
	"time"
)

func TestACallFollowsTheRoundTripThatItAwaits(t *testing.T) {
	w, a, b := pair()
	calls, asked := 0, w.Now()
	await := func() {
		a.loop.Post(func() {
			a.WhenAnswered(b.Self(), func() {
				if calls++; !a.HeardSince(b.Self(), asked) {
					t.Error("the call came before the answer")
				}
			})
		})
	}
	await()
	if w.RunFor(20 * time.Millisecond); calls != 1 {
		t.Fatalf("there were %d calls within 20 ms", calls)
	}
	b.kill()
	await()
	w.RunFor(5 * time.Second)
	w.start("b", b.store, 1)
	if w.RunFor(10 * time.Second); calls != 1 || !a.Alive(b.Self()) {
		t.Errorf("after the peer went down and came back there were %d calls, and it is alive: %v", calls, a.Alive(b.Self()))
	}
}
