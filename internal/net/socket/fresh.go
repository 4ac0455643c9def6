package socket

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// recordBytes is what one TLS record holds.
const recordBytes = 16 << 10

// WriteFresh writes all of p. Just before each part goes to the kernel, it tells refresh how
// much has been written, and refresh may change the rest. An ordinary Write could wait for room
// for any length of time, and then send what is no longer true.
//
// reach is told how much of p the peer can have: before each part the most, and after it what did go.
func WriteFresh(c net.Conn, p []byte, refresh, reach func(writtenBytes int)) error {
	plain, isPlain := c.(*Conn)
	for written := 0; written < len(p); {
		var n int
		var err error
		if written > 0 || !isPlain {
			if err := awaitRoom(c); err != nil {
				return err
			}
		}
		refresh(written)
		if isPlain {
			reach(len(p))
			n, err = plain.writeOnce(p[written:])
		} else { // TLS cannot take a write back, so it gets one record at a time.
			end := min(written+recordBytes, len(p))
			reach(end)
			n, err = c.Write(p[written:end])
		}
		reach(written + max(n, 0))
		if errors.Is(err, syscall.EAGAIN) {
			err = awaitRoom(c)
		}
		if err != nil {
			return err
		}
		written += n
	}
	return nil
}

// awaitRoom waits until the socket beneath c is writable, or has failed.
func awaitRoom(c net.Conn) error {
	switch c := c.(type) {
	case interface{ NetConn() net.Conn }:
		return awaitRoom(c.NetConn())
	case syscall.Conn:
		raw, err := c.SyscallConn()
		if err != nil {
			return err
		}
		return raw.Write(func(fd uintptr) (done bool) {
			for {
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
				if err != unix.EINTR {
					return ready != 0
				}
			}
		})
	}
	return nil
}
