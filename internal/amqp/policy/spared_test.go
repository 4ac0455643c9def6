package policy

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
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

func TestAPolicyThatRabbitMQSkipsDisplacesNoSafeguard(t *testing.T) {
	lower := amqp.Table{deadLetterExchange: "x", overflow: "reject-publish", deliveryLimit: int64(-1), expires: int64(1), messageTTL: int64(1), maxLength: int64(1)}
	route := func(s *queue.Settings) { s.DeadLetter, s.DeadLetterExchange = true, "x" }
	noLimit := func(s *queue.Settings) { s.DeliveryLimit = queue.Limit{} }
	all := func(s *queue.Settings) { route(s); noLimit(s); s.Overflow = queue.RejectPublish }
	for name, scene := range map[string]struct {
		isOld       bool
		args, upper amqp.Table
		gains       func(*queue.Settings)
	}{
		"a new queue":               {gains: all},
		"an old queue":              {isOld: true, gains: route},
		"a classic queue":           {args: amqp.Table{argQueueType: classic}, gains: func(*queue.Settings) {}},
		"its keys stay":             {upper: amqp.Table{groupHeader: "k"}, gains: all},
		"it stays spared":           {upper: amqp.Table{messageTTL: int64(9), maxLength: int64(9)}, gains: all},
		"a key without an exchange": {upper: amqp.Table{deadLetterKey: "k"}, gains: all},
		"its policy's route stays":  {upper: amqp.Table{deadLetterExchange: "own"}, gains: func(s *queue.Settings) { noLimit(s); s.KeepUnroutable = true }},
		"its own route stays":       {args: amqp.Table{"x-" + deadLetterExchange: "own"}, gains: noLimit},
		"its own choices stay":      {args: amqp.Table{"x-" + overflow: "drop-head", "x-" + deliveryLimit: int64(2)}, gains: route},
	} {
		q, upper := Queue{Name: "jobs", Durable: true, IsSpared: !scene.isOld, Args: amqp.Table{argQueueType: quorum}}, amqp.Table{"queue-mode": "lazy"}
		maps.Copy(q.Args, scene.args)
		maps.Copy(upper, scene.upper)
		policies := (*Set)(nil).WithDefaults(Defaults{DeliveryLimit: new(int64(20))})
		for _, p := range []Policy{
			{Name: "lazy", Priority: 5, Definition: upper},
			{Name: "mirrored", Priority: 3, Definition: amqp.Table{"ha-mode": "all", deadLetterExchange: "skipped"}},
			{Name: "route", Pattern: "^jobs", Definition: lower},
		} {
			compiled, err := p.Compile()
			if err != nil {
				t.Fatal(err)
			}
			policies = policies.With(compiled)
		}
		want, _ := policies.Govern(q, version.Third)
		if want.Match != (Match{Policy: "lazy"}) {
			t.Errorf("%s: before the upgrade it has matched %v", name, want.Match)
		}
		scene.gains(&want.Settings)
		if got, _ := policies.Govern(q, version.Fourth); got.Settings != want.Settings {
			t.Errorf("%s: it has %+v, and not %+v", name, got.Settings, want.Settings)
		}
	}
}
