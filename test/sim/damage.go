package sim

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The faults in this file destroy data, so they are the only ones with a limit, and it is
// that of the first promise: a majority of a group's copies never fail together. A copy has
// failed from when its disk is emptied, corrupted, scrapped or put back in time, until it is
// replaced or has caught up. A queue has its copies from when its declaration is in the
// metadata's log, unless one was known to be gone by then.
//
// Nothing else is spared. Any other node may be away meanwhile, for any length of time.

// expendable reports whether every group would keep a majority without n's disk.
func (c *cluster) expendable(n *node) bool {
	return !n.scrapped && n.identity != nil && !c.healed && c.bearsLossOf(n)
}

// bearsLossOf counts the cells of one machine as one copy, as the first promise does.
func (c *cluster) bearsLossOf(n *node) bool {
	isHere := func(id ident.Node) bool { return c.disks[id].failsWith(n.identity) }
	otherFailed := func(id ident.Node) bool { return !isHere(id) && c.disks[id].failed }
	for _, q := range c.metadata.Queues.Records() {
		config, holders := c.membership(q)
		if !slices.ContainsFunc(config.Members, func(m member.Member) bool { return isHere(m.Node) }) {
			continue // A place that is only planned is no copy.
		}
		var failed []*identity
		for _, id := range holders {
			if otherFailed(id) && !slices.ContainsFunc(failed, c.disks[id].failsWith) {
				failed = append(failed, c.disks[id])
			}
		}
		if 1+len(failed) > lossesBorne(config, q.Desired) {
			return false
		}
	}
	return !slices.ContainsFunc(c.declaring, func(d declaration) bool {
		return slices.ContainsFunc(d.initialMembers, isHere) && slices.ContainsFunc(d.initialMembers, otherFailed)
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

// lossesBorne is how many members a group can do without, now and when it has moved. With
// reserves it bears as many as before, unless it is meant to shrink.
func lossesBorne(config member.Config, desired []ident.Node) int {
	if config.HasReserves() && len(desired) >= 3 {
		return (min(config.Size(member.Before), config.Size(member.After), len(desired)) - 1) / 2
	}
	if config.Voters() >= 5 && len(desired) >= 5 {
		return 2
	}
	return min(1, (config.Voters()-1)/2)
}

// condemn counts a machine's whole disk as failed.
func (c *cluster) condemn(n *node) {
	for _, cell := range n.cells {
		if cell.identity != nil {
			cell.identity.damaged, cell.identity.failed = true, true
			c.awaitMending(cell.identity, cell.process)
		}
	}
}

// awaitMending notes when a disk that has kept its identity is whole again.
func (c *cluster) awaitMending(disk *identity, before *process) {
	n := disk.node
	c.After(100*time.Millisecond, func() {
		switch {
		case n.identity != disk && n.identity != nil, n.scrapped:
		case n.process != before && n.running() && n.identity == disk && c.caughtUp(n):
			c.tell("%s is whole again", n.name)
			disk.failed, disk.mended = false, true
		default:
			c.awaitMending(disk, before)
		}
	})
}

// caughtUp reports whether n has every replica that it should, and is sure of each.
func (c *cluster) caughtUp(n *node) bool {
	if !n.Raft.Evidence().Settled() || n.Log.Stats().PendingBytes > 0 || !n.repaired() || n.Fill.Work().VoterBytes > 0 {
		return false
	}
	for _, q := range c.metadata.Queues.Records() {
		config, _ := c.membership(q)
		for _, m := range config.Members {
			if r := heldBy(n.process, q.Group); m.Node == n.identity.id && (r == nil || r.ID() != m.Replica) {
				return false
			}
		}
	}
	return true
}

// replaceDisk gives a halted machine another disk, with a part for each of its first few cells. The other cells are gone from it.
func (c *cluster) replaceDisk(n *node, parts ...*memdisk.Disk) {
	c.reap(n)
	c.condemn(n)
	for i, cell := range n.cells {
		if cell.asideUnsynced = false; i < len(parts) {
			cell.disk = parts[i]
		} else {
			cell.disk, cell.identity, cell.hasDirectory = memdisk.New(), nil, false
		}
		if cell.harmedAt != 0 {
			cell.harmedAt = c.Now() // The other disk may have damage that was never found.
		}
	}
	n.setFull(n.full)
}

func (c *cluster) emptyDisk() bool { return c.emptyDiskOf(c.any(c.expendable)) }

func (c *cluster) emptyDiskOf(n *node) bool {
	if n == nil || !c.crash(n, c.anyStop()) {
		return false
	}
	c.tell("%s gets an empty disk", n.name)
	c.replaceDisk(n, c.newDisk(slices.Index(c.machines(), n.first())))
	n.first().identity = nil
	return true
}

func (c *cluster) scrap() bool { return c.scrapOf(c.any(c.expendable)) }

func (c *cluster) scrapOf(n *node) bool {
	if n == nil || !c.crash(n, (*cluster).cutPower) {
		return false
	}
	c.tell("%s will never return", n.name)
	c.condemn(n)
	n.scrapped = true
	return true
}

// snapshot is a copy of a machine's disk: that of its first cell, and those of the further ones.
type snapshot struct {
	of      *identity
	disk    *memdisk.Disk
	takenAt time.Duration
	further []snapshot
}

func (c *cluster) copyDisk(n *node) snapshot {
	s := snapshot{of: n.first().identity, disk: n.first().disk.Clone(), takenAt: c.Now()}
	for _, cell := range n.cells[1:] {
		s.further = append(s.further, snapshot{of: cell.identity, disk: cell.disk.Clone()})
	}
	return s
}

func (s snapshot) parts() []*memdisk.Disk {
	parts := []*memdisk.Disk{s.disk}
	for _, cell := range s.further {
		parts = append(parts, cell.disk)
	}
	return parts
}

func (c *cluster) snapshotOf(n *node) snapshot {
	s := c.copyDisk(n)
	if c.oneIn(2) {
		for _, part := range s.parts() {
			part.Crash(c.rand) // as a snapshot of the block device would be
		}
	}
	return s
}

// restorable reports whether the promises hold if a snapshot is restored now.
func (c *cluster) restorable(s snapshot) bool {
	isStale := func(s snapshot) bool { return s.of == nil || s.of.node.identity != s.of }
	return !isStale(s) && !slices.ContainsFunc(s.further, isStale) && c.expendable(s.of.node)
}

// restore gives a halted node its snapshot.
func (c *cluster) restore(s snapshot) {
	c.tell("%s gets its disk of %v", s.of.node.name, s.takenAt)
	c.replaceDisk(s.of.node, s.parts()...)
}

// oldDisk copies the disk of a node, running or not, and later restarts it on the copy.
func (c *cluster) oldDisk() bool { return c.oldDiskOf(pick(c, c.nodes...)) }

func (c *cluster) oldDiskOf(n *node) bool {
	c.restoreLater(c.snapshotOf(n))
	return false
}

func (c *cluster) restoreLater(s snapshot) {
	c.After(c.between(0, pick(c, 100*time.Millisecond, 4*time.Second, 20*time.Second)), func() {
		if c.restorable(s) && c.crash(s.of.node, c.anyStop()) {
			c.counts["fault: old disk"]++
			c.restore(s)
		}
	})
}

// foundersFirstDisk takes the first node back to when it was the metadata's only voter, and
// knew of no other node. Half the time all lose power, so that none remembers its marks.
func (c *cluster) foundersFirstDisk() bool {
	s := c.founding
	if !c.restorable(s) {
		return false
	}
	if c.oneIn(2) {
		c.blackout(c.any(func(n *node) bool { return !n.sharesHost(s.of.node) }))
	}
	c.crash(s.of.node, c.anyStop())
	s.disk = s.disk.Clone()
	c.restore(s)
	return true
}

// coldBackup copies a disk just after an orderly stop, when it says of itself that it is whole.
func (c *cluster) coldBackup() bool {
	n := c.any(func(n *node) bool { return n.running() && !n.paused })
	if n == nil {
		return false
	}
	c.stopInOrder(n)
	c.restoreLater(c.snapshotOf(n))
	c.mendAfter(c.between(0, time.Second), func() { c.start(n) })
	return true
}

// changeMachine moves a disk to another machine, or back to the one that has its old mark.
func (c *cluster) changeMachine() bool {
	n := c.any((*node).running)
	if n == nil || !c.crash(n, (*cluster).kill) {
		return false
	}
	c.tell("the disk of %s changes machines", n.name)
	c.reap(n)
	if c.oneIn(2) {
		s := c.snapshotOf(n)
		c.After(c.between(time.Second, 8*time.Second), func() {
			if c.restorable(s) && c.crash(n, c.anyStop()) {
				c.restore(s)
				n.elsewhere, n.bootedAt = !n.elsewhere, c.Now()
			}
		})
	}
	n.elsewhere, n.bootedAt = !n.elsewhere, c.Now()
	return true
}

const blackoutCount = "fault: old disk after a blackout"

// blackoutAndOldDisk cuts one follower off, and stops every node once the other has helped
// to commit something. That one returns without it, perhaps before anybody has saved a mark.
// The leader, whose log alone shows it, returns late.
func (c *cluster) blackoutAndOldDisk() bool { return c.blackoutAndOldDiskThen(func(*node) {}) }

// blackoutAndOldDiskThen calls then with the leader, once it has stopped.
func (c *cluster) blackoutAndOldDiskThen(then func(late *node)) bool {
	id := pick(c, c.metadata.Queues.Records()...).Group
	leader := c.leader(id)
	followers := slices.DeleteFunc(c.voters(id), func(n *node) bool { return n == leader || !n.running() })
	if leader == nil || len(followers) < 2 {
		return false
	}
	c.rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	laggards := followers[len(followers)-len(followers)/2:]
	g, old := heldBy(leader.process, id), c.snapshotOf(followers[0])
	last, notBefore := g.LastIndex(), c.Now()+c.between(0, pick(c, 0, 0, 100*time.Millisecond, 5*time.Second))
	mend := c.sever(laggards, c.where(func(n *node) bool { return !slices.ContainsFunc(laggards, n.sharesHost) }))
	var look func()
	look = func() {
		committed := g.Applied() > last
		if (!committed || c.Now() < notBefore) && c.Now() < notBefore+time.Second && !c.healed {
			c.After(5*time.Millisecond, look)
			return
		}
		c.mendAfter(2*c.shape.netDelay, mend)
		if committed && c.restorable(old) {
			c.counts[blackoutCount]++
			stop := pick(c, (*cluster).cutPower, (*cluster).cutPower, (*cluster).kill, (*cluster).stopInOrder)
			c.stopAll(stop, leader, pick(c, time.Second, time.Second, c.shape.outageMax), c.shape.outageMax)
			c.restore(old)
			then(leader)
		}
	}
	look()
	return false
}

// blackoutBesideADeadNode has the others suspend a node, and then lose power. Half the time that node has
// returned just before, so that a disk goes back to when it was still suspended.
func (c *cluster) blackoutBesideADeadNode() {
	dead := c.any((*node).running)
	if dead == nil {
		return
	}
	c.cutPower(dead)
	c.mendAfter(pick(c, 3*time.Second, 10*time.Second), func() { c.start(dead) })
	c.After(c.between(2*time.Second, 3*time.Second), func() {
		n := c.any((*node).running)
		if n == nil || c.calm {
			return
		}
		old := c.snapshotOf(n)
		c.After(c.between(0, 2*time.Second), func() {
			if c.calm {
				return
			}
			c.counts["blackouts beside a dead node"]++
			restorable := c.restorable(old)
			c.blackout(c.any(func(n *node) bool { return n == dead && !n.halted }))
			if restorable {
				c.restore(old)
			}
		})
	})
}

// blackout cuts the power of every node. One, unless late is nil, returns well after the others.
func (c *cluster) blackout(late *node) {
	c.stopAll((*cluster).cutPower, late, time.Second, 10*time.Second)
}

func (c *cluster) stopAll(stop func(*cluster, *node), late *node, awayMax, lateMax time.Duration) {
	c.tell("every node stops, and %s will be late", namesOf(listed(late)))
	isUp := func(n *node) bool { return !n.halted }
	for _, n := range c.where(func(n *node) bool { return n.isFirst() && slices.ContainsFunc(n.cells, isUp) }) {
		away := c.between(0, pick(c, time.Second, awayMax))
		if late != nil && n.sharesHost(late) {
			away = c.between(3*time.Second, lateMax)
		}
		stop(c, n)
		c.mendAfter(away, func() { c.start(n) })
	}
}
