package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestADryRunPredictsARefusalOverAPolicy(t *testing.T) {
	known.Bug(t, "restores-dry-run-misses-refusals", "planned 1 messages and 0 gaps, but got 0 and 1")
	const lower = `{"vhost":"/","name":"all","pattern":"","definition":{"max-length":5}}`
	r := newRig(t)
	r.routing = `"policies":[` + lower + `,{"vhost":"/","name":"own","pattern":"q","priority":1,"definition":{"max-length":50}}],`
	r.declareUnderPolicies("q").fill("m", 1)
	s := r.take()
	r.queues, r.routing = nil, `"policies":[`+lower+`],`
	r.declare("q", queue.Settings{})
	plan := r.restore(s, RestoreOptions{DryRun: true})
	if run := r.restore(s, RestoreOptions{}); plan.Messages != run.Messages || len(plan.Gaps) != len(run.Gaps) {
		t.Errorf("it planned %d messages and %d gaps, but got %d and %d", plan.Messages, len(plan.Gaps), run.Messages, len(run.Gaps))
	}
}
