package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// DiskFull reports whether the disk is too full for new messages and copies.
func (c *Core) DiskFull() bool { return c.Log.Room().Low }

// disks implements queuehost.Disks.
type disks struct{ *Core }

func (d disks) Refusal(g ident.Group, config member.Config, r room.Request) string {
	n := d.Steward.LacksRoom(g, config, r)
	if n != 0 && d.Steward.IsOnlyBehind(n, r) {
		return protocol.CopiesLag
	}
	// A follower drops what its log cannot take, but a leader must write what it has proposed.
	if n == 0 && !d.Log.Room().Accepts(int(r.AheadBytes+r.Bytes)) {
		n = d.Mesh.Self()
	}
	if n == 0 {
		return ""
	}
	refusal := fmt.Sprintf("low on disk (node %s)", cmp.Or(d.Feed.Cluster(), new(meta.Cluster)).NodeName(n))
	if d.Mesh.Windows.Room(n).Level == room.Reserved {
		refusal += ": the rest is reserved for a drain"
	}
	if r.Through == room.Full && r.Bytes > d.Mesh.Windows.Room(n).LargestBytes && !d.Mesh.Windows.Full(n) {
		d.oversized.note(d.loop.Now(), g, r.Bytes, refusal)
	}
	return refusal
}

// oversizedAfter is longer than the pauses between the attempts of a dead letter.
const oversizedAfter = 5 * time.Second

// oversized is the latest message that was too large for a disk whose alarm is off. If it is a dead letter,
// no publisher is blocked either, so nothing else would show that it waits.
type oversized struct {
	since, at time.Duration
	group     ident.Group
	bytes     int64
	refusal   string
}

func (o *oversized) note(now time.Duration, g ident.Group, bytes int64, refusal string) {
	if o.at == 0 || now-o.at > oversizedAfter {
		o.since = now
	}
	o.at, o.group, o.bytes, o.refusal = now, g, bytes, refusal
}

func (c *Core) checkOversized() {
	const subject = "message"
	o := &c.oversized
	r := c.Raft.Replica(o.group)
	if r == nil || o.at-o.since < oversizedAfter || c.loop.Now()-o.at > oversizedAfter {
		c.Health.Clear(health.NoRoom, subject)
		return
	}
	c.Health.Raise(health.NoRoom, subject, fmt.Sprintf("a message or dead letter of %s waits for room in queue %q in vhost %q: %s",
		humanize.IBytes(uint64(o.bytes)), r.Label().Name, r.Label().VHost, o.refusal))
}

func (d disks) Charge(g ident.Group, config member.Config, bytes int64) {
	d.Steward.Charge(g, config, bytes)
}

func (d disks) VHost(g queuehost.Replica) string { return g.(*multiraft.Replica).Label().VHost }

func (d disks) HasSeveralVHosts() bool {
	access := cmp.Or(d.Feed.Cluster(), new(meta.Cluster)).Access
	return access != nil && len(access.VHosts) > 1
}

// refusalMemory outlasts the time until a report.
const refusalMemory = 2 * time.Second

// refusesWithRoom reports whether the disk has lately refused a write although it reports free bytes.
func (c *Core) refusesWithRoom() bool {
	at := c.Log.Stats().RefusedWithRoomAt
	return c.Log.Shortage() != "" || at != 0 && c.loop.Now()-at < refusalMemory
}

// checkDisk runs every tidyPeriod.
func (c *Core) checkDisk() {
	full := c.DiskFull()
	if refuses := c.refusesWithRoom(); refuses != c.wasRefusing {
		c.wasRefusing = refuses
		c.Feed.VitalsChanged()
	}
	if full != c.wasFull {
		c.wasFull = full
		c.Steward.Review() // A full node hands over what it leads.
		c.Feed.VitalsChanged()
	}
	if shortage := c.Log.Shortage(); shortage != "" {
		c.Health.Set(health.DiskFull, full, "the disk takes no messages or copies, because %s", shortage)
	} else {
		c.Health.Set(health.DiskFull, full, "the disk is too full to take messages or copies")
	}
	c.checkOversized()
	c.Health.Set(health.KeysHeldUp, c.Queues.HeldUp() > 0, "in %d queues, busy keys hold up the others for want of memory", c.Queues.HeldUp())
	if held, reason := c.Broker.BlockedChannels(); held > 0 {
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
