package broker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// A holder is a worker that holds the jobs 1 to 4 of the queue "in", under those tags.
type holder struct {
	*app
	link              *Subscription
	sentTag, unfitTag uint64
}

func (*holder) HasClient() bool     { return true }
func (h *holder) LastSeen() uint64  { return h.sentTag }
func (h *holder) LastBegun() uint64 { return h.sentTag }
func (h *holder) Unfit() uint64     { return h.unfitTag }
func (*holder) Refused(*amqp.Error) {}

// holderTimeout outlasts every scene that does not wait for it.
const holderTimeout = 20 * time.Second

var waysToHold = []string{"a consumer", "a cancelled consumer", "two consumers", "gets", "a link", "a transaction", "a transaction with gets"}

func newHolder(r *rig, way string, args amqp.Table) *holder {
	h, other := &holder{app: r.connect(1), sentTag: 4}, r.connect(0)
	h.sink = h
	args[argConsumerTimeout] = holderTimeout.Milliseconds()
	h.durable("in", args)
	h.durable("out", nil)
	if strings.Contains(way, "transaction") {
		h.do(h.TxSelect)
	}
	switch way {
	case "a link":
		var err *amqp.Error
		h.Channel = h.conn.OpenSession(h)
		h.link, err = call(h.app, func(done func(*Subscription, *amqp.Error)) { h.Subscribe(Consume{Queue: "in", Tag: "c"}, done) })
		h.ok(err)
		h.link.SetCredit(4)
	case "two consumers":
		h.ok(h.consume(Consume{Queue: "in"}))
		fallthrough
	case "a consumer", "a cancelled consumer", "a transaction":
		h.ok(h.consume(Consume{Queue: "in", Tag: "c"}))
	}
	for _, job := range strings.Split("1234", "") {
		other.sendWith("", "in", job, amqp.Properties{Headers: amqp.Table{"key": job}})
	}
	r.settle()
	for i := 0; i < 4 && strings.Contains(way, "gets"); i++ {
		h.mustGet("in", false)
	}
	if way == "a cancelled consumer" {
		h.do(func(done func(*amqp.Error)) { h.Cancel("c", done) })
	}
	return h
}

func (h *holder) outlastTimeout() { h.r.world.RunFor(holderTimeout + time.Second) }

// finishJob publishes a result and acks the second job. It does not wait for the commit, if it needs one.
func (h *holder) finishJob(exchange string) {
	h.send(exchange, "out", "result")
	if h.Settle(2, false, Ack); h.tx != nil {
		h.TxCommit(func(*amqp.Error) {})
	}
}

// After each of waysToEnd the channel is closed. Charged has the jobs that are charged if the queue blames all.
var waysToEnd = []struct {
	name, onlyFor, charged string
	play                   func(*holder)
}{
	{"its channel closes", "", "1234", func(*holder) {}},
	{"it hangs up", "", "1234", func(h *holder) { h.conn.Close(nil) }},
	{"it hangs up before all is sent", "", "12", func(h *holder) { h.sentTag = 2; h.conn.Close(nil) }},
	{"it hangs up before its commit", "transaction", "1234", func(h *holder) { h.Settle(1, false, Ack); h.conn.Close(nil) }},
	{"it acks an unknown tag", "", "1234", func(h *holder) { h.Settle(9, false, Ack) }},
	{"it is evicted", "", "", func(h *holder) { h.conn.Evict(nil) }},
	{"it detaches", "link", "123", func(h *holder) {
		h.link.Stop(3)
		h.do(func(done func(*amqp.Error)) { h.link.Close(h.ledger.lastTag, done) })
	}},
	{"a message is too large for it", "", "4", func(h *holder) { h.sentTag, h.unfitTag = 1, 4 }},
	{"it times out", "", "1234", (*holder).outlastTimeout},
	{"it times out before anything is sent", "", "", func(h *holder) { h.sentTag = 0; h.outlastTimeout() }},
	{"it publishes to a missing exchange", "consumer", "1234", func(h *holder) { h.finishJob("missing"); h.r.settle() }},
	{"it commits to a missing exchange", "transaction", "2", func(h *holder) { h.finishJob("missing"); h.r.settle() }},
	{"it sends to a missing exchange", "link", "1234", func(h *holder) { h.send("missing", "", "result"); h.r.world.RunFor(reactionTime / 4) }},
	{"it commits to an exchange that has gone since its publish", "transaction", "", func(h *holder) {
		other := h.r.connect(0)
		other.ok(other.exchange(ExchangeDeclare{Name: "x", Type: "fanout"}))
		h.send("x", "", "result")
		h.r.settle()
		other.do(func(done func(*amqp.Error)) { other.DeleteExchange("x", false, done) })
		h.Settle(2, false, Ack)
		wantRefusal(h.r.t, h.try(h.TxCommit), "404 no exchange")
	}},
	{"it crashes amid steady nacks", "", "1234", func(h *holder) {
		other := h.r.open(h.conn)
		other.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		for range 8 {
			other.send("", "full", "event")
			h.r.world.RunFor(reactionTime / 4)
		}
	}},
	{"it publishes a malformed message", "", "1234", func(h *holder) {
		h.sendWith("", "out", "result", amqp.Properties{Expiration: "soon"})
		h.r.settle()
	}},
	{"it leaves long after a refusal", "", "1234", func(h *holder) {
		h.r.open(h.conn).Get("missing", false, func(*Delivery, *amqp.Error) {})
		h.r.world.RunFor(2 * reactionTime)
	}},
	{"it commits to a full queue", "transaction", "", func(h *holder) {
		h.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		h.send("", "full", "result")
		h.finishJob("")
		h.r.settle()
	}},
	{"it times out while its commit waits", "transaction", "", func(h *holder) { h.r.stall("out"); h.finishJob(""); h.outlastTimeout() }},
	{"it hangs up while its commit waits", "transaction", "", func(h *holder) {
		h.r.stall("out")
		h.finishJob("")
		h.r.settle()
		h.conn.Close(nil)
	}},
	{"it times out while a confirm waits", "", "", func(h *holder) {
		resume := h.r.stall("out")
		h.r.open(h.conn).send("", "out", "result")
		h.r.world.RunFor(holderTimeout / 2)
		resume()
		h.outlastTimeout()
	}},
	{"it times out while it is blocked", "", "", func(h *holder) {
		defer h.conn.KeepWaiting()()
		h.outlastTimeout()
	}},
	{"it hangs up while a confirm waits", "", "", func(h *holder) {
		h.r.stall("out")
		h.r.open(h.conn).send("", "out", "result")
		h.r.settle()
		h.conn.Close(nil)
	}},
}

var blameSettings = []amqp.Table{
	{"x-crash-blames": "oldest"}, {"x-delivery-limit": 0}, {"x-group-header": "key"}, {"x-delayed-retry-type": "failed", "x-delayed-retry-min": 60_000},
}

func TestEachWayOfEndingChargesOnlyItsCulprits(t *testing.T) {
	for _, end := range waysToEnd {
		for _, way := range waysToHold {
			if !strings.Contains(way, end.onlyFor) {
				continue
			}
			t.Run(way+"/"+end.name, func(t *testing.T) {
				for chosen := range 1 << len(blameSettings) {
					args := amqp.Table{}
					for i, setting := range blameSettings {
						if chosen>>i&1 == 1 {
							maps.Copy(args, setting)
						}
					}
					charged := end.charged
					if args["x-crash-blames"] != nil {
						if strings.Contains(way, "gets") && end.name == "it times out" {
							continue // Each get has a timeout of its own, and the channel goes on.
						}
						charged = charged[:min(len(charged), 1)]
					}
					r := newRig(t)
					h := newHolder(r, way, args)
					end.play(h)
					h.Close(nil)
					r.wantCharged(args, charged)
				}
			})
		}
	}
}

// wantCharged checks that the other jobs are back at once and in order, and that those which are charged meet the queue's settings.
func (r *rig) wantCharged(args amqp.Table, charged string) {
	r.t.Helper()
	var atOnce, later []string
	for _, job := range strings.Split("1234", "") {
		switch {
		case !strings.Contains(charged, job):
			atOnce = append(atOnce, job+":0")
		case args["x-delivery-limit"] != nil:
		case args["x-delayed-retry-type"] != nil:
			later = append(later, job+":1")
		default:
			atOnce = append(atOnce, job+":1")
		}
	}
	r.settle()
	next := r.connect(0)
	next.ok(next.consume(Consume{Queue: "in", NoAck: true}))
	r.settle()
	wantStrings(r.t, fmt.Sprint(args), attempts(next.deliveries), atOnce...)
	r.world.RunFor(70 * time.Second)
	wantStrings(r.t, fmt.Sprint(args, " later"), attempts(next.deliveries), append(atOnce, later...)...)
}

func attempts(deliveries []Delivery) (out []string) {
	for _, d := range deliveries {
		out = append(out, fmt.Sprintf("%s:%d", d.Message.Body(), d.Attempts))
	}
	return out
}

// chargedIn empties a queue, and returns the messages that have had an attempt.
func (r *rig) chargedIn(name string) []string {
	r.settle()
	a := r.connect(0)
	a.ok(a.consume(Consume{Queue: name, NoAck: true}))
	r.settle()
	return attempts(slices.DeleteFunc(a.deliveries, func(d Delivery) bool { return d.Attempts == 0 }))
}

func TestACrashChargesTheOldestOfEachChannelHoweverManyItHolds(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	b := r.open(a.conn)
	a.fill("in", amqp.Table{"x-crash-blames": "oldest"}, slices.Concat([]string{"a"}, slices.Repeat([]string{"good"}, 1500), []string{"b"})...)
	for range 1501 {
		a.mustGet("in", false)
	}
	b.mustGet("in", false)
	a.conn.Close(nil)
	wantStrings(t, "charged", r.chargedIn("in"), "a:1", "b:1")
}

func TestATimeoutChargesNothingOfTheChannelsOtherConsumers(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fill("q", nil, "late")
	a.fill("other", nil, "good")
	a.ok(a.consume(Consume{Queue: "other"}))
	a.ok(a.consume(timed(1000)))
	r.settle()
	wantRefusal(t, a.failed, "406 timed out")
	a.Close(nil)
	wantStrings(t, "charged", append(r.chargedIn("q"), r.chargedIn("other")...), "late:1")
}

func TestTheTimeThatACommitWaitsDoesNotCountTowardsATimeout(t *testing.T) {
	r := newRig(t)
	h := newHolder(r, "a transaction", amqp.Table{})
	resume := r.stall("out")
	h.finishJob("")
	h.outlastTimeout()
	resume()
	r.world.RunFor(holderTimeout / 2)
	h.ok(h.failed)
	r.world.RunFor(holderTimeout / 2)
	wantRefusal(t, h.failed, "406 timed out")
	r.wantQueue("out", "result")
}
