package amqp

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
)

// Table is a field table. Decoding yields these types, for RabbitMQ's tags:
//
//	t bool     b int8     B uint8    s int16    u uint16     I int32  i uint32  l,L int64
//	f float32  d float64  D Decimal  S string   T time.Time  A []any  F Table   x []byte   V nil
//
// Encoding also takes int (as l) and map[string]any. It sorts the keys, so equal
// tables have equal bytes.
type Table map[string]any

// Decimal is Value divided by ten to the power of Scale.
type Decimal struct {
	Scale uint8
	Value int32
}

// depthMax bounds the nesting of tables and arrays, and so the stack.
const depthMax = 128

var errDeep = fmt.Errorf("amqp: tables nest deeper than %d (%w)", depthMax, health.TableDepth)

// Int returns a value as an int64, if it is an integer of any width.
func Int(v any) (int64, bool) {
	switch v := v.(type) {
	case int:
		return int64(v), true
	case int8:
		return int64(v), true
	case uint8:
		return int64(v), true
	case int16:
		return int64(v), true
	case uint16:
		return int64(v), true
	case int32:
		return int64(v), true
	case uint32:
		return int64(v), true
	case int64:
		return v, true
	}
	return 0, false
}

// Equal reports whether two tables hold the same values, as EqualValues sees them.
func (t Table) Equal(u Table) bool { return maps.EqualFunc(t, u, EqualValues) }

// EqualValues compares two field values. It ignores the width of numbers, which
// clients choose as they please.
func EqualValues(a, b any) bool {
	a, b = widen(a), widen(b)
	switch a := a.(type) {
	case Table:
		b, ok := b.(Table)
		return ok && a.Equal(b)
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, EqualValues)
	case []byte:
		b, ok := b.([]byte)
		return ok && bytes.Equal(a, b)
	case time.Time:
		b, ok := b.(time.Time)
		return ok && a.Unix() == b.Unix()
	case float64:
		b, ok := b.(float64)
		return ok && (a == b || math.IsNaN(a) && math.IsNaN(b)) // else a binding could never be removed
	}
	return a == b
}

func widen(v any) any {
	if n, ok := Int(v); ok {
		return n
	}
	switch v := v.(type) {
	case float32:
		return float64(v)
	case map[string]any:
		return Table(v)
	}
	return v
}

// Widened returns a copy in which each number has the greatest width, so that tables which are Equal encode alike.
func (t Table) Widened() Table {
	if len(t) == 0 {
		return t
	}
	wide := make(Table, len(t))
	for key, v := range t {
		wide[key] = widenAll(v)
	}
	return wide
}

func widenAll(v any) any {
	switch v := widen(v).(type) {
	case Table:
		return v.Widened()
	case []any:
		wide := make([]any, len(v))
		for i := range v {
			wide[i] = widenAll(v[i])
		}
		return wide
	default:
		return v
	}
}

// MarshalBinary returns the table's fields as they are on the wire, without the
// length before them. It lets other encodings keep the exact types.
func (t Table) MarshalBinary() ([]byte, error) { return appendFields(make([]byte, 0, 32*len(t)), t) }

// UnmarshalBinary reverses MarshalBinary. An empty table becomes nil.
func (t *Table) UnmarshalBinary(b []byte) error {
	d := decoder{data: b}
	*t = nil
	if len(b) > 0 {
		*t = d.fields(0, true)
	}
	return d.err
}

// appendTable is for tables that were decoded or that we built, where a value
// that cannot be encoded is our own bug.
func appendTable(b []byte, t Table) []byte {
	b, err := appendNested(b, t)
	if err != nil {
		panic(err)
	}
	return b
}

func appendNested(b []byte, t Table) ([]byte, error) {
	start := len(b) + 4
	b, err := appendFields(append(b, 0, 0, 0, 0), t)
	if err != nil {
		return nil, err
	}
	return setLength(b, start), nil
}

func appendFields(b []byte, t Table) (_ []byte, err error) {
	keys := make([]string, 0, 8) // on the stack, for most tables
	for key := range t {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	for _, key := range keys {
		if len(key) > ShortStringMax {
			return nil, errors.New("amqp: a table key is longer than 255 bytes")
		}
		if b, err = appendValue(appendShort(b, key), t[key]); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func appendValue(b []byte, v any) (_ []byte, err error) {
	switch v := v.(type) {
	case nil:
		return append(b, 'V'), nil
	case bool:
		return append(b, 't', bit(v)), nil
	case int8:
		return append(b, 'b', byte(v)), nil
	case uint8:
		return append(b, 'B', v), nil
	case int16:
		return be.AppendUint16(append(b, 's'), uint16(v)), nil
	case uint16:
		return be.AppendUint16(append(b, 'u'), v), nil
	case int32:
		return be.AppendUint32(append(b, 'I'), uint32(v)), nil
	case uint32:
		return be.AppendUint32(append(b, 'i'), v), nil
	case int:
		return be.AppendUint64(append(b, 'l'), uint64(v)), nil
	case int64:
		return be.AppendUint64(append(b, 'l'), uint64(v)), nil
	case float32:
		return be.AppendUint32(append(b, 'f'), math.Float32bits(v)), nil
	case float64:
		return be.AppendUint64(append(b, 'd'), math.Float64bits(v)), nil
	case Decimal:
		return be.AppendUint32(append(b, 'D', v.Scale), uint32(v.Value)), nil
	case string:
		return appendLong(append(b, 'S'), v), nil
	case []byte:
		return appendLong(append(b, 'x'), v), nil
	case time.Time:
		return be.AppendUint64(append(b, 'T'), uint64(v.Unix())), nil
	case Table:
		return appendNested(append(b, 'F'), v)
	case map[string]any:
		return appendNested(append(b, 'F'), v)
	case []any:
		b = append(b, 'A', 0, 0, 0, 0)
		start := len(b)
		for _, item := range v {
			if b, err = appendValue(b, item); err != nil {
				return nil, err
			}
		}
		return setLength(b, start), nil
	}
	return nil, fmt.Errorf("amqp: a table cannot hold a %T", v)
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// table reads a table and the length before it. An empty one is nil.
func (d *decoder) table() (t Table) {
	if err := t.UnmarshalBinary(d.long()); err != nil {
		d.fail(err)
	}
	return t
}

// fields reads all that is left as a table's fields. Unless keep is set it only
// checks them, without allocating. Of repeated keys the first counts, as in RabbitMQ.
func (d *decoder) fields(depth int, keep bool) (t Table) {
	if keep {
		t = Table{}
	}
	for d.left() > 0 {
		key := d.short()
		v := d.value(depth, keep)
		if _, repeated := t[string(key)]; keep && !repeated {
			t[string(key)] = v
		}
	}
	return t
}

func (d *decoder) value(depth int, keep bool) any {
	tag := d.u8()
	var raw []byte
	switch tag {
	case 'V':
	case 't', 'b', 'B':
		raw = d.take(1)
	case 's', 'u':
		raw = d.take(2)
	case 'I', 'i', 'f':
		raw = d.take(4)
	case 'D':
		raw = d.take(5)
	case 'l', 'L', 'd', 'T':
		raw = d.take(8)
	case 'S', 'x':
		raw = d.long()
	case 'A', 'F':
		return d.nested(tag, depth+1, keep)
	default:
		d.fail(fmt.Errorf("amqp: unknown field type %q", tag))
	}
	if !keep || d.err != nil {
		return nil
	}
	return scalar(tag, raw)
}

func (d *decoder) nested(tag byte, depth int, keep bool) any {
	raw := d.long()
	if depth > depthMax {
		d.fail(errDeep)
		return nil
	}
	after := d.rest()
	d.data, d.at = raw, 0
	var v any
	if tag == 'F' {
		v = d.fields(depth, keep)
	} else if items := d.items(depth, keep); keep {
		v = items
	}
	if d.err == nil {
		d.data, d.at = after, 0
	}
	return v
}

func (d *decoder) items(depth int, keep bool) []any {
	items := []any{}
	for d.left() > 0 {
		if v := d.value(depth, keep); keep {
			items = append(items, v)
		}
	}
	return items
}

func scalar(tag byte, raw []byte) any {
	switch tag {
	case 't':
		return raw[0] != 0
	case 'b':
		return int8(raw[0])
	case 'B':
		return raw[0]
	case 's':
		return int16(be.Uint16(raw))
	case 'u':
		return be.Uint16(raw)
	case 'I':
		return int32(be.Uint32(raw))
	case 'i':
		return be.Uint32(raw)
	case 'l', 'L':
		return int64(be.Uint64(raw))
	case 'f':
		return math.Float32frombits(be.Uint32(raw))
	case 'd':
		return math.Float64frombits(be.Uint64(raw))
	case 'D':
		return Decimal{Scale: raw[0], Value: int32(be.Uint32(raw[1:]))}
	case 'T':
		return time.Unix(int64(be.Uint64(raw)), 0).UTC()
	case 'S':
		return string(raw)
	case 'x':
		return bytes.Clone(raw)
	}
	return nil
}

// Digest tells apart the bindings that differ only in their arguments. It is empty if they have none, which clients rely on.
func (t Table) Digest() string {
	if len(t) == 0 {
		return ""
	}
	encoded, _ := t.Widened().MarshalBinary() // A stored table always encodes.
	digest := sha256.Sum256(encoded)
	return base64.RawURLEncoding.EncodeToString(digest[:12])
}
