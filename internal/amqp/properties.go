package amqp

import (
	"errors"
	"math"
	"strconv"
	"time"
)

// Header is a message's properties as they are on the wire: two bytes of flags,
// then each property whose flag is set. Its methods do not allocate unless they
// return something new, and treat a malformed header as lacking the property.
type Header []byte

// The properties, in their order on the wire.
const (
	propContentType = iota
	propContentEncoding
	propHeaders
	propDeliveryMode
	propPriority
	propCorrelationID
	propReplyTo
	propExpiration
	propMessageID
	propTimestamp
	propType
	propUserID
	propAppID
	propClusterID
	propCount
)

func propFlag(prop int) uint16 { return 0x8000 >> prop }

var errFlags = errors.New("amqp: unknown property flags")

// property reads a property's value, without any length before it.
func (d *decoder) property(prop int) []byte {
	switch prop {
	case propHeaders:
		return d.long()
	case propDeliveryMode, propPriority:
		return d.take(1)
	case propTimestamp:
		return d.take(8)
	}
	return d.short()
}

// seek returns a decoder that stands where a property is or would be.
func (h Header) seek(prop int) (d decoder, present bool) {
	d = decoder{data: h}
	flags := d.u16()
	for p := range prop {
		if flags&propFlag(p) != 0 {
			d.property(p)
		}
	}
	return d, flags&propFlag(prop) != 0
}

// get returns a property's value, or nil if it is absent.
func (h Header) get(prop int) []byte {
	if len(h) < 2 || be.Uint16(h)&propFlag(prop) == 0 {
		return nil
	}
	d, _ := h.seek(prop)
	return d.property(prop)
}

// Check reports whether the header is well formed, its table included. One that
// is not would break every consumer that it was delivered to.
func (h Header) Check() error {
	d, _ := h.seek(propCount)
	if err := d.finish(); err != nil {
		return err
	}
	if be.Uint16(h)&(propFlag(propCount-1)-1) != 0 {
		return errFlags
	}
	d = decoder{data: h.get(propHeaders)}
	d.fields(0, false)
	return d.err
}

// ReplyTo returns the reply-to property, or nil if it is absent.
func (h Header) ReplyTo() []byte { return h.get(propReplyTo) }

// CorrelationID returns the correlation-id property, or nil if it is absent.
func (h Header) CorrelationID() []byte { return h.get(propCorrelationID) }

// MessageID returns the message-id property, or nil if it is absent.
func (h Header) MessageID() []byte { return h.get(propMessageID) }

// Timestamp returns the eight bytes of the timestamp property, or nil if it is absent.
func (h Header) Timestamp() []byte { return h.get(propTimestamp) }

// Priority returns the priority property, if there is one.
func (h Header) Priority() (priority uint8, ok bool) {
	if b := h.get(propPriority); len(b) == 1 {
		return b[0], true
	}
	return 0, false
}

// UserID returns the user-id property, or nil if it is absent.
func (h Header) UserID() []byte { return h.get(propUserID) }

// Expiration returns the expiration property, or nil if it is absent.
func (h Header) Expiration() []byte { return h.get(propExpiration) }

// ttlMax is RabbitMQ's bound on an expiration: ten years.
const ttlMax = 10 * 365 * 24 * time.Hour

// TTL returns the expiration as a duration, if there is one and it is valid.
func (h Header) TTL() (time.Duration, bool) {
	text := h.Expiration()
	if text == nil {
		return 0, false
	}
	ms, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || ms < 0 || ms > ttlMax.Milliseconds() {
		return 0, false
	}
	return time.Duration(ms) * time.Millisecond, true
}

// OriginField names a header, and the capability of a broker that lets an impersonator set it. It holds the exchange
// and the routing key with which a message was first published, on the broker that it was moved from.
const OriginField = "x-drover-origin"

// SpareField names an argument of a passive declare. Without it, a node of v0.4.0 or earlier deletes a non-durable queue whose node is stopped.
const SpareField = "x-drover-spare"

// Origin returns what OriginField holds, and whether the header has a valid one.
func (h Header) Origin() (exchange, routingKey string, ok bool) {
	field, _ := h.Field(OriginField)
	pair, _ := field.([]any)
	if len(pair) != 2 {
		return "", "", false
	}
	exchange, hasExchange := pair[0].(string)
	routingKey, hasKey := pair[1].(string)
	return exchange, routingKey, hasExchange && hasKey && max(len(exchange), len(routingKey)) <= math.MaxUint8
}

// Field returns one value from the headers table.
func (h Header) Field(key string) (any, bool) {
	for d := (decoder{data: h.get(propHeaders)}); d.left() > 0; {
		found := string(d.short()) == key
		if v := d.value(0, found); found {
			return v, d.err == nil
		}
	}
	return nil, false
}

// HasField reports whether the headers table has a key. It decodes no value.
func (h Header) HasField(key string) bool {
	for d := (decoder{data: h.get(propHeaders)}); d.left() > 0; d.value(0, false) {
		if string(d.short()) == key {
			return true
		}
	}
	return false
}

// WithField returns a copy of the header with one value set in its table. All
// other bytes stay as they were.
func (h Header) WithField(key string, value any) Header {
	return h.replaceField(key, appendTable(nil, Table{key: value})[4:])
}

// WithoutField returns a copy of the header that lacks one key of its table.
func (h Header) WithoutField(key string) Header { return h.replaceField(key, nil) }

func (h Header) replaceField(key string, field []byte) Header {
	d, present := h.seek(propHeaders)
	before := h[:len(h)-d.left()]
	var old decoder
	if present {
		old = decoder{data: d.long()}
	}
	if d.err != nil {
		return h
	}
	b := append(make([]byte, 0, len(h)+4+len(field)), before...)
	be.PutUint16(b, be.Uint16(b)|propFlag(propHeaders))
	b = append(b, 0, 0, 0, 0)
	for old.left() > 0 {
		from := old.rest()
		keep := string(old.short()) != key
		if old.value(0, false); keep {
			b = append(b, from[:len(from)-old.left()]...)
		}
	}
	return append(setLength(append(b, field...), len(before)+4), d.rest()...)
}

// Properties is a parsed Header. A zero value stands for an absent property.
type Properties struct {
	ContentType, ContentEncoding   string
	Headers                        Table
	DeliveryMode                   uint8
	Priority                       *uint8 // A quorum queue ranks the priority 0 below having none.
	CorrelationID, ReplyTo         string
	Expiration, MessageID          string
	Timestamp                      uint64 // seconds since 1970
	Type, UserID, AppID, ClusterID string
}

// fields lists the properties in their order on the wire.
func (p *Properties) fields() [propCount]any {
	return [...]any{
		&p.ContentType, &p.ContentEncoding, &p.Headers, &p.DeliveryMode, &p.Priority, &p.CorrelationID, &p.ReplyTo,
		&p.Expiration, &p.MessageID, &p.Timestamp, &p.Type, &p.UserID, &p.AppID, &p.ClusterID,
	}
}

// ParseProperties decodes a header.
func ParseProperties(h Header) (Properties, error) {
	var p Properties
	d := decoder{data: h}
	flags := d.u16()
	for prop, field := range p.fields() {
		if flags&propFlag(prop) != 0 {
			d.field(field)
		}
	}
	return p, d.finish()
}

// Encode returns the properties as a header.
func (p Properties) Encode() Header { return p.EncodeWith(Presence{}) }

// Presence says which numbers a header has, for whoever must tell 0 from none.
type Presence struct{ DeliveryMode, Timestamp bool }

// Presence reads that from a sound header.
func (h Header) Presence() Presence {
	flags := be.Uint16(h)
	return Presence{flags&propFlag(propDeliveryMode) != 0, flags&propFlag(propTimestamp) != 0}
}

// EncodeWith is Encode, and also has some numbers if they are 0.
func (p Properties) EncodeWith(has Presence) Header {
	b := make([]byte, 2, 64)
	var flags uint16
	for prop, field := range p.fields() {
		if !isZero(field) || prop == propDeliveryMode && has.DeliveryMode || prop == propTimestamp && has.Timestamp {
			flags |= propFlag(prop)
			b = appendField(b, field)
		}
	}
	be.PutUint16(b, flags)
	return b
}

func isZero(field any) bool {
	switch f := field.(type) {
	case *string:
		return *f == ""
	case *uint8:
		return *f == 0
	case **uint8:
		return *f == nil
	case *uint64:
		return *f == 0
	}
	return *field.(*Table) == nil
}
