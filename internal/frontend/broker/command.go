package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// sentAt dates a client's leaving: it is the earliest that the client can have sent what this node reads now.
func (b *Broker) sentAt() time.Duration {
	_, earliest := b.sessions.Thaw()
	return earliest
}

// sentAt is that for one client, which may be further behind than the node.
func (c *Conn) sentAt() time.Duration {
	earliest := c.b.sentAt()
	if c.input != nil {
		if frozeAt, isBehind := c.input.BehindSince(); isBehind {
			return min(frozeAt, earliest)
		}
	}
	return earliest
}

func (b *Broker) stoodStill(frozeAt time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(b.conns)) {
		if input := b.conns[id].input; input != nil {
			input.StoodStill(frozeAt)
		}
	}
}

// isAwaited reports whether the running operation is still wanted. One that asks for an answer is, until its client is known to have gone.
// One with no-wait outlasts its client, unless a fault holds it up.
func (ch *Channel) isAwaited() bool {
	if ch.isNoWait {
		return ch.isOpen() || ch.b.loop.Now()-ch.askedAt < closeWait
	}
	client, canTell := ch.sink.(Deserter)
	return ch.isOpen() && !(canTell && client.HasGone())
}

// doWhile applies a command for the running operation.
func (ch *Channel) doWhile(cmd meta.Command, wanted func() bool, done func(meta.Result, error)) {
	if !ch.isNoWait || len(meta.Adds(cmd)) == 0 {
		ch.b.doWhile(cmd, ch.askedAt, wanted, done)
		return
	}
	// Once its client has gone, a declare or a bind with no-wait yields to what has been removed since it was read.
	askedAt := ch.askedAt
	ch.b.metadata.DoIf(cmd, func() error {
		if ch.isOpen() || mustBeAnswered(cmd) {
			return nil
		}
		return meta.WithoutClient(cmd, askedAt)
	}, done)
}

// mustBeAnswered reports whether cmd declares an exclusive queue. Its connection must learn the outcome, to delete the queue.
func mustBeAnswered(cmd meta.Command) bool {
	declare, _ := cmd.(meta.DeclareQueue)
	return declare.Owner != meta.Owner{}
}

func (ch *Channel) command(cmd meta.Command, done func(*amqp.Error)) {
	ch.doWhile(cmd, ch.isAwaited, func(_ meta.Result, err error) { done(fromMetadata(err)) })
}

// Forestall applies cmd, in the channel's vhost, if the user may delete what it names.
func (ch *Channel) Forestall(cmd meta.Forestall, done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		apply := func(refusal *amqp.Error) {
			if refusal != nil {
				done(refusal)
				return
			}
			ch.command(cmd, done)
		}
		switch b := cmd.Binding; {
		case b != nil:
			if _, err := ch.checkBinding(Binding{Source: b.Source, Destination: b.Destination, ToExchange: b.ToExchange, Key: b.Key}); err != nil {
				done(err)
				return
			}
			ch.conn.checkBindingKey(*b, apply)
		case cmd.Exchange.Name != "":
			apply(ch.conn.may(auth.Configure, anExchange, cmd.Exchange.Name))
		default:
			apply(ch.conn.may(auth.Configure, aQueue, cmd.Queue.Name))
		}
	})
}

// doWhile applies a client's command. Once wanted reports false, it is sent only if it can undo nothing,
// and then spares the exchanges that have been declared since askedAt.
func (b *Broker) doWhile(cmd meta.Command, askedAt time.Duration, wanted func() bool, done func(meta.Result, error)) {
	check := func() error {
		switch {
		case wanted() || mustBeAnswered(cmd):
			return nil
		case len(meta.Adds(cmd)) > 0:
			return meta.ErrWithdrawn
		}
		return meta.WithoutClient(cmd, askedAt)
	}
	send := func(cmd meta.Command, done func(meta.Result, error)) { b.metadata.DoIf(cmd, check, done) }
	meta.DoWhile(send, cmd, wanted, done)
}

// doAsOf applies what follows from a client's leaving, and spares what has been declared since that.
func (b *Broker) doAsOf(leftAt time.Duration, cmd meta.Command, done func(meta.Result, error)) {
	b.metadata.DoIf(cmd, func() error { return meta.WithoutClient(cmd, leftAt) }, done)
}
