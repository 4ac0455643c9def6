package device

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/mqtt"
)

// The metadata owns a session's subscriptions, and an operator or a restore may change them at any time. So each filter
// of a SUBSCRIBE or an UNSUBSCRIBE is a command, whatever the connection's own list says. That only tells the QoS of deliveries.

// sharedPrefix begins a shared subscription at some other brokers.
const sharedPrefix = "$share/"

func compareBindings(a, b meta.Subscription) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.QoS, b.QoS))
}

// change carries out a SUBSCRIBE or an UNSUBSCRIBE, one filter after another.
func (s *session) change(p *mqtt.Packet, done func()) {
	if p.Type == mqtt.Subscribe {
		s.conn.deliveries.beginHold(p.Filters)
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
		ch.unsubscribe(p.Filters[i])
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
	if strings.HasPrefix(filter, sharedPrefix) {
		ch.note(0, amqp.Errorf(amqp.PreconditionFailed, "Drover has no shared subscriptions: have the workers consume from one queue over AMQP"))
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
		ch.bind(wanted, replaced)
	})
}

func (ch *change) unsubscribe(filter string) {
	c, b := ch.conn, ch.binding(meta.Subscription{})
	key, invalid := mqtt.BindingKey(filter)
	if persistent := mqtt.QueueName(c.client.Name, 1); ch.queue == "" && !ch.isClean && c.broker.MayUseQueue(auth.Write, persistent) == nil {
		b.Destination = persistent // A restore may have made it since the CONNECT.
	}
	removed := func(err *amqp.Error) {
		if err == nil {
			ch.forget(key)
		}
		ch.note(0, err)
	}
	switch b.Key = key; {
	case invalid != nil || b.Destination == "":
		ch.note(0, nil)
	case c.hub.isSeventh():
		c.channel.Unsubscribe(b, removed)
	default:
		ch.unbindEach(key, []byte{0, 1}, removed)
	}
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
	bound := func(err *amqp.Error) {
		if err == nil {
			s.bindings = slices.DeleteFunc(s.bindings, func(other meta.Subscription) bool { return other.Key == b.Key })
			i, _ := slices.BinarySearchFunc(s.bindings, b, compareBindings)
			s.bindings = slices.Insert(s.bindings, i, b)
			s.review(b) // The rights may have changed meanwhile.
		}
		if b.QoS == 0 { // The client may be behind already.
			s.conn.watchLag()
		}
		done(err)
	}
	if s.conn.hub.isSeventh() {
		s.conn.channel.Resubscribe(s.binding(b), bound)
	} else {
		s.bindThenUnbind(b, bound)
	}
}

// review ends a clean session that has a subscription which its user could no longer make. Its client then subscribes again, and is told.
// A persistent one would have a gap that nothing tells of: see journal/bugs/access-outlasts-its-removal.md.
func (s *session) review(bindings ...meta.Subscription) {
	if !s.isClean {
		return
	}
	for _, b := range bindings {
		if err := s.conn.broker.MaySubscribe(b.Key); err != nil {
			s.conn.failSession(err)
			return
		}
	}
}

// forget follows an UNSUBSCRIBE.
func (s *session) forget(key string) {
	hasKey := func(b meta.Subscription) bool { return b.Key == key }
	for _, b := range s.bindings {
		if hasKey(b) && !slices.Contains(s.former, b) && len(s.former) < meta.SubscriptionsMax {
			s.former = append(s.former, b)
		}
	}
	s.bindings = slices.DeleteFunc(s.bindings, hasKey)
}

// qosFor returns the greatest QoS of the subscriptions that match a routing key. It is 1 if there is none, nor has been on this
// connection: the message may have been sent to the queue by name. isHidden says that only a wildcard has routed it, which does not match it in MQTT.
func (s *session) qosFor(key string) (qos byte, isHidden bool) {
	qos, isMatched, isHidden := qosAmong(s.bindings, key)
	if isMatched {
		return qos, false
	}
	qos, isMatched, wasHidden := qosAmong(s.former, key)
	if isMatched {
		return qos, false
	}
	return 1, isHidden || wasHidden
}

func qosAmong(bindings []meta.Subscription, key string) (qos byte, isMatched, isHidden bool) {
	for _, b := range bindings {
		switch {
		case !mqtt.Routes(b.Key, key):
		case !mqtt.Matches(b.Key, key):
			isHidden = true
		case b.QoS == 1:
			return 1, true, false
		default:
			isMatched = true
		}
	}
	return 0, isMatched, isHidden
}
