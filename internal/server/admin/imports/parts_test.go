package imports

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

func fileOfVHosts(count int) (f File) {
	for i := range count {
		name := fmt.Sprintf("%0255d", i)
		f.VHosts = append(f.VHosts, name)
		f.Policies = append(f.Policies, meta.Policy{VHost: name, Name: "cap", Pattern: "^jobs$", ApplyTo: "queues", Definition: amqp.Table{"max-length": int64(9)}})
	}
	return f
}

// boundedCluster refuses a command that has room for more than twice the vhosts of a part.
func boundedCluster(state *meta.State, now time.Time) Cluster {
	return Cluster{
		Version: version.Supported.Newest,
		Catalog: func() (*meta.Definitions, error) { return state.Definitions(true), nil },
		Do: func(cmd meta.Command) (meta.Result, error) {
			if encoded, _ := meta.EncodeCommand(cmd); len(encoded) > 2*vhostsPerCommand*255 {
				return meta.Result{}, meta.Errorf(meta.Invalid, "a %T has %d bytes", cmd, len(encoded))
			}
			return state.Perform(meta.Entry{Time: now}, cmd)
		},
	}
}

func newState() *meta.State {
	return meta.Bootstrap(1, meta.Node{ID: 1, Versions: version.Supported}, meta.User{Name: "admin"})
}

func TestNoCommandOfAnImportNamesAllOfItsVHosts(t *testing.T) {
	state, f := newState(), fileOfVHosts(2*vhostsPerCommand+1)
	skipped, err := Run(boundedCluster(state, time.Unix(1e9, 0)), f)
	if has := len(state.Definitions(true).Policies); err != nil || len(skipped) > 0 || has != len(f.Policies) {
		t.Errorf("it has set %d of %d policies, and skipped %v: %v", has, len(f.Policies), skipped, err)
	}
}

func TestAnImportThatIsRefusedItsLastVHostHoldsNoOther(t *testing.T) {
	state, f, then := newState(), fileOfVHosts(vhostsPerCommand+1), time.Unix(1e9, 0)
	last := f.VHosts[vhostsPerCommand]
	for _, cmd := range []meta.Command{meta.PutVHost{Name: last}, meta.BeginImport{Claims: []meta.Claim{{VHost: last, File: "another"}}}} {
		if _, err := state.Perform(meta.Entry{Time: then}, cmd); err != nil {
			t.Fatal(err)
		}
	}
	_, err := Run(boundedCluster(state, then.Add(time.Hour)), f)
	if held := state.HeldVHosts(); err == nil || !strings.Contains(err.Error(), "nothing was imported") || len(held) != 1 {
		t.Errorf("%d vhosts are held: %.200v", len(held), err)
	}
}
