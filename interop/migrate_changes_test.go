package interop

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
)

func (m *mover) awaitWords(t *testing.T, words string) {
	t.Helper()
	eventually(t, "the mover says "+words, func() bool { return strings.Contains(m.log.String(), words) })
}

func TestNewDefinitionsAreReportedAndWaitForTheNextRun(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("work", nil)
	old.send("", "work", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "work")
	from.api.do(t, "PUT /api/policies/%2F/back", `{"pattern": "^retry$", "definition": {"dead-letter-exchange": "", "dead-letter-routing-key": "work"}}`, nil)
	old.queue("retry", table{"x-message-ttl": 1})
	m.awaitWords(t, `queue "retry" in vhost "/" is new`)
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the changes", len(m.finish(t, 3).Changes), 2)
	wantEqual(t, "the queue at the target", to.api.try(t, "GET /api/queues/%2F/retry", "", nil), 404)

	startMover(t, from, to).finish(t, 0)
	moved := dial(t, to.urls[0])
	moved.send("", "retry", "again")
	moved.expect("work", "first", "again")
}

func TestNothingIsDroppedUnderATTLThatTheSourceHasGivenUp(t *testing.T) {
	t.Parallel()
	for path, ttl := range map[string]string{
		"/api/queues/%2F/kept":  `{"durable": true, "arguments": {"x-message-ttl": 1}}`,
		"/api/policies/%2F/ttl": `{"pattern": "^kept$", "definition": {"message-ttl": 1}}`,
	} {
		from, to := startLoneDrover(t), startLoneDrover(t)
		from.api.do(t, "PUT "+path, ttl, nil)
		from.api.try(t, "PUT /api/queues/%2F/kept", `{"durable": true}`, nil)
		old := dial(t, from.urls[0])
		old.queue("other", nil)
		old.send("", "other", "first")
		m := startMover(t, from, to, "--follow")
		awaitOneMessage(t, to, "other")
		from.api.do(t, "DELETE "+path, "", nil)
		old.queue("kept", nil)
		m.awaitWords(t, "MOVE NO CLIENT YET")
		old.send("", "kept", "precious")
		expectQuarantined(t, to, "precious")
		must(t, m.Process.Signal(os.Interrupt))
		m.finish(t, 3)
	}
}

// watchedBy returns the side with an API that shows each answer to see before it passes it on. An error takes the answer's place.
func (s side) watchedBy(t *testing.T, see func(*http.Response) error) side {
	address, err := url.Parse(string(s.api))
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	proxy.ModifyResponse = see
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	address.Host = server.Listener.Addr().String()
	s.api = api(address.String())
	return s
}

func TestMessagesMoveWhileTheSourcesAPIIsOut(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	old.queue("brief", table{"x-message-ttl": 600000})
	old.queue("other", nil)
	old.send("", "other", "first")
	var isOut [2]atomic.Bool
	var apis []string
	for i := range isOut {
		apis = append(apis, string(from.watchedBy(t, func(*http.Response) error {
			return map[bool]error{true: os.ErrClosed}[isOut[i].Load()]
		}).api))
	}
	from.api = api(strings.Join(apis, ","))
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "other")
	isOut[0].Store(true)
	isOut[1].Store(true)
	old.send("", "brief", "waits")
	old.send("", "other", "second")
	moved.expect("other", "first", "second")
	moved.expect("brief", "waits")
	m.awaitWords(t, "cannot tell")
	isOut[1].Store(false)
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}

func TestSubscribersComeAndGoDuringAMove(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("work", nil)
	old.queue("session-1", nil)
	old.send("", "work", "first")
	m := startMover(t, from, to, "--follow", "--skip", "^/session-")
	awaitOneMessage(t, to, "work")
	from.api.do(t, "DELETE /api/queues/%2F/session-1", "", nil)
	old.queue("session-2", nil)
	must(t, errorOf(old.QueueDeclare("listener", false, true, false, false, nil)))
	for _, name := range []string{"session-2", "listener"} {
		must(t, old.QueueBind(name, "", "amq.fanout", false, nil))
	}
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the copy that is left is named", strings.Contains(fmt.Sprint(m.finish(t, 0).Notes), "/session-1"), true)
	wantEqual(t, "the later queue at the target", to.api.try(t, "GET /api/queues/%2F/session-2", "", nil), 404)
}

func TestEachRunNamesWhatWasDeletedAtTheSourceBeforeIt(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.bound("gone", "amq.fanout", "", nil)
	old.bound("stays", "amq.fanout", "", nil)
	startMover(t, from, to).finish(t, 0)
	from.api.do(t, "DELETE /api/queues/%2F/gone", "", nil)
	next := startMover(t, from, to).finish(t, 0)
	next.wantNote(t, "Only the target has", `queue "gone"`)
	wantEqual(t, "the other queue is named", strings.Contains(fmt.Sprint(next.Notes), `"stays"`), false)
}
