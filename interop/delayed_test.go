package interop

import (
	"slices"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const delayedType = "x-delayed-message"

func delayed(delay time.Duration, body string) amqp.Publishing {
	return amqp.Publishing{Headers: table{"x-delay": delay.Milliseconds()}, Body: []byte(body)}
}

func TestADelayedExchangeCountsAsAQueue(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 1)
	h.command(t, "limit", "set", "max-queues", "1", "--vhost", "/")
	c := dial(t, h.node(0).AMQPURL())
	c.exchange("first", delayedType, table{"x-delayed-type": "direct"})
	err := c.another().ExchangeDeclare("second", delayedType, true, false, false, false, table{"x-delayed-type": "direct"})
	wantRefusal(t, err, amqp.PreconditionFailed, "queue limit")
}

// wantAll consumes so many messages from each of some queues.
func wantAll(t *testing.T, c client, count int, queues ...string) {
	arrivals := make(chan string, 2*count*len(queues))
	for _, queue := range queues {
		deliveries, err := c.Consume(queue, queue, true, false, false, false, nil)
		must(t, err)
		go func() {
			for range deliveries {
				arrivals <- queue
			}
		}()
	}
	got := map[string]int{}
	for slices.ContainsFunc(queues, func(queue string) bool { return got[queue] < count }) {
		select {
		case queue := <-arrivals:
			got[queue]++
		case <-time.After(patience):
			t.Fatalf("of %d confirmed messages, the queues gave %v", count, got)
		}
	}
}

// Nobody can consume or purge messages that are due or dead, so they must be able to leave a vhost that they have filled.
func TestLettersThatFillTheirVHostArrive(t *testing.T) {
	t.Parallel()
	const count, wait = 40, 10 * time.Second
	for name, declare := range map[string]func(c client){
		"delayed": func(c client) { c.exchange("later", delayedType, table{"x-delayed-type": "fanout"}) },
		"expired": func(c client) {
			c.exchange("later", "fanout", nil)
			c.queue("wait", table{"x-message-ttl": wait.Milliseconds(), "x-dead-letter-exchange": "later"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startCluster(t, 3)
			c := dial(t, h.node(1).AMQPURL())
			declare(c)
			c.bound("a", "later", "", nil)
			c.bound("b", "later", "", nil)
			for range count {
				c.sendMessage(map[string]string{"delayed": "later"}[name], "wait", delayed(wait, strings.Repeat("m", 64<<10)))
			}
			h.command(t, "limit", "set", "max-stored-bytes", "2MiB", "--vhost", "/")
			wantAll(t, c, count, "a", "b")
		})
	}
}
