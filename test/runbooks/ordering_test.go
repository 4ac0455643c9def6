package runbooks

import (
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

var orderingDeclarations = []func(*amqp.Channel) error{
	func(ch *amqp.Channel) error {
		_, err := ch.QueueDeclare("ranked", true, false, false, false, amqp.Table{"x-max-priority": 9})
		return err
	},
	func(ch *amqp.Channel) error {
		return ch.ExchangeDeclare("later", "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "fanout"})
	},
	func(ch *amqp.Channel) error {
		return ch.ExchangeDeclare("shards", "x-consistent-hash", true, false, false, false, nil)
	},
}

// withChannel uses n1, which always has the new release when it is asked.
func (u *upgrading) withChannel(use func(*amqp.Channel) error) error {
	conn, err := amqp.Dial(u.node("n1").AMQPURL())
	must(u.t, err)
	defer conn.Close()
	ch, err := conn.Channel()
	must(u.t, err)
	return use(ch)
}

// useOrdering sends two messages through a delay and the hash exchange, to a queue that has priorities. It leaves nothing behind.
func (u *upgrading) useOrdering() {
	const delay = 300 * time.Millisecond
	t := u.t
	must(t, u.withChannel(func(ch *amqp.Channel) error {
		for _, declare := range orderingDeclarations {
			must(t, declare(ch))
		}
		must(t, ch.ExchangeBind("shards", "", "later", false, nil))
		must(t, ch.QueueBind("ranked", "1", "shards", false, nil))
		sent := time.Now()
		for _, priority := range []uint8{1, 9} {
			must(t, ch.Publish("later", "key", false, false, amqp.Publishing{Priority: priority, Headers: amqp.Table{"x-delay": delay.Milliseconds()}}))
		}
		u.eventually("both messages are due", func() bool {
			q, err := ch.QueueDeclarePassive("ranked", true, false, false, false, nil)
			if must(t, err); q.Messages > 0 && time.Since(sent) < delay {
				t.Fatal("a message came early")
			}
			return q.Messages == 2
		})
		first, _, err := ch.Get("ranked", true)
		if must(t, err); first.Priority != 9 {
			t.Errorf("priority %d came first", first.Priority)
		}
		must(t, ch.ExchangeDelete("later", false, false))
		must(t, ch.ExchangeDelete("shards", false, false))
		_, err = ch.QueueDelete("ranked", false, false, false)
		return err
	}))
}
