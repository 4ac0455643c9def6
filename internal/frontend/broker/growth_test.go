package broker

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/test/known"
)

const storedMax = 100_000

func newLimitedRig(t *testing.T) (*rig, *app) {
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: storedMax}})
	return r, r.connect(1)
}

func (r *rig) wantRoomKept() {
	r.t.Helper()
	for range 60 {
		if r.world.RunFor(time.Second); r.storedBytes() > quota.LetterRoomFactor*storedMax {
			r.t.Fatalf("the vhost stores %d bytes, under a limit of %d", r.storedBytes(), storedMax)
		}
	}
}

func TestRecordsOfDeathsDoNotTakeAVHostFarPastItsLimit(t *testing.T) {
	const count = 3000
	r, a := newLimitedRig(t)
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 1000))
	for range count {
		a.send("", "q", "")
	}
	r.wantRoomKept()
	a.ok(a.consume(Consume{Queue: "dead", NoAck: true}))
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == count }) {
		t.Errorf("%d of %d letters came once they were consumed", len(a.deliveries), count)
	}
}

func TestCopiesOfDeadLettersDoNotTakeAVHostFarPastItsLimit(t *testing.T) {
	r, a := newLimitedRig(t)
	for i := range 20 {
		a.durable(fmt.Sprint(i), nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: fmt.Sprint(i)}))
	}
	a.durable("q", amqp.Table{"x-message-ttl": 1000, "x-dead-letter-exchange": "amq.fanout"})
	tooLarge := strings.Repeat("m", storedMax/2)
	a.send("", "q", tooLarge)
	for range 10 {
		a.send("", "q", strings.Repeat("m", 2000))
	}
	r.wantRoomKept()
	r.wantQueue(meta.QuarantineQueue, tooLarge)
	for i := range 20 {
		a.ok(a.consume(Consume{Queue: fmt.Sprint(i), NoAck: true}))
	}
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == 200 }) {
		t.Errorf("%d of 200 copies came once they were consumed", len(a.deliveries))
	}
}

// The messages fit the limit. Their first deaths alone would take the vhost past twice that.
func TestSmallMessagesGetThroughTwoDelaysInAVHostThatTheyFill(t *testing.T) {
	const count = 3000
	r, a := newLimitedRig(t)
	a.durable("last", nil)
	a.durable("second", deadLetterTo("last", 60_000))
	a.durable("first", deadLetterTo("second", 5000))
	a.ok(a.consume(Consume{Queue: "last", NoAck: true}))
	for range count {
		a.send("", "first", "")
	}
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(a.deliveries) == count }) {
		t.Errorf("%d of %d messages came", len(a.deliveries), count)
	}
}

// The consumer rejects each message three times, so later deaths wait in line behind first ones.
func TestABacklogOfSmallMessagesGetsThroughARetryQueue(t *testing.T) {
	const count, limit, retries = 20_000, 1 << 20, 3
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limit}})
	producer, worker := r.connect(1), r.connect(1)
	worker.durable("work", deadLetterTo("retry", 0))
	worker.durable("retry", deadLetterTo("work", 1000))
	r.settle()
	for i := range count {
		producer.send("", "work", fmt.Sprint(i))
	}
	r.world.RunFor(10 * time.Second)
	worker.ok(worker.consume(Consume{Queue: "work"}))
	attempts, finished := map[string]int{}, 0
	for deadline := r.world.Now() + 20*time.Minute; finished < count && r.world.Now() < deadline; r.world.RunFor(time.Second) {
		for _, d := range worker.deliveries {
			body, outcome := string(d.Message.Body()), Reject
			if attempts[body]++; attempts[body] > retries {
				outcome, finished = Ack, finished+1
			}
			worker.Settle(d.Tag, false, outcome)
		}
		worker.deliveries = nil
		if stored := r.storedBytes(); stored > quota.LetterRoomFactor*limit {
			t.Fatalf("the vhost stores %d bytes", stored)
		}
	}
	if finished < count {
		t.Errorf("%d of %d messages were finished", finished, count)
	}
}

// Publishers may be filling the room below the limit, so letters leave that to them.
func TestOneNodesLettersAddNoMoreThanTheLimitAtATime(t *testing.T) {
	r, a := newLimitedRig(t)
	a.durable("dead", nil)
	a.durable("q", deadLetterTo("dead", 5000))
	for range 1000 {
		a.send("", "q", "")
	}
	r.settle()
	before := r.storedBytes()
	r.world.RunFor(5 * time.Second)
	if added := r.storedBytes() - before; added <= 0 || added > storedMax {
		t.Errorf("letters added %d bytes, under a limit of %d", added, storedMax)
	}
}

// Each message is multiplied at its first death, so those take all the room, and no second death has any.
func TestRetriesThatFanOutGetThroughAVHostThatTheyFill(t *testing.T) {
	const count, fan = 1000, 8
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	producer, consumer := r.connect(1), r.connect(1)
	consumer.durable("done", nil)
	for i := range fan {
		consumer.durable(fmt.Sprint("retry", i), deadLetterTo("done", 20_000))
		consumer.ok(consumer.bind(Binding{Source: "amq.fanout", Destination: fmt.Sprint("retry", i)}))
	}
	consumer.durable("work", amqp.Table{"x-message-ttl": 10_000, "x-dead-letter-exchange": "amq.fanout"})
	consumer.ok(consumer.consume(Consume{Queue: "done", NoAck: true}))
	r.settle()
	for range count {
		producer.send("", "work", strings.Repeat("m", 300))
	}
	if !r.world.RunUntil(5*time.Minute, func() bool { return len(consumer.deliveries) == count*fan }) {
		t.Errorf("%d of %d copies came", len(consumer.deliveries), count*fan)
	}
}

const backlogLimit, backlogCount = 1 << 20, 20_000

// newBacklogRig nearly fills a vhost with small messages in "work", which has no dead-letter exchange yet. So no room is kept for their deaths.
func newBacklogRig(t *testing.T) (*rig, *app) { return newBacklogRigWith(t, nil) }

func newBacklogRigWith(t *testing.T, args amqp.Table) (*rig, *app) {
	r := newRig(t)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: backlogLimit}})
	producer := r.connect(1)
	producer.durable("work", args)
	for i := range backlogCount {
		producer.send("", "work", fmt.Sprint(i))
	}
	r.world.RunFor(10 * time.Second)
	return r, r.connect(1)
}

func (r *rig) giveWorkAPolicy(definition amqp.Table) {
	r.apply(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "late", Pattern: "^work$", ApplyTo: "queues", Definition: definition}})
	m := meta.Matched{Group: r.record("work").Group}
	m.Match.Policy = "late"
	r.apply(meta.ApplyPolicies{VHost: "/", Matches: []meta.Matched{m}})
	r.groups[m.Group].record = r.record("work")
	r.settle()
}

// rejectEach has a consume "work", and reject each message so many times before it acks it. It returns how many it has acked.
// The vhost must stay within three times its limit.
func (r *rig) rejectEach(a *app, times int, until func(acked int) bool) (acked int) {
	a.ok(a.consume(Consume{Queue: "work"}))
	attempts := map[string]int{}
	for deadline := r.world.Now() + 20*time.Minute; !until(acked) && r.world.Now() < deadline; r.world.RunFor(time.Second) {
		for _, d := range a.deliveries {
			body, outcome := string(d.Message.Body()), Reject
			if attempts[body]++; attempts[body] > times {
				outcome, acked = Ack, acked+1
			}
			a.Settle(d.Tag, false, outcome)
		}
		a.deliveries = nil
		if stored := r.storedBytes(); stored > (quota.LetterRoomFactor+1)*backlogLimit {
			r.t.Fatalf("the vhost stores %d bytes", stored)
		}
	}
	return acked
}

func TestABacklogGetsThroughAChainOfDelaysThatWasSetUpAfterIt(t *testing.T) {
	const delays = 4
	r, worker := newBacklogRig(t)
	consumer := r.connect(1)
	for i := range delays {
		consumer.durable(fmt.Sprint(i), deadLetterTo(fmt.Sprint(i+1), 15_000))
	}
	consumer.durable(fmt.Sprint(delays), nil)
	consumer.ok(consumer.consume(Consume{Queue: fmt.Sprint(delays), NoAck: true}))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": "0"})
	r.rejectEach(worker, 1, func(int) bool { return len(consumer.deliveries) == backlogCount })
	if len(consumer.deliveries) != backlogCount {
		t.Fatalf("%d of %d messages came", len(consumer.deliveries), backlogCount)
	}
	for i, d := range consumer.deliveries {
		if string(d.Message.Body()) != fmt.Sprint(i) {
			t.Fatalf("message %s came in place %d", d.Message.Body(), i)
		}
	}
}

// The letters that have taken the room have come round, and wait in line behind first deaths.
func TestABacklogGetsThroughARetryLoopThatWasSetUpAfterIt(t *testing.T) {
	r, worker := newBacklogRig(t)
	worker.durable("retry", deadLetterTo("work", 1000))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": "retry"})
	if acked := r.rejectEach(worker, 2, func(acked int) bool { return acked == backlogCount }); acked < backlogCount {
		t.Errorf("%d of %d messages were finished", acked, backlogCount)
	}
}

func TestForgedDeathsTakeAVHostToThreeTimesItsLimitAtMost(t *testing.T) {
	r, a := newLimitedRig(t)
	for i := range 20 {
		a.durable(fmt.Sprint(i), nil)
		a.ok(a.bind(Binding{Source: "amq.fanout", Destination: fmt.Sprint(i)}))
	}
	a.durable("q", amqp.Table{"x-message-ttl": 1000, "x-dead-letter-exchange": "amq.fanout"})
	forged := amqp.Properties{Headers: amqp.Table{"x-death": make([]any, 100)}}
	for tag := range uint64(40) {
		a.Publish(amqp.NewMessage("", "q", forged.Encode(), make([]byte, 2000)), false, tag)
	}
	r.world.RunFor(time.Minute)
	if stored := r.storedBytes(); stored <= quota.LetterRoomFactor*storedMax || stored > (quota.LetterRoomFactor+1)*storedMax {
		t.Errorf("the vhost stores %d bytes, under a limit of %d", stored, storedMax)
	}
}

// giveWorkABulkyRetryQueue uses a long name that cannot be packed.
func (r *rig) giveWorkABulkyRetryQueue(a *app) {
	noise := make([]byte, 189)
	rand.NewChaCha8([32]byte{}).Read(noise)
	retry := base64.URLEncoding.EncodeToString(noise)
	a.durable(retry, deadLetterTo("work", 1000))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": retry})
}

func TestARetryLoopWithoutRoomGoesOnOnceTheLimitIsRaised(t *testing.T) {
	r, worker := newBacklogRig(t)
	r.giveWorkABulkyRetryQueue(worker)
	end := r.world.Now() + time.Minute
	acked := r.rejectEach(worker, 2, func(int) bool { return r.world.Now() > end })
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: backlogCount * meta.MortalBytesMin}})
	if !r.world.RunUntil(5*time.Minute, func() bool { return acked+len(worker.deliveries) == backlogCount }) {
		t.Errorf("%d of %d messages came round", acked+len(worker.deliveries), backlogCount)
	}
}

func TestARetryLoopThatAlsoFeedsAnAuditGetsThroughAFullVHost(t *testing.T) {
	t.Run("a plain audit", func(t *testing.T) { passAnAuditedLoop(t, nil) })
	t.Run("one with a dead-letter exchange", func(t *testing.T) { passAnAuditedLoop(t, deadLetterTo("dead", 0)) })
}

func passAnAuditedLoop(t *testing.T, auditArgs amqp.Table) {
	r, worker := newBacklogRig(t)
	auditor := r.connect(1)
	worker.durable("retry", deadLetterTo("work", 1000))
	worker.durable("audit", auditArgs)
	for _, name := range []string{"retry", "audit"} {
		worker.ok(worker.bind(Binding{Source: "amq.fanout", Destination: name}))
	}
	auditor.ok(auditor.consume(Consume{Queue: "audit", NoAck: true}))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "amq.fanout"})
	if acked := r.rejectEach(worker, 2, func(acked int) bool { return acked == backlogCount }); acked < backlogCount {
		t.Errorf("%d of %d messages were finished", acked, backlogCount)
	}
}

func TestARetryLoopThatMultipliesStaysWithinThreeTimesTheLimit(t *testing.T) {
	r, worker := newBacklogRig(t)
	for _, name := range []string{"a", "b"} {
		worker.durable(name, deadLetterTo("work", 1000))
		worker.ok(worker.bind(Binding{Source: "amq.fanout", Destination: name}))
	}
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "amq.fanout"})
	end := r.world.Now() + 3*time.Minute
	r.rejectEach(worker, 100, func(int) bool { return r.world.Now() > end })
}

// The records of the rejected jobs make the vhost grow, which must not count against the others' results.
func TestAWorkerThatRejectsSomeJobsAndPublishesResultsEmptiesAFullVHost(t *testing.T) {
	r, worker := newBacklogRig(t)
	reader := r.connect(1)
	worker.durable("retry", deadLetterTo("work", 1000))
	worker.durable("results", nil)
	reader.ok(reader.consume(Consume{Queue: "results", NoAck: true}))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": "retry"})
	worker.Qos(200, 0, false, func(*amqp.Error) {})
	worker.ok(worker.consume(Consume{Queue: "work"}))
	seen := 0
	for end := r.world.Now() + 10*time.Minute; len(reader.deliveries) < backlogCount && r.world.Now() < end; r.world.RunFor(200 * time.Millisecond) {
		for _, d := range worker.deliveries {
			if seen++; seen <= backlogCount && seen%2 == 0 {
				worker.Settle(d.Tag, false, Reject)
			} else {
				worker.send("", "results", strings.Repeat("r", 200))
				worker.Settle(d.Tag, false, Ack)
			}
		}
		worker.deliveries = nil
	}
	if len(reader.deliveries) != backlogCount {
		t.Errorf("%d of %d results came", len(reader.deliveries), backlogCount)
	}
}

func TestALetterThatHasItsRecordsGoesRoundWhateverElseTheVHostStores(t *testing.T) {
	r := newRig(t)
	a := r.connect(1)
	a.durable("idle", nil)
	a.durable("work", deadLetterTo("retry", 0))
	a.durable("retry", deadLetterTo("work", 1000))
	a.send("", "idle", strings.Repeat("m", 4*backlogLimit))
	a.send("", "work", "job")
	a.ok(a.consume(Consume{Queue: "work"}))
	for round := range 4 {
		if !r.world.RunUntil(time.Minute, func() bool { return len(a.deliveries) > round }) {
			t.Fatalf("the job came %d times", round)
		}
		if round == 1 {
			r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: backlogLimit}})
			r.world.RunFor(5 * time.Second)
		}
		a.Settle(a.deliveries[round].Tag, false, Reject)
	}
}

func TestAChainThatNobodyConsumesStaysWithinThreeTimesTheLimit(t *testing.T) {
	const hops = 8
	r, a := newBacklogRig(t)
	name := func(i int) string { return fmt.Sprintf("%0255d", i) }
	for i := range hops {
		a.durable(name(i), deadLetterTo(name(i+1), 1))
	}
	a.durable(name(hops), nil)
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 4 * backlogLimit}})
	for range 4000 {
		a.send("", name(0), "")
	}
	r.world.RunFor(2 * time.Minute)
	if stored := r.storedBytes(); stored > (quota.LetterRoomFactor+1)*4*backlogLimit {
		t.Errorf("the vhost stores %d bytes", stored)
	}
}

// declareLongChain makes queues that pass each message on at once, with a large record. It returns the name of the first.
func (a *app) declareLongChain() string {
	const hops = 8
	name := func(i int) string { return fmt.Sprintf("%0255d", i) }
	for i := range hops {
		a.durable(name(i), deadLetterTo(name(i+1), 1))
	}
	a.durable(name(hops), deadLetterTo("work", 1))
	return name(0)
}

func TestExpiredLettersStayWithinThreeTimesTheLimit(t *testing.T) {
	r, a := newBacklogRigWith(t, amqp.Table{"x-message-ttl": 30_000})
	a.durable("idle", nil)
	a.ok(a.consume(Consume{Queue: "idle"}))
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": a.declareLongChain()})
	for range 300 {
		if r.world.RunFor(time.Second); r.storedBytes() > (quota.LetterRoomFactor+1)*backlogLimit {
			t.Fatalf("the vhost stores %d bytes", r.storedBytes())
		}
	}
}

func TestRejectedLettersStayWithinThreeTimesTheLimit(t *testing.T) {
	r, worker := newBacklogRig(t)
	r.giveWorkAPolicy(amqp.Table{"dead-letter-exchange": "", "dead-letter-routing-key": worker.declareLongChain()})
	end := r.world.Now() + 10*time.Minute
	r.rejectEach(worker, 100, func(int) bool { return r.world.Now() > end })
}

func TestABacklogWhoseRecordsOutgrowItsVHostGetsThroughARetryLoop(t *testing.T) {
	known.Bug(t, "late-retry-loop-outgrows-its-loan", "messages were finished")
	r, worker := newBacklogRig(t)
	r.giveWorkABulkyRetryQueue(worker)
	if acked := r.rejectEach(worker, 2, func(acked int) bool { return acked == backlogCount }); acked < backlogCount {
		t.Errorf("%d of %d messages were finished", acked, backlogCount)
	}
}
