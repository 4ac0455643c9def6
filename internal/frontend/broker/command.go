package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// sentAt is the earliest that a client can have sent what this node reads now.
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

// mayHaveLainUnread reports whether the running operation may have been sent during a standstill, to a Listener.
func (ch *Channel) mayHaveLainUnread() bool { return ch.conn.input != nil && ch.sentAt < ch.askedAt }

// isAwaited reports whether the client may still be waiting for the running operation.
func (ch *Channel) isAwaited() bool {
	if client, is := ch.sink.(Deserter); is && client.HasGone() {
		return false
	}
	return ch.isOpen() && !(ch.mayHaveLainUnread() && ch.conn.input.HasHungUp())
}

// doWhile is the broker's, for the running operation.
func (ch *Channel) doWhile(cmd meta.Command, wanted func() bool, done func(meta.Result, error)) {
	sentAt := ch.sentAt
	ch.afterCatchingUp(func() { ch.b.doWhile(cmd, sentAt, wanted, done) })
}

// afterCatchingUp calls start once isAwaited can be trusted, which after a standstill may take a ping.
func (ch *Channel) afterCatchingUp(start func()) {
	if !ch.mayHaveLainUnread() {
		start()
		return
	}
	ch.conn.input.AfterCatchingUp(start)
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

// doWhile applies a client's command. Once wanted reports false, meta.WithoutClient says whether it is still sent.
func (b *Broker) doWhile(cmd meta.Command, sentAt time.Duration, wanted func() bool, done func(meta.Result, error)) {
	check := func() error {
		if !wanted() {
			return meta.WithoutClient(cmd, sentAt)
		}
		return nil
	}
	send := func(cmd meta.Command, done func(meta.Result, error)) { b.metadata.DoIf(cmd, check, done) }
	if left, _ := b.sessions.Thaw(); left > 0 { // The client's close may yet be unread.
		b.loop.After(left, func() { meta.DoWhile(send, cmd, wanted, done) })
		return
	}
	meta.DoWhile(send, cmd, wanted, done)
}

// doAsOf applies what follows from a client's leaving, and spares what has been declared since that.
func (b *Broker) doAsOf(leftAt time.Duration, cmd meta.Command, done func(meta.Result, error)) {
	b.metadata.DoIf(cmd, func() error { return meta.WithoutClient(cmd, leftAt) }, done)
}
