// Package verbatim makes the client library amqp091-go carry a message's properties byte for byte.
//
// The library decodes properties into a struct, which cannot hold a priority of 0, an empty string, a cluster ID,
// the order of a table or every type of field. So a connection from Dial rewrites header frames between the
// library and the socket. The library sees a delivery's properties as the start of its body, and writes those of
// a publish as a single field of bytes. Use Content and Publishing for every message on such a connection.
package verbatim

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
)

const (
	// wrapperField holds the real properties of a publish.
	wrapperField = "properties"
	// lengthBytes is the size of the length that precedes a delivery's properties.
	lengthBytes = 4
	// A header frame begins with a class, a weight and the size of the body.
	bodySizeOffset, propertiesOffset = 4, 12
	// headerFrameBytesMax is far above any frame size that brokers agree to.
	headerFrameBytesMax = 16 << 20
)

var errHeaderFrame = errors.New("a message's header frame is malformed")

// Content splits the body of a delivery, as the library gives it, into the message's properties and its real body.
func Content(wrapped []byte) (amqp.Header, []byte) {
	end := lengthBytes + binary.BigEndian.Uint32(wrapped)
	return amqp.Header(wrapped[lengthBytes:end]), wrapped[end:]
}

// Publishing returns what to give the library, so that the broker receives exactly this message.
func Publishing(h amqp.Header, body []byte) amqp091.Publishing {
	return amqp091.Publishing{Headers: amqp091.Table{wrapperField: []byte(h)}, Body: body}
}

// rewriter lies between the library and the socket, above TLS.
type rewriter struct {
	net.Conn

	in *bufio.Reader
	// rewritten is what the library has yet to read of a header frame, and passing how much of any other frame.
	rewritten []byte
	passing   int

	greeted bool
	// partial is the start of a frame that the library has not finished writing.
	partial []byte
}

func (r *rewriter) Read(b []byte) (n int, err error) {
	if len(r.rewritten) == 0 && r.passing == 0 {
		if err := r.beginFrame(); err != nil {
			return 0, err
		}
	}
	if len(r.rewritten) > 0 {
		n = copy(b, r.rewritten)
		r.rewritten = r.rewritten[n:]
		return n, nil
	}
	n, err = r.in.Read(b[:min(len(b), r.passing)])
	r.passing -= n
	return n, err
}

func (r *rewriter) beginFrame() error {
	start, err := r.in.Peek(amqp.FrameOverhead - 1)
	if err != nil {
		return err
	}
	frame, size, wrong := amqp.CutFrame(start, math.MaxInt32)
	switch {
	case wrong != nil:
		return wrong
	case frame.Type != amqp.FrameHeader:
		r.passing = size
		return nil
	case size > headerFrameBytesMax:
		return errHeaderFrame
	}
	whole := make([]byte, size)
	if _, err := io.ReadFull(r.in, whole); err != nil {
		return err
	}
	if frame, _, wrong = amqp.CutFrame(whole, size); wrong != nil || len(frame.Payload) < propertiesOffset {
		return errHeaderFrame
	}
	properties := frame.Payload[propertiesOffset:]
	prefix := append(binary.BigEndian.AppendUint32(nil, uint32(len(properties))), properties...)
	bodyBytes := int(binary.BigEndian.Uint64(frame.Payload[bodySizeOffset:]))
	r.rewritten = amqp.AppendContentHeader(nil, frame.Channel, amqp.Properties{}.Encode(), len(prefix)+bodyBytes)
	r.rewritten = amqp.AppendFrame(r.rewritten, amqp.FrameBody, frame.Channel, prefix)
	return nil
}

func (r *rewriter) Write(b []byte) (int, error) {
	if !r.greeted { // The greeting is no frame, and is written alone.
		r.greeted = true
		return r.Conn.Write(b)
	}
	var out []byte
	for r.partial = append(r.partial, b...); ; {
		frame, size, wrong := amqp.CutFrame(r.partial, math.MaxInt32)
		if wrong != nil {
			return 0, wrong
		}
		if size > len(r.partial) {
			break
		}
		if frame.Type != amqp.FrameHeader {
			out = append(out, r.partial[:size]...)
		} else if bodyBytes, properties, ok := unwrap(frame.Payload); ok {
			out = amqp.AppendContentHeader(out, frame.Channel, properties, bodyBytes)
		} else {
			return 0, errHeaderFrame
		}
		r.partial = r.partial[size:]
	}
	_, err := r.Conn.Write(out)
	return len(b), err
}

// unwrap reads the header frame that the library has made of a Publishing.
func unwrap(payload []byte) (bodyBytes int, properties []byte, ok bool) {
	size, wrapper, _ := amqp.ParseContentHeader(payload) // One that is malformed lacks the field.
	field, _ := wrapper.Field(wrapperField)
	properties, ok = field.([]byte)
	return int(size), properties, ok
}
