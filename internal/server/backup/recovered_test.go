package backup

import (
	"errors"
	"testing"

	"github.com/drover-mq/drover/internal/queue"
)

func TestABackupOfAQueueThatARestoreHoldsIsPartial(t *testing.T) {
	r, settings := newRig(t), queue.Settings{DeadLetter: true, DeadLetterExchange: "x"}
	s, _, second := r.twoQueues(settings)
	r.interrupt(s, RestoreOptions{}, second)
	held := r.take()
	r.restore(s, RestoreOptions{})
	r.want([]any{held.State, r.take().State, r.metadata.RestoredUpTo == 0}, "[partial complete true]")

	r.queues = nil
	first := r.declare("first", settings)
	r.declare("jobs", queue.Settings{})
	if _, err := r.job().Restore(t.Context(), held, RestoreOptions{}); !errors.Is(err, ErrRefused) {
		t.Errorf("its restore ended with %v", err)
	}
	r.restore(held, RestoreOptions{AcceptLoss: true})
	r.want([]any{first.labels(), r.metadata.RestoredUpTo >= first.standIn}, "[[a0 a1] true]")
}

func TestAQueueThatWasRecreatedEmptyDoesNotCountAsRestored(t *testing.T) {
	r := newRig(t)
	s, first, _ := r.twoQueues(queue.Settings{})
	r.restore(s, RestoreOptions{})
	r.want(len(r.restore(s, RestoreOptions{}).Gaps), "0") // A survivor has kept its receipts.

	first.state, first.log, first.sent = queue.Queue{}, nil, 0
	first.apply(queue.Op{Kind: queue.Configure, Revision: 1, Settings: new(queue.Settings)})
	r.want(len(r.restore(s, RestoreOptions{}).Gaps), "1")
	r.restore(s, RestoreOptions{Selection: Selection{"/", "first"}, Again: true})
	r.want(first.labels(), "[a0 a1]")
}

func TestARestoreKnowsThatItsBackupMayLackForgottenRoutes(t *testing.T) {
	r := newRig(t)
	r.view.RestoredUpTo = 1
	s, first, _ := r.twoQueues(queue.Settings{})
	r.restore(s, RestoreOptions{})
	later := r.declare("later", queue.Settings{})
	r.want([]bool{first.standIn <= r.metadata.RestoredUpTo, later.standIn <= r.metadata.RestoredUpTo}, "[true false]")
}

func TestMessagesWaitInTheBackupForAForgottenPolicyThatGaveThemTheirKeys(t *testing.T) {
	r := newRig(t)
	r.routing = `"policies":[{"vhost":"/","name":"keys","pattern":"","definition":{"group-header":"parcel"}}],`
	policy := r.routing
	r.declareUnderPolicies("q").fill("m", 1)
	r.routing = ""
	s := r.take()
	r.queues = nil
	q := r.declare("q", queue.Settings{})
	r.want([]any{len(r.restore(s, RestoreOptions{}).Gaps), q.labels()}, "[1 []]")
	r.routing = policy
	r.want([]any{len(r.restore(s, RestoreOptions{}).Gaps), q.labels()}, "[0 [m0]]")
}

func TestLettersWaitInTheBackupForThePolicyThatGivesTheirTargetItsKeys(t *testing.T) {
	r := newRig(t)
	r.routing = routeToJobs + `"policies":[{"vhost":"/","name":"keys","pattern":"^jobs$","definition":{"group-header":"parcel"}}],`
	settings := queue.Settings{DeadLetter: true, DeadLetterExchange: "x", MaxLength: queue.LimitOf(0)}
	r.declare("first", settings).fill("letter", 1)
	r.declareUnderPolicies("jobs")
	s := r.take()
	r.queues, r.routing = nil, routeToJobs
	first := r.declare("first", settings)
	r.declare("jobs", queue.Settings{})
	report := r.restore(s, RestoreOptions{})
	r.want([]any{len(report.Gaps), report.Holds, first.labels()}, "[1 true []]")
}
