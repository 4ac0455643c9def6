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

// keptAtEnd waits until the worker's queue has gone, and counts the letters in quarantine.
func (s awayWorker) keptAtEnd() int {
	s.r.RunFor(7 * time.Minute)
	if _, err := s.r.declarer(s.node).declare(broker.QueueDeclare{Name: "q", Passive: true}); err == nil {
		s.r.Fatal("the dead worker's queue is still there")
	}
	info, _ := s.r.declarer(s.node).declare(broker.QueueDeclare{Name: meta.QuarantineQueue, Passive: true})
	return int(info.Messages)
}

func (s awayWorker) sendMandatory(exchange, key string) {
	s.answered = false
	s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage(exchange, key, nil, nil), true, 1) })
	if s.r.await("a confirm", func() bool { return s.answered }); !s.saved || s.returned {
		s.r.Fatal("a mandatory message is nacked or returned")
	}
}

// idleWorker holds no job, so its queue has only what is sent later.
func (r *rig) idleWorker(kind string, args amqp.Table, q broker.QueueDeclare) awayWorker {
	s := r.awayWorker(kind, args, q)
	s.away.loop.Post(func() { s.worker.of.channel.Settle(1, false, broker.Ack) })
	r.RunFor(time.Second)
	return s
}

func TestJobsThatAreConfirmedJustAfterAWorkersNodeFailsAreKept(t *testing.T) {
	for _, q := range []broker.QueueDeclare{
		{AutoDelete: true},
		{Args: amqp.Table{"x-expires": int64(20_000)}},
		{AutoDelete: true, Args: amqp.Table{"x-max-priority": int64(3), "x-dead-letter-exchange": "amq.direct"}},
	} {
		eachSeed(t, 3, func(r *rig) {
			s := r.idleWorker(routing.ConsistentHash, nil, q)
			s.bindToWork("other")
			s.bindTo("amq.fanout", "q")
			r.crash(s.away)
			confirmed := s.sendJobs(40)
			s.broadcast(false)
			if kept := s.keptAtEnd(); kept == 0 || s.lengthOf("other")+kept != confirmed {
				r.Errorf("%+v: %d are confirmed, the live queue got %d, and the quarantine %d", q, confirmed, s.lengthOf("other"), kept)
			}
		})
	}
}

func TestAMandatoryMessageDoesNotEndWithADeadWorkersQueue(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	s.setCut(true)
	s.r.RunFor(time.Minute)
	s.sendMandatory("work", "")
	s.sendMandatory("", "q")
	if kept := s.keptAtEnd(); kept != 2 {
		t.Errorf("%d of 2 are kept", kept)
	}
}

const storedBytesMax = 1 << 20

func (s awayWorker) limitVHost() {
	s.r.do(s.node, meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedBytesMax}})
}

// sendUntilHeld sends mandatory messages of a tenth of that limit, and counts those that are confirmed before one has to wait.
func (s awayWorker) sendUntilHeld(exchange, key string, most int) int {
	for sent := range most {
		s.answered = false
		s.node.loop.Post(func() {
			s.channel.Publish(amqp.NewMessage(exchange, key, nil, make([]byte, storedBytesMax/10)), true, 1)
		})
		if s.r.RunFor(3 * time.Second); !s.answered || !s.saved || s.returned {
			return sent
		}
	}
	return most
}

func TestAMandatoryMessageIsKeptUnderAVHostsLimit(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	s.limitVHost()
	s.setCut(true)
	if sent, kept := s.sendUntilHeld("work", "", 30), s.keptAtEnd(); sent != 30 || kept != 30 {
		t.Errorf("of three times the limit, %d messages are confirmed, and %d kept", sent, kept)
	}
	if sent := s.sendUntilHeld("", "other", 20); sent < 8 || sent > 11 {
		t.Errorf("the vhost then has room for %d tenths of its limit", sent)
	}
}

func TestAMandatoryMessageIsKeptIfItsCCNamesNoOtherQueue(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	s.setCut(true)
	header := amqp.Properties{Headers: amqp.Table{routing.CC: []any{"q", "missing"}}}.Encode()
	s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage("", "q", header, nil), true, 1) })
	if kept := s.keptAtEnd(); kept != 1 {
		t.Errorf("%d are kept", kept)
	}
}

func TestWhatAnAlternateWouldHaveGotIsKept(t *testing.T) {
	for name, send := range waysToWork {
		s := newRig(t, 1, 3).idleWorker("fanout", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
		s.bindTo("amq.fanout", "other")
		s.away.cut = true
		s.r.RunFor(6 * time.Second)
		s.sendJobs(1)
		s.setCut(true)
		send(s)
		if kept := s.keptAtEnd(); kept != 2 || s.lengthOf("other") != 0 {
			t.Errorf("of an early publish and %s, %d are kept, and the alternate got %d", name, kept, s.lengthOf("other"))
		}
	}
}

func TestAMessageThatMatchesTwoBindingsOfOneQueueIsKept(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker("topic", amqp.Table{"alternate-exchange": "amq.fanout"}, broker.QueueDeclare{AutoDelete: true})
	s.must(func(done func(*amqp.Error)) {
		s.channel.Bind(broker.Binding{Source: "work", Destination: "q", Key: "#"}, done)
	})
	s.r.crash(s.away)
	if !s.isConfirmed("work", "1") || s.keptAtEnd() != 1 {
		t.Error("it is nacked, or has gone with its queue")
	}
}

func TestAnUnattendedQueuesLimitsDropNothingThatAnAlternateWouldHaveGot(t *testing.T) {
	for _, args := range []amqp.Table{{"x-message-ttl": int64(5000)}, {"x-max-length": int64(2)}, {"x-max-length": int64(2), "x-overflow": "reject-publish-dlx"}} {
		s := newRig(t, 1, 3).idleWorker("direct", withAlternate, broker.QueueDeclare{AutoDelete: true, Args: args})
		s.r.RunFor(3 * time.Second)
		s.setCut(true)
		confirmed := 0
		for range 5 {
			if s.isConfirmed("work", "1") {
				confirmed++
			}
		}
		if s.isConfirmed("", "q") && args["x-message-ttl"] == nil { // It has no alternate, so its TTL applies.
			confirmed++
		}
		s.must(func(done func(*amqp.Error)) {
			s.channel.Bind(broker.Binding{Source: "amq.fanout", Destination: "q"}, done)
		})
		s.isConfirmed("amq.fanout", "")
		if kept := s.keptAtEnd(); confirmed == 0 || kept != confirmed {
			t.Errorf("with %v, %d of %d are kept", args, kept, confirmed)
		}
	}
}

func TestOnlyBroadcastsEndWithADeadSubscribersQueue(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	s.setCut(true)
	s.isConfirmed("", "q")
	s.sendJobs(1)
	waysToWork["a dead letter"](s)
	s.bindToWork("other")
	s.sendMandatory("work", "")
	if kept := s.keptAtEnd(); kept != 1 {
		t.Errorf("%d are in quarantine, and one was sent to the queue by its name", kept)
	}
}

func TestAWorkerThatLeavesStrandsNothing(t *testing.T) {
	s := newRig(t, 1, 3).idleWorker(routing.ConsistentHash, nil, broker.QueueDeclare{AutoDelete: true})
	s.sendJobs(3)
	s.sendMandatory("", "q")
	s.away.loop.Post(func() { s.worker.of.channel.Close(func() {}) })
	if kept := s.keptAtEnd(); kept != 0 {
		t.Errorf("%d are in quarantine", kept)
	}
}

func TestADeepBacklogIsKeptWhileMoreArrives(t *testing.T) {
	const backlog = 30_000
	s := newRig(t, 1, 3).idleWorker("fanout", nil, broker.QueueDeclare{AutoDelete: true})
	r, answers := s.r, &mandatoryAnswers{}
	s.setCut(true)
	s.Sink = answers
	send := func(count int) {
		s.node.loop.Post(func() {
			for i := range count {
				s.channel.Publish(amqp.NewMessage("work", strconv.Itoa(i), nil, nil), true, 1)
			}
		})
	}
	for range backlog / 1000 {
		send(1000)
		r.RunFor(time.Second)
	}
	r.crash(s.away)
	s.away.cut = false
	r.start(s.away)
	for range 2000 {
		send(1)
		r.RunFor(5 * time.Millisecond)
	}
	if kept := s.keptAtEnd(); kept < backlog || answers.returned == 0 || kept != answers.saved-answers.returned {
		t.Errorf("%d are kept of %+v", kept, *answers)
	}
}

// mandatoryAnswers counts a returned message as saved too.
type mandatoryAnswers struct {
	waryBase
	saved, returned int
}

func (a *mandatoryAnswers) Returned(amqp.Message) { a.returned++ }

func (a *mandatoryAnswers) Published(_ uint64, _ int, isSaved bool) {
	if isSaved {
		a.saved++
	}
}

func TestARelaysEventThatAnotherSubscriberHasSavedIsNotQuarantined(t *testing.T) {
	const jobs = 2000
	eachSeed(t, 3, func(r *rig) {
		s := r.idleWorker("fanout", withAlternate, broker.QueueDeclare{AutoDelete: true})
		s.bindToWork("other")
		s.create(broker.QueueDeclare{Name: "relay", AutoDelete: true})
		s.Sink = &mandatoryAnswers{}
		s.node.loop.Post(func() {
			for range jobs {
				s.channel.Publish(amqp.NewMessage("", "relay", nil, nil), false, 1)
			}
		})
		r.RunFor(5 * time.Second)
		d := r.declarer(s.node)
		d.Sink = &steadyRelay{channel: d.channel, node: s.node}
		d.must(func(done func(*amqp.Error)) {
			d.channel.Consume(broker.Consume{Queue: "relay"}, func(_ string, err *amqp.Error) { done(err) })
		})
		r.RunFor(time.Second)
		s.away.loop.Post(func() { s.worker.of.conn.Close(nil) })
		kept := s.keptAtEnd()
		if saved := s.lengthOf("other"); saved != jobs {
			r.Fatalf("the durable subscriber has %d of %d", saved, jobs)
		}
		if kept > 0 {
			r.Errorf("the quarantine has %d events that the durable subscriber has too", kept)
		}
	})
}
