package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func newPoller(t *testing.T) (p *Poller, crowdedRounds *atomic.Int64) {
	crowdedRounds = new(atomic.Int64)
	var started atomic.Pointer[Poller]
	p, err := NewPoller(func(round func() bool) {
		if started.Load().crowded {
			crowdedRounds.Add(1)
		}
		round()
	})
	if err != nil {
		t.Fatal(err)
	}
	started.Store(p)
	t.Cleanup(func() { p.Close() })
	return p, crowdedRounds
}

func connect(t *testing.T) (far net.Conn, near *Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if far, err = net.Dial("tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return far, Wrap(accepted).(*Conn)
}

// Each piece waits for the last to be read, so an arrival that is missed hangs the test.
func TestEveryArrivalIsReadWhileThePollerFillsAndEmpties(t *testing.T) {
	p, crowdedRounds := newPoller(t)
	stream := make([]byte, 3*shareBytes)
	rand.NewChaCha8([32]byte{}).Read(stream)
	var served sync.WaitGroup
	for i := range 4 * crowdLinks {
		far, near := connect(t)
		expect, taken := make(chan int, 1), make(chan bool, 1)
		served.Go(func() {
			err := p.Serve(near, func() {
				for got := make([]byte, len(stream)); ; taken <- true {
					if _, err := io.ReadFull(near, got[:1]); err != nil {
						return
					}
					size := <-expect
					if _, err := io.ReadFull(near, got[1:size]); err != nil || !bytes.Equal(got[:size], stream[:size]) {
						t.Errorf("a piece of %d bytes was not read as sent: %v", size, err)
					}
					if size%7 == 0 {
						near.Unshare()
						time.Sleep(time.Millisecond)
					}
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
		go func() {
			defer far.Close()
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for piece := 0; piece < 300 || crowdedRounds.Load() < 100; piece++ {
				size := 1 + random.IntN(1<<random.IntN(16))
				expect <- size
				far.Write(stream[:size])
				if <-taken; piece%100 == 99 {
					time.Sleep(4 * crowdWindow)
				}
			}
		}()
	}
	served.Wait()
}

// Holding p.mu stands for a poller that loses its processor in the middle of a round. What arrives
// meanwhile must be read, also if that round is the last before the poller goes back to sleep.
// The pauses only bring that state about: nothing is judged by them.
func TestAnArrivalAsTheCrowdThinsIsRead(t *testing.T) {
	p, _ := newPoller(t)
	var served sync.WaitGroup
	defer served.Wait()
	var senders []net.Conn
	taken := make(chan bool, 2*crowdLinks)
	for range cap(taken) {
		far, near := connect(t)
		defer far.Close()
		defer near.Close()
		senders = append(senders, far)
		served.Go(func() {
			_ = p.Serve(near, func() {
				for b := make([]byte, 2); ; taken <- true {
					if _, err := near.Read(b); err != nil {
						return
					}
				}
			})
		})
	}
	await := func(arrivals int) {
		for range arrivals {
			select {
			case <-taken:
			case <-time.After(30 * time.Second):
				t.Fatal("an arrival was never read")
			}
		}
	}
	for range 10 {
		for began := time.Now(); time.Since(began) < 3*crowdWindow; await(len(senders)) {
			for _, far := range senders {
				far.Write([]byte{0})
			}
		}
		// After a pause, a single arrival starts the poller, so the runtime has no stale news that would wake it again.
		time.Sleep(2 * lingerMillis * time.Millisecond)
		senders[0].Write([]byte{0})
		await(1)
		for began := time.Now(); time.Since(began) < 3*crowdWindow; await(2) {
			p.mu.Lock()
			senders[0].Write([]byte{0})
			time.Sleep(time.Millisecond)
			senders[1].Write([]byte{0})
			p.mu.Unlock()
		}
	}
}

func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	p, _ := newPoller(t)
	for range 200 {
		far, near := connect(t)
		go func() {
			far.Write([]byte("last"))
			far.Close()
		}()
		var got []byte
		if err := p.Serve(near, func() { got, _ = io.ReadAll(near) }); err != nil || string(got) != "last" {
			t.Fatalf("read %q, %v", got, err)
		}
	}
}

func TestCloseEndsAServeAtAnyMoment(t *testing.T) {
	p, _ := newPoller(t)
	for i := range 200 {
		far, near := connect(t)
		time.AfterFunc(time.Duration(i)*time.Microsecond, func() { near.Close() })
		_ = p.Serve(near, func() { io.Copy(io.Discard, near) })
		if _, err := far.Read(make([]byte, 1)); err == nil {
			t.Fatal("the far end was not told")
		}
	}
}
