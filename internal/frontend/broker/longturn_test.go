package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/test/known"
)

func (a *app) bindTenQueues() {
	for _, name := range strings.Split("0123456789", "") {
		a.durable(name, nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: name}))
	}
}

func TestALongLineOfPublishesTakesManyTurns(t *testing.T) {
	const letters = 12_000
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	a.bindTenQueues()
	a.send("", "q", "")
	r.world.RunFor(time.Second)
	hog := a.b.node.Brakes.Work.Holder(a.conn.vhost)
	hog.Force(3 * uplink.WorkStepsMax)
	a.send("amq.fanout", "", "") // It is not free, so the rest wait behind it.
	for range letters {
		a.send("", "q", "")
	}
	if waiting := peek(&a.publisher, "line").Len(); waiting != 1+letters {
		t.Fatalf("%d are in line", waiting)
	}
	hog.Reset()
	for range 100 {
		before := peek(&a.publisher, "line").Len()
		r.world.RunFor(uplink.WorkPeriod / 2)
		if went := before - peek(&a.publisher, "line").Len(); went*uplink.LegSteps > 2*uplink.WorkStepsMax+uplink.WorkDeposit {
			t.Fatalf("%d letters went at once", went)
		}
	}
	r.world.RunFor(time.Second)
	a.wantConfirms(strings.Repeat("+", 2+letters))
}

// A broadcast to 50,000 queues leaves its vhost in debt for half a second.
func TestACheapPublishDoesNotWaitForTheWorkOfABroadcast(t *testing.T) {
	r := newRig(t)
	cheap, wide := r.connect(1), r.connect(1)
	cheap.durable("q", nil)
	cheap.ok(cheap.bind(Binding{Source: "amq.topic", Destination: "q", Key: "orders.*"}))
	wide.bindTenQueues()
	sendAll := func() {
		cheap.send("", "q", "")
		cheap.send("amq.topic", "orders.new", "")
		wide.send("amq.fanout", "", "")
		r.world.RunFor(200 * time.Millisecond)
	}
	sendAll()
	broadcast := wide.b.node.Brakes.Work.Holder(wide.conn.vhost)
	broadcast.Force(50_000 * uplink.LegSteps)
	sendAll()
	cheap.wantConfirms("++++")
	wide.wantConfirms("+?")
	broadcast.Reset()
	r.settle()
	wide.wantConfirms("++")
}

// Or each wait would end with a single letter, which then makes an entry of its own in every queue.
func TestAWaiterMaySpendItsDeposit(t *testing.T) {
	r := newRig(t)
	b := r.connect(1).b
	var k uplink.Brake
	var waits, steps int
	work := func() {
		for waits++; steps < 20*uplink.WorkDeposit && k.Allows(); steps += uplink.LightSteps {
			k.NoteWork(uplink.LightSteps)
		}
	}
	k = b.node.NewBrake("/", work)
	work()
	r.world.RunFor(time.Second)
	if steps < 20*uplink.WorkDeposit || waits > 20 || b.node.Brakes.Work.Held() != 0 {
		t.Errorf("%d steps took %d waits, and left %d held", steps, waits, b.node.Brakes.Work.Held())
	}
}

func TestOperationsThatNeverWaitStillTakeManyTurns(t *testing.T) {
	const operations = 2000
	r := newRig(t)
	a := r.connect(1)
	answers, total := map[time.Duration]int{}, 0
	for range operations {
		a.Qos(1, 0, false, func(*amqp.Error) { answers[a.b.node.Loop.Now()]++ })
	}
	r.world.RunFor(time.Millisecond)
	for _, atOnce := range answers {
		if total += atOnce; atOnce > 256 {
			t.Errorf("%d were answered at once", atOnce)
		}
	}
	if total != operations {
		t.Errorf("%d were answered", total)
	}
}

// Simulated turns take no time, so this counts the consumers that one event ends.
func TestClosingACrowdOfConsumersTakesManyTurns(t *testing.T) {
	known.Bug(t, "closing-a-crowd-delays-other-vhosts", "consumers ended in one turn")
	const consumers, perTurnMax = 8000, 2000
	r := newRig(t)
	a := r.connect(1)
	a.durable("q", nil)
	for range consumers {
		a.Consume(Consume{Queue: "q"}, func(_ string, err *amqp.Error) { a.ok(err) })
	}
	count := func() int {
		stats, _ := r.host.Stats(r.record("q").Group)
		return stats.Consumers
	}
	if !r.world.RunUntil(time.Minute, func() bool { return count() == consumers }) {
		t.Fatalf("%d consumers have started", count())
	}
	r.settle()

	a.Close(nil)
	left, most := consumers, 0
	if !r.world.RunUntil(time.Minute, func() bool {
		most, left = max(most, left-count()), count()
		return left == 0
	}) {
		t.Fatalf("%d consumers stay", left)
	}
	if most > perTurnMax {
		t.Errorf("%d consumers ended in one turn", most)
	}
}
