package amqp

import "iter"

// SectionsField names the header in which a message that was published over AMQP 1.0 keeps its own sections. Clients never see it.
const SectionsField = "x-drover-1.0"

// LongMessageIDField names the header that holds such a message's ID if that is binary, or too long for the property.
const LongMessageIDField = "x-message-id"

// PublishedID returns the message ID that the publisher set, over either protocol.
// Queues call it as they apply entries from before version.Fourth, so its result must not change.
func (h Header) PublishedID() []byte {
	if id := h.MessageID(); id != nil || !h.HasField(SectionsField) {
		return id
	}
	return h.FieldText(LongMessageIDField)
}

// WithoutSections returns the header as readers over AMQP 0-9-1 and HTTP see it.
func (h Header) WithoutSections() Header {
	if !h.HasTable() || !h.HasField(SectionsField) {
		return h
	}
	return h.WithoutField(SectionsField).WithoutEmptyTable()
}

// RawProperties holds the bytes of each property, without any length before them, or nil for one that is absent.
// It serves where Properties would allocate too much.
type RawProperties struct {
	ContentType, ContentEncoding, Headers, DeliveryMode, Priority, CorrelationID, ReplyTo []byte
	Expiration, MessageID, Timestamp, Type, UserID, AppID                                 []byte
}

// Raw splits the header into its properties, which are parts of it.
func (h Header) Raw() RawProperties {
	var v [propClusterID][]byte
	d := decoder{data: h}
	flags := d.u16()
	for prop := range v {
		if flags&propFlag(prop) != 0 {
			v[prop] = d.property(prop)
		}
	}
	return RawProperties{v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7], v[8], v[9], v[10], v[11], v[12]}
}

// Append appends the properties as a Header. It leaves out a short string that is too long.
func (p *RawProperties) Append(b []byte) Header {
	start, flags := len(b), uint16(0)
	b = append(b, 0, 0)
	for prop, v := range &[...][]byte{
		p.ContentType, p.ContentEncoding, p.Headers, p.DeliveryMode, p.Priority, p.CorrelationID, p.ReplyTo,
		p.Expiration, p.MessageID, p.Timestamp, p.Type, p.UserID, p.AppID,
	} {
		if v == nil || prop != propHeaders && len(v) > ShortStringMax {
			continue
		}
		switch flags |= propFlag(prop); prop {
		case propHeaders:
			b = appendLong(b, v)
		case propDeliveryMode, propPriority, propTimestamp:
			b = append(b, v...)
		default:
			b = appendShort(b, v)
		}
	}
	be.PutUint16(b[start:], flags)
	return b
}

// RawFields yields each key of a table's encoded fields, and the encoding of its value, which starts with the type's tag.
// It stops at a field that is malformed.
func RawFields(fields []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for d := (decoder{data: fields}); d.left() > 0; {
			if key, value := d.short(), d.rawValue(); d.err != nil || !yield(key, value) {
				return
			}
		}
	}
}

func (d *decoder) rawValue() []byte {
	from := d.rest()
	d.value(0, false)
	return from[:len(from)-d.left()]
}

// DecodeValue decodes a value that RawFields has yielded.
func DecodeValue(value []byte) any {
	d := decoder{data: value}
	return d.value(0, true)
}

// AppendValue appends the encoding of a value, its tag included. It panics on a type that a table cannot hold.
func AppendValue(b []byte, v any) []byte {
	b, err := appendValue(b, v)
	if err != nil {
		panic(err)
	}
	return b
}
