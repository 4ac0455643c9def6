package interop

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
)

// A balancer that checks only TCP would keep a node that accepts connections and hangs up.
func TestANodeThatTakesNoClientsRefusesTCP(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4)
	n := h.node(3)
	refuses := func() bool {
		c, err := net.Dial("tcp", n.AMQPAddress())
		if err == nil {
			c.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	isReady := func() bool { return apiOf(n).try(t, "GET /readyz", "", nil) == http.StatusOK }
	serves := func() {
		eventually(t, "the node is ready", isReady)
		dial(t, n.AMQPURL())
	}

	h.command(t, "maintenance", "on", n.Name)
	eventually(t, "a node in maintenance refuses TCP", refuses)
	h.command(t, "maintenance", "off", n.Name)
	serves()

	h.drain(t, n)
	eventually(t, "a drained node refuses TCP", refuses)
	squatter, err := net.Listen("tcp", n.AMQPAddress())
	must(t, err)
	h.command(t, "undrain", n.Name)
	eventually(t, "the node says that its port is taken", func() bool {
		log, _ := os.ReadFile(n.LogPath())
		return bytes.Contains(log, []byte("stop whatever listens on that port"))
	})
	if isReady() {
		t.Error("the node is ready while another program has its port")
	}
	must(t, squatter.Close())
	serves()
}
