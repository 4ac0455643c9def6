package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// profile saves CPU and heap profiles, in the background, of the metadata leader,
// the leader of the busiest queue, and the first and last nodes, both of the original ones and of all.
func (r *run) profile(ctx context.Context, phase string, length time.Duration) {
	dir := r.options.ProfileDir
	if dir == "" {
		return
	}
	nodes := r.Nodes()
	roles := map[string]string{nodes[0].Name: "", nodes[r.Config.Nodes-1].Name: "", nodes[len(nodes)-1].Name: ""}
	roles[r.placement(r.scenario.Load.QueueName(0)).Leader] = "-busiest"
	roles[r.before.MetadataLeader] += "-meta"
	for _, n := range r.Where((*cluster.Node).Awake) {
		role, wanted := roles[n.Name]
		if !wanted {
			continue
		}
		save := func(kind, query string) error {
			// The script may pause the node meanwhile.
			ctx, cancel := context.WithTimeout(ctx, length+5*time.Second)
			defer cancel()
			data, err := n.API().Profile(ctx, query)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%s%s.%s.pprof", phase, n.Name, role, kind)), data, 0o644)
		}
		r.profiling.Go(func() {
			cpu := fmt.Sprint("profile?seconds=", max(1, int(length.Seconds())))
			err := errors.Join(os.MkdirAll(dir, 0o755), save("cpu", cpu))
			if err == nil {
				err = save("heap", "heap")
			}
			if err != nil {
				r.Logf("no %s profile of %s: %v", phase, n.Name, err)
			}
		})
	}
}
