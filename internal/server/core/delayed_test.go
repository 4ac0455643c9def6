package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

var (
	declareLater = meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "later", Type: routing.Delayed, AutoDelete: true, Args: amqp.Table{"x-delayed-type": "fanout"}}}
	laterToQ     = meta.Binding{VHost: "/", Source: "later", Destination: "q"}
)

func (b *broadcaster) delay(millis int) {
	b.r.Helper()
	b.answered = false
	header := (&amqp.Properties{Headers: amqp.Table{"x-delay": millis}}).Encode()
	b.node.loop.Post(func() { b.channel.Publish(amqp.NewMessage("later", "", header, []byte("m")), false, 1) })
	if b.r.await("a confirm or a nack", func() bool { return b.answered }); !b.saved {
		b.r.Fatal("the message was nacked")
	}
}

func (r *rig) hasExchange(via *machine, name string) bool {
	_, err := attempt(r, via, func(done func(*feed.Route, error)) { via.Feed.Lease("/", name, done) })
	return err == nil
}

func TestAnAutoDeleteDelayedExchangeKeepsItsWaitingMessages(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.nodes[0]
		q, b := r.declare(via, "q"), r.broadcaster(via)
		r.do(via, declareLater)
		r.do(via, meta.Bind{Binding: laterToQ})
		b.delay(5000)
		r.do(via, meta.Unbind{Binding: laterToQ})
		r.do(via, declareLater)
		r.do(via, meta.Bind{Binding: laterToQ})
		r.RunFor(10 * time.Second)
		if ready := call(r, via, r.client(via, q).queue.Stats).Ready; ready != 1 || !r.hasExchange(via, "later") {
			r.Fatalf("%d of 1 messages arrived, or the exchange has gone although it is bound", ready)
		}

		b.delay(5000)
		r.do(via, meta.Unbind{Binding: laterToQ})
		if r.RunFor(4 * time.Second); !r.hasExchange(via, "later") {
			r.Error("the exchange has gone before its message was due")
		}
		if r.RunFor(3 * time.Second); r.hasExchange(via, "later") {
			r.Error("the exchange has outlasted its message")
		}

		r.do(via, declareLater)
		r.do(via, meta.Bind{Binding: laterToQ})
		if r.do(via, meta.Unbind{Binding: laterToQ}); r.hasExchange(via, "later") {
			r.Error("an exchange without messages has outlasted its last binding")
		}
	})
}

func TestADeclareOutlastsTheEndOfAnEmptyDelayedExchange(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.nodes[0]
		q, b := r.declare(via, "q"), r.broadcaster(via)
		const rounds = 40
		for round := range rounds {
			r.do(via, declareLater)
			r.RunFor(time.Second)
			r.do(via, meta.Bind{Binding: laterToQ})
			b.delay(10)
			r.RunFor(time.Second)
			via.loop.Post(func() { via.Feed.Do(meta.Unbind{Binding: laterToQ}, func(meta.Result, error) {}) })
			r.RunFor(time.Duration(round) * time.Millisecond)
		}
		if ready := call(r, via, r.client(via, q).queue.Stats).Ready; ready != rounds {
			r.Errorf("%d of %d messages arrived", ready, rounds)
		}
	})
}
