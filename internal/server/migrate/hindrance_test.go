package migrate

import (
	"encoding/json"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestAPolicysTTLHindersAMoveOnlyIfItWouldDropMessages(t *testing.T) {
	for route, want := range map[string]error{"work": nil, "misspelt": errMayGainTTL} {
		var target definitions
		if err := json.Unmarshal([]byte(`{"vhosts": [{"name": "/"}],
			"queues": [{"vhost": "/", "name": "retry", "durable": true}, {"vhost": "/", "name": "work", "durable": true}],
			"policies": [{"vhost": "/", "name": "p", "pattern": "^retry$",
				"definition": {"message-ttl": 1000, "dead-letter-exchange": "", "dead-letter-routing-key": "`+route+`"}}]}`), &target); err != nil {
			t.Fatal(err)
		}
		q := &queue{Account: Account{VHost: "/", Name: "retry"}, declaredTTL: unlimited, deliveryLimit: unlimited}
		j := &Job{queues: []*queue{q}}
		j.judgeTarget(target, map[[2]string]listed{q.key(): {Policy: map[string]any{"message-ttl": 1000.0}}})
		if err := j.hindranceOf(q); err != want {
			t.Errorf("with the route %s it says: %v", route, err)
		}
	}
}

func TestNoMessageIsMovedThatANewTTLWouldSendNowhere(t *testing.T) {
	const hindered, first, both = -1, 1, 2
	for name, scene := range map[string]struct {
		pattern, kind, binding string
		want                   int
	}{
		"a queue that keeps it": {"^q$", "fanout", `"destination": "dead"`, both},
		"its own queue":         {"^q$", "fanout", `"destination": "q"`, hindered},
		"a queue with a TTL":    {"", "fanout", `"destination": "dead"`, hindered},
		"one key":               {"^q$", "direct", `"destination": "dead", "routing_key": "bound"`, first},
		"a delayed exchange":    {"^q$", "x-delayed-message", `"destination": "dead", "routing_key": "bound"`, first},
		"any key":               {"^q$", "topic", `"destination": "dead", "routing_key": "#"`, both},
		"a hash exchange":       {"^q$", "x-consistent-hash", `"destination": "dead", "routing_key": "1"`, both},
		"one header":            {"^q$", "headers", `"destination": "dead", "arguments": {"kind": "bound"}`, first},
	} {
		var target definitions
		if err := json.Unmarshal([]byte(`{"vhosts": [{"name": "/"}],
			"queues": [{"vhost": "/", "name": "q", "durable": true}, {"vhost": "/", "name": "dead", "durable": true}],
			"exchanges": [{"vhost": "/", "name": "dlx", "type": "`+scene.kind+`", "arguments": {"x-delayed-type": "direct"}}],
			"bindings": [{"vhost": "/", "source": "dlx", "destination_type": "queue", `+scene.binding+`}],
			"policies": [{"vhost": "/", "name": "p", "pattern": "`+scene.pattern+`", "definition": {"message-ttl": 1000, "dead-letter-exchange": "dlx"}}]}`), &target); err != nil {
			t.Fatal(err)
		}
		q := &queue{Account: Account{VHost: "/", Name: "q"}, declaredTTL: unlimited, deliveryLimit: unlimited}
		j := &Job{queues: []*queue{q}}
		j.judgeTarget(target, map[[2]string]listed{q.key(): {Policy: map[string]any{"message-ttl": 1000.0}}})
		var batch []message
		for _, key := range []string{"bound", "other"} {
			batch = append(batch, message{key: key, header: (&amqp.Properties{Headers: amqp.Table{"kind": key}}).Encode()})
		}
		got := hindered
		if j.hindranceOf(q) == nil {
			got, _ = j.keptAfter(q, batch)
		}
		if _, err := j.keptAfter(q, batch[1:]); mayPass(err) {
			t.Errorf("with a route to %s, a refused message is taken again and again", name)
		}
		j.AllowLastAttempts, q.deliveryLimit = true, usualDeliveryLimit
		if err := j.hindranceOf(q); (err == nil) != (scene.want == both) {
			t.Errorf("with a route to %s and a delivery limit, it says: %v", name, err)
		}
		if got != scene.want {
			t.Errorf("with a route to %s, %d messages move, and not %d", name, got, scene.want)
		}
	}
}

func TestALetterIsNotKeptByAQueueThatMayDropIt(t *testing.T) {
	const drover, rabbit = ``, `"rabbit_version": "4.2.5", "rabbitmq_version": "4.2.5",`
	for _, scene := range []struct {
		broker, arguments string
		want              error
	}{
		{drover, `"x-max-length": 10`, errMayGainTTL},
		{drover, `"x-max-length-bytes": 10`, errMayGainTTL},
		{drover, `"x-expires": 60000`, errMayGainTTL},
		{drover, `"x-max-length": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "q"`, errMayGainTTL},
		{drover, `"x-max-length": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "last"`, nil},
		{drover, `"x-max-length": 10, "x-overflow": "reject-publish"`, nil},
		{drover, `"x-max-length": 10, "x-overflow": "reject-publish-dlx", "x-dead-letter-exchange": "amq.fanout"`, errMayGainTTL},
		{drover, `"x-max-length": 10, "x-overflow": "reject-publish-dlx", "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "q"`, errMayGainTTL},
		{drover, `"x-max-length": 10, "x-overflow": "reject-publish-dlx", "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "last"`, nil},
		{drover, `"x-max-length": 10, "x-overflow": "reject-publish-dlx"`, nil},
		{rabbit, `"x-max-length": 10, "x-overflow": "reject-publish"`, errMayGainTTL},
		{rabbit, ``, nil},
	} {
		var target definitions
		if err := json.Unmarshal([]byte(`{`+scene.broker+`"vhosts": [{"name": "/"}],
			"queues": [{"vhost": "/", "name": "q", "durable": true}, {"vhost": "/", "name": "last", "durable": true},
				{"vhost": "/", "name": "dead", "durable": true, "arguments": {`+scene.arguments+`}}],
			"policies": [{"vhost": "/", "name": "p", "pattern": "^q$",
				"definition": {"message-ttl": 1000, "dead-letter-exchange": "", "dead-letter-routing-key": "dead"}}]}`), &target); err != nil {
			t.Fatal(err)
		}
		q := &queue{Account: Account{VHost: "/", Name: "q"}, declaredTTL: unlimited, deliveryLimit: unlimited}
		j := &Job{queues: []*queue{q}}
		j.judgeTarget(target, map[[2]string]listed{q.key(): {Policy: map[string]any{"message-ttl": 1000.0}}})
		if err := j.hindranceOf(q); err != scene.want {
			t.Errorf("with %s%s it says: %v", scene.broker, scene.arguments, err)
		}
	}
}
