package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestAHarmlessLimitThatIsSetDuringABackupDoesNotStopItsRestore(t *testing.T) {
	known.Bug(t, "policy-change-in-a-backup-stops-its-restore", "messages are back")
	r := newRig(t)
	r.declare("q", queue.Settings{}).fill("m", 1)
	r.beforeRead = func() error {
		r.routing = `"policies":[{"vhost":"/","name":"new","pattern":"","definition":{"max-length":1000000}}],`
		return nil
	}
	s := r.take()
	r.queues, r.beforeRead = nil, nil
	q := r.declare("q", queue.Settings{})
	if r.restore(s, RestoreOptions{}); len(q.labels()) != 1 {
		t.Errorf("%d of 1 messages are back", len(q.labels()))
	}
}
