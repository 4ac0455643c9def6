package broker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue/session"
)

func (a *app) fill(name string, args amqp.Table, bodies ...string) {
	a.durable(name, args)
	for _, body := range bodies {
		a.send("", name, body)
	}
	a.r.settle()
}

func TestPrefetchAndSettling(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", amqp.Table{"x-queue-type": "quorum"}, "1", "2", "3", "4")
	a.do(func(done func(*amqp.Error)) { a.Qos(3, 0, false, done) })
	a.ok(a.consume(Consume{Queue: "q"}))
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "3")
	a.Settle(3, false, Requeue)
	r.settle()
	a.Settle(2, true, Ack)
	r.settle()
	wantStrings(t, "deliveries", bodies(a.deliveries), "1", "2", "3", "3*", "4")
	if count, _ := a.deliveries[3].Message.Header().Field("x-delivery-count"); count != int64(1) {
		t.Errorf("x-delivery-count is %v", count)
	}
	a.do(func(done func(*amqp.Error)) { a.Recover(true, done) })
	r.settle()
	wantStrings(t, "recovered", bodies(a.deliveries[5:]), "3*", "4*")
}

func TestCloseGivesEverythingBack(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "got", "cancelled")
	a.mustGet("q", false)
	a.ok(a.consume(Consume{Queue: "q", Tag: "first"}))
	r.settle()
	a.do(func(done func(*amqp.Error)) { a.Cancel("first", done) })
	a.ok(a.consume(Consume{Queue: "q"}))
	a.send("", "q", "held")
	r.settle()
	a.Close(nil)
	r.settle()
	r.wantQueue("q", "got*", "cancelled*", "held*")
}

func TestEvictionIsNotADeliveryAttempt(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("q", amqp.Table{"x-delivery-limit": 0}, "m")
	for _, end := range []func(*Conn, func()){(*Conn).Evict, (*Conn).Close} {
		a := r.connect(1)
		a.ok(a.consume(Consume{Queue: "q"}))
		r.settle()
		if len(a.deliveries) != 1 {
			t.Fatal(bodies(a.deliveries))
		}
		end(a.conn, nil)
		r.settle()
	}
	r.wantQueue("q")
}

func TestConsumersAreToldOfTheirEnd(t *testing.T) {
	r := newRig(t)
	a, other := r.connect(1), r.connect(0)
	a.fill("q", nil, "m")
	a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
	r.settle()
	other.ok(refusal(other.delete("q", false, false)))
	r.settle()
	wantStrings(t, "cancelled", a.cancelled, "c")
	a.Settle(1, false, Ack)
	a.ok(a.failed)

	a.fill("slow", amqp.Table{"x-consumer-timeout": 1000}, "m")
	a.ok(a.consume(Consume{Queue: "slow", Tag: "c"}))
	r.world.RunFor(time.Minute)
	wantRefusal(t, a.failed, "406 timed out")
}

func TestTransactions(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("in", nil, "1", "2")
	a.durable("out", nil)
	a.do(a.TxSelect)
	d := a.mustGet("in", false)
	for _, end := range []func(func(*amqp.Error)){a.TxRollback, a.TxCommit} {
		a.Settle(d.Tag, false, Ack)
		a.send("", "out", "result")
		r.wantQueue("out")
		a.do(end)
	}
	r.wantQueue("out", "result")

	// A commit that cannot save its message must not take the acknowledged one.
	a.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	a.Settle(a.mustGet("in", false).Tag, false, Ack)
	a.send("", "full", "result")
	wantRefusal(t, a.try(a.TxCommit), "406 the transaction had no effect")
	a.Close(nil)
	r.settle()
	r.wantQueue("in", "2*")
}

func TestLedgerAgreesWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var l ledger
	var taken []settlement
	unsettled, passed := map[uint64]bool{}, uint64(0)
	for range 50000 {
		switch n := random.IntN(20); {
		case n < 8:
			noAck := n == 0
			if tag := l.add(session.Delivery{}, nil, noAck, moment{}); !noAck {
				unsettled[tag] = true
			}
		case n < 10:
			passed += random.Uint64N(l.lastTag - passed + 1)
			l.pass(passed, func(session.Delivery) {})
		case n < 11:
			l.restore(taken)
			for _, s := range taken {
				unsettled[s.tag] = true
			}
			taken = nil
		case n < 13:
			taken = nil
		default:
			tag, multiple := l.lastTag+1-random.Uint64N(min(l.lastTag+1, 12)), n == 19
			var got, want []uint64
			for _, other := range slices.Sorted(maps.Keys(unsettled)) {
				if unsettled[tag] && (other == tag || multiple && other < tag) {
					want = append(want, other)
				}
			}
			known := l.take(tag, multiple, func(e entry) {
				got, taken = append(got, e.tag), append(taken, settlement{entry: e})
				delete(unsettled, e.tag)
			})
			if !slices.Equal(got, want) || known != (want != nil) {
				t.Fatalf("tag %d: took %v, want %v", tag, got, want)
			}
		}
		if needed := len(unsettled) + int(l.lastTag-passed); l.entries.Len() > 2*needed {
			t.Fatalf("%d entries for %d deliveries", l.entries.Len(), needed)
		}
	}
}

// Chaos found this: a node that thaws reads a basic.get, and then that its client has left.
func TestAGetOfAClosedChannelIsNotOvertaken(t *testing.T) {
	r := newRig(t)
	old, next := r.connect(1), r.connect(0)
	old.fill("q", nil, "1", "2")
	g := r.groups[r.record("q").Group]
	g.stalled = true
	answers := 0
	old.Get("q", false, func(*Delivery, *amqp.Error) { answers++ })
	r.world.RunFor(100 * time.Millisecond)
	old.Close(nil)
	r.world.After(100*time.Millisecond, g.resume)
	d, err := call(next, func(done func(*Delivery, *amqp.Error)) { next.Get("q", false, done) })
	next.ok(err)
	wantStrings(t, "the next get", bodies([]Delivery{*d}), "1")
	if r.settle(); answers != 1 {
		t.Errorf("the closed channel's get had %d answers", answers)
	}
}

func TestASingleActiveConsumersSuccessorStartsWithWhatItLeft(t *testing.T) {
	ends := map[string]func(*app){
		"channel":    func(a *app) { a.Close(nil) },
		"connection": func(a *app) { a.conn.Close(nil) },
		"cancel first": func(a *app) {
			a.do(func(done func(*amqp.Error)) { a.Cancel("active", done) })
			a.Close(nil)
		},
		"eviction": func(a *app) { a.conn.Evict(nil) },
	}
	for name, end := range ends {
		r := newRig(t)
		active, next := r.connect(1), r.connect(0)
		active.fill("q", amqp.Table{"x-single-active-consumer": true}, "1", "2", "3", "4")
		active.mustGet("q", false)
		active.do(func(done func(*amqp.Error)) { active.Qos(2, 0, false, done) })
		active.ok(active.consume(Consume{Queue: "q", Tag: "active"}))
		next.ok(next.consume(Consume{Queue: "q"}))
		r.settle()
		end(active)
		r.settle()
		wantStrings(t, name, bodies(next.deliveries), "1*", "2*", "3*", "4")
	}
}

func TestASingleActiveConsumerThatCancelsAndKeepsItsMessagesStopsNobody(t *testing.T) {
	r := newRig(t)
	active, next := r.connect(1), r.connect(0)
	active.fill("q", amqp.Table{"x-single-active-consumer": true}, "1", "2")
	active.qos(1, false)
	active.ok(active.consume(Consume{Queue: "q", Tag: "active"}))
	next.ok(next.consume(Consume{Queue: "q"}))
	active.do(func(done func(*amqp.Error)) { active.Cancel("active", done) })
	r.world.RunFor(time.Second)
	wantStrings(t, "deliveries", bodies(next.deliveries), "2")
}

func TestADeliveryDoesNotTimeOutWhileItsCommitWaitsForAnotherQueue(t *testing.T) {
	for _, behindAPurge := range []bool{false, true} {
		r := newRig(t)
		a := r.connect(1)
		a.durable("out", nil)
		a.fill("in", amqp.Table{"x-consumer-timeout": 3000}, "m")
		a.do(a.TxSelect)
		a.ok(a.consume(Consume{Queue: "in"}))
		r.settle()
		out := r.groups[r.record("out").Group]
		out.stalled = true
		r.world.After(6*time.Second, out.resume)
		if behindAPurge {
			a.PurgeQueue("out", func(int, *amqp.Error) {})
		}
		a.send("", "out", "result")
		a.Settle(a.deliveries[0].Tag, false, Ack)
		a.do(a.TxCommit)
		r.settle()
		a.ok(a.failed)
		a.Close(nil)
		r.wantQueue("in")
	}
}

func TestAnAckThatIsNeverCommittedTimesOut(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("in", amqp.Table{"x-consumer-timeout": 3000}, "m")
	a.do(a.TxSelect)
	a.ok(a.consume(Consume{Queue: "in"}))
	r.settle()
	a.Settle(a.deliveries[0].Tag, false, Ack)
	r.world.RunFor(2 * time.Second)
	wantRefusal(t, a.failed, "406 timed out")
}

// The client cancels each of its consumers, and closes once all the cancels have been answered.
func TestASingleActiveConsumersSuccessorWaitsForACloseThatAFaultHoldsUp(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"its node is deaf": func(r *rig) {
			end := r.world.Now() + 1500*time.Millisecond
			r.net.Lose = func(_, to string) bool { return to == "b" && r.world.Now() < end }
		},
		"another queue is stalled": func(r *rig) { r.groups[r.record("other").Group].stalled = true },
	} {
		r := newRig(t)
		active, next := r.connect(1), r.connect(0)
		active.durable("other", nil)
		active.fill("q", amqp.Table{"x-single-active-consumer": true}, "1", "2", "3")
		active.qos(2, false)
		active.ok(active.consume(Consume{Queue: "q", Tag: "q"}))
		active.ok(active.consume(Consume{Queue: "other", Tag: "other"}))
		next.ok(next.consume(Consume{Queue: "q"}))
		r.settle()
		fault(r)
		for _, tag := range []string{"q", "other"} {
			active.do(func(done func(*amqp.Error)) { active.Cancel(tag, done) })
		}
		r.world.RunFor(400 * time.Millisecond)
		active.Close(nil)
		r.settle()
		wantStrings(t, name, bodies(next.deliveries), "1*", "2*", "3")
	}
}

func TestLaterConsumersThatComeAndGoDoNotKeepASuccessorWaiting(t *testing.T) {
	r := newRig(t)
	active, next := r.connect(1), r.connect(0)
	active.durable("other", nil)
	active.fill("q", amqp.Table{"x-single-active-consumer": true}, "1", "2")
	active.qos(1, false)
	active.ok(active.consume(Consume{Queue: "q", Tag: "t"}))
	next.ok(next.consume(Consume{Queue: "q"}))
	for range 10 {
		active.do(func(done func(*amqp.Error)) { active.Cancel("t", done) })
		active.ok(active.consume(Consume{Queue: "other", Tag: "t"}))
		r.world.RunFor(100 * time.Millisecond)
	}
	wantStrings(t, "deliveries", bodies(next.deliveries), "2")
}

type laggingApp struct {
	*app
	lags bool
}

func (a *laggingApp) MarkInput() func() bool { return func() bool { return !a.lags } }

func TestADeliveryDoesNotTimeOutWhileItsNodeIsBehindWithItsClient(t *testing.T) {
	for name, take := range map[string]func(*app){
		"consume": func(a *app) { a.ok(a.consume(Consume{Queue: "q"})) },
		"get":     func(a *app) { a.mustGet("q", false) },
	} {
		r := newRig(t)
		a := &laggingApp{r.connect(1), true}
		a.sink = a
		a.fill("q", amqp.Table{"x-consumer-timeout": 1000}, "m")
		take(a.app)
		unacked := func() int {
			stats, _ := r.host.Stats(r.record("q").Group)
			return stats.Unacked
		}
		if r.world.RunFor(5 * time.Second); unacked() != 1 {
			t.Errorf("%s: it timed out", name)
		}
		a.lags = false
		if r.world.RunFor(time.Second); unacked() != 0 {
			t.Errorf("%s: it never timed out", name)
		}
	}
}

func TestAConsumerThatIsSparedDoesNotStopTheTimeoutsOfOthers(t *testing.T) {
	for _, commits := range []bool{false, true} {
		r := newRig(t)
		a, hung := &laggingApp{r.connect(1), !commits}, r.connect(1)
		a.sink = a
		a.durable("out", nil)
		a.fill("in", amqp.Table{"x-consumer-timeout": 3000}, "first", "second", "third")
		a.do(a.TxSelect)
		a.mustGet("in", false)
		hung.ok(hung.consume(Consume{Queue: "in"}))
		r.settle()
		if commits {
			r.groups[r.record("out").Group].stalled = true
			a.send("", "out", "result")
			a.Settle(1, false, Ack)
			a.TxCommit(func(*amqp.Error) {})
		}
		r.world.RunFor(4 * time.Second)
		wantRefusal(t, hung.failed, "406 timed out")
		a.ok(a.failed)
		if stats, _ := r.host.Stats(r.record("in").Group); stats.Unacked != 1 || stats.Ready != 2 {
			t.Errorf("commits %v: %d are held and %d ready, want 1 and 2", commits, stats.Unacked, stats.Ready)
		}
	}
}

func TestAClosingChannelGivesBackWhatItsConsumersHoldInTheQueuesOrder(t *testing.T) {
	r := newRig(t)
	leaver, successor := r.connect(1), r.connect(0)
	leaver.durable("q", nil)
	for _, tag := range []string{"a", "b"} {
		leaver.ok(leaver.consume(Consume{Queue: "q", Tag: tag}))
	}
	for _, body := range []string{"1", "2", "3", "4"} {
		leaver.send("", "q", body)
	}
	r.settle()
	successor.ok(successor.consume(Consume{Queue: "q"}))
	leaver.Close(nil)
	r.settle()
	wantStrings(t, "the repeats", bodies(successor.deliveries), "1*", "2*", "3*", "4*")
}
