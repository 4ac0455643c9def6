package interop

import (
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/google/go-cmp/cmp"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/test/lab/cluster"
)

// dropEverywhere loses messages in the ways that RabbitMQ counts too. No two counts are equal.
func dropEverywhere(c client) {
	t, many := c.t, func(n int) []string { return strings.Split(strings.Repeat("m", n), "") }
	c.exchange("orders", "direct", nil)
	c.bound("kept", "orders", "right", nil)
	c.send("orders", "right", many(2)...)
	c.send("orders", "wrong", many(11)...)
	for range 3 {
		confirm, err := c.PublishWithDeferredConfirm("orders", "wrong", true, false, text("m"))
		must(t, err)
		receive(t, confirm.Done())
	}
	c.queue("brief", table{"x-message-ttl": 1})
	c.send("", "brief", many(5)...)
	c.queue("short", table{"x-max-length": 2})
	c.send("", "short", many(9)...)
	c.queue("dead", nil)
	c.queue("picky", nil)
	c.queue("careful", deadLetterTo("dead", table{}))
	for queue, rejects := range map[string]int{"picky": 4, "careful": 6} {
		c.send("", queue, many(rejects)...)
		for range rejects {
			must(t, c.take(queue).Reject(false))
		}
	}
}

// awaitEqual is eventually for two maps, and shows how they differ.
func awaitEqual[V any](t *testing.T, what string, got func() map[string]V, want map[string]V) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if diff := cmp.Diff(want, got()); diff == "" {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s: -want +got\n%s", what, diff)
		}
	}
}

func dropsAt(t *testing.T, a api) (doc admin.Drops, rows map[string]string) {
	a.do(t, "GET /v1/drops", "", &doc)
	rows = map[string]string{}
	for _, d := range doc.Drops {
		row := fmt.Sprint(d.Dropped, d.DeadLettered, d.Refused)
		if d.Client != nil {
			row += " by " + d.Client.User
		}
		rows[d.Kind+" "+d.Name+" "+d.Reason] = row
	}
	return doc, rows
}

func TestEveryWayOutIsCountedByReason(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4)
	a := apiOf(h.node(0))
	a.do(t, "PUT /api/users/shop", `{"password": "secret", "tags": ""}`, nil)
	a.do(t, "PUT /api/permissions/%2F/shop", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	c := dial(t, as(h.node(1).AMQPURL(), "shop", "secret", "/"))
	dropEverywhere(c)

	c.queue("astray", deadLetterTo("nowhere", table{"x-max-length": 1}))
	c.send("", "astray", "a", "b", "c")
	c.queue("full", table{"x-max-length": 0, "x-overflow": "reject-publish"})
	c.offer("", "full", text("a"))
	must(t, c.another().Publish("", "full", false, false, text("unconfirmed")))
	c.queue("worn", deadLetterTo("dead", table{"x-delivery-limit": 0}))
	c.send("", "worn", "a")
	must(t, c.take("worn").Reject(true))
	c.queue("once", table{"x-message-deduplication": true})
	for range 2 {
		c.sendMessage("", "once", amqp.Publishing{Headers: table{"x-deduplication-header": "7"}})
	}
	c.queue("purged", nil)
	c.send("", "purged", "a", "b", "c")
	must(t, errorOf(c.QueuePurge("purged", false)))
	c.queue("deleted", nil)
	c.send("", "deleted", "a", "b")
	must(t, errorOf(c.QueueDelete("deleted", false, false, false)))
	c.queue("unused", table{"x-expires": 2000})
	c.send("", "unused", "a")
	must(t, c.another().Publish("typo", "k", false, false, text("a")))
	tx := c.another()
	c.send("", "picky", "job")
	must(t, tx.Tx())
	must(t, tx.take("picky").Ack(false))
	must(t, tx.Publish("amq.direct", "result", false, false, text("a")))
	must(t, tx.TxCommit())

	want := map[string]string{
		"exchange orders unroutable": "11 0 3 by shop", "exchange amq.direct unroutable": "1 0 0 by shop", "exchange typo channel_error": "0 0 1 by shop",
		"exchange  not_saved": "1 0 1 by shop", "queue full queue_full": "0 0 2",
		"queue brief expired": "5 0 0", "queue short maxlen": "7 0 0", "queue picky rejected": "4 0 0 by shop", "queue careful rejected": "0 6 0 by shop",
		"queue astray maxlen": "0 2 0", "queue astray no_dead_letter_route": "2 0 0", "queue worn delivery_limit": "0 1 0", "queue once duplicate": "1 0 0",
		"queue purged purged": "3 0 0 by shop", "queue deleted queue_deleted": "2 0 0 by shop", "queue unused queue_ended": "1 0 0",
	}
	rows := func() map[string]string { _, rows := dropsAt(t, a); return rows }
	awaitEqual(t, "the drops", rows, want)
	wantLine(t, h.command(t, "drops", "ORD"), `exchange orders +unroutable +11 +- +3 .* "wrong" +shop at 127.0.0.1:`)
	wantLine(t, h.command(t, "explain", "short"), `queue short +maxlen +7 `)
	wantEqual(t, "the metrics", sumOfMetric(t, h, `drover_messages_dropped_total{reason="maxlen"}`), 7)

	wantLine(t, h.command(t, "drain", "n2"), `Record 1: drain of n2.*done.\n +Moved: +\d+ of \d+ copies(?s:.*)Confirm p99 before: +\d(?s:.*)Drained n2`)
	h.gone["n2"] = true
	awaitEqual(t, "the drops after a drain", rows, want)
	before, _ := dropsAt(t, a)
	gateway := h.named("n2")
	gateway.Kill()
	eventually(t, "the answer names the dead node", func() bool { doc, _ := dropsAt(t, a); return fmt.Sprint(doc.LeftOut) == "[n2]" })
	wantLine(t, h.command(t, "drops"), "INCOMPLETE: .* n2")
	must(t, gateway.Start())
	eventually(t, "the answer admits the restart", func() bool {
		doc, _ := dropsAt(t, a)
		return len(doc.LeftOut) == 0 && doc.CompleteSince.After(before.Drops[0].Last)
	})
	wantLine(t, h.command(t, "drains"), `drain +n2 +done`)
}

func wantLine(t *testing.T, output, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(output) {
		t.Errorf("nothing matches %q in:\n%s", pattern, output)
	}
}

func sumOfMetric(t *testing.T, h *herd, series string) (sum int) {
	for _, n := range h.Nodes() {
		_, page := fetchText(t, n.API().URL+"/metrics")
		sum += seriesOf(page)[series]
	}
	return sum
}

func seriesOf(page string) map[string]int {
	values := map[string]int{}
	for line := range strings.Lines(page) {
		var name string
		var value float64
		if n, _ := fmt.Sscan(line, &name, &value); n == 2 {
			values[name] = int(value)
		}
	}
	return values
}

func TestTheLoudestClientsAreFoundAndATeamSeesOnlyItself(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	a := apiOf(h.node(0))
	urls := map[string]string{}
	for i, user := range []string{"quiet", "flood", "churn"} {
		a.do(t, "PUT /api/users/"+user, `{"password": "secret", "tags": "management"}`, nil)
		a.do(t, "PUT /api/permissions/%2F/"+user, `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
		urls[user] = as(h.node(i).AMQPURL(), user, "secret", "/")
	}
	dial(t, urls["quiet"]).send("amq.topic", "k", "a")
	flood := dial(t, urls["flood"]).another()
	for range 2000 {
		must(t, flood.Publish("amq.fanout", "secret.key", false, false, amqp.Publishing{Body: make([]byte, 1000)}))
	}
	for range 10 {
		c := dial(t, urls["churn"])
		c.queue("again", nil)
		must(t, c.conn.Close())
	}
	first := func(a api, query string) string {
		var doc admin.Top
		if a.do(t, "GET /v1/top?"+query, "", &doc); len(doc.Rows) == 0 {
			return "none"
		}
		r := doc.Rows[0]
		return fmt.Sprint(r.Client.User, " ", r.Channel, r.Totals["publish"], r.Totals["publish_bytes"]/1e6, r.Totals["queue_declared"], r.Totals["connection_created"])
	}
	want := map[string]string{
		"of=connections": "flood 0 2000 2 0 1", "of=channels": "flood 2 2000 2 0 0", "of=exchanges": "flood 0 2000 2 0 0",
		"of=users&by=declares": "churn 0 0 0 10 10", "of=connections&user=quiet": "quiet 0 1 0 0 1", "of=users&by=rejects": "none",
	}
	got := maps.Clone(want)
	for query := range want {
		got[query] = first(a, query)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	wantLine(t, h.command(t, "top"), `(?s)USER .*\nflood .*CONNECTION .*EXCHANGE .*\namq.fanout `)

	team := api(as(string(a), "quiet", "secret", ""))
	wantEqual(t, "the busiest for a team", first(team, "of=connections"), "quiet 0 1 0 0 1")
	for _, path := range []string{"/v1/drops", "/v1/top?of=exchanges", "/v1/top?of=users", "/v1/top?of=channels"} {
		if _, page := fetchText(t, string(team)+path); strings.Contains(page, "flood") || strings.Contains(page, "secret.key") || !strings.Contains(page, "quiet") {
			t.Errorf("%s shows a team: %s", path, page)
		}
	}
	for _, query := range []string{"of=queues", "by=noise", "limit=0", "limit=1001", "of=exchanges&user=flood"} {
		wantEqual(t, query, a.try(t, "GET /v1/top?"+query, "", nil), 400)
	}
}

func TestMQTTClientsAreCountedToo(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, MQTT: true})
	await := func(token paho.Token) {
		receive(t, token.Done())
		must(t, token.Error())
	}
	connect := func(id string) paho.Client {
		c := paho.NewClient(paho.NewClientOptions().AddBroker(h.node(1).MQTTURL()).SetClientID(id).SetCleanSession(false))
		await(c.Connect())
		t.Cleanup(func() { c.Disconnect(100) })
		return c
	}
	truck, sensor := connect("truck"), connect("sensor")
	await(truck.Subscribe("jobs", 1, nil))
	truck.Disconnect(1000)
	await(sensor.Publish("jobs", 0, false, "once"))
	for range 30 {
		await(sensor.Publish("no/body", 1, false, "m"))
	}
	await(sensor.Publish("state", 1, true, "kept for later"))
	wantLine(t, h.command(t, "top", "connections", "--by", "publishes"), `sensor \(MQTT 3-1-1\)`)

	var queues []struct{ Name string }
	apiOf(h.node(0)).do(t, "GET /api/queues?name=truck", "", &queues)
	must(t, dial(t, h.node(0).AMQPURL()).take(queues[0].Name).Reject(true)) // It is now flagged as a repeat.
	connect("truck")
	awaitEqual(t, "the drops", func() map[string]string { _, rows := dropsAt(t, apiOf(h.node(0))); return rows },
		map[string]string{"exchange amq.topic unroutable": "30 0 0 by lab", "queue " + queues[0].Name + " qos0_repeat": "1 0 0 by lab"})
	wantLine(t, h.command(t, "drops"), `"no.body" +lab at .* \(sensor\)`)
}

func TestOversizedPublishesAndWaitingLettersAreShownUntilTheirVHostIsDeleted(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Config{Nodes: 3, Args: []string{"--max-message-size", "1MiB"}})
	a := apiOf(h.node(0))
	rows := func() map[string]string { _, rows := dropsAt(t, a); return rows }
	dial(t, h.node(1).AMQPURL()).send("amq.fanout", "k", "m")
	a.do(t, "PUT /api/vhosts/b", `{}`, nil)
	a.do(t, "PUT /api/users/old", `{"password": "secret", "tags": ""}`, nil)
	a.do(t, "PUT /api/permissions/b/old", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	c := dial(t, as(h.node(1).AMQPURL(), "old", "secret", "/b"))
	c.queue("failed", table{"x-max-length": 1, "x-overflow": "reject-publish"})
	c.queue("orders", deadLetterTo("failed", table{"x-message-ttl": 1, "x-overflow": "reject-publish", "x-dead-letter-strategy": "at-least-once"}))
	c.send("", "orders", "a", "b", "c", "d")
	must(t, c.another().Publish("amq.direct", "big", false, false, amqp.Publishing{Body: make([]byte, 2<<20)}))

	const other = "exchange amq.fanout unroutable"
	awaitEqual(t, "the drops", rows, map[string]string{"queue orders expired": "0 4 0", "exchange amq.direct too_large": "0 0 1 by old", other: "1 0 0 by lab"})
	eventually(t, "the letters are shown as waiting", func() bool { return strings.Contains(h.command(t, "drops"), "WAITING: 3 dead letters in queue orders") })
	wantLine(t, h.command(t, "explain", "orders", "--vhost", "b"), `Dead letters: +3 wait.*\nNext: +pass on`)
	wantLine(t, h.command(t, "status"), "yet to be passed on: 3")

	a.do(t, "DELETE /api/vhosts/b", "", nil)
	a.do(t, "PUT /api/vhosts/b", `{}`, nil)
	awaitEqual(t, "the drops of the new vhost", rows, map[string]string{other: "1 0 0 by lab"})
	if _, page := fetchText(t, string(a)+"/api/vhosts/b"); !strings.Contains(page, `"confirm":0`) {
		t.Errorf("the new vhost is %s", page)
	}
}
