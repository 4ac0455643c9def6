package broker

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func TestNoLengthLimitRefusesALargeResultOfAJobThatCannotComeAgain(t *testing.T) {
	r := newFourthRig(t)
	a, _ := newOrphanedBiller(r, 0)
	a.b.opts.AtomicBytesMax = 1
	t.Log(a.try(a.TxCommit))
	r.wantQueue("full", "old", "1")
}

func TestNoLengthLimitRefusesTheResultOfADeletedJobBehindALiveOne(t *testing.T) {
	r := newFourthRig(t)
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

func TestOrphansWaitOnceTheirTargetHasTwiceItsLimit(t *testing.T) {
	for _, limit := range []string{"x-max-length", "x-max-length-bytes"} {
		for _, atomicBytesMax := range []int64{0, 1} {
			for _, hasLiveJob := range []bool{false, true} {
				r := newFourthRig(t)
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
	r := newFourthRig(t)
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
	r := newFourthRig(t)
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
	r := newFourthRig(t)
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
	r := newFourthRig(t)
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

func TestTheNextSourceAnswersForOneThatIsDeleted(t *testing.T) {
	r := newFourthRig(t)
	a, janitor := newBiller(r, nil, "1"), r.connect(0)
	janitor.fill("second", nil, "2")
	a.bill("out")
	a.Settle(a.mustGet("second", false).Tag, false, Ack)
	janitor.ok(refusal(janitor.delete("in", false, false)))
	resume := r.stall("second")
	answer := a.beginCommit()
	r.wantQueue("out")
	resume()
	if r.settle(); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
}

func TestADeleteDoesNotHideThatAJobWentBackAfterVeryManyLaterFences(t *testing.T) {
	r := newFourthRig(t).commitAfterAFenceAndADelete(func(r *rig, g *group) {
		g.machine.Close()
		r.nodes[1].gone = g.GroupID()
		r.apply(meta.SaveFences{Group: g.GroupID() + 100, Fences: make([]queue.LastFence, 1<<15)})
	})
	r.wantKept("1")
}

func TestAForgottenFenceNeverCostsASoundWorkerItsResult(t *testing.T) {
	for name, c := range map[string]struct {
		epoch        queue.Epoch
		missesSeal   bool
		stored, kept []string
	}{
		"it hears the seal":          {queue.Epoch{Counter: math.MaxUint64}, false, []string{"1"}, nil},
		"its session is a later one": {queue.Epoch{}, true, []string{"1"}, nil},
		"nobody can tell":            {queue.Epoch{Counter: math.MaxUint64}, true, nil, []string{"1"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFourthRig(t)
			a, janitor := newBiller(r, nil, "1"), r.connect(0)
			a.bill("out")
			r.settle()
			g := r.groups[r.record("in").Group]
			c.epoch.Boot = r.stateOf("in").Session(r.nodes[1].mesh.Self()).Epoch.Boot
			r.state.ForgottenFences = []queue.LastFence{{Gateway: r.nodes[1].mesh.Self(), Epoch: c.epoch}}
			if c.missesSeal {
				g.machine.Close()
				r.nodes[1].gone = g.GroupID()
			} else {
				janitor.ok(refusal(janitor.delete("in", false, false)))
			}
			r.settle()
			answer := a.beginCommit()
			r.world.RunFor(10 * time.Second)
			t.Log(answer())
			r.wantQueue("out", c.stored...)
			r.wantKept(c.kept...)
		})
	}
}

func TestNoRecordIsDeletedBeforeItsQueuesFencesAreSaved(t *testing.T) {
	r := newFourthRig(t)
	newBiller(r, nil, "1").bill("out")
	r.fenceAll("in")
	r.settle()
	r.losesFences = true
	r.connect(0).DeleteQueue("in", false, false, func(int, *amqp.Error) {})
	if r.world.RunFor(10 * time.Second); r.record("in") == nil {
		t.Fatal("the record has gone first")
	}
	if state, _ := r.host.End(r.record("in").Group); state == queue.Sealed {
		t.Error("its node would report the seal, and the metadata would delete the record")
	}
	r.losesFences = false
	if r.world.RunFor(3 * time.Second); r.record("in") != nil {
		t.Error("the record stays")
	}
}

func TestNoLengthLimitRefusesTheResultOfAJobThatCannotComeAgain(t *testing.T) {
	for node := range 2 {
		for _, hasLiveJob := range []bool{false, true} {
			r := newFourthRig(t)
			a, janitor := newOrphanedBiller(r, node)
			if janitor.durable("live", nil); hasLiveJob {
				janitor.fill("live", nil, "2")
				a.Settle(a.mustGet("live", false).Tag, false, Ack)
			}
			a.send("", "full", "2")
			if a.do(a.TxCommit); len(a.returned) != 1 {
				t.Errorf("%d messages are returned", len(a.returned))
			}
			a.Close(nil)
			r.wantQueue("out", "1")
			r.wantQueue("full", "old", "1", "2")
			r.wantQueue("live")
		}
	}
}

func TestNoPublisherTakesTheRoomOfACommitWhoseSourceIsDeleted(t *testing.T) {
	for lead := range 40 {
		r := newFourthRig(t)
		a, rival := newOrphanedBiller(r, 0)
		rival.mustGet("full", true)
		r.nodes[0].loop.After(time.Duration(lead)*time.Millisecond, func() { rival.send("", "full", "rival") })
		answer := a.beginCommit()
		rival.ok(rival.consume(Consume{Queue: "full", NoAck: true}))
		if r.world.RunFor(10 * time.Second); answer() != "ok" {
			t.Errorf("lead %d: the answer is %q", lead, answer())
		}
		r.wantQueue("out", "1")
	}
}

func TestTheResultOfAJobThatCannotComeAgainWaitsOutAnOutage(t *testing.T) {
	r := newFourthRig(t)
	a, _ := newOrphanedBiller(r, 0)
	resume := r.stall("out")
	answer := a.beginCommit()
	r.world.RunFor(3 * time.Minute)
	resume()
	if r.world.RunFor(10 * time.Second); answer() != "ok" {
		t.Errorf("the answer is %q", answer())
	}
	r.wantQueue("out", "1")
}

func TestADeletedTargetLosesNeitherALiveJobNorAnOrphansOtherResults(t *testing.T) {
	r := newFourthRig(t)
	a, janitor := newOrphanedBiller(r, 0)
	janitor.fill("live", nil, "2")
	a.Settle(a.mustGet("live", false).Tag, false, Ack)
	janitor.ok(refusal(janitor.delete("full", false, false)))
	wantRefusal(t, a.try(a.TxCommit), "406 partial")
	a.Close(nil)
	r.wantQueue("out", "1")
	r.wantQueue("live", "2*")
}

func TestADeletedTargetCostsNoOtherTheResultOfAJobThatCannotComeAgain(t *testing.T) {
	r := newFourthRig(t)
	a, janitor := newOrphanedBiller(r, 1)
	janitor.ok(refusal(janitor.delete("full", false, false)))
	a.do(a.TxCommit)
	r.wantQueue("out", "1")
}

func TestAReplyFromADeletedQueueLeavesItsJobsCommitAtomic(t *testing.T) {
	for _, order := range [][]uint64{{1, 2}, {2, 1}} {
		for _, isTargetDeleted := range []bool{false, true} {
			r := newFourthRig(t)
			a, janitor := newBiller(r, nil, "1"), r.connect(1)
			janitor.fill("full", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
			janitor.fill("replies", nil, "price")
			a.mustGet("in", false)
			a.mustGet("replies", false)
			for _, tag := range order {
				a.Settle(tag, false, Ack)
			}
			a.send("", "out", "1")
			a.send("", "full", "1")
			if janitor.ok(refusal(janitor.delete("replies", false, false))); isTargetDeleted {
				janitor.ok(refusal(janitor.delete("full", false, false)))
			}
			err := a.try(a.TxCommit)
			if a.Close(nil); isTargetDeleted {
				wantRefusal(t, err, "406 had no effect")
				r.wantQueue("out")
				r.wantQueue("in", "1*")
			} else { // The reply cannot be told from a job that would be lost.
				a.ok(err)
				r.wantQueue("out", "1")
				r.wantQueue("full", "old", "1")
				r.wantQueue("in")
			}
		}
	}
}

func TestASealedSourceDoesNotHideThatAJobWentBack(t *testing.T) {
	newFourthRig(t).commitAfterAFenceAndADelete(func(*rig, *group) {})
	newFourthRig(t).commitAfterAFenceAndADelete(func(r *rig, g *group) {
		g.machine.Close()
		r.nodes[1].gone = g.GroupID()
	})
}

// Its queue was sealed by the old rules, so only the gateway can save the result.
func TestAnOrphanIsCommittedAfterTheUpgradeIsFinalized(t *testing.T) {
	r := newFourthRig(t)
	a, _ := newOrphanedBiller(r, 0)
	r.settle()
	r.finalize()
	a.do(a.TxCommit)
	r.wantQueue("full", "old", "1")
}

// The worker's node hears neither of the upgrade at the queue, nor of the delete.
func TestAJobFromBeforeTheUpgradeIsKeptIfItsQueueIsClosedUnnoticed(t *testing.T) {
	r := newFourthRig(t)
	a := newBiller(r, nil, "1")
	a.bill("out")
	r.settle()
	r.finalize()
	r.net.Lose = func(_, to string) bool { return to == "b" }
	a.ok(refusal(r.connect(0).delete("in", false, false)))
	a.Close(nil)
	r.net.Lose = nil
	r.world.RunFor(time.Minute)
	r.wantKept("1")
}
