package core

import (
	"time"

	"github.com/drover-mq/drover/internal/base/version"
)

// erasedKey has a value from when a drain has emptied the disk until it gets another copy. An older copy of the disk lacks it.
const erasedKey = "janitor/erased"

const (
	// A leaver cannot erase its files if it has got nowhere for stuckAfter. It takes only failedAfter if its disk has had faultsMin faults meanwhile.
	erasureStuckAfter  = 30 * time.Second
	erasureFailedAfter = 5 * time.Second
	erasureFaultsMin   = 3
)

// erasure watches a departing node that has no copy left get rid of its files. The zero value is one that has not begun.
type erasure struct {
	best erasureProgress
	// The last progress was so long ago, counted in checks so that a pause does not count. The disk had then had so many faults.
	stuckFor time.Duration
	faults   uint64
	hasBegun bool
	isStuck  bool
}

type erasureProgress struct {
	logBytes  int64
	coldFrees uint64
}

// check runs every tidyPeriod.
func (e *erasure) check(now erasureProgress, faults uint64) {
	if !e.hasBegun || now.logBytes < e.best.logBytes || now.coldFrees > e.best.coldFrees {
		*e = erasure{best: now, faults: faults, hasBegun: true}
	}
	e.stuckFor += tidyPeriod
	e.isStuck = e.stuckFor >= erasureStuckAfter || e.stuckFor >= erasureFailedAfter && faults-e.faults >= erasureFaultsMin
}

// isErased reports whether the node has no copy, and no byte of one in its files.
func (c *Core) isErased() bool {
	return c.bare() && c.expungedAt > c.Log.WrittenPosition() && c.Cold.Empty()
}

// wasErased is isErased as of any run.
func (c *Core) wasErased() bool { return len(c.Log.Get(erasedKey)) > 0 }

// noteErasure brings erasedKey up to date.
func (c *Core) noteErasure() {
	switch was := c.wasErased(); {
	case was && !c.bare():
		c.Log.Put(erasedKey, nil)
	case !was && c.isErased() && c.ActiveVersion() >= version.Seventh:
		c.Log.Put(erasedKey, []byte{1})
	}
}

// checkErasure tells the metadata leader if the drain would wait for the erasure in vain. The node goes on trying.
func (c *Core) checkErasure() {
	wasStuck := c.erasure.isStuck
	if self, _ := c.Self(); self.Departing() && c.bare() && !c.isErased() {
		c.erasure.check(erasureProgress{c.Log.Stats().DiskBytes, c.Cold.Frees()}, c.Disk.Faults())
	} else {
		c.erasure = erasure{}
	}
	if c.erasure.isStuck && !wasStuck {
		_, lastFault := c.Disk.Failing()
		c.config.Log.Warn("cannot erase the files of the copies that have left; wipe this disk before it leaves your hands", "last_fault", lastFault)
		c.Feed.VitalsChanged()
	}
}
