package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

// failACommitInAStop has a lone node begin to stop, and then refuse the commit of a worker whose job's queue has been deleted.
func failACommitInAStop(t *testing.T, hasQuarantine bool) {
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	b := r.broadcaster(n)
	if hasQuarantine {
		r.declare(n, meta.QuarantineQueue)
	}
	b.create(broker.QueueDeclare{Name: "q", Durable: true})
	b.isConfirmed("", "q")
	worker := r.listen(n)
	r.await("the job", func() bool { return worker.got == 1 })
	worker.Sink = b.Sink
	ch := worker.of.channel
	worker.of.must(ch.TxSelect)
	n.loop.Post(func() {
		ch.PublishUnconfirmed(amqp.NewMessage("missing", "", nil, []byte("result")), false)
		ch.Settle(1, false, broker.Ack)
	})
	b.must(func(done func(*amqp.Error)) {
		b.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	n.loop.Post(n.StepDown)
	r.RunFor(5 * time.Second)
	n.loop.Post(func() { ch.TxCommit(func(*amqp.Error) {}) })
	r.RunFor(20 * time.Second)
	r.stop(n)
	r.start(n)
	r.RunFor(30 * time.Second)
	if info, _ := r.declarer(n).declare(broker.QueueDeclare{Name: meta.QuarantineQueue, Passive: true}); info.Messages != 1 {
		t.Errorf("the quarantine has %d results", info.Messages)
	}
}

func TestAStoppingLoneNodeKeepsAResultInItsQuarantine(t *testing.T) { failACommitInAStop(t, true) }

func TestAStoppingLoneNodeMakesTheFirstQuarantine(t *testing.T) {
	known.Bug(t, "stop-cannot-make-the-first-quarantine", "the quarantine has 0 results")
	failACommitInAStop(t, false)
}
