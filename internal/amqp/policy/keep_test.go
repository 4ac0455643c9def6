package policy

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// wantLettersKept has a policy that RabbitMQ would skip displace the one that gives a queue's dead letters their key.
func wantLettersKept(t *testing.T, isNew bool) {
	var policies *Set
	for _, p := range []Policy{
		{Name: "lazy", Priority: 5, Definition: amqp.Table{"queue-mode": "lazy"}},
		{Name: "key", Definition: amqp.Table{deadLetterKey: "bound"}},
	} {
		compiled, err := p.Compile()
		if err != nil {
			t.Fatal(err)
		}
		policies = policies.With(compiled)
	}
	q := Queue{Name: "jobs", Durable: true, IsSpared: isNew, Args: amqp.Table{argQueueType: quorum, "x-" + deadLetterExchange: "dead"}}
	if got, _ := policies.Govern(q, version.Fifth); got.Settings.DeadLetterKey != "bound" && !got.Settings.KeepUnroutable {
		t.Error("its letters lack their key, and are dropped without a route")
	}
}

func TestANewQueueKeepsItsLettersUnderASkippedPolicy(t *testing.T) { wantLettersKept(t, true) }

func TestAnOlderQueueKeepsItsLettersUnderASkippedPolicy(t *testing.T) {
	wantLettersKept(t, false)
}

func TestTheArgumentThatKeepsLettersCountsFromTheFifthVersionAndInNoRedeclare(t *testing.T) {
	plain := Queue{Name: "q", Durable: true, Args: amqp.Table{"x-" + deadLetterExchange: "dead"}}
	keeping := Queue{Name: "q", Durable: true, Args: amqp.Table{"x-" + deadLetterExchange: "dead", KeepLettersArgument: true}}
	for _, v := range []version.Number{version.Fourth, version.Fifth} {
		got, _ := (*Set)(nil).Govern(keeping, v)
		if got.Settings.KeepUnroutable != (v == version.Fifth) || keeping.Check(v) != nil || plain.Equivalent(keeping, v) != nil {
			t.Errorf("under version %d it has %+v, and a redeclare gets %v", v, got.Settings, plain.Equivalent(keeping, v))
		}
	}
}
