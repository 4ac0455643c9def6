package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

var recoveredRevision = member.NextEra(1, 0)

func (m *machine) configure(revision uint64, s queue.Settings) {
	m.apply(queue.Op{Kind: queue.Configure, Revision: revision, Settings: &s})
}

func TestAHarmlessLimitThatIsSetDuringABackupDoesNotStopItsRestore(t *testing.T) {
	for _, revision := range []uint64{2, recoveredRevision} {
		r := newRig(t)
		live := r.declare("q", queue.Settings{})
		live.configure(revision, queue.Settings{})
		live.fill("m", 1)
		r.beforeRead = func() error {
			r.routing = `"policies":[{"vhost":"/","name":"new","pattern":"","definition":{"max-length":1000000}}],`
			live.configure(revision+1, queue.Settings{MaxLength: queue.LimitOf(1000000)})
			return nil
		}
		s := r.take()
		r.queues, r.beforeRead = nil, nil
		q := r.declare("q", queue.Settings{})
		r.want([]any{r.restore(s, RestoreOptions{}).Gaps, q.labels()}, "[[] [m0]]")
	}
}
