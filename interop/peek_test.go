package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

type peeked struct {
	Payload     string
	Encoding    string `json:"payload_encoding"`
	Bytes       int    `json:"payload_bytes"`
	Behind      int    `json:"message_count"`
	Redelivered bool
}

// sendNumbered publishes the numbers from 0 up, padded, and waits for their confirms.
func (c client) sendNumbered(exchange, key string, count, bodyBytes int) {
	var confirms []*amqp.DeferredConfirmation
	for i := range count {
		confirm, err := c.PublishWithDeferredConfirm(exchange, key, false, false, text(fmt.Sprintf("%-*d", bodyBytes, i)))
		must(c.t, err)
		confirms = append(confirms, confirm)
	}
	for _, confirm := range confirms {
		wantEqual(c.t, "the confirm", confirm.Wait(), true)
	}
}

func numberIn(body string) int {
	n, _ := strconv.Atoi(strings.TrimSpace(body))
	return n
}

// The backlog is deep enough to lie in cold files, with only its first page in memory.
func TestPeekingLeavesNoTraceThroughADrainAndAKill(t *testing.T) {
	t.Parallel()
	const count = 3000
	h := startCluster(t, 5)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("deep", table{"x-delivery-limit": 1})
	c.sendNumbered("", "deep", count, 1000)
	must(t, c.take("deep").Nack(false, true))
	must(t, c.conn.Close())
	eventually(t, "the backlog is in cold files", func() bool {
		return !strings.Contains(metricsOf(t, h.named(h.placement(t, "deep").Leader)), "\ndrover_cold_bytes 0\n")
	})
	look := func(when string) {
		var got []peeked
		eventually(t, "it can be looked at "+when, func() bool {
			return apiOf(h.node(1)).try(t, "POST /api/queues/%2F/deep/peek", `{"count": 1000, "truncate": 8}`, &got) == http.StatusOK
		})
		wantEqual(t, "the number of messages "+when, len(got), 1000)
		for i, m := range got {
			if want := (peeked{fmt.Sprintf("%-8d", i), "string", 1000, count - i - 1, i == 0}); m != want {
				t.Fatalf("%s, message %d is %+v", when, i, m)
			}
		}
	}
	look("at first")
	h.drain(t, h.named(h.placement(t, "deep").Leader))
	look("after a drain")
	h.kill(h.named(h.placement(t, "deep").Leader))
	look("after a kill")

	deliveries := dial(t, h.node(0).AMQPURL()).consume("deep")
	for i := range count {
		if d := receive(t, deliveries); numberIn(string(d.Body)) != i || d.Redelivered != (i == 0) {
			t.Fatalf("delivery %d is message %d, flagged: %v", i, numberIn(string(d.Body)), d.Redelivered)
		}
	}
}

// The node that moves them is killed on the way.
func TestMovingDeadLettersBackLosesNoneAndRepeatsAtMostOne(t *testing.T) {
	t.Parallel()
	const count = 400
	h := startCluster(t, 3)
	mover, c := h.node(0), dial(t, h.node(1).AMQPURL())
	c.queue("failed", nil)
	c.queue("work", deadLetterTo("failed", table{}))
	must(t, c.QueueBind("work", "job.#", "amq.topic", false, nil))
	c.sendNumbered("amq.topic", "job.new", count, 10)
	worker := c.another()
	deliveries := worker.consume("work")
	for range count {
		must(t, receive(t, deliveries).Reject(false))
	}
	must(t, worker.Close())
	holds := func(queue string, least int) func() bool {
		return func() bool { q, _ := c.inspect(queue); return q.Messages >= least }
	}
	eventually(t, "all are dead", holds("failed", count))

	deliveries = c.another().consume("work")
	go func() {
		if answer, err := http.Post(string(apiOf(mover))+"/api/queues/%2F/failed/move-back", "", nil); err == nil {
			answer.Body.Close()
		}
	}()
	var got []int
	for len(got) < 20 {
		got = append(got, numberIn(string(receive(t, deliveries).Body)))
	}
	h.kill(mover)
	h.command(t, "move-back", "failed")
	c.send("", "work", "end")
	for d := receive(t, deliveries); string(d.Body) != "end"; d = receive(t, deliveries) {
		wantEqual(t, "the way that it came", d.Exchange+" "+d.RoutingKey, "amq.topic job.new")
		got = append(got, numberIn(string(d.Body)))
	}
	if once := slices.Compact(slices.Clone(got)); len(got) > count+1 || len(once) != count || !slices.IsSorted(once) {
		t.Errorf("%d came back: %v", len(got), got)
	}
	c.expect("failed")
}

func TestTheCommandLineDeclaresPublishesAndLooks(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	says := func(want, line string, rest ...string) {
		t.Helper()
		if got := h.command(t, append(strings.Fields(line), rest...)...); !strings.Contains(got, want) {
			t.Errorf("drover %s printed, without %q:\n%s", line, want, got)
		}
	}
	says("Declared", "exchange declare events --type topic")
	says("Declared", "queue declare orders --arguments", `{"x-max-length": 10}`)
	says("Bound", "binding add events orders --key order.#")
	says("Published", "publish order.new --exchange events --properties", `{"headers": {"by": "ann"}}`, "héllo\x1b[2J")
	says(`"héllo\x1b[2J"`, "peek orders")
	says(`{"headers":{"by":"ann"}}`, "peek orders")
	says(`{"x-max-length":10}`, "queue show orders")
	says("order.#", "queue show orders")
	says("events", "exchange list")
	var cut []peeked
	must(t, json.Unmarshal([]byte(h.command(t, "peek", "orders", "--truncate", "2", "--json")), &cut))
	wantEqual(t, "a body that is cut within a character", cut[0], peeked{"h", "string", 10, 0, false})

	says("Unbound", "binding delete events orders --key order.#")
	for _, refused := range []string{"publish order.new lost --exchange events", "queue delete orders"} {
		_, err := h.Command(t.Context(), h.node(0), strings.Fields(refused)...).Output()
		wantEqual(t, refused, err != nil && strings.Contains(err.Error(), "exit status 3"), true)
	}
	says("Deleted", "queue delete orders --force")
	says("Deleted", "exchange delete events")
}

func TestAPeekGoesOnToTheSuccessorOfADeadLeader(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("q", nil)
	c.send("", "q", "m")
	must(t, c.conn.Close())
	leader, other := h.named(h.placement(t, "q").Leader), h.node(0)
	if other == leader {
		other = h.node(1)
	}
	h.kill(leader)
	var got []peeked
	eventually(t, "a peek is answered", func() bool {
		asked := time.Now()
		answered := apiOf(other).try(t, "POST /api/queues/%2F/q/peek", `{"count": 1}`, &got) == http.StatusOK
		if !answered && time.Since(asked) >= 10*time.Second {
			t.Fatal("it waited for the dead leader, and failed")
		}
		return answered
	})
	wantEqual(t, "the number of messages", len(got), 1)
}

func TestLettersThatAMoveBackLeavesDoNotTimeOut(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("dead", table{"x-consumer-timeout": 1, "x-delivery-limit": 0})
	c.sendNumbered("", "dead", 2000, 10) // None has died anywhere, so all are held until the end.
	apiOf(h.node(0)).do(t, "POST /api/queues/%2F/dead/move-back", `{"pass_others": true}`, nil)
	q, err := c.inspect("dead")
	must(t, err)
	wantEqual(t, "the letters that are left", q.Messages, 2000)
}

func TestADelayedExchangeIsDeletedOnlyByForceAndIsAudited(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.exchange("later", delayedType, table{"x-delayed-type": "fanout"})
	c.sendDelayed("later", "", int32(3_600_000), "waits")
	_, err := h.Command(t.Context(), h.node(0), "exchange", "delete", "later").Output()
	wantEqual(t, "it is refused", err != nil && strings.Contains(err.Error(), "exit status 3"), true)
	h.command(t, "exchange", "delete", "later", "--force")
	wantEqual(t, "it is audited", strings.Contains(h.command(t, "audit"), `delete delayed exchange "later"`), true)
}
