package admin

import (
	"fmt"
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

func TestQueuesBeyondTheEndOfTheListAreCountedUnderTheirCauses(t *testing.T) {
	var listed []meta.Blocked
	var causes meta.Causes
	for i := range meta.BlockedMax + 2000 {
		b := meta.Blocked{Queue: fmt.Sprint(i), Reason: "no majority", Nodes: []string{"n2", "n1"}}
		if causes.Add(b, 1); i < meta.BlockedMax {
			listed = append(listed, b)
		}
	}
	causes.Add(meta.Blocked{Queue: "z", Reason: meta.Wrecked}, 1)
	groups := groupBlocked(listed, causes...)
	if len(groups) != 2 || groups[0].Count != meta.BlockedMax+2000 || groups[1].Queues[0].Name != "z" {
		t.Errorf("the groups are %+v", groups)
	}
}
