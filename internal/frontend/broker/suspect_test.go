package broker

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// The worker handles all that it holds at once, and dies if that includes the bad job.
func TestABlamedJobComesAloneHoweverItsChannelTakesJobs(t *testing.T) {
	for _, way := range []string{"one consumer", "two consumers", "two links", "gets"} {
		r := newRig(t)
		good := strings.Split("12345", "")
		r.connect(0).fill("in", amqp.Table{"x-crash-blames": "oldest", "x-delivery-limit": 1}, append(good, "bad")...)
		var done []string
		for range 20 {
			h := &holder{app: r.connect(1), sentTag: math.MaxUint64}
			h.sink = h
			h.subscribeBy(way)
			done = append(done, h.workUntilBadJob(way == "gets")...)
			h.conn.Close(nil)
		}
		wantStrings(t, way, done, good...)
		r.wantQueue("in")
	}
}

func (h *holder) subscribeBy(way string) {
	for _, tag := range []string{"a", "b"} {
		switch {
		case way == "two links":
			link, err := call(h.app, func(done func(*Subscription, *amqp.Error)) { h.Subscribe(Consume{Queue: "in", Tag: tag}, done) })
			h.ok(err)
			link.SetCredit(100)
		case way == "two consumers", way == "one consumer" && tag == "a":
			h.ok(h.consume(Consume{Queue: "in"}))
		}
	}
}

func (h *holder) workUntilBadJob(polls bool) (done []string) {
	for {
		for more := polls; more; {
			d, err := h.get("in", false)
			h.ok(err)
			if more = d != nil; more {
				h.deliveries = append(h.deliveries, *d)
			}
		}
		h.r.settle()
		held := h.deliveries
		if h.deliveries = nil; len(held) == 0 || slices.ContainsFunc(held, func(d Delivery) bool { return string(d.Message.Body()) == "bad" }) {
			return done
		}
		for _, d := range held {
			done = append(done, string(d.Message.Body()))
			h.Settle(d.Tag, false, Ack)
		}
	}
}

func TestAConsumerThatStoodAsideForABlamedJobGoesOn(t *testing.T) {
	for name, end := range map[string]func(*holder){
		"an ack":    func(h *holder) { h.Settle(1, false, Ack) },
		"a nack":    func(h *holder) { h.Settle(1, false, Requeue) },
		"a commit":  func(h *holder) { h.do(h.TxSelect); h.send("", "out", "1"); h.Settle(1, false, Ack); h.do(h.TxCommit) },
		"a timeout": (*holder).outlastTimeout,
		"a fence":   func(h *holder) { h.r.fenceAll("in") },
		"an ack that waits": func(h *holder) {
			h.r.stall("out")
			h.send("", "out", "1")
			h.Settle(1, false, Ack)
		},
	} {
		r := newRig(t)
		newHolder(r, "gets", amqp.Table{"x-crash-blames": "oldest"}).conn.Close(nil)
		h := &holder{app: r.connect(1), sentTag: math.MaxUint64}
		h.sink = h
		h.mustGet("in", false)
		h.ok(h.consume(Consume{Queue: "in"}))
		r.settle()
		wantStrings(t, "beside the blamed job", bodies(h.deliveries))
		end(h)
		r.settle()
		if r.settle(); len(h.deliveries) == 0 {
			t.Errorf("after %s the consumer gets nothing", name)
		}
	}
}

func TestAGetBesideABlamedJobCountsAsAUseOfItsQueue(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("in", amqp.Table{"x-crash-blames": "oldest", "x-expires": 20_000}, "1", "2")
	crasher := &holder{app: r.connect(1), sentTag: math.MaxUint64}
	crasher.sink = crasher
	crasher.mustGet("in", false)
	r.settle()
	crasher.conn.Close(nil)
	r.settle()
	worker := &holder{app: r.connect(1)}
	worker.sink = worker
	for polls := range 12 {
		d, err := worker.get("in", false)
		if worker.ok(err); (d != nil) != (polls == 0) {
			t.Fatalf("get %d gave %v", polls, d)
		}
		r.world.RunFor(5 * time.Second)
	}
	worker.Settle(1, false, Ack)
	r.settle()
	r.wantQueue("in", "2")
}
