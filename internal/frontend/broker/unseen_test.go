package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

// A stalledReader's socket has taken the deliveries up to a tag, the last of them only in part.
type stalledReader struct {
	slowReader
	begunTag uint64
}

func (s stalledReader) LastSeen() uint64 { return s.begunTag }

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
