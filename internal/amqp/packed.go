package amqp

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// The records of a small dead letter's deaths are many times its size, and mostly the same in all. A packed message
// has the start of its head, which is all that precedes its body, compressed. So a few more headers never make it much larger.
// It needs version.Fourth.
//
//	packedVersion:1  length of the start:2  length:2 the start, deflated  the rest of the head  body

const (
	packedPrefixBytes = 5
	// packedHeadBytesMax bounds the start, and so the work of packing and what unpacking adds.
	packedHeadBytesMax = 4 << 10
)

// packingDictionary is most of the head of a letter that has died twice. Stored messages refer to it, so it must never change.
var packingDictionary = []byte("delivery_limitmaxlen\x13original-expirationS\x00\x00\x00\x15x-drover-trail-latestA" +
	"\x15x-drover-trail-copiesl\x00\x00\x00\x00\x00\x00\x00\x02\x19x-drover-trail-rejectionsl\x00\x00\x00\x00\x00\x00\x00\x01" +
	"\x01\x00\x01a\x00\x00\x01\xa8 \x00\x00\x00\x01\xa2\x07x-deathA\x00\x00\x00\xcf" +
	"F\x00\x00\x00b\x05countl\x00\x00\x00\x00\x00\x00\x00\x01\x08exchangeS\x00\x00\x00\x00\x05queueS\x00\x00\x00\x01b" +
	"\x06reasonS\x00\x00\x00\x07expired\x0crouting-keysA\x00\x00\x00\x06S\x00\x00\x00\x01b\x04timeT\x00\x00\x00\x00\x00\x00\x00\x03" +
	"F\x00\x00\x00c\x05countl\x00\x00\x00\x00\x00\x00\x00\x01\x08exchangeS\x00\x00\x00\x00\x05queueS\x00\x00\x00\x01a" +
	"\x06reasonS\x00\x00\x00\x08rejected\x0crouting-keysA\x00\x00\x00\x06S\x00\x00\x00\x01a\x04timeT\x00\x00\x00\x00\x00\x00\x00\x00" +
	"\x0ex-drover-trailA\x00\x00\x00\x06S\x00\x00\x00\x01b" +
	"\x16x-first-death-exchangeS\x00\x00\x00\x00\x13x-first-death-queueS\x00\x00\x00\x01a\x14x-first-death-reasonS\x00\x00\x00\x08rejected" +
	"\x15x-last-death-exchangeS\x00\x00\x00\x00\x12x-last-death-queueS\x00\x00\x00\x01b\x13x-last-death-reasonS\x00\x00\x00\x07expired")

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriterDict(nil, flate.BestCompression, packingDictionary) // It fails only for an unknown level.
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Packed returns the message in its smallest form. The accessors read either, but unpack the head at each call.
func (m Message) Packed() Message {
	if len(m) == 0 || m[0] != messageVersion {
		return m
	}
	head := m[:min(len(m)-len(m.Body()), packedHeadBytesMax)]
	var deflated bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&deflated)
	_, _ = w.Write(head) // A Buffer takes everything.
	_ = w.Close()
	if packedPrefixBytes+deflated.Len() >= len(head) {
		return m
	}
	prefix := binary.BigEndian.AppendUint16([]byte{packedVersion}, uint16(len(head)))
	return slices.Concat(binary.BigEndian.AppendUint16(prefix, uint16(deflated.Len())), deflated.Bytes(), m[len(head):])
}

// IsPacked reports whether Packed has made the message.
func (m Message) IsPacked() bool { return len(m) > 0 && m[0] == packedVersion }

// Unpacked undoes Packed. It returns any other message as it is.
func (m Message) Unpacked() Message {
	if !m.IsPacked() {
		return m
	}
	return slices.Concat(unpack(m[1:]))
}

// SavedBytes is how much longer Unpacked would make the message.
func (m Message) SavedBytes() int {
	if !m.IsPacked() {
		return 0
	}
	d := decoder{data: m[1:]}
	return max(int(d.u16())-packedPrefixBytes-int(d.u16()), 0)
}

// unpack takes what follows packedVersion. It returns nothing if that is malformed.
func unpack(packed []byte) (head, body Message) {
	d := decoder{data: packed}
	headBytes, deflated := int(d.u16()), d.take(uint32(d.u16()))
	if headBytes == 0 || headBytes > packedHeadBytesMax {
		return nil, nil
	}
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(bytes.Clone(deflated)), packingDictionary) // The pool must not keep the body alive.
	head = make(Message, headBytes)
	if _, err := io.ReadFull(r, head); err != nil || head[0] != messageVersion {
		return nil, nil
	}
	start := decoder{data: head[1:]}
	namesBytes := len(start.short()) + len(start.short())
	restBytes := MessageBytes(namesBytes, nil, 0) + int(start.u32()) - headBytes
	if restBytes < 0 || restBytes > d.left() {
		return nil, nil
	}
	return append(head, d.rest()[:restBytes]...), d.rest()[restBytes:]
}
