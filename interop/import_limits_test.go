package interop

import (
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

func wantReady(c client, queue string, want int) {
	state, err := c.inspect(queue)
	must(c.t, err)
	if state.Messages != want {
		c.t.Errorf("the queue has %d of %d messages", state.Messages, want)
	}
}

func TestALaterQuorumQueueDropsNothingUnderAPolicyThatRabbitMQSkips(t *testing.T) {
	s := startLoneDrover(t)
	s.api.try(t, "PUT /api/policies/%2F/p", `{"pattern": "", "definition": {"ha-mode": "all", "max-length": 1}}`, nil)
	c := dial(t, s.urls[0])
	c.queue("q", table{"x-queue-type": "quorum"})
	c.send("", "q", "a", "b")
	wantReady(c, "q", 2)
	var shown struct {
		Effective table `json:"effective_policy_definition"`
	}
	s.api.do(t, "GET /api/queues/%2F/q", "", &shown)
	wantEqual(t, "the limit that the API shows", shown.Effective["max-length"], nil)
}

func TestAQueueFollowsTheRouteOfAPolicyThatASkippedOneDisplaces(t *testing.T) {
	s := startLoneDrover(t)
	c := dial(t, s.urls[0])
	s.api.do(t, "PUT /api/policies/%2F/lazy", `{"pattern": "", "priority": 5, "definition": {"queue-mode": "lazy"}}`, nil)
	for _, dead := range []string{"first", "second"} {
		c.queue(dead, nil)
		s.api.do(t, "PUT /api/policies/%2F/route", `{"pattern": "^q$", "definition": {"dead-letter-exchange": "", "dead-letter-routing-key": "`+dead+`"}}`, nil)
		c.queue("q", table{"x-queue-type": "quorum", "x-message-ttl": 1})
		c.send("", "q", "a", "b")
		c.expect(dead, "a", "b")
	}
}

func TestAnImportListsAQueueWhoseOwnLimitShedsIntoAMisspeltRoute(t *testing.T) {
	var answer struct{ Skipped []string }
	startLoneDrover(t).api.do(t, "POST /api/definitions/%2F", `{"exchanges": [{"name": "dlx", "type": "fanout"}],
		"queues": [{"name": "dead"}, {"name": "q", "arguments": {"x-max-length": 1, "x-dead-letter-exchange": "dlxs"}}],
		"bindings": [{"source": "dlx", "destination": "dead", "destination_type": "queue"}]}`, &answer)
	if len(answer.Skipped) == 0 {
		t.Error("it lists nothing")
	}
}

func TestAnImportDoesNotGuessWhatUndefinedMeansInABinding(t *testing.T) {
	const exported = `"arguments": {"kind": "undefined"}`
	file := func(binding string) string {
		return `{"rabbit_version": "4.2.5", "queues": [{"name": "q"}],
			"bindings": [{"source": "amq.headers", "destination": "q", "destination_type": "queue", ` + binding + `}]}`
	}
	for edited, want := range map[string]int{exported + `, "undefined_is_text": true`: 1, `"arguments": {"kind": null}`: 2} {
		s := startLoneDrover(t)
		wantEqual(t, "the answer to the export", s.api.try(t, "POST /api/definitions/%2F", file(exported), nil), 400)
		wantEqual(t, "the answer about its queue", s.api.try(t, "GET /api/queues/%2F/q", "", nil), 404)
		for _, binding := range []string{edited, exported} { // The mover sends the latter.
			var answer struct{ Skipped []string }
			s.api.do(t, "POST /api/definitions/%2F", file(binding), &answer)
			wantEqual(t, "the items left out", len(answer.Skipped), 0)
		}
		c := dial(t, s.urls[0])
		for _, kind := range []string{"undefined", "other"} {
			c.sendMessage("amq.headers", "", amqp.Publishing{Headers: table{"kind": kind}})
		}
		wantReady(c, "q", want)
	}
}

func TestADisplacedKeyCostsAQueueNoDeadLetter(t *testing.T) {
	for _, declared := range []string{`, {"name": "q", "durable": true, "arguments": {"x-queue-type": "quorum", "x-message-ttl": 1, "x-dead-letter-exchange": "amq.direct"}}`, ""} {
		s := startLoneDrover(t)
		s.api.try(t, "POST /api/definitions/%2F", `{"rabbit_version": "4.2.5", "queues": [{"name": "dead", "durable": true}`+declared+`],
			"bindings": [{"source": "amq.direct", "destination": "dead", "destination_type": "queue", "routing_key": "k"}],
			"policies": [{"name": "lazy", "pattern": "", "priority": 5, "definition": {"queue-mode": "lazy"}},
				{"name": "key", "pattern": "^q$", "definition": {"dead-letter-routing-key": "k"}}]}`, nil)
		c := dial(t, s.urls[0])
		c.queue("q", table{"x-queue-type": "quorum", "x-message-ttl": 1, "x-dead-letter-exchange": "amq.direct"})
		c.send("", "q", "a", "b")
		if declared == "" {
			time.Sleep(time.Second)
			must(t, c.QueueBind("dead", "q", "amq.direct", false, nil))
		}
		c.expect("dead", "a", "b")
	}
}

func TestAnImportedQueueDropsNothingIntoAMisspeltRoute(t *testing.T) {
	s := startLoneDrover(t)
	s.api.try(t, "POST /api/definitions/%2F", `{"exchanges": [{"name": "dlx", "type": "fanout"}],
		"queues": [{"name": "dead"}, {"name": "q", "arguments": {"x-max-length": 1, "x-dead-letter-exchange": "dlxs"}}],
		"bindings": [{"source": "dlx", "destination": "dead", "destination_type": "queue"}]}`, nil)
	c := dial(t, s.urls[0])
	must(t, errorOf(c.QueueDeclare("q", true, false, false, false, table{"x-max-length": 1, "x-dead-letter-exchange": "dlxs"})))
	c.send("", "q", "a", "b", "c")
	time.Sleep(time.Second)
	c.exchange("dlxs", "fanout", nil)
	must(t, c.QueueBind("dead", "", "dlxs", false, nil))
	c.expect("dead", "a", "b")
	c.expect("q", "c")
}

func TestASkippedPolicysOwnRouteCostsALaterQueueNoDeadLetter(t *testing.T) {
	const lower = `, {"name": "own", "pattern": "^q$", "definition": {"dead-letter-exchange": "amq.direct", "dead-letter-routing-key": "q"}}`
	for _, scene := range []struct{ skipped, lower, exchange, key string }{
		{`"dead-letter-routing-key": "old"`, "", "amq.direct", "old"},
		{`"dead-letter-exchange": "amq.direct", "dead-letter-routing-key": "old"`, lower, "amq.direct", "old"},
		{`"dead-letter-exchange": "amq.topic"`, lower, "amq.topic", "q"},
	} {
		s := startLoneDrover(t)
		s.api.do(t, "POST /api/definitions/%2F", `{"rabbit_version": "4.2.5", "queues": [{"name": "dead", "durable": true}],
			"bindings": [{"source": "amq.direct", "destination": "dead", "destination_type": "queue", "routing_key": "q"}],
			"policies": [{"name": "lazy", "pattern": "", "priority": 5, "definition": {"queue-mode": "lazy", `+scene.skipped+`}}`+scene.lower+`]}`, nil)
		c, args := dial(t, s.urls[0]), table{"x-queue-type": "quorum", "x-message-ttl": 1}
		if scene.lower == "" {
			args["x-dead-letter-exchange"] = "amq.direct"
		}
		c.queue("q", args)
		c.send("", "q", "a", "b")
		time.Sleep(time.Second)
		must(t, c.QueueBind("dead", scene.key, scene.exchange, false, nil))
		c.expect("dead", "a", "b")
	}
}

func TestAnApplicationMayDeclareAnImportedQueuesRouteLater(t *testing.T) {
	s := startLoneDrover(t)
	s.api.do(t, "POST /api/definitions/%2F", `{"queues": [{"name": "q", "arguments": {"x-max-length": 1, "x-dead-letter-exchange": "amq.fanout"}}]}`, nil)
	c := dial(t, s.urls[0])
	c.bound("dead", "amq.fanout", "", nil)
	c.send("", "q", "a", "b", "c")
	c.expect("dead", "a", "b")
}
