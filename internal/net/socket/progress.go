package socket

import (
	"net"
	"syscall"
)

// Progress is how far a TCP connection has got, by its kernel.
type Progress struct {
	WrittenBytes, SentBytes, AcknowledgedBytes uint64
	// RoomBytes is how far the other end's window reaches beyond what is written. Linux reports it from 5.4 on.
	RoomBytes int
	// Packets counts all that have come from the other end, and wraps around.
	Packets uint32
	// Open says that the other end has neither closed nor reset it.
	Open bool
}

// ProgressOf asks about the socket beneath c, and does not wait. Not every kernel knows, and none does before the
// first acknowledgement.
func ProgressOf(c net.Conn) (p Progress, known bool) {
	control(c, func(fd int) { p = progressOf(fd) })
	return p, p.AcknowledgedBytes > 0
}

// HasHungUp reports whether the kernel knows that the other end has closed or reset c, although nothing may have read that yet.
func HasHungUp(c net.Conn) (has bool) {
	control(c, func(fd int) { has = hasHungUp(fd) })
	return has
}

// UnreadBytes says how much has arrived at the socket beneath c, and has yet to be read. It is zero where the kernel does not tell.
func UnreadBytes(c net.Conn) (n int64) {
	control(c, func(fd int) { n = unreadBytes(fd) })
	return n
}

// HastenKeepAlive has the kernel probe the other end after a second of silence, until undo is called.
// It does nothing where ProgressOf could not show the answer.
func HastenKeepAlive(c net.Conn) (undo func()) {
	var seconds int
	control(c, func(fd int) { seconds = swapKeepAlive(fd, 1) })
	return func() { control(c, func(fd int) { swapKeepAlive(fd, seconds) }) }
}

// control calls f with the socket beneath c, if there is one and it is not closed.
func control(c net.Conn, f func(fd int)) {
	switch c := c.(type) {
	case interface{ NetConn() net.Conn }:
		control(c.NetConn(), f)
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // It fails only if the socket is closed.
		}
	}
}
