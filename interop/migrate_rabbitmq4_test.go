//go:build interop

package interop

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	amqp10 "github.com/Azure/go-amqp"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/known"
	"github.com/drover-mq/drover/test/lab/cluster"
)

// The tests declare their queues through RabbitMQ's first node, which then has them or leads them.

// otherNodes is the cluster as a mover sees it that cannot reach the first node over AMQP.
func (c *rabbitCluster) otherNodes() side {
	s := c.side
	s.urls = s.urls[1:]
	return s
}

// withoutDeliveryLimit follows the runbook.
func (c *rabbitCluster) withoutDeliveryLimit(t *testing.T) *rabbitCluster {
	c.api.do(t, "PUT /api/operator-policies/%2F/drover-migrate", `{"pattern": "", "apply-to": "queues", "definition": {"delivery-limit": -1}}`, nil)
	return c
}

func TestRabbitMQ4AndDroverDeliverTheSameAfterAMove(t *testing.T) {
	t.Parallel()
	from := startRabbitMQ4(t, 3).withoutDeliveryLimit(t)
	testSameDeliveries(t, from.side, startDrover(t), from.otherNodes().urls)
}

func TestRabbitMQ3AndDroverDeliverTheSameAfterAMove(t *testing.T) {
	t.Parallel()
	from := startRabbitMQ(t)
	testSameDeliveries(t, from, startLoneDrover(t), from.urls)
}

// The last acknowledgement of each queue races with whatever follows it, so there are many queues.
func TestRabbitMQ4ClassicQueuesOfAnotherNodeMoveOnce(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 3), startLoneDrover(t)
	old := dial(t, from.urls[0])
	var s stock
	for i := range 600 {
		s.queues = append(s.queues, fmt.Sprint("q", i))
		old.queue(s.queues[i], table{"x-queue-type": "classic"})
		must(t, old.QueueBind(s.queues[i], "", "amq.fanout", false, nil))
	}
	bodies := []string{"a", "b", "c", "d", "e"}
	old.send("amq.fanout", "", bodies...)
	startMover(t, from.otherNodes(), to).finish(t, 0)
	wantEqual(t, "messages left at the source", s.depth(t, from.side), 0)
	moved := dial(t, to.urls[0])
	for _, queue := range s.queues {
		wantEqual(t, "the headers of the last", len(moved.expect(queue, bodies...).Headers), 0)
	}
}

// One queue is empty. The other waits for room at the target, and would drop a message that it delivered in vain.
// The witness has the same expiry, and is declared later.
func TestRabbitMQ4KeepsQuorumQueuesThatExpireWhileTheMoverFollows(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 3), startLoneDrover(t)
	from.catchLastAttempts(t)
	args := table{"x-expires": int32(15_000), "x-delivery-limit": int32(0), "x-max-length": int32(2)}
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	const empty, waiting = "empty / ü+%", "waiting"
	moved.queue(waiting, args)
	moved.send("", waiting, "a", "b")
	old.queue(empty, args)
	old.queue(waiting, args)
	old.send("", empty, "first")
	old.send("", waiting, "c", "d")
	m := startMover(t, from.otherNodes(), to, "--follow", riskLast)
	eventually(t, "the first has moved", func() bool { state, _ := moved.inspect(empty); return state.Messages == 1 })
	old.queue("witness", args)
	time.Sleep(20 * time.Second)
	eventually(t, "the witness has expired", func() bool { return from.api.try(t, "GET /api/queues/%2F/witness", "", nil) == 404 })
	time.Sleep(6 * time.Second) // Each queue looks at its expiry every five seconds.
	old.send("", empty, "late")
	moved.expect(empty, "first", "late")
	last := moved.expect(waiting, "a", "b", "c", "d")
	wantEqual(t, "the headers of a message that has waited", len(last.Headers), 0)
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)
}

func TestRabbitMQ4DefaultsAreCarriedOver(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 3, "consumer_timeout = 7200000"), startLoneDrover(t)
	from.api.do(t, "PUT /api/vhosts/shop", "", nil)
	from.api.do(t, "POST /api/vhosts/shop/deletion/protection", "", nil)
	old := dial(t, from.urls[0])
	for _, name := range []string{"parked", "busy"} {
		old.queue(name, nil)
	}
	old.queue("jobs", table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "parked"})
	old.consume("busy")
	eventually(t, "the consumer is listed", func() bool {
		var consumers []any
		return from.api.try(t, "GET /api/consumers", "", &consumers) == 200 && len(consumers) == 1
	})
	plan := startMover(t, from.otherNodes(), to, "--dry-run").finish(t, 3) // A queue with that limit cannot move once it has a message.
	for _, a := range []account{plan, startMover(t, from.otherNodes(), to, "--skip", "busy").finish(t, 0)} {
		a.wantNote(t, "'/'", "delivery limit of 20", "7200000 ms")
		a.wantNote(t, "'shop'", "protected from deletion")
		a.wantNote(t, "strictly by priority", "/jobs")
	}
	wantEqual(t, "deleting the vhost is refused", to.api.try(t, "DELETE /api/vhosts/shop", "", nil) >= 400, true)
	var vhost struct {
		Timeout int `json:"default_consumer_timeout"`
	}
	to.api.do(t, "GET /api/vhosts/%2F", "", &vhost)
	wantEqual(t, "the consumer timeout", vhost.Timeout, 7200000)

	untilParked := func(c client) (deliveries int) {
		c.send("", "jobs", "poison")
		for jobs, parked := c.consume("jobs"), c.consume("parked"); deliveries < 100; deliveries++ {
			select {
			case d := <-jobs:
				must(t, d.Reject(true))
			case <-parked:
				return deliveries
			}
		}
		return deliveries
	}
	wantEqual(t, "the deliveries of a bad message", untilParked(dial(t, to.urls[0])), untilParked(old))
}

func TestRabbitMQ4ClientsThatCannotMoveAreNamed(t *testing.T) {
	t.Parallel()
	mqtt, stomp, stream := fmt.Sprint("127.0.0.1:", freePort(t)), fmt.Sprint("127.0.0.1:", freePort(t)), fmt.Sprint("127.0.0.1:", freePort(t))
	from, to := startRabbitMQ4(t, 1, "rabbitmq_mqtt", "rabbitmq_stomp", "rabbitmq_stream",
		"mqtt.listeners.tcp.1 = "+mqtt, "stomp.listeners.tcp.1 = "+stomp, "stream.listeners.tcp.1 = "+stream), startLoneDrover(t)
	talk := func(address string, requests ...string) {
		socket, err := net.Dial("tcp", address)
		must(t, err)
		t.Cleanup(func() { socket.Close() })
		for _, request := range requests {
			must(t, errorOf(socket.Write([]byte(request))))
			must(t, errorOf(socket.Read(make([]byte, 1000))))
		}
	}
	// An MQTT 3.1.1 client "s" logs in with a lasting session, and subscribes to "t" at least once.
	talk(mqtt, "\x10\x1b\x00\x04MQTT\x04\xc0\x00\x00\x00\x01s\x00\x05guest\x00\x05guest", "\x82\x06\x00\x01\x00\x01t\x01")
	talk(stomp, "CONNECT\naccept-version:1.2\nlogin:guest\npasscode:guest\n\n\x00")
	newer, err := amqp10.Dial(t.Context(), from.urls[0], nil)
	must(t, err)
	defer newer.Close()
	from.api.do(t, "PUT /api/users/outsider", `{"password": "correct-horse", "tags": ""}`, nil)
	from.api.do(t, "PUT /api/permissions/%2F/outsider", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	awaitLogin(t, as(from.urls[0], "outsider", "correct-horse", "/"))
	from.nodes[0].ctl(t, "clear_password", "outsider") // It now looks like a user whose password a directory keeps.
	eventually(t, "the connections are listed", func() bool {
		var connections []struct{ Protocol string }
		return from.api.try(t, "GET /api/connections", "", &connections) == 200 && len(connections) == 4
	})

	plan := startMover(t, from.side, to, "--dry-run").finish(t, 3)
	wantEqual(t, "sessions and retained messages are named", len(plan.LeftBehind), 2)
	startMover(t, from.side, to, "--dry-run", "--skip", "/mqtt-").finish(t, 0)
	for _, protocol := range []string{"MQTT", "STOMP", "AMQP 1-0"} {
		plan.wantNote(t, "speak "+protocol, "127.0.0.1", "guest")
	}
	plan.wantNote(t, "also listens for stomp, stream")
	plan.wantNote(t, "also listens for MQTT", "no port for that yet")
	plan.wantNote(t, "new logins", "outsider")
	wantEqual(t, "the MQTT session is left", strings.Contains(plan.of("mqtt-subscription-sqos1").Skipped, "MQTT"), true)
}

func TestRabbitMQ4IsNotSentWhatWouldEvictOrChangeTheOrder(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startRabbitMQ4(t, 3).side
	old := dial(t, from.urls[0])
	old.queue("ranked", nil)
	old.sendMessage("", "ranked", amqp.Publishing{Priority: 9, Body: []byte("urgent")})
	old.send("", "ranked", "usual")
	const passwordRefused = 3
	startMover(t, from, to, "--dry-run").finish(t, passwordRefused).wantNote(t, "--allow-reordering", "/ranked")
	stopped := startMover(t, from, to).finish(t, 1).of("ranked")
	wantEqual(t, "without consent", fmt.Sprint(stopped.Left, strings.Contains(stopped.Error, "--allow-reordering")), "2 true")
	startMover(t, from, to, "--allow-reordering").finish(t, 0)
	dial(t, to.urls[0]).expect("ranked", "urgent", "usual")

	wantEqual(t, "the oldest message", limitedBesideAConsumer(t, from, to, table{"x-max-length-bytes": 5}, 1), "a")
}

func TestRabbitMQ4MoveStopsAtALimitThatAppears(t *testing.T) {
	t.Parallel()
	const count = 100_000
	from, to := startLoneDrover(t), startRabbitMQ4(t, 1).side
	old := dial(t, from.urls[0])
	old.queue("q", nil)
	for range count {
		must(t, old.Publish("", "q", false, false, amqp.Publishing{DeliveryMode: amqp.Persistent}))
	}
	old.send("", "q", "last")
	mover := startMover(t, from, to, "--window", "2")
	eventually(t, "the queue is declared", func() bool { return to.api.try(t, "GET /api/queues/%2F/q", "", nil) == 200 })
	target := dial(t, to.urls[0])
	eventually(t, "the move has begun", func() bool {
		q, err := target.QueueDeclarePassive("q", true, false, false, false, nil)
		return err == nil && q.Messages > 0
	})
	to.api.do(t, "PUT /api/policies/%2F/cap", `{"pattern": "^q$", "definition": {"max-length": 10}}`, nil)
	stopped := mover.finish(t, 1).of("q")
	stopped.wantError(t, "during its move")
	wantEqual(t, "some stay, and the rest is counted", stopped.Left > 0 && stopped.Left+stopped.Moved == count+1, true)
}

func TestRabbitMQ4MoveOutlivesTheMoverAndATargetNode(t *testing.T) {
	t.Parallel()
	testInterruptedMigration(t, startRabbitMQ4(t, 3).withoutDeliveryLimit(t).side, startDrover(t), moverDies, targetNodeDies)
}

func TestRabbitMQ4MoveOutlivesASourceNode(t *testing.T) {
	t.Parallel()
	testInterruptedMigration(t, startRabbitMQ4(t, 3).withoutDeliveryLimit(t).side, startDrover(t), sourceNodeDies)
}

func TestRabbitMQ4CutOver(t *testing.T) {
	t.Parallel()
	testCutOver(t, startRabbitMQ4(t, 3).withoutDeliveryLimit(t).side, startDrover(t))
}

// The proxy stops lying at the first consumer, which shows whether there was one.
func TestRabbitMQ4EmptyClassicQueuesAreSummedUpAndNotProbed(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).side, startLoneDrover(t)
	old := dial(t, from.urls[0])
	for i := range 200 {
		old.queue(fmt.Sprint("q", i), table{"x-queue-type": "classic"})
	}
	proxy := &leaderless{lying: true}
	startMover(t, proxy.before(t, from), to).finish(t, 0)
	proxy.mu.Lock()
	defer proxy.mu.Unlock()
	wantEqual(t, "no queue had a consumer", proxy.lying, true)

	old.send("", "q99", "waiting")
	plan := startMover(t, from, to, "--dry-run", "--json=false")
	<-plan.exited
	lines := strings.Split(plan.out.String(), "\n")
	if len(lines) > 70 || len(lines) < 50 || !strings.Contains(lines[1], "q99") || !strings.Contains(plan.out.String(), "150 more") {
		t.Errorf("the dry run says:\n%s%s", &plan.out, &plan.log)
	}
}

// Both brokers have the same certificate. The queue outlasts its expiry only if the renewals, over AMQP 1.0, use TLS too.
func TestRabbitMQ4IsFollowedOverTLS(t *testing.T) {
	t.Parallel()
	target := startClusterWith(t, cluster.Config{Nodes: 1, TLS: true})
	certificate := filepath.Join(target.Dir, "certificate.pem")
	host, _, err := net.SplitHostPort(target.node(0).AMQPAddress())
	must(t, err)
	secure := fmt.Sprint(host, ":", freePort(t))
	from := startRabbitMQ4(t, 1, "listeners.ssl.1 = "+secure, "loopback_users = none", "ssl_options.verify = verify_none", "ssl_options.fail_if_no_peer_cert = false",
		"ssl_options.cacertfile = "+certificate, "ssl_options.certfile = "+certificate, "ssl_options.keyfile = "+certificate).withoutDeliveryLimit(t).side
	old := dial(t, from.urls[0])
	old.queue("q", table{"x-expires": int32(10_000)})
	from.urls = []string{"amqps://guest:guest@" + secure}
	m := startMover(t, from, side{api: apiOf(target.node(0))}, "--follow", "--ca-file", certificate)
	time.Sleep(25 * time.Second)
	old.send("", "q", "late")
	eventually(t, "the message has left", func() bool { state, err := old.inspect("q"); must(t, err); return state.Messages == 0 })
	must(t, m.Process.Signal(os.Interrupt))
	m.finish(t, 0)

	text, err := os.ReadFile(certificate)
	must(t, err)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(text)
	conn, err := amqp.DialTLS(target.node(0).AMQPURL(), trust)
	must(t, err)
	defer conn.Close()
	client{t: t, conn: conn}.another().expect("q", "late")
}

// To stop at the first message would give it back, with all the others that the mover holds.
func TestRabbitMQ4GuardOfTheOrderCostsNoLastAttempt(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startRabbitMQ4(t, 1).side
	from.catchLastAttempts(t)
	old := dial(t, from.urls[0])
	old.queue("q", table{"x-delivery-limit": 0})
	old.sendMessage("", "q", amqp.Publishing{Priority: 9, Body: []byte("urgent")})
	old.send("", "q", "a", "b")
	wantEqual(t, "the advice", strings.Contains(startMover(t, from, to, riskLast).finish(t, 1).of("q").Error, "--allow-reordering"), true)
	startMover(t, from, to, "--allow-reordering", riskLast).finish(t, 0)
	dial(t, to.urls[0]).expect("q", "urgent", "a", "b")
}

// RabbitMQ's figures still show the queue as full when the run begins.
func TestRabbitMQ4QueueThatWasJustEmptiedIsNotCalledFull(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startRabbitMQ4(t, 1).side
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, c := range []client{old, moved} {
		c.queue("q", table{"x-max-length": int32(2)})
		c.send("", "q", "a", "b")
	}
	eventually(t, "the figures have both messages", func() bool {
		var figures struct{ Messages int }
		return to.api.try(t, "GET /api/queues/%2F/q", "", &figures) == 200 && figures.Messages == 2
	})
	must(t, errorOf(moved.QueuePurge("q", false)))
	const passwordRefused = 3
	wantEqual(t, "messages moved", startMover(t, from, to, "--allow-eviction").finish(t, passwordRefused).of("q").Moved, 2)
}

func TestRabbitMQ4BacklogThatCannotFitIsNotTakenUnderADeliveryLimitOfZero(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).side, startLoneDrover(t)
	from.catchLastAttempts(t)
	to.api.do(t, "PUT /api/policies/%2F/small", `{"pattern": "^q$", "definition": {"max-length-bytes": 2}}`, nil)
	old := dial(t, from.urls[0])
	old.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": 0})
	old.send("", "q", "a", "b", "c", "d")
	eventually(t, "the source's figures have the messages", func() bool {
		var figures struct {
			Bytes int `json:"message_bytes"`
		}
		return from.api.try(t, "GET /api/queues/%2F/q", "", &figures) == 200 && figures.Bytes == 4
	})
	if reason := startMover(t, from, to, riskLast).finish(t, 1).of("q").Error; !strings.Contains(reason, "delivery limit of 0") {
		t.Errorf("the queue fails with %q", reason)
	}
	old.expect("q", "a", "b", "c", "d")
}

func TestRabbitMQ4GuardOfTheOrderCostsNoLastAttemptBehindItsBatch(t *testing.T) {
	t.Parallel()
	from, to := startCountingDrover(t), startRabbitMQ4(t, 1).side
	from.catchLastAttempts(t)
	messages := wornBehindFresh(t, from.urls[0], 9)
	wantEqual(t, "messages at the target", startMover(t, from, to, riskLast).finish(t, 3).of("q").AtTarget, messages) // RabbitMQ refuses the hash of a password.
}

func TestRabbitMQ4LosesNoLastAttemptToAKilledMover(t *testing.T) {
	t.Parallel()
	killedMoverLosesNothing(t, startRabbitMQ4(t, 1).side)
}

func TestRabbitMQ4MoveIsNotDoneWhileAnAutoDeleteQueueHasMessages(t *testing.T) {
	t.Parallel()
	autoDeleteQueueKeepsAMoveUndone(t, startRabbitMQ4(t, 1).side)
}

// RabbitMQ dead-letters the 20 that are worn.
func TestRabbitMQ4LastAttemptsInHandAreMovedAfterItHasTakenThemBack(t *testing.T) {
	t.Parallel()
	lastAttemptsInHandAreMoved(t, startRabbitMQ4(t, 1).side, 200)
}

func TestRabbitMQ4LastAckOfAFailedMoveAdmitsNoDelivery(t *testing.T) {
	t.Parallel()
	lastAckAdmitsNothing(t, startRabbitMQ4(t, 1).side)
}

// RabbitMQ ends an AMQP 0-9-1 connection to which it should deliver the message with a UUID.
func TestRabbitMQ4QueueWithADeliveryLimitIsNotWornOut(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1), startLoneDrover(t)
	old := dial(t, from.urls[0])
	conn, err := amqp10.Dial(t.Context(), from.urls[0], nil)
	must(t, err)
	defer conn.Close()
	session, err := conn.NewSession(t.Context(), nil)
	must(t, err)
	for name, args := range map[string]table{"default": nil, "argument": {"x-delivery-limit": 1}} {
		old.queue(name, args)
		old.send("", name, "a", "b")
		sender, err := session.NewSender(t.Context(), "/queues/"+name, nil)
		must(t, err)
		must(t, sender.Send(t.Context(), &amqp10.Message{Data: [][]byte{{1}}, ApplicationProperties: map[string]any{"trace": amqp10.UUID{1}}}, nil))
		old.send("", name, "c")
	}
	old.queue("empty", nil)
	plan, run := startMover(t, from.side, to, "--dry-run").finish(t, 3), startMover(t, from.side, to).finish(t, 1)
	for _, a := range []account{plan, run} {
		a.of("default").wantError(t, "limit of 20", "set_operator_policy")
		a.of("argument").wantError(t, "limit of 1", riskLast)
		a.wantNote(t, "/empty", "limit of 20")
	}
	plan.of("empty").wantError(t, "limit of 20")
	wantEqual(t, "the empty queue's error", run.of("empty").Error, "")

	// RabbitMQ lists the test's own client of AMQP 1.0 sooner or later, and the mover then takes nothing without consent.
	a := startMover(t, from.withoutDeliveryLimit(t).side, to, "--allow-conversion").finish(t, 1)
	a.of("default").wantError(t, "the queue's first", "uuid")
	eventually(t, "no message is lost", func() bool {
		lifted, _ := old.inspect("default")
		limited, _ := old.inspect("argument")
		return lifted.Messages+a.of("default").AtTarget >= 4 && limited.Messages == 4
	})
	wantEqual(t, "the policy at the target", to.api.try(t, "GET /api/operator-policies/%2F/drover-migrate", "", nil), 404)
}

func TestRabbitMQ4IsNotGivenMessagesThatItWouldDrop(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startRabbitMQ4(t, 1).side
	old := dial(t, from.urls[0])
	from.api.do(t, "PUT /api/policies/%2F/poison", `{"pattern": "^jobs$", "definition": {"delivery-limit": 5, "dead-letter-exchange": "amq.fanout"}}`, nil)
	old.bound("failed", "amq.fanout", "", nil)
	for name, args := range map[string]table{"jobs": nil, "ring": {"x-max-length": int32(5)}, "scans": {"x-group-header": "parcel", "x-message-deduplication": true}} {
		must(t, errorOf(old.QueueDeclare(name, true, false, false, false, args)))
		old.send("", name, "m")
	}
	for _, a := range []account{startMover(t, from, to, "--dry-run").finish(t, 3), startMover(t, from, to).finish(t, 1)} {
		a.of("jobs").wantError(t, "dead letters", "policy")
		a.of("ring").wantError(t, "reject-publish")
		a.wantNote(t, "lose order by key", "/scans")
		a.wantNote(t, "lose Drover's de-duplication", "/scans")
	}

	to.api.do(t, "PUT /api/policies/%2F/letters", `{"pattern": "^jobs$", "priority": 1, "definition": {"dead-letter-exchange": "amq.fanout"}}`, nil)
	to.api.do(t, "PUT /api/operator-policies/%2F/drover-migrate", `{"pattern": "ring", "apply-to": "queues", "definition": {"overflow": "reject-publish"}}`, nil)
	startMover(t, from, to).finish(t, 0).wantNote(t, "lose a delivery limit", "/jobs")
	for _, name := range []string{"jobs", "ring", "scans"} {
		dial(t, to.urls[0]).expect(name, "m")
	}
}

func TestRabbitMQ4MessageKeepsItsSubjectInAMove(t *testing.T) {
	known.Bug(t, "migrate-from-rabbitmq-strips-amqp-1-0", "it has lost its subject")
	from, to := startRabbitMQ4(t, 1).side, startLoneDrover(t)
	dial(t, from.urls[0]).queue("q", table{"x-queue-type": "classic"})
	sender, err := from.newerSession(t).NewSender(t.Context(), "/queues/q", nil)
	must(t, err)
	must(t, sender.Send(t.Context(), &amqp10.Message{Data: [][]byte{{1}}, Properties: &amqp10.MessageProperties{Subject: new("cancelled")}}, nil))
	startMover(t, from, to).finish(t, 0)
	receiver, err := to.newerSession(t).NewReceiver(t.Context(), "/queues/q", nil)
	must(t, err)
	got, err := receiver.Receive(t.Context(), nil)
	if must(t, err); got.Properties == nil || got.Properties.Subject == nil {
		t.Error("it has lost its subject")
	}
}

// Over AMQP 1.0, RabbitMQ shows a dead letter as if it had been delivered before.
func TestRabbitMQ4DeadLettersMoveAsFirstDeliveries(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ4(t, 1).withoutDeliveryLimit(t).side, startLoneDrover(t)
	old, kinds, bodies := dial(t, from.urls[0]), []string{"classic", "quorum"}, []string{"a", "b", "c"}
	for _, kind := range kinds {
		old.queue(kind, table{"x-queue-type": kind})
		old.queue("to-"+kind, table{"x-queue-type": "classic", "x-message-ttl": int32(0), "x-dead-letter-exchange": "", "x-dead-letter-routing-key": kind})
		old.send("", "to-"+kind, bodies...)
		eventually(t, "the letters have arrived", func() bool { state, _ := old.inspect(kind); return state.Messages == len(bodies) })
	}
	startMover(t, from, to).finish(t, 0)
	for _, kind := range kinds {
		wantEqual(t, "the mark of a repeat", dial(t, to.urls[0]).expect(kind, bodies...).Headers["x-migrate-redelivered"], nil)
	}
}

// The mover exports its source for each batch if the export and the lists seem to differ.
func TestRabbitMQIsNotExportedForEachBatch(t *testing.T) {
	t.Parallel()
	for _, from := range []side{startRabbitMQ(t), startRabbitMQ4(t, 1).withoutDeliveryLimit(t).side} {
		from.api.do(t, "PUT /api/policies/%2F/p", `{"pattern": "q", "definition": {"message-ttl": 600000}}`, nil)
		from.api.do(t, "PUT /api/operator-policies/%2F/o", `{"pattern": "^none$", "apply-to": "queues", "definition": {"max-length": 9}}`, nil)
		old := dial(t, from.urls[0])
		for i, arguments := range []table{nil, {"x-queue-type": "quorum"}, {"x-message-ttl": 700000, "own": table{"n": 1.5}}} {
			must(t, errorOf(old.QueueDeclare(fmt.Sprint("q", i), true, false, false, false, arguments)))
			old.send("", fmt.Sprint("q", i), make([]string, 100)...)
		}
		var exports atomic.Int64
		began := time.Now()
		startMover(t, from.watchedBy(t, func(r *http.Response) error {
			if r.Request.URL.Path == "/api/definitions" {
				exports.Add(1)
			}
			return nil
		}), startLoneDrover(t), "--window", "1", "--allow-new-ttl").finish(t, 0)
		if most := 2 + int64(time.Since(began)/(3*time.Second)); exports.Load() > most {
			t.Errorf("%d exports, where %d were due", exports.Load(), most)
		}
	}
}

func TestRabbitMQsMessagesThatAreOlderThanTheirTTLPolicyAreKeptInQuarantine(t *testing.T) {
	t.Parallel()
	for _, from := range []side{startRabbitMQ(t), startRabbitMQ4(t, 1).side} {
		old, to := dial(t, from.urls[0]), startLoneDrover(t)
		must(t, errorOf(old.QueueDeclare("q", true, false, false, false, nil)))
		old.send("", "q", "m")
		from.api.do(t, "PUT /api/policies/%2F/ttl", `{"pattern": "^q$", "definition": {"message-ttl": 1}}`, nil)
		startMover(t, from, to).finish(t, 0)
		expectQuarantined(t, to, "m")
	}
}

func TestRabbitMQ4MovesConvertOnlyWithConsent(t *testing.T) {
	t.Parallel()
	rabbit := startRabbitMQ4(t, 1).side
	for i, ends := range [][2]side{{rabbit, startLoneDrover(t)}, {startLoneDrover(t), rabbit}} {
		from, to, name := ends[0], ends[1], fmt.Sprint("q", i)
		old := dial(t, from.urls[0])
		old.queue(name, table{"x-queue-type": "classic"})
		old.send("", name, "older")
		sender, err := from.newerSession(t).NewSender(t.Context(), "/queues/"+name, nil)
		must(t, err)
		must(t, sender.Send(t.Context(), &amqp10.Message{Data: [][]byte{[]byte("newer")}, Properties: &amqp10.MessageProperties{Subject: new("cancelled")}}, nil))
		eventually(t, "the client is listed", func() bool {
			var connections []struct{ Protocol string }
			return from.api.try(t, "GET /api/connections", "", &connections) == 200 && strings.Contains(fmt.Sprint(connections), "AMQP 1-0")
		})
		refused := startMover(t, from, to).finish(t, 1).of(name)
		wantEqual(t, "the way out is named", strings.Contains(refused.Error, "--allow-conversion"), true)
		wantEqual(t, "the messages moved", refused.Moved, map[bool]int{true: 1}[from.drover])
		startMover(t, from, to, "--allow-conversion").finish(t, 0)
		moved := dial(t, to.urls[0])
		wantEqual(t, "the first message", string(moved.take(name).Body), "older")
		converted := moved.take(name)
		wantEqual(t, "the second", string(converted.Body), "newer")
		wantEqual(t, "the source's mark", converted.Headers["x-drover-1-0"], nil)
	}
}

func TestRabbitMQ4MoveOutlivesTheNodeOfItsConsumerAndItsLock(t *testing.T) {
	t.Parallel()
	const messages = 1500
	rabbit, to := startRabbitMQ4(t, 3).withoutDeliveryLimit(t), startLoneDrover(t)
	old := dial(t, rabbit.urls[0])
	must(t, errorOf(old.QueueDeclare("q", true, false, false, false, table{"x-queue-type": "quorum"})))
	old.send("", "q", slices.Repeat([]string{"payload"}, messages)...)
	from := rabbit.side
	from.urls = []string{rabbit.urls[1], rabbit.urls[0]}
	// The target has yet to get that message, so the mover has a batch in hand.
	killer := &tripwire{word: []byte("payload"), left: messages / 3, trip: rabbit.nodes[1].kill}
	address, _ := startWatchedProxy(t, to.urls[0], killer)
	moved := startMover(t, from, to, "--parallel", "1", "--to", "amqp://"+address).finish(t, 0)
	wantEqual(t, "the node was killed", killer.hasTripped.Load(), true)
	wantEqual(t, "all have moved", moved.of("q").AtTarget >= messages, true)
	startMover(t, from, to, "--skip", "q").finish(t, 0)
}

// A tripwire calls trip once a word has been written to it so many times.
type tripwire struct {
	sync.Mutex
	word       []byte
	left       int
	trip       func()
	hasTripped atomic.Bool
}

func (w *tripwire) Write(data []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	if w.left -= bytes.Count(data, w.word); w.left <= 0 && !w.hasTripped.Load() {
		w.trip()
		w.hasTripped.Store(true)
	}
	return len(data), nil
}
