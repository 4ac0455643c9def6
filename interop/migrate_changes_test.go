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

func TestNothingMovesUnderATTLThatTheSourceHasDropped(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^kept$", "definition": {"message-ttl": 1000}}`, nil)
	old.queue("kept", nil)
	old.queue("other", nil)
	old.send("", "other", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "other")
	from.api.do(t, "DELETE /api/policies/%2F/ttl", "", nil)
	old.send("", "kept", "precious")
	old.send("", "other", "second")
	dial(t, to.urls[0]).expect("other", "first", "second")
	m.awaitWords(t, "1 FAILED")
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the policy is named", strings.Contains(m.finish(t, 1).of("kept").Error, "'ttl'"), true)
	old.expect("kept", "precious")
}

func TestAQueueFailsOnceTheSourceHasDeclaredItWithoutItsTTL(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	from.api.do(t, "PUT /api/queues/%2F/kept", `{"durable": true, "arguments": {"x-message-ttl": 1000}}`, nil)
	old.queue("other", nil)
	old.send("", "other", "first")
	m := startMover(t, from, to, "--follow")
	awaitOneMessage(t, to, "other")
	from.api.do(t, "DELETE /api/queues/%2F/kept", "", nil)
	old.queue("kept", nil)
	m.awaitWords(t, "has changed")
	old.send("", "kept", "precious")
	m.awaitWords(t, "1 FAILED")
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 1)
	old.expect("kept", "precious")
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

// The TTL goes between the mover's last look before a move, and its first delivery.
func TestNothingMovesUnderATTLThatWentJustBeforeItWasTaken(t *testing.T) {
	t.Parallel()
	for path, ttl := range map[string]string{
		"/api/queues/%2F/kept":  `{"durable": true, "arguments": {"x-message-ttl": 600000}}`,
		"/api/policies/%2F/ttl": `{"pattern": "^kept$", "definition": {"message-ttl": 600000}}`,
	} {
		for _, follows := range []bool{true, false} {
			t.Run(fmt.Sprint(path, follows), func(t *testing.T) {
				from, to := startLoneDrover(t), startLoneDrover(t)
				from.api.do(t, "PUT "+path, ttl, nil)
				from.api.try(t, "PUT /api/queues/%2F/kept", `{"durable": true}`, nil)
				old := dial(t, from.urls[0])
				old.send("", "kept", "first")
				lastLook := map[bool]string{true: "/kept", false: "/api/queues"}[follows]
				looked, changed := make(chan struct{}), make(chan struct{})
				var hasLooked atomic.Bool
				m := startMover(t, from.watchedBy(t, func(r *http.Response) error {
					if strings.HasSuffix(r.Request.URL.Path, lastLook) && !hasLooked.Swap(true) {
						close(looked)
						<-changed
					}
					return nil
				}), to, fmt.Sprint("--follow=", follows))
				<-looked
				from.api.do(t, "DELETE "+path, "", nil)
				old.queue("kept", nil)
				must(t, errorOf(old.QueuePurge("kept", false)))
				old.send("", "kept", "precious")
				if close(changed); follows {
					m.awaitWords(t, "1 FAILED")
					must(t, m.Process.Signal(os.Interrupt))
				}
				wantEqual(t, "the messages moved", m.finish(t, 1).of("kept").Moved, 0)
				old.expect("kept", "precious")
			})
		}
	}
}

func TestOnlyWhatCouldExpireWaitsForTheSourcesAPI(t *testing.T) {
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
	m.awaitWords(t, "1 FAILED")
	wantReady(old, "brief", 1)
	isOut[1].Store(false)
	moved.expect("brief", "waits")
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
