package backup

import (
	"errors"
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// brought counts the messages, dead or alive, that have the mark which keeps them from being dropped.
func (m *machine) brought() (count int) {
	for message := range m.state.Messages(func(p cold.Piece) []byte { return m.log[p.Entry-1][p.From:p.To] }, nil) {
		if message.IsBrought() {
			count++
		}
	}
	return count
}

func TestARestoreDropsNothingWhateverPoliciesTheClusterHasOrLacks(t *testing.T) {
	policy := func(definition string) string {
		return `"policies":[{"vhost":"/","name":"p","pattern":"","definition":{` + definition + `}}],`
	}
	const route = `"dead-letter-exchange":"","dead-letter-routing-key":"q"`
	policies := []string{
		"", policy(route), policy(route + `,"dead-letter-strategy":"at-least-once"`), policy(route + `,"message-ttl":5000`),
		policy(`"expires":1000`), policy(`"max-length":5`), policy(`"max-length":5,"overflow":"reject-publish"`), policy(`"delivery-limit":1`),
	}
	for _, had := range policies {
		for _, has := range policies {
			r := newRig(t)
			r.routing = had
			r.declareUnderPolicies("q").fill("m", 2)
			s := r.take()
			r.queues, r.routing = nil, has
			q := r.declareUnderPolicies("q")
			report := r.restore(s, RestoreOptions{})
			q.configure(1<<20, queue.Settings{MaxLength: queue.LimitOf(0)})
			r.want([]any{len(report.Gaps), report.Holds, q.labels(), q.brought(), q.state.Stats().Dead}, "[0 false [m0 m1] 2 2]")
		}
	}
}

func TestARestoredLetterStaysDeadAndKeptInAQueueWithoutItsRoute(t *testing.T) {
	r := newRig(t)
	r.declare("q", queue.Settings{DeadLetter: true, MaxLength: queue.LimitOf(0)}).fill("m", 1)
	s := r.take()
	r.queues = nil
	q := r.declare("q", queue.Settings{})
	r.restore(s, RestoreOptions{})
	r.want([]any{q.labels(), q.brought(), q.state.Stats().Dead}, "[[m0] 1 1]")
}

func TestAClusterThatCannotMarkMessagesIsGivenNone(t *testing.T) {
	r := newRig(t)
	r.declare("q", queue.Settings{}).fill("m", 1)
	s := r.take()
	r.queues, r.routing = nil, `"policy_rules":{"cluster_version":4},`
	q := r.declare("q", queue.Settings{})
	_, err := r.job().Restore(t.Context(), s, RestoreOptions{})
	r.want([]any{errors.Is(err, ErrRefused), q.labels(), q.state.IsStill()}, "[true [] false]")
}
