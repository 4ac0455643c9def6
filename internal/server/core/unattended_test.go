package core

import (
	"strconv"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// awayWorker is a consumer of the queue q, behind the exchange work, on a node that is about to fail.
type awayWorker struct {
	*broadcaster
	worker *listener
	away   *machine
}

func (r *rig) awayWorker(kind string, args amqp.Table, q broker.QueueDeclare) awayWorker {
	s := awayWorker{broadcaster: r.broadcaster(r.nodes[0]), away: r.nodes[2]}
	s.must(func(done func(*amqp.Error)) {
		s.channel.DeclareExchange(broker.ExchangeDeclare{Name: "work", Type: kind, Args: args}, done)
	})
	q.Name = "q"
	r.declarer(s.away).create(q)
	s.worker = r.listen(s.away)
	s.bindToWork("q")
	if !s.isConfirmed("work", "1") {
		r.Fatal("the first job is nacked")
	}
	r.await("the first job", func() bool { return s.worker.got == 1 })
	s.create(broker.QueueDeclare{Name: "other", Durable: true})
	return s
}

func (s awayWorker) bindToWork(queue string) { s.bindTo("work", queue) }

func (s awayWorker) bindTo(exchange, queue string) {
	s.must(func(done func(*amqp.Error)) {
		s.channel.Bind(broker.Binding{Source: exchange, Destination: queue, Key: "1"}, done)
	})
}

func (s awayWorker) setCut(isCut bool) {
	s.away.cut = isCut
	s.r.RunFor(12 * time.Second)
}

func (s awayWorker) sendJobs(count int) (confirmed int) {
	for key := range count {
		if s.isConfirmed("work", strconv.Itoa(key)) {
			confirmed++
		}
	}
	return confirmed
}

func (s awayWorker) lengthOf(queue string) int {
	info, err := s.declare(broker.QueueDeclare{Name: queue, Passive: true})
	if err != nil {
		s.r.Fatal(err)
	}
	return int(info.Messages)
}

func TestAHashExchangePassesOverAnUnattendedQueue(t *testing.T) {
	for _, kind := range []string{routing.ConsistentHash, routing.ModulusHash} {
		eachSeed(t, 3, func(r *rig) {
			s := r.awayWorker(kind, nil, broker.QueueDeclare{AutoDelete: true})
			s.bindToWork("other")
			s.sendJobs(40)
			share := s.lengthOf("other")
			s.setCut(true)
			if confirmed, got := s.sendJobs(40), s.lengthOf("other")-share; confirmed != 40 || got != 40 {
				r.Errorf("%s: %d are confirmed, and the live queue got %d", kind, confirmed, got)
			}
			s.setCut(false)
			if confirmed, got := s.sendJobs(40), s.lengthOf("other")-share-40; confirmed != 40 || got != share {
				r.Errorf("%s: once the worker is back %d are confirmed, and the other queue got %d, whose share is %d", kind, confirmed, got, share)
			}
		})
	}
}

func TestAShortCutMovesNoKeys(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		s := r.awayWorker(routing.ConsistentHash, nil, broker.QueueDeclare{AutoDelete: true})
		s.bindToWork("other")
		s.sendJobs(8)
		share := s.lengthOf("other")
		s.away.cut = true
		began := s.node.loop.Now()
		for round := 2; s.node.loop.Now() < began+15*time.Second; round++ {
			r.RunFor(100 * time.Millisecond)
			passed := s.node.loop.Now() - began
			s.away.cut = passed < 9*time.Second
			if confirmed := s.sendJobs(8); confirmed != 8 || s.lengthOf("other") != round*share {
				r.Fatalf("after %v, %d are confirmed, and the other queue has %d in place of %d", passed, confirmed, s.lengthOf("other"), round*share)
			}
		}
	})
}

func TestAnUnattendedQueueIsChosenIfNoOtherIsBound(t *testing.T) {
	for _, kind := range []string{routing.ConsistentHash, routing.ModulusHash, routing.LocalRandom} {
		r := newRig(t, 1, 3)
		s := r.idleWorker(kind, amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
		s.bindTo("amq.fanout", "other")
		s.setCut(true)
		confirmed := s.sendJobs(5)
		s.must(s.channel.TxSelect)
		s.sendJobs(1)
		s.must(s.channel.TxCommit)
		if kept := s.keptAtEnd(); confirmed != 5 || kept != 6 || s.lengthOf("other") != 0 {
			t.Errorf("%s: %d are confirmed, %d are kept, and the alternate got %d", kind, confirmed, kept, s.lengthOf("other"))
		}
	}
}

func TestARandomExchangePassesOverAnUnattendedQueue(t *testing.T) {
	for _, q := range []broker.QueueDeclare{{AutoDelete: true}, {Args: amqp.Table{"x-expires": int64(20_000)}}} {
		eachSeed(t, 3, func(r *rig) {
			s := r.awayWorker(routing.LocalRandom, nil, q)
			s.bindToWork("other")
			s.setCut(true)
			r.RunFor(time.Minute)
			if confirmed, got := s.sendJobs(40), s.lengthOf("other"); confirmed != 40 || got != 40 {
				r.Errorf("%+v: %d are confirmed, and the live queue got %d", q, confirmed, got)
			}
		})
	}
}

func TestDeadLettersPassOverAnUnattendedQueue(t *testing.T) {
	r := newRig(t, 1, 3)
	s := r.awayWorker(routing.ConsistentHash, nil, broker.QueueDeclare{AutoDelete: true})
	s.bindToWork("other")
	s.subscribe(broker.QueueDeclare{Name: "source", Durable: true, Args: amqp.Table{"x-message-ttl": int64(1), "x-dead-letter-exchange": "work"}})
	s.setCut(true)
	for key := range 40 {
		s.isConfirmed("amq.fanout", strconv.Itoa(key))
	}
	if r.RunFor(3 * time.Second); s.lengthOf("other") != 40 {
		t.Errorf("%d of 40 letters have arrived", s.lengthOf("other"))
	}
}

func TestAnUnattendedQueueTakesNoShareOfItsVHostsLimits(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		s := r.awayWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
		for _, l := range []meta.Limit{{Kind: meta.MaxQueues, Value: 2}, {Kind: meta.MaxStoredBytes, Value: 1 << 20}} {
			l.Tenant.VHost = "/"
			r.do(s.node, meta.SetLimit{Limit: l})
		}
		s.setCut(true)
		if _, err := r.declarer(s.node).declare(broker.QueueDeclare{Name: "again", AutoDelete: true}); err != nil {
			r.Error(err)
		}
		if _, err := r.declarer(s.node).declare(broker.QueueDeclare{Name: "surplus"}); err == nil {
			r.Error("the limit of queues does not hold")
		}
		for i := range 30 {
			s.saved = false
			s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage("work", "", nil, make([]byte, 100<<10)), false, 1) })
			if r.RunFor(3 * time.Second); !s.saved {
				r.Fatalf("broadcast %d is not confirmed", i)
			}
		}
	})
}

func TestAQueueStaysUnattendedUntilItEnds(t *testing.T) {
	staysUnattended(t, broker.QueueDeclare{Args: amqp.Table{"x-expires": int64(10_000)}})
}

func staysUnattended(t *testing.T, q broker.QueueDeclare, flags ...func(*Config)) {
	eachSeed(t, 3, func(r *rig) {
		s := r.awayWorker(routing.ConsistentHash, nil, q)
		s.bindToWork("other")
		r.crash(s.away)
		r.RunFor(20 * time.Second)
		r.start(s.away)
		r.RunFor(4 * time.Second)
		if confirmed, got := s.sendJobs(10), s.lengthOf("other"); confirmed != 10 || got != 10 {
			r.Errorf("%d are confirmed, and the live queue got %d", confirmed, got)
		}
		if _, err := s.declare(broker.QueueDeclare{Name: "q", AutoDelete: q.AutoDelete, Args: q.Args}); err != nil {
			r.Fatal(err)
		}
		r.RunFor(3 * time.Second)
		if s.sendJobs(10); s.lengthOf("other") == 20 {
			r.Errorf("its keys have not returned after a declare")
		}
	}, flags...)
}

// The publisher never pauses, and the queue has a backlog to hand over. So some publish is sure to meet its end.
func TestNoJobIsNackedWhileADeadSubscribersQueueEnds(t *testing.T) {
	r := newRig(t, 1, 3)
	s := r.idleWorker("direct", withAlternate, broker.QueueDeclare{AutoDelete: true})
	s.bindTo("amq.fanout", "other")
	r.crash(s.away)
	r.RunFor(12 * time.Second)
	for range 100 {
		if !s.isConfirmed("work", "1") {
			t.Fatal("a job is refused long before the end")
		}
	}
	r.start(s.away)
	nacked := 0
	for until := r.Now() + 10*time.Second; r.Now() < until; {
		if !s.isConfirmed("work", "1") {
			nacked++
		}
	}
	if s.lengthOf("other") == 0 {
		t.Fatal("the queue has not ended")
	}
	if nacked > 0 {
		t.Errorf("%d jobs are nacked", nacked)
	}
}
