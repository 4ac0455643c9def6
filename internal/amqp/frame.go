package amqp

// Greeting opens a connection. It is also the answer to any other greeting.
const Greeting = "AMQP\x00\x00\x09\x01"

// Frame types.
const (
	FrameMethod    = 1
	FrameHeader    = 2
	FrameBody      = 3
	FrameHeartbeat = 8
)

const (
	// FrameBytesMin is the lowest frame size limit that peers may agree on.
	FrameBytesMin = 4096
	// FrameOverhead is what a frame adds to its payload. Limits include it.
	FrameOverhead = frameStartBytes + 1

	frameStartBytes = 7
	frameEnd        = 0xCE
)

// Frame is one frame. Its payload is part of the buffer that it was cut from.
type Frame struct {
	Type    uint8
	Channel uint16
	Payload []byte
}

// CutFrame returns the first frame in b and its size. If the frame is not yet
// whole, size is greater than len(b): that many bytes are needed to go on.
func CutFrame(b []byte, frameBytesMax int) (f Frame, size int, err *Error) {
	if len(b) < frameStartBytes {
		return f, frameStartBytes, nil
	}
	f.Type, f.Channel = b[0], be.Uint16(b[1:])
	if (f.Type < FrameMethod || f.Type > FrameBody) && f.Type != FrameHeartbeat {
		return f, 0, Errorf(FrameError, "unknown frame type %d", f.Type)
	}
	// RabbitMQ forgives clients that forget the overhead, so some do.
	payloadBytes := be.Uint32(b[3:])
	if uint64(payloadBytes) > uint64(frameBytesMax) {
		return f, 0, Errorf(FrameError, "frame of %d bytes is larger than the agreed %d", payloadBytes, frameBytesMax)
	}
	size = int(payloadBytes) + FrameOverhead
	if size > len(b) {
		return f, size, nil
	}
	if b[size-1] != frameEnd {
		return f, 0, Errorf(FrameError, "invalid frame end marker %#x", b[size-1])
	}
	f.Payload = b[frameStartBytes : size-1 : size-1]
	return f, size, nil
}

// AppendFrame appends a frame with any payload.
func AppendFrame(b []byte, frameType uint8, channel uint16, payload []byte) []byte {
	b, start := beginFrame(b, frameType, channel)
	return endFrame(append(b, payload...), start)
}

func beginFrame(b []byte, frameType uint8, channel uint16) (_ []byte, start int) {
	b = append(b, frameType, byte(channel>>8), byte(channel), 0, 0, 0, 0)
	return b, len(b)
}

func endFrame(b []byte, start int) []byte { return append(setLength(b, start), frameEnd) }

// ParseContentHeader splits the payload of a header frame, and checks the properties.
func ParseContentHeader(payload []byte) (bodyBytes uint64, h Header, err *Error) {
	d := decoder{data: payload}
	class, _, bodyBytes := d.u16(), d.u16(), d.u64()
	if d.err == nil && class != classBasic {
		return 0, nil, Errorf(UnexpectedFrame, "expected content header for class %d, got one for class %d", classBasic, class)
	}
	if err := Header(d.rest()).Check(); err != nil {
		return 0, nil, Errorf(FrameError, "cannot decode content header: %w", err)
	}
	return bodyBytes, d.rest(), nil
}

// AppendContent appends the frames that follow a method which carries a message.
func AppendContent(b []byte, channel uint16, h Header, body []byte, frameBytesMax int) []byte {
	b = AppendContentHeader(b, channel, h, len(body))
	for len(body) > 0 {
		n := min(len(body), frameBytesMax-FrameOverhead)
		b, body = AppendFrame(b, FrameBody, channel, body[:n]), body[n:]
	}
	return b
}

// AppendContentHeader appends the first of those frames.
func AppendContentHeader(b []byte, channel uint16, h Header, bodyBytes int) []byte {
	b, start := beginFrame(b, FrameHeader, channel)
	b = be.AppendUint64(append(b, 0, classBasic, 0, 0), uint64(bodyBytes))
	return endFrame(append(b, h...), start)
}
