package migrate

import (
	"context"
	"errors"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// RabbitMQ says "no messages and no consumers" of a quorum queue that has no leader, or is slow to answer.
// So the mover believes that a queue is empty only from an answer that counts a consumer of its own.
//
// Just after a crash it may also answer from an older state, which lacks the mover's last consumer. A new consumer
// would then pass the messages that the old one still holds. So a probe also comes first after a lost source.

// probeWait is how long a probe waits for a delivery, before each question and after the last.
const probeWait = 5 * time.Millisecond

var (
	errUncounted = errors.New("the source does not say how many messages the queue has")
	// errUnreadable ends the probes of a queue, since each may cost its first message a delivery attempt.
	errUnreadable = errors.New("the mover loses its channel too often when it consumes")
)

func mayBeMadeUp(state amqp091.Queue) bool { return state.Messages == 0 && state.Consumers == 0 }

func isEmptyToItsConsumer(state amqp091.Queue) bool {
	return state.Messages == 0 && state.Consumers == 1
}

// count returns a queue's true counts at the source, and puts them in its account.
func (w *worker) count(ctx context.Context, q *queue) (state amqp091.Queue, err error) {
	lostProbes := 0
	err = retry(ctx, func() error {
		if state, err = w.inspect(ctx, q); err != nil || state.Consumers > 0 || (state.Messages > 0 || q.countsTruly) && !q.lostSource {
			return err
		}
		if w.job.hindranceOf(q) != nil { // A probe may take a message. Without one, countHeld has the last word.
			return nil
		}
		in, err := w.subscribe(q, 1)
		if err != nil {
			return err
		}
		empty, err := w.probe(ctx, q, in)
		if isHindrance(err) {
			return err
		}
		if err != nil {
			if lostProbes++; q.noteLoss() || lostProbes == fruitlessMax {
				return w.job.unreadable(q, in, err)
			}
			return err
		}
		q.lostSource = false
		if state, err = w.awaitRelease(ctx, q); err == nil && !empty && mayBeMadeUp(state) {
			return errUncounted
		}
		return err
	})
	if err == nil {
		w.job.update(func() { q.Left, q.Consumers = state.Messages, state.Consumers })
	} else if ctx.Err() != nil && errors.Is(err, errUncounted) {
		return state, nil // The run was interrupted, which is not the queue's failure.
	}
	return state, err
}

// probe reports whether a queue is empty, by consuming at most one message. It ends by closing its
// channel, since RabbitMQ 3 would put a delivery that crosses a cancel at the back of the queue.
func (w *worker) probe(ctx context.Context, q *queue, in *receiver) (empty bool, err error) {
	defer in.finish()
	defer func() { // Under a delivery limit of zero, the close would drop a message that has just arrived.
		if err == nil && q.dropsReturns && in.cancel() == nil && len(in.ahead) > 0 {
			batch, _ := in.take(1, 0)
			empty, err = false, w.moveProbed(ctx, q, in, batch)
		}
	}()
	// The second answer comes after any delivery that the first did not count.
	for answers, began := 0, time.Now(); ctx.Err() == nil && time.Since(began) < releasePatience; {
		batch, open := in.take(1, probeWait)
		switch {
		case !open:
			return false, errSourceLost
		case len(batch) > 0:
			return false, w.settleProbed(ctx, q, in, batch)
		case answers == 2:
			return true, nil
		}
		state, err := in.look()
		if err != nil {
			return false, err
		}
		if answers++; !isEmptyToItsConsumer(state) {
			answers = 0
		}
	}
	return false, nil
}

// settleProbed moves the message that a probe has been given, or leaves it to return to the queue.
//
// A consumer that died with its node may still hold earlier messages, so a message's first delivery waits for
// that consumer's end, and returns behind them. But a redelivery is the first of those that have returned, and
// RabbitMQ 3 would return it behind the others. And a return would drop a message that is on its last attempt.
func (w *worker) settleProbed(ctx context.Context, q *queue, in *receiver, batch []message) error {
	alone := false
	for began := time.Now(); time.Since(began) < releasePatience; time.Sleep(retryEvery / 10) {
		state, err := in.look()
		if err != nil {
			return err
		}
		if alone = state.Consumers == 1; alone {
			break
		}
	}
	if isFirst := alone && batch[0].mayRepeat; !isFirst && !batch[0].isLast {
		return nil
	}
	if err := in.cancel(); err != nil {
		return err
	}
	return w.moveProbed(ctx, q, in, batch)
}

func (w *worker) moveProbed(ctx context.Context, q *queue, in *receiver, batch []message) error {
	out := w.out // A second sender would delete the exchange that both use.
	if out == nil {
		out = w.newSender(q)
		defer out.close()
	}
	if err := w.forward(ctx, q, in, batch, out); err != nil {
		return err
	}
	in.ack(in.confirmed)
	return nil
}

// awaitRelease waits until the source no longer counts the worker's consumer, and returns its last answer. A quorum queue
// counts it until it has applied the last acknowledgement, and the next count would take it for an application's.
func (w *worker) awaitRelease(ctx context.Context, q *queue) (amqp091.Queue, error) {
	for began := time.Now(); ; time.Sleep(retryEvery / 10) {
		if state, err := w.inspect(ctx, q); err != nil || state.Consumers == 0 || time.Since(began) > releasePatience {
			return state, err
		}
	}
}
