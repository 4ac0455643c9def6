package node

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
)

// A script may delete a queue whose best copy is said to be empty.
func TestARecoveryGivesNoCountThatLeavesOutEntries(t *testing.T) {
	for unapplied, hasCount := range []bool{true, false} {
		var p steward.Assessment
		p.Survivor.Unapplied = uint64(unapplied)
		doc, err := json.Marshal(recovery(p, new(meta.Cluster)))
		if err != nil || strings.Contains(string(doc), `"messages"`) != hasCount || strings.Contains(string(doc), `"messages":0`) != hasCount {
			t.Errorf("the answer is %s: %v", doc, err)
		}
	}
}
