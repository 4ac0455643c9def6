package socket

import (
	"net"
	"testing"
	"time"
)

func TestProgressShowsWhetherTheOtherEndIsStillThere(t *testing.T) {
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
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	server := Wrap(accepted)
	defer server.Close()
	writeAndAwait := func(what string, holds func(Progress) bool) (p Progress) {
		t.Helper()
		_, _ = server.Write([]byte("12345678")) // The kernel's counts tell whether it worked.
		for deadline := time.Now().Add(time.Minute); !holds(p); time.Sleep(time.Millisecond) {
			if p, _ = ProgressOf(server); time.Now().After(deadline) {
				t.Fatalf("gave up waiting for %s: %+v", what, p)
			}
		}
		return p
	}

	before := writeAndAwait("an acknowledgement", func(p Progress) bool { return p.Open && p.AcknowledgedBytes >= 8 })
	client.Close()
	after := writeAndAwait("the close", func(p Progress) bool { return p.AcknowledgedBytes > 0 && !p.Open })
	if after.AcknowledgedBytes != before.WrittenBytes {
		t.Errorf("a closed socket went from %+v to %+v", before, after)
	}
}
