package gateway

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/device"
	"github.com/drover-mq/drover/internal/mqtt"
)

// A connection of MQTT has a single channel, and package device carries out its packets. It shares
// the lobby, the login, the budget, the writer and the ways of closing with those of AMQP.

// Dialect is what the clients of a port speak.
type Dialect uint8

// The dialects.
const (
	AMQP Dialect = iota // 0-9-1 or 1.0
	MQTT
	MQTTOverWebSocket
)

// The Protocol of a Connection that speaks MQTT, in RabbitMQ's spelling.
const (
	ProtocolMQTT      = "MQTT 3-1-1"
	protocolOlderMQTT = "MQTT 3-1-0"
	webPrefix         = "Web "
)

func (d Dialect) String() string {
	if d == AMQP {
		return "AMQP"
	}
	return "MQTT"
}

// deviceWire is a conn as its device.Conn sees it. Its channel answers for the client's bytes.
type deviceWire struct {
	*channel
	hello  *mqtt.Connect // until the device has it
	device *device.Conn  // nil until the broker has the connection
	// isOlder is as in mqtt.Connect.
	isOlder bool
	// hasClosedFrames says that its WebSocket has been sent a Close frame.
	hasClosedFrames bool
	// answeredAt is when a publish was last answered. mayOweAnswers says that the node is closing so soon after it that the client may have yet to read that.
	answeredAt    time.Duration
	mayOweAnswers atomic.Bool
}

// deviceBroker leaves the close of the broker's connection to the device, which may first have packets to carry out.
type deviceBroker struct {
	brokerConn
	device *device.Conn
}

func (b deviceBroker) Close(func()) { b.device.End(false) }
func (b deviceBroker) Evict(func()) { b.device.End(true) }

// start follows the broker's Connect.
func (w *deviceWire) start() {
	c, hello := w.conn, w.hello
	w.hello, w.device = nil, c.server.opts.Devices.Connect(w, c.broker.(realConn).Conn, hello)
	c.broker = deviceBroker{c.broker, w.device}
	c.addChannel(w.channel, w.device.Channel())
	w.device.Start(hello)
}

func (w *deviceWire) receive(e *event) {
	c := w.conn
	if packet, isPacket := e.performative.(*mqtt.Packet); isPacket && w.device != nil {
		w.device.Receive(packet, e.costBytes)
		return
	}
	if e.err != nil {
		c.fail(e.err, 0)
	}
	c.free(e.costBytes)
}

// sayClose can give a reason only in place of the CONNACK.
func (w *deviceWire) sayClose(err *amqp.Error) {
	if w.conn.said.advance(saidFirst) {
		w.Send(mqtt.ConnAck(mqtt.CodeOf(err), false))
	}
	w.mayOweAnswers.Store(w.answeredAt != 0 && w.conn.loop.Now()-w.answeredAt < writeTimeout)
	w.closeFrames()
	w.conn.push(output{kind: outEnd})
	if w.device != nil {
		w.device.Shut(err == w.conn.eviction)
	}
}

// Accept implements device.Wire.
func (w *deviceWire) Accept(isSessionPresent bool) {
	if w.conn.said.advance(saidFirst) {
		w.Send(mqtt.ConnAck(mqtt.Accepted, isSessionPresent && !w.isOlder))
	}
}

// Send implements device.Wire.
func (w *deviceWire) Send(packet []byte) { w.conn.push(output{kind: outPacket, message: packet}) }

// SendMessage implements device.Wire.
func (w *deviceWire) SendMessage(d broker.Delivery, l mqtt.Label) {
	o := output{kind: outPublish, message: d.Message, channel: l.ID, multiple: l.IsRetained}
	if d.Tag != 0 {
		w.sentTag, o.tag, o.passTo = d.Tag, d.Tag, w.channel
	}
	if l.ID != 0 {
		o.redelivered, o.lease = d.Redelivered, d.Lease
	}
	w.conn.push(o)
}

// Skip implements device.Wire.
func (w *deviceWire) Skip(tag uint64) {
	w.AfterSending(func() { w.passed(tag) })
}

// AfterSending implements device.Wire.
func (w *deviceWire) AfterSending(done func()) { w.conn.push(output{kind: outMark, written: done}) }

// HoldsPublishes implements device.Wire.
func (w *deviceWire) HoldsPublishes() bool { return w.conn.holdsPublishes() }

// Working implements device.Wire.
func (w *deviceWire) Working(publishes int) {
	if publishes < 0 {
		w.answeredAt = w.conn.loop.Now()
	}
	w.conn.unanswered += publishes
	w.conn.publishing += publishes
	w.conn.flushLater()
}

// Free implements device.Wire.
func (w *deviceWire) Free(costBytes int64) { w.conn.free(costBytes) }

// Note implements device.Wire.
func (w *deviceWire) Note(what string, err *amqp.Error) {
	c := w.conn
	c.server.opts.Health.Refused(err.Limit, err.Text)
	c.server.logLimited(slog.LevelWarn, what, "connection", c.info.Name, "user", c.info.User, "reason", err.Text)
}

// Fail implements device.Wire.
func (w *deviceWire) Fail(err *amqp.Error) { w.conn.fail(err, 0) }

// Cut implements device.Wire.
func (w *deviceWire) Cut(err *amqp.Error) {
	w.conn.fail(err, 0)
	w.conn.abort()
}

// HangUp implements device.Wire.
func (w *deviceWire) HangUp() {
	w.closeFrames()
	w.conn.end()
}

// Age implements device.Wire.
func (w *deviceWire) Age() time.Duration {
	return max(0, time.Since(time.UnixMilli(w.conn.info.ConnectedUnixMillis)))
}

// addPacket appends a whole packet.
func (e *encoding) addPacket(packet []byte, t *terms) {
	e.bytes = append(t.appendFrameHeader(e.bytes, len(packet)), packet...)
}

// addPublishHead appends all of a PUBLISH but its payload, and returns that.
func (e *encoding) addPublishHead(o *output, t *terms) (payload []byte) {
	payload = o.message.Body()
	e.head = mqtt.AppendPublish(e.head[:0], o.message, mqtt.Label{ID: o.channel, IsRetained: o.multiple}, o.redelivered)
	e.bytes = t.appendFrameHeader(e.bytes, len(e.head)+len(payload))
	if o.passTo != nil {
		e.noteFlag(o, len(e.bytes))
	}
	e.bytes = append(e.bytes, e.head...)
	return payload
}

// writeLargePublish is writeLarge for MQTT.
func (c *conn) writeLargePublish(o *output, e *encoding) (open bool) {
	for payload := e.addPublishHead(o, &c.terms); len(payload) > 0; {
		n := min(len(payload), writeBytes)
		if e.bytes, payload = append(e.bytes, payload[:n]...), payload[n:]; !c.writeOut(e, 0) {
			return false
		}
	}
	return true
}
