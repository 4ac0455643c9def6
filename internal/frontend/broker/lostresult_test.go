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

func TestAnAckThatCrossesItsResultsRejectionLosesNoJob(t *testing.T) {
	known.Bug(t, "ack-crosses-its-results-rejection", "neither the job nor its result")
	r := newRig(t)
	admin, a := r.connect(0), r.beginSession(1)
	admin.fill("results", amqp.Table{"x-max-length": 1, "x-overflow": "reject-publish"}, "old")
	admin.fill("jobs", nil, "job")
	a.attach("jobs").SetCredit(1)
	r.settle()
	a.Transfer(a.AnnounceTransfer(), amqp.NewMessage("", "results", amqp.Properties{}.Encode(), []byte("result")), true, false, 1)
	r.world.RunFor(100 * time.Millisecond)
	a.Settle(1, false, Ack)
	admin.mustGet("results", true)
	if r.world.RunFor(time.Minute); r.ready("jobs")+r.ready("results") == 0 {
		t.Error("neither the job nor its result is left")
	}
}
