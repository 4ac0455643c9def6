package broker

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

func deadLetterTo(name string, ttlMillis int) amqp.Table {
	args := amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": name}
	if ttlMillis > 0 {
		args["x-message-ttl"] = ttlMillis
	}
	return args
}

func deaths(p amqp.Properties) (out []string) {
	for _, item := range p.Headers["x-death"].([]any) {
		d := item.(amqp.Table)
		out = append(out, fmt.Sprintf("%v %v x%v %v %v", d["queue"], d["reason"], d["count"], d["routing-keys"], d["original-expiration"]))
	}
	return out
}

func TestRetryLoopCountsDeaths(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("work", deadLetterTo("wait", 0))
	a.durable("wait", deadLetterTo("work", 10))
	a.sendWith("", "work", "m", amqp.Properties{Expiration: "60000", MessageID: "id"})
	for range 2 {
		a.Settle(a.mustGet("work", false).Tag, false, Reject)
		r.world.RunFor(5 * time.Second)
	}
	p, _ := a.mustGet("work", true).Message.Properties()
	wantStrings(t, "x-death", deaths(p), "wait expired x2 [wait] <nil>", "work rejected x2 [work] 60000")
	h := p.Headers
	if p.Expiration != "" || p.MessageID != "id" || h[form.TrailHeader] != nil || h["x-first-death-queue"] != "work" || h["x-last-death-reason"] != "expired" {
		t.Errorf("%+v", p)
	}
}

func TestDeathsThatAClientPublishesAreCounted(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("dead", nil)
	a.durable("wait", deadLetterTo("dead", 10))
	expired := func(queue string) amqp.Table { return amqp.Table{"queue": queue, "reason": "expired"} }
	thrice := amqp.Table{"queue": "old", "reason": "expired", "count": int32(3)}
	history := []any{expired("old"), expired("wait"), amqp.Table{}, thrice, expired("wait")}
	a.sendWith("", "wait", "m", amqp.Properties{Headers: amqp.Table{"x-death": history}})
	r.world.RunFor(5 * time.Second)
	p, _ := a.mustGet("dead", true).Message.Properties()
	wantStrings(t, "x-death", deaths(p), "wait expired x3 <nil> <nil>", "old expired x4 <nil> <nil>", "<nil> <nil> x<nil> <nil> <nil>")
}

func TestCycleWithoutARejectionEnds(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("a", deadLetterTo("b", 10))
	a.durable("b", deadLetterTo("a", 10))
	a.send("", "a", "m")
	r.world.RunFor(time.Minute)
	for _, name := range []string{"a", "b"} {
		if s, _ := r.host.Stats(r.record(name).Group); s.Published != 1 || s.Ready+s.Dead != 0 {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func TestDeadLettersWaitForTheirTarget(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("target", nil)
	r.nodes[0].cut = true
	a.fill("q", deadLetterTo("target", 10), "1", "2", "3")
	r.world.RunFor(time.Minute)
	r.nodes[0].cut = false
	r.world.RunFor(time.Minute)
	r.wantQueue("target", "1", "2", "3")
}

// Celery spells a delay in binary in the routing key. Each 1 holds the message
// in a queue with that bit's TTL. A retry copies the headers, x-death included,
// and goes through the same queues again.
func TestCeleryDelayedDelivery(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("tasks", nil)
	below := "delivery"
	a.ok(a.exchange(ExchangeDeclare{Name: below, Type: "topic"}))
	a.ok(a.bind(Binding{Source: below, Destination: "tasks", Key: "#.tasks"}))
	key := "tasks"
	for level := range 28 {
		name, skipped := fmt.Sprint("delayed_", level), ""
		for range 27 - level {
			skipped += "*."
		}
		a.ok(a.exchange(ExchangeDeclare{Name: name, Type: "topic"}))
		a.durable(name, amqp.Table{"x-message-ttl": int64(1000) << level, "x-dead-letter-exchange": below})
		a.ok(a.bind(Binding{Source: name, Destination: name, Key: skipped + "1.#"}))
		a.ok(a.bind(Binding{Source: name, Destination: below, ToExchange: true, Key: skipped + "0.#"}))
		below, key = name, fmt.Sprint(5>>level&1, ".", key)
	}
	var p amqp.Properties
	for range 2 {
		a.sendWith(below, key, "task", p)
		r.world.RunFor(4900 * time.Millisecond)
		if d, _ := a.get("tasks", true); d != nil {
			t.Fatal("the task came early")
		}
		r.world.RunFor(3 * time.Second)
		p, _ = a.mustGet("tasks", true).Message.Properties()
	}
}

func TestAtLeastOnceKeepsWhatHasNoRoute(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("early", nil)
	a.durable("late", nil)
	a.durable("careless", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "dlx"})
	a.durable("careful", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "dlx", "x-dead-letter-strategy": "at-least-once"})
	a.ok(a.exchange(ExchangeDeclare{Name: "in", Type: "fanout"}))
	a.ok(a.bind(Binding{Source: "in", Destination: "careless"}))
	a.ok(a.bind(Binding{Source: "in", Destination: "careful"}))
	for _, key := range []string{"late", "early", "late", "early"} {
		a.send("in", key, key)
	}
	r.world.RunFor(time.Minute)
	a.ok(a.exchange(ExchangeDeclare{Name: "dlx", Type: "direct"}))
	// Those with a route go once, however often the one before them is retried.
	for _, name := range []string{"early", "late"} {
		a.ok(a.bind(Binding{Source: "dlx", Destination: name, Key: name}))
		r.world.RunFor(time.Minute)
		r.wantQueue(name, name, name)
	}
	if s, _ := r.host.Stats(r.record("careful").Group); s.Dead != 0 {
		t.Errorf("%+v", s)
	}
}

// fanOut binds count new queues to a new fanout exchange. They are named after it.
func (a *app) fanOut(exchange string, count int, args amqp.Table) {
	a.ok(a.exchange(ExchangeDeclare{Name: exchange, Type: "fanout"}))
	for i := range count {
		a.durable(fmt.Sprint(exchange, i), args)
		a.ok(a.bind(Binding{Source: exchange, Destination: fmt.Sprint(exchange, i)}))
	}
}

func expireTo(exchange string) amqp.Table {
	return amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": exchange}
}

func (r *rig) ready(name string) int {
	if r.record(name) == nil {
		return 0
	}
	s, _ := r.host.Stats(r.record(name).Group)
	return s.Ready
}

func TestADelayedBroadcastArrivesThoughEachCopyIsMultipliedAgain(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fanOut("dead", 2, nil)
	a.fanOut("all", 600, expireTo("dead"))
	a.ok(a.bind(Binding{Source: "dead", Destination: "all0"})) // One way back is no circulation.
	a.fill("delay", expireTo("all"), "m")
	r.world.RunFor(time.Minute)
	// The copies that pass through all0 arrive too.
	if got := [3]int{r.ready("dead0"), r.ready("dead1"), r.ready(meta.QuarantineQueue)}; got != [3]int{1199, 1199, 0} {
		t.Error(got)
	}
}

func TestAChainThatDoublesAMessageEnds(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.fanOut("last", 2, nil)
	a.fanOut("first", 2, expireTo("last"))
	a.durable("q", expireTo("first"))
	a.sendUnchecked("", "q", "m", amqp.Properties{Headers: amqp.Table{form.CopiesHeader: courier.CopiesMax / 2}}) // as after 19 such steps
	r.world.RunFor(time.Minute)
	if got := [2]int{r.ready("last0"), r.ready(meta.QuarantineQueue)}; got != [2]int{0, 2} {
		t.Error(got)
	}
}

// quarantineRig has a letter from each of the queues "public" and "secret" in quarantine, in that order.
func quarantineRig(t *testing.T) (*rig, *app) {
	r := newRig(t)
	a := r.connect(1)
	a.fanOut("dead", 2, nil)
	for _, name := range []string{"public", "secret"} {
		a.durable(name, amqp.Table{"x-dead-letter-exchange": "dead", "x-dead-letter-routing-key": "other"})
		a.sendUnchecked("", name, name, amqp.Properties{Expiration: "10", Headers: amqp.Table{form.CopiesHeader: courier.CopiesMax}})
		r.world.RunFor(time.Minute)
	}
	return r, a
}

func TestQuarantineShowsALetterOnlyToThoseWhoMayReadItsSource(t *testing.T) {
	r, _ := quarantineRig(t)
	for _, cmd := range []meta.Command{
		meta.PutUser{User: meta.User{Name: "clerk"}},
		meta.PutPermission{Permission: meta.Permission{User: "clerk", VHost: "/", Read: `^amq\.|^public$`}},
	} {
		if _, err := r.apply(cmd); err != nil {
			t.Fatal(err)
		}
	}
	r.settle()
	clerk := r.connectAs(1, "clerk")
	wantStrings(t, "the first letter", bodies([]Delivery{*clerk.mustGet(meta.QuarantineQueue, true)}), "public")
	const refused = "403 ACCESS_REFUSED - read access to queue 'secret' in vhost '/' refused for user 'clerk'"
	wantRefusal(t, refusal(clerk.Show(r.record(meta.QuarantineQueue), amqp.NewMessage("", "", nil, nil).Quarantined("secret"), 0)), refused)
	for _, noAck := range []bool{false, true} {
		wantRefusal(t, refusal(clerk.get(meta.QuarantineQueue, noAck)), refused)
		clerk.Close(nil)
		r.settle()

		clerk = r.connectAs(1, "clerk")
		clerk.ok(clerk.consume(Consume{Queue: meta.QuarantineQueue, NoAck: noAck}))
		r.settle()
		wantRefusal(t, clerk.failed, refused)
		wantStrings(t, "deliveries", bodies(clerk.deliveries))
		clerk.Close(nil)
		r.settle()
		clerk = r.connectAs(1, "clerk")
	}
	wantRefusal(t, refusal(clerk.purge(meta.QuarantineQueue)), "403 ACCESS_REFUSED - configure access to queue 'amq.quarantine' in vhost '/' refused for user 'clerk'")
	if r.ready(meta.QuarantineQueue) != 1 {
		t.Error("the letter is gone")
	}
}

func TestAPolicyForAllQueuesSparesTheQuarantine(t *testing.T) {
	r, _ := quarantineRig(t)
	for _, cmd := range []meta.Command{
		meta.PutUser{User: meta.User{Name: "clerk"}},
		meta.PutPermission{Permission: meta.Permission{User: "clerk", VHost: "/", Read: `^amq\.`}},
		meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "all", Definition: amqp.Table{
			"delivery-limit": 1, "message-ttl": 1, "expires": 1, "max-length": 1, "max-length-bytes": 1,
		}}},
		meta.ApplyPolicies{VHost: "/", Matches: []meta.Matched{{Group: r.record(meta.QuarantineQueue).Group, Match: policy.Match{Policy: "all"}}}},
	} {
		if _, err := r.apply(cmd); err != nil {
			t.Fatal(err)
		}
	}
	for range 5 {
		r.settle()
		clerk := r.connectAs(1, "clerk")
		_, _ = clerk.get(meta.QuarantineQueue, false) // It is refused, and the letter goes back.
		clerk.Close(nil)
	}
	if r.settle(); r.ready(meta.QuarantineQueue) != 2 {
		t.Error("the policy has dropped letters")
	}
}

func TestALetterThatIsMovedBackDiesAgainAndArrives(t *testing.T) {
	r, a := quarantineRig(t)
	a.ok(refusal(a.delete("secret", false, false)))
	// A client cannot make a message look as if it had died somewhere.
	a.sendWith("", meta.QuarantineQueue, "forged", amqp.Properties{Headers: amqp.Table{"x-death": []any{amqp.Table{"queue": "dead0"}}}})
	r.settle()
	for _, want := range []bool{true, false, false} {
		d := a.mustGet(meta.QuarantineQueue, false)
		if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(d, done) }); moved != want || err != nil {
			t.Errorf("%s: moved is %v: %v", d.Message.Body(), moved, err)
		}
	}
	a.Close(nil)
	r.world.RunFor(time.Minute)
	p, _ := r.connect(1).mustGet("dead0", true).Message.Properties()
	wantStrings(t, "x-death", deaths(p), "public expired x2 [public] 10")
	if got := r.ready(meta.QuarantineQueue); got != 2 {
		t.Errorf("%d are left in quarantine", got)
	}
}

// An application sends a letter again with its headers, by another key and without its expiration.
func TestALetterIsMovedBackWithTheAddressOfItsLastDeath(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 0))
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "q", Key: "right"}))
	rejected := func() *Delivery {
		r.settle()
		a.Settle(a.mustGet("q", false).Tag, false, Reject)
		r.world.RunFor(time.Second)
		return a.mustGet("dead", false)
	}
	a.sendWith("", "q", "m", amqp.Properties{Expiration: "60000"})
	first, _ := rejected().Message.Properties()
	a.sendWith("amq.direct", "right", "m", amqp.Properties{Headers: first.Headers})
	letter := rejected()
	p, _ := letter.Message.Properties()
	wantStrings(t, "x-death", deaths(p), "q rejected x2 [q] 60000")
	if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || err != nil || p.Headers[form.LatestHeader] != nil {
		t.Fatalf("moved is %v, %v, and the headers are %v", moved, err, p.Headers)
	}
	m := a.mustGet("q", true).Message
	p, _ = m.Properties()
	wantStrings(t, "its address", []string{string(m.Exchange()), string(m.RoutingKey()), p.Expiration}, "amq.direct", "right", "")
}

func TestALetterIsNotMovedBackIntoAFullQueueWhateverItsOverflow(t *testing.T) {
	for _, overflow := range []string{"drop-head", "reject-publish-dlx"} {
		r := newRig(t)
		a := r.connect(1)
		a.durable("dead", nil)
		a.durable("q", amqp.Table{"x-queue-type": "classic", "x-max-length": 1, "x-overflow": overflow, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
		a.send("", "q", "first")
		a.send("", "q", "second")
		r.world.RunFor(time.Second)
		letter := a.mustGet("dead", false)
		for _, hasRoom := range []bool{false, true} {
			moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) })
			if r.world.RunFor(time.Second); moved != hasRoom || err != nil || r.ready("dead") != 0 {
				t.Fatalf("%s: moved is %v, %v, and %d more have died", overflow, moved, err, r.ready("dead"))
			}
			a.mustGet("q", true)
		}
	}
}

// The simulated loop takes no time, so this sees only the rests between letters.
func TestLettersWithManyHeadersAreReaddressedAFewAtATime(t *testing.T) {
	r := newRig(t)
	headers := amqp.Table{}
	for i := range 25_000 {
		headers[strconv.FormatInt(int64(i), 36)] = nil
	}
	m := amqp.NewMessage("", "q", amqp.Properties{Headers: headers}.Encode(), nil)
	turns := map[time.Duration]int{}
	for i := range 10 {
		c := r.nodes[0].broker.Courier(func() *meta.Queue { return &meta.Queue{VHost: "/", Name: fmt.Sprint(i)} })
		c.Readdress(queue.Settings{}, queue.Rejected, m, func(deadletter.Message) { turns[r.world.Now()]++ })
	}
	if r.world.RunFor(time.Minute); len(turns) < 5 {
		t.Errorf("letters at each instant: %v", turns)
	}
}

func TestADeadLetterIsRoutedByAnEmptyKeyOrByItsBCC(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	for queue, key := range map[string]string{"empty": "", "audit": "hidden"} {
		a.durable(queue, nil)
		a.ok(a.bind(Binding{Source: "amq.direct", Destination: queue, Key: key}))
	}
	a.durable("keyed", amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "amq.direct", "x-dead-letter-routing-key": ""})
	a.durable("plain", amqp.Table{"x-message-ttl": 0, "x-dead-letter-exchange": "amq.direct"})
	for _, name := range []string{"keyed", "plain"} {
		a.sendWith("", name, name, amqp.Properties{Headers: amqp.Table{"BCC": []any{"hidden"}}})
	}
	a.sendWith("", "plain", "forged", amqp.Properties{Headers: amqp.Table{form.BccHeader: []any{"hidden"}}})
	r.settle()
	r.wantQueue("empty", "keyed")
	if m := a.mustGet("audit", true).Message; string(m.Body()) != "plain" || bytes.Contains(m, []byte("hidden")) {
		t.Errorf("%q", m)
	}
	r.wantQueue("audit")
}

func TestALetterThatIsMovedBackKeepsTheKeysOfItsBCC(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("dead", nil)
	a.durable("q", amqp.Table{"x-dead-letter-exchange": "amq.topic"})
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "q", Key: "blind"}))
	a.ok(a.bind(Binding{Source: "amq.topic", Destination: "dead", Key: "blind"}))
	a.sendWith("amq.direct", "other", "m", amqp.Properties{Headers: amqp.Table{"BCC": []any{"blind"}}})
	reject := func() {
		r.settle()
		a.Settle(a.mustGet("q", false).Tag, false, Reject)
		r.settle()
	}
	reject()
	letter := a.mustGet("dead", false)
	if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || err != nil {
		t.Fatalf("moved is %v: %v", moved, err)
	}
	reject()
	r.wantQueue("dead", "m")
}

func TestALetterThatHasBeenRoundALoopIsMovedBackToWhereItLastDied(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("retry", deadLetterTo("work", 0))
	a.durable("work", deadLetterTo("retry", 0))
	a.durable("intake", deadLetterTo("work", 0))
	a.send("", "intake", "m")
	for _, name := range []string{"intake", "work", "retry", "work"} {
		r.settle()
		a.Settle(a.mustGet(name, false).Tag, false, Reject)
	}
	r.settle()
	letter := a.mustGet("retry", false)
	if moved, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) }); !moved || err != nil {
		t.Fatalf("moved is %v: %v", moved, err)
	}
	if a.mustGet("work", true).Message.Header().HasField(form.UndoneHeader) {
		t.Error("a header of Drover's shows")
	}
}
