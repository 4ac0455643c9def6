package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/test/known"
)

func TestAQueueThatWasHeldInItsBackupIsHeldAgain(t *testing.T) {
	known.Bug(t, "backup-of-a-held-queue-loses-its-hold", "it is released")
	r := newRig(t)
	s, _, second := r.twoQueues(queue.Settings{})
	r.interrupt(s, RestoreOptions{}, second)
	if s = r.take(); s.State != Complete {
		return
	}
	r.order(meta.EndRestore{Number: 1, GivesUp: true})
	r.queues = nil
	first := r.declare("first", queue.Settings{})
	r.declare("jobs", queue.Settings{})
	if r.restore(s, RestoreOptions{}); !first.state.IsStill() {
		t.Error("it is released")
	}
}

func TestARestoreBringsBackNoExpiryThatARecoveryHadLifted(t *testing.T) {
	known.Bug(t, "restore-brings-back-a-lifted-expiry", "it reports no gap")
	r := newRig(t)
	r.routing = `"policies":[{"vhost":"/","name":"deleted","pattern":"","definition":{"expires":1000}}],`
	r.declare("q", queue.Settings{}).fill("m", 1)
	s := r.take()
	r.queues = nil
	r.declare("q", queue.Settings{})
	if len(r.restore(s, RestoreOptions{}).Gaps) == 0 {
		t.Error("it reports no gap")
	}
}
