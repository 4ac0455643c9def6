package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
)

func TestSplicedMessagesArriveWholeAndInOrder(t *testing.T) {
	for _, size := range []int{0, 10, wire.SpliceBytesMin, 200 << 10, peer.LargeBytes, len(largeBody)} {
		w, a, b := pair()
		x, y := strings.Repeat("x", 700), strings.Repeat("y", size)
		for _, to := range []*node{a, b} {
			var got []string
			to.Handle(peer.Raft, func(_ ident.Node, msg []byte) { got = append(got, string(msg)) })
			a.Send(to.Self(), peer.Raft, []byte("sA1"))
			a.SendSpliced(to.Self(), peer.Raft, []byte("sA"), []byte("123"), []wire.Splice{{At: 1, Data: []byte(x)}, {At: 3, Data: []byte(y)}})
			a.SendSpliced(to.Self(), peer.Raft, nil, []byte("sA45"), []wire.Splice{{At: 3, Data: []byte(x)}})
			a.SendUnhurried(to.Self(), peer.Raft, []byte("sA6"))
			a.SendWithBodies(to.Self(), peer.Raft, []byte("sA7"), [][]byte{[]byte(x), []byte(y)})
			w.RunFor(time.Second)
			if want := []string{"sA1", "sA1" + x + "23" + y, "sA4" + x + "5", "sA6", "sA7" + x + y}; !slices.Equal(got, want) {
				t.Errorf("with a body of %d bytes, %d messages arrived, and they differ from those sent", size, len(got))
			}
		}
	}
}

func TestSplicedMessagesCrossARelay(t *testing.T) {
	w, nodes := group(3, 3)
	a, b := nodes[0], nodes[1]
	w.cut("0>1", "1>0")
	w.RunFor(3 * time.Second)
	for _, size := range []int{wire.SpliceBytesMin, peer.LargeBytes} {
		var got string
		b.Handle(peer.Raft, func(_ ident.Node, msg []byte) { got = string(msg) })
		x := strings.Repeat("x", size)
		a.SendSpliced(b.Self(), peer.Raft, []byte("sA"), []byte("12"), []wire.Splice{{At: 1, Data: []byte(x)}})
		if w.RunFor(time.Second); got != "sA1"+x+"2" {
			t.Errorf("with a body of %d bytes, %d arrived, and differ from those sent", size, len(got))
		}
	}
}
