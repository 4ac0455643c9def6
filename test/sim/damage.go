package sim

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The faults in this file destroy data, so they are the only ones with limits.
// Those are the limits of the promises, and no tighter than can be helped:
//
//   - No group loses a majority of its disks. One disk is damaged at a time,
//     and none while its group is short of voters and of reserves. A queue has its
//     disks from when its declaration is in the metadata's log, unless one was
//     known to be gone by then.
//   - A disk that has gone back in time is caught only by a witness that
//     remembers it further on, and that returns within the witness wait. A
//     witness that crashes forgets its last second or so. Then only its log
//     keeps that disk from doing harm.
const (
	// rememberWithin is how long a healthy witness takes to save what it has seen.
	rememberWithin = 3 * time.Second
)

type damage struct {
	latest *identity
	// witnessing says that the witnesses have yet to save what they have seen.
	witnessing bool
}

// mayForget reports whether a node may crash now.
func (c *cluster) mayForget() bool { return !c.witnessing }

// awaitWitnesses holds crashes off until every node has been well for a while.
func (c *cluster) awaitWitnesses() {
	c.witnessing = true
	var well time.Duration
	var look func()
	look = func() {
		const period = 100 * time.Millisecond
		if well += period; c.any(func(n *node) bool { return n.paused || n.stalledUntil > c.Now() }) != nil {
			well = 0
		}
		if c.witnessing = well < rememberWithin; c.witnessing {
			c.After(period, look)
		}
	}
	look()
}

// expendable reports whether every group would keep a majority without n's disk.
func (c *cluster) expendable(n *node) bool {
	if !n.running() || c.latest != nil && !c.latest.node.scrapped && c.latest.node.identity == c.latest {
		return false
	}
	for _, q := range c.metadata.Records() {
		config, holders := c.membership(q)
		if slices.ContainsFunc(holders, func(id ident.Node) bool { return c.disks[id].damaged }) ||
			slices.Contains(holders, n.identity.id) && !bearsALoss(config, q.Desired) {
			return false
		}
	}
	return !slices.ContainsFunc(c.declaring, func(d declaration) bool {
		return slices.Contains(d.initialMembers, n.identity.id) && slices.ContainsFunc(d.initialMembers, func(id ident.Node) bool { return c.disks[id].damaged })
	})
}

// membership returns a group's configuration, and all who have or may get a copy.
func (c *cluster) membership(q *meta.Queue) (config member.Config, holders []ident.Node) {
	config, holders = member.Initial(q.InitialMembers), slices.Clone(q.Holders())
	if a := c.groups[q.Group]; a != nil && len(a.configs) > 0 {
		config = a.config()
	}
	for _, m := range config.Members {
		holders = append(holders, m.Node)
	}
	return config, holders
}

// bearsALoss reports whether a group can do without any one member. A pair can,
// if it has reserves and is not meant to stay a pair.
func bearsALoss(config member.Config, desired []ident.Node) bool {
	return config.Voters() >= 3 || config.HasReserves() && len(desired) >= 3
}

func (c *cluster) condemn(n *node) {
	n.identity.damaged, c.latest = true, n.identity
}

// replaceDisk gives a halted node another disk.
func (c *cluster) replaceDisk(n *node, d *memdisk.Disk) {
	c.reap(n)
	c.condemn(n)
	n.disk = d
	d.SetFull(n.full)
}

func (c *cluster) emptyDisk() bool { return c.emptyDiskOf(c.any(c.expendable)) }

func (c *cluster) emptyDiskOf(n *node) bool {
	if n == nil || !c.crash(n, c.anyStop()) {
		return false
	}
	c.tell("%s gets an empty disk", n.name)
	c.replaceDisk(n, memdisk.New())
	n.identity = nil
	return true
}

func (c *cluster) scrap() bool { return c.scrapOf(c.any(c.expendable)) }

func (c *cluster) scrapOf(n *node) bool {
	if n == nil || c.any(func(n *node) bool { return n.scrapped }) != nil || !c.crash(n, (*cluster).cutPower) {
		return false
	}
	c.tell("%s will never return", n.name)
	c.condemn(n)
	n.scrapped = true
	return true
}

// mayRewind reports whether a disk would be caught if it lost what it has
// written since a time.
func (c *cluster) mayRewind(since time.Duration) bool {
	return !c.healed && !c.witnessing && c.lastHalt < since &&
		c.any(func(n *node) bool { return n.full || n.scrapped || n.running() && n.Mesh.Resting(n.Mesh.Self()) }) == nil
}

// oldDisk copies the disk of a running node, and later restarts it on the copy.
func (c *cluster) oldDisk() bool { return c.oldDiskOf(c.any((*node).running)) }

func (c *cluster) oldDiskOf(n *node) bool {
	if n == nil {
		return false
	}
	old, id, copied := n.disk.Clone(), n.identity, c.Now()
	if c.oneIn(2) {
		old.Crash(c.rand) // as a snapshot of the block device would be
	}
	c.After(c.between(0, pick(c, 100*time.Millisecond, 4*time.Second)), func() {
		if n.identity == id && c.mayRewind(copied) && c.expendable(n) && c.crash(n, c.anyStop()) {
			c.tell("%s gets its disk of %v", n.name, copied)
			c.counts["fault: old disk"]++
			c.replaceDisk(n, old)
			c.awaitWitnesses()
		}
	})
	return false
}

// blackoutAndOldDisk cuts one follower off, and then all power, just after the
// other has helped to commit something. That one returns without it, before anybody
// has saved a mark. The leader, whose log alone shows it, returns late.
func (c *cluster) blackoutAndOldDisk() bool {
	id := pick(c, c.metadata.Records()...).Group
	leader := c.leader(id)
	followers := slices.DeleteFunc(c.voters(id), func(n *node) bool { return n == leader || !n.running() })
	if leader == nil || len(followers) != 2 {
		return false
	}
	c.rand.Shuffle(2, func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	n, g := followers[0], leader.Raft.Replica(id)
	old, disk, copied, last := n.disk.Clone(), n.identity, c.Now(), g.LastIndex()
	mend := c.sever(followers[1:], []*node{leader})
	var look func()
	look = func() {
		if g.Applied() <= last && c.Now()-copied < time.Second && !c.healed {
			c.After(5*time.Millisecond, look)
			return
		}
		c.mendAfter(2*c.shape.netDelay, mend)
		if g.Applied() > last && n.identity == disk && c.mayRewind(copied) && c.expendable(n) {
			c.tell("all lose power, and %s gets its disk of %v", n.name, copied)
			c.counts["fault: old disk after a blackout"]++
			c.blackout(leader)
			c.replaceDisk(n, old)
		}
	}
	look()
	return false
}

// blackout cuts the power of every node. One returns well after the others.
func (c *cluster) blackout(late *node) {
	for _, n := range c.where(func(n *node) bool { return !n.halted }) {
		away := c.between(0, time.Second)
		if n == late {
			away = c.between(3*time.Second, 10*time.Second)
		}
		c.cutPower(n)
		c.mendAfter(away, func() { c.start(n) })
	}
}

// corrupt flips a bit. In the last batch of a log that is as a torn write, and
// so as a slightly old disk.
func (c *cluster) corrupt() bool {
	n := c.any(c.expendable)
	if n == nil || !c.mayRewind(c.Now()-stallMax) {
		return false
	}
	c.tell("a bit flips in %s on %s", n.disk.Corrupt(c.rand), n.name)
	c.condemn(n)
	if c.oneIn(2) {
		c.crash(n, c.anyStop())
	}
	c.awaitWitnesses()
	return true
}
