package migrate

import (
	"context"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// jobThatSkipsRetries has surveyed a RabbitMQ with the queue "work", which the exchange "jobs" leads to, and some other queues.
func jobThatSkipsRetries(t *testing.T, more, queues string) *Job {
	j := &Job{fromProduct: product{major: 4, minor: 2}, Config: Config{Skip: regexp.MustCompile("retry")}}
	j.source = parse[definitions](t, `{`+more+`"bindings": [
		{"source": "jobs", "destination_type": "queue", "destination": "work"},
		{"source": "outer", "destination_type": "exchange", "destination": "jobs"},
		{"source": "failed", "destination_type": "queue", "destination": "retry-never"}]}`)
	j.listed = parse[[]listed](t, `[{"name": "work", "type": "classic"}, `+queues+`]`)
	if err := j.listQueues(t.Context()); err != nil {
		t.Fatal(err)
	}
	return j
}

func TestASkippedQueueKeepsTheMoveOpenOnlyIfItLeadsToAMovedOne(t *testing.T) {
	const toJobs, toFailed = `"arguments": {"x-dead-letter-exchange": "jobs"}`, `"arguments": {"x-dead-letter-exchange": "failed"}`
	byName := func(key string) string {
		return `"arguments": {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "` + key + `"}`
	}
	for _, c := range []struct {
		definitions, queue string
		isLate, isOpen     bool
	}{
		{queue: `"name": "retry"`},
		{queue: `"name": "retry", ` + toFailed},
		{queue: `"name": "retry", ` + byName("retry-never")},
		{queue: `"name": "retry", "vhost": "other", ` + toJobs},
		{queue: `"name": "own", "exclusive": true`},
		{queue: `"name": "retry", ` + toJobs, isOpen: true},
		{queue: `"name": "retry", ` + toJobs, isLate: true, isOpen: true},
		{queue: `"name": "retry", ` + byName("work"), isOpen: true},
		{queue: `"name": "retry", ` + byName("retry-2"), isOpen: true},
		{queue: `"name": "retry", "arguments": {"x-dead-letter-exchange": ""}`, isOpen: true},
		{queue: `"name": "retry", "effective_policy_definition": {"dead-letter-exchange": "outer"}`, isOpen: true},
		{queue: `"name": "own", "exclusive": true, ` + toJobs, isOpen: true},
		{queue: `"name": "amq.delayed.jobs"`, isOpen: true},
		{definitions: `"exchanges": [{"name": "failed", "arguments": {"alternate-exchange": "jobs"}}],`, queue: `"name": "retry", ` + toFailed, isOpen: true},
		{definitions: `"policies": [{"pattern": "", "definition": {"alternate-exchange": "jobs"}}],`, queue: `"name": "retry", ` + toFailed, isOpen: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := `{"type": "classic", "messages": 1, ` + c.queue + `}`
			surveyed := `{"name": "retry-2", ` + toJobs + `}, ` + queue
			if c.isLate {
				surveyed = `{"name": "retry-never"}`
			}
			j, now := jobThatSkipsRetries(t, c.definitions, surveyed), `[{"name": "work", "type": "classic", "messages": 0}, `+queue+`]`
			j.From = answering(map[string]string{liveTotals: now, "/api/queues": now})
			if err := j.countHeld(t.Context()); err != nil || slices.ContainsFunc(j.Report().Queues, Account.Pending) != c.isOpen {
				t.Errorf("with %+v it reports %+v: %v", c, j.Report().Queues, err)
			}
		})
	}
}

// The message expires just before the first reading. The retry queue has reported that, and the other not yet.
func TestAMessageThatHasJustLeftAFeederIsFoundInTheNextQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, began := jobThatSkipsRetries(t, "", `{"name": "retry", "arguments": {"x-dead-letter-exchange": "jobs"}}`), time.Now()
		j.From.API = func(ctx context.Context, method, path string, body, doc any) error {
			now := `[{"name": "retry", "type": "classic", "messages": 0}, {"name": "work", "type": "quorum", "messages": 0}]`
			if time.Since(began) > rabbitMQFiguresAge+5*time.Second {
				now = `[{"name": "retry", "type": "classic", "messages": 0}, {"name": "work", "type": "quorum", "messages": 1}]`
			}
			return answering(map[string]string{path: now}).API(ctx, method, path, body, doc)
		}
		if err := j.countHeld(t.Context()); err != nil || !slices.ContainsFunc(j.Report().Queues, Account.Pending) {
			t.Errorf("it reports %+v: %v", j.Report().Queues, err)
		}
	})
}

// Each retry queue leads to the moved one at once, and the first can also take the way through the second.
func TestTheFiguresAreReadOnceForEachStepOfTheLongestRoute(t *testing.T) {
	j := &Job{Config: Config{Skip: regexp.MustCompile("retry")}}
	j.source = parse[definitions](t, `{"bindings": [
		{"source": "jobs", "destination_type": "queue", "destination": "work"},
		{"source": "both", "destination_type": "queue", "destination": "work"},
		{"source": "both", "destination_type": "queue", "destination": "retry-2"}]}`)
	j.listed = parse[[]listed](t, `[{"name": "work"},
		{"name": "retry-1", "arguments": {"x-dead-letter-exchange": "both"}}, {"name": "retry-2", "arguments": {"x-dead-letter-exchange": "jobs"}}]`)
	if err := j.listQueues(t.Context()); err != nil || j.routes.depth != 2 {
		t.Errorf("it counts %d steps: %v", j.routes.depth, err)
	}
}
