package broker

import "github.com/drover-mq/drover/internal/control/meta"

// abandon is for version.Fourth. It frees the name of a queue that has dead letters to pass on. No seal may follow
// even an attempt that failed, since another connection may have taken the queue over by then.
func (c *Conn) abandon(q *meta.Queue, done func()) {
	c.b.doAsOf(c.closed.begunAt, meta.Abandon{Group: q.Group, Owner: c.owner, Late: c.hasGoneOn()}, func(_ meta.Result, err error) {
		if err != nil {
			c.b.loop.After(discardRetry, func() { c.abandon(q, done) })
			return
		}
		done()
	})
}
