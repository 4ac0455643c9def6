package transport

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/drover-mq/drover/internal/base/wire"
)

// counter signals when it has received a given number of frames.
type counter struct {
	mu         sync.Mutex // for blocks, which come on two connections
	got, every int
	arrived    chan struct{}
}

func (c *counter) ReceivePooled(frame, buffer []byte, done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer wire.Return(buffer)
	c.Receive([][]byte{frame}, done)
}

func (c *counter) Broken(string, bool) {}

func (c *counter) Receive(frames [][]byte, done func()) {
	done()
	if c.got += len(frames); c.got == c.every {
		c.got = 0
		c.arrived <- struct{}{}
	}
}

// BenchmarkSend times a burst of frames from Send to Receive. With -cpu 1 that
// is the CPU cost of both ends.
func BenchmarkSend(b *testing.B) {
	for _, c := range []struct{ burst, size int }{{1, 100}, {1, 1024}, {100, 1024}, {1, 1 << 20}} {
		b.Run(fmt.Sprintf("%dx%dB", c.burst, c.size), func(b *testing.B) {
			sink := &counter{every: c.burst, arrived: make(chan struct{}, 1)}
			from, to := start(b), start(b, func(o *Options, _ *limits) { o.Handler = sink })
			addr, frame := to.Addr(), make([]byte, c.size)
			b.SetBytes(int64(c.burst * c.size))
			b.ReportAllocs()
			for b.Loop() {
				for range c.burst {
					from.Send(addr, Main, frame)
				}
				<-sink.arrived
			}
		})
	}
}

// BenchmarkMesh connects 20 transports to each other, and reports the time and
// the memory that one link takes, both ends together.
func BenchmarkMesh(b *testing.B) {
	const nodes, links = 20, 20 * 20
	inUse := func() float64 {
		var m runtime.MemStats
		for range 3 { // Stacks shrink by half each time.
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	var grown float64
	for b.Loop() {
		b.StopTimer()
		var peers [nodes]*peer
		for i := range peers {
			peers[i] = start(b)
		}
		before := inUse()
		b.StartTimer()
		for _, to := range peers {
			for _, from := range peers {
				from.Send(to.Addr(), Main, make([]byte, 100))
			}
			to.awaitFrames(b, nodes)
		}
		b.StopTimer()
		grown = inUse() - before
		for _, p := range peers {
			p.Close()
		}
		b.StartTimer()
	}
	b.ReportMetric(grown/links, "B/link")
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*links), "µs/link")
}
