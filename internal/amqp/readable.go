package amqp

import (
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

// Quirks say which valid values of a header a client library fails to decode. It would drop its connection, each time that it got the message.
type Quirks uint16

// Each quirk is listed with what such a library is sent instead, which has the same information.
const (
	// LacksTagL gets the same number with the tag l.
	LacksTagL Quirks = 1 << iota
	// LacksTagS, LacksTagB and LacksTagsUI get the same number, for the tags s, B, u and i, in the next wider signed type.
	LacksTagS
	LacksTagB
	LacksTagsUI
	// BoundsDepth gets a table or an array below readableDepthMax as a byte array, which holds its encoding.
	BoundsDepth
	// BoundsItems gets the same for one with over readableItemsMax items. Further headers are encoded in MoreHeadersField.
	BoundsItems
	// BoundsNumbers gets NaN and infinity as text.
	BoundsNumbers
	// BoundsTimes gets a time outside the years 1970 to 9999 as a number.
	BoundsTimes
	// NeedsUTF8 gets a property that is not UTF-8 as a byte array in the headers, under its name in binaryFields.
	NeedsUTF8
)

const (
	readableDepthMax = 32
	readableItemsMax = 8192
	lastSecondOf9999 = 253402300799
	// MoreHeadersField is as in BoundsItems.
	MoreHeadersField = "x-drover-more-headers"
)

// binaryFields is as in NeedsUTF8. An expiration has only digits.
var binaryFields = [propCount]string{
	propContentType: "x-content-type", propContentEncoding: "x-content-encoding", propCorrelationID: "x-correlation-id",
	propReplyTo: "x-reply-to", propMessageID: "x-message-id", propType: "x-type",
	propUserID: "x-user-id", propAppID: "x-app-id", propClusterID: "x-cluster-id",
}

// binaryFieldsBytesMax is more than all of those add to a header.
const binaryFieldsBytesMax = 256

// ReadableBytesMax bounds the size of what Readable returns.
func (h Header) ReadableBytesMax() int { return 2*len(h) + binaryFieldsBytesMax }

// Readable returns a sound header in a form that a library can decode. That is nearly always h itself.
func (h Header) Readable(q Quirks) Header {
	if q&NeedsUTF8 != 0 {
		h = h.withTextProperties()
	}
	if q == 0 || q.reads('F', h.get(propHeaders), 0) {
		return h
	}
	d, _ := h.seek(propHeaders)
	b := append(make([]byte, 0, len(h)), h[:len(h)-d.left()]...)
	b = q.appendItems(b, 'F', d.long(), 0)
	return append(b, d.rest()...)
}

// withTextProperties moves each property that is not UTF-8 into the headers.
func (h Header) withTextProperties() Header {
	for prop, field := range binaryFields {
		if field == "" {
			continue
		}
		if value := h.get(prop); !utf8.Valid(value) {
			d, _ := h.seek(prop)
			without := slices.Concat(h[:len(h)-d.left()], d.rest()[1+len(value):])
			be.PutUint16(without, be.Uint16(h)&^propFlag(prop))
			h = without.WithField(field, value)
		}
	}
	return h
}

// item reads the next key, if the container is a table, and the encoding of the next value. It does not look into that.
func (d *decoder) item(container byte) (key, value []byte) {
	if container == 'F' {
		key = d.short()
	}
	from := d.rest()
	if len(from) == 0 || !isContainer(from) {
		return key, d.rawValue()
	}
	d.u8()
	d.long()
	return key, from[:len(from)-d.left()]
}

func isContainer(value []byte) bool   { return value[0] == 'A' || value[0] == 'F' }
func itemsOf(container []byte) []byte { return container[5:] }

// reads reports whether the library decodes a table or an array, and all that is in it.
func (q Quirks) reads(container byte, items []byte, depth int) bool {
	count := 0
	for d := (decoder{data: items}); d.left() > 0; count++ {
		_, v := d.item(container)
		if d.err == nil && (q.substitute(v) != nil || isContainer(v) && !q.reads(v[0], itemsOf(v), depth+1)) {
			return false
		}
	}
	return q.holds(depth, count)
}

func (q Quirks) holds(depth, count int) bool {
	return (q&BoundsDepth == 0 || depth <= readableDepthMax) && (q&BoundsItems == 0 || count <= readableItemsMax)
}

// substitute returns what stands for a single value, or nil if nothing need.
func (q Quirks) substitute(v []byte) any {
	var f float64
	switch tag := v[0]; {
	case tag == 'L' && q&LacksTagL != 0, tag == 'T' && q&BoundsTimes != 0 && be.Uint64(v[1:]) > lastSecondOf9999:
		return int64(be.Uint64(v[1:]))
	case tag == 'B' && q&LacksTagB != 0:
		return int16(v[1])
	case tag == 's' && q&LacksTagS != 0:
		return int32(int16(be.Uint16(v[1:])))
	case tag == 'u' && q&LacksTagsUI != 0:
		return int32(be.Uint16(v[1:]))
	case tag == 'i' && q&LacksTagsUI != 0:
		return int64(be.Uint32(v[1:]))
	case tag == 'f':
		f = float64(math.Float32frombits(be.Uint32(v[1:])))
	case tag == 'd':
		f = math.Float64frombits(be.Uint64(v[1:]))
	}
	if q&BoundsNumbers != 0 && (math.IsNaN(f) || math.IsInf(f, 0)) {
		return strconv.FormatFloat(f, 'g', -1, 64)
	}
	return nil
}

// appendItems appends the length and the items of a table or an array, in readable form.
func (q Quirks) appendItems(b []byte, container byte, items []byte, depth int) []byte {
	b = append(b, 0, 0, 0, 0)
	start, isCrowded := len(b), !q.holds(depth, countItems(container, items))
	for d, count := (decoder{data: items}), 1; d.left() > 0; count++ {
		if isCrowded && count == readableItemsMax { // Only the headers themselves get here.
			b = AppendValue(appendShort(b, MoreHeadersField), d.rest())
			break
		}
		key, v := d.item(container)
		if d.err != nil {
			break
		} else if container == 'F' {
			b = appendShort(b, key)
		}
		switch other := q.substitute(v); {
		case other != nil:
			b = AppendValue(b, other)
		case !isContainer(v):
			b = append(b, v...)
		case q.holds(depth+1, countItems(v[0], itemsOf(v))):
			b = q.appendItems(append(b, v[0]), v[0], itemsOf(v), depth+1)
		default:
			b = AppendValue(b, itemsOf(v))
		}
	}
	return setLength(b, start)
}

func countItems(container byte, items []byte) (count int) {
	for d := (decoder{data: items}); d.left() > 0; count++ {
		d.item(container)
	}
	return count
}
