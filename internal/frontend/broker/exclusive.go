package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue/session"
)

const (
	// discardRetry is the pause between attempts to delete an exclusive queue.
	discardRetry = time.Second
	// sweepMin is how many exclusive queues a connection lists without checking on them.
	sweepMin = 256
)

// own notes an exclusive queue, to be deleted when the connection closes.
//
// Such a queue may also expire or delete itself, and nobody tells its owner. A
// connection that makes one for each request would collect names for ever, so
// the list is checked whenever it has doubled.
func (c *Conn) own(name string, g ident.Group) {
	c.exclusive[name] = g
	if len(c.exclusive) <= c.sweepAbove {
		return
	}
	c.sweepAbove = 2 * len(c.exclusive)
	for _, name := range slices.Sorted(maps.Keys(c.exclusive)) {
		g := c.exclusive[name]
		c.b.node.Metadata.LookupFresh(c.vhost, name, func(q *meta.Queue, err error) {
			if g != 0 && (meta.KindOf(err) == meta.NotFound || err == nil && q.Group != g) {
				c.disown(name, g)
				c.sweepAbove = max(sweepMin, c.sweepAbove-2)
			}
		})
	}
}

// disown notes that a queue is gone. Its name may have been declared again since.
func (c *Conn) disown(name string, g ident.Group) {
	if c.exclusive[name] == g {
		delete(c.exclusive, name)
	}
}

// noteForfeits ends the connections whose exclusive queues were deleted while this node, or the queue's, was
// out of reach. Clients declare such a queue again only on a new connection, so they would hear nothing for good.
func (b *Broker) noteForfeits(c *meta.Cluster) {
	self, _ := c.Node(b.opts.Node)
	if self.Forfeits == b.forfeits {
		return
	}
	b.forfeits = self.Forfeits
	for _, id := range slices.Sorted(maps.Keys(b.conns)) {
		conn := b.conns[id]
		for _, name := range slices.Sorted(maps.Keys(conn.exclusive)) {
			b.node.Loop.Post(func() { conn.endIfForfeit(name) })
		}
	}
}

// endIfForfeit cannot tell a forfeit queue from one that has ended by itself. A needless reconnection is the lesser harm.
func (c *Conn) endIfForfeit(name string) {
	g := c.exclusive[name]
	if g == 0 {
		return
	}
	c.b.node.Metadata.LookupFresh(c.vhost, name, func(q *meta.Queue, err error) {
		switch {
		case c.exclusive[name] != g, err == nil && q.Group == g:
		case err == nil, meta.KindOf(err) == meta.NotFound:
			c.revoke("exclusive queue '" + name + "' was deleted while its node was out of reach")
		default:
			c.b.node.Loop.After(discardRetry, func() { c.endIfForfeit(name) })
		}
	})
}

// discard deletes an exclusive queue, if it is this connection's, and keeps
// trying until it has ended.
func (c *Conn) discard(name string) {
	if _, isOwn := c.exclusive[name]; !isOwn {
		return
	}
	delete(c.exclusive, name)
	c.discarding++
	var attempt func()
	attempt = func() {
		c.tryDiscard(name, func(gone bool) {
			if !gone {
				c.b.node.Loop.After(discardRetry, attempt)
				return
			}
			c.discarding--
			c.finishClosing()
		})
	}
	attempt()
}

func (c *Conn) tryDiscard(name string, done func(gone bool)) {
	c.b.node.Metadata.LookupFresh(c.vhost, name, func(q *meta.Queue, err error) {
		if err != nil || q.Owner != c.owner {
			done(err == nil || meta.KindOf(err) == meta.NotFound)
			return
		}
		handle := c.b.node.Handle(q)
		handle.Seal(session.SealOptions{Letters: session.KeepLetters}, always, func(_ int, err error) {
			if err != nil && err != session.ErrGone {
				done(false)
				return
			}
			c.b.node.DoAsOf(c.closed.begunAt, uplink.DeletionOf(q, handle, c.hasGoneOn()), func(_ meta.Result, err error) { done(err == nil) })
		})
	})
}

// hasGoneOn reports whether the client of a closing connection may be declaring elsewhere: it was sent away, or its close is overdue.
func (c *Conn) hasGoneOn() bool {
	return c.isEvicted || c.b.node.Loop.Now()-c.closed.begunAt >= uplink.CloseWait
}

// always stands for a wish that is never withdrawn.
func always() bool { return true }
