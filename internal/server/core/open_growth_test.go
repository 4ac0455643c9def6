package core

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/known"
)

type rejecter struct {
	*listener
}

func (w rejecter) Deliver(d broker.Delivery) {
	w.got++
	w.of.node.loop.Post(func() {
		w.of.channel.Passed(d.Tag)
		w.of.channel.Settle(d.Tag, false, broker.Reject)
	})
}

// rejectAlongAChain has a worker reject small jobs from each queue to the next. The names do not compress, so every death adds much.
func rejectAlongAChain(t *testing.T, nodes int) {
	const limitBytes, jobs = 1 << 20, 4000
	r, random := newRig(t, 1, nodes), rand.NewChaCha8([32]byte{})
	via, chain := r.nodes[0], make([]string, 13)
	worker := rejecter{&listener{of: r.declarer(via)}}
	worker.of.Sink = worker
	var first *meta.Queue
	var args amqp.Table
	for i := len(chain) - 1; i >= 0; i-- {
		name := make([]byte, 100)
		_, _ = random.Read(name)
		chain[i] = hex.EncodeToString(name)
		first = worker.of.create(broker.QueueDeclare{Name: chain[i], Durable: true, Args: args})
		args = amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": chain[i]}
	}
	c := r.client(via, first)
	for range jobs - 1 {
		c.send(stored([]string{"job"})[0])
	}
	c.publish(stored([]string{"job"})...)
	r.do(via, meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limitBytes}})
	worker.of.must(func(done func(*amqp.Error)) { worker.of.channel.Qos(200, 0, false, done) })
	for _, name := range chain[:len(chain)-1] {
		worker.of.must(func(done func(*amqp.Error)) {
			worker.of.channel.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { done(err) })
		})
	}
	for before := -1; worker.got > before; r.RunFor(10 * time.Second) {
		before = worker.got
	}
	var bytes int64
	for _, q := range r.listQueues(via) {
		bytes += q.Stats.Bytes
	}
	if worker.got <= jobs {
		t.Fatalf("the worker has had only %d deliveries", worker.got)
	}
	if bytes > 3*limitBytes {
		t.Errorf("the vhost stores %.2f times its limit", float64(bytes)/limitBytes)
	}
}

func TestOneNodesLettersStayWithinThreeTimesTheLimit(t *testing.T) { rejectAlongAChain(t, 1) }

func TestSeveralNodesLettersStayWithinThreeTimesTheLimit(t *testing.T) {
	known.Bug(t, "several-nodes-letters-pass-a-vhosts-bound", "times its limit")
	rejectAlongAChain(t, 3)
}
