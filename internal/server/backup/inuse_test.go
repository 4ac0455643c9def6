package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
)

func TestAPolicyWhoseLimitWasOnlyLoweredStopsNoRestore(t *testing.T) {
	policy := func(definition string) string {
		return `"policies":[{"vhost":"/","name":"p","pattern":"","definition":{` + definition + `}}],`
	}
	for definition, want := range map[string]string{
		`"max-length":5,"delivery-limit":5`:                        "[[m0] 0]",
		`"max-length":9,"delivery-limit":9,"expires":1000`:         "[[] 1]",
		`"max-length":9,"delivery-limit":9,"max-length-bytes":999`: "[[] 1]",
	} {
		r := newRig(t)
		r.routing = policy(`"max-length":9,"delivery-limit":9`)
		r.declareUnderPolicies("q").fill("m", 1)
		s := r.take()
		r.queues, r.routing = nil, policy(definition)
		q := r.declareUnderPolicies("q")
		gaps := r.restore(s, RestoreOptions{}).Gaps
		r.want([]any{q.labels(), len(gaps)}, want)
	}
}

func TestARestoreThatWasGivenUpHasNoClaimToAQueueInUse(t *testing.T) {
	r := newRig(t)
	r.declare("q", queue.Settings{}).fill("m", 1)
	s := r.take()
	r.queues = nil
	if _, err := r.job().Restore(t.Context(), s, RestoreOptions{}); err == nil {
		t.Fatal("the import was not interrupted")
	}
	_, err := Release(t.Context(), r.cluster, s.ID)
	r.must(err)
	q := r.declare("q", queue.Settings{})
	q.fill("live", 1)
	r.restore(s, RestoreOptions{Occupied: Skip})
	r.want(q.labels(), "[live0]")
}
