package amqp1

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
)

// DefaultPriority is that of a message which names none. Clients leave it out even if the application has set it.
const DefaultPriority = 4

// Sections is a message that has been checked and split. Its slices are parts of the payload, and nil stands for absent.
type Sections struct {
	Durable       bool
	Priority      Optional[uint8]
	TTLMillis     Optional[uint32]
	FirstAcquirer bool
	DeliveryCount uint32
	Properties
	// BodyBytes is the size of the body as queues store it.
	BodyBytes int

	annotations, applicationProperties entries
	bodyCode                           Code // CodeUnknown if there is no body
	// These hold whole sections, and follow each other in the payload. Delivery annotations are for one hop, and are dropped.
	annotationSection, propertySections, bodySections, footerSection []byte
	// applicationAt is where in propertySections the application properties begin, if there are any.
	applicationAt int
}

// Properties holds the fields of the properties section that mean something to a broker.
type Properties struct {
	MessageID                    Raw
	UserID, To, Subject, ReplyTo []byte
	CorrelationID                Raw
	ContentType, ContentEncoding []byte
	CreationTime                 Optional[Timestamp]
	GroupID                      []byte
}

// entries holds the encoded keys and values of a map that has been checked.
type entries []byte

// Parse overwrites s from the payload of a delivery. It checks every value, and does not allocate.
func (s *Sections) Parse(payload []byte) *Error { return s.parse(payload, false) }

// parse can also read a hollow message, whose data sections lack their content.
func (s *Sections) parse(payload []byte, isHollow bool) *Error {
	*s = Sections{}
	r := reader{decoder: decoder{rest: payload}}
	for last := CodeUnknown; len(r.rest) > 0; {
		start := len(payload) - len(r.rest)
		r.countChecked()
		code := r.descriptor()
		if !code.mayFollow(last) {
			r.fail(fmt.Errorf("%s is no section, or is out of place", code.name()))
		}
		if group := s.readSection(&r, code, isHollow); group != nil {
			*group = payload[start-len(*group) : len(payload)-len(r.rest)]
		}
		last = code
	}
	if s.hasEncodedBody() {
		s.BodyBytes = len(s.bodySections) + len(s.footerSection)
	}
	return r.failure("the message")
}

// IsDurable reports whether a message is durable. The payload of its first frame is enough.
func IsDurable(payload []byte) bool {
	var s Sections
	if r := (reader{decoder: decoder{rest: payload}}); r.descriptor() == CodeHeader {
		s.readSection(&r, CodeHeader, false)
	}
	return s.Durable
}

// SortSections returns a payload with its sections in the order that Parse requires. It leaves one that is malformed or has many as it is.
func SortSections(payload []byte) []byte {
	var sections [][]byte
	d := decoder{rest: payload}
	for kinds := int(CodeFooter-CodeHeader) + 1; len(d.rest) > 0 && len(sections) < kinds; {
		sections = append(sections, d.raw())
	}
	if d.err != nil || len(d.rest) > 0 {
		return payload
	}
	codeOf := func(section []byte) Code { return (&decoder{rest: section}).descriptor() }
	slices.SortStableFunc(sections, func(a, b []byte) int { return cmp.Compare(codeOf(a), codeOf(b)) })
	return bytes.Join(sections, nil)
}

func (c Code) isBody() bool { return c >= CodeData && c <= CodeValue }

func (c Code) mayFollow(last Code) bool {
	if c.isBody() && last.isBody() {
		return c == last && c != CodeValue
	}
	return c > last && c >= CodeHeader && c <= CodeFooter
}

// hasEncodedBody reports whether the body is other than bytes. It is then stored in its encoding, with the footer.
func (s *Sections) hasEncodedBody() bool { return s.bodyCode > CodeData }

// readSection returns the group of sections to which this one belongs, if it is kept.
func (s *Sections) readSection(r *reader, code Code, isHollow bool) (group *[]byte) {
	switch code {
	case CodeHeader:
		o := r.open()
		s.Durable, s.Priority, s.TTLMillis, s.FirstAcquirer, s.DeliveryCount = r.bool(), r.upTo(math.MaxUint8), r.uint(), r.bool(), r.uint().Value
		r.close(o)
		return nil
	case CodeDeliveryAnnotations:
		r.entries()
		return nil
	case CodeMessageAnnotations:
		s.annotations = r.entries()
		return &s.annotationSection
	case CodeProperties:
		s.Properties.read(r)
		return &s.propertySections
	case CodeApplicationProperties:
		s.applicationProperties, s.applicationAt = r.entries(), len(s.propertySections)
		return &s.propertySections
	case CodeFooter:
		r.entries()
		return &s.footerSection
	case CodeData:
		size := r.dataSize()
		if s.BodyBytes += int(size); !isHollow {
			r.take(size)
		}
	case CodeSequence:
		r.close(r.open())
	case CodeValue:
		r.raw()
	}
	s.bodyCode = code
	return &s.bodySections
}

// dataSize reads a data section from its descriptor's end to its content.
func (d *decoder) dataSize() uint32 {
	format := d.format()
	if format|wide != fBinary32 {
		d.mismatch("a binary", format)
	}
	return d.number(format)
}

// entries checks a section's map, whose keys must be text or unsigned longs. Some clients send null for an empty one.
func (d *decoder) entries() entries {
	format := d.format()
	if format == fNull {
		return nil
	}
	if format|wide != fMap32 {
		d.mismatch("a map", format)
	}
	after := d.enter(d.content(format))
	count := d.number(format)
	all := d.rest
	if count%2 != 0 {
		d.fail(errOddMap)
	}
	for ; count > 0 && d.err == nil; count -= 2 {
		format := d.format()
		if !isText(format) && !isUlong(format) {
			d.mismatch("a string or a symbol as a key", format)
		}
		d.content(format)
		d.value(0, false)
	}
	d.leave(after)
	return all
}

func isText(format byte) bool { return format|wide == fString32 || format|wide == fSymbol32 }
func isUlong(format byte) bool {
	return format == fUlong0 || format == fSmallUlong || format == fUlong
}

func (e entries) all() iter.Seq2[Raw, Raw] {
	return func(yield func(key, value Raw) bool) {
		for d := (decoder{rest: e}); len(d.rest) > 0; {
			if !yield(d.raw(), d.raw()) {
				return
			}
		}
	}
}

// split returns a value's format code and content. An absent value counts as null.
func (v Raw) split() (format byte, content []byte) {
	switch {
	case len(v) == 0:
		return fNull, nil
	case v[0] < fBinary8:
		return v[0], v[1:]
	case v[0]&wide == 0:
		return v[0], v[2:]
	}
	return v[0], v[5:]
}

// text returns the bytes of a string or a symbol, and nil for any other value.
func (v Raw) text() []byte {
	if format, content := v.split(); isText(format) {
		return content
	}
	return nil
}

func (p *Properties) read(r *reader) {
	o := r.open()
	p.MessageID, p.UserID, p.To, p.Subject, p.ReplyTo = r.id(), r.bytes(), r.bytes(), r.bytes(), r.bytes()
	p.CorrelationID, p.ContentType, p.ContentEncoding = r.id(), r.bytes(), r.bytes()
	r.timestamp() // RabbitMQ ignores absolute-expiry-time too.
	p.CreationTime, p.GroupID = r.timestamp(), r.bytes()
	r.uint()  // group-sequence
	r.bytes() // reply-to-group-id
	r.close(o)
}

// Append appends the properties section.
func (p *Properties) Append(b []byte) []byte {
	b, w := beginList(b, CodeProperties)
	b = w.raw(b, p.MessageID)
	b = w.bytes(b, fBinary8, p.UserID)
	b = w.bytes(b, fString8, p.To)
	b = w.bytes(b, fString8, p.Subject)
	b = w.bytes(b, fString8, p.ReplyTo)
	b = w.raw(b, p.CorrelationID)
	b = w.bytes(b, fSymbol8, p.ContentType)
	b = w.null(w.bytes(b, fSymbol8, p.ContentEncoding))
	b = w.anyIf(b, p.CreationTime.Set, p.CreationTime.Value)
	return w.end(w.bytes(b, fString8, p.GroupID))
}

// id reads a message ID or a correlation ID. It accepts any type, since some clients send signed numbers.
func (r *reader) id() Raw {
	if !r.next() {
		return nil
	}
	return r.raw()
}

func (r *reader) timestamp() Optional[Timestamp] {
	if !r.next() {
		return Optional[Timestamp]{}
	}
	format := r.format()
	if format != fTimestamp {
		r.mismatch("a timestamp", format)
	}
	return Some(Timestamp(unsigned(r.content(format))))
}

// Value decodes a body that is an amqp-value section. For any other body it returns nil.
func (s *Sections) Value() (any, *Error) {
	if s.bodyCode != CodeValue {
		return nil, nil
	}
	d := decoder{rest: s.bodySections}
	d.descriptor()
	return DecodeValue(d.rest)
}

// AppendSection appends a section that holds a value.
func AppendSection(b []byte, code Code, v any) []byte {
	return AppendValue(appendDescriptor(b, code), v)
}
