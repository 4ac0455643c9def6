package interop

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"
)

// The size of the migration that is interrupted. journal/migrate.md has the command for a large one.
var (
	migrateQueues   = flag.Int("migrate-queues", 8, "how many queues to migrate under faults")
	migrateMessages = flag.Int("migrate-messages", 1500, "how many messages each has")
	migrateBytes    = flag.Int("migrate-bytes", 100, "the size of each")
	migrateWindow   = flag.Int("migrate-window", 8, "the mover's --window")
	migrateParallel = flag.Int("migrate-parallel", 4, "the mover's --parallel")
)

// side is a broker at one end of a migration.
type side struct {
	api api
	// urls are its AMQP addresses, with an administrator's login. The first always works.
	urls []string
	// killNode ends one of its nodes with SIGKILL, and returns when the broker can serve again.
	killNode func(t *testing.T)
	// saveQueues, if set, returns once the queues that have been declared would outlive killNode.
	saveQueues func(t *testing.T)
	drover     bool
}

func (s side) awaitSaved(t *testing.T) {
	if s.saveQueues != nil {
		s.saveQueues(t)
	}
}

func startDrover(t *testing.T) side {
	h := startCluster(t, 3)
	s := side{api: apiOf(h.node(0)), drover: true}
	for _, n := range h.Nodes() {
		s.urls = append(s.urls, n.AMQPURL())
	}
	s.killNode = func(*testing.T) { h.kill(h.node(1)) }
	return s
}

// account is part of what `drover migrate --json` prints.
type account struct {
	Refused, Obstacles, Notes, Changes []string
	LeftBehind                         []string `json:"left_behind"`
	Queues                             []queueAccount
}

type queueAccount struct {
	Name                                string
	Found, Moved, Left, Gone, Consumers int
	Held                                int
	AtTarget                            int `json:"at_target"`
	Skipped, Error                      string
}

func (a account) of(queue string) queueAccount {
	return a.Queues[slices.IndexFunc(a.Queues, func(q queueAccount) bool { return q.Name == queue })]
}

// mover is a running `drover migrate`.
type mover struct {
	*exec.Cmd
	out    bytes.Buffer
	log    liveLog
	exited chan struct{}
}

// liveLog may be read while a process writes it.
type liveLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *liveLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *liveLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func startMover(t *testing.T, from, to side, args ...string) *mover {
	var targets []string
	for _, url := range to.urls {
		targets = append(targets, "amqp://"+url[strings.LastIndex(url, "@")+1:])
	}
	m := &mover{exited: make(chan struct{})}
	m.Cmd = exec.CommandContext(t.Context(), binary, append([]string{"migrate", "--json", "--url", string(to.api),
		"--from", strings.Join(from.urls, ","), "--from-http", string(from.api)}, args...)...)
	if len(targets) > 1 { // A single address is the one that the mover finds by itself.
		m.Args = append(m.Args, "--to", strings.Join(targets, ","))
	}
	m.Stdout, m.Stderr = &m.out, &m.log
	must(t, m.Start())
	go func() {
		defer close(m.exited)
		_ = m.Wait() // Its exit code is checked by whoever waits for it.
	}()
	return m
}

// finish waits for the mover. That gives up by itself if it makes no progress, unless it holds a last attempt.
func (m *mover) finish(t *testing.T, wantCode int) (a account) {
	t.Helper()
	defer time.AfterFunc(10*time.Minute, func() { _ = m.Process.Signal(syscall.SIGQUIT) }).Stop() // Its log then shows where it waited.
	<-m.exited
	if code := m.ProcessState.ExitCode(); code != wantCode {
		t.Fatalf("the mover exited with %d, not %d:\n%s%.3000s", code, wantCode, &m.log, &m.out)
	}
	if m.out.Len() > 0 {
		must(t, json.Unmarshal(m.out.Bytes(), &a))
	}
	return a
}

// original is the nth message of a queue. Every other one goes through an exchange.
func original(queue string, n int, padding []byte) (exchange, key string, m amqp.Publishing) {
	m = amqp.Publishing{
		Headers:     table{"queue": queue, "nested": table{"n": int64(n), "list": []any{true, 1.5, []byte{0xff}}}},
		ContentType: "application/octet-stream", ContentEncoding: "identity", DeliveryMode: amqp.Persistent, CorrelationId: "c",
		ReplyTo: "replies", Expiration: "86400000", MessageId: fmt.Sprint(n), Timestamp: time.Unix(1800000000, 0), Type: "t", AppId: "a",
		Body: append(fmt.Appendf(nil, "%08d", n), padding...),
	}
	if n%2 == 0 {
		return "", queue, m
	}
	return "orders", fmt.Sprint(queue, ".", n%7), m
}

// stock is a set of queues, each with the same numbered messages.
type stock struct {
	queues  []string
	padding []byte
}

func queueType(i int) string { return []string{"quorum", "classic"}[i%2] }

func declareStock(t *testing.T, at side, queues, messageBytes int) stock {
	s := stock{padding: make([]byte, messageBytes-8)}
	rand.Read(s.padding)
	c := dial(t, at.urls[0])
	c.exchange("orders", "topic", nil)
	for i := range queues {
		name := fmt.Sprintf("q%04d", i)
		must(t, errorOf(c.QueueDeclare(name, true, false, false, false, table{"x-queue-type": queueType(i)})))
		must(t, c.QueueBind(name, name+".*", "orders", false, nil))
		s.queues = append(s.queues, name)
	}
	return s
}

// inParallel does something to every queue, each on a connection of its own.
func (s stock) inParallel(t *testing.T, at side, do func(ch *amqp.Channel, queue string) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(*migrateParallel)
	for _, queue := range s.queues {
		group.Go(func() error {
			conn, err := amqp.Dial(at.urls[0])
			if err != nil {
				return err
			}
			defer conn.Close()
			ch, err := conn.Channel()
			if err != nil {
				return err
			}
			return do(ch, queue)
		})
	}
	must(t, group.Wait())
}

// fill publishes the messages with numbers from first up to end.
func (s stock) fill(t *testing.T, at side, first, end int) {
	s.inParallel(t, at, func(ch *amqp.Channel, queue string) (err error) {
		if err := ch.Confirm(false); err != nil {
			return err
		}
		confirms := make([]*amqp.DeferredConfirmation, end-first)
		for i := range confirms {
			exchange, key, m := original(queue, first+i, s.padding)
			if confirms[i], err = ch.PublishWithDeferredConfirm(exchange, key, false, false, m); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(confirms, func(c *amqp.DeferredConfirmation) bool { return !c.Wait() }) {
			return fmt.Errorf("%s refused a message", queue)
		}
		return nil
	})
}

// depth sums the queues, of which some may not exist yet.
func (s stock) depth(t *testing.T, at side) (total int) {
	c := dial(t, at.urls[0])
	defer c.conn.Close()
	for _, queue := range s.queues {
		state, err := c.QueueDeclarePassive(queue, true, false, false, false, nil)
		if err != nil {
			break
		}
		total += state.Messages
	}
	return total
}

// check consumes everything. Each queue must have every message, in order and unchanged. Of the copies
// of a message at most one may be unmarked. It returns the number of repeats in each queue.
func (s stock) check(t *testing.T, at side, messages int) []int {
	t.Helper()
	repeats := make([]int, len(s.queues))
	s.inParallel(t, at, func(ch *amqp.Channel, queue string) error {
		state, err := ch.QueueDeclarePassive(queue, true, false, false, false, nil)
		if err != nil {
			return err
		}
		repeats[slices.Index(s.queues, queue)] = state.Messages - messages
		deliveries, err := ch.Consume(queue, "", true, false, false, false, nil)
		if err != nil {
			return err
		}
		next, unmarked := 0, map[int]bool{}
		for range state.Messages {
			d, open := <-deliveries
			if !open {
				return fmt.Errorf("the consumer of %s was closed", queue)
			}
			n, _ := strconv.Atoi(d.MessageId)
			marked := d.Headers["x-migrate-redelivered"] == true
			if n > next || !marked && unmarked[n] {
				return fmt.Errorf("%s delivered %d (marked: %v) when %d was next", queue, n, marked, next)
			}
			next, unmarked[n] = max(next, n+1), unmarked[n] || !marked
			if err := s.compare(d, queue, n, at.drover); err != nil {
				return err
			}
		}
		if next != messages {
			return fmt.Errorf("%s ends before message %d", queue, next)
		}
		return nil
	})
	return repeats
}

func (s stock) compare(d amqp.Delivery, queue string, n int, keepsExchange bool) error {
	exchange, key, want := original(queue, n, s.padding)
	if origin, named := d.Headers["x-drover-origin"].([]any); named && !keepsExchange {
		d.Exchange = origin[0].(string)
		delete(d.Headers, "x-drover-origin")
	}
	delete(d.Headers, "x-migrate-redelivered")
	got := amqp.Publishing{
		Headers: d.Headers, ContentType: d.ContentType, ContentEncoding: d.ContentEncoding, DeliveryMode: d.DeliveryMode, Priority: d.Priority,
		CorrelationId: d.CorrelationId, ReplyTo: d.ReplyTo, Expiration: d.Expiration, MessageId: d.MessageId, Timestamp: d.Timestamp,
		Type: d.Type, UserId: d.UserId, AppId: d.AppId, Body: d.Body,
	}
	if d.Exchange != exchange || d.RoutingKey != key || !reflect.DeepEqual(got, want) {
		return fmt.Errorf("message %d of %s came from %q with the key %q, as\n%.500v, not\n%.500v", n, queue, d.Exchange, d.RoutingKey, fmt.Sprint(got), fmt.Sprint(want))
	}
	return nil
}

// TestMigrateBetweenDrovers needs only Go. rabbitmq_test.go plays the same scenes with RabbitMQ at either end.
func TestMigrateBetweenDrovers(t *testing.T) {
	t.Parallel()
	testMigrations(t, startDrover, startDrover)
}

func TestMigrateBetweenDroversUnderFaults(t *testing.T) {
	t.Parallel()
	testMigrationsUnderFaults(t, startDrover, startDrover)
}

func testMigrationsUnderFaults(t *testing.T, source, target func(*testing.T) side) {
	t.Run("the mover and a target node die", func(t *testing.T) { testInterruptedMigration(t, source(t), target(t), moverDies, targetNodeDies) })
	t.Run("a source node dies", func(t *testing.T) { testInterruptedMigration(t, source(t), target(t), sourceNodeDies) })
}

func testMigrations(t *testing.T, source, target func(*testing.T) side) {
	t.Run("cut-over", func(t *testing.T) { testCutOver(t, source(t), target(t)) })
	t.Run("obstacles", func(t *testing.T) { testMigrationObstacles(t, source(t), target(t)) })
	t.Run("expiry and deletion", func(t *testing.T) { testMigrationSurprises(t, source(t), target(t)) })
}

// interruption is a SIGKILL during a migration.
type interruption string

const (
	moverDies      interruption = "the mover's death"
	targetNodeDies interruption = "the death of a target node"
	sourceNodeDies interruption = "the death of a source node"
)

// testInterruptedMigration strikes while messages move, at each further quarter of the way.
func testInterruptedMigration(t *testing.T, from, to side, faults ...interruption) {
	s := declareStock(t, from, *migrateQueues, *migrateBytes)
	from.awaitSaved(t)
	s.fill(t, from, 0, *migrateMessages)
	total := *migrateQueues * *migrateMessages
	var watched stock // Counting a thousand busy queues would take as long as moving them.
	for some := range slices.Chunk(s.queues, max(1, len(s.queues)/20)) {
		watched.queues = append(watched.queues, some[0])
	}
	args := []string{"--window", fmt.Sprint(*migrateWindow), "--parallel", fmt.Sprint(*migrateParallel)}

	began := time.Now()
	m := startMover(t, from, to, args...)
	for i, fault := range faults {
		for ; watched.depth(t, to) < len(watched.queues)**migrateMessages*(i+1)/4; time.Sleep(16 * time.Millisecond) {
			select {
			case <-m.exited:
				t.Fatalf("the mover ended before %s:\n%s%.3000s", fault, &m.log, &m.out)
			default:
			}
		}
		if watched.depth(t, from) == 0 {
			t.Fatalf("%s comes too late to interrupt anything", fault)
		}
		t.Logf("%s at %.1f s", fault, time.Since(began).Seconds())
		switch fault {
		case moverDies:
			must(t, m.Process.Kill())
			m.finish(t, -1)
			t.Log(m.log.String())
			to.awaitSaved(t) // The first mover has declared them all.
			m = startMover(t, from, to, args...)
		case targetNodeDies:
			to.killNode(t)
		case sourceNodeDies:
			from.killNode(t)
		}
	}
	wantCode := 0
	if from.drover && !to.drover && !slices.Contains(faults, moverDies) {
		wantCode = 3 // A first run reports that RabbitMQ cannot take the password of Drover's administrator.
	}
	m.finish(t, wantCode)
	took := time.Since(began)
	t.Log(m.log.String())

	wantEqual(t, "messages left at the source", s.depth(t, from), 0)
	// In a crash RabbitMQ's classic queues forget acknowledgements, which no mover can make up for.
	forgetful := !from.drover && slices.Contains(faults, sourceNodeDies)
	repeats, bounded, perQueue := 0, 0, len(faults)**migrateWindow
	for i, n := range s.check(t, to, *migrateMessages) {
		if repeats += n; forgetful && queueType(i) == "classic" {
			continue
		}
		if bounded += n; n > perQueue || bounded > perQueue**migrateParallel {
			t.Fatalf("%s has %d repeats, and the queues so far have %d: that is more than promised", s.queues[i], n, bounded)
		}
	}
	t.Logf("%d messages of %d bytes moved in %.1f s, with %d repeats", total, *migrateBytes, took.Seconds(), repeats)
}

// testCutOver plays the runbook, while publishers keep writing to the source. Nothing may be repeated.
func testCutOver(t *testing.T, from, to side) {
	s := declareStock(t, from, 4, 100)
	s.fill(t, from, 0, 500)
	old := dial(t, from.urls[0])
	must(t, old.Qos(1, 0, false))
	old.queue("busy", nil)
	old.send("", "busy", "held", "waiting")
	receive(t, old.consume("busy"))
	from.api.do(t, "PUT /api/users/shop", `{"password": "correct-horse", "tags": ""}`, nil)
	from.api.do(t, "PUT /api/permissions/%2F/shop", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	shop := awaitLogin(t, as(from.urls[0], "shop", "correct-horse", "/"))
	shop.queue("signed", nil)
	shop.sendMessage("", "signed", amqp.Publishing{UserId: "shop", Headers: table{"x-drover-origin": []any{"forged", "key"}}})

	// RabbitMQ cannot take the password of a user that was made in Drover.
	wantRefused, done := 0, 0
	if from.drover && !to.drover {
		wantRefused, done = 2, 3
	}
	plan := startMover(t, from, to, "--dry-run").finish(t, done)
	wantEqual(t, "refused definitions", len(plan.Refused), wantRefused)
	wantEqual(t, "messages found", plan.of("q0000").Found, 500)
	wantEqual(t, "a queue at the target, after a dry run", to.api.try(t, "GET /api/queues/%2F/q0000", "", nil), 404)

	m := startMover(t, from, to, "--follow", "--window", "16")
	sent := 500
	for ; s.depth(t, to) < 4*2000; sent += 20 {
		s.fill(t, from, sent, sent+20)
		select {
		case <-m.exited:
			t.Fatalf("the mover ended:\n%s", &m.log)
		default:
		}
	}
	must(t, old.QueueBind("q0000", "added", "amq.direct", false, nil))
	m.awaitWords(t, "the target lacks 1 change ")
	second := startMover(t, from, to)
	second.finish(t, 1)
	wantEqual(t, "a second mover is refused", strings.Contains(second.log.String(), "another migration"), true)
	must(t, m.Process.Signal(os.Interrupt))
	busy := m.finish(t, 3).of("busy")
	wantEqual(t, "the queue with a consumer", busy, queueAccount{Name: "busy", Found: 1, Left: 1, Consumers: 1})

	must(t, old.conn.Close())
	eventually(t, "the consumer is gone", func() bool { state, _ := shop.inspect("busy"); return state.Messages == 2 && state.Consumers == 0 })
	last := startMover(t, from, to).finish(t, 0)
	wantEqual(t, "the same queue, later", last.of("busy"), queueAccount{Name: "busy", Found: 2, Moved: 2, AtTarget: 2})
	wantEqual(t, "repeats", slices.Max(s.check(t, to, sent)), 0)
	moved := dial(t, to.urls[0])
	moved.expect("busy", "held", "waiting")
	signed := moved.take("signed")
	wantEqual(t, "user and origin", [3]string{signed.UserId, signed.Exchange, signed.RoutingKey}, [3]string{"shop", "", "signed"})
	moved.send("orders", "q0000.new", "routed")
	moved.send("amq.direct", "added", "by the new binding")
	moved.expect("q0000", "routed", "by the new binding")
	if wantRefused == 0 {
		awaitLogin(t, as(to.urls[0], "shop", "correct-horse", "/"))
	}
	var exchanges []struct{ Name string }
	to.api.do(t, "GET /api/exchanges", "", &exchanges)
	wantEqual(t, "the mover's exchanges remain", strings.Contains(fmt.Sprint(exchanges), "drover-migrate"), false)
	wantEqual(t, "the mover's user", to.api.try(t, "GET /api/users/drover-migrate", "", nil), 404)
}

// The witness has the same expiry, and is declared later. So once it has gone, the moved queue would have too.
func TestAQueueDoesNotExpireAtTheTargetWhileTheMoverRuns(t *testing.T) {
	t.Parallel()
	lone := func() side {
		n := startCluster(t, 1).node(0)
		return side{api: apiOf(n), urls: []string{n.AMQPURL()}, drover: true}
	}
	from, to := lone(), lone()
	expires := table{"x-expires": int32(15_000)}
	old := dial(t, from.urls[0])
	old.queue("idle", expires)
	old.send("", "idle", "moved")
	m := startMover(t, from, to, "--follow")
	eventually(t, "the message has moved", func() bool {
		var q struct{ Messages int }
		return to.api.try(t, "GET /api/queues/%2F/idle", "", &q) == 200 && q.Messages == 1
	})
	moved := dial(t, to.urls[0])
	moved.queue("witness", expires)
	time.Sleep(15 * time.Second)
	eventually(t, "the witness has expired", func() bool { return to.api.try(t, "GET /api/queues/%2F/witness", "", nil) == 404 })
	moved.expect("idle", "moved")
	must(t, m.Process.Signal(os.Interrupt))
	<-m.exited
}

// testMigrationObstacles checks that whatever cannot be moved stays at the source, and is reported.
func testMigrationObstacles(t *testing.T, from, to side) {
	old, moved := dial(t, from.urls[0]), dial(t, to.urls[0])
	for _, name := range []string{"narrow", "unwanted", "copied", "copy"} {
		old.queue(name, nil)
	}
	old.send("", "narrow", "a", "b", "c")
	old.send("", "unwanted", "stays")
	old.sendMessage("", "copied", amqp.Publishing{Headers: table{"CC": []any{"copy"}}})
	must(t, errorOf(old.QueueDeclare("fleeting", true, true, false, false, nil)))
	old.send("", "fleeting", "stays")

	self := startMover(t, from, from)
	self.finish(t, 1)
	wantEqual(t, "a move into itself is refused", strings.Contains(self.log.String(), "the source itself"), true)

	// The target's queue refuses messages until it has a consumer.
	moved.queue("narrow", nil)
	to.api.do(t, "PUT /api/policies/%2F/narrow", `{"pattern": "^narrow$", "definition": {"max-length": 1, "overflow": "reject-publish"}}`, nil)
	fillers := 0
	eventually(t, "the queue is full", func() bool { fillers++; return !moved.offer("", "narrow", text("filler")) })
	m := startMover(t, from, to, "--skip", "^/unwanted$", "--window", "1")
	eventually(t, "the mover holds a message", func() bool { state, _ := old.inspect("narrow"); return state.Messages == 2 })
	time.Sleep(time.Second)
	state, _ := old.inspect("narrow")
	wantEqual(t, "messages that wait behind a refused one", state.Messages, 2)
	moved.expect("narrow", append(slices.Repeat([]string{"filler"}, fillers-1), "a", "b", "c")...)

	a := m.finish(t, 3)
	wantEqual(t, "something is refused", len(a.Refused) > 0, from.drover && !to.drover) // RabbitMQ cannot take the password of Drover's administrator.
	wantEqual(t, "messages that stay unasked", a.of("fleeting").Held, 1)
	startMover(t, from, to, "--skip", "^/(unwanted|fleeting)$").finish(t, 0)
	wantEqual(t, "copies of a message with a CC header", a.of("copied").AtTarget+a.of("copy").AtTarget, 2)
	for _, name := range []string{"unwanted", "fleeting"} {
		wantEqual(t, name+" is reported", a.of(name).Skipped != "", true)
		old.expect(name, "stays")
	}
}

// testMigrationSurprises has messages expire at the source, and a queue vanish from the target, in mid-move.
func testMigrationSurprises(t *testing.T, from, to side) {
	old := dial(t, from.urls[0])
	s := declareStock(t, from, 1, 100)
	s.fill(t, from, 0, 5000)
	old.queue("stale", table{"x-message-ttl": int64(5000)})
	old.send("", "stale", "a", "b")
	m := startMover(t, from, to, "--window", "1", "--parallel", "1")
	eventually(t, "the move has begun", func() bool { return s.depth(t, to) > 0 })
	must(t, m.Process.Signal(syscall.SIGSTOP))
	eventually(t, "the messages have expired", func() bool { state, _ := old.inspect("stale"); return state.Messages == 0 })
	arrived, err := dial(t, to.urls[0]).QueueDelete(s.queues[0], false, false, false)
	must(t, err)
	must(t, m.Process.Signal(syscall.SIGCONT))

	a := m.finish(t, 1)
	wantEqual(t, "the expired queue", a.of("stale"), queueAccount{Name: "stale", Found: 2, Gone: 2})
	wantEqual(t, "the deleted queue is reported", a.of(s.queues[0]).Error != "", true)
	eventually(t, "the source has all that did not arrive", func() bool { return s.depth(t, from) >= 5000-arrived })
}

// A proxy breaks the mover's connection at every delivery. Each try costs a delivery attempt.
func TestTheMoverDoesNotWearOutAMessageThatItCannotRead(t *testing.T) {
	t.Parallel()
	from, to := startDrover(t), startDrover(t)
	old := dial(t, from.urls[0])
	old.queue("q", table{"x-queue-type": "quorum", "x-delivery-limit": int64(10)})
	old.send("", "q", "unreadable")

	a := startMover(t, (&leaderless{restartAfter: 1, again: 1}).before(t, from), to).finish(t, 1)
	wantEqual(t, "the queue is reported", a.of("q").Error != "", true)
	eventually(t, "the message is still at the source", func() bool { state, _ := old.inspect("q"); return state.Messages == 1 })
}

// TestOnlyAnImpersonatorNamesAnOrigin guards topic permissions: consumers may trust a routing key.
func TestOnlyAnImpersonatorNamesAnOrigin(t *testing.T) {
	t.Parallel()
	c := dial(t, startCluster(t, 1).node(0).AMQPURL())
	c.queue("q", nil)
	c.sendMessage("", "q", amqp.Publishing{Headers: table{"x-drover-origin": []any{"forged", "key"}}})
	d := c.take("q")
	wantEqual(t, "origin", [2]string{d.Exchange, d.RoutingKey}, [2]string{"", "q"})
	wantEqual(t, "the header, which an impersonator might pass on", d.Headers["x-drover-origin"], nil)
}
