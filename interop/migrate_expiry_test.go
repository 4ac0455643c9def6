package interop

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"testing"
	"time"
)

// The witness has the same expiry, and is declared later. So once it has gone, the skipped queue would have too.
func TestASkippedQueueKeepsItsBindingAtTheTargetWhileTheMoverRuns(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	expires := table{"x-expires": int32(15_000)}
	old := dial(t, from.urls[0])
	old.queue("later", expires)
	must(t, old.QueueBind("later", "key", "amq.direct", false, nil))
	old.queue("chosen", nil)
	old.send("", "chosen", "moved")
	m := startMover(t, from, to, "--follow", "--skip", "later")
	awaitOneMessage(t, to, "chosen")
	moved := dial(t, to.urls[0])
	moved.queue("witness", expires)
	time.Sleep(15 * time.Second)
	eventually(t, "the witness has expired", func() bool { return to.api.try(t, "GET /api/queues/%2F/witness", "", nil) == 404 })
	moved.queue("later", expires)
	moved.send("amq.direct", "key", "new")
	moved.expect("later", "new")
	must(t, m.Process.Signal(os.Interrupt))
	<-m.exited
}

// A proxy deletes the queue before the first import is answered, as its expiry would during a long one.
func TestAQueueThatExpiresDuringTheImportIsMadeAgain(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("brief", table{"x-expires": int32(600_000)})
	must(t, old.QueueBind("brief", "key", "amq.direct", false, nil))
	old.send("", "brief", "moved")

	address, err := url.Parse(string(to.api))
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	var first sync.Once
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method == http.MethodPost && r.Request.URL.Path == "/api/definitions" {
			first.Do(func() { to.api.do(t, "DELETE /api/queues/%2F/brief", "", nil) })
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	address.Host = server.Listener.Addr().String()
	slow := to
	slow.api, slow.urls = api(address.String()), []string{to.urls[0], to.urls[0]}

	startMover(t, from, slow).finish(t, 0)
	moved := dial(t, to.urls[0])
	moved.send("amq.direct", "key", "new")
	moved.expect("brief", "moved", "new")
}

func awaitOneMessage(t *testing.T, at side, queue string) {
	eventually(t, "the message has moved", func() bool {
		var q struct{ Messages int }
		return at.api.try(t, "GET /api/queues/%2F/"+queue, "", &q) == 200 && q.Messages == 1
	})
}

func TestASkippedVHostWithoutAConnectionLeftDoesNotStopTheMover(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	from.api.do(t, "PUT /api/vhosts/closed", "", nil)
	from.api.do(t, "PUT /api/queues/closed/brief", `{"durable": true, "arguments": {"x-expires": 3600000}}`, nil)
	from.api.do(t, "PUT /api/vhost-limits/closed/max-connections", `{"value": 0}`, nil)
	old := dial(t, from.urls[0])
	old.queue("chosen", nil)
	old.send("", "chosen", "moved")
	startMover(t, from, to, "--skip", "^closed/").finish(t, 0)
	dial(t, to.urls[0]).expect("chosen", "moved")
}

func TestAMovedQueueDoesNotExpireWhileTheFirstListedNodeHangs(t *testing.T) {
	t.Parallel()
	const expiry = 8 * time.Second
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	must(t, errorOf(old.QueueDeclare("q", true, false, false, false, table{"x-expires": expiry.Milliseconds()})))
	old.send("", "q", "m")
	address, hang := startHangingProxy(t, to.urls[0])
	to.urls = []string{"amqp://@" + address, to.urls[0]}
	startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "q")
	hang()
	time.Sleep(expiry + expiry/2)
	dial(t, to.urls[1]).expect("q", "m")
}

// startHangingProxy leads to a node. After hang it passes nothing on, and closes nothing until the test ends.
func startHangingProxy(t *testing.T, nodeURL string) (address string, hang func()) {
	return startWatchedProxy(t, nodeURL, io.Discard)
}

// startWatchedProxy also writes what clients send to watcher, before it passes that on.
func startWatchedProxy(t *testing.T, nodeURL string, watcher io.Writer) (address string, hang func()) {
	node, err := url.Parse(nodeURL)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	passing, hang := context.WithCancel(t.Context())
	pass := func(to io.Writer, from net.Conn) {
		context.AfterFunc(passing, func() { _ = from.SetReadDeadline(time.Now()) })
		_, _ = io.Copy(to, from)
		<-t.Context().Done()
		from.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", node.Host); err == nil {
				go pass(client, server)
				go pass(io.MultiWriter(watcher, server), client)
			}
		}
	}()
	return listener.Addr().String(), hang
}
