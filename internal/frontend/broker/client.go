package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// channelClient is a Channel as its publisher and its transaction see it. It keeps their calls out of the Channel's exported methods.
type channelClient struct{ ch *Channel }

func (ch *Channel) client() channelClient { return channelClient{ch} }

func (c channelClient) Refuse(err *amqp.Error) { c.ch.refusePublish(err) }
func (c channelClient) LimitsKeys() bool       { return c.ch.conn.limitsKeys() }
func (c channelClient) Answered(msg publisher.Message, f publisher.Fate) {
	c.ch.answeredByQueues(msg, f)
}
func (c channelClient) Progressed()                                   { c.ch.progressed() }
func (c channelClient) Abandoned() bool                               { return c.ch.conn.isLongGone() }
func (c channelClient) IsConnected() bool                             { return !c.ch.conn.closed.begun }
func (c channelClient) IsClosing() bool                               { return c.ch.closed.begun }
func (c channelClient) HasEnded() bool                                { return c.ch.hasEnded() }
func (c channelClient) EndCommit(err *amqp.Error, source ident.Group) { c.ch.endCommit(err, source) }

func (c channelClient) Forbids(msg publisher.Message, topicExchanges []string) *amqp.Error {
	return c.ch.acceptor.forbids(msg, topicExchanges)
}

func (c channelClient) RefuseExchange(exchange string, internal bool) {
	err := c.ch.conn.refusalBy(exchange, internal)
	if wentAfterPublish := c.ch.tx != nil && c.ch.tx.publishes.TookPublishes(exchange); !wentAfterPublish {
		err = err.AsMistake()
	}
	c.ch.refusePublish(err)
}

func (c channelClient) SendReply(address string, m amqp.Message, done func(publisher.Fate)) {
	c.ch.b.sendReply(c.ch.conn.vhost, address, m, done)
}

// Deferred blocks this channel, and no other.
func (c channelClient) Deferred(reason string) {
	if b := c.ch.b; reason != "" {
		b.blockedChannels, b.blockedReason = b.blockedChannels+1, reason
	} else {
		b.blockedChannels--
	}
	c.ch.sink.Blocked(reason)
}

// BlockedChannels counts the channels that are blocked for want of disk space, and gives the latest reason.
func (b *Broker) BlockedChannels() (count int, reason string) {
	return b.blockedChannels, b.blockedReason
}

func (c channelClient) AwaitsVHost() {
	conn := c.ch.conn
	conn.hasBlockedPublish = true
	if conn.hasWorker {
		conn.tellBlocked()
	}
}

func (c channelClient) Yields(r publisher.Request) bool {
	return r.MayYield && !r.Unconfirmed && r.Number <= c.ch.yieldsThrough
}

func (c channelClient) Obstacle() *amqp.Error {
	switch {
	case c.ch.hasEnded():
		return errClosed
	case c.ch.settling.firstDropped != 0:
		return errRefused
	}
	return nil
}

// HasUnresolvedPublishes leaves out those that wait behind the operation that is running.
func (c channelClient) HasUnresolvedPublishes() bool {
	return c.ch.settling.unresolvedInAll() > c.ch.steps.publishes()
}
