package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/known"
)

// answerJob takes a job over AMQP 1.0, and acks it without waiting for the outcome of its result.
func (r *rig) answerJob(exchange, key string) *app {
	a := r.beginSession(1)
	s := a.attach("jobs")
	s.SetCredit(1)
	r.settle()
	a.lastTag++
	a.Transfer(a.AnnounceTransfer(), amqp.NewMessage(exchange, key, amqp.Properties{}.Encode(), []byte("result")), true, false, a.lastTag)
	a.Settle(1, false, Ack)
	r.settle()
	return a
}

func TestAnAckThatArrivedBeforeItsResultWasRejectedIsUndone(t *testing.T) {
	for _, exchange := range []string{"", "amq.direct"} {
		for target, left := range map[string][]string{"results": {"job*"}, "jobs": nil} {
			r := newRig(t)
			admin, full := r.connect(0), amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}
			admin.fill("results", full, "old")
			admin.fill("jobs", amqp.Table{"x-max-length-bytes": 4, "x-overflow": "reject-publish"}, "job")
			admin.ok(admin.bind(Binding{Source: "amq.direct", Destination: target, Key: target}))
			r.answerJob(exchange, target)
			r.wantQueue("jobs", left...)
		}
	}
}

func TestAPossibleResultOutlastsAnOutage(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.fill("jobs", nil, "job")
	admin.durable("results", nil)
	resume := r.stall("results")
	a := r.answerJob("", "results")
	r.world.RunFor(2 * time.Minute)
	resume()
	r.world.RunFor(time.Minute)
	a.wantConfirms("+")
	r.wantQueue("results", "result")
	r.wantQueue("jobs")
}

// newRefusedWorker has a session that holds a job, and a full queue for its results.
func newRefusedWorker(r *rig) (a *app, jobs *Subscription) {
	admin, a := r.connect(0), r.beginSession(1)
	admin.fill("results", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
	admin.fill("jobs", nil, "job")
	jobs = a.attach("jobs")
	jobs.SetCredit(1)
	r.settle()
	return a, jobs
}

func (a *app) transferResult(exchange string) {
	a.lastTag++
	a.Transfer(a.AnnounceTransfer(), amqp.NewMessage(exchange, "results", amqp.Properties{}.Encode(), []byte("result")), true, false, a.lastTag)
}

func ackAfterItsResult(t *testing.T, exchange string, pause time.Duration) {
	r := newRig(t)
	a, jobs := newRefusedWorker(r)
	for round := range uint64(2 * quietDelaysMax) {
		a.transferResult(exchange)
		r.world.RunFor(pause)
		a.Settle(round+1, false, Ack)
		if r.world.RunFor(10 * time.Second); r.ready("jobs") == 0 {
			t.Fatal("neither the job nor its result is left")
		}
		jobs.SetCredit(1)
		r.settle()
	}
}

func TestAnAckThatCrossesItsResultsRejectionLosesNoJob(t *testing.T) {
	ackAfterItsResult(t, "", 100*time.Millisecond)
	ackAfterItsResult(t, "missing", 100*time.Millisecond)
}

func TestAnAckLongAfterItsResultsRejectionLosesNoJob(t *testing.T) {
	known.Bug(t, "ack-crosses-its-results-rejection", "neither the job nor its result")
	ackAfterItsResult(t, "", 10*time.Second)
}

func TestAWorkerThatWaitsForRejectionsSoonGetsThemAtOnceAndMayAck(t *testing.T) {
	r := newRig(t)
	a, _ := newRefusedWorker(r)
	for range quietDelaysMax {
		a.transferResult("")
		r.world.RunFor(rejectionDelay + time.Second)
	}
	a.transferResult("")
	r.world.RunFor(100 * time.Millisecond)
	a.wantConfirms("----")
	a.Settle(1, false, Ack)
	a.Close(nil)
	r.wantQueue("jobs")
}

func TestARejectionUndoesNoAckOfAJobThatCameAfterItsMessage(t *testing.T) {
	r := newRig(t)
	a, jobs := newRefusedWorker(r)
	r.connect(0).send("", "jobs", "later")
	a.transferResult("")
	jobs.SetCredit(1)
	r.world.RunFor(rejectionDelay / 2)
	a.Settle(2, true, Ack)
	r.settle()
	a.ok(a.failed)
	r.wantQueue("jobs", "job*")
}

func TestNoLaterMessageOfItsQueueIsAcceptedBeforeAWithheldRejection(t *testing.T) {
	r := newRig(t)
	a, _ := newRefusedWorker(r)
	a.transferResult("")
	r.world.RunFor(rejectionDelay / 8)
	r.connect(0).Get("results", true, func(*Delivery, *amqp.Error) {})
	r.world.RunFor(rejectionDelay / 8)
	a.transferResult("")
	r.world.RunFor(rejectionDelay / 8)
	a.wantConfirms("??")
	r.settle()
	a.wantConfirms("-+")
}

func TestAResultThatIsAlwaysRefusedRepeatsOnlyTheJobsThatCanBeItsOwn(t *testing.T) {
	workTwice(t, false, "xarara", "1*")
	workTwice(t, true, "xrarrarra", "1*")
	workTwice(t, false, "rxaraa", "1*", "2*", "3*")
}

func TestARefusedResultSparesLaterJobsThatHaveSeveralResults(t *testing.T) {
	known.Bug(t, "refused-result-repeats-other-jobs", `jobs: got \["1\*" "2\*" "3\*"\]`)
	workTwice(t, false, "xrarrarra", "1*")
}

// workTwice takes steps for three jobs, and again when they have come back: x is a result that is refused, r another, and a the next ack.
func workTwice(t *testing.T, isSerial bool, steps string, left ...string) {
	r := newRig(t)
	admin, a := r.connect(0), r.beginSession(1)
	admin.durable("results", nil)
	if admin.fill("jobs", nil, "1", "2", "3"); isSerial {
		a.WorksSerially()
	}
	jobs, tag := a.attach("jobs"), uint64(0)
	for range 2 {
		jobs.SetCredit(3)
		r.settle()
		for _, step := range steps {
			switch step {
			case 'x':
				a.transferResult("missing")
			case 'r':
				a.transferResult("")
			default:
				tag++
				a.Settle(tag, false, Ack)
			}
		}
		r.world.RunFor(2 * rejectionDelay)
	}
	a.ok(a.err)
	r.wantQueue("jobs", left...)
}
