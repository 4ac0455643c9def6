package power

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const (
	window = 16
	// A stream sends at most roundMax messages between two faults, which bounds the disks' memory.
	roundMax = 2000
	// delay is long enough for most cuts to find delayed messages waiting.
	delay = 3 * time.Second
)

// stream is a queue, a publisher that numbers its messages and sends none twice, and a consumer.
type stream struct {
	queue string
	// A stream is plain, or has so many priorities, or goes through a delayed exchange.
	priorities int
	delayed    bool
	// diesIn names a queue from which its messages come as dead letters. With lengthMax, its own refuses more than so many.
	diesIn    string
	lengthMax int

	mu         sync.Mutex
	sendBelow  int
	sentAt     []time.Time
	confirmed  map[int]bool
	deliveries []delivery
}

type delivery struct {
	number      int
	at          time.Time
	redelivered bool
	garbled     bool
}

func (s *stream) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stream) body(number int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "<%s %07d>", s.queue, number), 200)
}

func (s *stream) priority(number int) uint8 { return uint8(number % max(s.priorities, 1)) }

func (s *stream) declare(t *testing.T, ch *amqp.Channel) {
	s.confirmed = map[int]bool{}
	kind, exchangeArguments, queueArguments := "direct", amqp.Table{}, amqp.Table{}
	if s.delayed {
		kind, exchangeArguments["x-delayed-type"] = "x-delayed-message", "direct"
	}
	if s.priorities > 0 {
		queueArguments["x-max-priority"] = s.priorities
	}
	if s.lengthMax > 0 {
		queueArguments["x-max-length"], queueArguments["x-overflow"] = s.lengthMax, "reject-publish"
	}
	must(t, ch.ExchangeDeclare(s.queue, kind, true, false, false, false, exchangeArguments))
	declare := func(queue, exchange string, arguments amqp.Table) {
		_, err := ch.QueueDeclare(queue, true, false, false, false, arguments)
		must(t, err)
		must(t, ch.QueueBind(queue, s.queue, exchange, false, nil))
	}
	exchange := s.queue
	if s.diesIn != "" {
		exchange = "amq.direct"
		declare(s.diesIn, s.queue, amqp.Table{"x-max-length": 0, "x-dead-letter-exchange": exchange})
	}
	declare(s.queue, exchange, queueArguments)
}

// stayConnected gives use a channel on one node after another, until ctx ends.
func stayConnected(ctx context.Context, urls []string, use func(*amqp.Channel)) {
	for turn := 0; ctx.Err() == nil; turn++ {
		if conn, err := amqp.Dial(urls[turn%len(urls)]); err == nil {
			keep := context.AfterFunc(ctx, func() { conn.Close() })
			if ch, err := conn.Channel(); err == nil {
				use(ch)
			}
			keep()
			conn.Close()
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// next numbers a message, unless the round's are used up.
func (s *stream) next() (number int, ok bool) {
	s.locked(func() {
		if number, ok = len(s.sentAt), len(s.sentAt) < s.sendBelow; ok {
			s.sentAt = append(s.sentAt, time.Now())
		}
	})
	return number, ok
}

func (s *stream) publish(ch *amqp.Channel) {
	var answers sync.WaitGroup
	defer answers.Wait()
	unanswered := make(chan struct{}, window)
	for err := ch.Confirm(false); err == nil && !ch.IsClosed(); time.Sleep(2 * time.Millisecond) {
		number, ok := s.next()
		if !ok {
			continue
		}
		m := amqp.Publishing{MessageId: strconv.Itoa(number), Priority: s.priority(number), Body: s.body(number)}
		if s.delayed {
			m.Headers = amqp.Table{"x-delay": delay.Milliseconds()}
		}
		unanswered <- struct{}{}
		var answer *amqp.DeferredConfirmation
		if answer, err = ch.PublishWithDeferredConfirm(s.queue, s.queue, false, false, m); err != nil {
			return
		}
		answers.Go(func() {
			if answer.Wait() {
				s.locked(func() { s.confirmed[number] = true })
			}
			<-unanswered
		})
	}
}

func (s *stream) consume(ch *amqp.Channel) {
	if ch.Qos(100, 0, false) != nil {
		return
	}
	deliveries, err := ch.Consume(s.queue, "", false, false, false, false, nil)
	if err != nil {
		return
	}
	for d := range deliveries {
		number, _ := strconv.Atoi(d.MessageId) // If this fails, the body does not match.
		garbled := !bytes.Equal(d.Body, s.body(number)) || d.Priority != s.priority(number)
		s.locked(func() { s.deliveries = append(s.deliveries, delivery{number, time.Now(), d.Redelivered, garbled}) })
		_ = d.Ack(false) // If this fails, the message comes again.
	}
}

// missing returns the confirmed messages that have not been delivered.
func (s *stream) missing() (numbers []int) {
	s.locked(func() {
		delivered := make([]bool, len(s.sentAt))
		for _, d := range s.deliveries {
			if !d.garbled {
				delivered[d.number] = true
			}
		}
		for number := range s.confirmed {
			if !delivered[number] {
				numbers = append(numbers, number)
			}
		}
	})
	slices.Sort(numbers)
	return numbers
}

// check judges the deliveries, once the clients have stopped. A stream with priorities must have had no consumer while it was published to.
func (s *stream) check() error {
	seen, last := map[int]bool{}, -1
	for _, d := range s.deliveries {
		switch {
		case d.garbled:
			return fmt.Errorf("message %d is garbled", d.number)
		case seen[d.number] && !d.redelivered:
			return fmt.Errorf("message %d was repeated without the flag", d.number)
		case s.delayed && d.at.Sub(s.sentAt[d.number]) < delay*9/10:
			return fmt.Errorf("message %d came after only %v", d.number, d.at.Sub(s.sentAt[d.number]))
		case seen[d.number] || !s.confirmed[d.number] || s.delayed:
		case last >= 0 && !s.precedes(last, d.number):
			return fmt.Errorf("message %d came after message %d", d.number, last)
		default:
			last = d.number
		}
		seen[d.number] = true
	}
	return nil
}

func (s *stream) precedes(a, b int) bool {
	return s.priority(a) > s.priority(b) || s.priority(a) == s.priority(b) && a < b
}
