package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain(t *testing.T) {
	r := newRig(t)
	a, _ := newOrphanedBiller(r, 0)
	a.b.opts.AtomicBytesMax = 1
	t.Log(a.try(a.TxCommit))
	r.wantQueue("full", "old", "1")
}

func TestNoLengthLimitRefusesTheResultOfADeletedJobBehindALiveOne(t *testing.T) {
	r := newRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.fill("full", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
	janitor.fill("brief", nil, "2")
	a.bill("out")
	a.Settle(a.mustGet("brief", false).Tag, false, Ack)
	a.send("", "full", "2")
	janitor.ok(refusal(janitor.delete("brief", false, false)))
	t.Log(a.try(a.TxCommit))
	r.wantQueue("full", "old", "2")
}

// newOrphanWorker has a job whose queue has been deleted through another node, and as many results for "out" and for "full".
// Before that it may have taken one from "in".
func newOrphanWorker(r *rig, hasLiveJob bool, results int, body string) *app {
	a, janitor := r.connect(1), r.connect(0)
	if a.do(a.TxSelect); hasLiveJob {
		janitor.fill("in", nil, "live")
		a.Settle(a.mustGet("in", false).Tag, false, Ack)
	}
	janitor.durable("out", nil)
	janitor.fill("brief", nil, "job")
	a.Settle(a.mustGet("brief", false).Tag, false, Ack)
	for range results {
		a.send("", "out", body)
		a.send("", "full", body)
	}
	janitor.ok(refusal(janitor.delete("brief", false, false)))
	return a
}

func TestOrphansWaitOnceTheirTargetHasTwiceItsLimit(t *testing.T) {
	for _, limit := range []string{"x-max-length", "x-max-length-bytes"} {
		for _, atomicBytesMax := range []int64{0, 1} {
			for _, hasLiveJob := range []bool{false, true} {
				r := newRig(t)
				janitor := r.connect(1)
				janitor.b.opts.AtomicBytesMax = atomicBytesMax
				janitor.fill("full", amqp.Table{limit: 2, "x-overflow": "reject-publish"}, "0")
				for range 2 {
					a := newOrphanWorker(r, hasLiveJob, 3, "x")
					a.do(a.TxCommit)
				}
				answer := newOrphanWorker(r, hasLiveJob, 3, "x").beginCommit()
				want := func(wanted string, full, out int) {
					t.Helper()
					if r.world.RunFor(time.Minute); answer() != wanted || r.ready("full") != full || r.ready("out") != out {
						t.Errorf("%s, %d, %v: the answer is %q, and the targets have %d and %d", limit, atomicBytesMax, hasLiveJob, answer(), r.ready("full"), r.ready("out"))
					}
				}
				want("none", 7, 6)
				for range 3 {
					janitor.mustGet("full", true)
				}
				want("ok", 7, 9)
			}
		}
	}
}

func TestAnOrphansWaitEndsWithItsChannel(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
	first := newOrphanWorker(r, false, 1, "1")
	first.do(first.TxCommit)
	a := newOrphanWorker(r, true, 1, "2")
	a.beginCommit()
	r.world.RunFor(time.Minute)
	a.Close(nil)
	if r.world.RunFor(5 * time.Second); a.publisher.atomic != nil {
		t.Error("the commit goes on")
	}
	r.wantQueue("out", "1")
	r.wantQueue("in", "live*")
}

func TestAnOrphanBehindALiveJobWaitsOutAnOutage(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("full", nil)
	a := newOrphanWorker(r, true, 1, "1")
	resume := r.stall("full")
	answer := a.beginCommit()
	r.world.RunFor(3 * time.Minute)
	r.wantQueue("out")
	resume()
	if r.world.RunFor(10 * time.Second); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	a.Close(nil)
	r.wantQueue("out", "1")
	r.wantQueue("full", "1")
	r.wantQueue("in")
}

func TestAnOrphansResultsThatExceedTheirVHostGoOneByOne(t *testing.T) {
	r := newRig(t)
	reader := r.connect(0)
	reader.fill("full", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
	r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 20}})
	a := newOrphanWorker(r, false, 3, strings.Repeat("x", 200<<10))
	reader.ok(reader.consume(Consume{Queue: "out", NoAck: true}))
	answer := a.beginCommit()
	if r.world.RunFor(time.Minute); answer() != "ok" || r.ready("full") != 4 || len(reader.deliveries) != 3 {
		t.Errorf("the answer is %q, and the targets have had %d and %d", answer(), r.ready("full"), len(reader.deliveries))
	}
}

func TestADeletedTargetDoesNotLoseTheResultOfADeletedJobBehindALiveOne(t *testing.T) {
	r := newRig(t)
	janitor := r.connect(0)
	janitor.durable("full", nil)
	a := newBiller(r, nil, "live")
	a.bill("full")
	janitor.fill("brief", nil, "job")
	a.Settle(a.mustGet("brief", false).Tag, false, Ack)
	a.send("", "out", "result")
	a.durable("full", nil) // Its node knows the target from now on.
	for _, name := range []string{"brief", "full"} {
		janitor.ok(refusal(janitor.delete(name, false, false)))
	}
	if answer := a.beginCommit()(); !strings.Contains(answer, "had no effect") {
		t.Errorf("the answer is %q", answer)
	}
	r.wantQueue("out")
	r.wantKept("live", "result")
}
