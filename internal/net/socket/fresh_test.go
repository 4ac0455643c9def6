package socket

import (
	"bytes"
	"io"
	"net"
	"testing"
)

// Each part is stamped just before it is written, so what arrives must bear the stamps of the right calls.
func TestWriteFreshSendsNoByteFromBeforeItsLastRefresh(t *testing.T) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{"plain": Wrap, "layered": func(c net.Conn) net.Conn { return c }} {
		t.Run(name, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			received := make(chan []byte, 1)
			go func() {
				defer close(received)
				if c, err := l.Accept(); err == nil {
					defer c.Close()
					b, _ := io.ReadAll(c)
					received <- b
				}
			}()
			c, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			_ = c.(*net.TCPConn).SetWriteBuffer(32 << 10)
			p, calls := make([]byte, 1<<20), 0
			err = WriteFresh(wrap(c), p, func(writtenBytes int) {
				calls++
				copy(p[writtenBytes:], bytes.Repeat([]byte{byte(calls)}, len(p)))
			}, func(int) {})
			c.Close()
			if got := <-received; err != nil || calls < 2 || !bytes.Equal(got, p) {
				t.Fatalf("%d bytes arrived after %d refreshes: %v", len(got), calls, err)
			}
		})
	}
}
