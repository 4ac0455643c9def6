package transport

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
)

// looped takes frames as a node does: on a loop, which the poller's thread may run.
type looped struct {
	*loop.Real
	t    *testing.T
	last map[byte]int // each sender's latest number
	seen atomic.Int64
}

func (l *looped) ReceivePooled([]byte, []byte, func()) {}

func (l *looped) Broken(string, bool) {}

func (l *looped) Receive(frames [][]byte, done func()) {
	l.Do(func() {
		defer done()
		for _, f := range frames {
			from, n := f[0], number(f[1:])
			if n <= l.last[from] || !bytes.Equal(f[1:], numbered(n, len(f)-5)) {
				l.t.Errorf("frame %d of sender %d is damaged, or follows %d", n, from, l.last[from])
			}
			l.last[from] = n
			l.seen.Add(1)
		}
	})
}

// Links are replaced and held back, and the world is stopped, while the poller is
// crowded. Then the loop and the transport stop under that load, in a node's order.
func TestACrowdedTransportKeepsOrderAndCloses(t *testing.T) {
	l := &looped{Real: loop.NewReal(), t: t, last: map[byte]int{}}
	var rounds atomic.Int64
	b := start(t, func(o *Options, limits *limits) {
		o.Handler, limits.undoneBytes = l, 32<<10
		o.Gather = func(round func() bool) {
			rounds.Add(1)
			l.Gather(round)
		}
	})
	looping, stopLoop := context.WithCancel(t.Context())
	sending, stopSending := context.WithCancel(t.Context())
	var running, senders sync.WaitGroup
	defer senders.Wait()
	defer stopSending()
	running.Go(func() { l.Run(looping) })
	for from := range 24 {
		a := start(t)
		senders.Go(func() {
			for n := 1; sending.Err() == nil; n++ {
				size := 8
				if (n+from)%50 == 0 {
					size = 40 << 10
				}
				a.Send(b.Addr(), Main, append([]byte{byte(from)}, numbered(n, size)...))
				if time.Sleep(time.Millisecond); (n+9*from)%200 == 0 {
					a.Drop(b.Addr())
				}
			}
		})
	}
	// A starved machine may never be crowded, which is no fault.
	for start := time.Now(); l.seen.Load() < 5000 || rounds.Load() < 200 && time.Since(start) < 3*time.Second; {
		if time.Sleep(20 * time.Millisecond); time.Since(start) > time.Minute {
			t.Errorf("only %d frames arrived", l.seen.Load())
			break
		}
		runtime.GC()
	}
	t.Logf("%d frames, %d crowded rounds", l.seen.Load(), rounds.Load())
	stopLoop()
	running.Wait()
	if err := b.Close(); err != nil {
		t.Error(err)
	}
}
