package core

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
)

const tidyPeriod = 100 * time.Millisecond

// janitor removes what a node no longer needs from its disk.
type janitor struct {
	// expungedAt is one more than the log's position when the last Expunge began.
	// The files are clean for as long as no copy has written since.
	expungedAt uint64
	expunging  bool
	storage    *meta.Storage // as last reported
}

// inventory is what the feed reports about the node.
type inventory struct {
	*steward.Steward
	core *Core
}

func (i inventory) Vitals() meta.Vitals {
	c, log := i.core, i.core.Log.Stats()
	v := meta.Vitals{
		Rejoining: !c.Raft.Evidence().Settled(), HoldsMetadata: c.Raft.Replica(ident.MetaGroup) != nil,
		Bytes: log.LiveBytes + c.Cold.Bytes(), Full: c.DiskFull(), ConfirmP99: c.Sessions.Stats().ConfirmP99,
		DiskBytes: log.TotalBytes, DiskFreeBytes: log.FreeBytes, DiskReserveBytes: c.Log.LowMarkBytes(),
		Pinned: c.pin.durable, MissingBytes: c.Fill.Work().VoterBytes, LogGrowthBytes: c.Log.GrowthBytes(),
		ClientLoad: int64(c.clientMessages.PerSecond * steward.ClientMessageLoad),
		Empty:      c.bare() && c.expungedAt > c.Log.Position() && c.Cold.Empty(), Storage: c.storage, SyncTime: c.Disk.SyncTime(),
	}
	v.Copies, v.Leaders = len(c.Raft.Replicas()), c.Raft.Leading()
	if metadata := c.Raft.Replica(ident.MetaGroup); metadata != nil {
		if v.Copies--; metadata.Leading() {
			v.Leaders--
		}
	}
	if c.config.Clients != nil {
		v.Clients = c.config.Clients()
	}
	return v
}

func (c *Core) bare() bool { return len(c.Raft.Replicas()) == 0 }

func (c *Core) tidy() {
	if !c.Feed.Synced() {
		return
	}
	c.joined.Store(true)
	self, _ := c.Self()
	if self.Departing() && c.bare() && c.expungedAt <= c.Log.Position() && !c.expunging {
		// An erased copy is only a tombstone. Its bytes are still in the log's files.
		c.expunging = true
		covers := c.Log.Position() + 1
		c.Log.Expunge(func() { c.expunging, c.expungedAt = false, covers })
	}
}
