package broker

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/frontend/form"
)

// Spring AMQP gives every message the priority 0, which in a quorum queue is below having none.
func TestADeadLetterKeepsThePriorityZero(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("work", amqp.Table{"x-queue-type": "quorum"})
	a.durable("wait", deadLetterTo("work", 10))
	a.lastTag++
	a.Publish(amqp.NewMessage("", "wait", amqp.Header{0x08, 0, 0}, []byte("zero")), true, a.lastTag)
	a.sendWith("", "work", "one", amqp.Properties{Priority: new(uint8(1))})
	r.world.RunFor(5 * time.Second)
	r.wantQueue("work", "one", "zero")
}

// A recovery of the metadata takes back the queues that it had forgotten, but no exchange.
func TestDelayedMessagesWaitForAnExchangeThatWasForgotten(t *testing.T) {
	t.Run("the queue's node has its record", func(t *testing.T) { forgetDelayedExchange(t, false) })
	t.Run("it has restarted, and knows only the name", func(t *testing.T) { forgetDelayedExchange(t, true) })
}

func forgetDelayedExchange(t *testing.T, restarted bool) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	before := r.state.Snapshot()
	declare := func() {
		a.delayedFanOut("later")
		a.ok(a.bind(Binding{Source: "later", Destination: "q"}))
	}
	declare()
	a.sendWith("later", "", "m", amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 10_000}})
	r.settle()
	a.wantConfirms("+")

	forgotten := r.record(meta.DelayQueuePrefix + "later")
	if restarted {
		forgotten = &meta.Queue{Group: forgotten.Group, VHost: "/", Name: forgotten.Name, Durable: true, Desired: forgotten.Desired}
	}
	r.state, _ = meta.Restore(before)
	for _, n := range r.nodes {
		clear(n.routes)
	}
	for _, cmd := range []meta.Command{meta.Rewind{EraStart: 1 << 40}, meta.Readmit{Queue: forgotten}} {
		if _, err := r.apply(cmd); err != nil {
			t.Fatal(err)
		}
	}
	r.world.RunFor(time.Minute)
	declare()
	r.world.RunFor(time.Minute)
	r.wantQueue("q", "m")
}

// The bindings can only follow the declaration, one at a time. One message is due that never gets a route.
func TestDelayedMessagesWaitForTheBindingsOfAnExchangeThatWasForgotten(t *testing.T) {
	t.Run("its queue is taken back first", func(t *testing.T) { rebindDelayedExchange(t, false, false) })
	t.Run("it is declared first", func(t *testing.T) { rebindDelayedExchange(t, true, false) })
	t.Run("it is declared first, and then made anew", func(t *testing.T) { rebindDelayedExchange(t, true, true) })
}

func rebindDelayedExchange(t *testing.T, declaredFirst, madeAnew bool) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	a.durable("second", nil)
	before := r.state.Snapshot()
	a.durable("spacer", nil) // This rig's IDs do not leap, so the next queue would get that of the forgotten one.
	declare := ExchangeDeclare{Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "direct"}}
	a.ok(a.exchange(declare))
	for _, m := range [][2]string{{"a", "1"}, {"b", "2"}, {"nowhere", "3"}, {"a", "4"}} {
		a.sendWith("later", m[0], m[1], amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 10_000}})
	}
	r.settle()

	forgotten := r.record(meta.DelayQueuePrefix + "later")
	r.state, _ = meta.Restore(before)
	for _, n := range r.nodes {
		clear(n.routes)
	}
	for i, cmd := range []meta.Command{meta.Rewind{EraStart: 1 << 40}, meta.Readmit{Queue: forgotten}} {
		if i == 1 && declaredFirst {
			a.ok(a.exchange(declare))
			r.world.RunFor(time.Minute) // The forgotten queue has a leader meanwhile.
		}
		if _, err := r.apply(cmd); err != nil {
			t.Fatal(err)
		}
	}
	r.world.RunFor(time.Minute)
	if madeAnew {
		a.ok(a.deleteExchange("later", false))
	}
	a.ok(a.exchange(declare))
	for _, key := range []string{"a", "b"} {
		r.world.RunFor(time.Minute)
		a.ok(a.bind(Binding{Source: "later", Destination: "q", Key: key}))
	}
	r.world.RunFor(time.Minute)
	a.ok(a.bind(Binding{Source: "later", Destination: "second", Key: "a"}))
	r.world.RunFor(meta.RebindWait - time.Minute)
	r.wantQueue("q", "1", "2", "4")
	r.wantQueue("second", "1", "4")
	r.wantQueue(meta.QuarantineQueue, "3")
}

func (a *app) delayedFanOut(name string) {
	a.ok(a.exchange(ExchangeDeclare{Name: name, Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}}))
}

// allocations counts the objects and the bytes that f allocates.
func allocations(f func()) (objects, bytes uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs, after.TotalAlloc - before.TotalAlloc
}

func TestDelayedExchangesShareAMessageThatHasBCC(t *testing.T) {
	const exchanges, bodyBytes = 50, 1 << 20
	r := newRig(t)
	a := r.connect(1)
	a.ok(a.exchange(ExchangeDeclare{Name: "all", Type: "fanout"}))
	for i := range exchanges {
		a.delayedFanOut(fmt.Sprint(i))
		a.ok(a.bind(Binding{Source: "all", Destination: fmt.Sprint(i), ToExchange: true}))
	}
	p := amqp.Properties{Headers: amqp.Table{routing.DelayHeader: 100_000, routing.BCC: []any{"key"}}}
	a.sendWith("all", "", "this one gets the leases", p)
	r.settle()
	if _, bytes := allocations(func() { a.sendWith("all", "", strings.Repeat("m", bodyBytes), p) }); bytes > 10*bodyBytes {
		t.Errorf("one publish took %d MiB", bytes>>20)
	}
	r.settle()
	a.wantConfirms("++")
}

func TestADeadLettersDelayIsReadOnceForAllItsTargets(t *testing.T) {
	const targets, values = 100, 20_000
	r := newRig(t)
	a := r.connect(1)
	a.fanOut("all", targets, nil)
	a.durable("q", expireTo("all"))
	a.sendWith("", "q", "m", amqp.Properties{Headers: amqp.Table{routing.DelayHeader: slices.Repeat([]any{amqp.Table{}}, values)}})
	if objects, _ := allocations(func() { r.world.RunFor(10 * time.Second) }); objects > 20*values || r.ready("all0") != 1 {
		t.Errorf("%d objects were allocated, and %d messages arrived", objects, r.ready("all0"))
	}
}

func TestADelayDoesNotStartTheCountOfCopiesAgain(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fanOut("last", 2, nil)
	a.delayedFanOut("later")
	a.ok(a.bind(Binding{Source: "later", Destination: "last", ToExchange: true}))
	a.durable("q", expireTo("later"))
	a.sendUnchecked("", "q", "m", amqp.Properties{Headers: amqp.Table{form.CopiesHeader: courier.CopiesMax, routing.DelayHeader: 10}}) // as after 20 doublings
	r.world.RunFor(time.Minute)
	if got := [2]int{r.ready("last0"), r.ready(meta.QuarantineQueue)}; got != [2]int{0, 1} {
		t.Error(got)
	}
}
