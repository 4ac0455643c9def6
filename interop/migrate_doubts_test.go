package interop

import (
	"bufio"
	"bytes"
	encoding "encoding/binary"
	"encoding/json"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
)

// The class and method numbers of the frames that a leaderless proxy looks for.
var (
	declareOK = []byte{0, 50, 0, 11}
	consumeOK = []byte{0, 60, 0, 21}
	deliver   = []byte{0, 60, 0, 60}
)

// leaderless is a proxy that answers as a RabbitMQ that has just started. Until a queue has had
// a consumer, which takes a leader, the proxy says that it has no messages and no consumers.
type leaderless struct {
	mu    sync.Mutex
	lying bool
	// restartAfter, unless it is zero, is the delivery at which the connection breaks and the lies begin again.
	restartAfter int
	// again, unless it is zero, is restartAfter once more after each of the breaks.
	again, breaks int
	// replaying has it answer as a queue that has not yet replayed its log. It counts the messages, but not the
	// consumer of the broken connection, which keeps its messages until another has had a delivery.
	replaying bool
	ghost     net.Conn
}

func (p *leaderless) before(t *testing.T, s side) side {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	u, _ := url.Parse(s.urls[0])
	go func(address string) {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			go p.forward(client, address)
		}
	}(u.Host)
	u.Host = l.Addr().String()
	s.urls = []string{u.String()}
	return s
}

func (p *leaderless) forward(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		io.Copy(server, client)
		p.mu.Lock()
		defer p.mu.Unlock()
		if server != p.ghost {
			server.Close()
		}
	}()
	const headerBytes, methodFrame = 7, 1
	for r := bufio.NewReader(server); ; {
		header, err := r.Peek(headerBytes)
		if err != nil {
			return
		}
		frame := make([]byte, headerBytes+encoding.BigEndian.Uint32(header[3:])+1)
		if _, err := io.ReadFull(r, frame); err != nil || frame[0] == methodFrame && !p.alter(server, frame[headerBytes:len(frame)-1]) {
			return
		}
		client.Write(frame)
	}
}

// alter reports false if the connection is to break.
func (p *leaderless) alter(server net.Conn, method []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case bytes.HasPrefix(method, declareOK) && p.lying && p.replaying:
		clear(method[len(method)-4:])
	case bytes.HasPrefix(method, declareOK) && p.lying:
		clear(method[len(method)-8:])
	case bytes.HasPrefix(method, consumeOK):
		p.lying = false
	case bytes.HasPrefix(method, deliver):
		if p.ghost != nil {
			p.ghost.Close()
		}
		p.restartAfter--
		if p.lying = p.restartAfter == 0; p.lying && p.replaying {
			p.ghost = server
		}
		if p.lying {
			p.restartAfter, p.breaks = p.again, p.breaks+1
		}
		return !p.lying
	}
	return true
}

func TestTheMoverDoubtsASourceThatSaysItIsEmpty(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		proxy    *leaderless
		messages int
		args     table
	}{
		"from the start":         {&leaderless{lying: true}, 100, nil},
		"of a single message":    {&leaderless{lying: true}, 1, nil},
		"under a delivery limit": {&leaderless{lying: true}, 100, table{"x-delivery-limit": 0}},
		"in mid-move":            {&leaderless{restartAfter: 50}, 100, nil},
		"of consumers":           {&leaderless{restartAfter: 50, replaying: true}, 100, nil},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := startCountingDrover(t), startLoneDrover(t)
			from.catchLastAttempts(t)
			s := stock{queues: []string{"q"}}
			old := dial(t, from.urls[0])
			old.exchange("orders", "topic", nil)
			old.queue("q", scene.args)
			must(t, old.QueueBind("q", "q.*", "orders", false, nil))
			s.fill(t, from, 0, scene.messages)
			startMover(t, scene.proxy.before(t, from), to, "--window", "8", riskLast).finish(t, 0)
			wantEqual(t, "messages left at the source", s.depth(t, from), 0)
			s.check(t, to, scene.messages)
		})
	}
}

func startLoneDrover(t *testing.T) side {
	n := startCluster(t, 1).node(0)
	return side{api: apiOf(n), urls: []string{n.AMQPURL()}, drover: true}
}

// An application has declared the queue at the target, which has made a quorum queue of it, and has the source's policy already.
func TestTheMoverKeepsMessagesFromAPolicyThatWasNotTheirs(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	for _, s := range []side{from, to} {
		s.api.do(t, "PUT /api/policies/%2F/short", `{"pattern": "", "apply-to": "quorum_queues", "definition": {"max-length": 1}}`, nil)
	}
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, name := range []string{"retyped", "new"} {
		old.queue(name, table{"x-queue-type": "classic"})
		old.send("", name, "a", "b")
	}
	moved.queue("retyped", nil)

	startMover(t, from, to).finish(t, 1).of("retyped").wantError(t, "max-length")
	moved.expect("retyped", "a")
	old.expect("retyped", "b")
	moved.expect("new", "a", "b")
}

// Neither message is ready, and neither queue has a consumer.
func TestTheMoverDoesNotCallASourceEmptyWhileItHoldsMessages(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old := dial(t, from.urls[0])
	old.queue("polled", nil)
	old.queue("letters", table{"x-message-ttl": 1, "x-dead-letter-exchange": "absent", "x-dead-letter-strategy": "at-least-once"})
	old.queue("plain", nil)
	for _, name := range []string{"polled", "letters", "plain"} {
		old.send("", name, "a")
	}
	_, found, err := old.Get("polled", false)
	must(t, err)
	wantEqual(t, "the get", found, true)
	eventually(t, "the letter has died", func() bool {
		q, err := old.QueueDeclarePassive("letters", true, false, false, false, nil)
		return err == nil && q.Messages == 0
	})

	a := startMover(t, from, to).finish(t, 3)
	wantEqual(t, "what is held", [3]int{a.of("polled").Held, a.of("letters").Held, a.of("plain").Held}, [3]int{1, 1, 0})
}

// The target dead-letters each message that it refuses.
func TestTheMoverDoesNotSendAgainWhatAFullQueueHasDeadLettered(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	args := table{"x-queue-type": "classic", "x-max-length": 1, "x-overflow": "reject-publish-dlx", "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}
	old.queue("q", args)
	old.send("", "q", "old")
	moved.queue("dead", nil)
	moved.queue("q", args)
	moved.send("", "q", "new")

	a := startMover(t, from, to).finish(t, 1)
	wantEqual(t, "the count at the target", a.of("q").AtTarget, 1)
	letters, _ := moved.inspect("dead")
	wantEqual(t, "at most one copy has died", letters.Messages <= 1, true)
	old.expect("q", "old")
}

func TestTheMoverMindsAnOverflowThatOnlyTheTargetHas(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	to.api.do(t, "PUT /api/policies/%2F/full", `{"pattern": "^q$", "definition":
		{"max-length": 1, "overflow": "reject-publish-dlx", "dead-letter-exchange": "", "dead-letter-routing-key": "dead"}}`, nil)
	for _, c := range []client{old, moved} {
		c.queue("dead", nil)
		c.queue("q", table{"x-queue-type": "classic"})
		c.send("", "q", "m")
	}

	startMover(t, from, to).finish(t, 1)
	letters, _ := moved.inspect("dead")
	wantEqual(t, "at most one copy has died", letters.Messages <= 1, true)
	old.expect("q", "m")
}

// Each consumer moves some messages before it is lost, and each loss costs those that it holds a delivery attempt.
func TestTheMoverStopsOnceItsLostConsumersHaveUsedHalfOfTheDeliveryLimit(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	from.catchLastAttempts(t)
	old := dial(t, from.urls[0])
	old.exchange("orders", "topic", nil)
	old.queue("q", table{"x-delivery-limit": 4})
	must(t, old.QueueBind("q", "q.*", "orders", false, nil))
	stock{queues: []string{"q"}}.fill(t, from, 0, 200)

	proxy := &leaderless{restartAfter: 30, again: 30}
	a := startMover(t, proxy.before(t, from), to, "--window", "8", riskLast).finish(t, 1)
	wantEqual(t, "the reason is given", strings.Contains(a.of("q").Error, "loses its channel too often"), true)
	proxy.mu.Lock()
	defer proxy.mu.Unlock()
	wantEqual(t, "the consumers that were lost", proxy.breaks, 2)
}

func TestBindingsRouteAlikeAfterAnExportAndAnImport(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startLoneDrover(t)
	values := map[string]any{"bytes": []byte{0xff, 1}, "decimal": amqp.Decimal{Scale: 2, Value: 150}, "float": float32(0.1), "list": []any{2.0}}
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for name, v := range values {
		old.queue(name, nil)
		must(t, old.QueueBind(name, "", "amq.headers", false, table{name: v}))
	}
	var file map[string]any
	from.api.do(t, "GET /api/definitions/%2F", "", &file)
	text, err := json.Marshal(file)
	must(t, err)
	to.api.do(t, "POST /api/definitions/%2F", string(text), nil)
	for name, v := range values {
		confirm, err := moved.PublishWithDeferredConfirm("amq.headers", "", false, false, amqp.Publishing{Headers: table{name: v}})
		must(t, err)
		confirm.Wait()
		state, _ := moved.inspect(name)
		wantEqual(t, "the messages routed by "+name, state.Messages, 1)
	}
}
