package gateway

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/gobwas/ws"
)

// dribble is a socket whose reads have at most so many bytes.
type dribble struct {
	net.Conn
	rest      []byte
	readBytes int
}

func (d *dribble) Read(p []byte) (int, error) {
	if len(d.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p[:min(len(p), d.readBytes)], d.rest)
	d.rest = d.rest[n:]
	return n, nil
}

func unframe(frames []byte, readBytes int) (stream, pongs []byte, err error) {
	u := &unframer{Conn: &dribble{rest: frames, readBytes: readBytes}, state: ws.StateServerSide, answer: func(f ws.Frame) { pongs = append(pongs, f.Payload...) }}
	stream, err = io.ReadAll(u)
	return stream, pongs, err
}

func masked(op ws.OpCode, isLast bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, isLast, []byte(payload))))
}

var someFrames = slices.Concat(
	masked(ws.OpBinary, false, "ab"), masked(ws.OpPing, true, "ping"), masked(ws.OpContinuation, true, string(make([]byte, 200))),
	masked(ws.OpBinary, true, ""), masked(ws.OpBinary, true, "c"), masked(ws.OpClose, true, ""), masked(ws.OpBinary, true, "late"))

func TestAWebSocketsFramesAreOneStream(t *testing.T) {
	for readBytes := 1; readBytes < 300; readBytes++ {
		if stream, pongs, err := unframe(someFrames, readBytes); string(stream) != "ab"+string(make([]byte, 200))+"c" || string(pongs) != "ping" || err != errFramesClosed {
			t.Fatalf("reads of %d bytes gave %q, the pongs %q and %v", readBytes, stream, pongs, err)
		}
	}
	for name, frame := range map[string][]byte{
		"text": masked(ws.OpText, true, "a"), "no mask": ws.MustCompileFrame(ws.NewBinaryFrame([]byte("a"))), "a stray continuation": masked(ws.OpContinuation, true, "a"),
	} {
		if stream, _, err := unframe(frame, 100); err == nil || len(stream) > 0 {
			t.Errorf("%s gave %q and %v", name, stream, err)
		}
	}
}

func FuzzUnframingIgnoresWhereReadsEnd(f *testing.F) {
	f.Add(someFrames, uint8(3))
	f.Fuzz(func(t *testing.T, frames []byte, readBytes uint8) {
		whole, wholePongs, wholeErr := unframe(frames, len(frames))
		if stream, pongs, err := unframe(frames, int(readBytes)+1); !bytes.Equal(stream, whole) || !bytes.Equal(pongs, wholePongs) || (err == nil) != (wholeErr == nil) {
			t.Fatalf("got %q and %v, and in one read %q and %v", stream, err, whole, wholeErr)
		}
	})
}
