package amqp1

import (
	"bytes"
	"encoding/hex"
	"net/url"
	"strconv"
	"sync"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
)

const (
	// encodedBodyType is the type property of a message whose body holds AMQP 1.0 sections.
	encodedBodyType = "amqp-1.0"
	uuidPrefix      = "urn:uuid:"
)

// scratch holds the buffers in which a header is put together.
type scratch struct {
	fields, header           []byte
	messageID, correlationID [len(uuidPrefix) + 36]byte
	expiration               [10]byte
	timestamp                [8]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// ToStored copies a delivery's payload into the form that queues keep. Without a target, the message goes to its property "to".
//
// That form is what a reader over AMQP 0-9-1 would get from RabbitMQ.
// So routing, expiry, priorities and dead-lettering need to know only one form.
//
// The conversion loses much, so the header amqp.SectionsField keeps the original sections from the message annotations on,
// less the bytes that became the body. Export puts the two together again. See journal/amqp-1-0-messages.md.
func ToStored(payload []byte, target *Address) (amqp.Message, *Error) {
	var s Sections
	switch err := s.Parse(payload); {
	case err != nil:
		return nil, err
	case target != nil:
		return s.store(*target)
	case s.To == nil:
		return nil, Errorf(PreconditionFailed, "a message on a link without a target needs an address in its property 'to'")
	}
	to, err := ParseAddress(string(s.To))
	if err != nil {
		err.Condition = PreconditionFailed
		return nil, err
	}
	return s.store(to)
}

func (s *Sections) store(to Address) (amqp.Message, *Error) {
	if len(s.UserID) > amqp.ShortStringMax { // It would be left out, and so escape the broker's check.
		return nil, Errorf(UnauthorizedAccess, "the user-id is longer than any user's name")
	}
	hollowBytes := len(s.annotationSection) + len(s.propertySections) + len(s.bodySections) + len(s.footerSection) - s.BodyBytes
	if hollowBytes > amqp.HeaderBytesMax {
		return nil, tooManyPropertyBytes()
	}
	buffers := scratches.Get().(*scratch)
	defer scratches.Put(buffers)
	p := s.basicProperties(buffers)
	c := converter{decoder: decoder{valuesLeft: hollowBytes + valuesSpare}}
	buffers.fields = s.appendHeaders(s.appendHollow(buffers.fields[:0], hollowBytes), &c, &p)
	p.Headers = buffers.fields
	if buffers.header = p.Append(buffers.header[:0]); len(buffers.header) > amqp.HeaderBytesMax {
		return nil, tooManyPropertyBytes()
	}
	if c.err != nil {
		return nil, c.failure("the message")
	}
	return s.AppendBody(amqp.StartMessage([]byte(to.Exchange), []byte(to.Key), buffers.header, s.BodyBytes)), nil
}

func tooManyPropertyBytes() *Error {
	return Errorf(ResourceLimitExceeded, "the message's properties, annotations and footer, together with their form in AMQP 0-9-1, take more than %d bytes (%w)",
		amqp.HeaderBytesMax, health.PropertyBytes)
}

// AppendBody appends the content of the data sections, or else the encoded body and footer.
func (s *Sections) AppendBody(b []byte) []byte {
	if s.hasEncodedBody() {
		return append(append(b, s.bodySections...), s.footerSection...)
	}
	for d := (decoder{rest: s.bodySections}); len(d.rest) > 0; {
		_, size := d.dataStart()
		b = append(b, d.take(size)...)
	}
	return b
}

// dataStart reads a data section up to its content.
func (d *decoder) dataStart() (start []byte, size uint32) {
	from := d.rest
	d.descriptor()
	size = d.dataSize()
	return from[:len(from)-len(d.rest)], size
}

// appendHollow appends amqp.SectionsField. It comes first, since of repeated keys the first counts.
func (s *Sections) appendHollow(b []byte, hollowBytes int) []byte {
	b = be.AppendUint32(append(appendKey(b, amqp.SectionsField), 'x'), uint32(hollowBytes))
	b = append(append(b, s.annotationSection...), s.propertySections...)
	if s.hasEncodedBody() {
		return b
	}
	for d := (decoder{rest: s.bodySections}); len(d.rest) > 0; {
		start, size := d.dataStart()
		d.take(size)
		b = append(b, start...)
	}
	return append(b, s.footerSection...)
}

// octets holds every byte, so that a property of one byte needs no buffer.
var octets = func() (all [256][1]byte) {
	for i := range all {
		all[i][0] = byte(i)
	}
	return all
}()

const persistent = 2

var encodedBodyTypeBytes = []byte(encodedBodyType)

func (s *Sections) basicProperties(buffers *scratch) amqp.RawProperties {
	p := amqp.RawProperties{
		ContentType: s.ContentType, ContentEncoding: s.ContentEncoding, AppID: s.GroupID, ReplyTo: queueOfAddress(s.ReplyTo),
		MessageID: idText(buffers.messageID[:0], s.MessageID), CorrelationID: idText(buffers.correlationID[:0], s.CorrelationID),
	}
	if len(s.UserID) > 0 {
		p.UserID = s.UserID
	}
	if s.Durable {
		p.DeliveryMode = octets[persistent][:]
	}
	if s.Priority.Set {
		p.Priority = octets[s.Priority.Value][:]
	}
	if s.TTLMillis.Set {
		p.Expiration = strconv.AppendUint(buffers.expiration[:0], uint64(s.TTLMillis.Value), 10)
	}
	if s.CreationTime.Or(-1).isCommon() {
		p.Timestamp = be.AppendUint64(buffers.timestamp[:0], uint64(s.CreationTime.Value/1000))
	}
	if s.hasEncodedBody() {
		p.Type = encodedBodyTypeBytes
	}
	return p
}

// queueOfAddress returns the name in a queue's address, and any other address as it is.
func queueOfAddress(address []byte) []byte {
	escaped, isQueue := bytes.CutPrefix(address, []byte(queuePrefix))
	if !isQueue {
		return address
	}
	name, err := url.PathUnescape(string(escaped))
	if err != nil {
		return nil
	}
	return []byte(name)
}

// idText returns an ID as text, or nil if it has none.
func idText(buffer []byte, id Raw) []byte {
	switch format, content := id.split(); {
	case format == fUUID:
		return appendURN(buffer, content)
	case isUlong(format):
		return strconv.AppendUint(buffer, unsigned(content), 10)
	}
	return id.text()
}

func appendURN(b, uuid []byte) []byte {
	b = hex.AppendEncode(append(b, uuidPrefix...), uuid[:4])
	for _, group := range [...][]byte{uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:]} {
		b = hex.AppendEncode(append(b, '-'), group)
	}
	return b
}

func isExtension(key []byte) bool { return bytes.HasPrefix(key, []byte("x-")) }

// keepsName reports whether an annotation becomes a header of the same name.
func keepsName(annotation []byte) bool {
	switch string(annotation) {
	case "x-cc", deathsAnnotation, deathsHeader, exchangeAnnotation, routingKeyAnnotation:
		return false
	}
	return isExtension(annotation) && !bytes.HasPrefix(annotation, []byte("x-basic-"))
}

// needsField reports whether there is an ID that its property cannot hold.
func needsField(id Raw) bool {
	format, _ := id.split()
	return id != nil && format != fUUID && !isUlong(format) && !isShortString(id.text())
}

// appendHeaders appends the fields that annotations, IDs and application properties become. One annotation sets p.Type.
func (s *Sections) appendHeaders(b []byte, c *converter, p *amqp.RawProperties) []byte {
	start := len(b)
	for key, value := range s.annotations.all() {
		switch name := key.text(); string(name) {
		case "x-cc":
			b = c.appendField(b, []byte("CC"), value)
		case deathsAnnotation:
			b = appendDeathsField(b, value)
		case typeAnnotation:
			if p.Type == nil {
				p.Type = value.text()
			}
		default:
			if keepsName(name) {
				b = c.appendField(b, name, value)
			}
		}
	}
	if needsField(s.MessageID) {
		b = c.appendField(b, []byte(amqp.LongMessageIDField), s.MessageID)
	}
	if needsField(s.CorrelationID) {
		b = c.appendField(b, []byte(longCorrelationIDField), s.CorrelationID)
	}
	hasExtensions, mayRepeat := len(b) > start, false
	for key, value := range s.applicationProperties.all() {
		// As headers, CC and BCC would route the message. In AMQP 1.0 they are the application's own.
		if name := key.text(); string(name) != "CC" && string(name) != "BCC" {
			b, mayRepeat = c.appendField(b, name, value), mayRepeat || hasExtensions && isExtension(name)
		}
	}
	if mayRepeat {
		fields := uniqueFields(nil, bytes.Clone(b[start:]))
		b = b[:start]
		for _, f := range fields {
			b = append(appendKey(b, f.key), f.value...)
		}
	}
	return b
}

func isShortString(text []byte) bool { return text != nil && len(text) <= amqp.ShortStringMax }
