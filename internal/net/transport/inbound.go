package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/net/socket"
)

// frameOverheadBytes is roughly what it costs to hold a frame, however small.
const frameOverheadBytes = 64

// inbound is the receiving end of a link.
type inbound struct {
	hangUp context.CancelFunc
	ended  chan struct{}

	undoneBytes atomic.Int64
	room        chan struct{} // signalled when undoneBytes falls below the limit
}

func (t *Transport) accept() {
	for {
		raw, err := t.listener.Accept()
		if err == nil {
			stranger := t.admit(raw)
			t.wg.Go(func() { t.serve(raw, stranger) })
			continue
		}
		if !t.sleep(minBackoff) {
			return
		}
		t.warn("cannot accept peer connections", "error", err) // Usually for want of file descriptors.
	}
}

// admit notes a connection that has yet to authenticate. If there are too many
// the oldest goes, so that idle connections cannot lock real peers out.
func (t *Transport) admit(raw net.Conn) *list.Element {
	t.inMu.Lock()
	defer t.inMu.Unlock()
	if t.strangers.Len() >= t.limits.unauthenticated {
		t.strangers.Remove(t.strangers.Front()).(net.Conn).Close()
	}
	return t.strangers.PushBack(raw)
}

func (t *Transport) serve(raw net.Conn, stranger *list.Element) {
	ctx, hangUp := context.WithCancel(t.ctx)
	defer hangUp()
	sock := socket.Wrap(raw).(*socket.Conn)
	context.AfterFunc(ctx, func() { sock.Close() })

	// Setting a deadline fails only on a closed socket, and then so does what follows.
	_ = raw.SetDeadline(time.Now().Add(t.limits.handshake))
	c := tls.Server(sock, t.tls)
	why, link, err := welcome(c)
	_ = raw.SetDeadline(time.Time{})
	t.inMu.Lock()
	t.strangers.Remove(stranger)
	t.inMu.Unlock()

	switch {
	case err != nil:
		t.explain(raw.RemoteAddr().String(), err)
	case why == forCall:
		t.answer(ctx, c)
	case why == forFrames:
		in := &inbound{hangUp: hangUp, ended: make(chan struct{}), room: make(chan struct{}, 1)}
		t.takeOver(link, in)
		defer t.release(link, in)
		if err := t.poller.Serve(sock, func() { t.receive(ctx, c, in) }); err != nil && !errors.Is(err, net.ErrClosed) {
			t.warn("cannot read a peer's link", "error", err)
		}
	}
}

// takeOver ends a link's previous connection, so that none of its frames can
// follow those of the new one.
func (t *Transport) takeOver(link uint64, in *inbound) {
	t.inMu.Lock()
	old := t.incoming[link]
	t.incoming[link] = in
	t.inMu.Unlock()
	if old != nil {
		old.hangUp()
		<-old.ended
	}
	t.links.Add(1)
}

func (t *Transport) release(link uint64, in *inbound) {
	t.inMu.Lock()
	if t.incoming[link] == in {
		delete(t.incoming, link)
	}
	t.inMu.Unlock()
	t.links.Add(-1)
	close(in.ended)
}

// receive runs on the poller's thread, which it must leave before it waits.
func (t *Transport) receive(ctx context.Context, c *tls.Conn, in *inbound) {
	reader, limit := frameReader{r: c}, int64(t.limits.undoneBytes)
	for {
		frames, size, err := reader.next()
		if err == io.EOF {
			_, _ = c.Write([]byte{0}) // If the receipt is lost, the sender assumes the worst.
		} else if errors.Is(err, errMalformed) {
			t.warn("closed a link that carried a malformed frame", "peer", c.RemoteAddr().String())
		}
		if err != nil {
			return
		}
		t.receivedBytes.Add(uint64(size))
		cost := int64(size + len(frames)*frameOverheadBytes)
		in.undoneBytes.Add(cost)
		t.opts.Handler.Receive(frames, func() { in.done(cost, limit) })
		for in.undoneBytes.Load() >= limit {
			c.NetConn().(*socket.Conn).Unshare()
			select {
			case <-in.room:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (in *inbound) done(cost, limit int64) {
	if left := in.undoneBytes.Add(-cost); left < limit && left+cost >= limit {
		select {
		case in.room <- struct{}{}:
		default:
		}
	}
}
