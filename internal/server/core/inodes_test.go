package core

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// The target's log needs no new file, so only the backlog's files meet the refusal.
func TestADrainGivesUpATargetThatHasNoInodes(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		here := r.nodes[0]
		q := r.declare(here, "q")
		c := r.client(here, q)
		for range 8 {
			c.publish(strings.Repeat("x", 256<<10))
		}
		r.RunFor(10 * time.Second)
		holders, others := r.holders(q.Group)
		short, sound := meta.Selection{Nodes: []string{others[0].name}}, meta.Selection{Nodes: []string{others[1].name}}
		others[0].disk.Intercept(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		r.do(here, meta.SetMaintenance{Selection: sound, On: true})
		r.do(here, meta.Drain{Selection: meta.Selection{Nodes: []string{holders[0].name}}, AllowSharedRacks: true})
		r.RunFor(3 * time.Second)
		r.do(here, meta.SetMaintenance{Selection: sound})
		r.RunFor(10 * time.Second)
		if self, _ := holders[0].Self(); self.State != meta.Drained || others[0].Log.Shortage() != wal.NoInodes {
			r.Errorf("the leaver is %v, and %v says %q", self.State, short.Nodes, others[0].Log.Shortage())
		}
	})
}
