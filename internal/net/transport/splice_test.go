package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"weak"

	"github.com/drover-mq/drover/internal/base/wire"
)

func TestSplicedFramesArriveWholeThroughAStall(t *testing.T) {
	small := func(_ *Options, l *limits) { l.undoneBytes = 256 << 10 }
	a, b := start(t), start(t, small)
	source := rand.NewChaCha8([32]byte{})
	random, data := rand.New(source), make([]byte, 2*uncopiedBytes)
	_, _ = source.Read(data)
	sizes := []int{0, 1, 600, writeNowBytes, recordBytesMax, recordBytesMax + 1, 70_000}
	var want [][]byte
	send := func(frames int) {
		for i := range frames {
			frame := numbered(len(want), random.IntN(100))
			var splices []wire.Splice
			for at := 0; at <= len(frame); at += random.IntN(80) {
				splices = append(splices, wire.Splice{At: at, Data: data[random.IntN(1000):][:sizes[random.IntN(len(sizes))]]})
			}
			if i%50 == 0 {
				splices = append(splices, wire.Splice{At: len(frame), Data: data})
			}
			want = append(want, wire.AppendSpliced(nil, frame, splices))
			a.SendSpliced(b.Addr(), Main, frame, splices)
			clear(frame)
			clear(splices)
		}
	}
	send(100)
	b.awaitFrames(t, len(want))
	b.with(func() { b.holding = true })
	send(300)
	awaitStall(t, a, b.Addr())
	send(100)
	b.resume()
	b.awaitFrames(t, len(want))
	for i := range want {
		if !bytes.Equal(b.frames[i], want[i]) {
			t.Fatalf("frame %d differs", i)
		}
	}
	a.await(t, "counters to agree", func() bool { return a.Stats().SentBytes == b.Stats().ReceivedBytes })
	a.wantUnbroken(t)
}

func awaitStall(t *testing.T, from *peer, addr string) {
	l := from.link(route{addr, Main})
	from.await(t, "the socket to fill", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.takenBatches > 0 && !l.flowing
	})
}

// wantLetGo sends frames that each borrow from a buffer of their own, and waits until the link keeps at most one alive.
func wantLetGo(t *testing.T, from *peer, addr string, frames int) {
	var buffers []weak.Pointer[[128 << 10]byte]
	for range frames {
		buffer := new([128 << 10]byte)
		buffers = append(buffers, weak.Make(buffer))
		from.SendSpliced(addr, Main, nil, []wire.Splice{{Data: buffer[:64<<10]}})
	}
	from.await(t, "the buffers to be let go", func() bool {
		runtime.GC()
		alive := 0
		for _, b := range buffers {
			if b.Value() != nil {
				alive++
			}
		}
		return alive <= 1
	})
	from.wantUnbroken(t)
}

func TestAStalledLinkKeepsNoBuffersAlive(t *testing.T) {
	a, b := start(t), start(t, func(_ *Options, l *limits) { l.undoneBytes = 1 })
	b.with(func() { b.holding = true })
	a.Send(b.Addr(), Main, nil)
	b.awaitFrames(t, 1)
	wantLetGo(t, a, b.Addr(), 400)
	awaitStall(t, a, b.Addr())
	wantLetGo(t, a, b.Addr(), 20)
	b.resume()
	b.awaitFrames(t, 421)
}

func TestALinkThatIsNotConnectedKeepsNoBuffersAlive(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	wantLetGo(t, start(t), silent.Addr().String(), 20)
}
