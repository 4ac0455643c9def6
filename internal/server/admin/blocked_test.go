package admin

import (
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestQueuesOnFullDisksKeepTheirOwnRemedies(t *testing.T) {
	groups := groupBlocked([]meta.Blocked{
		{Queue: "audit", Reason: meta.DiskFull, Remedy: "consume", Nodes: []string{"n1"}},
		{Queue: "w1", Reason: meta.DiskFull, Remedy: "enlarge", Nodes: []string{"n1"}},
		{Queue: "w2", Reason: meta.DiskFull, Remedy: "enlarge", Nodes: []string{"n2"}},
	})
	if len(groups) != 2 || groups[0].Remedy != "enlarge" || groups[0].Count != 2 {
		t.Errorf("the groups are %+v", groups)
	}
}
