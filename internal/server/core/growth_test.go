package core

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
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
	rejectAlongAChain(t, 3)
}

func TestSixNodesLettersStayWithinThreeTimesTheLimit(t *testing.T) { rejectAlongAChain(t, 6) }

// autoAcker takes deliveries that need no ack.
type autoAcker struct{ *listener }

func (w autoAcker) Deliver(d broker.Delivery) {
	w.got++
	w.of.node.loop.Post(func() { w.of.channel.Passed(d.Tag) })
}

// Equal shares of the room would let through a seventh of these letters.
func TestALoneSendersLettersGetAllTheRoomOfALargeCluster(t *testing.T) {
	const letters = 600
	r := newRig(t, 1, 16)
	d := r.declarer(r.nodes[0])
	reader := autoAcker{&listener{of: d}}
	d.Sink = reader
	for _, name := range []string{"a", "b"} {
		d.create(broker.QueueDeclare{Name: name, Durable: true})
		d.must(func(done func(*amqp.Error)) {
			d.channel.Bind(broker.Binding{Source: "amq.fanout", Destination: name}, done)
		})
		d.must(func(done func(*amqp.Error)) {
			d.channel.Consume(broker.Consume{Queue: name, NoAck: true}, func(_ string, err *amqp.Error) { done(err) })
		})
	}
	args := amqp.Table{"x-message-ttl": 1, "x-dead-letter-exchange": "amq.fanout"}
	c := r.client(d.node, d.create(broker.QueueDeclare{Name: "source", Durable: true, Args: args}))
	r.do(d.node, meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	for range letters {
		c.send(stored([]string{strings.Repeat("m", 10<<10)})[0])
		r.RunFor(100 * time.Millisecond)
	}
	if r.RunFor(time.Second); reader.got != 2*letters {
		t.Errorf("%d of %d copies have come", reader.got, 2*letters)
	}
}

// A parcel outlasts its sender's grant. Here each source in turn commits one that takes most of the room, and dies.
func TestParcelsThatWaitedForASilentNodeStayWithinThreeTimesTheLimit(t *testing.T) {
	const limitBytes, sources, targets = 1 << 20, 5, 16
	r := newRig(t, 1, 11)
	d := r.declarer(r.metadataLeader())
	others := slices.DeleteFunc(slices.Clone(r.nodes), func(n *machine) bool { return slices.Contains(d.node.Feed.Cluster().Voters, n.Mesh.Self()) })
	createOn := func(n *machine, name string, args amqp.Table) *meta.Queue {
		args["x-quorum-initial-group-size"], args["x-queue-leader-locator"] = 1, "client-local"
		return r.declarer(n).create(broker.QueueDeclare{Name: name, Durable: true, Args: args})
	}
	silent, senders := others[0], others[1:1+sources]
	for i := range targets {
		b := broker.Binding{Source: "amq.fanout", Destination: createOn(silent, fmt.Sprint("target", i), amqp.Table{}).Name}
		d.must(func(done func(*amqp.Error)) { d.channel.Bind(b, done) })
	}
	for i, n := range senders {
		q := createOn(n, fmt.Sprint("source", i), amqp.Table{"x-message-ttl": 20_000 + 30_000*i, "x-dead-letter-exchange": "amq.fanout"})
		r.client(d.node, q).publish(stored([]string{strings.Repeat("m", 48<<10)})...)
	}
	r.do(d.node, meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limitBytes}})
	silent.loop.Pause()
	for _, n := range senders {
		r.RunFor(30 * time.Second)
		r.crash(n)
	}
	silent.loop.Resume()
	r.start(senders...)
	for arrived := 0; arrived < sources*targets; {
		r.RunFor(time.Minute)
		var bytes int64
		for _, q := range r.listQueues(d.node) {
			bytes += q.Stats.Bytes
		}
		if bytes > 3*limitBytes {
			t.Fatalf("the vhost stores %.2f times its limit", float64(bytes)/limitBytes)
		}
		before := arrived
		for i := range targets {
			d.must(func(done func(*amqp.Error)) {
				d.channel.PurgeQueue(fmt.Sprint("target", i), func(n int, err *amqp.Error) { arrived += n; done(err) })
			})
		}
		if arrived == before {
			t.Fatalf("only %d copies have arrived", arrived)
		}
	}
}
