package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
)

// SentAt is that for one client, which may be further behind than the node.
func (c *Conn) sentAt() time.Duration {
	earliest := c.b.node.SentAt()
	if c.input != nil {
		if frozeAt, isBehind := c.input.BehindSince(); isBehind {
			return min(frozeAt, earliest)
		}
	}
	return earliest
}

func (b *Broker) stoodStill(frozeAt time.Duration) {
	b.wokeAt = b.node.Loop.Now()
	for _, id := range slices.Sorted(maps.Keys(b.conns)) {
		if input := b.conns[id].input; input != nil {
			input.StoodStill(frozeAt)
		}
	}
}

// isAwaited reports whether the running operation is still wanted. A declare or a bind with no-wait does not ask: see doWhile.
func (t *topology) isAwaited() bool {
	return t.status.isOpen() && !t.status.sink.HasGone() && !t.isLate()
}

// isLate reports whether the running operation has no-wait, and the node has stood still since it can have been sent.
// Its client takes it for done, and may have published or bound through another node meanwhile.
func (t *topology) isLate() bool {
	if !t.status.isNoWait {
		return false
	}
	sentAt := min(t.conn.sentAt(), t.status.sentAt) // This notices a standstill that has only just ended.
	return sentAt < t.b.wokeAt
}

var errLate = amqp.Errorf(amqp.PreconditionFailed, "a purge, delete or unbind with no-wait was withdrawn, "+
	"since this node stood still before it was known to be done; send it again if it is still wanted")

// explainLateness replaces the error with which a purge, delete or unbind has been given up, if that was for being late.
func (t *topology) explainLateness(err *amqp.Error) *amqp.Error {
	if err != nil && err.Code == amqp.InternalError && t.isLate() {
		return errLate
	}
	return err
}

func (t *topology) explainingLateness(done answer[int]) answer[int] {
	return func(messages int, err *amqp.Error) { done(messages, t.explainLateness(err)) }
}

// doWhile applies a command for the running operation.
func (t *topology) doWhile(cmd meta.Command, wanted func() bool, done func(meta.Result, error)) {
	if t.conn.clientID != "" {
		cmd = meta.AsHolder(cmd, t.conn.owner)
	}
	if !t.status.isNoWait || len(meta.Adds(cmd)) == 0 {
		t.b.doWhile(cmd, t.status.askedAt, wanted, done)
		return
	}
	// Once its client has gone, a declare or a bind with no-wait yields to what has been removed since it was read.
	askedAt := t.status.askedAt
	t.b.node.Metadata.DoIf(cmd, func() error {
		if t.status.isOpen() || mustBeAnswered(cmd) {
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

func (t *topology) command(cmd meta.Command, done func(*amqp.Error)) {
	t.doWhile(cmd, t.isAwaited, func(_ meta.Result, err error) { done(fromMetadata(err)) })
}

// Forestall applies cmd, in the channel's vhost, if the user may delete what it names.
func (ch *Channel) Forestall(cmd meta.Forestall, done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		apply := func(refusal *amqp.Error) {
			if refusal != nil {
				done(refusal)
				return
			}
			ch.topology.command(cmd, done)
		}
		switch b := cmd.Binding; {
		case b != nil:
			if _, err := ch.topology.checkBinding(Binding{Source: b.Source, Destination: b.Destination, ToExchange: b.ToExchange, Key: b.Key}); err != nil {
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
	send := func(cmd meta.Command, done func(meta.Result, error)) { b.node.Metadata.DoIf(cmd, check, done) }
	meta.DoWhile(send, cmd, wanted, done)
}
