package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A laborer consumes jobs from "in". Its results go to "out", by name or through the exchange "results".
// Like a socket, it writes nacks and returns later: when the test calls write.
type laborer struct {
	*app
	unwritten []func(bool)
}

func newLaborer(r *rig, prefetch int, inArgs, outArgs amqp.Table, jobs ...string) *laborer {
	setUp := r.connect(0)
	setUp.fill("in", inArgs, jobs...)
	setUp.durable("out", outArgs)
	setUp.ok(setUp.exchange(ExchangeDeclare{Name: "results", Type: "fanout"}))
	setUp.ok(setUp.bind(Binding{Source: "results", Destination: "out"}))
	w := &laborer{app: r.connect(1)}
	w.sink = w
	w.qos(prefetch, false)
	w.ok(w.consume(Consume{Queue: "in"}))
	r.settle()
	return w
}

func (w *laborer) Published(tag uint64, sizeBytes int, saved bool) {
	if tag != 0 {
		w.app.Published(tag, sizeBytes, saved)
	}
}

func (w *laborer) AfterWriting(done func(bool)) bool {
	w.unwritten = append(w.unwritten, done)
	return true
}

func (w *laborer) write() {
	w.r.settle()
	for len(w.unwritten) > 0 {
		done := w.unwritten[0]
		w.unwritten = w.unwritten[1:]
		done(true)
	}
	w.r.settle()
}

func (w *laborer) emit(exchange, key, body string, mandatory bool) {
	w.PublishUnconfirmed(amqp.NewMessage(exchange, key, nil, []byte(body)), mandatory)
}

// finish publishes the result of the job with a tag, and acks the job.
func (w *laborer) finish(exchange string, tag uint64) {
	w.emit(exchange, "out", fmt.Sprint("r", tag), false)
	w.Settle(tag, false, Ack)
}

func (w *laborer) wantUnacked(want int) {
	w.r.t.Helper()
	if stats, _ := w.r.host.Stats(w.r.record("in").Group); stats.Unacked != want {
		w.r.t.Errorf("the queue has %d jobs unacknowledged, want %d", stats.Unacked, want)
	}
}

func (r *rig) stall(name string) (resume func()) {
	g := r.groups[r.record(name).Group]
	g.stalled = true
	return g.resume
}

// outages are what can keep a result from being saved. Each gives the exchange to use.
var outages = map[string]func(*rig) (exchange string, end func()){
	"its queue is out":        func(r *rig) (string, func()) { return "", r.stall("out") },
	"its bound queue is out":  func(r *rig) (string, func()) { return "results", r.stall("out") },
	"its exchange is unknown": func(r *rig) (string, func()) { return "results", r.cutMetadata() },
	"its queue is unknown":    func(r *rig) (string, func()) { return "", r.cutMetadata() },
}

func (r *rig) cutMetadata() (mend func()) {
	r.nodes[1].cut = true
	return func() { r.nodes[1].cut = false }
}

func eachOutage(t *testing.T, scene func(t *testing.T, w *laborer, exchange string, end func())) {
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			w := newLaborer(r, 2, amqp.Table{"x-consumer-timeout": 5000, "x-delivery-limit": 0}, nil, "1", "2")
			exchange, end := begin(r)
			w.finish(exchange, 1)
			w.finish(exchange, 2)
			scene(t, w, exchange, end)
		})
	}
}

func TestAResultAndItsAckOutlastAnOutageOfAnyLength(t *testing.T) {
	eachOutage(t, func(_ *testing.T, w *laborer, _ string, end func()) {
		w.r.world.RunFor(5 * time.Minute)
		w.wantUnacked(2)
		end()
		w.r.world.RunFor(15 * time.Second)
		w.wantUnacked(0)
		w.ok(w.failed)
		w.r.wantQueue("out", "r1", "r2")
		w.r.wantQueue("in")
	})
}

func TestACloseWaitsForItsAcksThroughAnOutage(t *testing.T) {
	eachOutage(t, func(t *testing.T, w *laborer, _ string, end func()) {
		closed := false
		w.Close(func() { closed = true })
		if w.r.world.RunFor(time.Minute); closed {
			t.Error("the close was answered in the outage")
		}
		end()
		if w.r.world.RunFor(15 * time.Second); !closed {
			t.Error("the close was not answered")
		}
		w.r.wantQueue("out", "r1", "r2")
		w.r.wantQueue("in")
	})
}

// The delivery limit is 0, so a job that was charged an attempt would be gone.
func TestJobsComeBackFreeOfChargeIfTheirWorkerGoesInAnOutage(t *testing.T) {
	for name, leave := range map[string]func(*laborer){
		"a hang-up":   func(w *laborer) { w.conn.Close(nil) },
		"an eviction": func(w *laborer) { w.conn.Evict(nil) },
		"a hang-up while its close waits": func(w *laborer) {
			w.Close(func() {})
			w.r.world.RunFor(10 * time.Second)
			w.conn.Close(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachOutage(t, func(t *testing.T, w *laborer, _ string, _ func()) {
				leave(w)
				w.r.world.RunFor(hangUpGrace)
				w.r.wantQueue("in", "1*", "2*")
				if w.r.world.RunFor(2 * time.Minute); !w.conn.closed.ended {
					t.Error("the results are still kept for a connection that has gone")
				}
			})
		})
	}
}

func TestOnlyTheAcksBehindAStalledPublishWait(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 3, nil, nil, "1", "2", "3", "4")
	other := r.open(w.conn)
	job := other.mustGet("in", false)
	w.durable("quick", nil)
	resume := r.stall("out")
	w.emit("", "quick", "r1", false)
	w.Settle(1, false, Ack)
	w.finish("", 2)
	w.emit("", "quick", "r3", false)
	w.Settle(3, false, Ack)
	other.Settle(job.Tag, false, Ack)
	r.settle()
	w.wantUnacked(2)
	resume()
	r.settle()
	w.wantUnacked(0)
}

func TestARequeueDoesNotWaitForAPublish(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 1, nil, nil, "1")
	r.stall("out")
	w.emit("", "out", "r1", false)
	w.Settle(1, false, Requeue)
	r.settle()
	wantStrings(t, "deliveries", bodies(w.deliveries), "1", "1*")
}

func TestARejectThatWaitsMakesItsLetterAfterADelete(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("dead", nil)
	w := newLaborer(r, 1, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, nil, "1")
	r.nodes[0].loop.After(5*time.Second, r.stall("out"))
	w.emit("", "out", "r1", false)
	w.Settle(1, false, Reject)
	w.ok(refusal(w.delete("in", false, false)))
	r.world.RunFor(10 * time.Second)
	r.wantQueue("dead", "1")
}

var takesOne = amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}

func TestAnAckBehindAResultThatAFullQueueRefusedClosesItsChannel(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		r := newRig(t)
		w := newLaborer(r, 2, amqp.Table{"x-delivery-limit": 0}, takesOne, "1", "2")
		w.finish("", 1)
		w.emit("", "out", "r2", false)
		if r.world.RunFor(pause); w.failed != nil {
			t.Error("a channel that only publishes was closed")
		}
		w.Settle(2, false, Ack)
		r.settle()
		wantRefusal(t, w.failed, "406 an acknowledgement was undone")
		w.Close(nil)
		r.wantQueue("in", "2*")
		r.wantQueue("out", "r1")
	}
}

func TestAnAckCountsOnceTheClientHasBeenToldOfThePublishBeforeIt(t *testing.T) {
	for name, publish := range map[string]func(*laborer){
		"a nack":   func(w *laborer) { w.send("", "out", "r1"); w.send("", "out", "r1") },
		"a return": func(w *laborer) { w.emit("", "nowhere", "r1", true) },
		"a return in a transaction": func(w *laborer) {
			w.do(w.TxSelect)
			w.emit("", "nowhere", "r1", true)
		},
	} {
		for _, isWritten := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", written ", isWritten), func(t *testing.T) {
				r := newRig(t)
				w := newLaborer(r, 1, nil, takesOne, "1")
				publish(w)
				answer := func() string { return "ok" }
				if w.Settle(1, false, Ack); w.tx != nil {
					answer = w.beginCommit()
				}
				r.settle()
				w.wantUnacked(1)
				want := []string{"1*"}
				if isWritten {
					w.write()
					if r.settle(); answer() != "ok" {
						t.Errorf("the commit's answer is %q", answer())
					}
					want = nil
				}
				w.ok(w.failed)
				w.conn.Close(nil)
				r.wantQueue("in", want...)
			})
		}
	}
}

func TestAnAckCountsBehindAPublishThatHasNoRouteAndIsNotMandatory(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 1, nil, nil, "1")
	w.emit("amq.topic", "nobody", "r1", false)
	w.Settle(1, false, Ack)
	r.settle()
	w.wantUnacked(0)
}

func TestACommitsAcksWaitForPublishesFromBeforeTheTransactions(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 1, nil, nil, "1")
	resume := r.stall("out")
	w.emit("", "out", "r1", false)
	w.do(w.TxSelect)
	w.Settle(1, false, Ack)
	isAnswered := false
	w.TxCommit(func(err *amqp.Error) { isAnswered = true; w.ok(err) })
	r.settle()
	if w.wantUnacked(1); isAnswered {
		t.Error("the commit was answered before its ack could count")
	}
	resume()
	r.settle()
	if w.wantUnacked(0); !isAnswered {
		t.Error("the commit was not answered")
	}
}

// The queue's leader never says whether it took the message. Only the metadata says that the queue has gone.
func TestAnUnconfirmedPublishThatIsInDoubtFailsOnlyIfItsQueueWasMadeAgain(t *testing.T) {
	for _, isMadeAgain := range []bool{false, true} {
		r := newRig(t)
		w := newLaborer(r, 1, nil, nil, "1")
		r.stall("out")
		w.finish("", 1)
		r.world.RunFor(100 * time.Millisecond)
		r.nodes[1].gone = r.record("out").Group
		if _, err := r.apply(meta.DeleteQueue{Group: r.nodes[1].gone}); err != nil {
			t.Fatal(err)
		}
		if isMadeAgain {
			delete(r.nodes[0].cache, "out")
			r.connect(0).durable("out", nil)
		}
		r.world.RunFor(10 * time.Second)
		if !isMadeAgain {
			w.ok(w.failed)
			w.wantUnacked(0)
			continue
		}
		wantRefusal(t, w.failed, "406 not known to be saved")
		w.Close(nil)
		r.wantQueue("in", "1*")
		r.wantQueue("out")
	}
}

func TestAPublishThatIsInDoubtGoesToNoOtherQueue(t *testing.T) {
	for _, exchange := range []string{"", "hashed", "with an alternate"} {
		r := newRig(t)
		a, janitor := r.connect(1), r.connect(0)
		janitor.durable("q", nil)
		janitor.ok(janitor.exchange(ExchangeDeclare{Name: "hashed", Type: routing.ModulusHash}))
		janitor.ok(janitor.exchange(ExchangeDeclare{Name: "with an alternate", Type: "fanout", Args: amqp.Table{"alternate-exchange": "hashed"}}))
		janitor.ok(janitor.bind(Binding{Source: "hashed", Destination: "q"}))
		janitor.ok(janitor.bind(Binding{Source: "with an alternate", Destination: "q"}))
		r.stall("q")
		a.send(exchange, "q", "1")
		r.world.RunFor(100 * time.Millisecond)
		r.nodes[1].gone = r.record("q").Group
		if _, err := r.apply(meta.DeleteQueue{Group: r.nodes[1].gone}); err != nil {
			t.Fatal(err)
		}
		delete(r.nodes[0].cache, "q")
		janitor.durable("q", nil)
		janitor.ok(janitor.bind(Binding{Source: "hashed", Destination: "q"}))
		r.world.RunFor(10 * time.Second)
		a.send(exchange, "q", "2")
		r.settle()
		a.wantConfirms("-+")
		r.wantQueue("q", "2")
	}
}

func TestAnAckThatWaitsAtAFenceRepeatsItsJobAndLosesNone(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 1, nil, nil, "1")
	r.stall("out")
	w.finish("", 1)
	r.settle()
	r.fence()
	w.conn.Close(nil)
	r.world.RunFor(hangUpGrace)
	r.wantQueue("in", "1*")
}

func numbered(count int) (bodies []string) {
	for i := range count {
		bodies = append(bodies, fmt.Sprint(i+1))
	}
	return bodies
}

func TestAWorkerGetsItsNextJobsWhileItsAcksWaitButOnlyOnePrefetchMore(t *testing.T) {
	for _, isGlobal := range []bool{false, true} {
		r := newRig(t)
		w := newLaborer(r, 2, nil, nil, numbered(10)...)
		if isGlobal {
			w.qos(2, true)
		}
		resume := r.stall("out")
		for tag, delivered := range []int{3, 4, 4, 4} {
			w.finish("", uint64(tag+1))
			r.settle()
			wantStrings(t, "deliveries", bodies(w.deliveries), numbered(delivered)...)
		}
		resume()
		r.settle()
		wantStrings(t, "deliveries", bodies(w.deliveries), numbered(6)...)
		w.wantUnacked(2)
	}
}

func TestAWorkerNeverHoldsMoreThanItsPrefetchNorWaitsForAJob(t *testing.T) {
	const jobs = 300
	for _, prefetch := range []int{1, 2, 7} {
		r := newRig(t)
		w := newLaborer(r, prefetch, nil, nil, numbered(jobs)...)
		random, resume := r.world.Rand(), func() {}
		for settled := 0; settled < jobs; {
			if held := len(w.deliveries) - settled; held > prefetch {
				t.Fatalf("it holds %d of %d", held, prefetch)
			} else if held == 0 {
				if resume(); !r.world.RunUntil(50*time.Millisecond, func() bool { return len(w.deliveries) > settled }) {
					t.Fatalf("with a prefetch of %d, job %d waits for company", prefetch, settled+1)
				}
				continue
			}
			switch random.IntN(8) {
			case 0:
				resume = r.stall("out")
			case 1:
				resume()
			case 2:
				r.world.RunFor(time.Duration(random.Int64N(int64(time.Second))))
			case 3:
				settled++
				w.Settle(uint64(settled), false, Ack)
			default:
				settled++
				w.finish("", uint64(settled))
			}
			r.world.RunFor(time.Duration(random.Int64N(int64(3 * time.Millisecond))))
		}
		resume()
		r.settle()
		w.wantUnacked(0)
	}
}

func TestASlowWorkersLoansMakeNoEntriesOfTheirOwn(t *testing.T) {
	r := newRig(t)
	w, producer := newLaborer(r, 1, nil, nil), r.connect(0)
	in := r.groups[r.record("in").Group]
	before := len(in.log)
	for tag := range uint64(50) {
		producer.send("", "in", "job")
		r.world.RunFor(100 * time.Millisecond)
		w.finish("", tag+1)
		r.world.RunFor(100 * time.Millisecond)
	}
	w.ok(w.failed)
	if entries := len(in.log) - before; entries > 55 {
		t.Errorf("50 jobs made %d entries", entries)
	}
}

func TestALoanDoesNotLetALaterJobPassOneThatWasRequeued(t *testing.T) {
	r := newRig(t)
	w := newLaborer(r, 2, nil, nil, numbered(4)...)
	r.nodes[1].loop.Post(func() {
		w.Settle(1, false, Requeue)
		w.finish("", 2)
	})
	r.settle()
	wantStrings(t, "deliveries", bodies(w.deliveries), "1", "2", "1*", "3")
}
