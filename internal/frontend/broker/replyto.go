package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Direct reply-to. A channel that consumes from the name replyTo gets an
// exclusive queue of its own, and that queue's name is put in the reply-to of
// its requests. Replies are then ordinary publishes, from any node.
const (
	replyTo          = "amq.rabbitmq.reply-to"
	replyQueuePrefix = replyTo + "."
)

func (ch *Channel) consumeReplies(c Consume, done answer[string]) {
	switch {
	case !c.NoAck:
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer cannot acknowledge"))
	case ch.replyQueue != "":
		done.refuse(amqp.Errorf(amqp.PreconditionFailed, "reply consumer already set"))
	default:
		ch.replyQueue = ch.b.randomName(replyQueuePrefix)
		ch.create(policy.Queue{VHost: ch.conn.vhost, Name: ch.replyQueue, Exclusive: true}, func(_ QueueInfo, err *amqp.Error) {
			if err != nil {
				done.refuse(err)
				return
			}
			ch.findQueue(ch.replyQueue, done.refuse, ch.subscription(c, done))
		})
	}
}

func (ch *Channel) dropReplyQueue() {
	if name := ch.replyQueue; name != "" {
		ch.replyQueue = ""
		ch.conn.discard(name)
	}
}

// addressReply returns the request m, asking for replies in this channel's queue.
func (ch *Channel) addressReply(m amqp.Message) (amqp.Message, *amqp.Error) {
	if ch.replyQueue == "" {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "fast reply consumer does not exist")
	}
	p, err := m.Properties()
	if err != nil {
		return nil, amqp.Errorf(amqp.PreconditionFailed, "invalid message: %v", err)
	}
	p.ReplyTo = ch.replyQueue
	return m.WithHeader(p.Encode()), nil
}

// declareReplyTo answers the declares by which a client asks whether direct
// reply-to is there, and a responder whether its requester still is.
func (ch *Channel) declareReplyTo(name string, done answer[QueueInfo]) {
	if name == replyTo {
		done(QueueInfo{Name: name, Consumers: 1}, nil)
		return
	}
	ch.b.metadata.LookupFresh(ch.conn.vhost, name, func(_ *meta.Queue, err error) {
		switch {
		case err == nil:
			done(QueueInfo{Name: name, Consumers: 1}, nil)
		case meta.KindOf(err) == meta.NotFound:
			done.refuse(notFound(aQueue, name, ch.conn.vhost))
		default:
			done.refuse(fromMetadata(err))
		}
	})
}
