package sim

import (
	"io"
	"math"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// Credit is Run with consumers that go by credit, as the links of AMQP 1.0 do. They raise, lower and drain it at random.
// None may get a message beyond its credit, and no drain may end while the queue has a message for it.
func Credit(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.startCredited("sole", 1)
		c.startCredited("drained", 1)
		c.startCredited("competing", 3)

		p := c.newPipeline(c.declareNow("jobs", nil), c.declareNow("results", nil), "")
		c.newPublisher(p.jobs).start()
		worker := p.newWorker()
		worker.goByCredit()
		worker.start()
		p.collect()
	})
}

func (c *cluster) startCredited(name string, consumers int) {
	q := c.declareNow(name, nil)
	c.newPublisher(q).start()
	for range consumers {
		o := c.newConsumer(q)
		o.shared = consumers > 1
		o.goByCredit()
		o.start()
	}
}

func (o *consumer) goByCredit() { o.byCredit, o.gets, o.throttles = true, false, false }

// creditLink is a subscription's state if it goes by credit.
type creditLink struct {
	link       *broker.Subscription
	credit     int
	isDraining bool
	lastTag    uint64
}

func (s *subscription) attach() {
	s.send(func(ch *broker.Channel) {
		ch.Subscribe(broker.Consume{Queue: s.name(), NoAck: s.autoAck}, func(link *broker.Subscription, err *amqp.Error) {
			if s.link = link; s.ok(err) {
				s.keepChangingCredit()
			}
		})
	})
}

func (s *subscription) keepChangingCredit() {
	c := s.consumer.c
	s.changeCredit()
	if !s.closed {
		c.After(c.between(0, time.Second), s.keepChangingCredit)
	}
}

// changeCredit never lets the consumer hold more than its prefetch, which the history relies on.
func (s *subscription) changeCredit() {
	c := s.consumer.c
	s.send(func(*broker.Channel) {
		if s.link == nil || s.isDraining && !c.oneIn(10) {
			return
		}
		if !c.healed && c.oneIn(100) {
			s.detach()
			return
		}
		s.credit, s.isDraining = s.prefetch-len(s.holding), !c.healed && c.oneIn(3) // Each drain is an entry, so followers would never be level.
		if !c.healed && c.oneIn(4) {
			s.credit = c.rand.IntN(s.credit + 1)
		}
		s.link.SetCredit(s.credit)
		if asked := c.Now(); s.isDraining {
			s.link.Drain(func() { s.checkDrain(asked) })
		}
	})
}

func (s *subscription) detach() {
	link := s.link
	s.link = nil
	s.consumer.c.counts["links detached"]++
	link.Stop(s.lastTag)
	s.send(func(*broker.Channel) { // Its deliveries have been passed by then.
		link.Close(math.MaxUint64, func(*amqp.Error) {})
		s.abandon()
	})
}

func (s *subscription) useCredit(d broker.Delivery) {
	if s.credit, s.lastTag = s.credit-1, d.Tag; s.credit < 0 || s.link == nil {
		s.consumer.c.failf("%s: consumer %d got a message beyond its credit", s.queue.Name, s.index)
	}
}

func (s *subscription) checkDrain(asked time.Duration) {
	c, q, unused := s.consumer.c, s.queue, s.credit
	if s.credit, s.isDraining = 0, false; unused == 0 || s.shared || s.closed {
		return
	}
	c.counts["drains judged"]++
	for id, p := range q.Publishes {
		if p.Outcome == history.Confirmed && p.Answered < asked && !q.fates[id].delivered {
			c.failf("%s: a drain asked at %v left credit, but message %d was confirmed at %v", q.Name, asked, id, p.Answered)
		}
	}
}
