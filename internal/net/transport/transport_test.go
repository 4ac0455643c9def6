package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
)

var secret = []byte("the secret of the test cluster")

// peer is a transport that records all that happens to it.
type peer struct {
	*Transport

	mu      sync.Mutex
	frames  [][]byte
	broken  []bool // whether each was a refusal
	holding bool   // keep done functions instead of calling them
	held    []func()
	log     bytes.Buffer
}

func (p *peer) Receive(frames [][]byte, done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, frame := range frames {
		if len(frame) <= wire.LentBytesMax {
			frame = bytes.Clone(frame[:cap(frame)])[:len(frame):cap(frame)]
		}
		p.frames = append(p.frames, frame)
	}
	if p.holding {
		p.held = append(p.held, done)
	} else {
		done()
	}
}

func (p *peer) ReceivePooled(frame, buffer []byte, done func()) {
	p.Receive([][]byte{bytes.Clone(frame)}, done)
	clear(buffer)
	wire.Return(buffer)
}

func (p *peer) Broken(_ string, refused bool) {
	p.with(func() { p.broken = append(p.broken, refused) })
}

func (p *peer) Write(line []byte) (int, error) {
	p.with(func() { p.log.Write(line) })
	return len(line), nil
}

func (p *peer) with(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *peer) resume() {
	p.with(func() {
		for _, done := range p.held {
			done()
		}
		p.holding, p.held = false, nil
	})
}

// await waits for a condition, which runs under the peer's lock.
func (p *peer) await(t testing.TB, what string, cond func() bool) {
	t.Helper()
	for start, ok := time.Now(), false; ; time.Sleep(time.Millisecond) {
		if p.with(func() { ok = cond() }); ok {
			return
		}
		if time.Since(start) > 30*time.Second {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (p *peer) awaitFrames(t testing.TB, n int) {
	t.Helper()
	p.await(t, "frames", func() bool { return len(p.frames) >= n })
}

func (p *peer) wantUnbroken(t *testing.T) {
	t.Helper()
	p.with(func() {
		if len(p.broken) > 0 {
			t.Errorf("Broken was called %d times", len(p.broken))
		}
	})
}

// wantOrdered checks that the numbers of the frames only rise.
func (p *peer) wantOrdered(t *testing.T) {
	t.Helper()
	p.with(func() {
		for i := 1; i < len(p.frames); i++ {
			if number(p.frames[i]) <= number(p.frames[i-1]) {
				t.Fatalf("frame %d follows %d", number(p.frames[i]), number(p.frames[i-1]))
			}
		}
	})
}

func start(t testing.TB, adjust ...func(*Options, *limits)) *peer {
	t.Helper()
	p, l := new(peer), defaultLimits
	o := Options{Listen: "127.0.0.1:0", Secrets: Secrets{Own: secret}, Handler: p, Log: slog.New(slog.NewTextHandler(p, nil))}
	for _, f := range adjust {
		f(&o, &l)
	}
	var err error
	if p.Transport, err = listen(o, l); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close() })
	return p
}

func numbered(i, size int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(i)), bytes.Repeat([]byte{byte(i)}, size)...)
}

func number(frame []byte) int { return int(binary.BigEndian.Uint32(frame)) }

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	a, b := start(t), start(t)
	const recordBytes = 16 << 10 // the most that TLS puts in one record
	sizes := []int{0, 1, 123, 124, recordBytes, batchBytes - 16, batchBytes, 3, corkBytes + 1, 50}
	for i := range 200 {
		frame := numbered(i, sizes[i%len(sizes)])
		a.Send(b.Addr(), Main, frame)
		clear(frame)
	}
	a.Send(b.Addr(), Main, nil)
	b.awaitFrames(t, 201)
	for i, got := range b.frames[:200] {
		if !bytes.Equal(got, numbered(i, sizes[i%len(sizes)])) || cap(got) != len(got) {
			t.Fatalf("frame %d differs", i)
		}
	}
	a.await(t, "counters to agree", func() bool { return a.Stats().SentBytes == b.Stats().ReceivedBytes })
	a.wantUnbroken(t)
}

func TestDeadAddressIsDialledAtABoundedPace(t *testing.T) {
	a, b := start(t), start(t)
	addr := b.Addr()
	a.Send(addr, Main, numbered(0, 0))
	b.awaitFrames(t, 1)
	b.Close()
	a.await(t, "the close to be noticed with nothing sent", func() bool { return len(a.broken) == 1 })

	began := time.Now()
	a.await(t, "refusals", func() bool { a.Send(addr, Main, numbered(1, 0)); return len(a.broken) >= 5 })
	if took := time.Since(began); took < 4*redialPause.First {
		t.Errorf("four dials in %v", took)
	}
	a.with(func() {
		if !a.broken[4] {
			t.Error("not reported as refused")
		}
	})
	b = start(t, func(o *Options, _ *limits) { o.Listen = addr })
	b.await(t, "the link to return", func() bool { a.Send(addr, Main, numbered(2, 0)); return len(b.frames) > 0 })
}

func TestSilentListenerTimesOut(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	a := start(t)
	a.Send(silent.Addr().String(), Main, nil)
	a.await(t, "a failure that is no refusal", func() bool { return len(a.broken) == 1 && !a.broken[0] })
}

func TestBackPressureFillsTheQueueAndSparesTheOtherLane(t *testing.T) {
	small := func(_ *Options, l *limits) { l.queuedBytes, l.undoneBytes = 1<<20, 256<<10 }
	a, b := start(t, small), start(t, small)
	b.with(func() { b.holding = true })
	a.Send(b.Addr(), Bulk, numbered(0, 256<<10))
	b.awaitFrames(t, 1)
	sent := 1
	a.await(t, "overflow", func() bool {
		a.Send(b.Addr(), Bulk, numbered(sent, 100<<10))
		sent++
		return len(a.broken) > 0
	})
	a.Send(b.Addr(), Main, numbered(0, 0))
	b.await(t, "only the main lane's frame", func() bool { return len(b.frames) == 2 && len(b.frames[1]) == 4 })
	b.with(func() { b.frames = nil })
	b.resume()
	b.await(t, "the lane to flow again", func() bool {
		sent++
		a.Send(b.Addr(), Bulk, numbered(sent, 0))
		return len(b.frames) > 0 && len(b.frames[len(b.frames)-1]) == 4
	})
	b.wantOrdered(t)
}

func TestFrameLargerThanTheQueueIsAccepted(t *testing.T) {
	small := func(_ *Options, l *limits) { l.queuedBytes, l.undoneBytes = 1<<10, 1<<10 }
	a, b := start(t, small), start(t, small)
	for i, size := range []int{10, 3 << 20, 10} {
		a.Send(b.Addr(), Main, numbered(i, size))
	}
	b.awaitFrames(t, 3)
	b.wantOrdered(t)
	a.wantUnbroken(t)
}

func TestDropKeepsOrderAndLosesNothingSentAfterIt(t *testing.T) {
	a, b := start(t), start(t)
	for i := 0; i < 3000; i += 100 {
		for j := range 99 {
			a.Send(b.Addr(), Main, numbered(i+j, 2000))
		}
		a.Drop(b.Addr())
		a.Send(b.Addr(), Main, numbered(i+99, 0))
		b.await(t, "the frame after the drop", func() bool { return len(b.frames) > 0 && number(b.frames[len(b.frames)-1]) == i+99 })
	}
	b.wantOrdered(t)
	a.wantUnbroken(t)
}

func TestIdleLinksCloseWithoutLoss(t *testing.T) {
	t.Parallel()
	a, b := start(t, func(_ *Options, l *limits) { l.idle = time.Millisecond }), start(t)
	const frames = 150
	for i := range frames { // Pauses of many lengths, to race with each stage of closing.
		a.Send(b.Addr(), Main, numbered(i, 0))
		time.Sleep(time.Duration(i) * 100 * time.Microsecond)
	}
	b.awaitFrames(t, frames)
	a.await(t, "the link to be freed", func() bool {
		a.Transport.mu.RLock()
		defer a.Transport.mu.RUnlock()
		return len(a.outgoing)+a.Stats().Links+b.Stats().Links == 0
	})
	b.wantOrdered(t)
	a.wantUnbroken(t)
}

func keysFor(secret []byte) *keyring {
	keys, _ := newKeyring(Secrets{Own: secret})
	return keys
}

func TestAWithdrawnSecretLosesItsLinks(t *testing.T) {
	b, next := start(t), []byte("the next secret")
	c, err := dial(t.Context(), new(net.Dialer), keysFor(secret), b.Addr(), hello{why: forFrames, link: 1, versions: version.Supported})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ended := func(within time.Duration) bool {
		c.SetReadDeadline(time.Now().Add(within))
		_, err := c.Read(make([]byte, 1))
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}
	b.SetSecrets(Secrets{Own: next, Other: secret})
	if ended(50 * time.Millisecond) {
		t.Fatal("the link ended while its secret was still accepted")
	}
	b.SetSecrets(Secrets{Own: next})
	if !ended(30 * time.Second) {
		t.Fatal("the link outlived its secret")
	}
}

func TestWrongSecret(t *testing.T) {
	a, b := start(t, func(o *Options, _ *limits) { o.Secrets.Own = []byte("another") }), start(t)
	a.await(t, "failures", func() bool { a.Send(b.Addr(), Main, nil); return len(a.broken) >= 3 })
	for _, p := range []*peer{a, b} {
		p.await(t, "one clear log line", func() bool {
			return strings.Count(p.log.String(), "different cluster secret") == 1 && len(p.frames) == 0
		})
	}
	if _, err := Call(t.Context(), b.Addr(), []byte("another"), nil); !errors.Is(err, ErrWrongSecret) {
		t.Errorf("Call: %v", err)
	}
}

func TestListenerChecksTheDialersKey(t *testing.T) {
	b := start(t)
	right := keysFor(secret).dialing
	for name, forge := range map[string]func(*tls.Config){
		"another key":    func(*tls.Config) {},
		"no certificate": func(c *tls.Config) { c.Certificates = nil },
		"a copy of the right certificate": func(c *tls.Config) {
			c.Certificates[0].Certificate = right.Certificates[0].Certificate
		},
	} {
		keys := keysFor([]byte("another"))
		keys.accepted = b.keys.Load().accepted
		forge(keys.dialing)
		if _, err := dial(t.Context(), new(net.Dialer), keys, b.Addr(), hello{why: forFrames, link: 1, versions: version.Supported}); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func TestDialerChecksTheListenersKey(t *testing.T) {
	impostor := start(t, func(o *Options, _ *limits) { o.Secrets = Secrets{Own: []byte("another"), Other: secret} })
	if _, err := Call(t.Context(), impostor.Addr(), secret, nil); !errors.Is(err, ErrWrongSecret) {
		t.Errorf("Call: %v", err)
	}
}

func TestAStrangerIsShownNothingThatDependsOnTheSecret(t *testing.T) {
	b := start(t)
	c, err := tls.Dial("tcp", b.Addr(), keysFor([]byte("a guess")).dialing)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Write(appendVersions(append([]byte{handshakeFormat, byte(forFrames)}, make([]byte, 8)...), version.Supported))
	if reply, _ := io.ReadAll(c); len(reply) > 0 || b.keys.Load().verify(c.ConnectionState()) == nil {
		t.Errorf("it got the key, or %x", reply)
	}
}

func TestOtherVersionIsRefused(t *testing.T) {
	b := start(t)
	c, err := tls.Dial("tcp", b.Addr(), b.keys.Load().dialing)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Write(append([]byte{handshakeFormat + 1, byte(forFrames)}, make([]byte, 16)...))
	if reply, _ := io.ReadAll(c); !bytes.HasPrefix(reply, []byte{handshakeFormat}) {
		t.Errorf("reply %v", reply)
	}
	b.await(t, "the log line", func() bool {
		return strings.Contains(b.log.String(), fmt.Sprint("handshake has format ", handshakeFormat+1))
	})
}

func TestStrangersAreBounded(t *testing.T) {
	for name, limit := range map[string]func(*Options, *limits){
		"in number": func(_ *Options, l *limits) { l.unauthenticated, l.handshake = 2, time.Hour },
		"in time":   func(_ *Options, l *limits) { l.handshake = 250 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := start(t), start(t, limit)
			var strangers [3]net.Conn
			for i := range strangers {
				var err error
				if strangers[i], err = net.Dial("tcp", b.Addr()); err != nil {
					t.Fatal(err)
				}
				defer strangers[i].Close()
			}
			strangers[0].SetDeadline(time.Now().Add(30 * time.Second))
			if _, err := strangers[0].Read(make([]byte, 1)); err != io.EOF {
				t.Errorf("the oldest stranger got %v", err)
			}
			b.await(t, "a real peer to get in", func() bool { a.Send(b.Addr(), Main, nil); return len(b.frames) > 0 })
		})
	}
}

func TestDialsFromTheListeningAddress(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	start(t, func(o *Options, _ *limits) { o.Listen = "127.0.9.9:0" }).Send(l.Addr().String(), Main, nil)
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if from := c.RemoteAddr().String(); !strings.HasPrefix(from, "127.0.9.9:") {
		t.Errorf("dialled from %s", from)
	}
}

func TestCall(t *testing.T) {
	b := start(t, func(o *Options, _ *limits) {
		o.Answer = func(request []byte) []byte {
			if len(request) == 0 {
				<-t.Context().Done()
			}
			return bytes.ToUpper(request)
		}
	})
	if reply, err := Call(t.Context(), b.Addr(), secret, []byte("init")); string(reply) != "INIT" {
		t.Errorf("got %q, %v", reply, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // Deriving the key takes a while.
	defer cancel()
	if _, err := Call(ctx, b.Addr(), secret, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v from a blocked Answer", err)
	}
	b.Close() // Must not wait for that Answer.
	b.Send(b.Addr(), Main, nil)
}
