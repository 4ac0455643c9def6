package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
)

func TestARestoredResultReachesATargetThatWasRestoredToo(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("in", nil)
	a.durable("out", nil)
	source := r.record("in").Group
	address := queue.Address{Commit: queue.CommitID{Source: source}, To: []queue.Addressee{{Name: "out", Group: r.record("out").Group}}}.Append(nil)
	result := append(amqp.AppendEnvelope(nil, address), amqp.NewMessage("amq.direct", "k", nil, []byte("invoice"))...)
	a.ok(refusal(a.delete("out", false, false)))
	a.durable("out", nil)

	r.restore("in", queue.Exported{Payload: result, Died: new(queue.Committed)})
	r.wantQueue("out", "invoice*")
}

func (r *rig) restore(name string, messages ...queue.Exported) {
	begun, _ := r.apply(meta.BeginRestore{RestoreScope: meta.RestoreScope{Backup: "b"}})
	_, _ = r.apply(meta.NoteFills{Number: begun.Ticket, Fills: map[ident.Group]meta.Fill{r.record(name).Group: {}}})
	r.settle()
	stamp := queue.Stamp{Source: 1 << 63, Round: queue.Round{Term: 2}, Number: 1}
	r.nodes[1].loop.Post(func() {
		r.nodes[1].broker.Restore(&courier.Restoration{VHost: "/", Group: r.record(name).Group, Stamp: stamp, Messages: messages}, func(courier.Restored, error) {})
	})
	r.settle()
	_, _ = r.apply(meta.EndRestore{Number: begun.Ticket})
	r.settle()
}

func resultFor(target string, m amqp.Message) queue.Exported {
	address := queue.Address{To: []queue.Addressee{{Name: target, Group: 999}}}.Append(nil)
	return queue.Exported{Payload: append(amqp.AppendEnvelope(nil, address), m...), Died: new(queue.Committed)}
}

func TestARestoredResultReachesADelayedExchange(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("in", nil)
	a.durable("out", nil)
	a.delayedFanOut("later")
	a.ok(a.bind(Binding{Source: "later", Destination: "out"}))
	p := amqp.Properties{Headers: amqp.Table{"x-delay": 10}}
	r.restore(meta.DelayQueuePrefix + "later")
	r.restore("in", resultFor(meta.DelayQueuePrefix+"later", amqp.NewMessage("later", "", p.Encode(), []byte("invoice"))))
	r.settle()
	r.wantQueue("out", "invoice*")
}

func TestRestoredMessagesOnTheirWayAreNoRepeats(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("in", nil)
	a.durable("out", amqp.Table{"x-message-deduplication": true})
	a.delayedFanOut("later")
	a.ok(a.bind(Binding{Source: "later", Destination: "out"}))
	p := amqp.Properties{Headers: amqp.Table{"x-deduplication-header": "id"}}
	a.sendWith("", "out", "first", p)
	r.settle()
	r.restore("in", resultFor("out", amqp.NewMessage("", "out", p.Encode(), []byte("result"))))
	r.restore(meta.DelayQueuePrefix+"later", queue.Exported{Payload: amqp.NewMessage("later", "", p.Encode(), []byte("delayed"))})
	r.wantQueue("out", "first*", "result*", "delayed*")
}

func TestARestoredLetterGoesOnlyToTheTargetsThatLackedIt(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("in", amqp.Table{"x-dead-letter-exchange": "amq.fanout"})
	for _, name := range []string{"fast", "slow"} {
		a.durable(name, nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: name}))
	}
	letter := amqp.NewMessage("", "in", new(amqp.Properties).Encode(), []byte("letter"))
	r.restore("in", queue.Exported{Payload: courier.NotFor(letter, []string{"fast"}), Died: new(queue.Rejected)})
	r.wantQueue("fast")
	r.wantQueue("slow", "letter*")
}

func TestAPublisherCannotSayWhichQueuesHaveTakenItsLetter(t *testing.T) {
	r := newRig(t)
	a := r.connect(0)
	a.durable("dead", nil)
	a.durable("q", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	a.sendWith("", "q", "1", amqp.Properties{Headers: amqp.Table{form.TakersHeader: []any{"dead"}}})
	r.settle()
	r.wantQueue("dead", "1")
}
