package peer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
)

var largeBody = make([]byte, 18<<20)

// recordNames has n keep only the first three bytes of each message: a letter, its group, and a number.
func (n *node) recordNames() {
	n.Handle(peer.Raft, func(_ ident.Node, msg []byte) {
		if len(msg) != 3 && len(msg) != 3+len(largeBody) {
			panic(len(msg))
		}
		n.got = append(n.got, string(msg[:3]))
	})
}

func TestOnlyOtherGroupsOvertakeAVeryLargeMessage(t *testing.T) {
	t.Run("to another node", func(t *testing.T) {
		w, a, b := pair()
		wantOvertaking(t, w, a, b)
	})
	t.Run("to itself", func(t *testing.T) {
		w, a, _ := pair()
		wantOvertaking(t, w, a, a)
	})
}

func wantOvertaking(t *testing.T, w world, a, b *node) {
	b.recordNames()
	a.Send(b.Self(), peer.Raft, []byte("sA1"))
	a.SendWithBody(b.Self(), peer.Raft, largeBody, []byte("LA2"))
	a.SendUnhurried(b.Self(), peer.Raft, []byte("sA3"))
	a.SendWithBody(b.Self(), peer.Raft, largeBody, []byte("LB1"))
	a.SendWithBody(b.Self(), peer.Raft, largeBody, []byte("LA4"))
	a.Send(b.Self(), peer.Raft, []byte("sA5"))
	a.Send(b.Self(), peer.Raft, []byte("sC1"))
	w.RunFor(time.Second)
	if want := []string{"sA1", "sC1", "LA2", "sA3", "LB1", "LA4", "sA5"}; !slices.Equal(b.got, want) || len(a.events)+len(b.events) > 0 {
		t.Errorf("got %q, with events %v and %v", b.got, a.events, b.events)
	}
}

// The four frames are the parcel, the answer, the release and whatever follows.
func TestAVeryLargeMessageArrivesOnceOrBothEndsHearOfItsLoss(t *testing.T) {
	for lost := range 4 {
		w, a, b := pair()
		b.recordNames()
		frames := 0
		w.net.Lose = func(string, string) bool { frames++; return frames == lost+1 }
		a.SendWithBody(b.Self(), peer.Raft, largeBody, []byte("LA1"))
		a.Send(b.Self(), peer.Raft, []byte("sA2"))
		w.RunFor(15 * time.Second)
		reported := slices.Contains(a.events, peer.Reset) && slices.Contains(b.events, peer.Reset)
		if !slices.Equal(b.got, []string{"LA1", "sA2"}) && (len(b.got) > 0 || !reported) {
			t.Errorf("with frame %d lost: got %q, with events %v and %v", lost, b.got, a.events, b.events)
		}
	}
}

func TestAParcelThatTheReceiverNoLongerHasIsAGap(t *testing.T) {
	w, a, b := pair()
	b.recordNames()
	a.SendWithBody(b.Self(), peer.Raft, largeBody, []byte("LA1"))
	a.loop.Pause()
	w.RunFor(15 * time.Second) // The answer waits for it, and is handled before its timer.
	a.loop.Resume()
	w.RunFor(2 * time.Second)
	if len(b.got) > 0 || !slices.Contains(a.events, peer.Reset) || !slices.Contains(b.events, peer.Reset) {
		t.Errorf("got %q, with events %v and %v", b.got, a.events, b.events)
	}
}
