package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// tightBytes is the free space under which publishers could fill a disk while a drain is being planned.
	tightBytes = 4 << 30
	// reservePause is enough for a queue's leader to hear of a plan, and to ask the target for room.
	reservePause = 10 * time.Millisecond
	// reserveWaitMax keeps a planner that cannot run from holding up the answer.
	reserveWaitMax = 2 * time.Second
)

// whenReserved delays the answer to a drain onto tight disks until its copies have been placed, and their targets have
// had time to reserve room. Otherwise what is published just after the drain was accepted could still take that room.
func (a *answerer) whenReserved(cmd meta.Command, answer func()) {
	isTight := func(n meta.Node) bool {
		v := &a.tracker.roster.nodes[n.ID].vitals
		return n.Open() && v.DiskBytes > 0 && v.DiskFreeBytes < min(tightBytes, v.DiskBytes/2)
	}
	if _, drains := cmd.(meta.Drain); !drains || !slices.ContainsFunc(a.state.Nodes.All(), isTight) {
		answer()
		return
	}
	deadline := a.loop.Now() + reserveWaitMax
	var check func()
	check = func() {
		if a.inspector.planner.upToDate() || a.loop.Now() >= deadline {
			a.after(reservePause, answer)
		} else {
			a.after(reservePause, check)
		}
	}
	a.after(reservePause, check)
}
