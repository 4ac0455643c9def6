package transport

import (
	"context"
	"errors"
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
)

// Why a connection ended.
var (
	errDropped = errors.New("dropped by the caller")
	errIdle    = errors.New("closed when idle, with everything received")
	errClosed  = errors.New("closed by the peer")
)

// overflowNotice is how long after a frame did not fit that Broken is called,
// once for all that were lost meanwhile.
const overflowNotice = 100 * time.Millisecond

// writeNowBytes is the most that is worth the sender's own time to encrypt and write.
const writeNowBytes = 8 << 10

// link is the sending end of a route. One goroutine dials and writes; while it is
// connected, another waits for the peer to close.
type link struct {
	t *Transport
	route
	wake     chan struct{}
	timedOut bool // its last dial did; used only by run

	mu           sync.Mutex
	queue        []*batch
	queuedBytes  int
	giant        bool // the queue holds one large frame, which is not counted
	overflowed   bool // and Broken has yet to say so
	idleSweeps   int
	takenBatches int                     // from the queue, and being written
	hangUp       context.CancelCauseFunc // nil unless connected
	retired      bool
	// flowing says that the link is connected, and its writer has not had to wait for the socket since
	// it last took the queue. Only then may batches borrow.
	flowing bool
	// idle is the connection while its writer waits with nothing to do. Then a
	// small frame is written by its sender, which saves waking a thread.
	idle *conn
}

// enqueue reports false if the link has retired.
func (l *link) enqueue(frame []byte, splices []wire.Splice) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired {
		return false
	}
	l.idleSweeps = 0
	size := len(frame) + wire.SplicedBytes(splices)
	if l.idle != nil && size <= writeNowBytes && l.lane < Blocks {
		l.writeNow(frame, splices)
		return true
	}
	l.idle = nil
	switch limit := l.t.limits.queuedBytes; {
	case size > limit/2 && size <= MaxFrameBytes && !l.giant:
		l.giant = true
	case l.queuedBytes+size < limit:
		l.queuedBytes += size + 1
	default:
		l.overflow()
		return true
	}
	if len(l.queue) == 0 {
		l.signal()
	}
	if l.lane >= Blocks {
		l.queue = append(l.queue, newBlocksBatch(frame, splices))
		return true
	}
	if len(splices) > 0 && size > recordBytesMax {
		b := newBatch(len(frame))
		if b.borrow(frame, splices); !l.flowing {
			b.own()
		}
		l.queue = append(l.queue, b)
		return true
	}
	if len(l.queue) == 0 || !l.queue[len(l.queue)-1].hasRoom(size) {
		l.queue = append(l.queue, newBatch(size))
	}
	l.queue[len(l.queue)-1].add(frame, splices)
	return true
}

func (l *link) writeNow(frame []byte, splices []wire.Splice) {
	b := newBatch(len(frame))
	b.add(frame, splices)
	if !l.idle.tryWrite(b) {
		// An empty batch has the writer send what is left.
		l.idle, l.queue = nil, append(l.queue, &batch{})
		l.signal()
	}
	l.t.sentBytes.Add(uint64(len(b.bytes)))
	l.t.writes.Add(1)
	b.release()
}

func (l *link) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// overflow reports a loss from a goroutine of its own, since the writer is stuck.
func (l *link) overflow() {
	if l.overflowed {
		return
	}
	l.overflowed = true
	l.t.wg.Go(func() {
		if !l.t.sleep(overflowNotice) {
			return
		}
		l.mu.Lock()
		l.overflowed = false
		l.mu.Unlock()
		l.t.warn("dropped frames that did not fit a peer's send queue", "peer", l.addr)
		l.t.opts.Handler.Broken(l.addr, false)
	})
}

// reset discards the queue and ends the connection, if there is one.
func (l *link) reset(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue, l.queuedBytes, l.giant, l.idle = nil, 0, false, nil
	if l.hangUp != nil {
		l.hangUp(cause)
	}
}

func (l *link) age() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.idleSweeps++; l.idleSweeps > idleSweeps {
		l.signal()
	}
}

func (l *link) writing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hangUp != nil && l.takenBatches+len(l.queue) > 0
}

func (l *link) run() {
	defer func() {
		l.mu.Lock()
		l.retired = true
		l.mu.Unlock()
	}()
	failures := 0
	for l.awaitFrames() {
		lasted, err := l.connect()
		if l.t.ctx.Err() != nil {
			return
		}
		if lasted > redialPause.Most {
			failures = 0
		}
		if err == errIdle || err == errDropped {
			continue
		}
		l.reset(err)
		l.t.explain(l.addr, err)
		l.t.opts.Handler.Broken(l.addr, errors.Is(err, syscall.ECONNREFUSED))
		// The first is tried again at once, since its frames may only have met a restart.
		if pause := redialPause.Pause(failures - 1); failures > 0 && !l.t.sleep(pause-rand.N(pause/4)) {
			return
		}
		failures++
	}
}

// awaitFrames reports true when there is something to dial for, and false when
// the link is no longer needed.
func (l *link) awaitFrames() bool {
	for {
		l.t.mu.Lock()
		l.mu.Lock()
		waiting := len(l.queue) > 0
		retired := !waiting && l.idleSweeps > idleSweeps
		if l.retired = retired; retired {
			delete(l.t.outgoing, l.route)
		}
		l.mu.Unlock()
		l.t.mu.Unlock()
		if waiting || retired {
			return waiting
		}
		select {
		case <-l.wake:
		case <-l.t.ctx.Done():
			return false
		}
	}
}

// id is the same for every connection that this process makes on the route.
func (l *link) id() uint64 {
	h := fnv.New64a()
	h.Write(append([]byte(l.addr), byte(l.lane)))
	return h.Sum64() ^ l.t.salt
}

func (l *link) dial() (conn, error) {
	if l.timedOut {
		select {
		case l.t.redials <- struct{}{}:
			defer func() { <-l.t.redials }()
		case <-l.t.ctx.Done():
		}
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(l.t.ctx, max(dialTimeout, l.t.limits.handshake))
	defer cancel()
	addr, sharer := splitAddress(l.addr)
	h := hello{forFrames, l.id(), l.t.opts.Versions(), sharer}
	if l.lane >= Blocks {
		h.why = forBlocks
	} else if sharer != 0 {
		h.why = forSharer
	}
	c, err := dial(ctx, &l.t.dialer, l.t.keys.Load(), addr, h)
	l.timedOut = err != nil && time.Since(began) >= dialTimeout
	return c, err
}

// connect makes one connection and uses it to its end. It returns how long that
// took, and why it ended.
func (l *link) connect() (time.Duration, error) {
	c, err := l.dial()
	if err != nil {
		return 0, err
	}
	start := time.Now()
	l.t.links.Add(1)
	defer l.t.links.Add(-1)

	ctx, hangUp := context.WithCancelCause(l.t.ctx)
	l.setHangUp(hangUp)
	defer l.setHangUp(nil)
	untrack := l.t.track(c.peerKey, func() { hangUp(errClosed) })
	defer untrack()
	closed := make(chan struct{})
	context.AfterFunc(ctx, func() {
		c.close(context.Cause(ctx))
		l.signal()
		close(closed)
	})
	var finishing atomic.Bool
	l.t.wg.Go(func() {
		// All that a peer ever says is its receipt.
		if n, _ := c.Read(make([]byte, 1)); n == 1 && finishing.Load() {
			hangUp(errIdle)
		}
		hangUp(errClosed)
	})
	if err = l.pump(ctx, c); err == nil {
		l.setHangUp(hangUp) // Nothing is written from now on.
		finishing.Store(true)
		err = finish(ctx, c)
	}
	hangUp(err)
	<-closed
	return time.Since(start), context.Cause(ctx)
}

func (l *link) setHangUp(f context.CancelCauseFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUp, l.takenBatches, l.idle = f, 0, nil
	l.stopFlowing()
}

// stopFlowing needs the lock.
func (l *link) stopFlowing() {
	l.flowing = false
	for _, b := range l.queue {
		b.own()
	}
}

// pump writes what is queued until that fails, or returns nil if the link is idle.
func (l *link) pump(ctx context.Context, c conn) error {
	var taken []*batch
	for {
		l.mu.Lock()
		// Checked under the lock: frames sent after a Drop are for the next connection.
		err, idle := ctx.Err(), l.idleSweeps > idleSweeps
		if err == nil {
			taken, l.queue = l.queue, taken
			l.queuedBytes, l.giant, l.takenBatches, l.flowing = 0, false, len(taken), true
		}
		if l.idle = nil; err == nil && l.takenBatches == 0 && !idle {
			l.idle = &c
		}
		l.mu.Unlock()
		switch {
		case err != nil:
			return err
		case len(taken) > 0:
			if err := l.write(c, taken); err != nil {
				return err
			}
			taken = taken[:0]
		case idle:
			return nil
		default:
			<-l.wake
		}
	}
}

func (l *link) write(c conn, taken []*batch) error {
	size, err := c.write(taken, func(written int) {
		for _, b := range taken[:written] {
			clear(b.splices)
		}
		for _, b := range taken[written:] {
			b.own()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stopFlowing()
	})
	l.t.sentBytes.Add(uint64(size))
	l.t.writes.Add(1)
	for _, b := range taken {
		b.release()
	}
	clear(taken)
	return err
}

// finish asks for a receipt. Without one, the last frames may have been lost.
func finish(ctx context.Context, c conn) error {
	if err := c.CloseWrite(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(dialTimeout):
		return context.DeadlineExceeded
	}
}
