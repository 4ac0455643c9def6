package broker

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

func annotation(name string, v any) []byte {
	return amqp1.AppendSection(nil, amqp1.CodeMessageAnnotations, amqp1.Map{{Key: amqp1.Symbol(name), Value: v}})
}

func property(name string, v any) []byte {
	return amqp1.AppendSection(nil, amqp1.CodeApplicationProperties, amqp1.Map{{Key: name, Value: v}})
}

func properties(fields ...any) []byte { return amqp1.AppendSection(nil, amqp1.CodeProperties, fields) }

// sendSections is send for a message of AMQP 1.0.
func (a *app) sendSections(exchange, key, body string, sections ...[]byte) {
	payload := amqp1.AppendSection(slices.Concat(sections...), amqp1.CodeData, []byte(body))
	m, err := amqp1.ToStored(payload, &amqp1.Address{Exchange: exchange, Key: key})
	if err != nil {
		a.r.t.Fatal(err)
	}
	a.lastTag++
	a.Publish(m, true, a.lastTag)
}

func (a *app) length(name string) int {
	a.r.settle()
	return a.mustDeclare(QueueDeclare{Name: name, Passive: true}).Messages
}

var distinctValues = []any{
	amqp1.Timestamp(5000), amqp1.Timestamp(5010), amqp1.Timestamp(-1), amqp1.Timestamp(1), int64(5000), int64(-1), uint64(math.MaxUint64),
	amqp1.Char('a'), amqp1.Char('b'), "a", amqp1.Decimal("1234"), amqp1.Decimal("1235"), amqp1.Decimal("12345678"), amqp1.UUID{1}, amqp1.UUID{2},
	true, "t\x01", math.NaN(), math.Inf(1), float32(1.5), []byte{0xff}, strings.Repeat("a", 300),
	amqp1.Described{Descriptor: "d", Value: "a"}, amqp1.Described{Descriptor: "e", Value: "a"},
	[]any{"a"}, []any{[]byte("a")}, []any{"a", amqp1.Char('a')}, []any{"a", amqp1.Decimal("1234")}, []any{"a", amqp1.Timestamp(1)}, []any{"a", amqp1.Timestamp(2)},
	[]any{int64(-1)}, []any{uint64(math.MaxUint64)}, []any{},
	amqp1.Array{amqp1.Described{Descriptor: "d", Value: "a"}}, amqp1.Array{amqp1.Described{Descriptor: "d", Value: "b"}},
	amqp1.Map{{Key: 1, Value: "a"}}, amqp1.Map{{Key: 2, Value: "a"}}, make([]any, amqp1.ValuesMax+1), make([]any, amqp1.ValuesMax+2),
}

func TestEachDistinctIDIsStoredOnce(t *testing.T) {
	for name, c := range map[string]struct {
		by       string
		sections func(id any) []byte
	}{
		"annotation": {"header", func(id any) []byte { return annotation(queue.DedupHeader, id) }},
		"property":   {"header", func(id any) []byte { return property(queue.DedupHeader, id) }},
		"both": {"header", func(id any) []byte {
			return append(annotation(queue.DedupHeader, id), property(queue.DedupHeader, "same")...)
		}},
		"message-id": {"message-id", func(id any) []byte { return append(annotation("x-message-id", "same"), properties(id)...) }},
	} {
		a := newRig(t).beginSession(1)
		a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": c.by})
		for i, id := range distinctValues {
			a.sendSections("", "q", "first", c.sections(id))
			a.sendSections("", "q", "repeat", c.sections(id))
			if n := a.length("q"); n != i+1 {
				t.Fatalf("%s: two messages with the ID %.80s were stored %d times", name, fmt.Sprintf("%#v", id), n-i)
			}
		}
	}
}

func TestAFieldNamedLikeTheMessageIDIsNoID(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("q", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	a.sendSections("", "q", "1", property("x-message-id", "same"))
	a.sendSections("", "q", "2", property("x-message-id", "same"))
	r.wantQueue("q", "1", "2")
}

func TestAnIDIsNotTakenForTheTextOfItsEncoding(t *testing.T) {
	a := newRig(t).connect(1)
	a.durable("q", amqp.Table{"x-message-deduplication": true})
	values := []any{true, float32(12.5), 1.5, time.Unix(5, 0), amqp.Decimal{Value: 1}, []any{"a"}, amqp.Table{"a": 1}}
	for _, v := range values {
		for _, id := range []any{v, string(amqp.AppendValue(nil, v)), v} {
			a.sendWith("", "q", "", amqp.Properties{Headers: amqp.Table{queue.DedupHeader: id}})
		}
	}
	if n := a.length("q"); n != 2*len(values) {
		t.Errorf("%d of %d distinct IDs were stored", n, 2*len(values))
	}
}

func TestAnIDIsTheSameOverBothProtocols(t *testing.T) {
	r := newRig(t)
	old, session := r.connect(0), r.beginSession(1)
	old.durable("q", amqp.Table{"x-message-deduplication": true})
	pairs := [][2]any{{"7", uint8(7)}, {"a", amqp1.Symbol("a")}, {time.Unix(5, 0), amqp1.Timestamp(5000)}, {[]any{"a", "b"}, amqp1.Array{"a", "b"}},
		{"urn:uuid:00000000-0000-0000-0000-000000000000", amqp1.UUID{}}}
	for _, pair := range pairs {
		old.sendWith("", "q", "", amqp.Properties{Headers: amqp.Table{queue.DedupHeader: pair[0]}})
		session.sendSections("", "q", "", annotation(queue.DedupHeader, pair[1]))
	}
	x, y := amqp1.Pair{Key: "x", Value: 1}, amqp1.Pair{Key: "y", Value: 2}
	session.sendSections("", "q", "", annotation(queue.DedupHeader, amqp1.Map{x, y}))
	session.sendSections("", "q", "", annotation(queue.DedupHeader, amqp1.Map{y, x}))
	if n := old.length("q"); n != len(pairs)+1 {
		t.Errorf("%d IDs were stored %d times", len(pairs)+1, n)
	}
}

func TestEachDistinctKeyHasItsOwnOrder(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("q", amqp.Table{"x-group-header": "x-key"})
	keys := slices.DeleteFunc(slices.Clone(distinctValues), func(v any) bool { return v == true }) // It has the hash of a text.
	for _, key := range keys {
		a.sendSections("", "q", "first", annotation("x-key", key))
		a.sendSections("", "q", "second", property("x-key", key))
	}
	a.attach("q").SetCredit(1000)
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), slices.Repeat([]string{"first"}, len(keys))...)
}

func TestAHashExchangeSpreadsOriginalValuesFromTheFourthVersionOn(t *testing.T) {
	for _, c := range []struct {
		args     amqp.Table
		sections func(i byte) []byte
	}{
		{amqp.Table{"hash-header": "k"}, func(i byte) []byte { return property("k", amqp1.Char(i)) }},
		{amqp.Table{"hash-property": "message_id"}, func(i byte) []byte { return properties([]byte{i}) }},
		{amqp.Table{"hash-property": "correlation_id"}, func(i byte) []byte { return properties(nil, nil, nil, nil, nil, []byte{i}) }},
		{amqp.Table{"hash-property": "timestamp"}, func(i byte) []byte { return properties(append(make([]any, 9), amqp1.Timestamp(i))...) }},
	} {
		r := newRig(t)
		a := r.beginSession(1)
		a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: routing.ConsistentHash, Args: c.args}))
		for _, name := range []string{"p", "q"} {
			a.durable(name, nil)
			a.ok(a.bind(Binding{Source: "x", Destination: name, Key: "1"}))
		}
		for i := range byte(40) {
			a.sendSections("x", "", "", c.sections(i))
		}
		if n := a.length("q"); n == 0 || n == 40 {
			t.Errorf("%v: one of two queues got %d of 40", c.args, n)
		}
	}
}

func TestAMessageOfAMQP10WithoutAPriorityRanksAsFour(t *testing.T) {
	r := newRig(t)
	a := r.beginSession(1)
	a.durable("q", amqp.Table{"x-max-priority": 9})
	a.sendSections("", "q", "3", amqp1.AppendSection(nil, amqp1.CodeHeader, []any{true, uint8(3)}))
	a.sendSections("", "q", "4", amqp1.AppendSection(nil, amqp1.CodeHeader, []any{true}))
	a.sendSections("", "q", "no header")
	a.sendSections("", "q", "5", amqp1.AppendSection(nil, amqp1.CodeHeader, []any{true, uint8(5)}))
	r.settle()
	r.wantQueue("q", "5", "4", "no header", "3")
}
