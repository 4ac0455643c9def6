package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// listener consumes from the queue "q", and acks nothing.
type listener struct {
	broker.Sink
	of             *declarer
	got, cancelled int
	failed         *amqp.Error
}

func (l *listener) Deliver(broker.Delivery) { l.got++ }
func (l *listener) Cancelled(string)        { l.cancelled++ }
func (l *listener) Failed(err *amqp.Error)  { l.failed = err }
func (l *listener) Ping(answered func())    { answered() }

func (r *rig) listen(n *machine) *listener {
	d := r.declarer(n)
	l := &listener{of: d}
	d.Sink = l
	d.must(func(done func(*amqp.Error)) {
		d.channel.Consume(broker.Consume{Queue: "q"}, func(_ string, err *amqp.Error) { done(err) })
	})
	return l
}

// leasedQueue binds a non-durable auto-delete queue on home to amq.fanout, and gives it one message from another node.
func (r *rig) leasedQueue(home *machine) *broadcaster {
	b := r.broadcaster(except(r.nodes, home)[0])
	r.declarer(home).subscribe(broker.QueueDeclare{Name: "q", AutoDelete: true})
	b.broadcast(false)
	return b
}

func (b *broadcaster) expectTheQueue() broker.QueueInfo {
	b.r.Helper()
	info, err := b.r.declarer(b.node).declare(broker.QueueDeclare{Name: "q", Passive: true})
	if err != nil {
		b.r.Fatal(err)
	}
	return info
}

func TestADeadSubscribersAutoDeleteQueueDoesNotStopABroadcast(t *testing.T) {
	for name, c := range map[string]struct{ leadsMetadata, consumes bool }{
		"a subscriber":             {false, true},
		"on the metadata's leader": {true, true},
		"before it has consumed":   {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				away := r.metadataLeader()
				if !c.leadsMetadata {
					away = except(r.nodes, away)[0]
				}
				b := r.leasedQueue(away)
				b.subscribe(broker.QueueDeclare{Name: "orders", Durable: true})
				if c.consumes {
					r.listen(away)
				}
				r.crash(away)
				began := r.Now()
				b.broadcast(false)
				if took := r.Now() - began; !b.saved || took < 10*time.Second || took > 15*time.Second { // A refusal must not shorten the lease.
					r.Errorf("after %v, confirmed is %v", took, b.saved)
				}
			}, underThird)
		})
	}
}

func TestAnAutoDeleteQueueComesBackWithANodeThatHasNotBeenGivenUp(t *testing.T) {
	for name, prepare := range map[string]func(r *rig, here, away *machine) time.Duration{
		"within the lease": func(*rig, *machine, *machine) time.Duration { return 8 * time.Second },
		"in maintenance": func(r *rig, here, away *machine) time.Duration {
			r.do(here, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{r.record(away).Name}}, On: true})
			return 50 * time.Second
		},
		"after an orderly stop, with nowhere to move": func(r *rig, here, away *machine) time.Duration {
			for _, n := range except(r.nodes, away) {
				r.do(here, meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{r.record(n).Name}}, On: true})
			}
			away.loop.Post(away.StepDown)
			r.RunFor(2 * time.Second)
			return 50 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				away := except(r.nodes, r.metadataLeader())[0]
				b := r.leasedQueue(away)
				downFor := prepare(r, b.node, away)
				r.stop(away)
				r.RunFor(downFor)
				r.start(away)
				r.converge(b.node)
				if info := b.expectTheQueue(); info.Messages != 1 {
					r.Errorf("the queue is %+v", info)
				}
			}, underThird)
		})
	}
}

func TestAConsumerOnAnotherNodeKeepsAnAutoDeleteQueuePastItsNodesLease(t *testing.T) {
	for i := range 3 { // One of them leads the metadata.
		eachSeed(t, 3, func(r *rig) {
			away := r.nodes[i]
			b := r.leasedQueue(away)
			l := r.listen(b.node)
			r.RunFor(30 * time.Second)
			away.loop.Pause()
			r.RunFor(50 * time.Second)
			away.loop.Resume()
			b.broadcast(false)
			r.await("both messages", func() bool { return l.got == 2 })
		}, underThird)
	}
}

func TestAnAutoDeleteQueueOnADeadNodeGoesOnceItsOtherConsumersHaveLeft(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		b := r.leasedQueue(r.nodes[2])
		l := r.listen(b.node)
		r.crash(r.nodes[2])
		r.RunFor(12 * time.Second)
		b.node.loop.Post(func() { l.of.conn.Evict(nil) })
		began := r.Now()
		if b.broadcast(false); !b.saved || r.Now()-began > 17*time.Second {
			r.Errorf("after %v, confirmed is %v", r.Now()-began, b.saved)
		}
	})
}

func TestASubscriberIsDisconnectedOnlyIfItsQueueEndedWithTheLease(t *testing.T) {
	pause := func(length time.Duration, which func(r *rig) []*machine) func(*rig, *broadcaster) {
		return func(r *rig, _ *broadcaster) {
			r.pauseFor(length, which(r)...)
			r.RunFor(length)
		}
	}
	home := func(r *rig) []*machine { return r.nodes[2:] }
	for name, c := range map[string]struct {
		event             func(*rig, *broadcaster)
		isGone, isDropped bool
	}{
		"a short pause":             {event: pause(8*time.Second, home)},
		"a long pause":              {pause(15*time.Second, home), true, true},
		"an outage of the metadata": {event: pause(2*time.Minute, func(r *rig) []*machine { return r.nodes[:2] })},
		"a pause of all nodes":      {event: pause(2*time.Minute, func(r *rig) []*machine { return r.nodes })},
		"a delete": {isGone: true, event: func(_ *rig, b *broadcaster) {
			b.must(func(done func(*amqp.Error)) {
				b.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, func(r *rig) {
				b := r.leasedQueue(r.nodes[2])
				l := r.listen(r.nodes[2])
				r.RunFor(5 * time.Second)
				c.event(r, b)
				r.RunFor(3 * time.Second)
				if (l.cancelled > 0) != c.isGone || (l.of.ended != nil) != c.isDropped {
					r.Errorf("%d cancels, and the connection's end is %v", l.cancelled, l.of.ended)
				}
				if r.RunFor(15 * time.Second); !c.isGone {
					b.expectTheQueue()
				}
			}, underThird)
		})
	}
}
