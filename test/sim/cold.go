package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// coldWrites are the ways in which a node changes its cold files.
var coldWrites = []memdisk.Op{
	memdisk.OpMkdir, memdisk.OpCreate, memdisk.OpWrite, memdisk.OpSync, memdisk.OpSyncDir, memdisk.OpPunch, memdisk.OpRemove,
}

// crashInColdWrite waits for any node to be in the middle of one kind of those, and
// half the time only for a node that is filling a copy.
func (c *cluster) crashInColdWrite() bool {
	at, inTransfer, struck := pick(c, coldWrites...), c.oneIn(2), false
	for _, n := range c.where((*node).running) {
		n.disk.Intercept(func(op memdisk.Op, name string) error {
			due := !struck && op == at && strings.HasPrefix(name, cold.Directory) && (!inTransfer || n.Fill.Work().Filling > 0)
			if !due || !c.crash(n, c.anyStop()) {
				return nil
			}
			struck = true
			c.counts["crashes in a cold "+string(op)]++
			return errHalted
		})
	}
	return true
}

// countCold notes what a run did with cold files, to show that seeds reach them.
func (c *cluster) countCold(p *process) {
	if p.started {
		files := p.Cold.Stats()
		c.counts["cold blocks written"] += int(files.WrittenBytes / cold.BlockBytes)
		c.counts["cold blocks read"] += int(files.ReadBytes / cold.BlockBytes)
		c.counts["cold blocks repaired"] += int(files.RepairedBytes / cold.BlockBytes)
		c.counts["KiB fetched"] += int(p.Fill.Stats().ReceivedBytes >> 10)
	}
}

// awaitNoColdFiles requires the room of consumed backlogs to come back.
func (c *cluster) awaitNoColdFiles() {
	c.awaitNo(c.Now()+30*time.Second, func() string {
		for _, n := range c.where((*node).running) {
			holdsMessages := slices.ContainsFunc(n.Steward.Queues(), func(id ident.Group) bool {
				stats, _ := n.Queues.Stats(id)
				return stats.Bytes > 0
			})
			if names, _ := n.disk.List(cold.Directory); len(names) > 0 && !holdsMessages {
				return fmt.Sprintf("%s has no message, but the cold files %v", n.name, names)
			}
		}
		return ""
	})
}
