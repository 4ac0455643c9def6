package policy

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

func TestAQueueIsSparedOnlyTheLimitsThatWouldDropWhatRabbitMQKeeps(t *testing.T) {
	typed := func(name string) Queue {
		return Queue{Durable: true, IsSpared: true, Args: amqp.Table{argQueueType: name}}
	}
	const all = "expires max-length message-ttl"
	for i, scene := range []struct {
		queue   Queue
		applyTo string
		more    amqp.Table
		want    string
	}{
		{typed(quorum), "", amqp.Table{"ha-mode": "all"}, ""},
		{typed(classic), "", amqp.Table{deliveryLimit: int64(3)}, ""},
		{Queue{AutoDelete: true, IsSpared: true}, "", amqp.Table{deliveryLimit: int64(3)}, ""},
		{typed(quorum), "", amqp.Table{"ha-mode": "all", overflow: "reject-publish"}, "max-length"},
		{typed(quorum), "", amqp.Table{"ha-mode": "all", deadLetterExchange: "x"}, "max-length message-ttl"},
		{typed(quorum), "quorum_queues", amqp.Table{"ha-mode": "all"}, all},
		{typed(classic), "", amqp.Table{"ha-mode": "all"}, all},
		{Queue{Durable: true, IsSpared: true}, "", amqp.Table{"ha-mode": "all"}, all},
		{Queue{AutoDelete: true}, "", amqp.Table{deliveryLimit: int64(3)}, all},
	} {
		definition := amqp.Table{expires: int64(9), maxLength: int64(9), messageTTL: int64(9)}
		maps.Copy(definition, scene.more)
		p, err := Policy{Name: "p", ApplyTo: scene.applyTo, Definition: definition}.Compile()
		if err != nil {
			t.Fatal(err)
		}
		applied := (*Set)(nil).With(p).ApplyTo(scene.queue, Match{Policy: "p"}).Definition
		if got := slices.DeleteFunc(strings.Fields(all), func(key string) bool { return applied[key] == nil }); strings.Join(got, " ") != scene.want {
			t.Errorf("queue %d has %v", i, got)
		}
	}
}

func TestAPolicyThatRabbitMQSkipsDisplacesNoDeadLetterExchange(t *testing.T) {
	known.Bug(t, "skipped-policy-displaces-a-route", `has matched "lazy"`)
	var policies *Set
	for _, p := range []Policy{
		{Name: "lazy", Priority: 5, Definition: amqp.Table{"queue-mode": "lazy"}},
		{Name: "route", Pattern: "^jobs", Definition: amqp.Table{deadLetterExchange: "x"}},
		{Name: "short", Pattern: "^ticks", Definition: amqp.Table{maxLength: int64(1)}},
	} {
		compiled, err := p.Compile()
		if err != nil {
			t.Fatal(err)
		}
		policies = policies.With(compiled)
	}
	for _, c := range [][3]string{{"jobs", quorum, "route"}, {"jobs", classic, "lazy"}, {"ticks", quorum, "lazy"}} {
		if m, _ := policies.MatchQueue(Queue{Name: c[0], Durable: true, IsSpared: true, Args: amqp.Table{argQueueType: c[1]}}); m.Policy != c[2] {
			t.Errorf("%v has matched %q", c, m.Policy)
		}
	}
}
