package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/net/socket"
)

// Watching the kernel act on the option would take as long as the option says.
func TestTheKernelIsToldWhenToGiveUpALink(t *testing.T) {
	b := start(t)
	c, err := dial(t.Context(), new(net.Dialer), b.keys.Load(), b.Addr(), hello{why: forFrames, link: 1, versions: version.Supported})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	raw, err := c.socket.Conn.(*socket.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var millis int
	if err := raw.Control(func(fd uintptr) { millis, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) }); err != nil {
		t.Fatal(err)
	}
	if got := time.Duration(millis) * time.Millisecond; got != unackedMax {
		t.Errorf("a link's data may go unacknowledged for %v, where 0 is the kernel's 15 minutes; want %v", got, unackedMax)
	}
}
