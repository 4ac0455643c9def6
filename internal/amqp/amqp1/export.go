package amqp1

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
)

// These annotations hold what AMQP 1.0 has no field for.
const (
	exchangeAnnotation   = "x-exchange"
	routingKeyAnnotation = "x-routing-key"
	typeAnnotation       = "x-basic-type"
)

// FlagBytes is how many bytes Flag may change.
const FlagBytes = 3

// Flag marks an exported message as one that may have been delivered before. b starts at Outgoing.FlagAt.
// It clears first-acquirer, and raises a delivery-count of zero to one, since JMS looks only at the count.
func Flag(b []byte) {
	if b[0] = fFalse; b[1] == fSmallUint {
		b[2] = max(b[2], 1)
	}
}

// Outgoing is the payload of a delivery, in three parts. Body and Tail may be parts of the stored message.
type Outgoing struct {
	Head, Body, Tail []byte
	// FlagAt is the index in Head of the field first-acquirer.
	FlagAt int
}

// ExportedBytesMax bounds the size of what Export makes of a message. An empty record in x-death grows the most, about 25 times.
func ExportedBytesMax(m amqp.Message) int {
	const fixedBytes, headerGrowth = 256, 32
	return fixedBytes + len(m) + headerGrowth*len(m.Header())
}

// Export gives a stored message the form that a reader over AMQP 1.0 gets. It appends the head to b.
//
// A message from ToStored gets its own sections back, and any other is converted by RabbitMQ's rules.
// An operator can write amqp.SectionsField, as could any client of an older release, so that is checked again here, and ignored if it is wrong.
func Export(b []byte, m amqp.Message, redelivered bool, deliveryCount uint32) (o Outgoing) {
	exchange, routingKey, header, body := m.Parts()
	p := header.Raw()

	b, w := beginList(b, CodeHeader)
	b = w.bool(b, unsigned(p.DeliveryMode) == persistent)
	b = w.anyIf(b, p.Priority != nil, uint8(unsigned(p.Priority)))
	ttl, expires := header.TTL()
	b = w.optional(b, Optional[uint32]{uint32(min(ttl.Milliseconds(), math.MaxUint32)), expires})
	b = w.bool(b, true)
	if o.FlagAt = len(b) - 1; deliveryCount == 0 {
		b = append(w.field(b), fSmallUint, 0) // Flag needs the room.
	} else {
		b = w.uint(b, deliveryCount)
	}
	if b = w.end(b); redelivered {
		Flag(b[o.FlagAt:])
	}

	b, w = beginMap(b, CodeMessageAnnotations)
	b = appendTextOrBinary(AppendSymbol(w.pair(b), exchangeAnnotation), exchange)
	b = appendTextOrBinary(AppendSymbol(w.pair(b), routingKeyAnnotation), routingKey)

	var s Sections
	var few [8]field
	hollow, changed := keptFields(few[:0], p.Headers)
	if hollow != nil && s.parse(hollow, true) == nil && s.fits(p.UserID, body) {
		o.Head = append(w.end(s.appendAnnotations(b, &w, changed)), s.propertySections...)
		s.refill(&o, body)
		return o
	}
	o.Head, o.Body = appendConverted(b, &w, &p), body
	if string(p.Type) != encodedBodyType || !isEncodedBody(body) {
		o.Head = appendSize(appendDescriptor(o.Head, CodeData), fBinary8, len(body))
	}
	return o
}

func beginMap(b []byte, code Code) ([]byte, writer) {
	b, w := beginList(b, code)
	b[w.at] = fMap8
	return b, w
}

// pair starts a key and its value.
func (w *writer) pair(b []byte) []byte {
	w.count += 2
	return b
}

// keptFields returns the content of amqp.SectionsField, and appends the headers that a broker may have changed since.
func keptFields(changed []field, table []byte) (hollow []byte, _ []field) {
	for key, value := range amqp.RawFields(table) {
		switch {
		case string(key) == amqp.SectionsField && hollow == nil && value[0] == 'x':
			hollow = value[sizedStartBytes:]
		case isChangedByBroker(key) && indexOfKey(changed, key) < 0:
			changed = append(changed, field{key, value})
		}
	}
	return hollow, changed
}

func isChangedByBroker(header []byte) bool {
	switch string(header) {
	case deathsHeader, delayHeader, amqp.RepeatField, "x-delivery-count", "x-acquired-count",
		"x-first-death-queue", "x-first-death-reason", "x-first-death-exchange",
		"x-last-death-queue", "x-last-death-reason", "x-last-death-exchange":
		return true
	}
	return false
}

// delayHeader turns negative once a message has waited. Only an annotation shows that, since the bare message never changes.
const delayHeader = "x-delay"

func indexOfKey(fields []field, key []byte) int {
	return slices.IndexFunc(fields, func(f field) bool { return bytes.Equal(f.key, key) })
}

// fits reports whether hollow sections and a body make a valid message, from the user whom the broker has checked.
func (s *Sections) fits(userID, body []byte) bool {
	if !bytes.Equal(s.UserID, userID) || s.hasEncodedBody() {
		return false
	}
	return s.BodyBytes == len(body) || s.bodySections == nil && s.footerSection == nil && isEncodedBody(body)
}

// isEncodedBody reports whether b holds the sections of a body, and at most a footer besides.
func isEncodedBody(b []byte) bool {
	var s Sections
	return s.Parse(b) == nil && s.bodySections != nil && len(s.bodySections)+len(s.footerSection) == len(b)
}

// appendAnnotations appends the publisher's annotations, and those that the broker has added or changed.
func (s *Sections) appendAnnotations(b []byte, w *writer, changed []field) []byte {
	for key, value := range s.annotations.all() {
		name := key.text()
		switch string(name) {
		case exchangeAnnotation, routingKeyAnnotation:
			continue
		case deathsAnnotation:
			name = []byte(deathsHeader)
		}
		if i := indexOfKey(changed, name); i < 0 || string(name) == delayHeader && !hasWaited(changed[i]) {
			b = append(append(w.pair(b), key...), value...)
		} else if string(name) == delayHeader {
			b = w.annotation(b, changed[i])
		}
	}
	for _, f := range changed {
		if string(f.key) != delayHeader {
			b = w.annotation(b, f)
		}
	}
	return b
}

func hasWaited(delay field) bool {
	millis, _ := amqp.DecodeValue(delay.value).(int64)
	return millis < 0
}

// annotation appends a header as an annotation.
func (w *writer) annotation(b []byte, f field) []byte {
	if string(f.key) != deathsHeader {
		return appendFieldValue(AppendSymbol(w.pair(b), f.key), f.value)
	}
	if deaths := deathsOfField(amqp.DecodeValue(f.value)); deaths != nil {
		return AppendValue(AppendSymbol(w.pair(b), deathsAnnotation), deaths)
	}
	return b
}

// refill puts the body back into hollow sections. It copies the content of all data sections but the last.
func (s *Sections) refill(o *Outgoing, body []byte) {
	for d := (decoder{rest: s.bodySections}); len(d.rest) > 0; {
		start, size := d.dataStart()
		if o.Head = append(o.Head, start...); len(d.rest) > 0 {
			o.Head, body = append(o.Head, body[:size]...), body[size:]
		}
	}
	o.Body, o.Tail = body, s.footerSection
}

// appendConverted ends the annotations of a message from AMQP 0-9-1, and appends its properties and application properties.
func appendConverted(b []byte, annotations *writer, p *amqp.RawProperties) []byte {
	var few [16]field
	fields := slices.DeleteFunc(uniqueFields(few[:0], p.Headers), func(f field) bool { return !utf8.Valid(f.key) })
	if p.Type != nil {
		b = appendTextOrBinary(AppendSymbol(annotations.pair(b), typeAnnotation), p.Type)
	}
	for _, f := range fields {
		if string(f.key) == "CC" && f.value[0] == 'A' {
			b = annotations.annotation(b, field{[]byte("x-cc"), f.value})
		} else if isExtension(f.key) && !isReplaced(f.key, fields, p) {
			b = annotations.annotation(b, f)
		}
	}
	b = appendProperties(annotations.end(b), p)

	longer, w := beginMap(b, CodeApplicationProperties)
	for _, f := range fields {
		if isSimple := f.value[0] != 'A' && f.value[0] != 'F'; isSimple && !isExtension(f.key) {
			longer = appendFieldValue(AppendString(w.pair(longer), f.key), f.value)
		}
	}
	if w.count == 0 {
		return b
	}
	return w.end(longer)
}

// isReplaced reports whether a header is hidden, or has the name of an annotation that comes from elsewhere.
func isReplaced(key []byte, fields []field, p *amqp.RawProperties) bool {
	switch string(key) {
	case amqp.SectionsField, exchangeAnnotation, routingKeyAnnotation:
		return true
	case typeAnnotation:
		return p.Type != nil
	case "x-cc":
		return indexOfKey(fields, []byte("CC")) >= 0
	case deathsAnnotation:
		return indexOfKey(fields, []byte(deathsHeader)) >= 0
	}
	return false
}

func appendProperties(b []byte, p *amqp.RawProperties) []byte {
	var messageID, correlationID [64]byte
	converted := Properties{
		MessageID: appendID(messageID[:0], p.MessageID), CorrelationID: appendID(correlationID[:0], p.CorrelationID), UserID: p.UserID,
		ContentType: ifUTF8(p.ContentType), ContentEncoding: ifUTF8(p.ContentEncoding), GroupID: ifUTF8(p.AppID),
	}
	if p.ReplyTo != nil {
		converted.ReplyTo = []byte(QueueAddress(string(p.ReplyTo)))
	}
	if p.Timestamp != nil {
		converted.CreationTime = Some(Timestamp(unsigned(p.Timestamp) * 1000))
	}
	return converted.Append(b)
}

func ifUTF8(text []byte) []byte {
	if !utf8.Valid(text) {
		return nil
	}
	return text
}

// appendID returns nil if there is no ID.
func appendID(b, text []byte) Raw {
	if text == nil {
		return nil
	}
	if digits, isURN := bytes.CutPrefix(text, []byte(uuidPrefix)); isURN {
		uuid, _ := hex.AppendDecode(nil, bytes.ReplaceAll(digits, []byte("-"), nil))
		if len(uuid) == len(UUID{}) && bytes.EqualFold(appendURN(nil, uuid), text) {
			return append(append(b, fUUID), uuid...)
		}
	}
	return appendTextOrBinary(b, text)
}
