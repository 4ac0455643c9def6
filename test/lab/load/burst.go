package load

import (
	"context"
	"errors"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// unusedKey is the binding key that all unused queues share.
const unusedKey = "unused"

// Burst sends a message to every unused queue at once, once a period and for a time, on a connection of its own. If the queues
// are bound, one publish to each exchange does that. It returns how long each burst took to be confirmed. The messages are not consumed.
func (e *Engine) Burst(ctx context.Context, period, length time.Duration) (took []time.Duration, _ error) {
	l, err := e.dial(e.endpoints.nth(0), soleDialTimeout)
	if err != nil {
		return nil, err
	}
	defer l.close()
	defer context.AfterFunc(ctx, l.close)()
	ch, err := l.Channel()
	if err == nil {
		err = ch.Confirm(false)
	}
	for end := e.Now() + length; err == nil && e.Now() < end; {
		began := e.Now()
		err = e.burst(ch)
		took = append(took, e.Now()-began)
		sleep(ctx, began+period-e.Now())
	}
	return took, err
}

func (e *Engine) burst(ch *amqp.Channel) error {
	count, route := e.spec.ownUnused(), func(n int) (exchange, key string) { return "", e.unused(n).key }
	if e.spec.BoundTo > 0 {
		count, route = e.spec.BoundTo, func(n int) (exchange, key string) { return e.spec.directExchange(n), unusedKey }
	}
	var confirms []*amqp.DeferredConfirmation
	for n := range count {
		exchange, key := route(n)
		confirm, err := ch.PublishWithDeferredConfirm(exchange, key, false, false, amqp.Publishing{DeliveryMode: amqp.Persistent, Body: e.bodies.noise[:e.spec.Size]})
		if err != nil {
			return err
		}
		confirms = append(confirms, confirm)
	}
	for _, confirm := range confirms {
		if !confirm.Wait() {
			return errors.New("a publish of a burst was not confirmed")
		}
	}
	return nil
}
