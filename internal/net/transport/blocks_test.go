package transport

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/base/wire"
)

func sendBlocks(from *Transport, addr string, fill byte, size int) {
	body := wire.Borrow(size)
	for i := range body {
		body[i] = fill
	}
	from.SendSpliced(addr, Blocks, []byte{fill}, []wire.Splice{{At: 1, Data: body}})
}

// Both ends use their buffers again at once, so one that was returned too soon would show another frame's bytes.
func TestBlocksArriveWholeAtANodeOrOneOfItsCells(t *testing.T) {
	from, first, cell := start(t), start(t), new(peer)
	var err error
	if cell.Transport, err = first.Share(2, Options{Handler: cell}); err != nil {
		t.Fatal(err)
	}
	defer cell.Close()
	const frames = 200
	sizeOf := func(i int) int { return 1 + i*i*13 }
	for addr, to := range map[string]*peer{first.Addr(): first, fmt.Sprint(first.Addr(), "/2"): cell} {
		for i := range frames {
			sendBlocks(from.Transport, addr, byte(i), sizeOf(i))
		}
		to.awaitFrames(t, frames)
		seen := map[byte]bool{}
		for _, frame := range to.frames {
			if seen[frame[0]] = true; !bytes.Equal(frame, bytes.Repeat(frame[:1], 1+sizeOf(int(frame[0])))) {
				t.Fatalf("frame %d has changed on its way to %s", frame[0], addr)
			}
		}
		if len(seen) != frames {
			t.Errorf("%s got %d distinct frames", addr, len(seen))
		}
	}
	from.wantUnbroken(t)
}

func TestBlocksThatWaitHoldUpNoOtherLane(t *testing.T) {
	from, to := start(t), start(t, func(_ *Options, l *limits) { l.undoneBytes = 1 << 20 })
	to.with(func() { to.holding = true })
	const frames = 60
	for range frames {
		sendBlocks(from.Transport, to.Addr(), 0, 512<<10)
	}
	from.Send(to.Addr(), Bulk, []byte{1})
	to.await(t, "the other lane's frame", func() bool { return len(to.frames) > 0 && bytes.Contains(bytes.Join(to.frames, nil), []byte{1}) })
	to.with(func() {
		if len(to.frames) > 5 {
			t.Errorf("%d frames were read, though none was done", len(to.frames))
		}
	})
	to.resume()
	to.awaitFrames(t, frames+1)
}

// BenchmarkBlocks times frames of 512 KiB, eight at a time. With -cpu 1 that is the CPU cost of both ends.
func BenchmarkBlocks(b *testing.B) {
	const burst, size = 8, 512 << 10
	sink := &counter{every: burst, arrived: make(chan struct{}, 1)}
	from, to := start(b), start(b, func(o *Options, _ *limits) { o.Handler = sink })
	b.SetBytes(burst * size)
	b.ReportAllocs()
	for b.Loop() {
		for range burst {
			from.SendSpliced(to.Addr(), Blocks, []byte{0}, []wire.Splice{{At: 1, Data: wire.Borrow(size)}})
		}
		<-sink.arrived
	}
}
