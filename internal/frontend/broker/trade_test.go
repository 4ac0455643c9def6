package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestAFullQueueTakesOneResultForEachAckThatOvertakesItsRejection(t *testing.T) {
	for steps, confirms := range map[string]string{
		"fafafa": "+++", "fffaaa": "+++", "fa.ra.fa": "+++", "f.af.af.a": "---", "ffffaaa": "+++-", "afn.fa": "-+", "aaaf": "-", "fjaa": "+",
	} {
		t.Run(steps, func(t *testing.T) {
			w := newJobSession(t, sender{}, nil)
			w.wantLeft(steps, func(job int) bool { return isUnacked(steps, job) })
			w.wantConfirms(confirms)
			if stored := len(w.r.take("full")) + len(w.r.take("results")); stored != strings.Count(confirms, "+") {
				t.Errorf("%d results are stored", stored)
			}
		})
	}
}

func TestAWorkerThatLeavesAtOnceLosesNoJobToAFullQueue(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	w.work("fafa")
	w.conn.Close(nil)
	w.r.settle()
	w.r.wantQueue("full", "result*", "result*")
	w.r.wantQueue("jobs", "3*")
}

func TestAJMSSessionThatAcksJustAfterARefusalGetsItsJobAgain(t *testing.T) {
	w := newJobSession(t, jmsPersistent, nil)
	w.work("f")
	w.r.world.RunFor(tradeWait / 2)
	w.wantLeft("a.ra.ra", only(1))
	w.r.wantQueue("full")
}

func TestASessionThatWaitsForItsOutcomesIsSoonToldAtOnce(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	w.work(strings.Repeat("f.", vainWaitsMax) + "f")
	w.r.world.RunFor(tradeWait / 2)
	w.wantConfirms(strings.Repeat("-", vainWaitsMax+1))
}

func TestAResultWithoutARouteIsKeptIfAnAckOvertakesItsRelease(t *testing.T) {
	for _, c := range []struct{ exchange, key, then, keptFor string }{
		{"amq.direct", "unbound", "a", uncommitted}, {"", "deleted", "a", "deleted"},
		{"amq.direct", "unbound", ".a", ""}, {"amq.fanout", "", "a", ""}, {"amq.topic", "event", "a", ""}, {"", "amq.gen-reply", "a", ""},
	} {
		w := newJobSession(t, sender{}, nil)
		w.transfer(c.exchange, c.key)
		w.work(c.then + ".")
		w.conn.Close(nil)
		w.r.settle()
		w.r.wantQueue("jobs", "2*", "3*")
		wantStrings(t, "returned", w.returned, "result")
		if c.keptFor == "" {
			w.r.wantKept()
			continue
		}
		d := w.r.connect(0).mustGet(meta.QuarantineQueue, true)
		got := []string{string(d.Message.Exchange()), string(d.Message.RoutingKey()), string(d.Message.Body()), d.quarantinedFrom}
		wantStrings(t, "the quarantine", got, c.exchange, c.key, "result", c.keptFor)
	}
}

func TestALateAckDoesNotCountForAResultThatWasRefused(t *testing.T) {
	known.Bug(t, "late-ack-follows-an-unread-rejection", "2 of 3 jobs are left")
	w := newJobSession(t, sender{}, nil)
	w.work("f")
	w.r.world.RunFor(time.Second)
	w.work("a.")
	w.conn.Close(nil)
	w.r.settle()
	if kept := len(w.r.take("jobs")) + len(w.r.take("full")) + w.r.quarantined(); kept < 3 {
		t.Errorf("%d of 3 jobs are left, or have a result", kept)
	}
}

func TestAResultThatALaterOneHasPassedIsStoredButNotConfirmed(t *testing.T) {
	for later, confirms := range map[string]string{"narrow": "-+", "results": "++"} {
		w := newJobSession(t, sender{}, nil)
		admin := w.r.connect(0)
		admin.fill("narrow", takesOne, "old")
		w.transfer("", "narrow")
		w.work("a")
		w.r.world.RunFor(tradeWait / 5)
		admin.mustGet("narrow", true)
		w.transfer("", later)
		w.r.settle()
		w.wantConfirms(confirms)
		if stored := w.r.ready("narrow") + w.r.ready("results"); stored != 2 {
			t.Errorf("%d results are stored", stored)
		}
	}
}

func TestAResultThatHasBecomeADeadLetterIsNotStoredToo(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	args := deadLetterTo("results", 0)
	args["x-max-length"], args["x-overflow"] = 1, "reject-publish-dlx"
	w.r.connect(0).fill("narrow", args, "old")
	w.transfer("", "narrow")
	w.wantLeft("a", only(2, 3))
	w.wantConfirms("-")
	w.r.wantQueue("narrow", "old")
	w.r.wantQueue("results", "result")
}

func TestASecondTryIsStoredByAQueueThatHasNotRefusedTheFirst(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	admin, args := w.r.connect(0), deadLetterTo("results", 0)
	args["x-max-length"], args["x-overflow"] = 1, "reject-publish-dlx"
	admin.fill("narrow", args, "old")
	admin.ok(admin.exchange(ExchangeDeclare{Name: "any", Type: routing.LocalRandom}))
	for _, name := range []string{"narrow", "full"} {
		admin.ok(admin.bind(Binding{Source: "any", Destination: name}))
	}
	const jobs = 30
	for job := range jobs {
		if job >= 3 {
			admin.send("", "jobs", "more")
			w.jobs.SetCredit(1)
			w.r.settle()
		}
		w.transfer("any", "")
		w.Settle(uint64(job+1), false, Ack)
		w.r.settle()
		if kept := len(w.r.take("full")) + len(w.r.take("results")) + w.r.ready("narrow") - 1; kept == 0 {
			t.Fatalf("job %d is gone, and so is its result", job)
		}
		for w.r.ready("narrow") > 1 {
			admin.mustGet("narrow", true)
		}
	}
}

func TestAJobComesAgainIfItsResultFindsNoRoomBeforeItsWorkerLeaves(t *testing.T) {
	for _, key := range []string{"full", "deleted"} {
		w := newJobSession(t, sender{}, nil)
		w.transfer("", key)
		w.work("a")
		w.r.world.RunFor(tradeWait / 2)
		w.r.limitStoredBytes(0)
		w.r.world.RunFor(5 * time.Second)
		w.Close(func() {})
		w.r.world.RunFor(5 * time.Second)
		if kept := w.r.ready("jobs") + w.r.ready("full") + w.r.quarantined(); kept != 3 || w.confirms[1] {
			t.Errorf("with %q, %d of 3 jobs are left or have a result, and the outcomes are %v", key, kept, w.confirms)
		}
	}
}

func TestAResultThatOneQueueTakesAndAnotherDeadLettersUndoesNoAck(t *testing.T) {
	w := newJobSession(t, sender{}, nil)
	admin, args := w.r.connect(0), deadLetterTo("results", 0)
	args["x-max-length"], args["x-overflow"] = 1, "reject-publish-dlx"
	admin.fill("narrow", args, "old")
	for _, name := range []string{"narrow", "full"} {
		admin.ok(admin.bind(Binding{Source: "amq.direct", Destination: name, Key: "both"}))
	}
	w.transfer("amq.direct", "both")
	w.wantLeft("a", only(2, 3))
	w.r.wantQueue("full", "result*")
	w.r.wantQueue("results", "result")
}

func TestAJobComesAgainIfItsWorkersCloseRefusesItsResult(t *testing.T) {
	large := strings.Repeat("r", 50_000) // More than a worker's advance.
	for name, begin := range map[string]func(*testing.T) (r *rig, jobs string, ch *Channel, publish func()){
		"AMQP 1.0": func(t *testing.T) (*rig, string, *Channel, func()) {
			w := newJobSession(t, sender{}, nil)
			return w.r, "jobs", w.Channel, func() {
				ticket := w.ticket()
				w.Transfer(ticket, amqp.NewMessage("", "results", amqp.Properties{}.Encode(), []byte(large)), true, false, w.lastTag)
			}
		},
		"AMQP 0-9-1 with confirms": func(t *testing.T) (*rig, string, *Channel, func()) {
			r := newRig(t)
			w := newLaborer(r, 1, nil, nil, "1", "2", "3")
			w.sink = w.app // It writes at once.
			return r, "in", w.Channel, func() { w.send("", "out", large) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, jobs, ch, publish := begin(t)
			r.limitStoredBytes(0)
			r.world.RunFor(5 * time.Second)
			publish()
			ch.Settle(1, false, Ack)
			r.world.RunFor(time.Second)
			isClosed := false
			ch.Close(func() { isClosed = true })
			r.world.RunFor(5 * time.Second)
			if left := r.ready(jobs); left != 3 || !isClosed {
				t.Errorf("%d of 3 jobs are left, and the close is answered: %v", left, isClosed)
			}
		})
	}
}
