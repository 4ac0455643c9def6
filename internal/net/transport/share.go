package transport

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// Two connections that each carry frames one way also each carry TCP's acknowledgements the
// other way, in packets of their own. On one connection those ride on the frames.
//
// So both ends still dial, which is how each learns the process behind an address. The one whose
// process has the greater random number (Transport.salt) then closes its own connection in order, and
// borrows the other's. If that breaks, it dials again, so a link never depends on its peer's being able
// to dial. Only the Main lane is shared.

// offered is a connection that a peer has dialled, and to which one link may write.
type offered struct {
	conn
	ctx   context.Context // ends with the connection
	taken atomic.Bool
	// finished says that the peer has closed it in order.
	finished atomic.Bool
}

// offer lets the link to a process find a connection from it, until withdraw is called.
func (t *Transport) offer(process uint64, o *offered) (withdraw func()) {
	t.offers.Store(process, o)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, l := range t.outgoing {
		if l.peerProcess.Load() == process {
			l.signal()
		}
	}
	return func() { t.offers.CompareAndDelete(process, o) }
}

// offered returns a connection from the link's peer that no link writes to, or nil.
func (l *link) offered() *offered {
	if o, ok := l.t.offers.Load(l.peerProcess.Load()); ok && !o.(*offered).taken.Load() {
		return o.(*offered)
	}
	return nil
}

// borrow is connect on a connection that the peer has dialled.
func (l *link) borrow(o *offered) (time.Duration, error) {
	start := time.Now()
	ctx, hangUp := context.WithCancelCause(o.ctx)
	defer hangUp(nil)
	l.setHangUp(hangUp)
	defer l.setHangUp(nil)
	keep := context.AfterFunc(ctx, func() {
		o.close(context.Cause(ctx))
		l.signal()
	})
	err := l.pump(ctx, o.conn, false)
	if err == nil && keep() {
		o.taken.Store(false)
	}
	hangUp(cmp.Or(err, errIdle))
	l.mu.Lock()
	defer l.mu.Unlock()
	// There is no receipt for a borrower. But TCP gives up within unackedMax, so after
	// half an idle period all that was written has been received, or has broken the connection.
	if l.idleSweeps > idleSweeps/2 && (err == nil || o.finished.Load()) {
		return time.Since(start), errIdle
	}
	return time.Since(start), context.Cause(ctx)
}
