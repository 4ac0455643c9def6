package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unackedMax is how long the kernel retransmits before a link is broken. A node
// that only answers a peer does not watch it, so it never drops its link, and
// TCP's backoff would keep that silent for as long again as a partition lasted.
const unackedMax = 10 * time.Second

func giveUpEarly(c net.Conn) {
	if raw, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		// Without the option a link only recovers later.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unackedMax.Milliseconds()))
		})
	}
}
