package interop

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	amqp "github.com/rabbitmq/amqp091-go"

	wire "github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/salvage"
)

func TestRepublishKeepsAPriorityOfZeroAndDelayedMessages(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("ranked", table{"x-queue-type": "quorum"})
	c.exchange("later", delayedType, table{"x-delayed-type": "direct"})
	c.bound("due", "later", "key", nil)
	c.bound("hidden", "later", "blind", nil)

	var file bytes.Buffer
	add := func(queue, body string, p wire.Properties) {
		must(t, json.NewEncoder(&file).Encode(salvage.Message{VHost: "/", Queue: queue, RoutingKey: "key", Header: p.Encode(), Body: []byte(body)}))
	}
	add("amq.delayed.later", "late", wire.Properties{Headers: wire.Table{"x-delay": int32(50), routing.KeptBCC: []any{"blind"}}})
	large := strings.Repeat("0", 300<<10)
	add("ranked", large, wire.Properties{Priority: new(uint8)})
	add("ranked", "none", wire.Properties{})
	add("ranked", "1", wire.Properties{Priority: new(uint8(1))})
	path := filepath.Join(t.TempDir(), "messages.jsonl")
	must(t, os.WriteFile(path, file.Bytes(), 0o600))

	h.command(t, "republish", path, "--amqp-url", h.node(0).AMQPURL())
	for _, want := range []string{"none", "1", large} {
		wantEqual(t, "the next is of its rank", string(c.take("ranked").Body) == want, true)
	}
	for _, queue := range []string{"due", "hidden"} {
		d := c.take(queue)
		wantEqual(t, "the delayed message", string(d.Body), "late")
		wantEqual(t, "its flag", d.Redelivered, true)
	}
}

func TestRepublishSaysWhatToDoAboutAnInternalDelayedExchange(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	must(t, dial(t, h.node(0).AMQPURL()).ExchangeDeclare("later", delayedType, true, false, true, false, table{"x-delayed-type": "fanout"}))
	line := `{"vhost": "/", "queue": "amq.delayed.later", "properties_base64": "AAA="}`
	_, err := salvage.Republish(t.Context(), strings.NewReader(line), 0, salvage.Destination{URL: h.node(0).AMQPURL()})
	if err == nil || !strings.Contains(err.Error(), "internal") || !strings.Contains(err.Error(), "with --queue") {
		t.Errorf("it said %v", err)
	}
}

func TestARestoredMessageKeepsTheKeysThatRouteItsDeadLetter(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("orders", table{"x-dead-letter-exchange": "amq.direct"})
	keys := []string{"created", "copy", "blind"}
	for _, key := range keys {
		c.bound(key, "amq.direct", key, nil)
	}
	header := wire.Properties{Headers: wire.Table{routing.CC: []any{"copy"}, routing.KeptBCC: []any{"blind"}}}
	line, err := json.Marshal(salvage.Message{VHost: "/", Queue: "orders", Exchange: "events", RoutingKey: "created", Header: header.Encode(), Body: []byte("m")})
	must(t, err)
	republish := func(url string) error {
		return errorOf(salvage.Republish(t.Context(), bytes.NewReader(line), 0, salvage.Destination{URL: url}))
	}

	admin := apiOf(h.node(0))
	admin.do(t, "PUT /api/users/ann", `{"password": "correct-horse", "tags": ""}`, nil)
	admin.do(t, "PUT /api/permissions/%2F/ann", `{"configure": ".*", "write": ".*", "read": ".*"}`, nil)
	ann := as(h.node(0).AMQPURL(), "ann", "correct-horse", "/")
	awaitLogin(t, ann)
	if err := republish(ann); err == nil || !strings.Contains(err.Error(), "needs the tag") {
		t.Errorf("an ordinary user was told %v", err)
	}

	must(t, republish(h.node(0).AMQPURL()))
	d, found, err := c.Get("orders", false)
	if must(t, err); !found {
		t.Fatal("nothing was restored")
	}
	wantEqual(t, "origin", [2]string{d.Exchange, d.RoutingKey}, [2]string{"events", "created"})
	wantEqual(t, "its headers, of which CC should be the only one", len(d.Headers), 1)
	must(t, d.Reject(false))
	for _, key := range keys {
		c.expect(key, "m")
	}
}

// The queue refuses the large message, and would have room for the small ones behind it.
func TestRepublishLetsNoMessagePassOneThatIsRefused(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	must(t, errorOf(c.QueueDeclare("q", true, false, false, false, table{"x-max-length-bytes": int64(100), "x-overflow": "reject-publish"})))
	var file bytes.Buffer
	for _, size := range []int{10, 95, 10, 10} {
		must(t, json.NewEncoder(&file).Encode(salvage.Message{VHost: "/", Queue: "q", RoutingKey: "q", Header: []byte{0, 0}, Body: make([]byte, size)}))
	}
	confirmed, err := salvage.Republish(t.Context(), &file, 0, salvage.Destination{URL: h.node(0).AMQPURL()})
	q, failure := c.QueueDeclarePassive("q", true, false, false, false, nil)
	if must(t, failure); err == nil || confirmed != q.Messages {
		t.Fatalf("republish says to skip %d, with %v, and the queue has %d", confirmed, err, q.Messages)
	}
}

func TestRepublishDropsNoRepeatEvictsNothingAndAltersNothing(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	c := dial(t, h.node(0).AMQPURL())
	c.queue("q", table{"x-max-length-bytes": int64(12), "x-message-deduplication": true})
	c.sendMessage("", "q", amqp.Publishing{Body: []byte("live"), Headers: table{"x-deduplication-header": "id"}})
	header := wire.Properties{UserID: "ann", ReplyTo: "amq.rabbitmq.reply-to", Headers: wire.Table{"x-deduplication-header": "id", routing.CC: "no list"}}.Encode()
	file := bytes.NewBufferString("\ufeff")
	for _, body := range []string{"old", "too large", "x"} {
		must(t, json.NewEncoder(file).Encode(salvage.Message{VHost: "/", Queue: "q", RoutingKey: "q", Header: header, Body: []byte(body)}))
	}
	confirmed, err := salvage.Republish(t.Context(), file, 0, salvage.Destination{URL: h.node(0).AMQPURL(), Window: 8})
	if confirmed != 1 || err == nil || !strings.Contains(err.Error(), "max-length") {
		t.Errorf("republish says to skip %d, with %v", confirmed, err)
	}
	old := c.expect("q", "live", "old")
	wantEqual(t, "its properties", [3]any{old.UserId, old.ReplyTo, old.Headers[routing.CC]}, [3]any{"ann", "amq.rabbitmq.reply-to", "no list"})
	wantEqual(t, "its headers", len(old.Headers), 2)
}

func TestRepublishDoesNotStopSilentlyAtAStrayBrace(t *testing.T) {
	t.Parallel()
	if _, err := salvage.Republish(t.Context(), strings.NewReader("{}}\n{}\n"), 1, salvage.Destination{}); err == nil {
		t.Error("it has succeeded, without the second message")
	}
}

func TestARepublishedDelayedMessageIsNoRepeat(t *testing.T) {
	t.Parallel()
	url := startCluster(t, 1).node(0).AMQPURL()
	c := dial(t, url)
	c.queue("q", table{"x-message-deduplication": true})
	c.exchange("later", "x-delayed-message", table{"x-delayed-type": "fanout"})
	must(t, c.QueueBind("q", "", "later", false, nil))
	c.sendMessage("", "q", amqp.Publishing{Body: []byte("live"), Headers: table{"x-deduplication-header": "id"}})
	header := wire.Properties{Headers: wire.Table{"x-deduplication-header": "id", "x-delay": int32(110)}}.Encode()
	var file bytes.Buffer
	must(t, json.NewEncoder(&file).Encode(salvage.Message{VHost: "/", Queue: meta.DelayQueuePrefix + "later", Exchange: "later", Header: header, Body: []byte("salvaged")}))
	must(t, errorOf(salvage.Republish(t.Context(), &file, 0, salvage.Destination{URL: url})))
	for _, id := range []string{"id", "other"} { // A publisher's own repeat is still dropped.
		c.sendMessage("later", "", amqp.Publishing{Body: []byte(id), Headers: table{"x-deduplication-header": id, "x-delay": int32(110)}})
	}
	c.expect("q", "live", "salvaged", "other")
}

func TestASecondRepublishStoresNoUnflaggedCopy(t *testing.T) {
	t.Parallel()
	url := startCluster(t, 1).node(0).AMQPURL()
	c := dial(t, url)
	c.queue("orders", nil)
	c.queue("retry", table{"x-message-ttl": 1, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "orders"})
	const file = `{"vhost": "/", "queue": "orders", "properties_base64": "AAA="} {"vhost": "/", "queue": "retry", "properties_base64": "AAA="}`
	for range 2 {
		must(t, errorOf(salvage.Republish(t.Context(), strings.NewReader(file), 0, salvage.Destination{URL: url})))
	}
	for range 4 {
		wantEqual(t, "the flag of a copy", c.take("orders").Redelivered, true)
	}
	c.send("", "orders", "new")
	wantEqual(t, "the flag of a new message", c.take("orders").Redelivered, false)
}

func TestRepublishBringsLettersToAVHostThatHasNoQuarantineYet(t *testing.T) {
	t.Parallel()
	url := startCluster(t, 1).node(0).AMQPURL()
	line, err := json.Marshal(salvage.Message{VHost: "/", Queue: meta.QuarantineQueue, DiedIn: "jobs", Header: wire.Properties{}.Encode(), Body: []byte("poison")})
	must(t, err)
	_, err = salvage.Republish(t.Context(), bytes.NewReader(line), 0, salvage.Destination{URL: url})
	must(t, err)
	dial(t, url).expect(meta.QuarantineQueue, "poison")
}
