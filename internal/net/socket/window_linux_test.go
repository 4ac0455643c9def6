package socket

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAWindowIsAwaitedUntilItOpensOrPatienceEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	w := WindowOf(server)
	if !w.known {
		t.Skip("this kernel does not report the window")
	}

	for full := false; !full; {
		if n := w.Takes(4 << 10); n == 0 {
			full = !w.Await(t.Context(), 300*time.Millisecond)
			continue
		}
		_ = server.SetWriteDeadline(time.Time{})
		n, err := server.Write(make([]byte, 4<<10)) // The last is more than fits.
		if w.Wrote(n); err != nil {
			t.Fatal(err)
		}
	}

	go func() { _, _ = io.Copy(io.Discard, client) }()
	for w.Takes(1) == 0 {
		if !w.Await(t.Context(), time.Minute) {
			t.Fatal("the window stayed shut")
		}
	}
}
