//go:build interop

package interop

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// TestRabbitMQTakesTheDemandingApplications shows that they ask no more of Drover than RabbitMQ gives.
func TestRabbitMQTakesTheDemandingApplications(t *testing.T) {
	t.Parallel()
	rabbit := startRabbitMQ(t)
	runDemandingApplications(t, rabbit.urls[0], rabbit.api)
}

func TestRabbitMQHasTheSamePriorities(t *testing.T) {
	t.Parallel()
	rabbit := startRabbitMQ(t)
	testMigratingPriorities(t, rabbit, startDrover(t), 0)
	testMaxPriority(t, dial(t, rabbit.urls[0]), dial(t, rabbit.urls[0]))
}

func TestMigrateFromRabbitMQUnderFaults(t *testing.T) {
	t.Parallel()
	testMigrationsUnderFaults(t, startRabbitMQ, startDrover)
}

func TestMigrateFromRabbitMQ(t *testing.T) {
	t.Parallel()
	testMigrations(t, startRabbitMQ, startDrover)
}

func TestMigrateToRabbitMQUnderFaults(t *testing.T) {
	t.Parallel()
	testMigrationsUnderFaults(t, startDrover, startRabbitMQ)
}

func TestMigrateToRabbitMQ(t *testing.T) {
	t.Parallel()
	testMigrations(t, startDrover, startRabbitMQ)
}

func TestMigrateFromRabbitMQAndBack(t *testing.T) {
	t.Parallel()
	testThereAndBack(t, startRabbitMQ(t), startDrover(t))
}

// RabbitMQ 3 might ignore x-credit, and a single delivery would then drop a message.
func TestRabbitMQ3IsNotFollowedIfAQueueCannotBeKept(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ(t), startLoneDrover(t)
	from.catchLastAttempts(t)
	old := dial(t, from.urls[0])
	old.queue("brief", table{"x-expires": int32(600_000), "x-delivery-limit": int32(0)})
	old.send("", "brief", "m")
	plan := startMover(t, from, to, "--dry-run", riskLast).finish(t, 3)
	wantEqual(t, "the queue is named", strings.Contains(fmt.Sprint(plan.Obstacles), "/brief"), true)
	startMover(t, from, to, "--follow", riskLast).finish(t, 3)
	wantEqual(t, "the queue at the target", to.api.try(t, "GET /api/queues/%2F/brief", "", nil), 404)
	startMover(t, from, to, riskLast).finish(t, 0)
	dial(t, to.urls[0]).expect("brief", "m")
}

// The target has no room for the queue's second message, so the queue fails and waits. The witness has the same expiry, and is declared later.
func TestRabbitMQKeepsAQuorumQueueThatExpiresWhileTheMoverRuns(t *testing.T) {
	t.Parallel()
	from, to := startRabbitMQ(t), startLoneDrover(t)
	expires := table{"x-expires": int32(20_000), "x-queue-type": "quorum"}
	dial(t, to.urls[0]).queue("idle", nil)
	to.api.do(t, "PUT /api/policies/%2F/full", `{"pattern": "^idle$", "definition": {"max-length": 1, "overflow": "reject-publish-dlx"}}`, nil)
	old := dial(t, from.urls[0])
	old.queue("idle", expires)
	old.send("", "idle", "a", "b")
	m := startMover(t, from, to, "--follow", "--window", "1")
	awaitOneMessage(t, to, "idle")
	time.Sleep(5 * time.Second)
	old.queue("witness", expires)
	time.Sleep(20 * time.Second)
	eventually(t, "the witness has expired", func() bool { return from.api.try(t, "GET /api/queues/%2F/witness", "", nil) == 404 })
	must(t, m.Process.Signal(os.Interrupt))
	<-m.exited
	d, found, err := old.Get("idle", true)
	must(t, err)
	wantEqual(t, "the message is left", found, true)
	wantEqual(t, "its deliveries", d.Headers["x-delivery-count"], any(int64(0)))
}

// After the break a probe moves one message, through the exchange that the rest then needs.
func TestRabbitMQIsGivenTheRestAfterAProbe(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startRabbitMQ(t)
	s := declareStock(t, from, 1, 100)
	s.fill(t, from, 0, 100)
	const passwordRefused = 3
	startMover(t, (&leaderless{restartAfter: 50}).before(t, from), to, "--window", "8").finish(t, passwordRefused)
	s.check(t, to, 100)
}

func TestRabbitMQIsGivenTheArgumentsThatBindingsHad(t *testing.T) {
	t.Parallel()
	from, to := startLoneDrover(t), startRabbitMQ(t)
	values := map[string]any{
		"bytes": []byte{0xff, 1}, "decimal": amqp.Decimal{Scale: 2, Value: 150}, "float": float32(0.1), "narrow": int32(5), "unsigned": uint16(5),
		"time": time.Unix(7, 0), "list": []any{int16(1)}, "void": nil, "text": "text",
	}
	old := dial(t, from.urls[0])
	old.exchange("front", "headers", nil)
	for name, v := range values {
		old.queue(name, nil)
		must(t, old.QueueBind(name, "", "amq.headers", false, table{name: v}))
		must(t, old.ExchangeBind("amq.headers", "", "front", false, table{name: v}))
	}
	const passwordRefused = 3
	startMover(t, from, to).finish(t, passwordRefused)
	moved := dial(t, to.urls[0])
	for name, v := range values {
		routed := func() int {
			confirm, err := moved.PublishWithDeferredConfirm("front", "", false, false, amqp.Publishing{Headers: table{name: v}})
			must(t, err)
			confirm.Wait()
			state, _ := moved.inspect(name)
			return state.Messages
		}
		bound := routed()
		must(t, moved.QueueUnbind(name, "", "amq.headers", table{name: v}))
		if unbound := routed() - bound; bound != 1 || unbound != 0 {
			t.Errorf("%s: %d messages were routed, and %d after the unbind", name, bound, unbound)
		}
	}
}

// testThereAndBack moves a vhost that has things which Drover lacks, and then moves it back.
func testThereAndBack(t *testing.T, rabbit, drover side) {
	rabbit.api.do(t, "PUT /api/vhosts/shop", "", nil)
	rabbit.api.do(t, "PUT /api/users/shop", `{"password": "correct-horse", "tags": ""}`, nil)
	rabbit.api.do(t, "PUT /api/permissions/shop/shop", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	rabbit.api.do(t, "PUT /api/policies/shop/short", `{"pattern": "^orders", "definition": {"max-length": 100}}`, nil)
	old := awaitLogin(t, as(rabbit.urls[0], "shop", "correct-horse", "/shop"))
	must(t, errorOf(old.QueueDeclare("orders", true, false, false, false, nil)))
	must(t, errorOf(old.QueueDeclare("", false, true, true, false, nil)))
	old.queue("log", table{"x-queue-type": "stream"})
	old.send("", "orders", "first", "second")

	plan := startMover(t, rabbit, drover, "--dry-run").finish(t, 3)
	done := startMover(t, rabbit, drover).finish(t, 3)
	wantEqual(t, "the dry run's refusals", fmt.Sprint(plan.Refused), fmt.Sprint(done.Refused))
	wantEqual(t, "only the stream is refused", len(done.Refused) == 1 && strings.Contains(done.Refused[0], "'log'"), true)
	moved := awaitLogin(t, as(drover.urls[0], "shop", "correct-horse", "/shop"))
	first := moved.take("orders")
	wantEqual(t, "the first order", string(first.Body), "first")
	must(t, first.Ack(false))
	must(t, errorOf(moved.QueueDeclare("new", true, false, false, false, nil)))
	moved.send("", "orders", "third")
	moved.send("", "new", "only")

	drover.api.do(t, "PUT /api/permissions/shop/lab", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	back := startMover(t, drover, rabbit, "--allow-eviction").finish(t, 3)
	wantEqual(t, "only the password of Drover's administrator is refused", len(back.Refused) == 1 && strings.Contains(back.Refused[0], "'lab'"), true)
	must(t, errorOf(old.QueueDeclare("new", true, false, false, false, nil)))
	old.expect("orders", "second", "third")
	old.expect("new", "only")
}

// TestHowFastTheSourceDelivers gives the figure that a large migration is compared with: the time in which
// consumers that do nothing empty the same queues, as many at once and with the same window. No make target runs it.
func TestHowFastTheSourceDelivers(t *testing.T) {
	rabbit := startRabbitMQ(t)
	s := declareStock(t, rabbit, *migrateQueues, *migrateBytes)
	s.fill(t, rabbit, 0, *migrateMessages)
	began := time.Now()
	s.inParallel(t, rabbit, func(ch *amqp.Channel, queue string) error {
		if err := ch.Qos(*migrateWindow, 0, false); err != nil {
			return err
		}
		deliveries, err := ch.Consume(queue, "", false, false, false, false, nil)
		for n := 1; n <= *migrateMessages && err == nil; n++ {
			if d := <-deliveries; n%max(1, *migrateWindow/2) == 0 || n == *migrateMessages {
				err = d.Ack(true)
			}
		}
		return err
	})
	t.Logf("RabbitMQ delivered everything in %.1f s", time.Since(began).Seconds())
}
