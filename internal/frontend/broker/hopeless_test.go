package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

// commitResults has some jobs yield messages of the given sizes for a queue that takes 100 bytes. It returns the jobs that the refusal charges.
func commitResults(t *testing.T, jobs int, sizes ...int) []string {
	r := newRig(t)
	a := newBiller(r, nil, "1", "2", "3")
	a.durable("narrow", amqp.Table{"x-max-length-bytes": 100, "x-overflow": "reject-publish"})
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	r.settle()
	for range jobs {
		a.bill()
	}
	a.mustGet("in", false)
	for _, size := range sizes {
		a.send("", "narrow", strings.Repeat("x", size))
	}
	wantRefusal(t, a.try(a.TxCommit), "406 had no effect")
	a.Close(nil)
	return r.chargedIn("in")
}

// A limit may be lifted, and a small queue may be deleted. A charge would have dropped good jobs by then.
func TestACommitThatLacksRoomChargesNoJob(t *testing.T) {
	wantStrings(t, "beyond its target's limit", commitResults(t, 1, 101))
	wantStrings(t, "beyond its vhost's limit", commitResults(t, 1, 600<<10, 600<<10))
	wantStrings(t, "with two jobs", commitResults(t, 2, 101))
}

func TestACommitWhoseResultsFitOnlyOneByOneChargesItsJob(t *testing.T) {
	known.Bug(t, "hopeless-batch-blocks-its-queue", "the jobs charged")
	wantStrings(t, "the jobs charged", commitResults(t, 1, 60, 60), "1:1")
}

// newWideBiller has a transaction that only its addresses make too large to be atomic. Each of its queues is due 100 messages.
func newWideBiller(r *rig) (a *app, target string) {
	a = newBiller(r, nil, "1")
	a.b.opts.AtomicBytesMax = 100 << 10
	target = a.bindWidely()
	a.bill()
	for range 100 {
		a.sendLoosely("amq.fanout", "")
	}
	return a, target
}

func TestACommitThatItsAddressesMakeTooLargeKeepsNoneAndWaitsForItsSource(t *testing.T) {
	r := newRig(t)
	a, target := newWideBiller(r)
	answer, resume := a.commitUntilItStores()
	if r.world.RunFor(5 * time.Second); answer() != "none" || slices.ContainsFunc(a.publisher.atomic.targets.ofLetter, func(to []int32) bool { return len(to) > 1 }) {
		t.Errorf("it keeps addresses, or has the answer %q while its source is out", answer())
	}
	resume()
	if r.settle(); answer() != "ok" || r.ready(target) != 100 {
		t.Errorf("the answer is %q, and a target has %d messages", answer(), r.ready(target))
	}
	a.Close(nil)
	r.wantQueue("in")
}

func TestAWideCommitIsAtomic(t *testing.T) {
	known.Bug(t, "wide-commit-is-not-atomic", "a failed commit has left")
	r := newRig(t)
	a, target := newWideBiller(r)
	answer, _ := a.commitUntilItStores()
	if r.world.RunFor(2 * time.Minute); strings.Contains(answer(), "partial") || r.ready(target) > 0 {
		t.Errorf("a failed commit has left %d messages: %s", r.ready(target), answer())
	}
}

func TestAWideCommitGivesBackTheRoomThatItsQueuesKept(t *testing.T) {
	r := newRig(t)
	a, _ := newWideBiller(r)
	a.durable("narrow", amqp.Table{"x-max-length": 2, "x-overflow": "reject-publish"})
	a.send("", "narrow", "1")
	a.send("", "nowhere", "1")
	if a.do(a.TxCommit); len(a.returned) != 1 {
		t.Errorf("%d messages are returned", len(a.returned))
	}
	r.connect(0).send("", "narrow", "2")
	r.settle()
	r.wantQueue("narrow", "1", "2")
}

func TestAWideCommitThatATargetRefusesHasNoEffect(t *testing.T) {
	r := newRig(t)
	a, target := newWideBiller(r)
	a.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	a.send("", "full", "1")
	if err := a.try(a.TxCommit); err != nil && r.ready(target) > 0 {
		t.Errorf("a failed commit has left %d messages: %v", r.ready(target), err)
	}
}

// commitUntilItStores stalls the source of a wide commit once that has begun to store its messages.
func (a *app) commitUntilItStores() (answer func() string, resume func()) {
	var watch func()
	watch = func() {
		if c := a.publisher.atomic; c != nil && c.partial != nil {
			resume = a.r.stall("in")
		} else {
			a.b.loop.After(100*time.Microsecond, watch)
		}
	}
	watch()
	answer = a.beginCommit()
	a.r.world.RunFor(5 * time.Second)
	return answer, resume
}

func TestAWideCommitWhoseSourceIsOutOrHasTakenItsJobBackHasNoEffect(t *testing.T) {
	for _, isOut := range []bool{true, false} {
		r := newRig(t)
		a, target := newWideBiller(r)
		if r.settle(); isOut {
			r.stall("in")
		} else {
			r.net.Lose = func(_, to string) bool { return to == "b" }
			r.fenceAll("in")
			r.settle()
			r.net.Lose = nil
		}
		answer := a.beginCommit()
		if r.world.RunFor(2 * time.Minute); !strings.Contains(answer(), "had no effect") || r.ready(target) > 0 {
			t.Errorf("out %v: the commit has left %d messages: %s", isOut, r.ready(target), answer())
		}
	}
}
