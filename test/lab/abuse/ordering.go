package abuse

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/sync/errgroup"
)

// These acts use priorities, delays and the hash exchange. The first two give one queue many lines.

const priorities = 256

// sendEach publishes count messages that differ, and returns an error unless all were confirmed.
func (c client) sendEach(ctx context.Context, exchange string, count int, message func(i int) amqp.Publishing) error {
	const window = 10_000
	for first := 0; first < count; first += window {
		var confirms []*amqp.DeferredConfirmation
		for i := first; i < min(first+window, count); i++ {
			d, err := c.PublishWithDeferredConfirmWithContext(ctx, exchange, "", false, false, message(i))
			if err != nil {
				return err
			}
			confirms = append(confirms, d)
		}
		for i, d := range confirms {
			if ok, err := d.WaitContext(ctx); !ok {
				return errors.Join(fmt.Errorf("message %d of %d was not confirmed", first+i+1, count), err)
			}
		}
	}
	return nil
}

// fillLines publishes more than fits in memory. This client must be blocked for that, before a node has to block everybody.
func (c client) fillLines(ctx context.Context, count int, message func(i int) amqp.Publishing) error {
	blocked, sent := c.conn.NotifyBlocked(make(chan amqp.Blocking, 1000)), make(chan error, 1)
	go func() { sent <- c.sendEach(ctx, "all", count, message) }()
	for {
		select {
		case b := <-blocked:
			if strings.Contains(b.Reason, "priorities or delays") {
				return nil
			} else if strings.Contains(b.Reason, "memory") {
				return fmt.Errorf("everybody was blocked: %s", b.Reason)
			}
		case err := <-sent:
			return fmt.Errorf("the publisher was never blocked: %v", err)
		}
	}
}

func withPriority(i int) amqp.Publishing { return amqp.Publishing{Priority: uint8(i % priorities)} }

// everyPriority leaves a backlog in many queues that is short in each priority, and long in all together.
func everyPriority(ctx context.Context, a *Attacker) error {
	const depth = 120 * priorities
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	consumer, err := a.connect(1)
	if err := errors.Join(err, a.fanOut("all", a.scaled(600), amqp.Table{"x-max-priority": priorities - 1})); err != nil {
		return err
	}
	if err := c.fillLines(ctx, depth, withPriority); err != nil {
		return err
	}
	d, _, err := consumer.Get("q0", true)
	if err == nil && d.Priority != priorities-1 {
		err = fmt.Errorf("the first message has the priority %d", d.Priority)
	}
	return err
}

// priorityChurn fills the catalog with queues that keep no message, gives each every line, and then has each take one message at a time.
func priorityChurn(ctx context.Context, a *Attacker) error {
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	err = a.fanOut("all", 1_000_000, amqp.Table{"x-max-priority": priorities - 1, "x-max-length": 0})
	if err := errors.Join(wantRefusal(err, amqp.PreconditionFailed, "no memory for more"), c.sendEach(ctx, "all", priorities, withPriority)); err != nil {
		return err
	}
	a.flood(ctx, 3, func(ctx context.Context, i int) {
		c, err := a.confirming(i)
		for n := 0; err == nil; n++ {
			err = c.sendEach(ctx, "all", 1, func(int) amqp.Publishing { return withPriority(n) })
		}
	})
	return nil
}

func (c client) declareDelayed(exchange string) error {
	return c.ExchangeDeclare(exchange, "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "fanout"})
}

func delayedBy(millis int64) amqp.Publishing {
	return amqp.Publishing{Headers: amqp.Table{"x-delay": millis}}
}

// everyDelay is everyPriority for delayed exchanges, each of which has a line for every digit of a delay.
func everyDelay(ctx context.Context, a *Attacker) error {
	var delays []int64
	for unit := int64(100_000); unit <= 1e10; unit *= 10 {
		for digit := range int64(9) {
			delays = append(delays, (1+digit)*unit)
		}
	}
	c, err := a.confirming(0)
	if err != nil {
		return err
	}
	err = c.ExchangeDeclare("all", "fanout", true, false, false, false, nil)
	for i := 0; i < a.scaled(1000) && err == nil; i++ {
		err = errors.Join(c.declareDelayed(queueName(i)), c.ExchangeBind(queueName(i), "", "all", false, nil))
	}
	if err != nil {
		return err
	}
	return c.fillLines(ctx, 120*len(delays), func(i int) amqp.Publishing { return delayedBy(delays[i%len(delays)]) })
}

// delayInto declares a delayed exchange that leads to new queues.
func (a *Attacker) delayInto(queues int, args amqp.Table) (client, error) {
	c, err := a.confirming(0)
	if err != nil {
		return c, err
	}
	return c, errors.Join(a.fanOut("all", queues, args), c.declareDelayed("later"), c.ExchangeBind("all", "", "later", false, nil))
}

// delaysDueTogether has very many messages, whose delays are no round numbers, come due at one moment. All must arrive.
func delaysDueTogether(ctx context.Context, a *Attacker) error {
	count := a.scaled(a.scaled(1_000_000))
	c, err := a.delayInto(1, nil)
	if err != nil {
		return err
	}
	due := time.Now().Add(2 * a.stage.config.Duration)
	if err := c.sendEach(ctx, "later", count, func(int) amqp.Publishing { return delayedBy(time.Until(due).Milliseconds()) }); err != nil {
		return err
	}
	return await(ctx, "all have arrived", func() bool { return c.depth("q0") == count })
}

// delayedBroadcast is a broadcast that no publisher's connection pays for. All must arrive.
func delayedBroadcast(ctx context.Context, a *Attacker) error {
	queues, count := a.scaled(1000), a.scaled(a.scaled(32))
	c, err := a.delayInto(queues, nil)
	if err != nil {
		return err
	}
	m := delayedBy(1000)
	m.Body = make([]byte, 100<<10)
	if err := c.send(ctx, "later", "", m, count); err != nil {
		return err
	}
	return await(ctx, "all have arrived", func() bool { return c.depth("q0") == count && c.depth(queueName(queues-1)) == count })
}

// delayedCycle tries to make messages multiply for ever, between queues that expire them and delayed exchanges that lead to each other.
func delayedCycle(ctx context.Context, a *Attacker) error {
	const exchanges = 12
	c, err := a.delayInto(12, amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "later"})
	for i := 0; i < exchanges && err == nil; i++ {
		err = errors.Join(c.declareDelayed(queueName(i)), c.ExchangeBind(queueName(i), "", "all", false, nil), c.ExchangeBind("all", "", queueName(i), false, nil))
	}
	if err != nil {
		return err
	}
	if err := c.send(ctx, "later", "", delayedBy(10), 10); err != nil {
		return err
	}
	a.flood(ctx, 0, nil)
	return nil
}

// heavyWeights publishes to a hash exchange whose bindings have the largest weights, while they keep changing.
func heavyWeights(ctx context.Context, a *Attacker) error {
	const clients, weight = 20, 1_000_000
	c, err := a.connect(0)
	if err != nil {
		return err
	}
	if err := errors.Join(a.fanOut("all", a.scaled(2000), nil), c.ExchangeDeclare("hash", "x-consistent-hash", true, false, false, false, nil)); err != nil {
		return err
	}
	var binders errgroup.Group
	for first := range clients {
		binders.Go(func() error {
			c, err := a.connect(first)
			for i := first; i < a.scaled(2000) && err == nil; i += clients {
				err = c.QueueBind(queueName(i), fmt.Sprint(weight), "hash", false, nil)
			}
			return err
		})
	}
	if err := binders.Wait(); err != nil {
		return err
	}
	var keys []any
	for i := range 10_000 {
		keys = append(keys, fmt.Sprint(i))
	}
	a.flood(ctx, 13, func(_ context.Context, i int) {
		c, err := a.connect(i)
		for i == 0 && err == nil {
			err = errors.Join(c.QueueBind("q0", "1", "hash", false, nil), c.QueueUnbind("q0", "1", "hash", nil))
		}
		if err == nil {
			_ = c.publishForEver("hash", fmt.Sprint(i), false, amqp.Publishing{Headers: amqp.Table{"CC": keys[:i%2*len(keys)]}})
		}
	})
	return nil
}
