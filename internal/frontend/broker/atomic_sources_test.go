package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

// billTwoQueues has a transaction ack a job of "in" and one of "second", with a result for each.
func billTwoQueues(r *rig) *app {
	a := newBiller(r, nil, "1")
	r.connect(0).fill("second", nil, "2")
	a.bill("out")
	a.Settle(a.mustGet("second", false).Tag, false, Ack)
	a.send("", "out", "2")
	return a
}

func TestACommitHasNoEffectWhileAnyOfItsSourcesIsDown(t *testing.T) {
	r := newRig(t)
	a := billTwoQueues(r)
	r.stall("second")
	answer := a.beginCommit()
	r.world.RunFor(time.Minute)
	if stored := r.ready("out"); stored != 0 || !strings.Contains(answer(), "had no effect") {
		t.Errorf("%d results are stored, and the answer is %q", stored, answer())
	}
}

// loseAJobInMidCommit has a source take its job back once the results are on their way to "out".
func loseAJobInMidCommit(t *testing.T, a *app, source string) {
	r := a.r
	a.TxCommit(func(*amqp.Error) {})
	r.world.RunUntil(time.Second, func() bool { return r.ready("out") > 0 })
	r.fenceAll(source)
	r.settle()
	if r.ready("out") > 0 && r.ready(source) > 0 {
		t.Error("a job comes again, although its result is stored")
	}
}

func TestAVeryLargeCommitSaysWhatItHasLeftIfItsSourceFailsInMidCommit(t *testing.T) {
	for name, fail := range map[string]func(*rig){
		"job lost":      func(r *rig) { r.fenceAll("in") },
		"silent source": func(r *rig) { r.stall("in") },
	} {
		r, answer := newRig(t), "none"
		a := newBiller(r, nil, "1")
		a.bill()
		for range 2 {
			a.send("", "out", strings.Repeat("x", int(a.b.transactions.AtomicBytesMax/2)))
		}
		a.TxCommit(func(err *amqp.Error) { answer = fmt.Sprint(err) })
		r.world.RunUntil(time.Second, func() bool { return r.ready("out") > 0 })
		fail(r)
		r.world.RunFor(time.Minute)
		if stored := r.ready("out"); stored != 2 || !strings.Contains(answer, "partial tx completion: the transaction was too large") {
			t.Errorf("%s: %d messages are stored, and the answer is %q", name, stored, answer)
		}
	}
}

func TestACommitWithTwoSourcesIsAtomic(t *testing.T) {
	known.Bug(t, "some-commits-are-not-atomic", "a job comes again")
	loseAJobInMidCommit(t, billTwoQueues(newRig(t)), "second")
}

func TestAVeryLargeCommitIsAtomic(t *testing.T) {
	known.Bug(t, "some-commits-are-not-atomic", "a job comes again")
	a := newBiller(newRig(t), nil, "1")
	a.bill()
	for range 2 {
		a.send("", "out", strings.Repeat("x", int(a.b.transactions.AtomicBytesMax/2)))
	}
	loseAJobInMidCommit(t, a, "in")
}
