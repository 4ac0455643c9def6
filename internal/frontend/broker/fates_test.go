package broker

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// These tests cross the ways by which a message comes to the auto-delete queue "q" with who holds it there, and with how things end.

// An address leads to "q" through the exchange "x" with the key "1", or by its name.
type address struct {
	kind                  string // of the exchange
	isMandatory, isShared bool
	isBroadcast           bool
	through               string // an exchange that is bound to "x" in place of the queue
}

var addresses = map[string]address{
	"by name":            {},
	"direct":             {kind: "direct"},
	"hash":               {kind: routing.ConsistentHash},
	"mandatory fanout":   {kind: "fanout", isMandatory: true},
	"fanout":             {kind: "fanout", isBroadcast: true},
	"topic":              {kind: "topic", isBroadcast: true},
	"shared key":         {kind: "direct", isShared: true, isBroadcast: true},
	"mandatory to a few": {kind: "fanout", isMandatory: true, isShared: true, isBroadcast: true},
}

// lay returns the exchange and the key.
func (to address) lay(a *app, isDelayed bool) (exchange, key string) {
	if to.kind == "" {
		return "", "q"
	}
	d := ExchangeDeclare{Name: "x", Type: to.kind}
	if isDelayed {
		d.Type, d.Args = routing.Delayed, amqp.Table{routing.DelayedType: to.kind}
	}
	a.ok(a.exchange(d))
	a.ok(a.bind(Binding{Source: "x", Destination: cmp.Or(to.through, "q"), ToExchange: to.through != "", Key: "1"}))
	if to.isShared {
		a.durable("other", nil)
		a.ok(a.bind(Binding{Source: "x", Destination: "other", Key: "1"}))
	}
	return "x", "1"
}

func (to address) publish(a *app, exchange, key string, p amqp.Properties) {
	a.lastTag++
	a.Publish(amqp.NewMessage(exchange, key, p.Encode(), []byte("m")), to.isMandatory, a.lastTag)
}

// beginResult returns a worker whose next commit sends the message.
func (to address) beginResult(r *rig) *app {
	a := newBiller(r, nil, "job")
	exchange, key := to.lay(a, false)
	a.bill()
	to.publish(a, exchange, key, amqp.Properties{})
	return a
}

var ways = map[string]func(*rig, address){
	"publish": func(r *rig, to address) {
		a := r.connect(0)
		exchange, key := to.lay(a, false)
		to.publish(a, exchange, key, amqp.Properties{})
	},
	"result": func(r *rig, to address) {
		a := to.beginResult(r)
		a.do(a.TxCommit)
	},
	"delayed message": func(r *rig, to address) {
		a := r.connect(0)
		exchange, key := to.lay(a, true)
		to.publish(a, exchange, key, amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 10}})
	},
	"dead letter": func(r *rig, to address) {
		a := r.connect(0)
		exchange, key := to.lay(a, false)
		args := amqp.Table{"x-message-ttl": 1, "x-dead-letter-exchange": exchange, "x-dead-letter-routing-key": key}
		if to.isMandatory {
			args["x-dead-letter-strategy"] = "at-least-once"
		}
		a.fill("source", args, "m")
	},
}

// A subscriber is the only consumer of "q".
type subscriber struct {
	*app
	link          *Subscription // nil over AMQP 0-9-1
	closesInError bool
}

func (s *subscriber) HasFailed() bool { return s.closesInError }

func (r *rig) subscriber(holder string) *subscriber {
	s := &subscriber{app: r.connect(1)}
	s.mustDeclare(QueueDeclare{Name: "q", AutoDelete: true})
	if holder == "a channel" {
		s.Channel = s.conn.OpenChannel(s)
		s.ok(s.consume(Consume{Queue: "q"}))
		return s
	}
	s.Channel = s.conn.OpenSession(s)
	s.link = s.attach("q")
	if holder == "a link" {
		s.link.SetCredit(1)
	}
	return s
}

func (s *subscriber) detach() {
	if s.link == nil {
		s.Close(nil)
		return
	}
	s.link.Stop(uint64(len(s.deliveries)))
	s.link.Close(uint64(len(s.deliveries)), func(*amqp.Error) {})
}

var departures = map[string]struct {
	isFailure bool
	leave     func(*subscriber)
}{
	"a close":               {false, func(s *subscriber) { s.conn.Close(func() {}) }},
	"a detach":              {false, (*subscriber).detach},
	"a broken connection":   {true, func(s *subscriber) { s.conn.Close(nil) }},
	"an eviction":           {true, func(s *subscriber) { s.conn.Evict(func() {}) }},
	"a close with an error": {true, func(s *subscriber) { s.closesInError = true; s.conn.Close(func() {}) }},
	"a detach with an error": {true, func(s *subscriber) {
		if s.link != nil {
			s.link.Fail()
		}
		s.closesInError = s.link == nil
		s.detach()
	}},
	"its node's death": {true, func(s *subscriber) {
		r, gateway := s.r, s.r.nodes[1].mesh.Self()
		r.nodes[1].loop.(interface{ Pause() }).Pause()
		for _, g := range r.groups {
			if session := g.replay().Session(gateway); g.record.Name == "q" && session != nil {
				ops := []queue.Op{{Kind: queue.Fence, Gateway: gateway, Epoch: session.Epoch}, {Kind: queue.Dismiss, Gateway: gateway, Epoch: session.Epoch}}
				_ = g.Propose(queue.EncodeEntry(0, ops))
			}
		}
	}},
}

func (r *rig) wantQuarantineToHave(isKept bool) {
	r.t.Helper()
	r.world.RunFor(10 * time.Second)
	if got := r.quarantined(); got != map[bool]int{true: 1}[isKept] {
		r.t.Errorf("the quarantine has %d messages", got)
	}
}

func eachArrival(t *testing.T, play func(r *rig, s *subscriber, to address)) {
	for way, send := range ways {
		for name, to := range addresses {
			if way == "delayed message" && to.kind == "" {
				continue
			}
			for _, holder := range []string{"nobody", "a channel", "a link"} {
				t.Run(fmt.Sprintf("%s, %s, held by %s", way, name, holder), func(t *testing.T) {
					r := newRig(t)
					s := r.subscriber(holder)
					send(r, to)
					r.settle()
					if stats := r.stateOf("q").Stats(); stats.Ready+stats.Unacked != 1 {
						t.Fatalf("the queue has %+v", stats)
					}
					play(r, s, to)
				})
			}
		}
	}
}

func TestAConsumersFailureDropsOnlyItsCopyOfABroadcast(t *testing.T) {
	for name, d := range departures {
		t.Run(name, func(t *testing.T) {
			eachArrival(t, func(r *rig, s *subscriber, to address) {
				g := r.record("q").Group
				d.leave(s)
				r.wantQuarantineToHave(d.isFailure && !to.isBroadcast)
				r.wantSealed(g)
			})
		})
	}
}

func TestADeleteDropsNoMessageWhoseHolderThenFails(t *testing.T) {
	for name, d := range departures {
		t.Run(name, func(t *testing.T) {
			eachArrival(t, func(r *rig, s *subscriber, _ address) {
				g, janitor := r.record("q").Group, r.connect(0)
				janitor.ok(refusal(janitor.delete("q", false, false)))
				r.settle()
				d.leave(s)
				r.wantQuarantineToHave(d.isFailure && len(s.deliveries) > 0)
				r.wantSealed(g)
			})
		})
	}
}

// The source cannot tell how the queue has ended.
func TestAResultWhoseQueueEndsBeforeItComesIsKeptUnlessItIsABroadcast(t *testing.T) {
	for name, to := range addresses {
		for _, end := range []string{"a close", "a broken connection"} {
			t.Run(name+", "+end, func(t *testing.T) {
				r := newRig(t)
				s := r.subscriber("a channel")
				a := to.beginResult(r)
				resume := r.stall("in")
				answer := a.beginCommit()
				departures[end].leave(s)
				r.settle()
				resume()
				r.wantQuarantineToHave(!to.isBroadcast)
				if answer() != "ok" {
					t.Errorf("the commit gives %q", answer())
				}
			})
		}
	}
}

func TestAHashedResultIsKeptForItsWorkerThoughAnotherQueueHasACopy(t *testing.T) {
	r := newRig(t)
	janitor := r.connect(0)
	janitor.durable("audit", nil)
	s := r.subscriber("a channel")
	a := newBiller(r, nil, "job")
	addresses["hash"].lay(janitor, false)
	janitor.ok(janitor.bind(Binding{Source: "amq.fanout", Destination: "audit"}))
	janitor.ok(janitor.bind(Binding{Source: "amq.fanout", Destination: "x", ToExchange: true}))
	a.bill()
	a.sendWith("amq.fanout", "", "m", amqp.Properties{Expiration: "60000"})
	resume := r.stall("in")
	a.beginCommit()
	s.conn.Close(nil)
	r.settle()
	resume()
	r.settle()
	r.wantQueue("audit", "m")
	r.world.RunFor(time.Hour)
	if d := janitor.mustGet(meta.QuarantineQueue, true); d.quarantinedFrom != "q" {
		t.Errorf("the result is kept for %q", d.quarantinedFrom)
	}
}

func TestACommitIsCheckedForEachOfItsMessages(t *testing.T) {
	for _, size := range []int{1, 1 << 20} {
		for bound, want := range map[string]string{"a": "was deleted", "b": "was deleted", "a b": "ok"} {
			r := newRig(t)
			r.nodes[1].broker.transactions.AtomicBytesMax = 1 << 19
			a, janitor := newBiller(r, nil, "job"), r.connect(0)
			bind := func(keys string) {
				janitor.durable("target", nil)
				for key := range strings.FieldsSeq(keys) {
					janitor.ok(janitor.bind(Binding{Source: "amq.direct", Destination: "target", Key: key}))
				}
			}
			bind("a b")
			janitor.ok(janitor.bind(Binding{Source: "amq.direct", Destination: "out", Key: "a"}))
			janitor.ok(janitor.bind(Binding{Source: "amq.direct", Destination: "out", Key: "b"}))
			a.bill()
			a.send("amq.direct", "a", strings.Repeat("a", size))
			a.send("amq.direct", "b", "b")
			r.settle()
			janitor.ok(refusal(janitor.delete("target", false, true)))
			bind(bound)
			if got := a.beginCommit()(); (got == "ok") != (want == "ok") || size == 1 && !strings.Contains(got, want) {
				t.Errorf("with %d bytes and the keys %q, the commit gives %q", size, bound, got)
			}
		}
	}
}

func TestADeclareWaitsForTheEndOfACrashedWorkerWhoseAckWaits(t *testing.T) {
	for node := range 2 {
		for _, source := range []string{"q", "in"} {
			r := newRig(t)
			s, successor := r.subscriber("a channel"), r.connect(node)
			successor.durable("out", nil)
			successor.durable("in", nil)
			s.ok(s.consume(Consume{Queue: "in"}))
			successor.send("", source, "old")
			r.settle()
			r.stall("out")
			s.PublishUnconfirmed(amqp.NewMessage("", "out", amqp.Properties{}.Encode(), nil), false)
			s.Settle(1, false, Ack)
			s.conn.Close(nil)
			r.world.RunFor(hangUpGrace / 4)
			successor.mustDeclare(QueueDeclare{Name: "q", AutoDelete: true})
			successor.send("", "q", "new")
			r.world.RunFor(time.Minute)
			if !r.exists("q") {
				t.Fatalf("the queue that node %d has declared is gone, after an ack for %q", node, source)
			}
			if got := r.take("q"); len(got) == 0 || got[len(got)-1] != "new" {
				t.Errorf("the queue has %q", got)
			}
		}
	}
}

func TestACommitEndsHoweverManyOfItsSubscribersHaveGone(t *testing.T) {
	r := newRig(t)
	a, subscribers := newBiller(r, nil, "job"), r.connect(0)
	a.ok(a.bind(Binding{Source: "amq.fanout", Destination: "out"}))
	for i := range 4200 {
		subscribers.mustDeclare(QueueDeclare{Name: fmt.Sprint(i), Exclusive: true})
		subscribers.ok(subscribers.bind(Binding{Source: "amq.fanout", Destination: fmt.Sprint(i)}))
	}
	a.bill()
	a.sendLoosely("amq.fanout", "")
	resume := r.stall("in")
	answer := a.beginCommit()
	subscribers.conn.Close(func() {})
	r.world.RunFor(10 * time.Second)
	resume()
	r.world.RunUntil(10*time.Second, func() bool { return answer() != "none" })
	if answer() != "ok" || r.quarantined() > 0 {
		t.Errorf("the commit gives %q, and the quarantine has %d messages", answer(), r.quarantined())
	}
	r.wantQueue("out", "result")
}

func TestAnOrderlyLeavingInTheSameEntryHidesNoFailure(t *testing.T) {
	r := newRig(t)
	failing, leaving := r.subscriber("a channel"), r.subscriber("nobody")
	r.connect(0).send("", "q", "job")
	r.settle()
	failing.conn.Close(nil)
	leaving.conn.Close(func() {})
	r.wantQuarantineToHave(true)
}

func TestTheSealOfAnAbandonedDeleteDoesNotUndoABind(t *testing.T) {
	for node := range 2 { // Only one has the queue's record.
		r := newRig(t)
		r.connect(0).durable("q", nil)
		g := r.record("q").Group
		send := func(number uint64, c queue.Command) {
			op := queue.Op{Kind: queue.Batch, Gateway: 99, First: number, Commands: c.Append(nil), Format: c.Format()}
			_ = r.groups[g].Propose(queue.EncodeEntry(0, []queue.Op{op}))
			r.settle()
		}
		r.apply(meta.ExpectSeal{Group: g})
		send(1, queue.Command{Verb: queue.Claim})
		a := r.connect(node)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: "q"}))
		send(2, queue.Command{Verb: queue.Seal, N: 1, Terms: queue.Terms{Options: queue.Closes}})
		a.send("amq.fanout", "", "event")
		r.settle()
		r.wantQueue("q", "event")
	}
}

func TestAFailureAfterTheUpgradeKeepsTheJobsFromBeforeIt(t *testing.T) {
	r := newRig(t)
	r.state.Upgrade.Active = version.Sixth
	s := r.subscriber("nobody")
	addresses["by name"].publish(r.connect(0), "", "q", amqp.Properties{})
	r.settle()
	r.state.Upgrade.Active = version.Seventh
	s.conn.Close(nil)
	r.wantQuarantineToHave(true)
}

// slowSocket is that of a client whose unread bytes may hide a hang-up.
type slowSocket struct{ *app }

func (slowSocket) HasClient() bool     { return true }
func (slowSocket) Uncover(func()) bool { return true }

func TestADeclareDoesNotWaitForItsOwnChannelsClose(t *testing.T) {
	a := newRig(t).connect(1)
	a.Channel = a.conn.OpenChannel(slowSocket{a})
	a.mustDeclare(QueueDeclare{Name: "q", AutoDelete: true})
	a.ok(a.consume(Consume{Queue: "q"}))
	began := a.r.world.Now()
	a.mustDeclare(QueueDeclare{Name: "q", AutoDelete: true})
	if took := a.r.world.Now() - began; took > time.Second {
		t.Errorf("the declare took %v", took)
	}
}
