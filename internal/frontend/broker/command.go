package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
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
