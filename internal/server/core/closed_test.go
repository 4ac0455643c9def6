package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

func (r *rig) listedBy(via *machine, query meta.QueueQuery) []meta.QueueStatus {
	return call(r, via, func(done func(*meta.QueueList, error)) { via.Feed.Queues(query, done) }).Queues
}

func (r *rig) closedQueues(via *machine) []meta.QueueStatus {
	return r.listedBy(via, meta.QueueQuery{Search: meta.ClosedPrefix})
}

func (r *rig) expectNoClosedQueue(via *machine) {
	if r.Helper(); len(r.closedQueues(via)) > 0 {
		r.Errorf("%s is left", r.closedQueues(via)[0].Name)
	}
}

// debtor is a deleted queue whose three dead letters wait for the full queue "failed".
type debtor struct {
	awayWorker
	record *meta.Queue
}

func (r *rig) debtor(via *machine) debtor { return r.debtorOf(via, broker.QueueDeclare{Durable: true}) }

func (r *rig) debtorOf(via *machine, q broker.QueueDeclare) debtor {
	s := awayWorker{broadcaster: r.broadcaster(via)}
	s.create(broker.QueueDeclare{Name: "failed", Durable: true, Args: amqp.Table{"x-max-length": int64(3), "x-overflow": "reject-publish"}})
	q.Name, q.Args = "q", amqp.Table{"x-message-ttl": int64(1), "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "failed"}
	record := s.create(q)
	for _, name := range []string{"failed", "failed", "failed", "q", "q", "q"} {
		if !s.isConfirmed("", name) {
			r.Fatal("a message is nacked")
		}
	}
	r.RunFor(2 * time.Second)
	s.must(func(done func(*amqp.Error)) {
		s.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	return debtor{s, record}
}

// expectToPay makes room for the letters.
func (d debtor) expectToPay(via *machine) {
	d.r.Helper()
	d.broadcaster = d.r.broadcaster(via)
	if closed := d.r.closedQueues(via); len(closed) != 1 || closed[0].Record.Group != d.record.Group {
		d.r.Fatalf("the closed queues are %+v", closed)
	}
	d.must(func(done func(*amqp.Error)) {
		d.channel.PurgeQueue("failed", func(_ int, err *amqp.Error) { done(err) })
	})
	if d.r.RunFor(time.Minute); d.lengthOf("failed") != 3 {
		d.r.Errorf("%d of 3 letters have arrived", d.lengthOf("failed"))
	}
	d.r.expectNoClosedQueue(via)
	if with, _ := d.r.holders(d.record.Group); len(with) > 0 {
		d.r.Errorf("%d copies are left", len(with))
	}
}

func TestAClosedQueueMovesInADrain(t *testing.T) {
	eachSeed(t, 7, func(r *rig) {
		d := r.debtor(r.nodes[0])
		with, without := r.holders(d.record.Group)
		var all meta.Selection
		for _, n := range with {
			all.Nodes = append(all.Nodes, n.name)
		}
		r.do(without[0], meta.Drain{Selection: all, AllowSharedRacks: true})
		r.converge(without[0])
		r.crash(with...)
		d.expectToPay(without[0])
	})
}

func TestAClosedExclusiveQueueLeavesANodeThatIsDrainedOrStopped(t *testing.T) {
	for _, isDrained := range []bool{true, false} {
		eachSeed(t, 5, func(r *rig) {
			home, via := r.nodes[4], r.nodes[0]
			d := r.debtorOf(home, broker.QueueDeclare{Exclusive: true})
			if isDrained {
				r.do(via, meta.Drain{Selection: named(home), AllowSharedRacks: true})
				r.converge(via)
			} else {
				home.loop.Post(home.StepDown)
				r.RunFor(5 * time.Second)
			}
			r.stop(home)
			r.RunFor(time.Minute)
			d.expectToPay(via)
		})
	}
}

func TestAClosedQueueOutlastsItsLeaderAndAPowerCut(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		d := r.debtor(r.nodes[0])
		leader := r.leaderOf(d.record.Group)
		r.crash(leader)
		r.RunFor(5 * time.Second)
		r.start(leader)
		r.RunFor(5 * time.Second)
		r.crash(r.nodes...)
		r.start(r.nodes...)
		r.RunFor(20 * time.Second)
		d.expectToPay(r.nodes[1])
	})
}

func TestAClosedQueueCanBeRecoveredFromOneCopy(t *testing.T) {
	eachSeed(t, 9, func(r *rig) {
		_, others := r.keepQueuesOff()
		d := r.debtor(others[0])
		copies, without := r.holders(d.record.Group)
		target := r.lookUp(others[0], "failed")
		r.RunFor(time.Second)
		r.crash(copies[1:]...)
		r.RunFor(10 * time.Second)
		r.recover(without[0], r.assess(without[0], d.record.Group, copies))
		if with, _ := r.holders(target.Group); slices.Contains(with, copies[1]) && slices.Contains(with, copies[2]) {
			r.recover(without[0], r.assess(without[0], target.Group, with))
		}
		r.RunFor(10 * time.Second)
		d.expectToPay(copies[0])
	})
}

func TestOnlyOperatorsAreShownAClosedQueue(t *testing.T) {
	r := newRig(t, 1, 3)
	via := r.nodes[0]
	d := r.debtor(via)
	for _, query := range []meta.QueueQuery{{}, {VHost: "/"}, {Search: "q"}, {Part: true}} {
		if slices.ContainsFunc(r.listedBy(via, query), func(q meta.QueueStatus) bool { return q.Name != "failed" }) {
			t.Errorf("%+v lists it", query)
		}
	}
	for _, c := range via.Steward.Inventory(via.Steward.Queues()) {
		if c.Group == d.record.Group && c.Queue != meta.ClosedName(c.Group, "q") {
			t.Errorf("its copy is listed as %q", c.Queue)
		}
	}
	warning := func() string {
		s := call(r, via, via.Feed.Status)
		if s.Queues != 1 || s.ClosedQueues != 1 || s.Health != health.OK {
			t.Errorf("the status has %d queues and %d closed ones, and is %v", s.Queues, s.ClosedQueues, s.Health)
		}
		if i := slices.IndexFunc(s.Warnings, func(w health.Warning) bool { return w.Code == health.QueuesClosed }); i >= 0 {
			return s.Warnings[i].Message
		}
		return ""
	}
	if w := warning(); w != "" {
		t.Errorf("at once there is a warning: %s", w)
	}
	if r.RunFor(2 * time.Minute); !strings.Contains(warning(), fmt.Sprintf("amq.ended.%d.q in vhost /", d.record.Group)) {
		t.Errorf("the warning is %q", warning())
	}
	d.expectToPay(via)
}

func TestADeleteMakesRoomUnderTheLimitOfQueuesButClosedOnesCannotBeHoarded(t *testing.T) {
	r := newRig(t, 1, 3)
	via := r.nodes[0]
	r.do(via, meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxQueues, Value: 2}})
	d, made := r.debtor(via), 1
	for ; made < 10; made++ {
		again := r.declarer(via)
		if _, err := again.declare(broker.QueueDeclare{Name: "q", Durable: true, Args: d.record.Args}); err != nil {
			break
		}
		d.isConfirmed("", "q")
		r.RunFor(time.Second)
		again.must(func(done func(*amqp.Error)) {
			again.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
		})
	}
	if made != 3 {
		t.Errorf("a vhost with room for one such queue has made %d", made)
	}
}

// failACommitInAStop has a lone node begin to stop, and then refuse the commit of a worker whose job's queue has been deleted.
func failACommitInAStop(t *testing.T, hasQuarantine bool) {
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	b := r.broadcaster(n)
	if hasQuarantine {
		r.declare(n, meta.QuarantineQueue)
	}
	b.create(broker.QueueDeclare{Name: "q", Durable: true})
	b.isConfirmed("", "q")
	worker := r.listen(n)
	r.await("the job", func() bool { return worker.got == 1 })
	worker.Sink = b.Sink
	ch := worker.of.channel
	worker.of.must(ch.TxSelect)
	n.loop.Post(func() {
		ch.PublishUnconfirmed(amqp.NewMessage("missing", "", nil, []byte("result")), false)
		ch.Settle(1, false, broker.Ack)
	})
	b.must(func(done func(*amqp.Error)) {
		b.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	n.loop.Post(n.StepDown)
	r.RunFor(5 * time.Second)
	n.loop.Post(func() { ch.TxCommit(func(*amqp.Error) {}) })
	r.RunFor(20 * time.Second)
	r.stop(n)
	r.start(n)
	r.RunFor(30 * time.Second)
	if info, _ := r.declarer(n).declare(broker.QueueDeclare{Name: meta.QuarantineQueue, Passive: true}); info.Messages != 1 {
		t.Errorf("the quarantine has %d results", info.Messages)
	}
}

func TestAStoppingLoneNodeKeepsAResultInItsQuarantine(t *testing.T) { failACommitInAStop(t, true) }

func TestAStoppingLoneNodeMakesTheFirstQuarantine(t *testing.T) {
	failACommitInAStop(t, false)
}

// confirmsAfterARedeclare has a node without a copy publish to a queue that another has just deleted and declared again.
func (r *rig) confirmsAfterARedeclare(isLinkBroken bool) bool {
	durable := broker.QueueDeclare{Name: "q", Durable: true}
	old := r.declarer(r.nodes[0]).create(durable)
	r.converge(r.nodes[0])
	_, without := r.holders(old.Group)
	gateway := without[slices.IndexFunc(without, func(n *machine) bool { return n != r.leaderOfMetadata() })]
	leader := r.leaderOf(old.Group)
	b, other := r.broadcaster(gateway), r.declarer(leader)
	if !b.isConfirmed("", "q") {
		r.Fatal("the first queue refuses a message")
	}

	if isLinkBroken {
		r.net.Lose = func(from, to string) bool { return from == leader.name && to == gateway.name }
	}
	other.must(func(done func(*amqp.Error)) {
		other.channel.DeleteQueue("q", false, false, func(_ int, err *amqp.Error) { done(err) })
	})
	other.create(durable)
	return b.isConfirmed("", "q")
}

func TestAPublishFollowsARedeclaredQueue(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		if !r.confirmsAfterARedeclare(false) {
			r.Error("the publish is nacked")
		}
	})
}

func TestAPublishFollowsARedeclaredQueueThoughALinkIsBroken(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		if !r.confirmsAfterARedeclare(true) {
			r.Error("the publish is nacked")
		}
	})
}

func TestAPublishToAnExclusiveQueueThatGoesWithItsNodeIsPassedOn(t *testing.T) {
	for _, c := range []struct {
		exchange string
		restarts bool
	}{{"", false}, {"work", false}, {"work", true}} {
		exchange := c.exchange
		eachSeed(t, 3, func(r *rig) {
			s, owner := awayWorker{broadcaster: r.broadcaster(r.nodes[0]), away: r.nodes[2]}, r.declarer(r.nodes[2])
			s.must(func(done func(*amqp.Error)) {
				s.channel.DeclareExchange(broker.ExchangeDeclare{Name: "work", Type: "fanout", Args: amqp.Table{"alternate-exchange": "amq.fanout"}}, done)
			})
			s.create(broker.QueueDeclare{Name: "other", Durable: true})
			s.bindTo("amq.fanout", "other")
			owner.create(broker.QueueDeclare{Name: "q", Exclusive: true})
			owner.must(func(done func(*amqp.Error)) {
				owner.channel.Bind(broker.Binding{Source: "work", Destination: "q"}, done)
			})
			s.isConfirmed(exchange, "q")
			s.away.loop.Pause()
			s.answered = false
			s.node.loop.Post(func() { s.channel.Publish(amqp.NewMessage(exchange, "q", nil, nil), false, 1) })
			if c.restarts {
				r.RunFor(3 * time.Second)
				r.crash(s.away)
				r.start(s.away)
			}
			for range 30 {
				r.RunFor(time.Second)
				if _, err := r.declarer(r.nodes[1]).declare(broker.QueueDeclare{Name: "q", Exclusive: true}); err == nil {
					break
				}
			}
			r.await("a confirm or a nack", func() bool { return s.answered })
			if !s.saved {
				r.Errorf("the publish to %q is nacked", exchange)
			}
		})
	}
}
