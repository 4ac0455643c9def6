package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// A stalledReader's socket has taken the deliveries up to a tag, the last of them only in part.
type stalledReader struct {
	slowReader
	begunTag uint64
}

func (stalledReader) HasClient() bool     { return true }
func (s stalledReader) LastSeen() uint64  { return s.begunTag }
func (s stalledReader) LastBegun() uint64 { return s.begunTag }

func TestACloseCountsAnAttemptOnlyForWhatTheClientCanHaveSeen(t *testing.T) {
	for name, take := range map[string]func(*app){
		"a consumer": func(a *app) { a.ok(a.consume(Consume{Queue: "q"})) },
		"a cancelled consumer": func(a *app) {
			a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
			a.r.settle()
			a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
		},
		"gets": func(a *app) {
			for range 4 {
				a.ok(refusal(call(a, func(done func(*Delivery, *amqp.Error)) { a.Get("q", false, done) })))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := r.connect(1)
			a.fill("q", amqp.Table{"x-delivery-limit": 0}, "1", "2", "3", "4")
			a.sink = stalledReader{slowReader{a}, 2}
			take(a)
			r.settle()
			a.conn.Close(nil)
			r.settle()
			r.wantQueue("q", "3*", "4*")
		})
	}
}

func TestAConsumerTimeoutCountsNoAttemptForWhatWasNeverWritten(t *testing.T) {
	for written, left := range [][]string{{"1*", "2*", "3*", "4*"}, {"2*", "3*", "4*"}, {"3*", "4*"}} {
		r := newRig(t)
		a := r.connect(1)
		a.fill("q", amqp.Table{"x-consumer-timeout": 3000, "x-delivery-limit": 0}, "1", "2", "3", "4")
		a.sink = stalledReader{slowReader{a}, uint64(written)}
		a.ok(a.consume(Consume{Queue: "q"}))
		r.settle()
		a.Passed(uint64(written))
		r.world.RunFor(4 * time.Second)
		wantRefusal(t, a.failed, "406 timed out")
		a.Close(nil)
		r.settle()
		r.wantQueue("q", left...)
	}
}

func TestATimeoutCountsAnAttemptForWhatAnUnfinishedWriteHasBegun(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", amqp.Table{"x-consumer-timeout": 3000, "x-delivery-limit": 0}, "1", "2", "3", "4")
	a.sink = stalledReader{slowReader{a}, 3}
	a.ok(a.consume(Consume{Queue: "q"}))
	r.world.RunFor(4 * time.Second)
	wantRefusal(t, a.failed, "406 timed out")
	a.Close(nil)
	r.settle()
	r.wantQueue("q", "4*")
}

func TestWhatACancelledConsumerNeverWroteGoesBackAtItsTimeoutWithNoAttempt(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", amqp.Table{"x-consumer-timeout": 3000, "x-delivery-limit": 0}, "1", "2", "3", "4")
	a.sink = stalledReader{slowReader{a}, 2}
	a.ok(a.consume(Consume{Queue: "q", Tag: "c"}))
	r.settle()
	a.Passed(2)
	a.do(func(done func(*amqp.Error)) { a.Cancel("c", done) })
	r.world.RunFor(5 * time.Second)
	r.wantQueue("q", "3*", "4*")
}

func TestWhatAClosedChannelNeverWroteDoesNotPassWhatItDid(t *testing.T) {
	r := newRig(t)
	a, next := r.connect(1), r.connect(0)
	a.fill("q", nil, "1", "2", "3", "4")
	a.sink = stalledReader{slowReader{a}, 2}
	a.ok(a.consume(Consume{Queue: "q"}))
	next.ok(next.consume(Consume{Queue: "q"}))
	r.settle()
	a.conn.Close(nil)
	r.settle()
	wantStrings(t, "deliveries", bodies(next.deliveries), "1*", "2*", "3*", "4*")
}
