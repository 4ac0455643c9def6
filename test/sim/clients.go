package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// A body is bodyMark, the message's number in the run, and padding.
const bodyMark = "<drover-sim-body>"

// message is one publish. It has the same ID in each queue that it may reach.
type message struct {
	queues    []*queue
	id        uint32
	sizeBytes int
}

// publisher sends to one exchange and key, in confirm mode.
type publisher struct {
	c             *cluster
	exchange, key string
	user          string
	header        amqp.Header
	envelope      *amqp.Moved // if it publishes as a tool does
	queues        []*queue
	suits         func(*node) bool
	gapMax        time.Duration
	bodyBytesMin  int
	bodyBytesMax  int

	connection *connection
	channel    uint16
	unanswered int
	// winding says to stop, once a message has been confirmed.
	winding, stopped bool
}

const unansweredMax = 64

func (p *publisher) connect() {
	c := p.c
	c.connect(p.suits, func(k *connection) {
		p.connection, p.unanswered, p.channel = k, 0, uint16(len(p.queues[0].Channels))
		for _, q := range p.queues {
			q.Channels = append(q.Channels, history.Channel{Node: k.node.name, Opened: c.Now()})
		}
		k.onPublished, k.user = p.answered, p.user
		k.onEnd = func() {
			if p.connection = nil; !p.stopped {
				p.connect()
			}
		}
	})
}

// run publishes until the publisher has stopped.
func (p *publisher) run() {
	c := p.c
	switch k := p.connection; {
	case p.stopped:
		return
	case k == nil || k.closed:
	case c.oneIn(40) && !p.winding:
		k.abandon()
	case p.unanswered < unansweredMax && !p.winding:
		for range pick(c, 1, 1, 1, 2, 8) {
			p.publish()
		}
	case p.unanswered == 0:
		p.publish()
	}
	gapMax := p.gapMax
	if c.calm && !c.healed {
		gapMax *= 10 // Minutes at the storm's rate would leave more than the slowest queues can pass on in five.
	}
	c.After(c.between(0, gapMax), p.run)
}

func (p *publisher) publish() {
	c := p.c
	m := message{p.queues, uint32(len(p.queues[0].Publishes)), len(bodyMark) + 4 + max(p.bodyBytesMin, c.rand.IntN(1+p.bodyBytesMax))}
	for _, q := range p.queues {
		q.Publishes = append(q.Publishes, history.Publish{Sent: c.Now(), Channel: p.channel})
		q.fates = append(q.fates, fate{})
	}
	if q := p.queues[0]; q.priorities != nil {
		priority, _ := p.header.Priority()
		q.priorities = append(q.priorities, priority)
	}
	number, header := len(c.messages), p.header
	if w := p.queues[0].work; w != nil {
		header = w.drawKey(c)
	}
	c.messages = append(c.messages, m)
	body := binary.BigEndian.AppendUint32(append(make([]byte, 0, m.sizeBytes), bodyMark...), uint32(number))
	if body = body[:m.sizeBytes]; p.envelope != nil {
		moved := *p.envelope
		moved.Header, moved.Body = amqp.Properties{}.Encode(), body
		header, body = moved.Wrap()
	}
	p.unanswered++
	p.connection.send(func(ch *broker.Channel) {
		ch.Publish(amqp.NewMessage(p.exchange, p.key, header, body), false, uint64(number))
	})
}

func (p *publisher) answered(number uint64, saved bool) {
	c, m := p.c, p.c.messages[number]
	p.unanswered--
	for _, q := range m.queues {
		publish := &q.Publishes[m.id]
		publish.Answered = c.Now()
		switch steady := q.binding.since <= publish.Sent; {
		case !saved:
			publish.Outcome = history.Nacked
		case q.optional || q.unsynced:
			publish.Outcome = history.Confirmed
		case !steady || q.binding.changing:
			// Either routing would be right.
		case q.binding.absent:
			publish.Outcome = history.Unsent
		case !q.fates[m.id].saved:
			c.failf("%s: message %d is confirmed by %s, but is in no committed entry", q.Name, m.id, p.connection.node.name)
		default:
			publish.Outcome = history.Confirmed
		}
	}
	if !saved {
		c.counts["nacks"]++
		return
	}
	c.counts["confirms"]++
	if p.winding && p.unanswered == 0 {
		p.stopped = true
		p.connection.abandon()
	}
}

// consumer takes messages from one queue, by basic.consume or basic.get.
type consumer struct {
	c     *cluster
	queue *queue
	alias string // the name to consume from, if that history is of two queues
	suits func(*node) bool
	// shared says that the queue has other consumers.
	shared, gets, autoAck bool
	// declares says that the queue comes and goes, so each connection declares it.
	declares  bool
	prefetch  int
	throttles bool          // it keeps changing its channel's global prefetch
	workMax   time.Duration // how long a message takes
	args      amqp.Table
	// One message in so many is requeued, or rejected. Zero means none.
	requeues, rejects int
	// fails, if set, names further messages to requeue.
	fails func(id uint32) bool
	// pipeline is set for a worker, which publishes a result before each ack.
	pipeline *pipeline
	// steady says that it never hangs up by choice.
	steady bool
	// byCredit says that it is a link of AMQP 1.0: see credit.go.
	byCredit bool

	connection *connection
	stopped    bool
}

// subscription is one connection of a consumer.
type subscription struct {
	*consumer
	*connection
	index uint32
	// holding lists, oldest first, the deliveries that are not yet settled.
	holding []held
	creditLink
}

type held struct {
	delivery int // index into the queue's Deliveries
	tag      uint64
}

func (o *consumer) name() string { return cmp.Or(o.alias, o.queue.Name) }

func (o *consumer) start() {
	o.c.consumers = append(o.c.consumers, o)
	o.connect()
}

func (o *consumer) connect() {
	c, q := o.c, o.queue
	c.connect(o.suits, func(k *connection) {
		if o.stopped {
			k.abandon()
			return
		}
		s := &subscription{consumer: o, connection: k, index: uint32(len(q.Consumers))}
		o.connection = k
		window := o.prefetch
		if o.gets {
			window = 1
		} else if o.autoAck {
			window = 0
		}
		c.tell("%s: consumer %d connects to %s", q.Name, s.index, k.node.name)
		q.Consumers = append(q.Consumers, history.Consumer{Node: k.node.name, Started: c.Now(), Window: window, Shared: o.shared})
		k.onDelivery, k.onUnheard, k.onEnd = s.receive, s.overhear, s.end
		if o.pipeline != nil {
			o.pipeline.takeUp(k)
		}
		if o.gets {
			s.get()
			return
		}
		if o.byCredit {
			s.attach()
			return
		}
		k.toleratesNotFound = o.declares
		k.send(func(ch *broker.Channel) {
			if o.declares {
				ch.DeclareQueue(broker.QueueDeclare{Name: o.name(), Durable: true}, func(_ broker.QueueInfo, err *amqp.Error) { k.ok(err) })
			}
			ch.Qos(o.prefetch, 0, o.throttles, func(err *amqp.Error) { k.ok(err) })
			ch.Consume(broker.Consume{Queue: o.name(), NoAck: o.autoAck, Args: o.args}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	})
}

func (o *consumer) stop() {
	if o.stopped = true; o.connection != nil {
		o.connection.abandon()
	}
}

// end connects again at once, which is when overtaking would be easiest.
func (s *subscription) end() {
	for _, h := range s.holding {
		s.queue.Deliveries[h.delivery].Requeued = true
	}
	if s.holding = nil; !s.stopped {
		s.consumer.connect()
	}
}

func (s *subscription) get() {
	c := s.consumer.c
	asked, tally := c.Now(), c.takeTally(s.name())
	s.send(func(ch *broker.Channel) {
		ch.Get(s.name(), s.autoAck, func(d *broker.Delivery, err *amqp.Error) {
			switch {
			case !s.ok(err):
			case d == nil:
				s.checkEmpty(asked)
				tally.checkEmpty(c)
				c.After(c.between(0, time.Second), s.get)
			default:
				s.receive(*d)
			}
		})
	})
}

// checkEmpty requires of a queue with one reader, which has found it empty, that all
// that was confirmed by then has been dealt with. empty.go has the rules for any queue.
func (s *subscription) checkEmpty(asked time.Duration) {
	q := s.queue
	if s.shared || q.entrance != q.Name || q.source != nil {
		return
	}
	for id, p := range q.Publishes {
		if f := q.fates[id]; p.Outcome == history.Confirmed && p.Answered < asked && !f.acked && !f.rejected {
			s.consumer.c.failf("%s: a get asked at %v found it empty, but message %d was confirmed at %v", q.Name, asked, id, p.Answered)
		}
	}
}

func (s *subscription) receive(d broker.Delivery) {
	c, q := s.consumer.c, s.queue
	if c.counts["deliveries"]++; s.byCredit {
		s.useCredit(d)
	}
	s.send(func(ch *broker.Channel) { ch.Passed(d.Tag) })
	id := q.identify(c, d.Message.Body())
	c.checkDelay(q, id)
	c.checkWork(q, id, s.index, d.Message.Header())
	s.checkLease(id, d)
	s.holding = append(s.holding, held{len(q.Deliveries), d.Tag})
	q.Deliveries = append(q.Deliveries, history.Delivery{At: c.Now(), Message: id, Consumer: s.index, Redelivered: d.Redelivered})
	if s.autoAck {
		s.settle()
	} else if len(s.holding) == 1 {
		s.work()
	}
}

// overhear checks a delivery that no client reads. It could have been read, had the close come later.
func (s *subscription) overhear(d broker.Delivery) {
	c, q := s.consumer.c, s.queue
	number, ok := numberOf(d.Message.Body())
	if !ok || number >= len(c.messages) || !slices.Contains(c.messages[number].queues, q) {
		return
	}
	if id := c.messages[number].id; q.fates[id].delivered && !d.Redelivered && s.leaseOf(d).lasts() {
		c.failf("%s: %s could write message %d unflagged to a closed connection, after it was delivered", q.Name, s.node.name, id)
	}
}

// checkLease requires that an unflagged delivery can be written only as its message's first, however
// long it waits for its socket. The history keeps the queue's own flag, which makes its rules stricter.
func (s *subscription) checkLease(id uint32, d broker.Delivery) {
	c, q := s.consumer.c, s.queue
	if int(id) >= len(q.fates) {
		return
	}
	f := &q.fates[id]
	if f.firstLease != nil && f.firstLease.lasts() {
		c.failf("%s: message %d is delivered again, while its first delivery could still be written unflagged", q.Name, id)
	}
	if !d.Redelivered {
		if f.delivered && s.leaseOf(d).lasts() {
			c.failf("%s: %s could write message %d unflagged, after it was delivered elsewhere", q.Name, s.node.name, id)
		}
		f.firstLease = s.leaseOf(d)
	}
	f.delivered = true
}

func (s *subscription) work() {
	c := s.consumer.c
	if c.healed {
		c.After(time.Millisecond, s.settle)
	} else {
		c.After(c.between(0, s.workMax), s.settle)
	}
}

// settle deals with the oldest delivery.
func (s *subscription) settle() {
	c, q := s.consumer.c, s.queue
	if s.closed {
		return
	}
	h, outcome := s.holding[0], broker.Ack
	s.holding = s.holding[1:]
	d := &q.Deliveries[h.delivery]
	switch {
	case int(d.Message) >= len(q.fates):
	case s.requeues > 0 && c.oneIn(s.requeues), s.fails != nil && s.fails(d.Message):
		outcome, d.Requeued = broker.Requeue, true
	case s.rejects > 0 && c.oneIn(s.rejects):
		outcome = broker.Reject
		s.noteRejection(d.Message)
	default:
		if q.fates[d.Message].acked = true; s.pipeline != nil {
			s.pipeline.publishResult(s.connection, d.Message)
		}
	}
	if !s.autoAck {
		s.send(func(ch *broker.Channel) { ch.Settle(h.tag, false, outcome) })
	}
	switch {
	case !c.healed && !s.steady && c.oneIn(60):
		s.close()
	case s.gets:
		s.get()
	case len(s.holding) > 0:
		s.work()
	}
	if s.byCredit && (c.healed || c.oneIn(2)) {
		s.changeCredit()
	}
	if s.throttles && c.oneIn(5) {
		count := pick(c, 1, s.prefetch)
		s.send(func(ch *broker.Channel) { ch.Qos(count, 0, true, func(err *amqp.Error) { s.ok(err) }) })
	}
}
