package interop

import (
	"net/http"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// TestDailyWork has a team's client on one node, and asks another.
func TestDailyWork(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	admin, there := apiOf(h.node(0)), h.node(1)
	admin.do(t, "PUT /api/users/ann", `{"password": "correct-horse", "tags": "management"}`, nil)
	admin.do(t, "PUT /api/topic-permissions/%2F/ann", `{"exchange": "amq.topic", "write": "^{username}\\.", "read": "^public"}`, nil)
	admin.do(t, "PUT /api/permissions/%2F/ann", `{"configure": "^mine", "write": "^(mine|amq)", "read": "^(mine|amq)"}`, nil)
	admin.do(t, "PUT /api/queues/%2F/theirs", "", nil)
	ann := awaitLogin(t, as(there.AMQPURL(), "ann", "correct-horse", "/"))
	team := api(as(string(apiOf(there)), "ann", "correct-horse", ""))

	t.Run("a team's permissions hold over HTTP", func(t *testing.T) {
		const get = `{"count": 1, "ackmode": "ack_requeue_true"}`
		for _, r := range []struct {
			request, body string
			want          int
		}{
			{"PUT /api/queues/%2F/mine", "", 201}, {"PUT /api/queues/%2F/mine", "", 204}, {"PUT /api/queues/%2F/other", "", 401},
			{"PUT /api/queues/%2F/mine2", `{"arguments": {"x-dead-letter-exchange": "theirs"}}`, 401},
			{"PUT /api/exchanges/%2F/mine", `{"type": "direct"}`, 201}, {"PUT /api/exchanges/%2F/other", `{"type": "direct"}`, 401},
			{"POST /api/bindings/%2F/e/mine/q/mine", `{}`, 201}, {"POST /api/bindings/%2F/e/mine/q/theirs", `{}`, 401},
			{"POST /api/bindings/%2F/e/amq.topic/q/mine", `{"routing_key": "#"}`, 401},
			{"DELETE /api/bindings/%2F/e/mine/q/mine/~", "", 204}, {"DELETE /api/exchanges/%2F/mine", "", 204},
			{"POST /api/queues/%2F/theirs/get", get, 401}, {"DELETE /api/queues/%2F/theirs/contents", "", 401},
			{"POST /api/queues/%2F/theirs/peek", `{"count": 1}`, 401}, {"POST /api/queues/%2F/mine/peek", `{"count": 1}`, 200},
			{"POST /api/queues/%2F/theirs/move-back", "", 401}, {"POST /api/queues/%2F/mine/move-back", "", 200},
			{"DELETE /api/queues/%2F/theirs", "", 401}, {"GET /api/aliveness-test/%2F", "", 401},
		} {
			wantEqual(t, r.request, team.try(t, r.request, r.body, nil), r.want)
		}
	})
	t.Run("the aliveness test needs RabbitMQ's permissions", func(t *testing.T) {
		const test = "GET /api/aliveness-test/%2F"
		admin.do(t, "PUT /api/users/monitor", `{"password": "correct-horse", "tags": "monitoring"}`, nil)
		monitor := api(as(string(admin), "monitor", "correct-horse", ""))
		monitor.do(t, "GET /api/queues/%2F", "", nil)
		wantEqual(t, "in a vhost that is not its own", monitor.try(t, test, "", nil), http.StatusUnauthorized)
		admin.do(t, "PUT /api/permissions/%2F/monitor", `{"configure": "^aliveness-test$", "write": "^amq\\.default$", "read": "^aliveness-test$"}`, nil)
		monitor.do(t, test, "", nil)
	})
	t.Run("topic permissions", func(t *testing.T) {
		ann.send("amq.topic", "ann.news", "allowed")
		must(t, ann.QueueBind("mine", "public.#", "amq.topic", false, nil))
		wantRefusal(t, ann.another().QueueBind("mine", "#", "amq.topic", false, nil), amqp.AccessRefused, "read access to topic '#' in exchange 'amq.topic'")
		for key, headers := range map[string]table{"bob.news": nil, "ann.news": {"CC": []any{"bob.news"}}} {
			ch := ann.another()
			err := ch.closed(func() error { return ch.Publish("amq.topic", key, false, false, amqp.Publishing{Headers: headers}) })
			wantRefusal(t, err, amqp.AccessRefused, "write access to topic 'bob.news' in exchange 'amq.topic'")
		}
	})
	t.Run("publishing and looking over HTTP", func(t *testing.T) {
		const publish = "POST /api/exchanges/%2F/amq.default/publish"
		const asBob = `{"routing_key": "mine", "payload": "AP8=", "payload_encoding": "base64", "properties": {"user_id": "bob"}}`
		wantEqual(t, "as another user", team.try(t, publish, asBob, nil), http.StatusBadRequest)
		admin.do(t, "PUT /api/users/ann", `{"tags": "management,impersonator"}`, nil)
		eventually(t, "an impersonator may", func() bool { return team.try(t, publish, asBob, nil) == http.StatusOK })
		ann.send("", "mine", "second")
		for _, mode := range []string{"ack_requeue_true", "ack_requeue_false"} {
			var got []struct{ Payload string }
			team.do(t, "POST /api/queues/%2F/mine/get", `{"count": 5, "encoding": "auto", "ackmode": "`+mode+`"}`, &got)
			wantEqual(t, mode, len(got) == 2 && got[0].Payload == "AP8=" && got[1].Payload == "second", true)
		}
		ann.expect("mine")
	})
	t.Run("a dead letter goes back only where it came from, and where the mover may write", func(t *testing.T) {
		c := dial(t, there.AMQPURL())
		c.queue("mine.dead", nil)
		c.queue("mine.other", table{"x-dead-letter-exchange": "amq.fanout"})
		for _, queue := range []string{"foreign", "mine.work"} {
			c.queue(queue, deadLetterTo("mine.dead", table{}))
			c.send("", queue, queue)
			must(t, c.take(queue).Reject(false))
		}
		c.sendMessage("", "mine.dead", amqp.Publishing{Headers: table{"x-death": []any{table{"queue": "mine.other"}}}})
		c.send("", "mine.dead", "never died")
		eventually(t, "all are there", func() bool { q, _ := c.inspect("mine.dead"); return q.Messages == 4 })
		type counts struct{ Moved, Left int }
		var got counts
		team.do(t, "POST /api/queues/%2F/mine.dead/move-back", `{"pass_others": true}`, &got)
		wantEqual(t, "by the team", got, counts{1, 3})
		c.expect("mine.work", "mine.work")
		c.expect("foreign")
		admin.do(t, "POST /api/queues/%2F/mine.dead/move-back", `{"pass_others": true}`, &got)
		wantEqual(t, "by an administrator", got, counts{1, 2})
		c.expect("foreign", "foreign")
		c.expect("mine.other")
		wantEqual(t, "the audit", strings.Contains(h.command(t, "audit"), `move dead letters back from queue "mine.dead"`), true)
		h.command(t, "purge", "mine.dead")
	})
	t.Run("which queue is backing up, and who consumes it", func(t *testing.T) {
		ann.send("", "theirs", "1", "2", "3")
		eventually(t, "it comes first", func() bool {
			return strings.Contains(h.command(t, "queues", "--sort", "age", "--limit", "1"), "theirs")
		})
		ann.consume("mine")
		wantEqual(t, "the consumer's node", strings.Contains(h.command(t, "consumers", "mine"), there.Name), true)
		h.command(t, "purge", "theirs")
		h.command(t, "policy", "set", "short", "^theirs", `{"max-length": 1}`)
		wantEqual(t, "the policy", strings.Contains(h.command(t, "policy", "list"), `{"max-length":1}`), true)

		closes := ann.conn.NotifyClose(make(chan *amqp.Error, 1))
		wantEqual(t, "the connection", strings.Contains(h.command(t, "connection", "list"), "ann"), true)
		h.command(t, "connection", "close", "--user", "ann", "--reason", "enough")
		wantRefusal(t, receive(t, closes), amqp.ConnectionForced, "enough")
	})
}

func TestAnAdministratorsDeclareKeepsAQueueFromExpiring(t *testing.T) {
	t.Parallel()
	const expiry, request, body = 3 * time.Second, "PUT /api/queues/%2F/q", `{"durable": true, "arguments": {"x-expires": 3000}}`
	admin := apiOf(startCluster(t, 1).node(0))
	previous := time.Now()
	admin.do(t, request, body, nil)
	for end := time.Now().Add(2 * expiry); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		asked := time.Now()
		if status := admin.try(t, request, body, nil); status != 204 && time.Since(previous) < expiry {
			t.Fatalf("the status is %d, so the queue had gone", status)
		}
		previous = asked
	}
}
