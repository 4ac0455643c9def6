package gateway

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// Once it has been told of a block, amqplib calls its close a success and hangs up, whatever the answer would be.
// So such a connection lingers without its socket until its publishes are saved. It gives back all else that it holds.

// lingeringShare says that lingering connections may hold one eighth of the memory for what clients send.
const lingeringShare = 8

// lingeringBytesMin is the least that one counts as, which bounds their number.
const lingeringBytesMin = 64 << 10

// linger takes the client's close, and reports whether the connection stays to carry out its publishes.
func (c *conn) linger() bool {
	if c.lingeringBytes > 0 {
		return true
	}
	if !c.terms.abandonsClose || !c.toldBlocked || c.state != connOpen || c.undone() == 0 {
		return false
	}
	s := c.server
	heldBytes := max(c.budget.heldBytes(), lingeringBytesMin)
	if s.lingeringBytes+heldBytes > s.opts.NodeBytesMax/lingeringShare {
		return false
	}
	c.eachChannel((*channel).shedIfIdle)
	if !c.onlyPublishes() {
		return false
	}
	c.eachChannel((*channel).dropSettlements)
	c.broker.Linger()
	c.lingeringBytes = heldBytes
	s.lingeringBytes += heldBytes
	c.uncount()
	c.watchLingering()
	return true
}

// shedIfIdle closes a channel that has nothing left to carry out, as the connection's close would, so that it gives back what it holds.
func (ch *channel) shedIfIdle() {
	if ch.state == channelOpen && !ch.busy && len(ch.backlog) == 0 && ch.publishing == 0 {
		ch.isShed = true
		ch.leave()
	}
}

// dropSettlements forgets those that wait behind publishes, since their deliveries go back now.
func (ch *channel) dropSettlements() {
	ch.backlog = slices.DeleteFunc(ch.backlog, func(e event) bool {
		isSettlement := e.message == nil && e.method == nil && e.err == nil
		if isSettlement {
			ch.backlogMethods--
			ch.conn.free(e.costBytes)
		}
		return isSettlement
	})
}

// onlyPublishes reports whether the client waits for no confirm or commit, and has no method waiting that would take anything.
func (c *conn) onlyPublishes() bool {
	takes := func(e event) bool {
		declare, isDeclare := e.method.(*amqp.QueueDeclare)
		return e.id == idBasicConsume || e.id == idBasicGet || isDeclare && declare.Exclusive
	}
	for _, ch := range c.channels {
		if !ch.isShed && (ch.confirmMode || ch.txMode || ch.busy || slices.ContainsFunc(ch.backlog, takes)) {
			return false
		}
	}
	return true
}

// watchLingering polls, since the server tells only connections with sockets that a block has ended.
func (c *conn) watchLingering() {
	c.loop.After(pollPeriod, func() {
		if c.unblock(); c.state != connOpen {
			return
		}
		if c.undone() > 0 {
			c.watchLingering()
		} else {
			c.leave()
		}
	})
}

func (c *conn) isLingering() bool { return c.lingeringBytes > 0 && c.state == connOpen }

func (c *conn) uncount() {
	c.server.open.Add(-1)
	c.server.allOpen.Add(-1)
}
