package amqp

import "github.com/drover-mq/drover/internal/base/wire"

// Message is a published message in one allocation. It is what queues store,
// and it is never changed once it has been handed on.
//
//	version:1  length:1 exchange  length:1 routing key  length:4 header  body
//
// A dead letter in quarantine also names the queue that it came from. That is outside the header,
// which may be full, and which clients can write:
//
//	quarantinedVersion:1  length:1 queue  the message
//
// The accessors return parts of the message, not copies, unless it is packed. On bytes that are not
// a message they return nothing, and do not panic.
type Message []byte

const (
	messageVersion     = 1
	quarantinedVersion = 2
	envelopedVersion   = 3
	packedVersion      = 4
)

// NewMessage copies the parts into a message. A nil header means no properties.
func NewMessage(exchange, routingKey string, header Header, body []byte) Message {
	return append(StartMessage([]byte(exchange), []byte(routingKey), header, len(body)), body...)
}

// MessageBytes is the length of a message whose exchange and routing key have namesBytes together.
func MessageBytes(namesBytes int, header Header, bodyBytes int) int {
	return 7 + namesBytes + len(header) + bodyBytes
}

// StartMessage returns a message with an empty body, and room to append bodyBytes.
func StartMessage(exchange, routingKey []byte, header Header, bodyBytes int) Message {
	if len(header) == 0 {
		header = Header{0, 0}
	}
	b := wire.Uncleared(MessageBytes(len(exchange)+len(routingKey), header, bodyBytes))
	b = appendShort(append(b, messageVersion), exchange)
	return appendLong(appendShort(b, routingKey), []byte(header))
}

// Parts returns all parts of the message at the price of one.
func (m Message) Parts() (exchange, routingKey []byte, header Header, body []byte) {
	d := decoder{data: m}
	version := d.u8()
	if version == envelopedVersion {
		d.long()
		version = d.u8()
	}
	if version == quarantinedVersion {
		d.short()
		version = d.u8()
	}
	if version == packedVersion {
		head, body := unpack(d.rest())
		exchange, routingKey, header, _ = head.Parts()
		return exchange, routingKey, header, body
	}
	if version != messageVersion {
		return nil, nil, nil, nil
	}
	exchange, routingKey, header = d.short(), d.short(), d.long()
	return exchange, routingKey, header, d.rest()
}

// Quarantined returns a copy of the message that names the queue in which it died.
func (m Message) Quarantined(from string) Message {
	_, m = m.CutQuarantine()
	return append(appendShort(append(make([]byte, 0, 2+len(from)+len(m)), quarantinedVersion), from), m...)
}

// CutQuarantine undoes Quarantined. For any other message it returns no name.
func (m Message) CutQuarantine() (from []byte, _ Message) {
	if len(m) == 0 || m[0] != quarantinedVersion {
		return nil, m
	}
	d := decoder{data: m[1:]}
	from = d.short()
	return from, d.rest()
}

// Exchange returns the name of the exchange that the message was published to.
func (m Message) Exchange() []byte {
	exchange, _, _, _ := m.Parts()
	return exchange
}

// RoutingKey returns the key that the message was published with.
func (m Message) RoutingKey() []byte {
	_, key, _, _ := m.Parts()
	return key
}

// Header returns the properties as the publisher sent them.
func (m Message) Header() Header {
	_, _, header, _ := m.Parts()
	return header
}

// Properties parses the header.
func (m Message) Properties() (Properties, error) { return ParseProperties(m.Header()) }

// Body returns the payload.
func (m Message) Body() []byte {
	_, _, _, body := m.Parts()
	return body
}

// WithHeader returns a copy of the message with other properties.
func (m Message) WithHeader(header Header) Message {
	exchange, key, _, body := m.Parts()
	return append(StartMessage(exchange, key, header, len(body)), body...)
}
