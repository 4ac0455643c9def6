package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate lets the kernel pick a source port when it knows the
// destination. Otherwise all links from one IP address share one range of ports,
// which many nodes on one machine would use up.
func choosePortLate(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// A kernel without the option only has fewer ports.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
