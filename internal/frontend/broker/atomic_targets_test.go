package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestOneCommitFillsAnEmptyQueueOnlyToItsLimitAndItsConsumersCredit(t *testing.T) {
	for _, c := range []struct {
		prefetch, messages int
		fits               bool
	}{{3, 4, true}, {3, 5, false}, {1, 2000, false}, {0, 2000, true}} {
		r := newRig(t)
		a, consumer := newBiller(r, nil, "1"), r.connect(0)
		consumer.durable("narrow", takesOne)
		consumer.do(func(done func(*amqp.Error)) { consumer.Qos(c.prefetch, 0, false, done) })
		consumer.ok(consumer.consume(Consume{Queue: "narrow", Tag: "c"}))
		a.bill(slices.Repeat([]string{"narrow"}, c.messages)...)
		err := a.try(a.TxCommit)
		if r.settle(); (err == nil) != c.fits || consumer.durable("narrow", takesOne).Messages > 1 {
			t.Errorf("%+v: the commit gives %v, and leaves %+v", c, err, consumer.durable("narrow", takesOne))
		}
	}
}

func TestCommitsThatAreUnderWayTogetherKeepALimit(t *testing.T) {
	for _, limit := range []amqp.Table{{"x-max-length": 4}, {"x-max-length-bytes": 12}} {
		r := newRig(t)
		publisher := r.connect(0)
		limit["x-overflow"] = "reject-publish"
		publisher.durable("narrow", limit)
		var workers []*app
		for range 8 {
			a := newBiller(r, nil, "job")
			a.bill("narrow", "narrow")
			workers = append(workers, a)
		}
		resume := r.stall("in")
		var answers []func() string
		for _, a := range workers {
			answers = append(answers, a.beginCommit())
		}
		publisher.send("", "narrow", "!")
		r.world.RunFor(10 * time.Second)
		resume()
		r.settle()
		for i, answer := range answers {
			if fits := i < 2; fits != (answer() == "ok") || fits == strings.Contains(answer(), "had no effect") {
				t.Errorf("%v: commit %d gives %q", limit, i, answer())
			}
		}
		r.wantQueue("narrow", "job", "job", "job", "job")
	}
}

func TestARefusedCommitLeavesItsOtherQueuesEmptyAtOnce(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	a.durable("narrow", takesOne)
	a.bill("out", "narrow", "narrow")
	isExpected := true
	a.TxCommit(func(*amqp.Error) { isExpected = r.stateOf("out").Inbox().ExpectsResults() })
	if r.settle(); isExpected {
		t.Error("the commit was still expected when it was answered")
	}
	janitor.ok(refusal(janitor.delete("out", false, true)))
}

// The gateway cannot tell what became of the commit, so only the source can end the expectation.
func TestAQueueLearnsFromTheSourceThatACommitHasFailed(t *testing.T) {
	for _, hasStuckLetter := range []bool{false, true} {
		r := newRig(t)
		janitor := r.connect(0)
		janitor.durable("dead", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, "1", "2")
		if hasStuckLetter {
			janitor.Settle(janitor.mustGet("in", false).Tag, false, Reject)
		}
		a.bill("out")
		resume := r.stall("in")
		r.fenceAll("in")
		answer := a.beginCommit()
		if r.world.RunFor(5 * time.Minute); !strings.Contains(answer(), "whole or not at all") {
			t.Fatalf("the answer is %q", answer())
		}
		wantRefusal(t, refusal(r.connect(0).delete("out", false, true)), "406 not empty")
		resume()
		r.world.RunFor(5 * time.Second)
		janitor.ok(refusal(janitor.delete("out", false, true)))
	}
}

func TestAResultPassesADeadLetterThatWaitsForItsRoom(t *testing.T) {
	r := newRig(t)
	consumer := r.connect(0)
	consumer.durable("narrow", takesOne)
	a := newBiller(r, amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "narrow"}, "1", "2")
	rejected := consumer.mustGet("in", false)
	a.bill("narrow")
	resume := r.stall("in")
	consumer.Settle(rejected.Tag, false, Reject)
	r.settle()
	answer := a.beginCommit()
	resume()
	if r.settle(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	wantStrings(t, "the first", bodies([]Delivery{*consumer.mustGet("narrow", true)}), "2")
	r.world.RunFor(5 * time.Second)
	r.wantQueue("narrow", "1")
}

func TestAQueueForDelaysDoesNotExpireBeforeALateResultHasDied(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	a.bill("pause")
	a.durable("pause", amqp.Table{"x-message-ttl": 5000, "x-expires": 10_000, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "out"})
	pause := r.groups[r.record("pause").Group]
	resume := r.stall("in")
	a.beginCommit()
	r.world.RunFor(20 * time.Second)
	resume()
	r.world.RunFor(15 * time.Second)
	if r.wantQueue("out", "1"); !pause.replay().Sealed() {
		t.Error("the queue has not expired")
	}
}

func TestAQueueIsNotEmptyWhileAMandatoryResultIsOnItsWay(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	a.bill("out")
	resume := r.stall("in")
	answer := a.beginCommit()
	r.world.RunFor(20 * time.Second)
	wantRefusal(t, refusal(janitor.delete("out", false, true)), "406 not empty")
	resume()
	if r.settle(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
	a.ok(refusal(a.delete("out", false, true)))
}

func TestAQueueExpectsNoResultThatHasComeDirectly(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil)
	a.mustDeclare(QueueDeclare{Name: "brief", AutoDelete: true})
	a.ok(a.consume(Consume{Queue: "brief", Tag: "c"}))
	r.connect(0).send("", "brief", "1")
	r.settle()
	a.send("", "out", "1")
	a.Settle(a.deliveries[0].Tag, false, Ack)
	resume := r.stall("out")
	answer := a.beginCommit()
	a.ok(refusal(r.connect(0).delete("brief", false, false)))
	resume()
	if r.settle(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
	a.ok(refusal(a.delete("out", false, true)))
}

func TestAQueueIsNotEmptyHoweverLongAMandatoryResultTakes(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	a.bill("out")
	resume := r.stall("in")
	answer := a.beginCommit()
	r.world.RunFor(3 * time.Minute)
	refused := refusal(janitor.delete("out", false, true))
	resume()
	a.Close(nil)
	if r.settle(); refused == nil && janitor.durable("in", nil).Messages == 0 {
		t.Errorf("the job is gone, and its result's queue was deleted as empty; the commit's answer was %q", answer())
	}
}
