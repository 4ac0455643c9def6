package interop

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

type table = amqp.Table

// client is a connection with one channel, whose helpers end the test on any error.
type client struct {
	*amqp.Channel
	t    *testing.T
	conn *amqp.Connection
}

// dial opens a channel in confirm mode.
func dial(t *testing.T, url string) client {
	t.Helper()
	conn, err := amqp.Dial(url)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	c := client{t: t, conn: conn}.another()
	must(t, c.Confirm(false))
	return c
}

// another opens a second channel on the connection, without confirms.
func (c client) another() client {
	c.t.Helper()
	ch, err := c.conn.Channel()
	must(c.t, err)
	return client{ch, c.t, c.conn}
}

// queue declares a quorum queue.
func (c client) queue(name string, args table) {
	c.t.Helper()
	all := table{"x-queue-type": "quorum"}
	for key, value := range args {
		all[key] = value
	}
	must(c.t, errorOf(c.QueueDeclare(name, true, false, false, false, all)))
}

func (c client) exchange(name, kind string, args table) {
	c.t.Helper()
	must(c.t, c.ExchangeDeclare(name, kind, true, false, false, false, args))
}

// bound declares a queue and binds it.
func (c client) bound(queue, exchange, key string, args table) {
	c.t.Helper()
	c.queue(queue, nil)
	must(c.t, c.QueueBind(queue, key, exchange, false, args))
}

// offer publishes a message, and reports whether it was confirmed.
func (c client) offer(exchange, key string, m amqp.Publishing) bool {
	c.t.Helper()
	confirm, err := c.PublishWithDeferredConfirm(exchange, key, false, false, m)
	must(c.t, err)
	receive(c.t, confirm.Done())
	return confirm.Acked()
}

func (c client) sendMessage(exchange, key string, m amqp.Publishing) {
	c.t.Helper()
	if !c.offer(exchange, key, m) {
		c.t.Fatalf("%q was not confirmed", m.Body)
	}
}

func (c client) send(exchange, key string, bodies ...string) {
	c.t.Helper()
	for _, body := range bodies {
		c.sendMessage(exchange, key, text(body))
	}
}

func text(body string) amqp.Publishing { return amqp.Publishing{Body: []byte(body)} }

// take waits for a queue's next message, and leaves it unacknowledged.
func (c client) take(queue string) (d amqp.Delivery) {
	c.t.Helper()
	eventually(c.t, queue+" has a message", func() (ok bool) {
		var err error
		d, ok, err = c.Get(queue, false)
		must(c.t, err)
		return ok
	})
	return d
}

// expect empties a queue, which must give just these messages.
func (c client) expect(queue string, bodies ...string) (last amqp.Delivery) {
	c.t.Helper()
	var got []string
	for range bodies {
		last = c.take(queue)
		got = append(got, string(last.Body))
		must(c.t, last.Ack(false))
	}
	extra, more, err := c.Get(queue, true)
	if must(c.t, err); more {
		got = append(got, string(extra.Body))
	}
	if !slices.Equal(got, bodies) {
		c.t.Errorf("%s gave %q, want %q", queue, got, bodies)
	}
	return last
}

func (c client) consume(queue string) <-chan amqp.Delivery {
	c.t.Helper()
	deliveries, err := c.Consume(queue, queue, false, false, false, false, nil)
	must(c.t, err)
	return deliveries
}

func (c client) inspect(queue string) (amqp.Queue, error) {
	other := c.another()
	defer other.Close()
	return other.QueueDeclarePassive(queue, false, false, false, false, nil)
}

// awaitGone may use the queue, so it does not suit one that is to expire.
func (c client) awaitGone(queue string) {
	c.t.Helper()
	eventually(c.t, queue+" is gone", func() bool { return codeOf(errorOf(c.inspect(queue))) == amqp.NotFound })
}

// closed returns why the broker closes the channel after an act that has no answer.
func (c client) closed(act func() error) error {
	c.t.Helper()
	closes := c.NotifyClose(make(chan *amqp.Error, 1))
	must(c.t, act())
	return receive(c.t, closes)
}

func receive[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		t.Fatalf("gave up waiting for a %T", value)
	}
	return value
}

func errorOf[T any](_ T, err error) error { return err }

func codeOf(err error) int {
	if refusal, ok := errors.AsType[*amqp.Error](err); ok && refusal != nil {
		return refusal.Code
	}
	return 0
}

func wantRefusal(t *testing.T, err error, code int, words string) {
	t.Helper()
	if codeOf(err) != code || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %d with %q", err, code, words)
	}
}

func wantEqual[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %#v, want %#v", what, got, want)
	}
}

// wantDeath checks the latest entry of x-death.
func wantDeath(t *testing.T, d amqp.Delivery, queue, reason string) {
	t.Helper()
	deaths, _ := d.Headers["x-death"].([]any)
	if len(deaths) == 0 {
		t.Fatalf("no x-death in %v", d.Headers)
	}
	death := deaths[0].(table)
	if death["queue"] != queue || death["reason"] != reason || death["count"] != int64(1) || d.Headers["x-first-death-reason"] != reason {
		t.Errorf("got %v, want one death in %s as %s", d.Headers, queue, reason)
	}
}

// deadLetterTo adds the arguments that send dead messages to a queue.
func deadLetterTo(queue string, args table) table {
	args["x-dead-letter-exchange"], args["x-dead-letter-routing-key"] = "", queue
	return args
}

func (c client) recover(requeue bool) error {
	//lint:ignore SA1019 Applications still send basic.recover, so it must work.
	return c.Recover(requeue)
}
