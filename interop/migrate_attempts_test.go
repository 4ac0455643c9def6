package interop

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

const riskLast = "--allow-last-attempts"

// toSpent are the keys of a policy that leads to the queue "spent".
const toSpent = `"dead-letter-exchange": "", "dead-letter-routing-key": "spent"`

// catchLastAttempts gives every queue without another policy the route that riskLast needs.
func (s side) catchLastAttempts(t *testing.T) {
	dial(t, s.urls[0]).queue("spent", table{"x-queue-type": "classic"})
	s.api.do(t, "PUT /api/policies/%2F/spent", `{"pattern": "^(?!spent$)", "apply-to": "queues", "priority": -1, "definition": {`+toSpent+`}}`, nil)
}

// Each run ends at a full target, and tells the operator to run it again. No run may cost a waiting message its last attempt.
func TestRunsAgainstAFullTargetDoNotWearOutMessages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args         table
		vhost, limit string
	}{
		"bytes":                    {table{"x-delivery-limit": 1}, `{}`, `{"max-length-bytes": 3}`},
		"reject-publish":           {table{"x-delivery-limit": 0}, `{}`, `{"max-length": 3, "overflow": "reject-publish"}`},
		"reject-publish, by bytes": {table{"x-delivery-limit": 0}, `{}`, `{"max-length-bytes": 3, "overflow": "reject-publish"}`},
		"vhost's default":          {nil, `{"default_delivery_limit": 0}`, `{"max-length-bytes": 3}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := startCountingDrover(t), startLoneDrover(t)
			from.catchLastAttempts(t)
			from.api.do(t, "PUT /api/vhosts/%2F", c.vhost, nil)
			to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": `+c.limit+`}`, nil)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			old.queue("q", c.args)
			moved.queue("q", c.args)
			moved.send("", "q", "1", "2", "3")
			old.send("", "q", "a", "b", "c")
			for range 2 {
				startMover(t, from, to, riskLast).finish(t, 1)
				state, err := old.inspect("q")
				must(t, err)
				if state.Messages != 3 {
					t.Fatalf("the source has %d of 3 messages", state.Messages)
				}
			}
			moved.expect("q", "1", "2", "3")
			startMover(t, from, to, riskLast).finish(t, 0)
			moved.expect("q", "a", "b", "c")
		})
	}
}

func TestALowDeliveryLimitDoesNotKeepMessagesFromATargetWithRoom(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	from.catchLastAttempts(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, c := range []client{old, moved} {
		c.queue("q", table{"x-delivery-limit": 1, "x-max-length-bytes": 1000})
		c.send("", "q", "m")
	}
	eventually(t, "the target's figures have the message", func() bool {
		var figures struct{ Messages int }
		return to.api.try(t, "GET /api/queues/%2F/q", "", &figures) == 200 && figures.Messages == 1
	})
	wantEqual(t, "messages at the target", startMover(t, from, to, riskLast).finish(t, 0).of("q").AtTarget, 2)
}

// The mover cannot foresee these refusals. Under a limit of 0 the target's limit is lowered while it runs. An interrupt comes while it waits.
func TestAMessageOnItsLastAttemptIsKeptUntilTheTargetHasRoom(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{0, 3} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			from, to := startCountingDrover(t), startLoneDrover(t)
			from.catchLastAttempts(t)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			limitBytes := func(n int) {
				to.api.do(t, "PUT /api/policies/%2F/small", fmt.Sprintf(`{"pattern": "^q$", "definition": {"max-length-bytes": %d}}`, n), nil)
			}
			old.queue("q", table{"x-delivery-limit": limit})
			moved.queue("q", table{"x-delivery-limit": limit})
			var m *mover
			if limit == 0 {
				limitBytes(100)
				old.send("", "q", "first")
				m = startMover(t, from, to, "--follow", riskLast)
				eventually(t, "the mover runs", func() bool { _, ok, err := moved.Get("q", true); return err == nil && ok })
			}
			limitBytes(1)
			old.send("", "q", "worn")
			wear(t, old, limit)
			if m == nil {
				m = startMover(t, from, to, "--follow", riskLast)
			}
			awaitTaken(t, old)
			time.Sleep(8 * time.Second) // beyond its patience with a refusal
			must(t, m.Process.Signal(os.Interrupt))
			time.Sleep(3 * time.Second)
			limitBytes(100)
			moved.expect("q", "worn")
			if m.finish(t, 0); !strings.Contains(m.log.String(), "last delivery attempt") {
				t.Errorf("the mover has not said why it waits:\n%s", &m.log)
			}
		})
	}
}

// wornBehindFresh makes a queue whose last messages are on their last attempt. They are in the mover's first window, but not in its first batch.
func wornBehindFresh(t *testing.T, url string, priority uint8) (messages int) {
	const fresh, worn, limit = 200, 20, 3
	c := dial(t, url)
	c.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": limit})
	for range fresh + worn {
		must(t, c.Publish("", "q", false, false, amqp.Publishing{Body: []byte("body"), Priority: priority}))
	}
	get := func(count int) (last amqp.Delivery) {
		eventually(t, "the messages are ready", func() bool {
			state, err := c.inspect("q")
			return err == nil && state.Messages >= count
		})
		for range count {
			d, _, err := c.Get("q", false)
			must(t, err)
			last = d
		}
		return last
	}
	lastFresh := get(fresh)
	for round := range limit {
		last := get(worn)
		if round == limit-1 { // RabbitMQ delivers them in the order of their return.
			must(t, lastFresh.Nack(true, true))
			eventually(t, "the fresh ones have gone back", func() bool { state, _ := c.inspect("q"); return state.Messages == fresh })
		}
		for i := range uint64(worn) {
			must(t, c.Reject(last.DeliveryTag-i, true))
		}
	}
	eventually(t, "all have gone back", func() bool {
		state, err := c.inspect("q")
		return err == nil && state.Messages == fresh+worn
	})
	return fresh + worn
}

func TestALastAttemptBehindARefusedBatchIsKept(t *testing.T) {
	t.Parallel()
	for name, deletes := range map[string]bool{"the target is full": false, "its queue is deleted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := startCountingDrover(t), startLoneDrover(t)
			from.catchLastAttempts(t)
			old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
			messages := wornBehindFresh(t, from.urls[0], 0)
			to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1}}`, nil)
			m := startMover(t, from, to, riskLast)
			awaitTaken(t, old)
			if deletes {
				must(t, errorOf(moved.QueueDelete("q", false, false, false)))
			}
			time.Sleep(8 * time.Second) // beyond its patience with a refusal
			to.api.do(t, "DELETE /api/policies/%2F/small", "", nil)
			moved.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": 3})
			wantEqual(t, "messages at the target", m.finish(t, 0).of("q").AtTarget, messages)
		})
	}
}

// wear gives the first message of the queue "q" back so many times.
func wear(t *testing.T, c client, times int) {
	for range times {
		eventually(t, "the message is given back", func() bool {
			d, ok, err := c.Get("q", false)
			return err == nil && ok && d.Nack(false, true) == nil
		})
	}
}

func awaitTaken(t *testing.T, old client) {
	eventually(t, "the mover has the messages", func() bool {
		state, err := old.inspect("q")
		return err == nil && state.Messages == 0 && state.Consumers == 1
	})
}

// The target takes the first message, and closes the channel at the second. A classic queue does not say how often it has delivered a message.
func TestALastAttemptThatTheTargetRefusesWithAnErrorIsKept(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"quorum", "classic"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			from, node := startCountingDrover(t), startClusterWith(t, cluster.Config{Nodes: 1, Args: []string{"--max-message-size", "1MiB"}}).node(0)
			to := side{api: apiOf(node), urls: []string{node.AMQPURL()}, drover: true}
			old := dial(t, from.urls[0])
			from.catchLastAttempts(t)
			from.api.do(t, "PUT /api/policies/%2F/few", `{"pattern": "^q$", "definition": {"delivery-limit": 3, `+toSpent+`}}`, nil)
			old.queue("q", table{"x-queue-type": kind})
			old.send("", "q", "small", strings.Repeat("x", 2<<20))
			small := old.take("q")
			wear(t, old, 3)
			must(t, small.Nack(false, true))
			m := startMover(t, from, to, riskLast)
			select {
			case <-m.exited:
				state, _ := old.inspect("q")
				t.Fatalf("the mover has ended, and the source has %d of 2 messages:\n%s", state.Messages, &m.out)
			case <-time.After(8 * time.Second):
			}
			if state, err := dial(t, to.urls[0]).inspect("q"); err != nil || state.Messages < 1 || state.Messages > 2 {
				t.Errorf("the target has %d copies of the small message, where one refusal may repeat it once (%v)", state.Messages, err)
			}
			// The operator follows the mover's advice.
			from.api.do(t, "DELETE /api/policies/%2F/few", "", nil)
			time.Sleep(2 * time.Second)
			must(t, m.Process.Kill())
			if <-m.exited; !strings.Contains(m.log.String(), "last delivery attempt") || !strings.Contains(m.log.String(), "406") {
				t.Errorf("the mover has not said why it waits:\n%s", &m.log)
			}
			eventually(t, "the source has both", func() bool { state, _ := old.inspect("q"); return state.Messages == 2 })
		})
	}
}

func TestALastAttemptIsKeptUntilTheMoverMayPublishAgain(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	from.catchLastAttempts(t)
	old := dial(t, from.urls[0])
	messages := wornBehindFresh(t, from.urls[0], 0)
	permit := func(write string) { // This fails if the mover has ended, which finish reports.
		to.api.try(t, "PUT /api/permissions/%2F/drover-migrate", `{"configure": ".*", "read": ".*", "write": "`+write+`"}`, nil)
	}
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1}}`, nil)
	m := startMover(t, from, to, riskLast)
	awaitTaken(t, old)
	permit("^$")
	time.Sleep(4 * time.Second)
	permit(".*")
	to.api.do(t, "DELETE /api/policies/%2F/small", "", nil)
	wantEqual(t, "messages at the target", m.finish(t, 0).of("q").AtTarget, messages)
}

// Drover spares the worn messages, since they are not the oldest that the mover holds.
func TestLastAttemptsInHandAreMovedAfterTheSourceHasTakenThemBack(t *testing.T) {
	t.Parallel()
	lastAttemptsInHandAreMoved(t, startCountingDrover(t), 220)
}

// lastAttemptsInHandAreMoved ends the mover's connection, after which the source's queue has so many of its 220 messages.
func lastAttemptsInHandAreMoved(t *testing.T, from side, left int) {
	to := startLoneDrover(t)
	from.catchLastAttempts(t)
	messages := wornBehindFresh(t, from.urls[0], 0)
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1}}`, nil)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	u, _ := url.Parse(from.urls[0])
	connections := make(chan net.Conn, 1000)
	go func(address string) {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			connections <- client
			go new(leaderless).forward(client, address)
		}
	}(u.Host)
	old := dial(t, from.urls[0])
	u.Host = l.Addr().String()
	from.urls = []string{u.String()}
	m := startMover(t, from, to, riskLast)
	awaitTaken(t, old)
	time.Sleep(8 * time.Second) // beyond its patience with a refusal
	for range len(connections) {
		(<-connections).Close()
	}
	eventually(t, "the source has taken them back", func() bool { state, _ := old.inspect("q"); return state.Messages == left })
	to.api.do(t, "DELETE /api/policies/%2F/small", "", nil)
	wantEqual(t, "messages at the target", m.finish(t, 1).of("q").AtTarget, messages) // Under this limit, one lost consumer fails the queue.
}

// lastAckAdmitsNothing has the target take 50 messages. To acknowledge those would make room in the window for the worn ones.
func lastAckAdmitsNothing(t *testing.T, from side) {
	to := startLoneDrover(t)
	from.catchLastAttempts(t)
	messages := wornBehindFresh(t, from.urls[0], 0)
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 200}}`, nil)
	a := startMover(t, from, to, "--window", "200", riskLast).finish(t, 1).of("q")
	state, err := dial(t, from.urls[0]).inspect("q")
	must(t, err)
	wantEqual(t, "messages at the target and at the source", [2]int{a.AtTarget, state.Messages}, [2]int{50, messages - 50})
}

func TestTheLastAckOfAFailedMoveAdmitsNoDelivery(t *testing.T) {
	t.Parallel()
	lastAckAdmitsNothing(t, startCountingDrover(t))
}

func TestAQueueWhoseLimitCountsTheMoverIsMovedOnlyWithConsent(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startLoneDrover(t)
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for name, args := range map[string]table{
		"q":      {"x-delivery-limit": 0},
		"caught": {"x-delivery-limit": 0, "x-dead-letter-exchange": "amq.fanout"},
		"one":    {"x-delivery-limit": 1},
	} {
		old.queue(name, args)
		old.send("", name, "m")
	}
	for _, a := range []account{startMover(t, from, to, "--dry-run").finish(t, 3), startMover(t, from, to).finish(t, 1)} {
		for _, name := range []string{"q", "caught", "one"} {
			a.of(name).wantError(t, riskLast)
			wantEqual(t, "moved without consent", a.of(name).Moved, 0)
		}
	}
	for _, a := range []account{startMover(t, from, to, "--dry-run", riskLast).finish(t, 3), startMover(t, from, to, riskLast).finish(t, 1)} {
		for _, name := range []string{"q", "caught", "one"} {
			a.of(name).wantError(t, "dead-letter-routing-key")
			wantEqual(t, "moved without a dead-letter queue", a.of(name).Moved, 0)
		}
	}
	from.catchLastAttempts(t)
	must(t, old.QueueBind("spent", "", "amq.fanout", false, nil))
	startMover(t, from, to, riskLast).finish(t, 0)
	for _, name := range []string{"q", "caught", "one"} {
		wantEqual(t, "the headers, which would show an earlier delivery", len(moved.expect(name, "m").Headers), 0)
	}
}

// killedMoverLosesNothing kills it while it holds a message on its last attempt.
func killedMoverLosesNothing(t *testing.T, from side) {
	to := startLoneDrover(t)
	old := dial(t, from.urls[0])
	for _, c := range []client{old, dial(t, to.urls[0])} {
		c.queue("q", table{"x-delivery-limit": 3})
	}
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 1}}`, nil)
	old.send("", "q", "worn")
	wear(t, old, 3)
	eventually(t, "it has gone back", func() bool { state, _ := old.inspect("q"); return state.Messages == 1 })
	startMover(t, from, to, "--dry-run", riskLast).finish(t, 3).of("q").wantError(t, "dead-letter-routing-key")
	from.catchLastAttempts(t)
	m := startMover(t, from, to, "--follow", riskLast)
	awaitTaken(t, old)
	must(t, m.Process.Kill())
	eventually(t, "the source has it, in either queue", func() bool { // Drover charges no attempt for a delivery that it has yet to write.
		own, _ := old.inspect("q")
		spent, _ := old.inspect("spent")
		return own.Consumers == 0 && own.Messages+spent.Messages == 1
	})
}

func TestAKilledMoverLosesNoLastAttempt(t *testing.T) {
	t.Parallel()
	killedMoverLosesNothing(t, startCountingDrover(t))
}
