package core

import (
	"maps"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// silentSubscriber has a queue for one message, whose consumer's node has been cut off for half a minute, and which has filled since.
func (r *rig) silentSubscriber(q broker.QueueDeclare) (*broadcaster, *listener) {
	args := amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}
	maps.Copy(args, q.Args)
	q.Name, q.Args = "q", args
	b, away := r.broadcaster(r.nodes[0]), r.nodes[2]
	r.declarer(away).subscribe(q)
	l := r.listen(away)
	away.cut = true
	r.RunFor(30 * time.Second)
	if b.broadcast(false); !b.saved {
		r.Fatal("an empty queue has refused a message")
	}
	return b, l
}

func (b *broadcaster) isConfirmed(exchange, key string) bool {
	b.answered = false
	b.node.loop.Post(func() { b.channel.Publish(amqp.NewMessage(exchange, key, nil, []byte("m")), false, 1) })
	b.r.await("a confirm or a nack", func() bool { return b.answered })
	return b.saved
}

func TestADeadSubscribersFullQueueNacksNoBroadcast(t *testing.T) {
	r := newRig(t, 1, 3)
	b, away := r.broadcaster(r.nodes[0]), r.nodes[2]
	r.declarer(away).subscribe(broker.QueueDeclare{Name: "q", AutoDelete: true, Args: amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}})
	r.listen(away)
	away.cut = true
	b.broadcast(false)
	r.RunFor(2 * time.Minute)
	if b.broadcast(false); !b.saved {
		t.Error("a broadcast is nacked two minutes after its subscriber fell silent")
	}
}

func TestOnlyAQueueThatWouldHaveEndedTakesABroadcastBeyondItsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		queue broker.QueueDeclare
		takes bool
	}{
		"dead-letters": {broker.QueueDeclare{AutoDelete: true, Args: amqp.Table{"x-overflow": "reject-publish-dlx"}}, true},
		"expired":      {broker.QueueDeclare{Args: amqp.Table{"x-expires": int64(10_000)}}, true},
		"not expired":  {broker.QueueDeclare{Args: amqp.Table{"x-expires": int64(600_000)}}, false},
		"lasting":      {broker.QueueDeclare{Durable: true}, false},
	} {
		b, _ := newRig(t, 1, 3).silentSubscriber(c.queue)
		if b.broadcast(false); b.saved != c.takes {
			t.Errorf("%s: confirmed is %v", name, b.saved)
		}
	}
}

func TestASilentSubscribersLimitHoldsForWhatIsSentToItAlone(t *testing.T) {
	r := newRig(t, 1, 3)
	b, _ := r.silentSubscriber(broker.QueueDeclare{AutoDelete: true})
	bind := func(queue string) {
		b.must(func(done func(*amqp.Error)) {
			b.channel.Bind(broker.Binding{Source: "amq.topic", Destination: queue, Key: "#"}, done)
		})
	}
	if bind("q"); b.isConfirmed("", "q") || b.isConfirmed("amq.topic", "k") {
		t.Error("a job has passed the limit")
	}
	b.create(broker.QueueDeclare{Name: "other"})
	if bind("other"); !b.isConfirmed("amq.topic", "k") {
		t.Error("a message for two subscribers is nacked")
	}
}

func TestAFullQueueThatAwaitsNobodyNacksABroadcast(t *testing.T) {
	r := newRig(t, 1, 3)
	b := r.broadcaster(r.nodes[0])
	b.subscribe(broker.QueueDeclare{Name: "q", AutoDelete: true, Args: amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}})
	b.broadcast(false)
	if b.broadcast(false); b.saved {
		t.Error("a broadcast has passed the limit")
	}
}

func TestASubscriberThatReturnsGetsWhatWasBroadcastBeyondItsLimit(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		b, l := r.silentSubscriber(broker.QueueDeclare{AutoDelete: true})
		b.broadcast(false)
		b.must(b.channel.TxSelect)
		b.broadcast(false)
		b.broadcast(false)
		b.must(b.channel.TxCommit)
		r.nodes[2].cut = false
		r.await("all four messages", func() bool { return l.got == 4 })
	})
}

func TestASilentSubscribersQueueKeepsItsLimitOnceItIsDeclaredAgain(t *testing.T) {
	b, _ := newRig(t, 1, 3).silentSubscriber(broker.QueueDeclare{AutoDelete: true})
	again := broker.QueueDeclare{Name: "q", AutoDelete: true, Args: amqp.Table{"x-max-length": int64(1), "x-overflow": "reject-publish"}}
	if _, err := b.declare(again); err != nil {
		t.Fatal(err)
	}
	if b.broadcast(false); b.saved {
		t.Error("a broadcast has passed the limit")
	}
}
