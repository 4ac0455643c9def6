package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// heldBack is a client whose requests reach the broker long after it has sent them.
type heldBack struct {
	*listener
	sentAt time.Duration
}

func (h *heldBack) SentAt() time.Duration { return h.sentAt }

var waysToLeave = map[string]func(*broker.Channel){
	"a cancel": func(ch *broker.Channel) { ch.Cancel("c", func(*amqp.Error) {}) },
	"a close":  func(ch *broker.Channel) { ch.Close(nil) },
}

// redeclareInACut has the only consumer's node cut off, while the queue is declared elsewhere and confirms a message.
// It reports whether the queue is still there in the end.
func (r *rig) redeclareInACut(inTheCut, afterIt func(*broker.Channel, *heldBack)) (isKept bool) {
	others := except(r.nodes, r.metadataLeader())
	b, away, q := r.broadcaster(others[0]), r.declarer(others[1]), broker.QueueDeclare{Name: "q", Durable: true, AutoDelete: true}
	b.create(q)
	client := &heldBack{listener: &listener{lateSink: lateSink{Sink: &mandatoryAnswers{}}}, sentAt: 1 << 62}
	ch := call(r, away.node, func(done func(*broker.Channel, error)) { done(away.conn.OpenChannel(client), nil) })
	away.must(func(done func(*amqp.Error)) {
		ch.Consume(broker.Consume{Queue: "q", Tag: "c"}, func(_ string, err *amqp.Error) { done(err) })
	})
	r.RunFor(6 * time.Second)
	r.partition(away.node)
	r.RunFor(2 * time.Second)
	away.node.loop.Post(func() { inTheCut(ch, client) })
	r.RunFor(4 * time.Second)
	if info, err := b.declare(q); err != nil || info.Consumers != 0 || !b.isConfirmed("", "q") {
		r.Fatalf("the declare got %+v, %v", info, err)
	}
	r.partition()
	r.RunFor(8 * time.Second)
	away.node.loop.Post(func() { afterIt(ch, client) })
	r.RunFor(8 * time.Second)
	info, err := b.declare(broker.QueueDeclare{Name: "q", Passive: true})
	if err == nil && (info.Consumers != 0 || int(info.Messages)+client.got == 0) {
		r.Fatalf("the queue is left as %+v", info)
	}
	return err == nil
}

func TestACancelThatWaitsBehindAPublishInACutSparesARedeclaredQueue(t *testing.T) {
	eachSeed(t, 10, func(r *rig) {
		leave := func(ch *broker.Channel, _ *heldBack) {
			ch.Publish(amqp.NewMessage("amq.direct", "results", nil, nil), false, 1)
			waysToLeave["a cancel"](ch)
		}
		if !r.redeclareInACut(leave, func(*broker.Channel, *heldBack) {}) {
			r.Error("the queue has gone")
		}
	})
}

func TestAConsumerThatHasComeBackEndsARedeclaredQueueUnlessItHadLeft(t *testing.T) {
	for name, leave := range waysToLeave {
		for _, hadLeft := range []bool{false, true} {
			r := newRig(t, 1, 3)
			isKept := r.redeclareInACut(func(_ *broker.Channel, client *heldBack) {
				if hadLeft {
					client.sentAt = r.nodes[0].loop.Now()
				}
			}, func(ch *broker.Channel, _ *heldBack) { leave(ch) })
			if isKept != hadLeft {
				t.Errorf("%s was sent in the cut: %v; the queue is kept: %v", name, hadLeft, isKept)
			}
		}
	}
}

func TestJobsAreKeptIfTheirWorkerHasLeftDuringAShortCut(t *testing.T) {
	for name, leave := range waysToLeave {
		for _, length := range []time.Duration{2 * time.Second, 4 * time.Second} {
			eachSeed(t, 4, func(r *rig) {
				b, away := r.broadcaster(r.nodes[0]), r.declarer(r.nodes[2])
				b.create(broker.QueueDeclare{Name: "q", AutoDelete: true})
				away.Sink = &listener{}
				away.must(func(done func(*amqp.Error)) {
					away.channel.Consume(broker.Consume{Queue: "q", Tag: "c"}, func(_ string, err *amqp.Error) { done(err) })
				})
				r.RunFor(time.Second)
				r.partition(away.node)
				away.node.loop.Post(func() { leave(away.channel) })
				r.RunFor(length / 2)
				s := awayWorker{broadcaster: b}
				s.sendMandatory("", "q")
				r.RunFor(length / 2)
				if r.partition(); s.keptAtEnd() != 1 {
					r.Errorf("after %s in a cut of %v, the job has gone", name, length)
				}
			})
		}
	}
}
