package meta

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// A node of the first release may send these during a roll, and every copy must refuse the same ones.
func TestTheFirstReleasesImportsAreRefusedAsItRefusesThem(t *testing.T) {
	s, began := Bootstrap(1, Node{ID: 1, Versions: version.Supported}, User{Name: "admin"}), time.Unix(1e9, 0)
	s.Upgrade = Upgrade{Active: version.Second, Target: version.Second}
	for i, step := range []struct {
		plan      ImportPlan
		at        time.Duration
		needBytes int64
		isRefused bool
	}{
		{plan: ImportPlan{Policies: "a"}},
		{plan: ImportPlan{Policies: "b", AsOf: 1}, at: 29 * time.Second, isRefused: true}, // The other may be under way.
		{plan: ImportPlan{Policies: "b"}, at: 31 * time.Second, isRefused: true},          // It has not read the other's change.
		{plan: ImportPlan{Policies: "b", AsOf: 1}, at: 31 * time.Second, needBytes: 2 << 20, isRefused: true},
		{plan: ImportPlan{Policies: "b", AsOf: 1, Ends: true}, at: 31 * time.Second},
		{plan: ImportPlan{Policies: "c", AsOf: 2}, at: 32 * time.Second},
	} {
		p := Policy{VHost: "/", Name: step.plan.Policies, Pattern: "q", Definition: amqp.Table{"max-length": 1}}
		cmd := Import{Definitions: Definitions{Policies: []Policy{p}}, Plan: &step.plan, Admitted: true, Needs: []Need{{VHost: "/", RecordBytes: step.needBytes}}}
		_, err := s.Perform(Entry{Time: began.Add(step.at), CatalogBytesMax: 1 << 20}, cmd)
		if isSet := s.VHosts.Policies("/").Get(p.Name, false) != nil; (err != nil) != step.isRefused || isSet == step.isRefused {
			t.Errorf("step %d ends with %v, and its policy is set: %v", i, err, isSet)
		}
	}
}
