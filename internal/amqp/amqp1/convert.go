package amqp1

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/drover-mq/drover/internal/amqp"
)

const longCorrelationIDField = "x-correlation-id"

// converter turns values that have been checked into those of an AMQP 0-9-1 field table, without decoding them.
type converter struct {
	decoder
	// hasLeftOut says that a table could not hold some value or key.
	hasLeftOut bool
}

func appendKey[S string | []byte](b []byte, key S) []byte {
	return append(append(b, byte(len(key))), key...)
}

// appendField appends nothing if a table cannot hold the key or the value.
func (c *converter) appendField(b, key []byte, value Raw) []byte {
	after := c.enter(value)
	b = c.appendNextField(b, key)
	c.leave(after)
	return b
}

func (c *converter) appendNextField(b, key []byte) []byte {
	tagAt, format := len(b)+1+len(key), c.format()
	longer := c.appendValue(appendKey(b, key), format)
	if len(longer) == tagAt || !isShortString(key) {
		return c.leaveOut(longer[:len(b)])
	}
	if format|wide == fBinary32 && (string(key) == amqp.LongMessageIDField || string(key) == longCorrelationIDField) {
		longer[tagAt] = 'x' // RabbitMQ turns every other binary into a long string.
	}
	return longer
}

// fixedTags has the tags of the types whose bytes are the same in both protocols.
var fixedTags = [256]byte{
	fNull: 'V', fBool: 't', fUbyte: 'B', fByte: 'b', fUshort: 'u', fShort: 's', fUint: 'i', fInt: 'I', fUlong: 'l', fLong: 'l', fFloat: 'f', fDouble: 'd',
}

func (c *converter) leaveOut(b []byte) []byte {
	c.hasLeftOut = true
	return b
}

// isCommon reports whether the time is in the years 1970 to 9999. Clients of AMQP 0-9-1 fail to decode others.
func (t Timestamp) isCommon() bool {
	const year10000 = 253_402_300_800_000
	return t >= 0 && t < year10000
}

// isFinite is true for all but a NaN and an infinity, which some clients of AMQP 0-9-1 fail to decode.
func isFinite(format byte, content []byte) bool {
	var f float64
	switch format {
	case fFloat:
		f = float64(math.Float32frombits(uint32(unsigned(content))))
	case fDouble:
		f = math.Float64frombits(unsigned(content))
	}
	return !math.IsNaN(f) && !math.IsInf(f, 0)
}

// appendValue appends nothing for a character, a decimal, a described value, or a float that is not finite.
func (c *converter) appendValue(b []byte, format byte) []byte {
	if format == fDescribed {
		c.skip(2, 0)
		return c.leaveOut(b)
	}
	content := c.content(format)
	if !isFinite(format, content) {
		return c.leaveOut(b)
	}
	if tag := fixedTags[format]; tag != 0 || c.err != nil {
		return append(append(b, tag), content...)
	}
	switch format {
	case fTrue:
		return append(b, 't', 1)
	case fFalse:
		return append(b, 't', 0)
	case fUint0, fSmallUint:
		return be.AppendUint32(append(b, 'i'), uint32(unsigned(content)))
	case fUlong0, fSmallUlong:
		return be.AppendUint64(append(b, 'l'), unsigned(content))
	case fSmallInt:
		return be.AppendUint32(append(b, 'I'), uint32(int8(content[0])))
	case fSmallLong:
		return be.AppendUint64(append(b, 'l'), uint64(int8(content[0])))
	case fTimestamp:
		if !Timestamp(unsigned(content)).isCommon() {
			return append(append(b, 'l'), content...)
		}
		return be.AppendUint64(append(b, 'T'), unsigned(content)/1000)
	case fUUID:
		return endSized(appendURN(append(b, 'S', 0, 0, 0, 0), content), len(b))
	case fBinary8, fBinary32, fString8, fString32, fSymbol8, fSymbol32:
		return endSized(append(append(b, 'S', 0, 0, 0, 0), content...), len(b))
	case fList0:
		return append(b, 'A', 0, 0, 0, 0)
	case fMap8, fMap32:
		return endSized(c.appendItems(append(b, 'F', 0, 0, 0, 0), format, content), len(b))
	case fList8, fList32, fArray8, fArray32:
		return endSized(c.appendItems(append(b, 'A', 0, 0, 0, 0), format, content), len(b))
	}
	return c.leaveOut(b)
}

// endSized fills in the length that follows the tag at b[at].
func endSized(b []byte, at int) []byte {
	be.PutUint32(b[at+1:], uint32(len(b)-at-sizedStartBytes))
	return b
}

// sizedStartBytes is what precedes the content of a table's value that has a length.
const sizedStartBytes = 5

func (c *converter) appendItems(b []byte, format byte, content []byte) []byte {
	after := c.enter(content)
	count, itemFormat := c.number(format), byte(fNull)
	switch format | wide {
	case fMap32:
		count /= 2
	case fArray32:
		if itemFormat = c.format(); itemFormat == fDescribed {
			count, c.rest, c.hasLeftOut = 0, nil, true
		}
	}
	for c.spend(count); count > 0 && c.err == nil; count-- {
		switch format | wide {
		case fMap32:
			b = c.appendNextField(b, c.raw().text())
		case fList32:
			b = c.appendValue(b, c.format())
		default:
			b = c.appendValue(b, itemFormat)
		}
	}
	c.leave(after)
	return b
}

// Table converts the arguments of a queue, an exchange or a binding. It refuses an argument that a table cannot hold.
func (m Map) Table() (t amqp.Table, _ *Error) {
	var fields []byte
	c := converter{decoder: decoder{valuesLeft: ValuesMax}}
	for key, value := range entries(appendPairs(nil, m)).all() {
		if fields = c.appendField(fields, key.text(), value); c.hasLeftOut || c.err != nil {
			return nil, Errorf(InvalidField, "the name or the value of the argument '%s' is not supported", key.text())
		}
	}
	if err := t.UnmarshalBinary(fields); err != nil {
		return nil, Errorf(InvalidField, "invalid arguments: %w", err)
	}
	return t, nil
}

// MapOf converts arguments to a map whose keys are strings.
func MapOf(t amqp.Table) Map { return mapOf[string](t) }

func mapOf[Key ~string](t amqp.Table) Map {
	m := make(Map, 0, len(t))
	for _, key := range slices.Sorted(maps.Keys(t)) {
		if utf8.ValidString(key) {
			m = append(m, Pair{Key(key), valueOfField(t[key])})
		}
	}
	return m
}

// valueOfField converts a table's value. A decimal becomes null.
func valueOfField(v any) any {
	switch v := v.(type) {
	case string:
		return Raw(appendTextOrBinary(nil, []byte(v)))
	case time.Time:
		return Timestamp(v.UnixMilli())
	case amqp.Decimal:
		return nil
	case amqp.Table:
		return mapOf[Symbol](v)
	case map[string]any:
		return mapOf[Symbol](v)
	case []any:
		items := make([]any, len(v))
		for i, item := range v {
			items[i] = valueOfField(item)
		}
		return items
	}
	return v
}

// appendFieldValue is valueOfField for encodings.
func appendFieldValue(b, value []byte) []byte {
	if value[0] == 'S' {
		return appendTextOrBinary(b, value[sizedStartBytes:])
	}
	return AppendValue(b, valueOfField(amqp.DecodeValue(value)))
}

// appendTextOrBinary is for the strings of AMQP 0-9-1, which may hold any bytes.
func appendTextOrBinary(b, text []byte) []byte {
	if utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 {
		return AppendString(b, text)
	}
	return AppendBinary(b, text)
}

// field is one encoded field of a table.
type field struct{ key, value []byte }

// uniqueFields appends a table's fields, sorted. Of those with one key it keeps the first.
func uniqueFields(fields []field, table []byte) []field {
	for key, value := range amqp.RawFields(table) {
		fields = append(fields, field{key, value})
	}
	slices.SortStableFunc(fields, func(a, b field) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(fields, func(a, b field) bool { return bytes.Equal(a.key, b.key) })
}
