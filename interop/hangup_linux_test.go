package interop

import (
	"bufio"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// deafen has the kernel drop all that comes for a socket, as if its machine had gone.
func deafen(t *testing.T, conn net.Conn) {
	t.Helper()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	must(t, err)
}

func TestAnHTTPGetThatHasWaitedTakesMessagesOnlyIfItsClientGetsThem(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, Proxies: true})
	near := h.metadataLeader(t)
	c := dial(t, near.AMQPURL())
	local := map[string]any{"x-queue-leader-locator": "client-local"}
	apart := h.Where(func(n *cluster.Node) bool { return n != near })[:1]
	others := h.Where(func(n *cluster.Node) bool { return n != apart[0] })
	const get = `{"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}`
	for _, queue := range []string{"gone", "stays"} {
		c.queue(queue, local)
		eventually(t, "the node knows "+queue, func() bool {
			return apiOf(apart[0]).try(t, "POST /api/queues/%2F/"+queue+"/get", get, nil) == http.StatusOK
		})
	}
	ask := func(queue string) net.Conn {
		r, err := http.NewRequestWithContext(t.Context(), "POST", string(apiOf(apart[0]))+"/api/queues/%2F/"+queue+"/get", strings.NewReader(get))
		must(t, err)
		password, _ := r.URL.User.Password()
		r.SetBasicAuth(r.URL.User.Username(), password)
		r.Header.Set("Content-Type", "application/json")
		conn, err := net.Dial("tcp", r.URL.Host)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		must(t, r.Write(conn))
		return conn
	}

	h.Cut(apart, others)
	h.Cut(others, apart)
	gone, stays := ask("gone"), ask("stays")
	deafen(t, gone)
	c.send("", "gone", "later")
	c.send("", "stays", "later")
	time.Sleep(1500 * time.Millisecond)
	h.Heal(true)

	answer, err := http.ReadResponse(bufio.NewReader(stays), nil)
	must(t, err)
	defer answer.Body.Close()
	var shown []struct{}
	if answer.StatusCode == http.StatusOK { // On a slow machine the cut may outlast the get's patience.
		must(t, json.NewDecoder(answer.Body).Decode(&shown))
	}
	time.Sleep(8 * time.Second) // Each get has ended by then.
	for queue, want := range map[string]bool{"gone": true, "stays": len(shown) == 0} {
		if want {
			eventually(t, "the message of "+queue+" is there", func() bool {
				_, isThere, err := c.Get(queue, true)
				return err == nil && isThere
			})
		} else if _, isThere, err := c.Get(queue, true); isThere || err != nil {
			t.Errorf("the message that was shown is there again: %v, %v", isThere, err)
		}
	}
}
