package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// RabbitMQ would skip the policy "lazy" for a quorum queue, and give its letters the key of the other.
func TestAnOlderQueueUnderASkippedPolicyKeepsItsLettersOnceTheFifthVersionBegins(t *testing.T) {
	f, nodes := newFixture(t, 3), []ident.Node{1, 2, 3}
	f.Upgrade = Upgrade{version.Third, version.Third}
	args := amqp.Table{"x-queue-type": "quorum", "x-dead-letter-exchange": "dead"}
	q := f.ok(DeclareQueue{VHost: "/", Name: "jobs", Durable: true, Args: args, InitialMembers: nodes}).Queue
	f.ok(PutPolicy{Policy: Policy{VHost: "/", Name: "lazy", Priority: 5, Definition: amqp.Table{"queue-mode": "lazy"}}})
	f.ok(PutPolicy{Policy: Policy{VHost: "/", Name: "key", Definition: amqp.Table{"dead-letter-routing-key": "bound"}}})
	for _, to := range []version.Number{version.Fourth, version.Fifth} {
		f.Upgrade.Target = to
		for _, change := range f.from(Origin{}, Raise{to, nodes}).Changes.Policies {
			f.ok(sweep(f.State, change.VHost))
		}
		if got := f.Queues.Record(q.Group).Settings; f.Upgrade.Active != to || got.KeepUnroutable != (to == version.Fifth) {
			t.Errorf("under version %d it has %+v", f.Upgrade.Active, got)
		}
	}
}
