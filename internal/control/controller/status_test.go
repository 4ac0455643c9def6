package controller

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
)

func TestStatusAdvisesNoWaiverForTheAnswerOfANodeThatIsUp(t *testing.T) {
	var s scene
	s.Nodes = []meta.Node{{ID: 1, Name: "off", Down: true}, {ID: 3, Name: "running"}}
	remedy := func(reason reconcile.Reason, awaited ...ident.Node) string {
		return s.blockedWaiting(&view{record: &meta.Queue{}, waits: []wait{{5, reason, awaited, 0}}}).Remedy
	}
	if got := remedy(reconcile.Rejoining, 1, 3); !strings.Contains(got, "`drover proceed-without off`") {
		t.Errorf("beside a node that is off, the remedy is %q", got)
	}
	if got := remedy(reconcile.Rejoining, 3); strings.Contains(got, "proceed-without") {
		t.Errorf("for a node that runs, the remedy is %q", got)
	}
	if got := remedy(reconcile.OldDisks, 3); !strings.Contains(got, "`drover proceed-without running`") {
		t.Errorf("for an old disk, the remedy is %q", got)
	}
}
