package backup

import (
	"testing"

	"github.com/drover-mq/drover/internal/queue"
)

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
