package transport

import (
	"net"
	"strings"

	"golang.org/x/sys/unix"
)

// avoidBBR gives a connection Linux's usual congestion control if the system prefers BBR. That sizes its window by the quickest
// round trip, so where most take several times as long, a busy queue's messages wait in the socket, ahead of all others.
// See journal/busy-queues-on-a-crowded-network.md.
func avoidBBR(c net.Conn) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}
	// If any of this fails, the connection is only slower.
	_ = raw.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // Any user may choose that.
		}
	})
}
