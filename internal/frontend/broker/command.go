package broker

import (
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

func (ch *Channel) command(cmd meta.Command, done func(*amqp.Error)) {
	ch.b.doWhile(cmd, ch.sentAt, ch.isOpen, func(_ meta.Result, err error) { done(fromMetadata(err)) })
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
