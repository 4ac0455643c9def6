package device

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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
	// bindings are in order. A key has two while its QoS is being changed.
	bindings []meta.Subscription
	retry    *loop.Timer
}

func compareBindings(a, b meta.Subscription) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.QoS, b.QoS))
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

// change carries out a SUBSCRIBE or an UNSUBSCRIBE, one filter after another.
func (s *session) change(p *mqtt.Packet, done func()) {
	if p.Type == mqtt.Subscribe {
		s.conn.deliveries.holds++
	}
	(&change{session: s, packet: p, done: done}).next()
}

type change struct {
	*session
	packet *mqtt.Packet
	// granted has a code for each filter so far, and made has those that were not refused.
	granted   []byte
	made      []meta.Subscription
	hasFailed bool
	done      func()
}

func (ch *change) next() {
	c, p, i := ch.conn, ch.packet, len(ch.granted)
	switch subscribes := p.Type == mqtt.Subscribe; {
	case c.state >= aborted, ch.hasFailed, c.attachedAt == 0, ch.isClean && !c.isServing():
		ch.done()
	case i < len(p.Filters) && subscribes:
		ch.subscribe(p.Filters[i], min(p.QoSs[i], 1))
	case i < len(p.Filters):
		key, _ := mqtt.BindingKey(p.Filters[i]) // An invalid filter has no binding.
		ch.unbind(key, []byte{0, 1}, func(err *amqp.Error) { ch.note(0, err) })
	case subscribes:
		c.sendRetained(ch.made, mqtt.SubAck(p.ID, ch.granted), ch.done)
	default:
		c.answer(mqtt.Answer(mqtt.UnsubAck, p.ID))
		ch.done()
	}
}

// note takes the outcome for one filter. Only a verdict can be told to the client. Otherwise the binding may exist or not.
func (ch *change) note(qos byte, err *amqp.Error) {
	c := ch.conn
	switch isVerdict := err != nil && (err.Code == amqp.AccessRefused || err.Code == amqp.PreconditionFailed); {
	case isVerdict && ch.packet.Type == mqtt.Subscribe:
		c.Note("refused an MQTT subscription", err)
		qos = mqtt.Refused
	case err != nil:
		ch.hasFailed = true
		c.failSession(err)
	}
	c.noteProgress()
	ch.granted = append(ch.granted, qos)
	c.hub.loop.Post(ch.next)
}

func (ch *change) subscribe(filter string, qos byte) {
	key, invalid := mqtt.BindingKey(filter)
	if invalid != nil {
		ch.note(0, amqp.Errorf(amqp.PreconditionFailed, "%v", invalid))
		return
	}
	wanted := meta.Subscription{Key: key, QoS: qos}
	if len(ch.bindings) >= meta.SubscriptionsMax && !ch.has(key, 0) && !ch.has(key, 1) {
		ch.note(0, amqp.Errorf(amqp.PreconditionFailed, "a session may have %d subscriptions", meta.SubscriptionsMax))
		return
	}
	replaced := func(err *amqp.Error) {
		if err == nil {
			ch.made = append(ch.made, wanted)
		}
		ch.note(qos, err)
	}
	ch.declare(min(slices.Max(ch.packet.QoSs), 1), func(err *amqp.Error) {
		if err != nil {
			replaced(err)
			return
		}
		ch.bind(wanted, func(err *amqp.Error) {
			if err != nil {
				replaced(err)
				return
			}
			ch.unbind(key, []byte{1 - qos}, replaced)
		})
	})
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

func (s *session) has(key string, qos byte) bool {
	_, isFound := slices.BinarySearchFunc(s.bindings, meta.Subscription{Key: key, QoS: qos}, compareBindings)
	return isFound
}

func (s *session) hasQoS0() bool {
	return slices.ContainsFunc(s.bindings, func(b meta.Subscription) bool { return b.QoS == 0 })
}

func (s *session) binding(b meta.Subscription) broker.Binding {
	return broker.Binding{Source: mqtt.Exchange, Destination: s.queue, Key: b.Key, Args: mqtt.BindingArguments(b.QoS)}
}

// bind asks even for a binding that it has. That checks the permission, and waits until every node routes by it.
func (s *session) bind(b meta.Subscription, done func(*amqp.Error)) {
	s.conn.channel.Bind(s.binding(b), func(err *amqp.Error) {
		if i, isFound := slices.BinarySearchFunc(s.bindings, b, compareBindings); err == nil && !isFound {
			s.bindings = slices.Insert(s.bindings, i, b)
		}
		if b.QoS == 0 { // The client may be behind already.
			s.conn.watchLag()
		}
		done(err)
	})
}

// unbind removes the bindings that a key has with each QoS.
func (s *session) unbind(key string, qoss []byte, done func(*amqp.Error)) {
	i := slices.IndexFunc(qoss, func(qos byte) bool { return s.has(key, qos) })
	if i < 0 {
		done(nil)
		return
	}
	b := meta.Subscription{Key: key, QoS: qoss[i]}
	s.conn.channel.Unbind(s.binding(b), func(err *amqp.Error) {
		if err != nil {
			done(err)
			return
		}
		s.bindings = slices.DeleteFunc(s.bindings, func(other meta.Subscription) bool { return other == b })
		s.unbind(key, qoss[i+1:], done)
	})
}

// qosFor returns the greatest QoS of the subscriptions that match a routing key. It is 1 if there is none: the message was sent
// to the queue by name, or before an UNSUBSCRIBE. isHidden says that only a wildcard has routed it, which does not match it in MQTT.
func (s *session) qosFor(key string) (qos byte, isHidden bool) {
	isMatched := false
	for _, b := range s.bindings {
		switch {
		case !mqtt.Routes(b.Key, key):
		case !mqtt.Matches(b.Key, key):
			isHidden = true
		case b.QoS == 1:
			return 1, false
		default:
			isMatched = true
		}
	}
	if isMatched {
		return 0, false
	}
	return 1, isHidden
}
