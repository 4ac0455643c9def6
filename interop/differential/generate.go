package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
)

// A theme is a family of scripts. Each keeps to what has only one right result: no two messages race for one queue.
type theme func(*author)

var themes = []theme{(*author).declarations, (*author).routing, (*author).consuming, (*author).consuming, (*author).deadLetters, (*author).deadLetters}

// Generate returns the script of a seed.
func Generate(seed uint64) Script {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0))}
	a.defaultType = a.word("", "classic", "classic", "quorum")
	if a.defaultType != "" {
		a.add("- vhost", amqp.Table{"default_queue_type": a.defaultType})
	}
	themes[seed%uint64(len(themes))](a)
	return a.script
}

// An author writes a script. It cannot see how the steps turn out.
type author struct {
	*rand.Rand
	script      Script
	defaultType string
	messages    int
	// consumers has the steps that started one.
	consumers []Step
}

// add appends a step, whose words may each be several or none.
func (a *author) add(head string, table amqp.Table, words ...string) Step {
	all := strings.Fields(head + " " + strings.Join(words, " "))
	if len(table) == 0 {
		table = nil
	}
	a.script = append(a.script, Step{Channel: all[0], Verb: all[1], Words: all[2:], Table: table})
	return a.script[len(a.script)-1]
}

func (a *author) chance(percent int) bool { return a.IntN(100) < percent }

func (a *author) word(from ...string) string { return from[a.IntN(len(from))] }

func (a *author) value(from ...any) any { return from[a.IntN(len(from))] }

func (a *author) flag(percent int, name string) string {
	if a.chance(percent) {
		return name
	}
	return ""
}

// choices has the values that each key of a table may take.
type choices []struct {
	key    string
	values []any
}

func (c choices) with(key string, values ...any) choices {
	return append(slices.Clip(c), choices{{key, values}}...)
}

// table has each key with the given chance.
func (a *author) table(percent int, from choices) amqp.Table {
	t := amqp.Table{}
	for _, c := range from {
		if a.chance(percent) {
			t[c.key] = a.value(c.values...)
		}
	}
	return t
}

// moves has things to do, each as often as its weight says.
type moves []struct {
	weight int
	do     func()
}

func (a *author) repeat(times int, from moves) {
	var total int
	for _, m := range from {
		total += m.weight
	}
	for range times {
		n := a.IntN(total)
		for _, m := range from {
			if n -= m.weight; n < 0 {
				m.do()
				break
			}
		}
	}
}

// declare adds a classic, quorum or untyped queue, and has args choose its arguments.
func (a *author) declare(channel, name string, args func(isQuorum bool) amqp.Table) (_ Step, isQuorum bool) {
	kind := a.word("classic", "quorum", "")
	isQuorum = kind == "quorum" || kind == "" && a.defaultType == "quorum"
	table := args(isQuorum)
	if kind != "" {
		table["x-queue-type"] = kind
	}
	lifetime := "durable"
	if !isQuorum && a.chance(25) {
		lifetime = a.word("", "auto-delete", "durable auto-delete")
	}
	return a.add(channel+" declare", table, name, lifetime), isQuorum
}

var (
	properties = choices{}.
			with("delivery-mode", 1, 2).with("content-type", "text/plain").with("content-encoding", "gzip").with("correlation-id", "c").
			with("reply-to", "r").with("message-id", "id").with("timestamp", 1800000000).with("type", "t").with("app-id", "app").with("cluster-id", "z")
	headers = choices{}.
		with("a", 1, 1, "1", true, nil, "int8:1", "int32:1", "bytes:1", "decimal:1").
		with("b", "x", "x", 2.5, []any{1, "y"}, amqp.Table{"c": 1}).with("x-own", "x", 2, "int32:2", "uint8:2", "bytes:2", []any{"y"})
	// looseHeaders are in few scripts, since they excuse a difference in routing.
	looseHeaders = headers.with("c", 1, "float32:1", "float64:1", "time:1", amqp.Table{"d": 1}, amqp.Table{"d": "int16:1"})
)

// publish adds a message with a body of its own. Its properties are those given, and some that mean nothing to a broker.
func (a *author) publish(channel, exchange, key string, given amqp.Table) {
	table := a.table(8, properties)
	if h := a.table(15, looseHeaders); len(h) > 0 {
		table["headers"] = h
	}
	for name, v := range given {
		table[name] = v
	}
	a.messages++
	a.add(channel+" publish", table, exchange, key, fmt.Sprint("m", a.messages, a.flag(20, "-long")), a.flag(30, "mandatory"))
}

func (a *author) consume(channel, queue string, args amqp.Table, flags ...string) {
	tag := fmt.Sprint("k", len(a.consumers))
	a.consumers = append(a.consumers, a.add(channel+" consume", args, append([]string{queue, tag}, flags...)...))
}

func (a *author) cancel() {
	if len(a.consumers) > 0 {
		c := a.consumers[a.IntN(len(a.consumers))]
		a.add(c.Channel+" cancel", nil, c.word(1))
	}
}

func (a *author) settle(channel string) {
	verb := a.word("ack", "nack", "nack", "reject")
	var flags []string
	if verb != "reject" {
		flags = append(flags, a.flag(25, "multiple"))
	}
	if verb != "ack" {
		flags = append(flags, a.flag(55, "requeue"))
	}
	a.add(channel+" "+verb+" "+fmt.Sprint(a.IntN(4)), nil, flags...)
}

// finish shows all that the queues still have.
func (a *author) finish(channels, queues []string) {
	for _, ch := range channels {
		a.add(ch+" close", nil)
	}
	for _, q := range queues {
		a.add("c0 drain", nil, q)
	}
}
