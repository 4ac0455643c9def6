package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"

	"github.com/drover-mq/drover/internal/amqp"
)

// A WebSocket's frames are taken apart in the input and put together in the encoding. The socket itself stays
// as it is, so that the poller, the client's window and the flagging of late deliveries work as without them.

// upgradeBytesMax bounds the HTTP request that opens a WebSocket.
const upgradeBytesMax = 16 << 10

// upgrade answers that request, whatever its path.
func (c *conn) upgrade(h *handshake) error {
	upgrader := ws.Upgrader{Protocol: func(name []byte) bool { return string(name) == "mqtt" || string(name) == "mqttv3.1" }}
	_, err := upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(c.sock, upgradeBytesMax), c.sock})
	if errors.Is(err, io.EOF) {
		return err
	} else if err != nil {
		return amqp.Errorf(amqp.FrameError, "the client does not open a WebSocket: %v", err)
	}
	h.in.sock = &unframer{Conn: c.sock, state: ws.StateServerSide, answer: c.answerFrame}
	return nil
}

// answerFrame runs on the reader's goroutine. The answer is charged until it is written, so a client that does not read is no longer read.
func (c *conn) answerFrame(f ws.Frame) {
	frame := ws.MustCompileFrame(f)
	if !c.loggedIn.Load() { // There is no writer yet, and the handshake's deadline holds.
		_, _ = c.sock.Write(frame) // If that fails, so does the next read.
		return
	}
	c.budget.add(itemBytes)
	c.loop.Post(func() {
		c.push(output{kind: outFrames, message: frame})
		c.free(itemBytes)
	})
}

// errFramesClosed ends the input of a client that has sent a Close frame.
var errFramesClosed = fmt.Errorf("the WebSocket was closed: %w", io.EOF)

// closeFrameWait is how long a client that has sent a Close frame has to take the answer.
const closeFrameWait = 250 * time.Millisecond

// closeFrames sends a WebSocket's Close frame, once.
func (w *deviceWire) closeFrames() {
	if w.conn.terms.dialect == MQTTOverWebSocket && !w.hasClosedFrames {
		w.hasClosedFrames = true
		w.conn.push(output{kind: outFrames, message: ws.CompiledCloseNormalClosure})
	}
}

// answerCloseFrame runs on the reader's goroutine, when that has passed on all packets and before it stops the writer.
func (c *conn) answerCloseFrame() {
	ctx, written := context.WithTimeout(c.ctx, closeFrameWait)
	defer written()
	c.loop.Post(func() {
		c.device.closeFrames()
		c.device.AfterSending(written)
	})
	<-ctx.Done()
}

// appendFrameHeader begins the frame that a packet of some size needs, if it does.
func (t *terms) appendFrameHeader(b []byte, packetBytes int) []byte {
	if t.dialect != MQTTOverWebSocket {
		return b
	}
	w := bytes.NewBuffer(b)
	_ = ws.WriteHeader(w, ws.Header{Fin: true, OpCode: ws.OpBinary, Length: int64(packetBytes)}) // A buffer takes all.
	return w.Bytes()
}

// unframer reads the payloads of a client's binary frames as one stream. A read may end anywhere, also by its deadline.
type unframer struct {
	net.Conn
	answer func(ws.Frame)
	state  ws.State
	// partial is what has come of a header, or of the payload of a control frame.
	partial []byte
	// header is that of the frame whose payload is being read, of which readBytes have come.
	header    ws.Header
	isInFrame bool
	readBytes int64
	err       error
}

// Read may return no bytes and no error.
func (u *unframer) Read(p []byte) (int, error) {
	if u.err != nil {
		return 0, u.err
	}
	n, err := u.Conn.Read(p)
	kept := 0
	for rest := p[:n]; len(rest) > 0 && u.err == nil; {
		if !u.isInFrame {
			rest = u.takeHeader(rest)
		}
		if !u.isInFrame {
			continue
		}
		part := rest[:min(int64(len(rest)), u.header.Length-u.readBytes)]
		ws.Cipher(part, u.header.Mask, int(u.readBytes%4))
		rest, u.readBytes = rest[len(part):], u.readBytes+int64(len(part))
		if u.header.OpCode.IsControl() {
			u.partial = append(u.partial, part...)
		} else {
			kept += copy(p[kept:], part)
		}
		if u.readBytes == u.header.Length {
			u.endFrame()
		}
	}
	return kept, err
}

func (u *unframer) takeHeader(b []byte) (rest []byte) {
	before := len(u.partial)
	u.partial = append(u.partial, b[:min(len(b), ws.MaxHeaderSize)]...)
	r := bytes.NewReader(u.partial)
	h, err := ws.ReadHeader(r)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	if err == nil {
		err = ws.CheckHeader(h, u.state)
	}
	if err == nil && h.OpCode == ws.OpText {
		err = errors.New("MQTT needs binary frames, and the client has sent text")
	}
	rest, u.partial = b[len(u.partial)-r.Len()-before:], u.partial[:0]
	u.header, u.isInFrame, u.readBytes, u.err = h, err == nil, 0, err
	return rest
}

func (u *unframer) endFrame() {
	switch h := u.header; {
	case h.OpCode == ws.OpPing:
		u.answer(ws.NewPongFrame(u.partial))
	case h.OpCode == ws.OpClose:
		u.err = errFramesClosed
	case h.OpCode.IsControl():
	case h.Fin:
		u.state = u.state.Clear(ws.StateFragmented)
	default:
		u.state = u.state.Set(ws.StateFragmented)
	}
	u.isInFrame, u.partial = false, u.partial[:0]
}
