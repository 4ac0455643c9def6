package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

// afterARecovery returns a client. A restore of a backup that was made just after a recovery begins the same wait for routes as that did.
func afterARecovery(t *testing.T) *app {
	r := newRig(t)
	a := r.connect(0)
	a.durable("q", nil)
	begun, _ := r.apply(meta.BeginRestore{RestoreScope: meta.RestoreScope{Backup: "b"}})
	if _, err := r.apply(meta.NoteFills{Number: begun.Ticket, AwaitsRoutes: true}); err != nil {
		t.Fatal(err)
	}
	r.settle()
	return a
}

func (r *rig) takeQuarantined() []string {
	if r.settle(); r.record(meta.QuarantineQueue) == nil {
		return nil
	}
	return r.take(meta.QuarantineQueue)
}

func TestAPublishWhoseRouteMayBeForgottenIsKept(t *testing.T) {
	event := amqp.NewMessage("amq.topic", "forgotten", amqp.Properties{}.Encode(), []byte("event"))
	for name, c := range map[string]struct {
		publish func(*app)
		kept    int
	}{
		"through an exchange": {func(a *app) { a.sendLoosely("amq.direct", "forgotten") }, 2},
		"by name":             {func(a *app) { a.sendLoosely("", "forgotten") }, 2},
		"with QoS 1":          {func(a *app) { a.lastTag++; a.PublishFromDevice(event, nil, false, false, a.lastTag) }, 2},
		"with QoS 0":          {func(a *app) { a.lastTag++; a.PublishFromDevice(event, nil, false, true, a.lastTag) }, 0},
		"a reply":             {func(a *app) { a.sendLoosely("", "amq.gen-gone") }, 0},
		"returned":            {func(a *app) { a.send("amq.direct", "forgotten", "m") }, 0},
		"with a route":        {func(a *app) { a.sendLoosely("", "q") }, 0},
	} {
		a := afterARecovery(t)
		c.publish(a)
		c.publish(a)
		if kept := a.r.takeQuarantined(); len(kept) != c.kept {
			t.Errorf("%s: the quarantine has %q", name, kept)
		}
		a.wantConfirms("++")
	}
}

func TestAPublishWhoseRouteMayBeForgottenIsConfirmedOnlyOnceItIsKept(t *testing.T) {
	a := afterARecovery(t)
	a.sendLoosely("amq.direct", "forgotten")
	a.r.takeQuarantined()
	a.r.groups[a.r.record(meta.QuarantineQueue).Group].stalled = true
	a.sendLoosely("amq.direct", "forgotten")
	a.r.settle()
	a.wantConfirms("+?")
}

func TestACommittedMessageWhoseRouteMayBeForgottenIsKept(t *testing.T) {
	a := afterARecovery(t)
	a.do(a.TxSelect)
	a.sendLoosely("amq.direct", "forgotten")
	a.sendLoosely("", "q")
	a.do(a.TxCommit)
	a.r.wantQueue(meta.QuarantineQueue, "result")
	a.r.wantQueue("q", "result")
}

// commitAResult returns how many of a job and its result are left.
func (a *app) commitAResult(exchange string) int {
	a.send("", "q", "job")
	job := a.mustGet("q", false)
	a.do(a.TxSelect)
	a.sendLoosely(exchange, "forgotten")
	a.Settle(job.Tag, false, Ack)
	_ = a.try(a.TxCommit) // Either answer may be right.
	a.Close(nil)
	return len(a.r.takeQuarantined()) + len(a.r.take("q"))
}

func TestAJobIsNotFinishedByAResultWhoseRouteMayBeForgotten(t *testing.T) {
	for _, exchange := range []string{"", "amq.direct"} {
		if left := afterARecovery(t).commitAResult(exchange); left != 1 {
			t.Errorf("through %q, %d are left", exchange, left)
		}
	}
}

func TestAJobIsNotFinishedByABroadcastWhoseRouteMayBeForgotten(t *testing.T) {
	known.Bug(t, "forgotten-bindings-drop-publishes", "both are gone")
	if afterARecovery(t).commitAResult("amq.topic") == 0 {
		t.Error("both are gone")
	}
}
