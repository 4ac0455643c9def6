package peer_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/net/transport"
)

// scales is a network that only weighs the buffer of the last frame.
type scales struct{ bufferBytes int }

func (s *scales) Send(_ string, _ transport.Lane, frame []byte, _ []wire.Splice) {
	s.bufferBytes = cap(frame)
}
func (s *scales) Drop(string) {}

func TestABufferThatALargeFrameStretchedIsLetGo(t *testing.T) {
	const largeBytes = 1 << 20
	w, store, net := virtual.NewWorld(1), memnet.NewStore(), &scales{}
	l := w.NewLoop()
	options, _ := memnet.New(w).Begin(l, store, peer.Options{Addr: "a"})
	m := peer.New(l, net, store, options)
	send := func(bytes int) {
		l.Post(func() { m.SendAddr("b", peer.Raft, make([]byte, bytes)) })
		w.RunFor(100 * time.Millisecond)
	}
	send(largeBytes)
	if send(1); net.bufferBytes < largeBytes {
		t.Error("the buffer was not used again")
	}
	for range 20 {
		send(1)
	}
	if net.bufferBytes >= largeBytes {
		t.Error("small frames kept it for two seconds")
	}
}
