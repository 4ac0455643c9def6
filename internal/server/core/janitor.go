package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	tidyPeriod = 100 * time.Millisecond
	// asidePeriod is how often a node asks whether its old files are still wanted.
	asidePeriod = 5 * time.Second
	// arrivalWait spares a transfer that comes ahead of the news of an undrain.
	arrivalWait = time.Second
	// reserveBytesMax, or a twentieth of a smaller disk, is kept free for acks,
	// elections and compaction.
	reserveBytesMax = 1 << 30
)

// janitor removes what a node no longer needs from its disk.
type janitor struct {
	// scrubbedAt is one more than the log's position when the last scrub began.
	// The files are clean for as long as no copy has written since.
	scrubbedAt uint64
	scrubbing  bool
	setAside   []aside
	askedAt    time.Duration
	dropping   bool
	// labelled says that the log's directory names its cluster, or is about to.
	labelled bool
}

// aside is a log that was set aside, and its cluster if that is known.
type aside struct{ name, cluster string }

// inventory is what the feed reports about the node.
type inventory struct {
	*steward.Steward
	core *Core
}

func (i inventory) Vitals() meta.Vitals {
	c, log := i.core, i.core.Log.Stats()
	v := meta.Vitals{
		Bytes: log.LiveBytes, Full: c.DiskFull(), ConfirmP99: c.Sessions.Stats().ConfirmP99,
		DiskBytes: log.TotalBytes, DiskFreeBytes: log.FreeBytes,
		Empty: c.bare() && c.scrubbedAt > c.Log.Position() && len(c.setAside) == 0,
	}
	for _, g := range c.Raft.Replicas() {
		if g.GroupID() != ident.MetaGroup {
			if v.Copies++; g.Leading() {
				v.Leaders++
			}
		}
	}
	if c.config.Clients != nil {
		v.Clients = c.config.Clients()
	}
	return v
}

// DiskFull reports whether the disk is too full for new messages and copies.
func (c *Core) DiskFull() bool {
	s := c.Log.Stats()
	return s.FreeBytes < min(reserveBytesMax, s.TotalBytes/20)
}

func (c *Core) checkDisk() {
	c.Health.Set(health.DiskFull, c.DiskFull(), "the disk is too full to take messages or copies")
}

func (c *Core) bare() bool { return len(c.Raft.Replicas()) == 0 && c.Raft.Arriving() == 0 }

func (c *Core) tidy() {
	if !c.Feed.Synced() {
		return
	}
	c.joined.Store(true)
	c.label()
	c.setAside = slices.DeleteFunc(c.setAside, c.keptForGood)
	self, _ := c.Self()
	if self.Departing() {
		// Nobody will resume a transfer to this node, and its drain would wait for that.
		c.Raft.ExpireArrivals(arrivalWait)
	}
	if self.Departing() && c.bare() && c.scrubbedAt <= c.Log.Position() && !c.scrubbing {
		// An erased copy is only a tombstone. Its bytes are still in the log's files.
		c.scrubbing = true
		covers := c.Log.Position() + 1
		c.Log.Scrub(func() { c.scrubbing, c.scrubbedAt = false, covers })
	}
	if now := c.loop.Now(); len(c.setAside) > 0 && !c.dropping && now-c.askedAt > asidePeriod {
		c.askedAt = now
		c.Feed.Status(c.dropSetAside)
	}
}

func (c *Core) label() {
	if c.labelled {
		return
	}
	c.labelled = true
	var err error
	cluster := c.Mesh.Cluster().String()
	c.loop.Go(func() { err = wal.SetOwner(c.fs, cluster) }, func() { c.labelled = err == nil })
}

// keptForGood reports, and logs, that files are not known to be this cluster's.
// That it is whole then says nothing of whether they are still needed.
func (c *Core) keptForGood(a aside) bool {
	if a.cluster == c.Mesh.Cluster().String() {
		return false
	}
	c.config.Log.Warn("keeping files that were set aside, since they are not known to be this cluster's; delete them by hand if they are not needed",
		"name", a.name, "cluster", cmp.Or(a.cluster, "unknown"))
	return true
}

// dropSetAside deletes the files of earlier disks once no queue is short of a copy.
func (c *Core) dropSetAside(status *meta.Status, err error) {
	if err != nil || c.dropping || len(c.setAside) == 0 || !status.Whole {
		return
	}
	c.dropping = true
	name := c.setAside[0].name
	c.loop.Go(func() { err = wal.DropAside(c.fs, name) }, func() {
		if c.dropping = false; err != nil {
			c.config.Log.Warn("cannot delete files that were set aside", "name", name, "cause", err)
			return
		}
		c.setAside, c.askedAt = c.setAside[1:], 0
		c.config.Log.Info("deleted files that were set aside, since every queue is whole again", "name", name)
	})
}
