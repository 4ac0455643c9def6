package interop

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/cluster"
)

var (
	otherAMQP = flag.String("other-amqp", "", "run TestDemandingApplications against the fresh broker at this `URL`, with an administrator's login")
	otherHTTP = flag.String("other-http", "", "the `URL` of that broker's management API")
	// Full size brings the applications nearest to the limits. It is off because it is slower; neither that nor the gain was measured. Turn
	// it on after changing a limit. See journal/ordinary-applications.md.
	fullSize = flag.Bool("full-size", false, "run TestDemandingApplications at full size, and not at a tenth where that is quicker")
)

// tenant is a vhost of its own for one application, on Drover or on RabbitMQ.
type tenant struct {
	client
	api
	vhost, url string
}

// TestDemandingApplications has, for the limits in docs/internals/bounds.md, the most demanding ordinary
// application that comes near each. It uses nothing that RabbitMQ lacks, so that it can run against both.
func TestDemandingApplications(t *testing.T) {
	t.Parallel()
	amqpURL, admin := *otherAMQP, api(*otherHTTP)
	if amqpURL == "" {
		h := startCluster(t, 3)
		amqpURL, admin = h.node(1).AMQPURL(), apiOf(h.node(0))
		defer func() { wantEqual(t, "the number of refusals", countRefusals(t, h, ""), 0) }()
	}
	runDemandingApplications(t, amqpURL, admin)
}

func runDemandingApplications(t *testing.T, amqpURL string, admin api) {
	login, err := url.Parse(amqpURL)
	must(t, err)
	for _, app := range demandingApplications {
		t.Run(app.name, func(t *testing.T) {
			v := tenant{api: admin, vhost: app.name, url: strings.TrimSuffix(amqpURL, login.RequestURI()) + "/" + app.name}
			admin.do(t, "PUT /api/vhosts/"+v.vhost, "", nil)
			admin.do(t, "PUT /api/permissions/"+v.vhost+"/"+login.User.Username(), `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
			v.client = v.connect(t, v.url)
			app.run(t, v)
		})
	}
}

// connect waits until the node has heard of a new permission.
func (v tenant) connect(t *testing.T, address string) client {
	eventually(t, "the login works", func() bool {
		conn, err := amqp.Dial(address)
		return err == nil && conn.Close() == nil
	})
	return dial(t, address)
}

func (v tenant) put(t *testing.T, path string, doc any) {
	t.Helper()
	body, err := json.Marshal(doc)
	must(t, err)
	v.do(t, "PUT /api/"+path, string(body), nil)
}

// user returns the address of a new user with one pattern for all three kinds of access.
func (v tenant) user(t *testing.T, pattern string) string {
	v.put(t, "users/"+v.vhost, table{"password": "pw", "tags": ""})
	v.put(t, "permissions/"+v.vhost+"/"+v.vhost, table{"configure": pattern, "write": pattern, "read": pattern})
	return as(v.url, v.vhost, "pw", "/"+v.vhost)
}

// each calls f for each number below count, on several channels at once.
func (v tenant) each(t *testing.T, count int, f func(c *amqp.Channel, i int) error) {
	t.Helper()
	const channels = 32
	var group errgroup.Group
	for first := range channels {
		c := v.another()
		group.Go(func() (err error) {
			defer c.Close()
			for i := first; i < count && err == nil; i += channels {
				err = f(c.Channel, i)
			}
			return err
		})
	}
	must(t, group.Wait())
}

// declare makes a classic queue, since RabbitMQ takes minutes over thousands of quorum queues.
func declare(c *amqp.Channel, name string, args table) error {
	return errorOf(c.QueueDeclare(name, true, false, false, false, args))
}

func (v tenant) awaitDepth(t *testing.T, queue string, want int) {
	t.Helper()
	eventually(t, fmt.Sprint(queue, " has ", want, " messages"), func() bool {
		q, err := v.inspect(queue)
		must(t, err)
		return q.Messages == want
	})
}

func sized(full int) int {
	if *fullSize {
		return full
	}
	return full / 10
}

func numbered(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

var demandingApplications = []struct {
	name string
	run  func(*testing.T, tenant)
}{
	{"a-policy-for-each-team", func(t *testing.T, v tenant) {
		teams, queues := sized(1000), sized(10_000)
		for i := range teams {
			v.put(t, fmt.Sprint("policies/", v.vhost, "/team", i), table{"pattern": fmt.Sprintf(`^team%03d\..*\.(retry|dlq)$`, i), "definition": table{"max-length": 1}})
		}
		name := func(i int) string { return fmt.Sprintf("team%03d.service%d.retry", i%teams, i) }
		v.each(t, queues, func(c *amqp.Channel, i int) error { return declare(c, name(i), nil) })
		must(t, errorOf(v.QueueDeclare("", false, true, true, false, nil))) // for replies
		v.send("", name(queues-1), "dropped", "kept")
		v.expect(name(queues-1), "kept")
	}},
	{"a-policy-for-each-queue", func(t *testing.T, v tenant) {
		names := numbered("billing.invoices.customer-events.%d", 300) // RabbitMQ slows down too much for more. See TestPoliciesAtScale.
		v.each(t, len(names), func(c *amqp.Channel, i int) error { return declare(c, names[i], nil) })
		for _, name := range names {
			v.put(t, "policies/"+v.vhost+"/"+name, table{"pattern": "^" + name + "$", "definition": table{"max-length": 1}})
		}
		v.send("", names[257], "dropped", "kept")
		v.expect(names[257], "kept")
	}},
	{"a-policy-with-lookahead-and-every-key", func(t *testing.T, v tenant) {
		definition := table{
			"max-length": 1, "max-length-bytes": 1 << 30, "message-ttl": 3_600_000, "expires": 3_600_000, "overflow": "drop-head",
			"dead-letter-exchange": strings.Repeat("x", 255), "dead-letter-routing-key": strings.Repeat("k", 255),
			"alternate-exchange": strings.Repeat("a", 255), "queue-leader-locator": "balanced", "queue-version": 2, "consumer-timeout": 3_600_000,
		}
		if broker := v.conn.Properties; broker["product"] == "RabbitMQ" && strings.HasPrefix(fmt.Sprint(broker["version"]), "3.10.") {
			// Debian 12's RabbitMQ refuses the first, and applies no policy with the second to a classic queue.
			delete(definition, "consumer-timeout")
			delete(definition, "queue-leader-locator")
		}
		v.put(t, "policies/"+v.vhost+"/p", table{"pattern": `^(?!amq\.).*(?<!\.dlq)$`, "definition": definition})
		for queue, want := range map[string][]string{"work": {"2"}, "work.dlq": {"1", "2"}} {
			must(t, declare(v.Channel, queue, nil))
			v.send("", queue, "1", "2")
			v.expect(queue, want...)
		}
	}},
	{"a-permission-that-lists-its-names", func(t *testing.T, v tenant) {
		var names []string
		for i := range 500 {
			names = append(names, fmt.Sprintf("%08x.billing-service.events", uint32(i*2654435761)))
		}
		c := v.connect(t, v.user(t, "^("+strings.ReplaceAll(strings.Join(names, "|"), ".", `\.`)+")$"))
		must(t, declare(c.Channel, names[499], nil))
		wantRefusal(t, declare(c.Channel, "other", nil), amqp.AccessRefused, "")
	}},
	{"a-permission-with-lookahead", func(t *testing.T, v tenant) {
		c := v.connect(t, v.user(t, `^(?!secret\.).*`))
		must(t, declare(c.Channel, "public.news", nil))
		wantRefusal(t, declare(c.Channel, "secret.news", nil), amqp.AccessRefused, "")
	}},
	{"a-topic-permission-for-each-exchange", func(t *testing.T, v tenant) {
		address, exchanges := v.user(t, ".*"), numbered("customer%d", 300)
		for _, name := range exchanges {
			v.exchange(name, "topic", nil)
			v.put(t, "topic-permissions/"+v.vhost+"/"+v.vhost, table{"exchange": name, "write": `^orders\.`, "read": ".*"})
		}
		c := v.connect(t, address)
		c.send(exchanges[298], "orders.new", "m")
		wantRefusal(t, c.closed(func() error { return c.Publish(exchanges[298], "other", false, false, text("m")) }), amqp.AccessRefused, "")
	}},
	{"a-delayed-broadcast-that-expires", func(t *testing.T, v tenant) {
		const subscribers = 600
		expiring := func(exchange string) table { return table{"x-message-ttl": 100, "x-dead-letter-exchange": exchange} }
		v.exchange("all", "fanout", nil)
		v.exchange("dead", "fanout", nil)
		v.bound("audit", "dead", "", nil)
		v.bound("retry", "dead", "", nil)
		v.each(t, subscribers, func(c *amqp.Channel, i int) error {
			name := fmt.Sprint("subscriber", i)
			if err := declare(c, name, expiring("dead")); err != nil {
				return err
			}
			return c.QueueBind(name, "", "all", false, nil)
		})
		must(t, declare(v.Channel, "delay", expiring("all")))
		v.send("", "delay", "m")
		v.awaitDepth(t, "audit", subscribers)
		v.awaitDepth(t, "retry", subscribers)
	}},
	{"a-dead-letter-with-many-headers", func(t *testing.T, v tenant) {
		headers := table{"stack-trace": strings.Repeat("at com.example.Handler\n", 3000)}
		for _, name := range numbered("baggage-%d", 2000) {
			headers[name] = "value"
		}
		v.queue("failed", nil)
		v.queue("work", deadLetterTo("failed", table{}))
		v.sendMessage("", "work", amqp.Publishing{Headers: headers})
		must(t, v.take("work").Reject(false))
		wantDeath(t, v.take("failed"), "work", "rejected")
	}},
	{"a-document-in-the-headers", func(t *testing.T, v tenant) {
		send := func(levels int) {
			document := table{"leaf": true}
			for range levels / 2 {
				document = table{"children": []any{document}}
			}
			v.sendMessage("", "q", amqp.Publishing{Headers: document, Body: []byte("m")})
		}
		v.queue("q", nil)
		send(30)
		v.expect("q", "m")
		send(100) // This client can write such a document, but reads no more than 32 levels.
		eventually(t, "the queue has it", func() bool { q, _ := v.inspect("q"); return q.Messages == 1 })
	}},
	{"a-notice-to-a-list-of-users", func(t *testing.T, v tenant) {
		var users []any
		for _, name := range numbered("user%d", 1000) {
			users = append(users, name)
		}
		v.bound("user999", "amq.direct", "user999", nil)
		for _, exchange := range []string{"amq.direct", ""} {
			v.sendMessage(exchange, "nobody", amqp.Publishing{Headers: table{"BCC": users}, Body: []byte("m")})
			v.expect("user999", "m")
		}
	}},
	{"a-notice-to-a-long-list", func(t *testing.T, v tenant) {
		var users []any
		for _, name := range numbered("user%d", 8000) {
			users = append(users, name)
		}
		v.bound("user7999", "amq.direct", "user7999", nil)
		v.sendMessage("amq.direct", "nobody", amqp.Publishing{Headers: table{"BCC": users}, Body: []byte("m")})
		v.expect("user7999", "m")
	}},
	{"a-schema-in-the-arguments", func(t *testing.T, v tenant) {
		schema := table{"schema": strings.Repeat(`{"name": "field", "type": "string"},`, 3000)}
		v.queue("q", schema)
		v.exchange("x", "headers", schema)
		regions := table{"x-match": "any"}
		for _, name := range numbered("deliver-to-postcode-%d", 1000) {
			regions[name] = true
		}
		must(t, v.QueueBind("q", "", "x", false, regions))
		v.sendMessage("x", "", amqp.Publishing{Headers: table{"deliver-to-postcode-999": true}, Body: []byte("m")})
		v.expect("q", "m")
	}},
	{"a-binding-for-each-device", func(t *testing.T, v tenant) {
		devices := sized(100_000)
		v.queue("gateway", nil)
		v.each(t, devices, func(c *amqp.Channel, i int) error {
			return c.QueueBind("gateway", fmt.Sprint("device", i), "amq.direct", false, nil)
		})
		v.send("amq.direct", fmt.Sprint("device", devices-1), "m")
		v.expect("gateway", "m")
		v.bound("other", "amq.direct", "device1", nil)
		must(t, errorOf(v.QueueDelete("gateway", false, false, false)))
		v.send("amq.direct", "device1", "m")
		v.expect("other", "m")
	}},
	{"a-filter-for-each-subscriber", func(t *testing.T, v tenant) {
		filters := sized(20_000)
		v.queue("q", nil)
		v.each(t, filters, func(c *amqp.Channel, i int) error {
			return c.QueueBind("q", "", "amq.headers", false, table{"kind": "quote", "symbol": fmt.Sprint(i)})
		})
		v.sendMessage("amq.headers", "", amqp.Publishing{Headers: table{"kind": "quote", "symbol": "7"}, Body: []byte("m")})
		v.expect("q", "m")
	}},
	{"a-topology-declared-without-waiting", func(t *testing.T, v tenant) {
		for range sized(70_000) {
			must(t, v.ExchangeDeclare("x", "topic", true, false, false, true, nil))
		}
		v.bound("q", "x", "#", nil)
	}},
	{"a-channel-for-each-thread", func(t *testing.T, v tenant) {
		v.queue("q", nil)
		for range 2000 {
			must(t, v.another().Publish("", "q", false, false, text("m")))
		}
		v.awaitDepth(t, "q", 2000)
	}},
	{"a-fleet-of-workers", func(t *testing.T, v tenant) {
		must(t, declare(v.Channel, "jobs", nil))
		workers := sized(8000)
		for range workers / 8 {
			c := dial(t, v.url)
			for range 8 {
				must(t, errorOf(c.Consume("jobs", "", true, false, false, false, nil)))
			}
		}
		q, err := v.inspect("jobs")
		must(t, err)
		wantEqual(t, "the number of consumers", q.Consumers, workers)
	}},
	{"a-described-vhost", func(t *testing.T, v tenant) {
		v.put(t, "vhosts/"+v.vhost, table{"description": strings.Repeat("It belongs to the billing team. ", 1000), "tags": strings.Join(numbered("tag%d", 20), ",")})
	}},
}

// countRefusals adds up drover_refusals_total over all nodes, for one limit or for all.
func countRefusals(t *testing.T, h *herd, limit string) (total int) {
	for _, n := range h.Nodes() {
		for line := range strings.Lines(metricsOf(t, n)) {
			if fields := strings.Fields(line); strings.HasPrefix(line, `drover_refusals_total{limit="`+limit) {
				var count int
				must(t, errorOf(fmt.Sscan(fields[1], &count)))
				total += count
			}
		}
	}
	return total
}

func TestRefusalsAreNamedCountedAndWarnedOf(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	admin, c := apiOf(h.node(0)), dial(t, h.node(1).AMQPURL())
	h.command(t, "limit", "set", "max-queues", "0", "--vhost", "/")
	deep := table{}
	for range 140 {
		deep = table{"t": deep}
	}
	for range 3 {
		// A reply's text is cut at 255 bytes, and must name the limit all the same.
		wantRefusal(t, declare(c.another().Channel, strings.Repeat("q", 255), nil), amqp.PreconditionFailed, "(limit: max-queues)")
	}
	wantRefusal(t, declare(c.another().Channel, "q", table{"pad": make([]any, 70_000)}), amqp.PreconditionFailed, "(limit: argument-bytes)")
	wantRefusal(t, c.closed(func() error { return c.Publish("", "q", false, false, amqp.Publishing{Headers: deep}) }), amqp.FrameError, "(limit: table-depth)")
	admin.try(t, "PUT /api/policies/%2F/p", `{"pattern": "(a?){1000}", "definition": {"max-length": 1}}`, nil)
	admin.try(t, "PUT /api/queues/%2F/q", `{"durable": true}`, nil)
	for limit, want := range map[string]int{"max-queues": 4, "argument-bytes": 1, "table-depth": 1, "pattern-size": 1} {
		eventually(t, "the refusals of "+limit+" are counted", func() bool { return countRefusals(t, h, limit) == want })
	}
	eventually(t, "the status warns", func() bool {
		var status struct {
			Health   string
			Warnings []struct{ Code, Message string }
		}
		admin.do(t, "GET /v1/status", "", &status)
		return status.Health == "degraded" && slices.ContainsFunc(status.Warnings, func(w struct{ Code, Message string }) bool {
			return w.Code == "clients_refused" && strings.Contains(w.Message, "max-queues")
		})
	})
}

func TestQuarantineIsMovedBackByOneCommand(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	c := dial(t, h.node(1).AMQPURL())
	wantEqual(t, "the output", h.command(t, "quarantine", "move-back"), "Moved 0 messages back.\n")
	full := table{"pad": strings.Repeat("x", 131_030)} // It leaves no room for x-death.
	for _, queue := range []string{"gone", "work"} {
		c.queue(queue, deadLetterTo("failed", table{}))
		for _, body := range []string{"1", "2"} {
			c.sendMessage("", queue, amqp.Publishing{Headers: full, Body: []byte(body)})
			must(t, c.take(queue).Reject(false))
		}
	}
	eventually(t, "all are in quarantine", func() bool { q, _ := c.inspect("amq.quarantine"); return q.Messages == 4 })
	warns := func() bool { return strings.Contains(h.command(t, "status", "--json"), `"quarantine"`) }
	eventually(t, "the status warns", warns)
	must(t, errorOf(c.QueueDelete("gone", false, false, false)))
	wantEqual(t, "the output", h.command(t, "quarantine", "move-back"),
		"Moved 2 messages back.\nLeft 2 messages in quarantine: queue 'gone' no longer exists.\n")
	wantEqual(t, "the routing key", c.expect("work", "1", "2").RoutingKey, "work")
	c.expect("amq.quarantine", "1", "2")
	eventually(t, "the warning ends", func() bool { return !warns() })
}

func metricsOf(t *testing.T, n *cluster.Node) string {
	answer, err := http.Get("http://" + n.HTTPAddress() + "/metrics")
	must(t, err)
	defer answer.Body.Close()
	page, err := io.ReadAll(answer.Body)
	must(t, err)
	return string(page)
}
