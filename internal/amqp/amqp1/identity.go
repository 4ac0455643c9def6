package amqp1

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// Identity stands for a value that serves as an ID, a key or the input of a hash. Distinct values have distinct identities.
// For a message from AMQP 1.0 it comes from the original sections, since their conversion to headers loses much.
//
// Queues and hash exchanges use it from version.Fourth on, so a change of any result needs a new cluster version.
// journal/identities.md has the alternatives.
type Identity struct {
	// Bytes is empty if the value is absent, null or an empty text. A string, a symbol or a binary gives its own bytes,
	// an integer of any width its digits, and a UUID its URN. Any other value gives its encoding.
	Bytes []byte
	// IsEncoding tells such an encoding from a text with the same bytes.
	IsEncoding bool
}

// The encoding is that of a field table. These tags extend it to the values that a table cannot hold.
const (
	tagChar           = 'c'
	tagDecimal        = 'e'
	tagMillis         = 'm'
	tagLargeUlong     = 'U'
	tagMap            = 'M'
	tagDescribed      = 'r'
	tagDescribedArray = 'R'
	tagUndecoded      = '?'
)

// FieldIdentity identifies the value of a header, or of the annotation or application property that has its name.
func FieldIdentity(h amqp.Header, name string) Identity {
	var s Sections
	table := h.Raw().Headers
	if !isChangedByBroker([]byte(name)) && s.parseKept(table) {
		if original := s.originalOf(name); original != nil {
			return original.identity()
		}
	}
	for key, value := range amqp.RawFields(table) {
		switch {
		case string(key) != name:
		case value[0] == 'S' || value[0] == 'x':
			return Identity{Bytes: value[sizedStartBytes:]}
		default:
			return identityOf(amqp.DecodeValue(value))
		}
	}
	return Identity{}
}

// MessageIdentity identifies the message ID.
func MessageIdentity(h amqp.Header) Identity {
	var s Sections
	if s.parseKept(h.Raw().Headers) {
		return s.MessageID.identity()
	}
	return Identity{Bytes: h.MessageID()}
}

// CorrelationIdentity identifies the correlation ID.
func CorrelationIdentity(h amqp.Header) Identity {
	var s Sections
	if s.parseKept(h.Raw().Headers) {
		return s.CorrelationID.identity()
	}
	return Identity{Bytes: h.CorrelationID()}
}

// TimeIdentity identifies the timestamp, or the creation-time.
func TimeIdentity(h amqp.Header) Identity {
	var s Sections
	if s.parseKept(h.Raw().Headers) && s.CreationTime.Set && (s.CreationTime.Value%1000 != 0 || h.Timestamp() == nil) {
		return identityOf(s.CreationTime.Value)
	}
	return Identity{Bytes: h.Timestamp()}
}

// parseKept reads the sections that a table keeps in amqp.SectionsField, and reports whether it has any.
func (s *Sections) parseKept(table []byte) bool {
	for key, value := range amqp.RawFields(table) {
		if string(key) == amqp.SectionsField {
			return value[0] == 'x' && s.parse(value[sizedStartBytes:], true) == nil
		}
	}
	return false
}

// originalOf returns the value from which appendHeaders makes a header, or would if a table could hold it.
func (s *Sections) originalOf(name string) Raw {
	if annotation := s.annotations.get(name); annotation != nil && keepsName([]byte(name)) {
		return annotation
	}
	switch {
	case name == amqp.LongMessageIDField && needsField(s.MessageID):
		return s.MessageID
	case name == longCorrelationIDField && needsField(s.CorrelationID):
		return s.CorrelationID
	}
	return s.applicationProperties.get(name)
}

// get returns the first value with a name, or nil.
func (e entries) get(name string) Raw {
	for key, value := range e.all() {
		if text := key.text(); text != nil && string(text) == name {
			return value
		}
	}
	return nil
}

func (v Raw) identity() Identity {
	if format, content := v.split(); format == fNull || isText(format) || format|wide == fBinary32 {
		return Identity{Bytes: content}
	}
	decoded, err := DecodeValue(v)
	if err != nil { // It has too many items. Its own bytes still tell it from any other value.
		return Identity{append([]byte{tagUndecoded}, v...), true}
	}
	return identityOf(decoded)
}

// identityOf takes a value of either protocol, other than a text.
func identityOf(v any) Identity {
	if n, isInt := amqp.Int(v); isInt {
		return Identity{Bytes: strconv.AppendInt(nil, n, 10)}
	}
	switch v := v.(type) {
	case nil:
		return Identity{}
	case uint64:
		return Identity{Bytes: strconv.AppendUint(nil, v, 10)}
	case UUID:
		return Identity{Bytes: appendURN(nil, v[:])}
	}
	return Identity{appendExact(nil, v), true}
}

// appendExact appends the encoding of a value of either protocol. No encoding is the start of another.
func appendExact(b []byte, v any) []byte {
	switch v := v.(type) {
	case Char:
		return be.AppendUint32(append(b, tagChar), uint32(v))
	case Decimal:
		return appendKey(append(b, tagDecimal), string(v))
	case Symbol:
		return amqp.AppendValue(b, string(v))
	case UUID:
		return amqp.AppendValue(b, string(appendURN(nil, v[:])))
	case uint64:
		if v > math.MaxInt64 {
			return be.AppendUint64(append(b, tagLargeUlong), v)
		}
		return amqp.AppendValue(b, int64(v))
	case Timestamp:
		if v%1000 != 0 {
			return be.AppendUint64(append(b, tagMillis), uint64(v))
		}
		return amqp.AppendValue(b, time.UnixMilli(int64(v)))
	case Described:
		return appendExact(appendExact(append(b, tagDescribed), v.Descriptor), v.Value)
	case Map:
		return appendExactMap(b, v)
	case Array:
		return appendExactArray(b, v)
	case []any:
		longer := append(b, 'A', 0, 0, 0, 0)
		for _, item := range v {
			longer = appendExact(longer, item)
		}
		return endSized(longer, len(b))
	}
	return amqp.AppendValue(b, v)
}

// appendExactArray takes an array for a list. It writes the items' shared descriptor only once, since that may be long.
func appendExactArray(b []byte, array Array) []byte {
	items := slices.Clone([]any(array))
	for i, item := range items {
		if described, isDescribed := item.(Described); isDescribed {
			if items[i] = described.Value; i == 0 {
				b = appendExact(append(b, tagDescribedArray), described.Descriptor)
			}
		}
	}
	return appendExact(b, items)
}

// appendExactMap sorts the pairs, since many clients write them in random order.
func appendExactMap(b []byte, m Map) []byte {
	pairs := make([][]byte, len(m))
	for i, p := range m {
		pairs[i] = appendExact(appendExact(nil, p.Key), p.Value)
	}
	slices.SortFunc(pairs, bytes.Compare)
	return endSized(append(append(b, tagMap, 0, 0, 0, 0), bytes.Join(pairs, nil)...), len(b))
}
