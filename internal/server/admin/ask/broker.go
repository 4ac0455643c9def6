package ask

import (
	"context"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Broker does, as an AMQP client would, the two things that need a queue's own
// log as well as the metadata. No permission limits it.
type Broker struct {
	Loop   loop.Loop
	Broker *broker.Broker
}

// DeleteQueue seals and deletes a queue.
func (b Broker) DeleteQueue(ctx context.Context, vhost, name string, ifUnused, ifEmpty bool) error {
	return b.onChannel(ctx, vhost, func(ch *broker.Channel, done func(int, *amqp.Error)) {
		ch.DeleteQueue(name, ifUnused, ifEmpty, done)
	})
}

// PurgeQueue drops a queue's ready messages.
func (b Broker) PurgeQueue(ctx context.Context, vhost, name string) error {
	return b.onChannel(ctx, vhost, func(ch *broker.Channel, done func(int, *amqp.Error)) { ch.PurgeQueue(name, done) })
}

func (b Broker) onChannel(ctx context.Context, vhost string, use func(*broker.Channel, func(int, *amqp.Error))) error {
	if b.Broker == nil {
		return meta.Errorf(meta.Refused, "this node cannot do that over HTTP: use an AMQP client")
	}
	_, err := await(ctx, b.Loop, func(done func(int, error)) {
		conn := b.Broker.ConnectTrusted(vhost)
		use(conn.OpenChannel(nil), func(messages int, err *amqp.Error) {
			b.Loop.Post(func() { conn.Close(nil) })
			done(messages, asMeta(err))
		})
	})
	return err
}

func asMeta(err *amqp.Error) error {
	if err == nil {
		return nil
	}
	kind := meta.Unavailable
	switch err.Code {
	case amqp.NotFound:
		kind = meta.NotFound
	case amqp.PreconditionFailed, amqp.ResourceLocked, amqp.AccessRefused:
		kind = meta.Precondition
	}
	return meta.Errorf(kind, "%s", err.Text)
}
