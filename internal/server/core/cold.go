package core

import (
	"errors"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
)

func (c *Core) newColdStore(fs disk.FS) *cold.Store {
	log := c.config.Log
	return cold.New(fs, c.loop, c.Log, cold.Options{
		FileBlocks: c.config.FileBlocks,
		HasRoom:    c.hasRoom,
		OnWritten:  c.Log.Spend,
		OnDamage: func(n cold.Name, blocks cold.Set, cause error) {
			var queue any
			if g := c.Raft.Replica(n.Group); g != nil {
				queue = g.Label()
			}
			log.Warn("found damage in a queue's cold files; fetching it from other copies",
				"queue", queue, "group", n.Group, "from", blocks[0].From, "bytes", blocks.Len(), "cause", cause)
			c.Disk.Fault(cause)
		},
		OnWriteError: func(cause error) {
			if !errors.Is(cause, disk.ErrFull) {
				c.Disk.Fault(cause)
			}
		},
	})
}

func (c *Core) hasRoom(bytes int64) bool { return c.Log.Room().Allows(bytes) }

func (c *Core) departing(n ident.Node) bool {
	cluster := c.Feed.Cluster()
	if cluster == nil {
		return false
	}
	node, _ := cluster.Node(n)
	return node.Departing()
}
