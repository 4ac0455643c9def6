package backup

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// The queue is closed before the backup, or during its first read. Another then takes its name.
func TestABackupHasWhatAClosedQueueOwes(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		r := newRig(t)
		q := r.declare("q", queue.Settings{DeadLetter: true, DeadLetterExchange: "amq.fanout", MaxLength: queue.LimitOf(0)})
		letters := q.fill("letter", 3)
		busy := r.declare("busy", queue.Settings{}) // It causes a second pass.
		busy.fill("gone", 1)
		busy.do(queue.Command{Verb: queue.Get, Consumer: 1})
		busy.do(queue.Command{Verb: queue.Settle, Data: queue.AppendDelivery(nil, 0, 1)})
		end := func() error {
			q.apply(queue.Op{Kind: queue.Close})
			q.name, r.beforeRead = meta.ClosedName(1, "q"), nil
			r.declare("q", queue.Settings{})
			return nil
		}
		if r.beforeRead = end; isEarly {
			_ = end()
		}
		s := r.take()
		r.expect(s, letters)
		x, err := r.repository.readIndex(t.Context(), s)
		r.must(err)
		d, err := readDefinitions(x.Definitions)
		r.must(err)
		const standIn = `{"arguments":{"x-dead-letter-exchange":"amq.fanout","x-expires":60000},"durable":true,"name":"ended.1.q","vhost":"/"}`
		if x.Queues[0].Name.Name != "ended.1.q" || !slices.ContainsFunc(d.lists["queues"], func(it item) bool { return string(it.text) == standIn }) {
			t.Errorf("it is saved as %v, with the definitions %s", x.Queues[0].Name, x.Definitions)
		}
	}
}
