package migrate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/amqp/verbatim"
)

// sender publishes to one queue of the target, and to no other.
//
// Drover takes a message in an envelope, with its first exchange and routing key. At RabbitMQ the
// routing key is kept by publishing through a fanout exchange that leads only to the queue.
type sender struct {
	job   *Job
	link  *link
	queue *queue

	channel *verbatim.Channel
	closed  <-chan *amqp091.Error
	returns <-chan amqp091.Return
	fanout  string // empty for Drover
	// These two are for watchTarget.
	lookAt      time.Time
	isTightened bool
}

func (w *worker) newSender(q *queue) *sender { return &sender{job: w.job, link: &w.to, queue: q} }

// open makes sure that there is a channel, and that the queue exists.
func (s *sender) open() error {
	if s.channel != nil && !s.channel.IsClosed() {
		return nil
	}
	ch, err := s.link.channel(s.queue.VHost)
	if err != nil {
		return err
	}
	s.closed, s.returns = ch.Watch(s.queue.window)
	if _, err := look(ch, s.queue.Name); err != nil {
		return err
	}
	if !s.job.toProduct.isDrover {
		// The name is the same in each run, so that a later one deletes what a killed one has left.
		s.fanout = fmt.Sprintf("%s.%x", ownName, sha256.Sum224([]byte(s.queue.Name)))
		if err := ch.DeclareExchange(s.fanout, amqp091.ExchangeFanout); err != nil {
			return err
		}
		if err := ch.BindQueue(s.queue.Name, "", s.fanout, nil); err != nil {
			return err
		}
	}
	s.channel = ch
	return ch.Confirm()
}

func (s *sender) close() {
	if s.channel == nil {
		return
	}
	if s.fanout != "" {
		_ = s.channel.DeleteExchange(s.fanout) // One that stays does no harm.
	}
	_ = s.channel.Close()
}

// send publishes a batch, and divides it into what was confirmed and the rest. The error says why there is a rest.
func (s *sender) send(batch []message) (confirmed, rest []message, err error) {
	s.channel.Send(patience, func(publish verbatim.Publish) {
		confirms := make([]*amqp091.DeferredConfirmation, len(batch))
		for i := 0; i < len(batch) && err == nil; i++ {
			confirms[i], err = publish(s.address(batch[i], i > 0))
		}
		for i, m := range batch {
			if confirms[i] != nil && confirms[i].Wait() {
				confirmed = append(confirmed, m)
			} else {
				rest = append(rest, m)
			}
		}
	})
	var returns verbatim.Returns
	returns.Take(s.returns)
	switch {
	case returns.Unroutable > 0: // A broker confirms a message that it has no queue for, but returns it first.
		return nil, batch, &amqp091.Error{Code: amqp091.NoRoute, Reason: "the queue has been deleted", Server: true}
	case len(rest) == 0:
		return confirmed, nil, nil
	case returns.Full == len(rest):
		return confirmed, rest, errFull
	}
	for i := range rest {
		rest[i].mayRepeat = true
	}
	return confirmed, rest, cmp.Or(s.whyUnconfirmed(), err, errors.New("the queue does not confirm: it may be full, or lack a majority"))
}

func (s *sender) whyUnconfirmed() error {
	select {
	case reason := <-s.closed:
		if reason != nil {
			return reason
		}
	default:
		if s.queue.killsRefused && !s.job.toProduct.isDrover && !s.channel.IsClosed() {
			return errKilled
		}
	}
	return nil
}

// address returns where to publish a message, and in which form. It follows another of its batch, or is the first.
func (s *sender) address(m message, follows bool) (exchange, key string, _ amqp091.Publishing) {
	if m.mayRepeat {
		m.Flags |= amqp.MayRepeat
		// Drover flags the message too, so it does without the header if that would not fit.
		if h := m.Header.WithField(RepeatHeader, true); len(h) <= amqp.HeaderBytesMax || !s.job.toProduct.isDrover {
			m.Header = h
		}
	}
	q := s.queue
	switch sentDirectly := m.Exchange == "" && m.Key == q.Name && !m.Header.HasField(routing.CC); {
	case s.job.toProduct.isDrover:
		if follows {
			m.Flags |= amqp.FollowsLast
		}
		if q.sourceRanking != strictly {
			m.Flags |= amqp.RanksFirst
		}
		return "", q.Name, verbatim.Publishing(m.Wrap())
	case sentDirectly: // Applications would believe the header, whoever had set it.
		return "", q.Name, verbatim.Publishing(m.Header.WithoutField(amqp.OriginField), m.Body)
	}
	return s.fanout, m.Key, verbatim.Publishing(m.Header.WithField(amqp.OriginField, []any{m.Exchange, m.Key}), m.Body)
}
