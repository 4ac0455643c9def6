package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

func TestAPreviewNamesACopyThatStaysAndIsDown(t *testing.T) {
	r := newRig(t, 1, 4, 4)
	r.declare(1)
	record := r.queues(meta.QueueQuery{}).Queues[0].Record
	r.group(record.Name).waits = true
	leaver, dead := r.byID[record.Desired[0]], r.byID[record.Desired[1]]
	r.bystander().do(meta.Drain{Selection: named(leaver.name)})
	r.world.RunFor(5 * time.Second)
	dead.kill()
	r.world.RunFor(20 * time.Second)
	blocked := r.preview(named(leaver.name)).Blocked
	if !slices.ContainsFunc(blocked, func(b meta.Blocked) bool {
		return b.Queue == record.Name && b.Reason == reconcile.MemberDown.String() && slices.Equal(b.Nodes, []string{dead.name})
	}) {
		t.Errorf("blocked: %+v", blocked)
	}
}
