package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func adoptedPair(t *testing.T) (p *Poller, far net.Conn, near *Conn) {
	p, _ = newPoller(t)
	far, near = connect(t)
	if err := p.Adopt(near); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	return p, far, near
}

// started runs f in the background, and returns a function that waits for its result.
func started(t *testing.T, f func() error) func() error {
	result := make(chan error, 1)
	go func() { result <- f() }()
	return func() error {
		select {
		case err := <-result:
			return err
		case <-time.After(30 * time.Second):
			t.Fatal("a wait never ended")
			return nil
		}
	}
}

func writeAll(c *Conn, p []byte) error { return WriteFresh(c, p, func(int) {}, func(int) {}) }

func TestAnAdoptedSocketKeepsItsReadDeadlines(t *testing.T) {
	_, far, near := adoptedPair(t)
	err := started(t, func() (err error) {
		near.Serve(func() {
			b := make([]byte, 8)
			// The first read of each pair leaves a timer that is too late, or too early, for the second.
			for _, first := range []time.Duration{time.Hour, 20 * time.Millisecond} {
				near.SetReadDeadline(time.Now().Add(first))
				far.Write([]byte{0})
				for n := 0; n == 0; {
					n, _ = near.Read(b)
				}
				deadline := time.Now().Add(60 * time.Millisecond)
				near.SetReadDeadline(deadline)
				if _, err = near.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
					t.Errorf("a read ended %v before its deadline with %v", time.Until(deadline), err)
				}
			}
			near.SetReadDeadline(time.Time{})
			go near.Close()
			_, err = near.Read(b)
		})
		return err
	})()
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("Close ended a read with %v", err)
	}
}

func TestAWriteToAnAdoptedSocketWaitsForRoom(t *testing.T) {
	p, far, near := adoptedPair(t)
	sent := make([]byte, 64<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	written := started(t, func() error { return writeAll(near, sent) })
	got := make([]byte, len(sent))
	read := started(t, func() error { _, err := io.ReadFull(far, got); return err })
	if err := errors.Join(written(), read()); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes did not arrive as sent: %v", err)
	}

	written = started(t, func() error { return writeAll(near, sent) })
	far.Read(got[:1])
	near.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
	if err := written(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a new deadline ended a write with %v", err)
	}

	near.SetWriteDeadline(time.Time{})
	written = started(t, func() error { return writeAll(near, sent) })
	closed := started(t, func() error { time.Sleep(10 * time.Millisecond); return near.Close() })
	if err := written(); !errors.Is(err, net.ErrClosed) || closed() != nil {
		t.Errorf("Close ended a write with %v", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sockets) > 0 {
		t.Error("the poller remembers a closed socket")
	}
}

func TestTheAlarmRingsEachTimeThatItIsSet(t *testing.T) {
	p, _ := newPoller(t)
	rung := make(chan error, 1)
	set := p.Alarm(func() { rung <- nil })
	for _, d := range []time.Duration{-1, 0, time.Microsecond, time.Millisecond, 3 * lingerMillis * time.Millisecond, 0} {
		set(time.Hour)
		due := time.Now().Add(d)
		set(d)
		if started(t, func() error { return <-rung })(); time.Now().Before(due) {
			t.Errorf("an alarm for %v rang early", d)
		}
	}
}
