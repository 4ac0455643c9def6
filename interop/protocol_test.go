package interop

import (
	"flag"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

var rabbitMQ = flag.String("rabbitmq", "", "run TestProtocol on the empty vhost at this `URL`, to check the tests themselves")

// TestProtocol holds what needs no fault. Each case gets clients on two nodes.
func TestProtocol(t *testing.T) {
	t.Parallel()
	urls := []string{*rabbitMQ}
	if *rabbitMQ == "" {
		h := startCluster(t, 3)
		urls = []string{h.node(0).AMQPURL(), h.node(1).AMQPURL(), h.node(2).AMQPURL()}
	}
	turn := 0
	run := func(name string, test func(t *testing.T, a, b client)) {
		turn++
		t.Run(name, func(t *testing.T) { test(t, dial(t, urls[turn%len(urls)]), dial(t, urls[(turn+1)%len(urls)])) })
	}
	run("predeclared exchanges", testPredeclaredExchanges)
	run("CC and BCC", testCarbonCopies)
	run("consistent hash", testConsistentHash)
	run("x-max-priority", testMaxPriority)
	run("mandatory", testMandatory)
	run("a return precedes later replies", testReturnPrecedesLaterReplies)
	run("one of two queues refuses", testFanOutNeedsEveryQueue)
	run("exclusive queue", testExclusiveQueue)
	run("auto-delete", testAutoDelete)
	run("direct reply-to", testDirectReplyTo)
	run("cancel notification", testCancelNotification)
	run("prefetch and recover", testPrefetchAndRecover)
	run("nack of several", testNackMultiple)
	run("expired before a get", testExpiredBeforeGet)
	run("consumer priority", testConsumerPriority)
	run("transactions", testTransactions)
	run("counts", testCounts)
	for _, r := range refusals {
		run("refusal/"+r.name, func(t *testing.T, a, b client) {
			a.queue("taken", nil)
			a.exchange("taken", "direct", nil)
			wantRefusal(t, r.provoke(b.another()), r.code, r.words)
			wantEqual(t, "connection closed", b.conn.IsClosed(), r.code >= 500)
		})
	}
}

func testPredeclaredExchanges(t *testing.T, a, b client) {
	for _, name := range []string{"amq.direct", "amq.fanout", "amq.topic", "amq.headers", "amq.match"} {
		a.bound("via "+name, name, "key", table{"h": "v"})
		b.sendMessage(name, "key", amqp.Publishing{Body: []byte(name), Headers: table{"h": "v"}})
		a.expect("via "+name, name)
	}
}

func testCarbonCopies(t *testing.T, a, b client) {
	for _, name := range []string{"to", "cc", "bcc"} {
		a.queue(name, nil)
	}
	b.sendMessage("", "to", amqp.Publishing{Body: []byte("m"), Headers: table{"CC": []any{"cc", "to"}, "BCC": []any{"bcc"}}})
	for _, name := range []string{"to", "cc", "bcc"} {
		wantEqual(t, "BCC", a.expect(name, "m").Headers["BCC"], nil)
	}
}

func testReturnPrecedesLaterReplies(t *testing.T, a, _ client) {
	ch, err := a.conn.Channel()
	must(t, err)
	returns := ch.NotifyReturn(make(chan amqp.Return, 1))
	must(t, ch.Publish("", "never declared", true, false, text("m")))
	must(t, ch.Confirm(false))
	wantEqual(t, "returns before confirm.select-ok", len(returns), 1)
}

func testMandatory(t *testing.T, a, _ client) {
	returns := a.NotifyReturn(make(chan amqp.Return, 1))
	confirm, err := a.PublishWithDeferredConfirm("amq.direct", "nowhere", true, false, text("m"))
	must(t, err)
	wantEqual(t, "confirmed", confirm.Wait(), true)
	wantEqual(t, "returns before the confirm", len(returns), 1)
	r := receive(t, returns)
	wantEqual(t, "code", r.ReplyCode, amqp.NoRoute)
	wantEqual(t, "text", r.ReplyText, "NO_ROUTE")
}

func testFanOutNeedsEveryQueue(t *testing.T, a, b client) {
	a.exchange("both", "fanout", nil)
	a.bound("roomy", "both", "", nil)
	must(t, errorOf(a.QueueDeclare("tight", true, false, false, false, table{"x-max-length": 1, "x-overflow": "reject-publish"})))
	must(t, a.QueueBind("tight", "", "both", false, nil))
	b.send("both", "", "1")
	wantEqual(t, "confirmed", b.offer("both", "", text("2")), false)
	a.expect("roomy", "1", "2")
	a.expect("tight", "1")
}

func testExclusiveQueue(t *testing.T, a, b client) {
	q, err := a.QueueDeclare("", false, false, true, false, nil)
	must(t, err)
	wantEqual(t, q.Name+" is server-named", strings.HasPrefix(q.Name, "amq.gen-"), true)
	b.send("", q.Name, "m")
	a.expect(q.Name, "m")
	wantRefusal(t, errorOf(b.inspect(q.Name)), amqp.ResourceLocked, "cannot obtain exclusive access to locked queue")
	must(t, a.conn.Close())
	b.awaitGone(q.Name)
}

func testAutoDelete(t *testing.T, a, b client) {
	must(t, errorOf(a.QueueDeclare("passing", false, true, false, false, nil)))
	must(t, a.ExchangeDeclare("passing", "fanout", false, true, false, false, nil))
	must(t, a.QueueBind("passing", "", "passing", false, nil))
	a.send("passing", "", "m")
	wantEqual(t, "body", string(receive(t, b.consume("passing")).Body), "m")
	must(t, b.Cancel("passing", false))
	a.awaitGone("passing")
	eventually(t, "the exchange has gone with its last binding", func() bool {
		c := a.another()
		defer c.Close()
		return codeOf(c.ExchangeDeclarePassive("passing", "fanout", false, true, false, false, nil)) == amqp.NotFound
	})
}

func testDirectReplyTo(t *testing.T, a, b client) {
	const replyTo = "amq.rabbitmq.reply-to"
	b.queue("requests", nil)
	must(t, errorOf(a.inspect(replyTo)))
	replies, err := a.Consume(replyTo, "", true, false, false, false, nil)
	must(t, err)
	a.sendMessage("", "requests", amqp.Publishing{Body: []byte("ping"), ReplyTo: replyTo, CorrelationId: "7"})
	request := b.expect("requests", "ping")
	b.sendMessage("", request.ReplyTo, amqp.Publishing{Body: []byte("pong"), CorrelationId: request.CorrelationId})
	reply := receive(t, replies)
	wantEqual(t, "reply", string(reply.Body)+reply.CorrelationId, "pong7")
}

func testCancelNotification(t *testing.T, a, b client) {
	a.queue("doomed", nil)
	cancels := a.NotifyCancel(make(chan string, 1))
	a.consume("doomed")
	must(t, errorOf(b.QueueDelete("doomed", false, false, false)))
	wantEqual(t, "consumer", receive(t, cancels), "doomed")
}

func testPrefetchAndRecover(t *testing.T, a, b client) {
	b.queue("recovering", table{"x-queue-type": "quorum"})
	b.send("", "recovering", "1", "2")
	must(t, a.Qos(1, 0, false))
	deliveries := a.consume("recovering")
	wantEqual(t, "redelivered", receive(t, deliveries).Redelivered, false)
	wantEqual(t, "beyond the prefetch", string(b.take("recovering").Body), "2")
	must(t, a.recover(true))
	again := receive(t, deliveries)
	wantEqual(t, "body", string(again.Body), "1")
	wantEqual(t, "redelivered", again.Redelivered, true)
	wantEqual[any](t, "x-delivery-count", again.Headers["x-delivery-count"], int64(1))
}

func testNackMultiple(t *testing.T, a, b client) {
	must(t, errorOf(a.QueueDeclare("nacked", false, false, true, false, nil)))
	b.send("", "nacked", "1", "2", "3")
	a.take("nacked")
	must(t, a.take("nacked").Nack(true, true))
	a.expect("nacked", "1", "2", "3")
}

func testExpiredBeforeGet(t *testing.T, a, b client) {
	must(t, errorOf(a.QueueDeclare("brief", true, true, false, false, table{"x-message-ttl": int32(100)})))
	a.send("", "brief", "m")
	time.Sleep(200 * time.Millisecond)
	b.expect("brief")
}

func testConsumerPriority(t *testing.T, a, b client) {
	a.queue("ranked", nil)
	a.consume("ranked")
	favoured, err := b.Consume("ranked", "", false, false, false, false, table{"x-priority": int32(5)})
	must(t, err)
	for _, body := range []string{"1", "2", "3"} {
		b.send("", "ranked", body)
		wantEqual(t, "body", string(receive(t, favoured).Body), body)
	}
}

func testTransactions(t *testing.T, a, b client) {
	b.queue("tx.in", nil)
	b.queue("tx.out", nil)
	b.send("", "tx.in", "m")
	tx := a.another()
	must(t, tx.Tx())
	d := tx.take("tx.in")
	pass := func(body string) {
		must(t, d.Ack(false))
		must(t, tx.Publish("", "tx.out", false, false, text(body)))
	}
	pass("rolled back")
	must(t, tx.TxRollback())
	pass("committed")
	b.expect("tx.out")
	must(t, tx.TxCommit())
	must(t, tx.Close())
	b.expect("tx.out", "committed")
	b.expect("tx.in")
}

func testCounts(t *testing.T, a, b client) {
	must(t, errorOf(a.QueueDeclare("counted", true, false, false, false, nil)))
	a.send("", "counted", "1", "2", "3")
	must(t, a.Qos(1, 0, false))
	receive(t, a.consume("counted"))
	q, err := b.inspect("counted")
	must(t, err)
	wantEqual(t, "the queue", q, amqp.Queue{Name: "counted", Messages: 2, Consumers: 1})
	wantRefusal(t, errorOf(b.another().QueueDelete("counted", true, false, false)), amqp.PreconditionFailed, "in use")
	wantRefusal(t, errorOf(b.another().QueueDelete("counted", false, true, false)), amqp.PreconditionFailed, "not empty")
	purged, err := b.QueuePurge("counted", false)
	must(t, err)
	wantEqual(t, "purged", purged, 2)
}

func declaring(name string, durable bool, args table) func(client) error {
	return func(c client) error { return errorOf(c.QueueDeclare(name, durable, false, false, false, args)) }
}

func publishing(exchange string, m amqp.Publishing) func(client) error {
	return func(c client) error {
		return c.closed(func() error { return c.Publish(exchange, "taken", false, false, m) })
	}
}

// The words are RabbitMQ's, and clients search for some of them. A queue and an exchange named "taken" exist.
var refusals = []struct {
	name    string
	code    int
	words   string
	provoke func(client) error
}{
	{"passive queue", 404, "NOT_FOUND - no queue 'none' in vhost '", func(c client) error { return errorOf(c.inspect("none")) }},
	{"passive exchange", 404, "NOT_FOUND - no exchange 'none' in vhost '", func(c client) error {
		return c.ExchangeDeclarePassive("none", "direct", true, false, false, false, nil)
	}},
	{"consume from nothing", 404, "NOT_FOUND - no queue 'none'", func(c client) error {
		return errorOf(c.Consume("none", "", false, false, false, false, nil))
	}},
	{"bind to nothing", 404, "NOT_FOUND - no exchange 'none'", func(c client) error { return c.QueueBind("taken", "", "none", false, nil) }},
	{"publish to nothing", 404, "NOT_FOUND - no exchange 'none'", publishing("none", text("m"))},
	{"reserved queue", 403, "queue name 'amq.q' contains reserved prefix 'amq.*'", declaring("amq.q", true, nil)},
	{"reserved exchange", 403, "exchange name 'amq.x' contains reserved prefix 'amq.*'", func(c client) error {
		return c.ExchangeDeclare("amq.x", "direct", true, false, false, false, nil)
	}},
	{"delete amq.direct", 403, "deletion of system exchange 'amq.direct'", func(c client) error { return c.ExchangeDelete("amq.direct", false, false) }},
	{"bind the default exchange", 403, "operation not permitted on the default exchange", func(c client) error {
		return c.QueueBind("taken", "", "", false, nil)
	}},
	{"internal exchange", 403, "cannot publish to internal exchange 'inner'", func(c client) error {
		must(c.t, c.ExchangeDeclare("inner", "direct", true, false, true, false, nil))
		return publishing("inner", text("m"))(c)
	}},
	{"exclusive consumer", 403, "in exclusive use", func(c client) error {
		must(c.t, declaring("private", true, nil)(c))
		must(c.t, errorOf(c.Consume("private", "", false, true, false, false, nil)))
		return errorOf(c.another().Consume("private", "", false, false, false, false, nil))
	}},
	{"other durability", 406, "inequivalent arg 'durable' for queue 'taken'", declaring("taken", false, nil)},
	{"other argument", 406, "inequivalent arg 'x-max-length' for queue 'taken'", declaring("taken", true, table{"x-queue-type": "quorum", "x-max-length": 1})},
	{"other exchange type", 406, "inequivalent arg 'type' for exchange 'taken'", func(c client) error {
		return c.ExchangeDeclare("taken", "topic", true, false, false, false, nil)
	}},
	{"transient quorum queue", 406, "invalid property 'non-durable' for queue 'q'", declaring("q", false, table{"x-queue-type": "quorum"})},
	{"negative TTL", 406, "invalid arg 'x-message-ttl' for queue 'q'", declaring("q", true, table{"x-message-ttl": -1})},
	{"priorities", 406, "invalid arg 'x-max-priority' for queue 'q'", declaring("q", true, table{"x-queue-type": "quorum", "x-max-priority": 5})},
	{"bad expiration", 406, "invalid expiration 'soon'", publishing("", amqp.Publishing{Expiration: "soon"})},
	{"another's user-id", 406, "user_id property set to 'boss' but authenticated user was", publishing("", amqp.Publishing{UserId: "boss"})},
	{"reply-to without a consumer", 406, "fast reply consumer does not exist", publishing("", amqp.Publishing{ReplyTo: "amq.rabbitmq.reply-to"})},
	{"unknown delivery", 406, "unknown delivery tag 9", func(c client) error { return c.closed(func() error { return c.Ack(9, false) }) }},
	{"commit without tx", 406, "channel is not transactional", func(c client) error { return c.TxCommit() }},
	{"confirms in tx", 406, "cannot switch from tx to confirm mode", func(c client) error {
		must(c.t, c.Tx())
		return c.Confirm(false)
	}},
	{"consumer tag twice", 530, "attempt to reuse consumer tag 'taken'", func(c client) error {
		c.consume("taken")
		return errorOf(c.Consume("taken", "taken", false, false, false, false, nil))
	}},
	{"immediate", 540, "NOT_IMPLEMENTED - immediate=true", func(c client) error {
		return c.closed(func() error { return c.Publish("", "taken", false, true, text("m")) })
	}},
	{"flow", 540, "NOT_IMPLEMENTED - active=false", func(c client) error { return c.Flow(false) }},
	{"recover in place", 540, "NOT_IMPLEMENTED - requeue=false", func(c client) error { return c.recover(false) }},
}
