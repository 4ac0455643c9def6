package interop

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIdleSocketsOnEveryPortLeaveTheNodeItsDescriptors(t *testing.T) {
	const descriptors = 512
	h := startCluster(t, 1)
	node, limited := h.node(0), filepath.Join(t.TempDir(), "limited")
	must(t, os.WriteFile(limited, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptors, binary), 0o755))
	node.Terminate(patience)
	h.Binary = limited
	must(t, node.Start())
	must(t, node.AwaitListening(t.Context()))
	eventually(t, "the node is ready", func() bool { return apiOf(node).try(t, "GET /readyz", "", nil) == http.StatusOK })
	c := dial(t, node.AMQPURL())
	c.queue("q", nil)

	for _, address := range []string{node.HTTPAddress(), node.PeerAddress(), node.AMQPAddress()} {
		for range descriptors {
			idle, err := net.Dial("tcp", address)
			must(t, err)
			defer idle.Close()
		}
	}
	dial(t, node.AMQPURL()).send("", "q", "from a newcomer")
	c.expect("q", "from a newcomer")
	log, err := os.ReadFile(node.LogPath())
	must(t, err)
	wantEqual(t, "whether the node ran out of descriptors", strings.Contains(string(log), "too many open files"), false)
}
