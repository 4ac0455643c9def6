package device

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/mqtt"
)

// queueIDs is how many packet identifiers are for the messages of the session's queue. The rest are for retained ones.
const queueIDs = 60_000

func isRetainedID(id uint16) bool { return id > queueIDs }

// deliveries are the messages on their way to a client.
type deliveries struct {
	// unacked has the delivery tag of each packet identifier that is in use. That of a retained message is zero.
	unacked map[uint16]uint64
	// held wait for the CONNACK, or for the retained messages of some subscriptions, which holds counts.
	// A retained message could otherwise follow the one that has replaced it. So they begin with one that matches heldKeys.
	held     []broker.Delivery
	holds    int
	heldKeys []string
	// mayBeLost is nil until the client has had to do with QoS 0.
	mayBeLost func(broker.Delivery) bool

	lastRetainedID uint16
	// A page of retained messages is the only one until it has been written and acknowledged. pageAwaits counts both.
	pageAwaits int
	afterPage  func()
	pageMemory fair.Holder
	// readings wait for the retained messages of earlier subscriptions.
	readings       []meta.RetainedQuery
	waitingFilters int // of those
	isReading      bool
}

// Deliver implements broker.Sink.
func (c *Conn) Deliver(d broker.Delivery) {
	if c.deliveries.mayBeLost != nil || c.session.hasQoS0() || mqtt.QoSOf(d.Message) == 0 {
		c.watchLag()
	}
	switch ds := &c.deliveries; {
	case c.isLeaving(): // It goes back when the channel closes.
	case c.state == connecting || len(ds.held) > 0 || ds.holds > 0 && ds.mayReplaceRetained(d):
		ds.held = append(ds.held, d)
	default:
		c.send(d)
	}
}

// beginHold precedes a SUBSCRIBE.
func (ds *deliveries) beginHold(filters []string) {
	ds.holds++
	for _, filter := range filters {
		if key, invalid := mqtt.BindingKey(filter); invalid == nil {
			ds.heldKeys = append(ds.heldKeys, key)
		}
	}
	if len(ds.heldKeys) > meta.SubscriptionsMax {
		ds.heldKeys = []string{"#"}
	}
}

func (ds *deliveries) mayReplaceRetained(d broker.Delivery) bool {
	key := form.View(d.Message.RoutingKey())
	return slices.ContainsFunc(ds.heldKeys, func(held string) bool { return mqtt.Routes(held, key) })
}

// endHold follows the last retained message of a SUBSCRIBE.
func (c *Conn) endHold() {
	if c.deliveries.holds--; c.deliveries.holds == 0 {
		c.deliveries.heldKeys = nil
	}
	c.releaseHeld()
}

func (c *Conn) releaseHeld() {
	ds := &c.deliveries
	if c.state != open || c.hasDisconnected || ds.holds > 0 {
		return
	}
	held := ds.held
	ds.held = nil
	for _, d := range held {
		c.send(d)
	}
}

// qosOf repeats a message with QoS 1 whatever the subscriptions are now, since it may have had that the first time.
// isHidden says that the client is not to get it.
func (c *Conn) qosOf(d broker.Delivery) (qos byte, isHidden bool) {
	exchange, key, _, _ := d.Message.Parts()
	qos, isHidden = c.session.qosFor(form.View(key))
	switch {
	case isHidden && string(exchange) == mqtt.Exchange && !d.Redelivered:
		return 0, true
	case d.Redelivered:
		qos = 1
	}
	return min(qos, mqtt.QoSOf(d.Message)), false
}

// watchLag has messages with QoS 0 dropped if the client falls far behind.
func (c *Conn) watchLag() {
	if c.deliveries.mayBeLost == nil {
		c.deliveries.mayBeLost = func(d broker.Delivery) bool {
			qos, _ := c.qosOf(d)
			return qos == 0
		}
	}
	c.channel.ShedIfBehind(consumerTag, c.deliveries.mayBeLost)
}

func (c *Conn) send(d broker.Delivery) {
	qos, isHidden := c.qosOf(d)
	if qos == 1 {
		c.SendMessage(d, mqtt.Label{ID: c.deliveries.takeID(d)})
		return
	}
	switch {
	case isHidden:
		c.Skip(d.Tag)
	case d.Redelivered: // QoS 0 cannot flag a repeat, and promises none.
		c.broker.NoteSkipped(c.session.queue, traffic.QoS0Repeat)
		c.Skip(d.Tag)
	default:
		c.SendMessage(d, mqtt.Label{})
	}
	tag := d.Tag
	c.hub.loop.Defer(func() { c.channel.Settle(tag, false, broker.Ack) })
}

// takeID goes by the message's number in its queue. So it has the same identifier on the next connection, as MQTT
// demands, and an ack that a client has kept from the last one cannot remove another message.
func (ds *deliveries) takeID(d broker.Delivery) uint16 {
	id := uint16(d.Serial%queueIDs) + 1
	for ds.unacked[id] != 0 {
		id = id%queueIDs + 1
	}
	ds.noteUnacked(id, d.Tag)
	return id
}

func (ds *deliveries) noteUnacked(id uint16, tag uint64) {
	if ds.unacked == nil {
		ds.unacked = map[uint16]uint64{}
	}
	ds.unacked[id] = tag
}

// acknowledge ignores an identifier that is not in use. It may be from an earlier connection.
func (c *Conn) acknowledge(id uint16) {
	ds := &c.deliveries
	tag, isUnacked := ds.unacked[id]
	if delete(ds.unacked, id); len(ds.unacked) == 0 {
		ds.unacked = nil
	}
	switch {
	case !isUnacked:
	case isRetainedID(id):
		ds.pageAdvanced()
	default:
		c.channel.Settle(tag, false, broker.Ack)
	}
}
