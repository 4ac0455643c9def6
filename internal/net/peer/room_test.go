package peer_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

func TestAPeerSaysHowLargeAWriteItCanTake(t *testing.T) {
	w, a, _ := pair()
	b, _ := w.net.Mesh(w.NewLoop(), memnet.NewStore(), 1, peer.Options{Addr: "c", Largest: func() int64 { return 1 << 20 }})
	a.Learn(b.Self(), "c")
	a.Watch(b.Self())
	w.RunFor(time.Second)
	if !a.Fits(b.Self(), 1<<20) || a.Fits(b.Self(), 1<<20+1) {
		t.Fatal("exactly 1 MiB should fit")
	}
}

func TestAPeersRoomIsAWindowThatRoundTripsReopen(t *testing.T) {
	w, a, _ := pair()
	room := int64(2 << 20)
	b, _ := w.net.Mesh(w.NewLoop(), memnet.NewStore(), 1, peer.Options{Addr: "c", Room: func() int64 { return room }})
	a.Learn(b.Self(), "c")
	a.Watch(b.Self())
	hasRoom := func() bool { return a.HasRoom(b.Self(), 0) }
	w.RunFor(time.Second)

	a.Charge(b.Self(), 1<<19)
	if !hasRoom() {
		t.Fatal("half of its share closed the window")
	}
	a.Charge(b.Self(), 1<<19)
	if hasRoom() || a.Full(b.Self()) {
		t.Fatal("the whole of its share should close the window, and no more than that")
	}
	if !w.RunUntil(2*time.Second, hasRoom) {
		t.Fatal("the window stayed shut")
	}

	room = 0
	w.RunFor(time.Second)
	if hasRoom() || !a.Full(b.Self()) || !b.Full(b.Self()) {
		t.Fatal("a full disk went unnoticed")
	}
}
