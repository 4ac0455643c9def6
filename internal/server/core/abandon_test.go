package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestADrainEndsThoughATargetFailsWhileBothVote(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*rig, *machine) }{
		"a cut":       {func(_ *rig, n *machine) { n.cut = true }, func(_ *rig, n *machine) { n.cut = false }},
		"a pause":     {func(_ *rig, n *machine) { n.loop.Pause() }, func(_ *rig, n *machine) { n.loop.Resume() }},
		"a power cut": {func(r *rig, n *machine) { r.crash(n) }, func(r *rig, n *machine) { r.start(n) }},
	} {
		for _, isDemoted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, demotion logged: %v", name, isDemoted), func(t *testing.T) {
				eachSeed(t, 5, func(r *rig) {
					source := r.nodes[4]
					q := r.lodge(source, "q", r.nodes[0])
					r.client(source, q).publish("1", "2")
					r.do(source, meta.Drain{Selection: meta.Selection{Nodes: []string{source.name}}, AllowSharedRacks: true})
					g := source.Raft.Replica(q.Group)
					for began := r.Now(); g.Config().Voters() != 2 || g.MayHaveLostItsVote() != isDemoted; r.RunFor(10 * time.Microsecond) {
						if r.Now()-began > 10*time.Second {
							r.Fatal("the step was missed")
						}
					}
					target := r.nodes[slices.IndexFunc(r.nodes, func(n *machine) bool { return n.Mesh.Self() == g.Config().Members[1].Node })]
					here := except(except(r.nodes, source), target)[0]
					fault.begin(r, target)
					if r.RunFor(20 * time.Second); isDemoted {
						r.RunFor(2 * time.Minute)
					}
					if self, _ := source.Self(); self.State != meta.Drained {
						r.Fatalf("the source is %v", self.State)
					}
					c := r.client(here, q)
					c.publish("3")
					fault.end(r, target)
					r.converge(here)
					c.publish("4")
					if ready := call(r, here, c.queue.Stats).Ready; ready != 4 {
						r.Errorf("%d of 4 messages are left", ready)
					}
				}, func(c *Config) { c.RepairAfter = time.Minute })
			})
		}
	}
}
