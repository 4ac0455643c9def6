package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/history"
)

const (
	requeueOneIn = 10
	pollDelay    = 100 * time.Millisecond
)

// consumer is a connection whose subscriptions share one channel.
type consumer struct {
	engine *Engine
	queues []*queue
}

func (c *consumer) serve(l *link) error {
	ctx, stop := context.WithCancelCause(context.Background())
	s := &session{consumer: c, link: l, ctx: ctx, stop: stop}
	stop(s.subscribeAll())
	l.close()
	s.readers.Wait()
	return context.Cause(ctx)
}

// session is one life of a consumer's connection. It ends when any subscription does.
type session struct {
	*consumer
	link    *link
	ctx     context.Context
	stop    context.CancelCauseFunc
	readers sync.WaitGroup
}

func (s *session) subscribeAll() error {
	ch, err := s.link.Channel()
	if err != nil {
		return err
	}
	closed := ch.NotifyClose(make(chan *amqp.Error, 1))
	go func() { s.stop(fmt.Errorf("%s closed a consumer: %v", s.link.endpoint.Name, <-closed)) }()
	if err := ch.Qos(s.engine.spec.Prefetch, 0, false); err != nil {
		return err
	}
	if err := s.subscribe(ch, false); err != nil {
		return err
	}
	select {
	case <-s.engine.backlogs.released:
		if err := s.subscribe(ch, true); err != nil {
			return err
		}
	case <-s.ctx.Done():
	}
	<-s.ctx.Done()
	return nil
}

// subscribe starts consuming the queues that have a backlog, or those that have none.
func (s *session) subscribe(ch *amqp.Channel, backlogged bool) error {
	for i, q := range s.queues {
		if (q.target.backlog > 0) != backlogged {
			continue
		}
		sub := &subscription{session: s, queue: q, index: -1, started: s.engine.Now()}
		if q.polled {
			s.readers.Go(func() { s.stop(sub.poll()) })
			continue
		}
		// No waiting for the answer: a queue without a majority must not hold up the next.
		deliveries, err := ch.Consume(q.name, fmt.Sprint("c", i), false, false, false, true, nil)
		if err != nil {
			return err
		}
		s.readers.Go(func() {
			for d := range deliveries {
				sub.receive(&d)
			}
			if !ch.IsClosed() {
				s.stop(fmt.Errorf("%s cancelled the consumer of %s", s.link.endpoint.Name, q.name))
			}
		})
	}
	return nil
}

type subscription struct {
	*session
	queue   *queue
	index   int // in queue.consumers, from the first delivery on
	started history.Time
}

// poll consumes with basic.get, on its own channel because each call blocks it.
func (s *subscription) poll() error {
	ch, err := s.link.Channel()
	if err != nil {
		return err
	}
	for {
		d, ok, err := ch.Get(s.queue.name, false)
		switch {
		case err != nil:
			return err
		case ok:
			s.receive(&d)
		case !sleep(s.ctx, pollDelay):
			return nil
		}
	}
}

// receive records a delivery and answers it. An answer that fails ends the session anyway.
func (s *subscription) receive(d *amqp.Delivery) {
	q, e := s.queue, s.engine
	if q.target.backlog > 0 {
		e.paceBacklog(s.ctx, q)
	}
	id, intact := e.bodies.identify(d.Body, q.target)
	requeue := intact && q.requeues && rand.IntN(requeueOneIn) == 0
	q.mu.Lock()
	if s.index < 0 {
		s.index = len(q.consumers)
		q.consumers = append(q.consumers, s.describe())
	}
	if last := q.deliveries.len - 1; last >= 0 {
		q.longestGap = max(q.longestGap, e.Now()-q.deliveries.at(last).At)
	}
	if intact {
		q.deliveries.append(history.Delivery{At: e.Now(), Message: id, Consumer: uint16(s.index), Redelivered: d.Redelivered, Requeued: requeue})
	} else {
		q.garbled++
	}
	if intact && !requeue {
		q.markSettled(id)
	}
	q.mu.Unlock()
	e.delivered.Add(1)
	if requeue {
		d.Nack(false, true)
	} else {
		d.Ack(false)
	}
}

func (s *subscription) describe() history.Consumer {
	c := history.Consumer{
		Node: s.link.endpoint.Name, Started: s.started, Window: s.engine.spec.Prefetch,
		Shared: s.queue.competing || s.engine.spec.AllowOvertaking,
	}
	if s.queue.polled {
		c.Window = 1
	}
	return c
}
