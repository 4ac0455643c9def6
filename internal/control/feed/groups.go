package feed

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// The leader announces a placement group's new placement once. A member's record is derived from that when the node asks for it.
// See docs/internals/placement-groups.md.
//
// A node that had missed a queue's departure from a group would derive a placement for it that was never committed.
// So it takes a group's record only if the checksum of the members agrees, and otherwise asks for the members.

const (
	// followMembers is about how many records one turn derives. A plan reaches all nodes at once,
	// so each record is followed by followPause, which is some ten times what it takes.
	followMembers = 64
	followPause   = 80 * time.Microsecond
	// To pass over so many members takes as long as to derive one record. It takes longer if the node has to be asked about them.
	passedPerRecord   = 32
	unwantedPerRecord = 4
)

// placementGroups has the placement groups that name this node.
type placementGroups struct {
	groups  meta.Ordered[ident.Group, heldGroup]
	groupOf flat.Map[ident.Group, ident.Group] // by member
	like    meta.Queue                         // scratch space
	aboard  []ident.Group                      // likewise
	// ahead are the groups whose members have yet to be given their new placement.
	ahead       []following
	followTimer *loop.Timer
	// doubted are the groups whose summaries go with the next report.
	doubted []ident.Group
}

type heldGroup struct {
	record  *meta.Queue
	members *meta.Members
}

// following is how far the members of a group have been gone through.
type following struct{ group, from ident.Group }

func (p *placementGroups) groupWith(member ident.Group) *heldGroup {
	return p.groups.Get(p.groupOf.Value(member))
}

// Record returns the current record of a member of one of this node's placement groups, or nil.
func (p *placementGroups) Record(id ident.Group) *meta.Queue {
	if g := p.groupWith(id); g != nil {
		return g.members.Get(id).Follow(g.record)
	}
	return nil
}

// Like is Record for a caller that needs neither the ID nor the name. The result lasts only until the next call.
func (p *placementGroups) Like(id ident.Group) *meta.Queue {
	if g := p.groupWith(id); g != nil {
		return g.members.Like(id).FollowInto(&p.like, g.record)
	}
	return nil
}

// Placement returns the record of one of this node's placement groups, or nil.
func (p *placementGroups) Placement(id ident.Group) *meta.Queue {
	if g := p.groups.Get(id); g != nil {
		return g.record
	}
	return nil
}

// takeRecord takes a record that the leader has sent for one queue.
func (c *Client) takeRecord(q *meta.Queue) {
	g := c.groups.Get(q.Shared.Group)
	if g != nil && g.record.Revision > q.Shared.Revision { // The metadata has lost entries.
		c.dropGroup(g)
		c.doubted, g = append(c.doubted, q.Shared.Group), nil
	}
	belongs := q.IsGrouped() && q.IsHeldBy(c.mesh.Self())
	if !belongs || c.groupWith(q.Group) != g {
		c.dropMember(q.Group)
	}
	if belongs {
		if g == nil {
			g = &heldGroup{q.GroupRecord(), new(meta.Members)}
			c.groups.Put(q.Shared.Group, g)
		}
		g.members.Put(q)
		c.groupOf.Put(q.Group, q.Shared.Group, nil)
	}
	c.place(q)
}

func (c *Client) place(q *meta.Queue) {
	c.refreshCached(q)
	c.local.Placed(q)
}

func (p *placementGroups) dropMember(id ident.Group) {
	g := p.groupWith(id)
	if g == nil {
		return
	}
	p.groupOf.Delete(id)
	if g.members.Delete(id); g.members.Len() == 0 {
		p.groups.Delete(g.record.Group)
	}
}

func (p *placementGroups) dropGroup(g *heldGroup) {
	for _, id := range g.members.IDs() {
		p.groupOf.Delete(id)
	}
	p.groups.Delete(g.record.Group)
}

// takeGroup takes a change of a placement group's record.
func (c *Client) takeGroup(record *meta.Queue, checksum uint64) {
	g := c.groups.Get(record.Group)
	if g == nil || g.members.Checksum() != checksum {
		c.doubted = append(c.doubted, record.Group)
		return
	}
	g.record = record
	c.followSoon(g, 0)
}

// takeMembers replaces all that the node knows of a placement group.
func (c *Client) takeMembers(m *protocol.GroupMembers) {
	members, err := meta.UnpackMembers(m.Packed)
	if err != nil {
		c.opts.Log.Error("cannot read the members of a placement group", "group", m.Group, "cause", err)
		return
	}
	if old := c.groups.Get(m.Group); old != nil {
		c.dropGroup(old)
		for _, id := range old.members.IDs() {
			if !members.Has(id) {
				c.Changed(id) // The leader will answer with its deletion, or with its new record.
			}
		}
	}
	if m.Record == nil {
		return
	}
	for _, id := range members.IDs() {
		c.dropMember(id)
		c.groupOf.Put(id, m.Group, nil)
		if m.Leads && !c.hasCopy(id) {
			c.Changed(id)
		}
	}
	g := &heldGroup{m.Record, members}
	c.groups.Put(m.Group, g)
	if next, _ := c.followGroup(g, 0, followMembers); next != 0 {
		c.followSoon(g, next)
	}
}

func (c *Client) hasCopy(id ident.Group) bool {
	if c.local.IsAboard(id) {
		return true
	}
	_, hasCopy := c.local.Report(id)
	return hasCopy
}

func (c *Client) followSoon(g *heldGroup, from ident.Group) {
	c.ahead = append(c.ahead, following{g.record.Group, from})
	if !c.followTimer.Pending() {
		c.followTimer = c.loop.After(0, c.followPart)
	}
}

func (c *Client) followPart() {
	work := 0
	for work < followMembers && len(c.ahead) > 0 {
		next, done := &c.ahead[0], 0
		if g := c.groups.Get(next.group); g != nil {
			next.from, done = c.followGroup(g, next.from, followMembers-work)
			work += done
		} else {
			next.from = 0
		}
		if next.from == 0 {
			c.ahead = c.ahead[1:]
		}
	}
	if len(c.ahead) > 0 {
		c.followTimer = c.loop.After(time.Duration(work)*followPause, c.followPart)
	}
}

// followGroup gives the node the current record of each member that it wants, from one on, until it has done the work of so many records.
// It returns the member to go on with, or zero if it has finished.
func (c *Client) followGroup(g *heldGroup, from ident.Group, workMax int) (next ident.Group, work int) {
	ids := g.members.IDs()
	first, _ := slices.BinarySearch(ids, from)
	// To look each seat up would miss the cache, and most members are seats.
	c.aboard = c.local.AppendAboard(c.aboard[:0], g.record.Group)
	slices.Sort(c.aboard)
	passed := 0
	for _, id := range ids[first:] {
		if work >= workMax {
			return id, work
		}
		switch _, isAboard := slices.BinarySearch(c.aboard, id); {
		case isAboard:
			passed++
		case c.local.Wants(id, g.members.Like(id).FollowInto(&c.like, g.record)):
			c.place(g.members.Get(id).Follow(g.record))
			work++
		default:
			passed += passedPerRecord / unwantedPerRecord
		}
		work, passed = work+passed/passedPerRecord, passed%passedPerRecord
	}
	c.local.GroupPlaced(g.record)
	if g.record.IsHeldBy(c.mesh.Self()) {
		return 0, work
	}
	c.dropGroup(g)
	for _, id := range ids {
		if !c.local.IsAboard(id) && c.hasCopy(id) {
			c.Changed(id) // It has missed its removal, and the leader will answer with the proof.
		}
	}
	return 0, work
}

// takeSummaries returns the summaries for the next batch of reports: of all groups, or else of the doubted ones.
func (p *placementGroups) takeSummaries(all bool) (summaries []protocol.GroupSummary) {
	ids := p.doubted
	p.doubted = nil
	if all {
		ids = append(p.groups.IDs(), ids...)
	}
	for _, id := range ids {
		summary := protocol.GroupSummary{Group: id}
		if g := p.groups.Get(id); g != nil {
			summary.Revision, summary.Checksum = g.record.Revision, g.members.Checksum()
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// isSummarized reports whether the summaries of placement groups say all that a report would.
func (p *placementGroups) isSummarized(r *meta.Report) bool {
	if r.Replica == 0 || r.Leading || r.Leaderless {
		return false
	}
	for seat := range r.Seats.All {
		if !p.groupOf.Has(seat.Group) {
			return false
		}
	}
	return r.IsOfShelf() || p.groupOf.Has(r.Group)
}
