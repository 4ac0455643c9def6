package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// worker has taken a job, published its result to an exchange that its node has yet to look up, and acked.
func worker(r *rig, exchange string) *app {
	a := r.connect(1)
	a.fill("in", nil, "job")
	a.durable("out", nil)
	a.ok(a.exchange(ExchangeDeclare{Name: "results", Type: "fanout"}))
	a.ok(a.bind(Binding{Source: "results", Destination: "out"}))
	job := a.mustGet("in", false)
	a.send(exchange, "", "result")
	a.Settle(job.Tag, false, Ack)
	return a
}

func TestAnAckTakesEffectOnlyIfThePublishBeforeItIsTaken(t *testing.T) {
	for exchange, left := range map[string][]string{"results": nil, "missing": {"job*"}} {
		for _, pause := range []time.Duration{0, time.Second} {
			r := newRig(t)
			a := worker(r, exchange)
			if pause > 0 {
				r.world.RunFor(pause)
			}
			a.do(func(done func(*amqp.Error)) { a.Close(func() { done(nil) }) })
			r.wantQueue("in", left...)
		}
	}
}

func TestAnAckThatWaitsForAnExchangeOutlastsItsConnection(t *testing.T) {
	r := newRig(t)
	worker(r, "results").conn.Close(nil)
	r.settle()
	r.wantQueue("in")
	r.wantQueue("out", "result")
}

func TestAnAckDoesNotPassARefusedPublishHoweverItsChannelEnds(t *testing.T) {
	for name, end := range map[string]func(*app){
		"a hang-up":   func(a *app) { a.conn.Close(nil) },
		"an eviction": func(a *app) { a.conn.Evict(nil) },
		"a second mistake": func(a *app) {
			a.Settle(99, false, Ack)
			a.Close(nil)
		},
	} {
		for exchange, left := range map[string][]string{"results": nil, "missing": {"job*"}} {
			t.Run(name+" after "+exchange, func(t *testing.T) {
				r := newRig(t)
				end(worker(r, exchange))
				r.settle()
				r.wantQueue("in", left...)
			})
		}
	}
}

// The metadata is out of reach, so the ack of the first job waits for as long as it may, and is then undone. The fourth is on its way at the hang-up.
func TestAHangUpGivesBackAllButTheAcksThatWait(t *testing.T) {
	r := newRig(t)
	a, next := r.connect(1), r.connect(0)
	a.fill("in", nil, "1", "2", "3")
	a.ok(a.consume(Consume{Queue: "in"}))
	r.settle()
	r.nodes[1].cut = true
	a.send("amq.fanout", "", "result")
	a.Settle(a.deliveries[0].Tag, false, Ack)
	next.send("", "in", "4")
	for stored := r.storedBytes(); r.storedBytes() == stored; {
		r.world.RunFor(10 * time.Microsecond)
	}
	a.conn.Close(nil)
	r.world.RunFor(hangUpGrace / 4)
	if info := next.mustDeclare(QueueDeclare{Name: "in", Passive: true}); info.Messages != 3 {
		t.Errorf("%d messages are ready", info.Messages)
	}
	next.Consume(Consume{Queue: "in"}, func(string, *amqp.Error) {})
	r.world.RunFor(hangUpGrace)
	wantStrings(t, "the first consumer's deliveries", bodies(a.deliveries), "1", "2", "3")
	wantStrings(t, "deliveries", bodies(next.deliveries), "1*", "2*", "3*", "4")
	r.world.RunFor(2 * hangUpGrace)
	wantStrings(t, "deliveries", bodies(next.deliveries), "1*", "2*", "3*", "4")
	if info := next.mustDeclare(QueueDeclare{Name: "in", Passive: true}); info.Consumers != 1 {
		t.Errorf("the queue has %d consumers", info.Consumers)
	}
}

// The metadata is slow to say that there is no such exchange.
func TestAWorkerThatReconnectsDoesNotOvertakeItsUndoneAcks(t *testing.T) {
	for node := range 2 {
		for _, gets := range []bool{false, true} {
			t.Run(fmt.Sprint("node ", node, " gets ", gets), func(t *testing.T) {
				r := newRig(t)
				a, next := r.connect(1), r.connect(node)
				a.fill("in", nil, "1", "2", "3")
				a.qos(2, false)
				a.ok(a.consume(Consume{Queue: "in"}))
				next.mustDeclare(QueueDeclare{Name: "in", Passive: true})
				r.settle()
				r.nodes[1].delay = hangUpGrace / 4
				a.send("missing", "", "result")
				a.Settle(a.deliveries[0].Tag, false, Ack)
				a.conn.Close(nil)
				want := []string{"1*", "2*", "3"}
				if gets {
					want = want[:1]
					next.Get("in", false, func(d *Delivery, _ *amqp.Error) { next.Deliver(*d) })
				} else {
					next.Consume(Consume{Queue: "in"}, func(string, *amqp.Error) {})
				}
				r.world.RunFor(2 * hangUpGrace)
				wantStrings(t, "deliveries", bodies(next.deliveries), want...)
			})
		}
	}
}

// The consume waits at its queue's barrier for the decision, which waits for the publish behind that consume.
func TestAnAckIsUndoneIfItsClosedChannelNeverGetsToItsPublish(t *testing.T) {
	r := newRig(t)
	a, other := r.connect(1), r.connect(0)
	a.fill("in", nil, "1", "2")
	job := a.mustGet("in", false)
	other.mustGet("in", false)
	a.Consume(Consume{Queue: "in"}, func(string, *amqp.Error) {})
	a.send("missing", "", "result")
	a.Settle(job.Tag, false, Ack)
	a.conn.Close(nil)
	r.world.RunFor(2 * hangUpGrace)
	r.wantQueue("in", "1*")
}

func TestARejectThatWaitsAtAHangUpReachesItsAutoDeleteQueue(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("dead", nil)
	a.mustDeclare(QueueDeclare{Name: "in", Durable: true, AutoDelete: true, Args: amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}})
	a.send("", "in", "job")
	a.ok(a.consume(Consume{Queue: "in"}))
	r.settle()
	a.PublishUnconfirmed(amqp.NewMessage("amq.fanout", "", nil, []byte("result")), false)
	a.Settle(a.deliveries[0].Tag, false, Reject)
	a.conn.Close(nil)
	r.world.RunFor(10 * time.Second)
	r.wantQueue("dead", "job")
	wantRefusal(t, refusal(r.connect(0).declare(QueueDeclare{Name: "in", Passive: true})), "404 no queue")
}

func TestACommitThatAnExchangeRefusesSendsNothing(t *testing.T) {
	for exchange, want := range map[string]string{"missing": "404 no exchange", "internal": "403 internal"} {
		r := refusalRig(t)
		a := r.connect(1)
		a.do(a.TxSelect)
		a.send("", "q", "by name")
		a.send("x", "", "by a binding")
		a.send(exchange, "", "refused")
		wantRefusal(t, a.try(a.TxCommit), want)
		r.settle()
		r.wantQueue("q", "m")
	}
}

// A slowReader's socket takes nothing.
type slowReader struct{ *app }

func (s slowReader) Deliver(d Delivery) { s.deliveries = append(s.deliveries, d) }

func TestANoAckConsumerIsNeitherTimedOutNorChargedForWhatWasNotWritten(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", amqp.Table{"x-consumer-timeout": 3000, "x-delivery-limit": 0}, "got", "1", "2")
	a.sink = slowReader{a}
	_, err := call(a, func(done func(*Delivery, *amqp.Error)) { a.Get("q", true, done) })
	a.ok(err)
	a.ok(a.consume(Consume{Queue: "q", NoAck: true}))
	r.world.RunFor(10 * time.Second)
	a.ok(a.failed)
	a.conn.Close(nil)
	r.settle()
	r.wantQueue("q", "got*", "1*", "2*")
}

func TestALaterRefusalDoesNotUndoAnAck(t *testing.T) {
	for name, slip := range map[string]func(*app){
		"a missing exchange": func(a *app) { a.send("missing", "", "slip") },
		"an unknown tag":     func(a *app) { a.Settle(99, false, Ack) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := worker(r, "results")
			slip(a)
			r.settle()
			a.Close(nil)
			r.wantQueue("in")
		})
	}
}

func TestAnAckWaitsForAPublishWhosePermissionHasYetToBeChecked(t *testing.T) {
	for exchange, left := range map[string][]string{"amq.fanout": nil, "missing": {"job*"}, "secret.x": {"job*"}} {
		t.Run(exchange, func(t *testing.T) {
			r := newRig(t)
			r.addUser("u", allButAudits)
			a := r.connectAs(1, "u")
			a.fill("in", nil, "done", "job")
			for i := range 2 {
				a.ok(a.exchange(ExchangeDeclare{Name: longName(i), Type: "direct", Durable: true}))
				a.send(longName(i), "", "") // It gets the lease.
			}
			done, job := a.mustGet("in", false), a.mustGet("in", false)
			for i := 0; len(a.steps.waiting) == 0; i++ {
				a.send(longName(i%2), "", "")
			}
			a.Settle(done.Tag, false, Ack)
			a.send(exchange, "", "result")
			a.Settle(job.Tag, false, Ack)
			r.world.RunFor(hangUpGrace / 2)
			if len(a.settling.waiting) != len(left) {
				t.Errorf("%d acks wait", len(a.settling.waiting))
			}
			a.Close(nil)
			r.wantQueue("in", left...)
		})
	}
}

func TestAnAckWaitsForAPublishThatIsBehindALane(t *testing.T) {
	r := newRig(t)
	other, a := r.connect(0), r.connect(1)
	other.durable("out", nil)
	other.ok(other.bind(Binding{Source: "amq.fanout", Destination: "out"}))
	a.fill("in", nil, "job")
	a.send("amq.fanout", "", "for the lease")
	job := a.mustGet("in", false)
	r.settle()
	a.send("", "out", "waits in a lane")
	a.send("amq.fanout", "", "waits for the lane")
	a.send("missing", "", "result")
	a.Settle(job.Tag, false, Ack)
	r.settle()
	a.Close(nil)
	r.wantQueue("in", "job*")
}

func TestACommitThatALimitOfRoutingRefusesSendsNothing(t *testing.T) {
	keys := func(count int, prefix string) (list []any) {
		for i := range count {
			list = append(list, fmt.Sprint(prefix, i))
		}
		return list
	}
	for name, c := range map[string]struct {
		exchange string
		cc       []any
		want     string
	}{
		"too many names":               {"", keys(routing.NamesMax+1, ""), "406 at most 2048 keys"},
		"too costly past an alternate": {"front", keys(400, strings.Repeat("a.", 100)), "406 too costly"},
		"too many reply addresses":     {"", keys(publisher.ReplyAddressesMax+1, publisher.ReplyPrefix), "406 reply addresses"},
		"too costly":                   {"topics", keys(400, strings.Repeat("a.", 100)), "406 too costly"},
	} {
		t.Run(name, func(t *testing.T) {
			r := refusalRig(t)
			a := r.connect(1)
			a.ok(a.exchange(ExchangeDeclare{Name: "front", Type: "direct", Args: amqp.Table{"alternate-exchange": "topics"}}))
			a.ok(a.exchange(ExchangeDeclare{Name: "topics", Type: "topic"}))
			a.ok(a.bind(Binding{Source: "topics", Destination: "q", Key: strings.Repeat("#.a.", 60) + "b"}))
			a.do(a.TxSelect)
			a.send("", "q", "by name")
			a.send("x", "", "by a binding")
			a.sendWith(c.exchange, "q", "refused", amqp.Properties{Headers: amqp.Table{routing.CC: c.cc}})
			wantRefusal(t, a.try(a.TxCommit), c.want)
			r.settle()
			r.wantQueue("q", "m")
		})
	}
}

// Each address gets a copy of the whole message, with the list of them all, whether or not anybody is there.
func TestReplyAddressesInCCDoNotFillALink(t *testing.T) {
	for _, addresses := range []int{publisher.ReplyAddressesMax, 2000} {
		r := newRig(t)
		r.net.BytesPerSecond = 1 << 20
		bystander, a := r.connect(1), r.connect(1)
		bystander.durable("q", nil)
		var cc []any
		for i := range addresses {
			cc = append(cc, fmt.Sprintf("%s%x.%d", publisher.ReplyPrefix, uint64(r.nodes[0].mesh.Self()), i))
		}
		a.sendWith("", "nowhere", "m", amqp.Properties{Headers: amqp.Table{routing.CC: cc}})
		r.world.RunFor(100 * time.Millisecond)
		bystander.send("", "q", "m")
		r.world.RunFor(200 * time.Millisecond)
		bystander.wantConfirms("+")
		if isRefused := a.failed != nil; isRefused != (addresses > publisher.ReplyAddressesMax) {
			t.Errorf("%d addresses gave %v", addresses, a.failed)
		}
	}
}
