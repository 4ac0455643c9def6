package interop

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// A stage is what a feature has to work with.
type stage struct {
	*herd
	t *testing.T
	// a and b are on two nodes that stay. doomed is on the one that goes.
	a, b, doomed    client
	drained, killed bool // otherwise stopped by SIGTERM
	led             []string
}

// queue declares a queue that the doomed node leads.
func (s *stage) queue(name string, args table) {
	s.t.Helper()
	all := table{"x-queue-leader-locator": "client-local"}
	maps.Copy(all, args)
	s.doomed.queue(name, all)
	s.led = append(s.led, name)
}

// A feature is set going before a node leaves, and returns the check for afterwards.
type feature struct {
	name  string
	begin func(*stage) (check func())
}

// Those with a clock come last, so that it is still running when the node leaves.
var features = []feature{
	{"exchanges", exchanges}, {"length limits", lengthLimits}, {"delivery limit", deliveryLimit},
	{"moves are no attempts", movesAreNoAttempts}, {"at-least-once", atLeastOnce},
	{"single active consumer", singleActiveConsumer}, {"copies", copies}, {"policy", policy},
	{"temporary queues", temporaryQueues}, {"global prefetch", globalPrefetch}, {"topic permissions", topicPermissions},
	{"deaths", deathsAreCounted}, {"yielding", activeConsumerYields}, {"retries", retriesAreCounted}, {"vhost defaults", vhostDefaults},
	{"consumer timeout", consumerTimeout}, {"queue TTL", queueTTL}, {"message TTL", messageTTL},
}

// clockMillis is the length of every TTL and timeout.
const clockMillis = 4000

func TestFeaturesOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"drained", "stopped", "killed"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			h := startCluster(t, 6)
			doomed := h.node(0)
			h.command(t, "moves", "pause") // or the leaders would be spread out again
			var checks []func()
			var led []string
			for _, f := range features {
				s := &stage{herd: h, t: t, drained: how == "drained", killed: how == "killed"}
				s.doomed, s.a, s.b = dial(t, doomed.AMQPURL()), dial(t, h.node(1).AMQPURL()), dial(t, h.node(2).AMQPURL())
				checks, led = append(checks, f.begin(s)), append(led, s.led...)
			}
			for _, name := range led {
				wantEqual(t, "the leader of "+name, h.placement(t, name).Leader, doomed.Name)
			}
			h.gone[doomed.Name] = true
			switch how {
			case "drained":
				h.command(t, "drain", doomed.Name, "--detach")
				h.command(t, "moves", "resume")
				h.drain(t, doomed)
			case "stopped":
				wantEqual(t, "stopped in time", doomed.Terminate(patience), true)
			case "killed":
				doomed.Kill()
			}
			for i, check := range checks {
				t.Log("checking", features[i].name)
				check()
			}
		})
	}
}

func exchanges(s *stage) func() {
	for _, kind := range []string{"direct", "fanout", "topic", "headers"} {
		s.doomed.exchange(kind, kind, table{"alternate-exchange": "leftovers"})
		s.queue(kind, nil)
	}
	s.doomed.exchange("leftovers", "fanout", nil)
	s.doomed.bound("leftovers", "leftovers", "", nil)
	must(s.t, s.a.QueueBind("direct", "eu.order", "direct", false, nil))
	must(s.t, s.a.QueueBind("fanout", "", "fanout", false, nil))
	must(s.t, s.a.QueueBind("topic", "*.order.#", "topic", false, nil))
	must(s.t, s.a.QueueBind("headers", "", "headers", false, table{"x-match": "any", "big": true, "rush": true}))
	must(s.t, s.a.ExchangeBind("topic", "", "fanout", false, nil))
	send := func() {
		s.b.send("direct", "eu.order", "d")
		s.b.send("fanout", "eu.order.new", "f")
		s.b.sendMessage("headers", "", amqp.Publishing{Body: []byte("h"), Headers: table{"rush": true}})
		s.b.send("topic", "eu.refund", "l")
	}
	send()
	return func() {
		send()
		must(s.t, s.a.ExchangeUnbind("topic", "", "fanout", false, nil))
		s.b.send("fanout", "eu.order.new", "unbound")
		s.a.expect("direct", "d", "d")
		s.a.expect("fanout", "f", "f", "unbound")
		s.a.expect("topic", "f", "f")
		s.a.expect("headers", "h", "h")
		s.a.expect("leftovers", "l", "l")
	}
}

func lengthLimits(s *stage) func() {
	s.queue("pushed out", nil)
	s.queue("two, drop-head", deadLetterTo("pushed out", table{"x-max-length": 2}))
	s.queue("two, reject", table{"x-max-length": 2, "x-overflow": "reject-publish"})
	s.queue("4 bytes, drop-head", table{"x-max-length-bytes": 4})
	s.queue("4 bytes, reject", table{"x-max-length-bytes": 4, "x-overflow": "reject-publish"})
	s.queue("turned away", nil)
	s.queue("one, reject-dlx", deadLetterTo("turned away", table{"x-max-length": 1, "x-overflow": "reject-publish-dlx"}))
	s.queue("none", deadLetterTo("one, reject-dlx", table{"x-max-length": 0}))
	s.a.send("", "one, reject-dlx", "1")
	wantEqual(s.t, "confirmed", s.a.offer("", "one, reject-dlx", text("2")), false)
	for _, limit := range []string{"two", "4 bytes"} {
		s.a.send("", limit+", drop-head", "11", "22")
		s.a.send("", limit+", reject", "11", "22")
	}
	return func() {
		for _, limit := range []string{"two", "4 bytes"} {
			s.a.send("", limit+", drop-head", "33")
			s.b.expect(limit+", drop-head", "22", "33")
			wantEqual(s.t, "confirmed", s.a.offer("", limit+", reject", text("33")), false)
			s.b.expect(limit+", reject", "11", "22")
		}
		wantDeath(s.t, s.b.expect("pushed out", "11"), "two, drop-head", "maxlen")
		wantEqual(s.t, "confirmed", s.a.offer("", "one, reject-dlx", text("3")), false)
		s.a.send("", "none", "a dead letter")
		wantDeath(s.t, s.b.expect("turned away", "2", "3", "a dead letter"), "one, reject-dlx", "maxlen")
		s.b.expect("one, reject-dlx", "1")
	}
}

func deliveryLimit(s *stage) func() {
	s.queue("poison", nil)
	s.queue("thrice", deadLetterTo("poison", table{"x-delivery-limit": 2}))
	s.a.send("", "thrice", "m")
	must(s.t, s.a.take("thrice").Nack(false, true))
	second := s.a.take("thrice")
	wantEqual[any](s.t, "x-delivery-count", second.Headers["x-delivery-count"], int64(1))
	return func() {
		must(s.t, s.a.Close()) // which is an attempt too
		third := s.b.take("thrice")
		wantEqual[any](s.t, "x-delivery-count", third.Headers["x-delivery-count"], int64(2))
		must(s.t, third.Reject(true))
		wantDeath(s.t, s.b.expect("poison", "m"), "thrice", "delivery_limit")
		s.b.expect("thrice")
	}
}

// With a limit of 0, one counted attempt would drop the message.
func movesAreNoAttempts(s *stage) func() {
	for _, name := range []string{"held elsewhere", "consumed there", "got there"} {
		s.queue(name, table{"x-delivery-limit": 0})
		s.a.send("", name, "m")
	}
	elsewhere := s.a.consume("held elsewhere")
	held := receive(s.t, elsewhere)
	receive(s.t, s.doomed.consume("consumed there"))
	s.doomed.take("got there")
	closes := s.doomed.conn.NotifyClose(make(chan *amqp.Error, 1))
	return func() {
		if why := receive(s.t, closes); !s.killed {
			wantRefusal(s.t, why, amqp.ConnectionForced, "taken out of service")
		}
		for _, name := range []string{"consumed there", "got there"} {
			d := s.b.expect(name, "m")
			wantEqual(s.t, "redelivered", d.Redelivered, true)
			wantEqual(s.t, "x-delivery-count", d.Headers["x-delivery-count"], nil)
		}
		// A consumer on another node sees no repeat, and can still acknowledge.
		must(s.t, held.Ack(false))
		s.a.send("", "held elsewhere", "next")
		wantEqual(s.t, "the next delivery", string(receive(s.t, elsewhere).Body), "next")
	}
}

func atLeastOnce(s *stage) func() {
	s.queue("careful", table{"x-dead-letter-exchange": "late", "x-dead-letter-strategy": "at-least-once", "x-overflow": "reject-publish"})
	for _, body := range []string{"1", "2"} {
		s.a.send("", "careful", body)
		must(s.t, s.a.take("careful").Reject(false))
	}
	eventually(s.t, "the dead letters are shown as waiting", func() bool {
		var q struct {
			Dead int `json:"messages_dlx"`
		}
		apiOf(s.node(1)).do(s.t, "GET /api/queues/%2F/careful", "", &q)
		return q.Dead == 2
	})
	return func() {
		s.b.exchange("late", "fanout", nil)
		s.b.bound("late", "late", "", nil)
		// A binding may come between two attempts, so any order will do.
		first := s.b.take("late")
		other := map[string]string{"1": "2", "2": "1"}[string(first.Body)]
		wantDeath(s.t, s.b.expect("late", other), "careful", "rejected")
	}
}

func singleActiveConsumer(s *stage) func() {
	s.queue("one at a time", table{"x-single-active-consumer": true})
	first, second := s.a.consume("one at a time"), s.b.consume("one at a time")
	goTo := func(consumer <-chan amqp.Delivery, bodies ...string) {
		s.b.send("", "one at a time", bodies...)
		for _, body := range bodies {
			d := receive(s.t, consumer)
			wantEqual(s.t, "body", string(d.Body), body)
			must(s.t, d.Ack(false))
		}
	}
	goTo(first, "1", "2")
	return func() {
		goTo(first, "3", "4")
		must(s.t, s.a.Cancel("one at a time", false))
		goTo(second, "5", "6")
	}
}

func copies(s *stage) func() {
	sizes := []int{3, 5}
	if s.drained {
		sizes = append(sizes, 1) // One copy can be moved, but does not outlive its node.
	}
	count := func(size int) string {
		name := fmt.Sprint(size, " copies")
		wantEqual(s.t, "the voters of "+name, len(s.placement(s.t, name).Voters), size)
		return name
	}
	for _, size := range sizes {
		s.queue(fmt.Sprint(size, " copies"), table{"x-quorum-initial-group-size": size})
		s.a.send("", count(size), "before")
	}
	return func() {
		for _, size := range sizes {
			s.a.send("", count(size), "after")
			s.b.expect(count(size), "before", "after")
		}
	}
}

func policy(s *stage) func() {
	s.queue("ruled", nil)
	s.queue("overruled", nil)
	s.a.send("", "ruled", "1", "2")
	apiOf(s.node(0)).do(s.t, "PUT /api/policies/%2F/one", `{"pattern": "^ruled$", "apply-to": "quorum_queues",
		"definition": {"max-length": 1, "dead-letter-exchange": "", "dead-letter-routing-key": "overruled"}}`, nil)
	s.b.expect("overruled", "1")
	return func() {
		s.a.send("", "ruled", "3")
		s.b.expect("ruled", "3")
		// The old leader may not have lived to record that it passed on the first.
		d := s.b.take("overruled")
		if string(d.Body) == "1" && !s.drained {
			d = s.b.take("overruled")
		}
		wantEqual(s.t, "body", string(d.Body), "2")
	}
}

func temporaryQueues(s *stage) func() {
	must(s.t, errorOf(s.doomed.QueueDeclare("exclusive there", false, false, true, false, nil)))
	must(s.t, errorOf(s.doomed.QueueDeclare("transient there", false, false, false, false, nil)))
	must(s.t, errorOf(s.a.QueueDeclare("exclusive here", false, false, true, false, nil)))
	wantEqual(s.t, "copies", len(s.placement(s.t, "transient there").Voters), 3)
	s.b.send("", "transient there", "m")
	s.b.send("", "exclusive here", "m")
	return func() {
		s.a.expect("exclusive here", "m")
		if !s.drained {
			s.command(s.t, "moves", "resume")
			s.drain(s.t, s.Nodes()[0]) // The queues that died with it must not hold this up.
		}
		s.b.expect("transient there", "m")
		s.b.awaitGone("exclusive there")
	}
}

// globalPrefetch acknowledges in a transaction, which makes no room until it is committed.
func globalPrefetch(s *stage) func() {
	worker := s.a.another()
	must(s.t, worker.Qos(1, 0, true))
	must(s.t, worker.Tx())
	deliveries := make(chan amqp.Delivery, 4)
	for _, name := range []string{"shared 1", "shared 2"} {
		s.queue(name, nil)
		s.b.send("", name, name+"a", name+"b")
		own := worker.consume(name)
		go func() {
			for d := range own {
				deliveries <- d
			}
		}()
	}
	first := receive(s.t, deliveries)
	must(s.t, first.Ack(false))
	return func() {
		wantEqual(s.t, "deliveries before the commit", len(deliveries), 0)
		seen := map[string]bool{string(first.Body): true}
		for range 3 {
			must(s.t, worker.TxCommit())
			d := receive(s.t, deliveries)
			seen[string(d.Body)] = true
			must(s.t, d.Ack(false))
		}
		wantEqual(s.t, "different messages", len(seen), 4)
	}
}

func topicPermissions(s *stage) func() {
	admin := apiOf(s.node(1))
	admin.do(s.t, "PUT /api/users/ann", `{"password": "correct-horse"}`, nil)
	for _, exchange := range []string{"amq.topic", "amq.direct"} {
		admin.do(s.t, "PUT /api/topic-permissions/%2F/ann", fmt.Sprintf(`{"exchange": %q, "write": "^ann", "read": "^ann"}`, exchange), nil)
	}
	admin.do(s.t, "PUT /api/permissions/%2F/ann", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	s.queue("by any key", nil)
	ann := awaitLogin(s.t, as(s.node(2).AMQPURL(), "ann", "correct-horse", "/"))
	use := func() {
		must(s.t, ann.QueueBind("by any key", "bob", "amq.direct", false, nil))
		ann.send("amq.direct", "bob", "m")
		ch := ann.another()
		err := ch.closed(func() error { return ch.Publish("amq.topic", "bob", false, false, text("m")) })
		wantRefusal(s.t, err, amqp.AccessRefused, "write access to topic 'bob'")
		wantRefusal(s.t, ann.another().QueueBind("by any key", "bob", "amq.topic", false, nil), amqp.AccessRefused, "read access to topic 'bob'")
	}
	use()
	return func() {
		use()
		s.a.expect("by any key", "m", "m")
	}
}

// deathsAreCounted retries as many frameworks do, by publishing a dead letter again with its headers.
func deathsAreCounted(s *stage) func() {
	s.queue("died", nil)
	s.queue("dies at once", deadLetterTo("died", table{"x-max-length": 0}))
	uncounted := table{"queue": "dies at once", "reason": "maxlen"}
	s.a.sendMessage("", "dies at once", amqp.Publishing{Body: []byte("m"), Headers: table{"x-death": []any{uncounted, uncounted}}})
	return func() {
		s.a.sendMessage("", "dies at once", amqp.Publishing{Body: []byte("m"), Headers: s.a.expect("died", "m").Headers})
		deaths := s.a.expect("died", "m").Headers["x-death"].([]any)
		wantEqual(s.t, "entries", len(deaths), 1)
		wantEqual(s.t, "count", deaths[0].(table)["count"], any(int64(4)))
	}
}

func consumerTimeout(s *stage) func() {
	s.queue("impatient", table{"x-consumer-timeout": clockMillis})
	s.a.send("", "impatient", "m")
	closes := s.a.NotifyClose(make(chan *amqp.Error, 1))
	receive(s.t, s.a.consume("impatient"))
	return func() {
		wantRefusal(s.t, receive(s.t, closes), amqp.PreconditionFailed, "timed out")
		wantEqual(s.t, "redelivered", s.b.expect("impatient", "m").Redelivered, true)
	}
}

func queueTTL(s *stage) func() {
	s.queue("used", table{"x-expires": clockMillis})
	s.a.consume("used")
	s.doomed.queue("unused", table{"x-expires": clockMillis, "x-queue-leader-locator": "client-local"})
	return func() {
		eventually(s.t, "the unused queue has expired", func() bool {
			return apiOf(s.node(0)).try(s.t, "GET /api/queues/%2F/unused", "", nil) == http.StatusNotFound
		})
		must(s.t, errorOf(s.b.inspect("used")))
	}
}

func messageTTL(s *stage) func() {
	s.queue("expired", nil)
	s.queue("queue's TTL", deadLetterTo("expired", table{"x-message-ttl": clockMillis}))
	s.queue("own TTL", deadLetterTo("expired", table{}))
	arrivals, sent := make(chan time.Time, 2), time.Now()
	s.a.send("", "queue's TTL", "m")
	s.a.sendMessage("", "own TTL", amqp.Publishing{Expiration: fmt.Sprint(clockMillis)})
	deliveries := s.b.consume("expired")
	go func() {
		from := map[any]bool{}
		for d := range deliveries {
			if queue := d.Headers["x-first-death-queue"]; d.Headers["x-first-death-reason"] == "expired" && !from[queue] {
				from[queue] = true
				arrivals <- time.Now()
			}
		}
	}()
	return func() {
		for range 2 {
			if lived := receive(s.t, arrivals).Sub(sent); lived < (clockMillis-1)*time.Millisecond {
				s.t.Errorf("a message expired after %v", lived)
			}
		}
		s.a.expect("queue's TTL")
		s.a.expect("own TTL")
	}
}
