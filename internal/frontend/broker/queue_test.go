package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

func TestOperationsRunInTheOrderCalled(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.DeclareQueue(QueueDeclare{}, func(QueueInfo, *amqp.Error) {})
	a.Bind(Binding{Source: "amq.fanout"}, a.ok)
	a.send("amq.fanout", "", "1")
	a.send("amq.fanout", "", "2")
	if info := a.mustDeclare(QueueDeclare{Passive: true}); info.Messages != 2 || !strings.HasPrefix(info.Name, "amq.gen-") {
		t.Errorf("%+v", info)
	}
	if n, err := a.purge(""); n != 2 || err != nil {
		t.Error(n, err)
	}
	a.ok(a.unbind(Binding{Source: "amq.fanout"}))
	a.send("amq.fanout", "", "3")
	a.send("", a.topology.lastQueue, "4")
	for _, want := range []int{1, 0} {
		if n, err := a.delete("", false, false); n != want || err != nil {
			t.Error(n, err)
		}
	}
	wantStrings(t, "returned", a.returned, "3")
}

func TestPublishesOutliveTheirChannel(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.DeclareQueue(QueueDeclare{Name: "q"}, func(QueueInfo, *amqp.Error) {})
	a.Consume(Consume{Queue: "q"}, func(string, *amqp.Error) {})
	a.send("", "q", "1")
	a.do(func(done func(*amqp.Error)) { a.conn.Close(func() { done(nil) }) })
	a.send("", "q", "2")
	a.wantConfirms("+-")
	r.wantQueue("q", "1")
}

func TestDeclareWithoutAMajority(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	if info := a.durable("q", nil); !info.Created {
		t.Errorf("%+v", info)
	}
	a.send("", "q", "1")
	r.settle()
	r.groups[r.record("q").Group].stalled = true
	start := r.world.Now()
	if info := a.durable("q", nil); info.Created || info.Messages != 1 || r.world.Now()-start > countWait+time.Second {
		t.Errorf("%+v after %v", info, r.world.Now()-start)
	}
	wantRefusal(t, refusal(a.purge("q")), "541 did not answer")
}

func TestADeclareSucceedsOnlyIfItHasRenewedAQueueThatCanExpire(t *testing.T) {
	r := newRig(t)
	r.connect(1).durable("q", amqp.Table{"x-expires": 3_600_000})
	r.settle()
	r.groups[r.record("q").Group].stalled = true
	wantRefusal(t, refusal(r.connect(1).declare(QueueDeclare{Name: "q", Passive: true})), "541 did not answer")
}

func TestADeclareNeverAnswersWithCountsThatNobodyKnows(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	a.send("", "q", "1")
	r.settle()
	r.groups[r.record("q").Group].stalled, r.uncounted = true, true
	r.connect(1).send("", "q", "2") // The count waits behind this.
	a.mustDeclare(QueueDeclare{Name: "q", Durable: true, IgnoresCounts: true})
	for _, d := range []QueueDeclare{{Name: "q", Durable: true}, {Name: "q", Passive: true}} {
		wantRefusal(t, refusal(r.connect(1).declare(d)), "541 the number of its messages is not known")
	}
	r.world.After(10*time.Second, func() { r.uncounted = false })
	if info := a.durable("q", nil); info.Messages != 1 {
		t.Errorf("%+v", info)
	}
}

func TestSealedQueueIsDeclaredAnew(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	d := QueueDeclare{Name: "q", AutoDelete: true}
	for range 2 {
		if info := a.mustDeclare(d); !info.Created {
			t.Fatal("found the old queue")
		}
		a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
		a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
	}
	a.durable("q", nil) // the old arguments do not count either
}

func TestStaleRecordsRefuseNothing(t *testing.T) {
	r := newRig(t)
	a, owner := r.connect(1), r.connect(1)
	owner.mustDeclare(QueueDeclare{Name: "q", Exclusive: true})
	stale := r.record("q")
	owner.conn.Close(nil)
	r.settle()
	r.connect(0).durable("q", nil)
	for _, use := range []func() *amqp.Error{
		func() *amqp.Error { return refusal(a.purge("q")) },
		func() *amqp.Error { return refusal(a.declare(QueueDeclare{Name: "q", Durable: true})) },
	} {
		r.nodes[1].cache["q"] = stale
		a.ok(use())
	}
}

func TestExclusiveQueueGoesWithItsConnection(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.mustDeclare(QueueDeclare{Name: "q", Exclusive: true})
	r.connect(0).send("", "q", "anyone may publish")
	r.settle()
	a.Close(nil)
	r.open(a.conn).mustGet("q", true)

	r.nodes[1].cut = true
	closed := false
	a.conn.Close(func() { closed = true })
	r.world.RunFor(time.Minute)
	if !closed || r.record("q") == nil {
		t.Fatal(closed, r.record("q"))
	}
	r.nodes[1].cut = false
	r.world.RunFor(time.Minute)
	if r.record("q") != nil {
		t.Error("the queue is still there")
	}
}

func TestShortLivedExclusiveQueuesAreForgotten(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.mustDeclare(QueueDeclare{Name: "lasting", Exclusive: true})
	for range 4 * sweepMin {
		name := a.mustDeclare(QueueDeclare{Exclusive: true, AutoDelete: true}).Name
		r.apply(meta.DeleteQueue{Group: r.record(name).Group})
	}
	if n := len(a.conn.exclusive); n > 2*sweepMin {
		t.Errorf("%d names", n)
	}
	a.conn.Close(nil)
	if r.settle(); r.record("lasting") != nil {
		t.Error("the live queue was forgotten too")
	}
}

func TestCloseDuringAnExclusiveDeclare(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.DeclareQueue(QueueDeclare{Name: "q", Exclusive: true}, func(QueueInfo, *amqp.Error) {})
	a.conn.Close(nil)
	r.settle()
	if len(r.groups) != 1 || r.record("q") != nil {
		t.Error(r.groups, r.record("q"))
	}
}

func TestDirectReplyToAcrossNodes(t *testing.T) {
	r := newRig(t)
	client, server := r.connect(1), r.connect(0)
	server.durable("rpc", nil)
	client.mustDeclare(QueueDeclare{Name: publisher.ReplyTo, Passive: true})
	r.nodes[1].cut = true // It needs no metadata.
	client.ok(client.consume(Consume{Queue: publisher.ReplyTo, NoAck: true}))
	r.nodes[1].cut = false
	client.sendWith("", "rpc", "question", amqp.Properties{ReplyTo: publisher.ReplyTo})
	r.settle()
	address := string(server.mustGet("rpc", true).Message.Header().ReplyTo())
	server.mustDeclare(QueueDeclare{Name: address, Passive: true})
	server.send("", address, "answer")
	r.settle()
	wantStrings(t, "replies", bodies(client.deliveries), "answer")

	client.Close(nil)
	r.settle()
	server.send("", address, "late")
	server.send("", publisher.ReplyPrefix+"nonsense", "astray")
	server.send("", publisher.ReplyPrefix+"dead.beef", "to a removed node")
	r.settle()
	server.wantConfirms("++++")
	wantStrings(t, "returned", server.returned, "astray", "late", "to a removed node")
	wantRefusal(t, refusal(server.declare(QueueDeclare{Name: address, Passive: true})), "404 no queue")
}

func TestADeleteIsAnsweredBeforeItsOwnConsumerIsCancelled(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	a.ok(a.consume(Consume{Queue: "q", Tag: "own"}))
	a.DeleteQueue("q", false, false, func(int, *amqp.Error) { a.cancelled = append(a.cancelled, "the answer") })
	r.settle()
	wantStrings(t, "events", a.cancelled, "the answer", "own")
}

// An administrator's requests and imports go to the metadata, and not through a channel, which would drop the line ends.
func TestNoNameHasALineEnd(t *testing.T) {
	r := newRig(t)
	for _, cmd := range []meta.Command{
		meta.DeclareQueue{VHost: "/", Name: "orders\r", Durable: true},
		meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "orders\n", Type: "direct"}},
	} {
		if _, err := r.apply(cmd); meta.KindOf(err) != meta.Invalid {
			t.Errorf("%+v: %v", cmd, err)
		}
	}
}

// A repeated declare is usually answered from a lease, of which the metadata hears nothing.
func TestADeclareSavesAnExchangeFromADeleteThatIsStillOnItsWay(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	x := ExchangeDeclare{Name: "x", Type: "fanout", Durable: true}
	a.ok(a.exchange(x))
	var late meta.Command
	meta.DoWhile(func(cmd meta.Command, done func(meta.Result, error)) {
		isFirst := late == nil
		if late = cmd; isFirst {
			done(r.apply(cmd))
		}
	}, meta.DeleteExchange{VHost: "/", Name: "x"}, always, nil)
	a.ok(a.exchange(x))
	r.apply(late)
	a.ok(a.exchange(ExchangeDeclare{Name: "x", Passive: true}))
}

func TestAQueueIsNotBothUnusedAndEmptyWhileAClientHoldsItsMessage(t *testing.T) {
	r := newRig(t)
	poller := r.connect(0)
	poller.fill("q", nil, "1")
	held := poller.mustGet("q", false)
	deleteWithCare := func(a *app) *amqp.Error {
		return refusal(call(a, func(done func(int, *amqp.Error)) { a.DeleteQueueWithCare("q", 0, true, true, done) }))
	}
	wantRefusal(t, deleteWithCare(r.connect(1)), "406 not empty")
	poller.Settle(held.Tag, false, Ack)
	a := r.connect(1)
	a.ok(deleteWithCare(a))
}

func TestOnlyAHeadersExchangeChecksXMatch(t *testing.T) {
	a := newRig(t).connect(1)
	a.durable("q", nil)
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "q", Args: amqp.Table{"x-match": "some"}}))
	wantRefusal(t, a.bind(Binding{Source: "amq.match", Destination: "q", Args: amqp.Table{"x-match": "some"}}), "406 Invalid x-match field value")
}

// aio-pika's queue.delete() sends both conditions by default.
func TestAClientsDeleteWithBothConditionsCountsOnlyConsumersAndReadyMessages(t *testing.T) {
	r := newRig(t)
	poller := r.connect(0)
	poller.fill("q", nil, "1")
	wantRefusal(t, refusal(r.connect(1).delete("q", true, true)), "406 not empty")
	poller.mustGet("q", false)
	poller.ok(poller.consume(Consume{Queue: "q", Tag: "c"}))
	wantRefusal(t, refusal(r.connect(1).delete("q", true, true)), "406 in use")
	poller.do(func(done func(*amqp.Error)) { poller.Cancel("c", done) })
	poller.ok(refusal(poller.delete("q", true, true)))
	wantRefusal(t, refusal(r.connect(1).get("q", true)), "404 no queue")
}
