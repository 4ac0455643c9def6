package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// newWideBiller has a transaction that only its addresses make too large for one command. Each of its queues is due 100 messages.
func newWideBiller(r *rig) (a *app, target string) {
	a = newBiller(r, nil, "1")
	a.b.transactions.AtomicBytesMax = 100 << 10
	target = a.bindWidely()
	a.bill()
	for range 100 {
		a.sendLoosely("amq.fanout", "")
	}
	return a, target
}

func TestAWideCommitIsAtomic(t *testing.T) {
	outcomes := map[int]bool{}
	for lead := time.Duration(0); lead < time.Second; lead += lead/20 + 200*time.Microsecond {
		r := newRig(t)
		a, target := newWideBiller(r)
		r.settle()
		a.b.node.Loop.After(lead, func() { r.fenceAll("in") })
		answer := a.beginCommit()
		r.world.RunFor(5 * time.Second)
		a.Close(nil)
		r.settle()
		results, jobs := r.ready(target), r.ready("in")
		if outcomes[jobs] = true; results != 100*(1-jobs) || (answer() == "ok") != (jobs == 0) {
			t.Fatalf("a fence after %v leaves %d results and %d jobs: %s", lead, results, jobs, answer())
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the jobs left were always %v", outcomes)
	}
}

func TestAWideCommitGivesEachResultItsOwnQueues(t *testing.T) {
	r := newRig(t)
	a, target := newWideBiller(r)
	a.durable("once", amqp.Table{"x-message-deduplication": true, "x-message-deduplication-by": "message-id"})
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "once", Key: "both"}))
	a.ok(a.bind(Binding{Source: "amq.direct", Destination: "out", Key: "both"}))
	header := (&amqp.Properties{MessageID: "7"}).Encode()
	r.connect(0).Publish(amqp.NewMessage("", "once", header, []byte("first")), false, 0)
	r.settle()
	a.send("", "out", "1")
	a.send("amq.direct", "both", "2")
	a.Publish(amqp.NewMessage("amq.direct", "both", header, []byte("repeat")), false, 0)
	a.send("", "nowhere", "3")
	a.send("", "once", "4")
	if a.do(a.TxCommit); len(a.returned) != 1 || r.ready(target) != 100 || a.b.node.Brakes.Addresses.Held() != 0 {
		t.Errorf("%d are returned, a target has %d, and %d bytes are held", len(a.returned), r.ready(target), a.b.node.Brakes.Addresses.Held())
	}
	r.wantQueue("out", "1", "2", "repeat")
	r.wantQueue("once", "first", "2", "4")
}

func TestACommitWhoseAddressBookIsTooLargeIsServed(t *testing.T) {
	r := newRig(t)
	a := newBiller(r, nil, "1")
	a.b.transactions.AtomicBytesMax = 4 << 10
	target := a.bindWidely()
	a.bill()
	for i := range 3 {
		a.send("amq.fanout", "", fmt.Sprint(i))
	}
	answer, resume := a.commitUntilItStores()
	resume()
	if r.world.RunFor(5 * time.Second); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	a.Close(nil)
	r.wantQueue(target, "0", "1", "2")
	r.wantQueue("in")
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
		if c := peek(a.tx.publishes, "atomic"); !c.IsNil() && !c.Elem().FieldByName("partial").IsNil() {
			resume = a.r.stall("in")
		} else {
			a.b.node.Loop.After(100*time.Microsecond, watch)
		}
	}
	watch()
	answer = a.beginCommit()
	a.r.world.RunFor(5 * time.Second)
	return answer, resume
}

func TestAWideCommitWhoseSourceIsOutOrHasTakenItsJobBackHasNoEffect(t *testing.T) {
	for isOut, want := range map[bool]string{true: "whole or not at all", false: "had no effect"} {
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
		if r.world.RunFor(2 * time.Minute); !strings.Contains(answer(), want) || r.ready(target) > 0 {
			t.Errorf("out %v: the commit has left %d messages: %s", isOut, r.ready(target), answer())
		}
	}
}
