package socket

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
)

// TLS adds at most recordOverheadBytes to a record, and only the last of a write is under recordBytesMin.
const (
	recordOverheadBytes = 64
	recordBytesMin      = 1024
)

// Only a look shows when the other end last took something, and the caller may stop waiting for reasons of its own. So a wait has many.
const looksPerPatience = 60

var windowPauses = backoff.Policy{First: time.Millisecond, Most: 250 * time.Millisecond}

// A Window follows how many more bytes the other end of a connection has said that it will take. Those leave as fast
// as the network lets them. Any beyond wait in this kernel until the other end reads, and cannot be changed or recalled.
//
// Its user must tell it of every write, and may not use it from two goroutines at once.
type Window struct {
	conn   net.Conn
	secure bool
	// known says that this kernel reports the window. If not, there is always room.
	known bool
	// roomBytes is a lower bound, since a window's end never moves back.
	roomBytes int

	last    Progress
	movedAt time.Time // when a look last found more bytes acknowledged
	pauses  int       // since then
}

// WindowOf needs a connection whose other end is reading, as it is in a handshake.
func WindowOf(c net.Conn) Window {
	_, secure := c.(*tls.Conn)
	w := Window{conn: c, secure: secure}
	w.look()
	w.known = w.last.RoomBytes > 0
	return w
}

func (w *Window) look() {
	p, _ := ProgressOf(w.conn)
	if p.AcknowledgedBytes != w.last.AcknowledgedBytes {
		w.movedAt, w.pauses = time.Now(), 0
	}
	w.last, w.roomBytes = p, p.RoomBytes
}

// Takes returns how many of the next n bytes fit. It asks the kernel only if it is not sure of all.
func (w *Window) Takes(n int) int {
	if !w.known || w.costBytes(n) <= w.roomBytes {
		return n
	}
	if w.look(); !w.last.Open {
		return n // The write will fail, or the reader is about to end the connection.
	}
	overheadBytes := w.costBytes(w.roomBytes) - w.roomBytes
	return min(n, max(w.roomBytes-overheadBytes, 0))
}

// Wrote counts a write of n bytes.
func (w *Window) Wrote(n int) { w.roomBytes -= w.costBytes(n) }

func (w *Window) costBytes(n int) int {
	if w.secure {
		return n + (1+n/recordBytesMin)*recordOverheadBytes
	}
	return n
}

// Await follows a Takes that found no room, and waits until there may be some. It reports false at once
// if ctx has ended, or if the other end has taken nothing for some time. It changes the write deadline.
func (w *Window) Await(ctx context.Context, patience time.Duration) bool {
	switch {
	case ctx.Err() != nil || time.Since(w.movedAt) >= patience:
		return false
	case w.last.SentBytes < w.last.WrittenBytes:
		w.awaitSent(ctx, time.Now().Add(patience/looksPerPatience))
	default: // The kernel tells nobody when a window opens that no byte waits for.
		select {
		case <-ctx.Done():
		case <-time.After(windowPauses.Pause(w.pauses)):
		}
		w.pauses++
	}
	return true
}

// awaitSent has the socket count as full until the kernel has sent all. To undo that also ends the wait.
func (w *Window) awaitSent(ctx context.Context, deadline time.Time) {
	control(w.conn, func(fd int) { limitUnsent(fd, 1) })
	undo := func() { control(w.conn, func(fd int) { limitUnsent(fd, 0) }) }
	defer undo()
	defer context.AfterFunc(ctx, undo)()
	// If either fails, the next look finds the socket closed or the deadline past.
	_ = w.conn.SetWriteDeadline(deadline)
	_ = awaitRoom(w.conn)
}
