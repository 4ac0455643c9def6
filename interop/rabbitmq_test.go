//go:build interop

package interop

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

var rabbitServer = flag.String("rabbitmq-server", "/usr/lib/rabbitmq/bin/rabbitmq-server", "the `SCRIPT` that starts a RabbitMQ node as any user")

// freePort looks below the range that the kernel hands to outgoing connections,
// since RabbitMQ takes seconds to start listening.
func freePort(t *testing.T) (port int) {
	eventually(t, "a port is free", func() bool {
		port = 10000 + rand.IntN(10000)
		l, err := net.Listen("tcp", fmt.Sprint(":", port))
		return err == nil && l.Close() == nil
	})
	return port
}

// spawn starts a program with its children, and returns what kills them all.
func spawn(t *testing.T, cmd *exec.Cmd) (kill func()) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(t, cmd.Start())
	kill = func() {
		if cmd.ProcessState == nil {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // It may have ended by itself.
			_ = cmd.Wait()
		}
	}
	t.Cleanup(kill)
	return kill
}

// startRabbitMQ starts one node, with ports and a directory of its own.
func startRabbitMQ(t *testing.T) side {
	dir, amqpPort, httpPort, epmdPort := t.TempDir(), freePort(t), freePort(t), fmt.Sprint(freePort(t))
	write := func(name, text string) string {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	config := fmt.Sprintf("listeners.tcp.1 = 127.0.0.1:%d\nmanagement.tcp.ip = 127.0.0.1\nmanagement.tcp.port = %d\n", amqpPort, httpPort)
	env := []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "LANG=C.UTF-8", "ERL_EPMD_PORT=" + epmdPort,
		"RABBITMQ_NODENAME=test@localhost", fmt.Sprint("RABBITMQ_DIST_PORT=", freePort(t)),
		"RABBITMQ_MNESIA_BASE=" + dir, "RABBITMQ_LOG_BASE=" + dir, "RABBITMQ_CONFIG_FILE=" + write("rabbitmq.conf", config),
		"RABBITMQ_ENABLED_PLUGINS_FILE=" + write("plugins", "[rabbitmq_management]."),
		"RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 4:4 +sbwt none +sbwtdcpu none +sbwtdio none -start_epmd false",
	}
	output, err := os.Create(filepath.Join(dir, "output"))
	must(t, err)
	t.Cleanup(func() {
		if text, _ := os.ReadFile(output.Name()); t.Failed() {
			t.Logf("RabbitMQ's output ends:\n%s", text[max(0, len(text)-1500):])
		}
		if log, _ := os.ReadFile(filepath.Join(dir, "test@localhost.log")); t.Failed() {
			complaints := regexp.MustCompile(`.*\[(error|warning)\].*\n`).FindAll(log, -1)
			complaints = slices.DeleteFunc(complaints, regexp.MustCompile(`Channel error|not_found`).Match) // The tests ask for queues that do not exist yet.
			t.Logf("RabbitMQ's log complains:\n%.8000s", bytes.Join(complaints, nil))
		}
		output.Close()
	})
	spawn(t, exec.Command("epmd", "-port", epmdPort, "-address", "127.0.0.1"))

	s := side{api: api(fmt.Sprint("http://guest:guest@127.0.0.1:", httpPort)), urls: []string{fmt.Sprintf("amqp://guest:guest@127.0.0.1:%d/", amqpPort)}}
	start := func(t *testing.T) (kill func()) {
		cmd := exec.Command(*rabbitServer)
		cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = env, dir, output, output
		kill = spawn(t, cmd)
		eventually(t, "RabbitMQ serves", func() bool {
			answer, err := http.Get(string(s.api) + "/api/overview")
			if err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
				return false
			}
			conn, err := amqp.Dial(s.urls[0])
			return err == nil && conn.Close() == nil
		})
		return kill
	}
	kill := start(t)
	s.killNode = func(t *testing.T) {
		kill()
		kill = start(t)
	}
	// RabbitMQ answers a declare before it has saved the quorum queue's name, and a kill then loses the whole queue.
	s.saveQueues = func(t *testing.T) {
		cmd := exec.Command(filepath.Join(filepath.Dir(*rabbitServer), "rabbitmqctl"), "eval", "[dets:sync(T) || T <- dets:all()], mnesia:sync_log().")
		cmd.Env = env
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("saving RabbitMQ's queues: %v\n%s", err, out)
		}
	}
	return s
}

// TestRabbitMQTakesTheDemandingApplications shows that they ask no more of Drover than RabbitMQ gives.
func TestRabbitMQTakesTheDemandingApplications(t *testing.T) {
	t.Parallel()
	rabbit := startRabbitMQ(t)
	runDemandingApplications(t, rabbit.urls[0], rabbit.api)
}

func TestRabbitMQHasTheSamePriorities(t *testing.T) {
	t.Parallel()
	rabbit := startRabbitMQ(t)
	testMigratingPriorities(t, rabbit, startDrover(t))
	testMaxPriority(t, dial(t, rabbit.urls[0]), dial(t, rabbit.urls[0]))
}

func TestMigrateWithRabbitMQ(t *testing.T) {
	t.Parallel()
	t.Run("in", func(t *testing.T) { testMigrations(t, startRabbitMQ, startDrover) })
	t.Run("out", func(t *testing.T) { testMigrations(t, startDrover, startRabbitMQ) })
	t.Run("refusals, and the way back", func(t *testing.T) { testThereAndBack(t, startRabbitMQ(t), startDrover(t)) })
}

// The target refuses the queue's second message, so the queue fails and waits. The witness has the same expiry, and is declared later.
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
	wantEqual(t, "its deliveries", d.Headers["x-delivery-count"], any(int64(1)))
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
	back := startMover(t, drover, rabbit).finish(t, 3)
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
