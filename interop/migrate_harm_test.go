package interop

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	amqp10 "github.com/Azure/go-amqp"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// startCountingDrover starts a node that says it has cluster version 3. The mover is an ordinary consumer there, as at RabbitMQ.
func startCountingDrover(t *testing.T) side {
	s := startLoneDrover(t)
	real, err := url.Parse(string(s.api))
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(real)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			fmt.Fprint(w, `{"cluster_version": {"active": 3}}`)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.api = api(strings.Replace(string(s.api), real.Host, server.Listener.Addr().String(), 1))
	return s
}

func (a account) wantNote(t *testing.T, words ...string) {
	t.Helper()
	if !slices.ContainsFunc(a.Notes, func(note string) bool { return hasWords(note, words) }) {
		t.Errorf("no note has %q:\n%s", words, strings.Join(a.Notes, "\n"))
	}
}

func (a queueAccount) wantError(t *testing.T, words ...string) {
	t.Helper()
	if !hasWords(a.Error, words) {
		t.Errorf("the error of %s lacks some of %q: %q", a.Name, words, a.Error)
	}
}

func hasWords(text string, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// The target is full, so the mover holds the messages until it is killed, or until their consumer times out.
func TestMovingFromDroverCostsNoAttemptAndStartsNoPause(t *testing.T) {
	t.Parallel()
	for name, args := range map[string]table{
		"limit":   {"x-delivery-limit": 0},
		"pause":   {"x-delayed-retry-type": "all", "x-delayed-retry-min": 3_600_000},
		"timeout": {"x-delivery-limit": 0, "x-consumer-timeout": 2000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := startLoneDrover(t), startLoneDrover(t)
			old := dial(t, from.urls[0])
			old.queue("q", args)
			old.send("", "q", "first", "second")
			to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1, "overflow": "reject-publish"}}`, nil)
			m := startMover(t, from, to)
			awaitTaken(t, old)
			if name != "timeout" {
				must(t, m.Process.Kill())
			}
			eventually(t, "the consumer has gone", func() bool { state, err := old.inspect("q"); return err == nil && state.Consumers == 0 })
			for _, want := range []string{"first", "second"} {
				d := old.take("q")
				wantEqual(t, "the message and its count", fmt.Sprint(string(d.Body), d.Headers["x-delivery-count"]), want+"<nil>")
			}
		})
	}
}

// With one worker, and for far less long than its patience.
func TestAPausedRetryHoldsUpNoOtherQueue(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	from.api.do(t, "PUT /api/policies/%2F/retry", `{"pattern": "calls", "definition": {"delayed-retry-type": "all", "delayed-retry-min": 3600000}}`, nil)
	for _, name := range []string{"calls", "orders"} {
		old.queue(name, nil)
		moved.queue(name, nil)
	}
	old.send("", "calls", "paused")
	must(t, old.take("calls").Reject(true))
	m := startMover(t, from, to, "--follow", "--parallel", "1")
	arrivals := moved.another().consume("orders")
	for range 3 {
		old.send("", "orders", "order")
		receive(t, arrivals)
	}
	from.api.do(t, "DELETE /api/policies/%2F/retry", "", nil)
	moved.expect("calls", "paused")
	must(t, m.Process.Signal(os.Interrupt))
	wantEqual(t, "the changes, which are the deleted policy", len(m.finish(t, 3).Changes), 1)
	startMover(t, from, to).finish(t, 0)
}

func TestABacklogWithTheKeysOfAFormerPolicyMoves(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	from.api.do(t, "PUT /api/policies/%2F/keys", `{"pattern": "", "definition": {"group-header": "parcel"}}`, nil)
	old := dial(t, from.urls[0])
	old.queue("q", nil)
	var bodies []string
	for n := range 40 {
		bodies = append(bodies, fmt.Sprint(n))
		old.sendMessage("", "q", amqp.Publishing{Body: []byte(bodies[n]), Headers: table{"parcel": "one"}})
	}
	from.api.do(t, "DELETE /api/policies/%2F/keys", "", nil)
	startMover(t, from, to, "--window", "16").finish(t, 0)
	dial(t, to.urls[0]).expect("q", bodies...)
}

func TestTheMessageThatTheTargetRefusesIsNamed(t *testing.T) {
	t.Parallel()
	from, node := startLoneDrover(t), startClusterWith(t, cluster.Config{Nodes: 1, Args: []string{"--max-message-size", "1MiB"}}).node(0)
	old := dial(t, from.urls[0])
	old.queue("q", nil)
	old.send("", "q", "a", "b")
	old.sendMessage("", "q", amqp.Publishing{MessageId: "order-7", Body: bytes.Repeat([]byte("x"), 2<<20)})
	old.send("", "q", "c")
	a := startMover(t, from, side{api: apiOf(node)}).finish(t, 1).of("q")
	a.wantError(t, `"order-7"`, "2097152 bytes")
	wantEqual(t, "the messages before it", a.Moved, 2)
}

func TestTheDryRunFailsTheQueuesThatTheMoveFails(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	named, err := old.QueueDeclare("", true, false, false, false, nil)
	must(t, err)
	old.bound("failed", "amq.fanout", "", nil)
	old.queue("routeless", table{"x-dead-letter-exchange": "amq.fanout"})
	moved.queue("routeless", nil)
	old.queue("expiring", nil)
	to.api.do(t, "PUT /api/policies/%2F/brief", `{"pattern": "expiring", "definition": {"message-ttl": 1}}`, nil)
	old.queue("keyless", table{"x-group-header": "parcel"})
	moved.queue("keyless", nil)
	for _, name := range []string{named.Name, "routeless", "expiring"} {
		old.send("", name, name)
	}
	for _, a := range []account{startMover(t, from, to, "--dry-run").finish(t, 3), startMover(t, from, to).finish(t, 1)} {
		a.wantNote(t, "lose order by key", "/keyless")
		a.wantNote(t, "lose dead-lettering", "/routeless")
		a.wantNote(t, "gain a TTL", "/expiring")
		a.of(named.Name).wantError(t, "--skip")
	}
	old.expect(named.Name, named.Name)
	expectQuarantined(t, to, "expiring")
	d, _, err := moved.Get("routeless", false)
	must(t, err)
	must(t, d.Reject(false))
	expectQuarantined(t, to, "routeless")
}

func TestASubscribersQueueIsNotDeclaredAtTheTarget(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	for _, name := range []string{"pod-1", "awaited"} {
		must(t, errorOf(old.QueueDeclare(name, false, true, false, false, nil)))
		must(t, old.QueueBind(name, "", "amq.fanout", false, nil))
	}
	old.consume("pod-1")
	startMover(t, from, to).finish(t, 0).wantNote(t, "auto-delete", "/awaited")
	wantEqual(t, "the subscriber's queue", to.api.try(t, "GET /api/queues/%2F/pod-1", "", nil), 404)
	wantEqual(t, "the queue that awaits its consumer", to.api.try(t, "GET /api/queues/%2F/awaited", "", nil), 200)
}

func TestAMoveIsNotDoneWhileAnAutoDeleteQueueHasMessages(t *testing.T) {
	t.Parallel()
	autoDeleteQueueKeepsAMoveUndone(t, startLoneDrover(t))
}

func autoDeleteQueueKeepsAMoveUndone(t *testing.T, from side) {
	to, old := startLoneDrover(t), dial(t, from.urls[0])
	must(t, errorOf(old.QueueDeclare("awaited", true, true, false, false, nil)))
	old.send("", "awaited", "m")
	wantEqual(t, "the messages that stay", startMover(t, from, to).finish(t, 3).of("awaited").Held, 1)
	startMover(t, from, to, "--skip", "^/awaited$").finish(t, 0)
	must(t, errorOf(old.QueuePurge("awaited", false)))
	startMover(t, from, to).finish(t, 0)
}

func TestAMoveBetweenDroversKeepsWhatConsumersOverAMQP091DoNotSee(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("newer", nil)
	old.queue("jobs", table{"x-dead-letter-exchange": "amq.direct"})
	old.bound("failed", "amq.direct", "blind", nil)
	old.sendMessage("", "jobs", amqp.Publishing{Body: []byte("job"), Headers: table{"BCC": []any{"blind"}}})
	sender, err := from.newerSession(t).NewSender(t.Context(), "/queues/newer", nil)
	must(t, err)
	must(t, sender.Send(t.Context(), &amqp10.Message{Data: [][]byte{[]byte("m")}, ApplicationProperties: map[string]any{"CC": "ann"},
		Properties: &amqp10.MessageProperties{Subject: new("cancelled")}}, nil))

	startMover(t, from, to).finish(t, 0)
	receiver, err := to.newerSession(t).NewReceiver(t.Context(), "/queues/newer", nil)
	must(t, err)
	got, err := receiver.Receive(t.Context(), nil)
	must(t, err)
	if p := got.Properties; p == nil || p.Subject == nil || *p.Subject != "cancelled" || got.ApplicationProperties["CC"] != "ann" {
		t.Errorf("it has %+v and %v", p, got.ApplicationProperties)
	}
	moved := dial(t, to.urls[0])
	must(t, moved.take("jobs").Reject(false))
	moved.expect("failed", "job")
}

// newerSession connects over AMQP 1.0.
func (s side) newerSession(t *testing.T) *amqp10.Session {
	conn, err := amqp10.Dial(t.Context(), s.urls[0], nil)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	session, err := conn.NewSession(t.Context(), nil)
	must(t, err)
	return session
}
