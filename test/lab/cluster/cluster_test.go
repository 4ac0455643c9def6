package cluster

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestACutHoldsOneRouteUntilTheHeal(t *testing.T) {
	c := must(New(Config{Nodes: 3, Parent: t.TempDir(), Proxies: true}))
	defer c.Close()
	a, b, callee := &Node{ip: c.ip(0)}, &Node{ip: c.ip(1)}, &Node{ip: c.ip(2)}
	listener := must(net.Listen("tcp", callee.address(peerPort)))
	defer listener.Close()
	if err := c.network.serve(callee.ip); err != nil {
		t.Fatal(err)
	}
	call := func(from *Node) (out, in net.Conn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from.ip)}}
		out, in = must(dialer.Dial("tcp", c.advertised(callee.ip))), must(listener.Accept())
		t.Cleanup(func() { out.Close(); in.Close() })
		return out, in
	}
	arrives := func(in net.Conn, within time.Duration) bool {
		in.SetReadDeadline(time.Now().Add(within))
		_, err := io.ReadFull(in, make([]byte, 1))
		return err == nil
	}
	fromA, atA := call(a)
	fromB, atB := call(b)
	c.Cut([]*Node{a}, []*Node{callee})
	c.Cut([]*Node{callee}, []*Node{b})
	fromA.Write([]byte{1})
	fromB.Write([]byte{1})
	if !arrives(atB, time.Minute) || arrives(atA, 100*time.Millisecond) {
		t.Fatal("the cut should hold a's bytes, and only those")
	}
	c.Heal(false)
	if !arrives(atA, time.Minute) {
		t.Fatal("the heal should release them")
	}
}

func TestSearchFindsTextAcrossItsReads(t *testing.T) {
	n := &Node{Name: "n1", cluster: &Cluster{Dir: t.TempDir()}}
	os.MkdirAll(filepath.Join(n.DataDir(), "wal"), 0o755)
	os.WriteFile(filepath.Join(n.DataDir(), "wal", "1"), append(make([]byte, 1<<20-3), "needle"...), 0o644)
	if found, absent := must(n.Search("needle")), must(n.Search("thread")); found != "wal/1" || absent != "" {
		t.Errorf("found the needle in %q, and the thread in %q", found, absent)
	}
}
