package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// DiskFull reports whether the disk is too full for new messages and copies.
func (c *Core) DiskFull() bool { return c.Log.Room().Low }

// roomForMessages is what may be on its way to this disk. It reaches a little past
// the alarm, so that the disk gets there at full speed and does not creep towards it.
func (c *Core) roomForMessages() int64 {
	room := c.Log.Room()
	if room.Low {
		return 0
	}
	return (room.AboveLowBytes+c.Log.LowMarkBytes()/4)/c.cellsOnDisk() + 1
}

func (c *Core) largestWrite() int64 { return c.Log.Room().LargestBytes() / c.cellsOnDisk() }

// cellsOnDisk counts this cell, and its siblings that have queues. Each sees all the free space, and offers only its part of that.
func (c *Core) cellsOnDisk() int64 { return 1 + c.siblingsWithQueues }

// disks implements queuehost.Disks.
type disks struct{ *Core }

func (d disks) Refusal(g ident.Group, config member.Config, aheadBytes, bytes int64, pastAlarm bool) string {
	n := d.Steward.LacksRoom(g, config, aheadBytes, bytes, pastAlarm)
	// A follower drops what its log cannot take, but a leader must write what it has proposed.
	if n == 0 && !d.Log.Room().Accepts(int(aheadBytes+bytes)) {
		n = d.Mesh.Self()
	}
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("low on disk (node %s)", cmp.Or(d.Feed.Cluster(), new(meta.Cluster)).NodeName(n))
}

func (d disks) Charge(g ident.Group, config member.Config, bytes int64) {
	d.Steward.Charge(g, config, bytes)
}

func (d disks) Alarmed(config member.Config) bool {
	return slices.ContainsFunc(config.Members, func(m member.Member) bool { return m.MayVote() && d.Mesh.Alive(m.Node) && d.Mesh.Full(m.Node) })
}

func (d disks) VHost(g ident.Group) (string, bool) {
	access := cmp.Or(d.Feed.Cluster(), new(meta.Cluster)).Access
	return d.Raft.Replica(g).Label().VHost, access != nil && len(access.VHosts) > 1
}

// checkDisk runs every tidyPeriod.
func (c *Core) checkDisk() {
	full := c.DiskFull()
	if full != c.wasFull {
		c.wasFull = full
		c.Steward.Review() // A full node hands over what it leads.
		c.Feed.VitalsChanged()
	}
	c.Health.Set(health.DiskFull, full, "the disk is too full to take messages or copies")
	if held, reason := c.Broker.HeldChannels(); held > 0 {
		c.Health.Raise(health.PublishersBlocked, "disk", "the publishers of some queues are blocked: "+reason)
	} else {
		c.Health.Clear(health.PublishersBlocked, "disk")
	}
}

// measureClients runs every second.
func (c *Core) measureClients() {
	stats := c.Sessions.Stats()
	c.clientMessages.Sample(float64(stats.Confirmed+stats.Delivered), time.Second)
}
