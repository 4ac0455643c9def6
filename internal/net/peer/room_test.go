package peer_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
)

func TestAPeerSaysHowLargeAWriteItCanTake(t *testing.T) {
	w, a, _ := pair()
	b, _ := w.net.Mesh(w.NewLoop(), memnet.NewStore(), 1, peer.Options{Addr: "c", Room: func(int) room.Offer { return room.Offer{WindowBytes: 1, LargestBytes: 1 << 20} }})
	a.Learn(b.Self(), "c")
	a.Watch(b.Self())
	w.RunFor(time.Second)
	if o := a.Windows.Room(b.Self()); !o.Admits(room.Request{Bytes: 1 << 20}) || o.Admits(room.Request{Bytes: 1<<20 + 1}) {
		t.Fatal("exactly 1 MiB should fit")
	}
}

func TestAPeersRoomIsAWindowThatRoundTripsReopen(t *testing.T) {
	w, a, _ := pair()
	offer := room.Offer{WindowBytes: 1 << 20, LargestBytes: 1 << 30}
	b, _ := w.net.Mesh(w.NewLoop(), memnet.NewStore(), 1, peer.Options{Addr: "c", Room: func(int) room.Offer { return offer }})
	a.Learn(b.Self(), "c")
	a.Watch(b.Self())
	hasRoom := func() bool { return a.Windows.Room(b.Self()).Admits(room.Request{}) }
	w.RunFor(time.Second)

	a.Windows.Charge(b.Self(), 1<<19)
	if !hasRoom() {
		t.Fatal("half of its share closed the window")
	}
	a.Windows.Charge(b.Self(), 1<<19)
	if hasRoom() || a.Windows.Full(b.Self()) {
		t.Fatal("the whole of its share should close the window, and no more than that")
	}
	if !w.RunUntil(2*time.Second, hasRoom) {
		t.Fatal("the window stayed shut")
	}

	offer.Level, offer.WindowBytes = room.Reserved, 0
	w.RunFor(time.Second)
	if hasRoom() || a.Windows.Full(b.Self()) || a.Windows.Room(b.Self()).Level != room.Reserved {
		t.Fatal("a reservation should close the window, and raise no alarm")
	}

	offer.Level = room.Full
	w.RunFor(time.Second)
	if hasRoom() || !a.Windows.Full(b.Self()) || !b.Windows.Full(b.Self()) {
		t.Fatal("a full disk went unnoticed")
	}
}
