package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/net/socket"
)

func TestALinkKeepsTheSystemsCongestionControlUnlessThatIsBBR(t *testing.T) {
	for name, isKept := range map[string]bool{"reno": true, "bbr": false} {
		t.Run(name, func(t *testing.T) {
			b := start(t)
			var refusal error
			dialer := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
				return raw.Control(func(fd uintptr) {
					refusal = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
				})
			}}
			c, err := dial(t.Context(), dialer, b.keys.Load(), b.Addr(), hello{why: forFrames, link: 1, versions: version.Supported})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if refusal != nil {
				t.Skipf("this kernel does not offer it: %v", refusal)
			}
			raw, err := c.socket.Conn.(*socket.Conn).SyscallConn()
			if err != nil {
				t.Fatal(err)
			}
			var got string
			if err := raw.Control(func(fd uintptr) { got, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) }); err != nil {
				t.Fatal(err)
			}
			if (got == name) != isKept {
				t.Errorf("the link uses %q", got)
			}
		})
	}
}
