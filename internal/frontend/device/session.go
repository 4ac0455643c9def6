package device

import (
	"cmp"
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

const (
	consumerTag = "mqtt"
	// prefetch bounds the messages that a client has been sent and has not acknowledged.
	prefetch = 128
	// resumePatience is how long a CONNACK waits for the session's queue. After that the client can publish meanwhile.
	resumePatience = time.Second
	// consumePatience is how long a connection tries to become the consumer of that queue.
	consumePatience = time.Minute
)

var consumePauses = backoff.Policy{First: 20 * time.Millisecond, Most: 500 * time.Millisecond}

// randomText has mqtt.TailBytes.
func (h *Hub) randomText() string { return fmt.Sprintf("%08x", h.loop.Rand().Uint32()) }

// session is a client's queue and its bindings. The queue is made by the first subscription.
type session struct {
	conn    *Conn
	isClean bool
	queue   string // empty while there is none
	// bindings are in order. A key can have one for each QoS.
	bindings []meta.Subscription
	// former are those that the client has given up on this connection. The queue may still have their messages.
	former []meta.Subscription
	retry  *loop.Timer
}

// begin resumes or deletes the persistent session that the metadata has found, if it has.
func (s *session) begin(q *meta.Queue, found *meta.Attachment, done func(isPresent bool)) {
	switch c := s.conn; {
	case q == nil:
		done(false)
	case s.isClean || found.IsDiscarded:
		c.channel.DiscardQueue(q, func(err *amqp.Error) {
			if err != nil {
				c.fail(err)
				return
			}
			done(false)
		})
	default:
		s.queue, s.bindings = q.Name, found.Subscriptions
		s.resume(done)
	}
}

func (s *session) resume(done func(isPresent bool)) {
	c := s.conn
	if err := c.broker.MayUseQueue(auth.Read, s.queue); err != nil {
		c.fail(err)
		return
	}
	if !c.isServing() {
		done(true)
		return
	}
	patience := c.hub.loop.After(resumePatience, func() { done(true) })
	s.consume(func(err *amqp.Error) {
		hasExpired, isAwaited := err != nil && err.Code == amqp.NotFound, patience.Pending()
		patience.Stop()
		if hasExpired && isAwaited {
			s.queue, s.bindings = "", nil
		} else if err != nil {
			c.failSession(err)
		}
		if isAwaited {
			done(!hasExpired)
		}
	})
}

// consume asks to be the queue's only consumer, which keeps the order through a takeover. The queue refuses that
// until the earlier connection has given back what it held, or its node has been fenced.
func (s *session) consume(done func(*amqp.Error)) {
	c := s.conn
	giveUpAt, attempts := c.hub.loop.Now()+consumePatience, 0
	var attempt func()
	attempt = func() {
		c.channel.ConsumeAside(broker.Consume{Queue: s.queue, Tag: consumerTag, Exclusive: true}, func(err *amqp.Error) {
			isInUse := err != nil && err.Code == amqp.AccessRefused && c.broker.MayUseQueue(auth.Read, s.queue) == nil
			if isInUse && !c.isLeaving() && c.hub.loop.Now() < giveUpAt {
				s.retry = c.hub.loop.After(consumePauses.Pause(attempts), attempt)
				attempts++
				return
			}
			done(err)
		})
	}
	c.channel.Qos(prefetch, 0, false, func(*amqp.Error) {}) // It fails only if the next step does.
	attempt()
}

// declare makes the queue, unless there is one.
func (s *session) declare(qos byte, done func(*amqp.Error)) {
	c := s.conn
	if s.queue != "" {
		done(nil)
		return
	}
	d := broker.QueueDeclare{Name: mqtt.QueueName(c.client.Name, 1), Durable: true, Args: mqtt.QueueArguments(s.isClean, qos), IgnoresCounts: true}
	if s.isClean {
		d.Name, d.Durable, d.Exclusive = mqtt.CleanQueueName(c.client.Name, c.hub.randomText()), false, true
	} else if expiry := c.hub.sessionExpiry; expiry > 0 {
		d.Args["x-expires"] = expiry.Milliseconds()
	}
	if err := cmp.Or(c.broker.MayUseQueue(auth.Read, d.Name), c.broker.MayUseQueue(auth.Write, d.Name)); err != nil {
		done(err)
		return
	}
	c.channel.DeclareQueue(d, func(_ broker.QueueInfo, err *amqp.Error) {
		if err == nil {
			s.queue = d.Name
		}
		if err == nil && !c.isLeaving() {
			s.consume(func(err *amqp.Error) {
				if err != nil {
					c.failSession(err)
				}
			})
		}
		done(err)
	})
}
