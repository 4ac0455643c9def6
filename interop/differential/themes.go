package differential

import (
	"fmt"
	"maps"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
)

// longMillis outlasts any script.
const longMillis = 600_000

// anyArguments has good and bad values, for queues of any type.
var anyArguments = choices{}.
	with("x-message-ttl", longMillis, "int32:600000", "uint32:600000", "float64:600000", 2*longMillis, -1, "1").with("x-expires", longMillis, 0).
	with("x-max-length", 5, "int8:5", "uint8:5", 6, -1, 1.5).with("x-max-length-bytes", 100, -1).
	with("x-overflow", "drop-head", "reject-publish", "reject-publish-dlx", "never").
	with("x-dead-letter-exchange", "x0", "x0", "", 1, nil, "bytes:1").with("x-dead-letter-routing-key", "k").with("x-dead-letter-strategy", "at-most-once", "at-least-once", "twice").
	with("x-delivery-limit", 3, 0, -1, "3").with("x-consumer-timeout", longMillis, 2*longMillis, 0, "1").
	with("x-single-active-consumer", true, false, "true").with("x-max-priority", 0, 5, 256).
	with("x-quorum-initial-group-size", 1, 2, 3, 7, 0).with("x-queue-leader-locator", "client-local", "balanced", "far").
	with("x-queue-mode", "lazy", "default").with("x-queue-version", 2).with("x-own", 1, 2)

// declarations makes, remakes and deletes queues, exchanges and bindings, often wrongly.
func (a *author) declarations() {
	channel := func() string { return a.word("c0", "c0", "c1") }
	queue := func() string { return a.word("q0", "q0", "q1", "q1", "q2", a.word("q2", "-", "amq.q")) }
	exchange := func() string { return a.word("x0", "x0", "x1", "x1", "amq.direct", a.word("-", "amq.x")) }
	var declared []Step
	a.repeat(40, moves{
		{8, func() {
			args := a.table(7, anyArguments)
			maps.Copy(args, a.table(60, choices{}.with("x-queue-type", "classic", "quorum", "classic", "quorum", "other")))
			declared = append(declared, a.add(channel()+" declare", args, a.word("q0", "q1", "q2"), a.flag(80, "durable"), a.flag(12, "exclusive"), a.flag(12, "auto-delete")))
		}},
		{8, func() {
			if len(declared) > 0 {
				again := declared[a.IntN(len(declared))]
				args := a.table(3, anyArguments.with("x-queue-type", "classic", "quorum"))
				for _, c := range anyArguments.with("x-queue-type") {
					if v, has := again.Table[c.key]; has && a.chance(85) {
						args[c.key] = v
					}
				}
				a.add(channel()+" declare", args, again.Words...)
			}
		}},
		{2, func() { a.add(channel()+" declare", nil, queue(), "passive", a.flag(30, "exclusive")) }},
		{3, func() { a.add(channel()+" delete", nil, queue(), a.flag(30, "if-unused"), a.flag(30, "if-empty")) }},
		{1, func() { a.add(channel()+" purge", nil, queue()) }},
		{6, func() {
			kind := a.word("direct", "direct", "direct", "fanout", "topic", "headers", "other")
			args := a.table(12, choices{}.with("alternate-exchange", "x1", "amq.fanout", 1).with("x-own", 1))
			name := exchange()
			if kind == "other" { // The default exchange would be a second fault.
				name = "x0"
			}
			a.add(channel()+" exchange", args, name, kind, a.flag(85, "durable"), a.flag(25, "auto-delete"), a.flag(10, "internal"), a.flag(15, "passive"))
		}},
		{2, func() { a.add(channel()+" delete-exchange", nil, exchange(), a.flag(50, "if-unused")) }},
		{6, func() {
			args := a.table(10, choices{}.with("x-match", "all", "some", 1).with("a", 1))
			a.add(channel()+" "+a.word("bind", "bind", "unbind"), args, queue(), exchange(), a.word("k", "-"))
		}},
		{3, func() {
			a.add(channel()+" "+a.word("bind-exchange", "unbind-exchange"), nil, exchange(), exchange(), "k")
		}},
		{4, func() {
			bad := choices{}.with("expiration", "soon", "-1", "600000", "600000.0", "99999999999999").with("user-id", "nobody").with("headers", amqp.Table{"CC": "k"}, amqp.Table{"BCC": 1})
			a.publish(channel(), a.word("-", exchange()), a.word("k", "q0"), a.table(12, bad))
		}},
		{3, func() {
			args := a.table(10, choices{}.with("x-priority", 1, "high").with("x-consumer-timeout", longMillis).with("x-cancel-on-ha-failover", true).with("x-own", 1))
			a.consume(channel(), queue(), args, a.flag(20, "exclusive"))
		}},
		{2, func() {
			definition := amqp.Table{}
			for name, v := range a.table(10, anyArguments) {
				if text, _ := v.(string); !strings.Contains(text, ":") {
					definition[strings.TrimPrefix(name, "x-")] = v
				}
			}
			a.add("- "+a.word("policies", "policies", "operator-policies"), amqp.Table{"pattern": "^unused$", "apply-to": "queues", "definition": definition}, "p")
		}},
		{1, a.cancel},
		{1, func() { a.add(channel()+" get", nil, queue()) }},
		{1, func() {
			a.add(channel()+" "+a.word("ack unknown", "nack unknown multiple", "commit", "rollback", "disconnect"), nil)
		}},
	})
}

// routing sends messages through a changing web of exchanges, to queues that only keep them.
func (a *author) routing() {
	queues, exchanges := []string{"q0", "q1", "q2"}, []string{"x0", "x1", "x2"}
	headers := headers
	if a.chance(20) {
		headers = looseHeaders
	}
	for _, q := range queues {
		a.declare("c0", q, func(bool) amqp.Table { return amqp.Table{} })
	}
	declare := func(x string) {
		args := a.table(25, choices{}.with("alternate-exchange", "x0", "x1", "x2", "amq.topic", "missing"))
		a.add("c0 exchange", args, x, a.word("direct", "fanout", "topic", "topic", "headers", "headers"), "durable", a.flag(15, "auto-delete"), a.flag(8, "internal"))
	}
	for _, x := range exchanges {
		declare(x)
	}
	channel := func() string { return a.word("c0", "c1") }
	exchange := func() string { return a.word("x0", "x0", "x1", "x2", a.word("amq.topic", "amq.match")) }
	key := func() string { return a.word("a", "b", "a.b", "a.b.c", "-", "a.", ".", "a..b", "q1", "*") }
	var bindings []Step
	bind := func() {
		pattern := a.word(key(), key(), "#", "*", "a.*", "a.#", "#.b", "*.*", "#.#", "a.#.b", "*.#", "a#")
		args := a.table(35, headers.with("x-match", "all", "any", "all-with-x", "any-with-x"))
		to := a.word("bind "+a.word(queues...), "bind "+a.word(queues...), "bind-exchange "+exchange())
		bindings = append(bindings, a.add(channel()+" "+to, args, exchange(), pattern))
	}
	a.repeat(8, moves{{1, bind}})
	a.repeat(35, moves{
		{5, bind},
		{2, func() {
			b := bindings[a.IntN(len(bindings))]
			a.add(channel()+" un"+b.Verb, b.Table, b.Words...)
		}},
		{20, func() {
			h := a.table(45, headers)
			maps.Copy(h, a.table(12, choices{}.with("CC", []any{"a"}, []any{"q2", "a.b", 1}, []any{}).with("BCC", []any{"b"}, []any{"q0", "q1"})))
			a.publish(a.word("c0", "c1", "p0"), a.word(exchange(), exchange(), exchange(), exchange(), "-"), key(), amqp.Table{"headers": h})
		}},
		{1, func() {
			x := a.word(exchanges...)
			a.add(channel()+" delete-exchange", nil, x, a.flag(30, "if-unused"))
			declare(x)
		}},
		{1, func() {
			definition := amqp.Table{"alternate-exchange": exchange()}
			a.add("- policies", amqp.Table{"pattern": a.word("x0", "^x", ""), "apply-to": a.word("exchanges", "all", "queues"), "definition": definition}, "p")
		}},
	})
	a.finish(nil, queues)
}

// limits returns the settings that make a queue refuse or drop messages, by their keys in a policy.
func limits(isQuorum bool) choices {
	c := choices{}.with("max-length", 0, 1, 2, 3, 4).with("max-length-bytes", 6, 12)
	if isQuorum {
		return c.with("overflow", "drop-head", "reject-publish").with("delivery-limit", 0, 1, 2, -1)
	}
	return c.with("overflow", "drop-head", "reject-publish", "reject-publish-dlx")
}

func asArguments(settings amqp.Table) amqp.Table {
	args := amqp.Table{}
	for key, v := range settings {
		args["x-"+key] = v
	}
	return args
}

// consuming has several channels take messages from two queues, and settle them in every way.
func (a *author) consuming() {
	queues, channels := []string{"q0", "q1"}, []string{"c0", "c1", a.word("p2", "t2", "t3")}
	var declared []Step
	for _, q := range queues {
		step, _ := a.declare("c0", q, func(isQuorum bool) amqp.Table {
			args := asArguments(a.table(15, limits(isQuorum)))
			maps.Copy(args, a.table(25, choices{}.with("x-single-active-consumer", true)))
			if !isQuorum && a.chance(25) {
				args["x-max-priority"] = a.value(1, 3, 10)
			}
			return args
		})
		declared = append(declared, step)
	}
	channel := func() string { return a.word(channels...) }
	queue := func() string { return a.word("q0", "q0", "q0", "q1") }
	ranked, tied := a.chance(30), a.chance(25)
	priorities := a.Perm(20)
	publish := func() {
		var given amqp.Table
		if ranked {
			given = a.table(60, choices{}.with("priority", 0, 1, 2, 4, 5, 9, 200))
		}
		a.publish(channel(), "-", queue(), given)
	}
	a.repeat(4, moves{{1, publish}})
	a.repeat(55, moves{
		{22, publish},
		{8, func() {
			ch := channel()
			if a.chance(75) {
				a.add(ch+" qos", nil, a.word("1", "1", "2", "3", "0"), a.flag(8, "global"))
			}
			args := amqp.Table{"x-priority": priorities[len(a.consumers)%len(priorities)] - 5}
			if tied {
				args = a.table(30, choices{}.with("x-priority", -1, 1))
			}
			a.consume(ch, queue(), args, a.flag(10, "no-ack"), a.flag(5, "exclusive"))
		}},
		{8, func() { a.add(channel()+" get", nil, queue(), a.flag(20, "no-ack")) }},
		{25, func() { a.settle(channel()) }},
		{4, a.cancel},
		{4, func() { a.add(channel()+" "+a.word("recover", "close", "close", "disconnect"), nil) }},
		{8, func() {
			if strings.HasPrefix(channels[2], "t") {
				a.add(channels[2]+" "+a.word("commit", "commit", "rollback"), nil)
			}
		}},
		{1, func() { a.add(channel()+" purge", nil, queue()) }},
		{1, func() { a.add(channel()+" delete", nil, queue(), a.flag(50, "if-unused"), a.flag(50, "if-empty")) }},
		{2, func() { a.script = append(a.script, declared[a.IntN(len(declared))]) }},
	})
	a.finish(channels, queues)
}

// deadLetters has queues that pass their dead messages on, in a chain or a loop. Each queue has one source of
// letters and one channel, and arguments or policies give it limits and TTLs.
func (a *author) deadLetters() {
	size, timed := 1+a.IntN(3), a.chance(35)
	ttls, expirations := []any{0, longMillis}, []any{"0", fmt.Sprint(longMillis)}
	if timed {
		ttls, expirations = append(ttls, shortTTL, shortTTL), append(expirations, fmt.Sprint(shortTTL), fmt.Sprint(shortTTL))
	}
	queues, channels := []string{"end"}, []string{}
	a.declare("c0", "end", func(bool) amqp.Table { return amqp.Table{} })
	var policies []func()
	var binds Script
	for i := range size {
		q, next := fmt.Sprint("q", i), fmt.Sprint("q", i+1)
		if i == size-1 {
			next = a.word("end", "end", "q0")
		}
		queues, channels = append(queues, q), append(channels, a.word("c", "c", "c", "t")+fmt.Sprint(i))
		route := amqp.Table{"dead-letter-exchange": "to-" + next}
		if a.chance(50) {
			route = amqp.Table{"dead-letter-exchange": a.word("", "to-"+next), "dead-letter-routing-key": next}
		}
		settings := func(isQuorum, routes bool) amqp.Table {
			t := a.table(25, limits(isQuorum).with("message-ttl", ttls...))
			if routes {
				maps.Copy(t, route)
			}
			return t
		}
		routed := a.chance(70)
		_, isQuorum := a.declare("c0", q, func(isQuorum bool) amqp.Table {
			args := asArguments(settings(isQuorum, routed))
			if !isQuorum && a.chance(20) {
				args["x-max-priority"] = 2
			}
			return args
		})
		queues = append(queues, "tap-"+q)
		a.add("c0 declare", nil, "tap-"+q, "durable")
		a.add("c0 exchange", nil, "to-"+next, a.word("fanout", "direct", "topic"))
		for _, key := range []string{q, next, a.word("#", "q0")} {
			binds = append(binds, Step{Channel: "c0", Verb: "bind", Words: []string{next, "to-" + next, key}})
		}
		binds = append(binds, Step{Channel: "c0", Verb: "bind", Words: []string{"tap-" + q, "to-" + next, "k"}})
		policies = append(policies, func() {
			applyTo := a.word("queues", "all", "all", "quorum_queues", "classic_queues")
			a.add("- policies", amqp.Table{"pattern": "^" + q + "$", "apply-to": applyTo, "definition": settings(isQuorum, !routed || a.chance(50))}, q)
		})
		if !routed {
			policies[i]()
		}
	}
	a.script = append(a.script, binds...)
	rebind := func() {
		b := binds[a.IntN(len(binds))]
		a.add("c0 "+a.word("bind", "unbind"), nil, b.Words...)
	}
	a.repeat(45, append(a.movesOfLetters(channels, policies, expirations), moves{{2, rebind}}...))
	a.finish(channels, append(queues[1:], "end"))
}

func (a *author) movesOfLetters(channels []string, policies []func(), expirations []any) moves {
	on := func(do func(channel, queue string)) func() {
		return func() {
			i := a.IntN(len(channels))
			do(channels[i], fmt.Sprint("q", i))
			if strings.HasPrefix(channels[i], "t") && a.chance(50) {
				a.add(channels[i]+" commit", nil)
			}
		}
	}
	return moves{
		{24, on(func(ch, q string) {
			given := a.table(20, choices{}.with("expiration", expirations...).with("priority", 1, 2))
			maps.Copy(given, a.table(20, choices{}.with("headers", amqp.Table{"CC": []any{"k"}}, amqp.Table{"BCC": []any{"k"}}, amqp.Table{"x-delivery-count": 7})))
			a.publish(ch, "-", q, given)
		})},
		{14, on(func(ch, q string) { a.add(ch+" get", nil, q) })},
		{3, on(func(ch, q string) {
			a.add(ch+" qos", nil, a.word("1", "2"))
			a.consume(ch, q, amqp.Table{"x-priority": -len(a.consumers)})
		})},
		{24, on(func(ch, _ string) { a.settle(ch) })},
		{2, a.cancel},
		{2, on(func(ch, _ string) { a.add(ch+" "+a.word("recover", "close"), nil) })},
		{1, on(func(ch, q string) { a.add(ch+" purge", nil, q) })},
		{2, func() { policies[a.IntN(len(policies))]() }},
		{1, on(func(_, q string) { a.add("- policies", nil, q) })},
		{1, on(func(_, q string) {
			definition := a.table(50, choices{}.with("max-length", 1, 3).with("message-ttl", longMillis))
			a.add("- operator-policies", amqp.Table{"pattern": "^" + q + "$", "apply-to": "queues", "definition": definition}, q)
		})},
	}
}
