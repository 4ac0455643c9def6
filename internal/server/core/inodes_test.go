package core

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/cold"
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

func TestANodeThatRanOutOfInodesIsGivenCopiesEverMoreRarely(t *testing.T) {
	const inodes = 4
	r := newRig(t, 1, 3, withoutShelves)
	here := r.nodes[0]
	for i := range 40 {
		r.client(here, r.declare(here, fmt.Sprint("q", i))).publish(strings.Repeat("x", 160<<10))
	}
	r.RunFor(time.Minute)
	short := &machine{name: "n3", disk: memdisk.New()}
	r.nodes = append(r.nodes, short)
	r.start(short)
	files := map[string]bool{}
	short.disk.Intercept(func(op memdisk.Op, name string) error {
		switch {
		case op == memdisk.OpRemove:
			delete(files, name)
		case op == memdisk.OpCreate && len(files) >= inodes:
			return syscall.ENOSPC
		case op == memdisk.OpCreate && strings.HasPrefix(name, cold.Directory):
			files[name] = true
		}
		return nil
	})
	alarms, wasFull := 0, false
	r.every(tidyPeriod, func() {
		if short.DiskFull() && !wasFull && short.Raft.Copies() > 1 {
			alarms++
		}
		wasFull = short.DiskFull()
	})
	if r.RunFor(5 * time.Minute); alarms == 0 || alarms > 6 {
		t.Errorf("in five minutes it was filled %d times", alarms)
	}
}
