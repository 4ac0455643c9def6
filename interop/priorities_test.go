package interop

import (
	"net/http"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

func (c client) sendRanked(queue string, priority uint8, body string) {
	c.t.Helper()
	c.sendMessage("", queue, amqp.Publishing{Priority: priority, Body: []byte(body)})
}

func (c client) sendDelayed(exchange, key string, delay any, body string) {
	c.t.Helper()
	c.sendMessage(exchange, key, amqp.Publishing{Headers: table{"x-delay": delay}, Body: []byte(body)})
}

// testMaxPriority is a case of TestProtocol, and `make interop` runs it on RabbitMQ too.
func testMaxPriority(t *testing.T, a, b client) {
	must(t, declaring("urgent", true, table{"x-max-priority": 5})(a))
	b.sendRanked("urgent", 0, "none")
	b.sendRanked("urgent", 1, "low")
	b.sendRanked("urgent", 5, "top")
	b.sendRanked("urgent", 200, "over the top")
	b.sendRanked("urgent", 3, "middle")
	a.take("urgent")
	over := a.take("urgent")
	wantEqual(t, "the priority that was sent", over.Priority, 200)
	b.sendRanked("urgent", 5, "later top")
	must(t, over.Nack(true, true))
	a.expect("urgent", "top", "over the top", "later top", "middle", "low", "none")

	must(t, declaring("urgent and short", true, table{"x-max-priority": 5, "x-max-length": 2})(a))
	b.sendRanked("urgent and short", 1, "low")
	b.sendRanked("urgent and short", 5, "top")
	b.sendRanked("urgent and short", 3, "middle")
	a.expect("urgent and short", "middle", "low")

	must(t, declaring("plain", true, nil)(a))
	b.sendRanked("plain", 1, "first")
	b.sendRanked("plain", 9, "second")
	a.expect("plain", "first", "second")

	for _, bad := range []any{-1, 256, "high", 2.5} {
		wantRefusal(t, declaring("bad", true, table{"x-max-priority": bad})(a.another()), 406, "invalid arg 'x-max-priority' for queue 'bad'")
	}
	for _, other := range []table{nil, {"x-max-priority": 6}} {
		wantRefusal(t, declaring("urgent", true, other)(a.another()), 406, "inequivalent arg 'x-max-priority' for queue 'urgent'")
	}
}

// TestOrdering has what RabbitMQ 3.10 cannot do without a plugin that Debian lacks, or at all.
func TestOrdering(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	run := func(name string, test func(t *testing.T, a, b client)) {
		t.Run(name, func(t *testing.T) { test(t, dial(t, h.node(0).AMQPURL()), dial(t, h.node(1).AMQPURL())) })
	}
	run("priorities of a quorum queue", testQuorumPriorities)
	run("delays", testDelays)
	run("refusals", testDelayRefusals)
	run("tools", func(t *testing.T, a, _ client) { testToolsOnDelays(t, h, a) })
}

func testQuorumPriorities(t *testing.T, a, b client) {
	a.queue("ranked", nil)
	b.sendRanked("ranked", 3, "low")
	b.sendRanked("ranked", 0, "none") // This client does not send a priority of 0.
	b.sendRanked("ranked", 4, "normal")
	b.sendRanked("ranked", 31, "top")
	b.sendRanked("ranked", 255, "over the top")
	a.expect("ranked", "top", "over the top", "none", "normal", "low")
}

func testDelays(t *testing.T, a, b client) {
	a.exchange("timer", delayedType, table{"x-delayed-type": "topic"})
	a.bound("due", "timer", "due.*", nil)
	for _, noDelay := range []any{nil, 0, -5, "soon", true} {
		b.sendDelayed("timer", "due.now", noDelay, "at once")
		_, ok, err := a.Get("due", true)
		wantEqual(t, "routed at once", ok && err == nil, true)
	}
	for _, delay := range []any{int16(300), int32(300), int64(300), 300.0, "300"} {
		sent := time.Now()
		b.sendDelayed("timer", "due.later", delay, "later")
		d := a.expect("due", "later")
		wantEqual(t, "early", time.Since(sent) < 300*time.Millisecond, false)
		wantEqual[any](t, "x-delay", d.Headers["x-delay"], int64(-300))
		wantEqual(t, "the address", d.Exchange+" "+d.RoutingKey, "timer due.later")
		wantEqual(t, "x-death", d.Headers["x-death"], nil)
	}
	b.sendDelayed("timer", "due.tomorrow", 86_400_000, "tomorrow")
	b.sendDelayed("timer", "due.soon", 10, "soon")
	a.expect("due", "soon")
}

// The words are those of RabbitMQ's plugin.
func testDelayRefusals(t *testing.T, a, _ client) {
	declare := func(args table) error {
		return a.another().ExchangeDeclare("picky", delayedType, true, false, false, false, args)
	}
	for _, bad := range []table{nil, {"x-delayed-type": "other"}, {"x-delayed-type": 1}} {
		wantRefusal(t, declare(bad), 406, "Invalid argument, 'x-delayed-type' must be an existing exchange type")
	}
	wantRefusal(t, declare(table{"x-delayed-type": delayedType}), 406, "Invalid argument, 'x-delayed-message' can't be used for 'x-delayed-type'")
	must(t, declare(table{"x-delayed-type": "direct"}))
	wantRefusal(t, declare(table{"x-delayed-type": "topic"}), 406, "inequivalent arg 'x-delayed-type' for exchange 'picky'")

	const own = "amq.delayed.picky"
	wantRefusal(t, errorOf(a.inspect(own)), 404, "no queue")
	wantRefusal(t, errorOf(a.another().Consume(own, "", false, false, false, false, nil)), 404, "no queue")
	wantRefusal(t, errorOf(a.another().QueuePurge(own, false)), 404, "no queue")
	wantRefusal(t, a.another().QueueBind(own, "", "amq.fanout", false, nil), 404, "no queue")
}

func testToolsOnDelays(t *testing.T, h *herd, a client) {
	const own = "/api/queues/%2F/amq.delayed.reminders"
	api := apiOf(h.node(2))
	api.do(t, "PUT /api/exchanges/%2F/reminders", `{"type": "x-delayed-message", "arguments": {"x-delayed-type": "fanout"}}`, nil)
	var answer struct{ Routed bool }
	api.do(t, "POST /api/exchanges/%2F/reminders/publish",
		`{"routing_key": "", "payload": "call home", "payload_encoding": "string", "properties": {"headers": {"x-delay": 3600000}}}`, &answer)
	wantEqual(t, "routed", answer.Routed, true)
	for _, request := range []string{"DELETE " + own, "DELETE " + own + "/contents", "POST " + own + "/peek"} {
		wantEqual(t, request, api.try(t, request, `{"count": 1}`, nil), http.StatusBadRequest)
	}
	eventually(t, "the message is counted", func() bool {
		var q struct{ Messages int }
		return api.try(t, "GET "+own, "", &q) == http.StatusOK && q.Messages == 1
	})
	wantEqual(t, "listed", strings.Contains(h.command(t, "queues"), "amq.delayed.reminders"), true)

	must(t, declaring("by rank", true, table{"x-max-priority": 9})(a))
	a.sendRanked("by rank", 1, "low")
	a.sendRanked("by rank", 9, "high")
	shown := h.command(t, "peek", "by rank")
	wantEqual(t, "shown in order", strings.Contains(shown[:strings.LastIndex(shown, "low")], "high"), true)

	api.do(t, "DELETE /api/exchanges/%2F/reminders", "", nil)
	wantEqual(t, "the queue after its exchange", api.try(t, "GET "+own, "", nil), http.StatusNotFound)
}

// The mover takes its definitions from an export, and gives them to an import.
func TestMigratingPrioritiesAndDelays(t *testing.T) {
	t.Parallel()
	from, to := startDrover(t), startDrover(t)
	old := dial(t, from.urls[0])
	old.exchange("timer", delayedType, table{"x-delayed-type": "direct"})
	old.bound("due", "timer", "due", nil)
	old.sendDelayed("timer", "due", 10, "has waited")
	must(t, old.take("due").Nack(false, true))
	old.sendDelayed("timer", "due", 3_600_000, "still waits")
	testMigratingPriorities(t, from, to, 3)

	account := startMover(t, from, to).finish(t, 3).of("amq.delayed.timer") // One still waits, and will reach a moved queue there.
	wantEqual(t, "why its messages stay", strings.Contains(account.Skipped, "once they are due"), true)
	moved := dial(t, to.urls[0])
	moved.sendDelayed("timer", "due", 10, "new")
	moved.expect("due", "has waited", "new")
}

func testMigratingPriorities(t *testing.T, from, to side, exitCode int) {
	old := dial(t, from.urls[0])
	must(t, declaring("urgent", true, table{"x-max-priority": 5})(old))
	old.sendRanked("urgent", 1, "low")
	old.sendRanked("urgent", 5, "top")
	wantEqual(t, "refusals of the dry run", strings.Join(startMover(t, from, to, "--dry-run").finish(t, 0).Refused, "; "), "")
	startMover(t, from, to).finish(t, exitCode)
	moved := dial(t, to.urls[0])
	moved.sendRanked("urgent", 3, "middle")
	moved.expect("urgent", "top", "middle", "low")
}
