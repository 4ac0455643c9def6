package backup

import (
	"fmt"
	"testing"
)

func TestADryRunPredictsARefusalOverAPolicy(t *testing.T) {
	policy := func(name string, priority int, definition string) string {
		return fmt.Sprintf(`{"vhost":"/","name":%q,"pattern":"","priority":%d,"definition":{%s}}`, name, priority, definition)
	}
	for name, scene := range map[string]struct {
		had, has string
		want     string
	}{
		"nothing":        {want: "[3 0 0]"},
		"a looser limit": {had: policy("own", 1, `"max-length":50`), has: policy("all", 0, `"max-length":5`), want: "[3 0 0]"},
		"keys":           {had: policy("own", 1, `"group-header":"k"`), want: "[0 1 0]"},
		"a TTL's route":  {had: policy("own", 1, `"message-ttl":9000,"dead-letter-exchange":""`), want: "[3 0 0]"},
		"a route":        {had: policy("own", 1, `"dead-letter-exchange":""`), want: "[3 0 0]"},
		"a new length":   {has: policy("all", 0, `"max-length":2`), want: "[2 1 0]"},
		"a new size":     {has: policy("all", 0, `"max-length-bytes":10000`), want: "[1 1 0]"},
		"just enough":    {has: policy("all", 0, `"max-length-bytes":30000`), want: "[3 0 0]"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.routing = `"policies":[` + scene.had + `],`
			saved := r.declareUnderPolicies("q")
			saved.fill("m", 3)
			s := r.take()
			r.queues, r.routing = nil, `"policies":[`+scene.has+`],`
			q := r.declareUnderPolicies("q")
			plan := r.restore(s, RestoreOptions{DryRun: true})
			r.want([]any{q.labels(), q.state.IsStill()}, "[[] false]")
			for _, report := range []*RestoreReport{plan, r.restore(s, RestoreOptions{})} {
				r.want([]any{report.Messages, len(report.Gaps), len(report.Waiting)}, scene.want)
			}
		})
	}
}

func TestADryRunKnowsTheLimitOfAQueueThatWasNeverUsed(t *testing.T) {
	r := newRig(t)
	r.declareUnderPolicies("q").fill("m", 3)
	s := r.take()
	r.queues, r.routing = nil, `"policies":[{"vhost":"/","name":"all","pattern":"","definition":{"max-length":2}}],`
	r.declareUnused("q")
	plan := r.restore(s, RestoreOptions{DryRun: true})
	r.want([]any{plan.Messages, len(plan.Gaps)}, "[2 1]")
}
