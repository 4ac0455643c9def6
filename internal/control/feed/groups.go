package feed

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// The leader announces a placement group's new placement once. This file turns that into a record for each member,
// so the rest of the node knows nothing of placement groups. See docs/internals/placement-groups.md.
//
// A node that had missed a queue's departure from a group would derive a placement for it that was never committed.
// So it takes a group's record only if the checksum of the members agrees, and otherwise asks for the members.

const (
	// followMembers is about how many records one turn derives. A plan reaches all nodes at once,
	// so each record is followed by followPause, which is some ten times what it takes.
	followMembers = 64
	followPause   = 30 * time.Microsecond
)

// placementGroups has the placement groups that name this node.
type placementGroups struct {
	groups  meta.Ordered[ident.Group, meta.PlacementGroup]
	groupOf map[ident.Group]*meta.PlacementGroup // by member
	// ahead are the groups whose members have yet to be given their new placement.
	ahead       []ident.Group
	followTimer *loop.Timer
	// doubted are the groups whose summaries go with the next report.
	doubted []ident.Group
}

// Record returns the current record of a member of one of this node's placement groups, or nil.
func (c *Client) Record(id ident.Group) *meta.Queue {
	if g := c.groupOf[id]; g != nil {
		return g.Member(id).Follow(g.Record)
	}
	return nil
}

// Like is Record for a caller that needs neither the ID nor the name. The result lasts only until the next call.
func (c *Client) Like(id ident.Group) *meta.Queue { return c.Record(id) }

// Placement returns the record of one of this node's placement groups, or nil.
func (c *Client) Placement(id ident.Group) *meta.Queue {
	if g := c.groups.Get(id); g != nil {
		return g.Record
	}
	return nil
}

// takeRecord takes a record that the leader has sent for one queue.
func (c *Client) takeRecord(q *meta.Queue) {
	g := c.groups.Get(q.Shared.Group)
	if g != nil && g.Record.Revision > q.Shared.Revision { // The metadata has lost entries.
		c.dropGroup(g)
		c.doubted, g = append(c.doubted, q.Shared.Group), nil
	}
	belongs := q.IsGrouped() && q.IsHeldBy(c.mesh.Self())
	if !belongs || c.groupOf[q.Group] != g {
		c.dropMember(q.Group)
	}
	if belongs {
		if g == nil {
			g = &meta.PlacementGroup{Record: q.GroupRecord()}
			c.groups.Put(q.Shared.Group, g)
		}
		g.Put(q)
		c.groupOf[q.Group] = g
	}
	c.place(q)
}

func (c *Client) place(q *meta.Queue) {
	c.refreshCached(q)
	c.local.Placed(q)
}

func (c *Client) dropMember(id ident.Group) {
	g := c.groupOf[id]
	if g == nil {
		return
	}
	delete(c.groupOf, id)
	g.Delete(id)
	if g.Len() == 0 {
		c.groups.Delete(g.Record.Group)
	}
}

func (c *Client) dropGroup(g *meta.PlacementGroup) {
	for q := range g.Members() {
		delete(c.groupOf, q.Group)
	}
	c.groups.Delete(g.Record.Group)
}

// takeGroup takes a change of a placement group's record.
func (c *Client) takeGroup(change protocol.GroupChange) {
	g := c.groups.Get(change.Record.Group)
	if g == nil || g.Checksum() != change.Checksum {
		c.doubted = append(c.doubted, change.Record.Group)
		return
	}
	g.Record = change.Record
	c.followSoon(g)
}

// takeMembers replaces all that the node knows of a placement group.
func (c *Client) takeMembers(m *protocol.GroupMembers) {
	next, err := meta.UnpackGroup(m.Record, m.Packed)
	if err != nil {
		c.opts.Log.Error("cannot read the members of a placement group", "group", m.Group, "cause", err)
		return
	}
	if old := c.groups.Get(m.Group); old != nil {
		c.dropGroup(old)
		for q := range old.Members() {
			if next.Member(q.Group) == nil {
				c.Changed(q.Group) // The leader will answer with its deletion, or with its new record.
			}
		}
	}
	if m.Record == nil {
		return
	}
	for q := range next.Members() {
		c.dropMember(q.Group)
		c.groupOf[q.Group] = next
		if _, hasCopy := c.local.Report(q.Group); !hasCopy && m.Leads {
			c.Changed(q.Group)
		}
	}
	c.groups.Put(m.Group, next)
	c.followGroup(next)
}

func (c *Client) followSoon(g *meta.PlacementGroup) {
	c.ahead = append(c.ahead, g.Record.Group)
	if !c.followTimer.Pending() {
		c.followTimer = c.loop.After(0, c.followPart)
	}
}

func (c *Client) followPart() {
	derived := 0
	for ; derived < followMembers && len(c.ahead) > 0; c.ahead = c.ahead[1:] {
		if g := c.groups.Get(c.ahead[0]); g != nil {
			derived += g.Len()
			c.followGroup(g)
		}
	}
	if len(c.ahead) > 0 {
		c.followTimer = c.loop.After(time.Duration(derived)*followPause, c.followPart)
	}
}

// followGroup gives the node the current record of each member.
func (c *Client) followGroup(g *meta.PlacementGroup) {
	for q := range g.Members() {
		q = q.Follow(g.Record)
		if g.Put(q); c.local.Wants(q.Group, q) {
			c.place(q)
		}
	}
	c.local.GroupPlaced(g.Record)
	if g.Record.IsHeldBy(c.mesh.Self()) {
		return
	}
	c.dropGroup(g)
	for q := range g.Members() {
		if _, hasCopy := c.local.Report(q.Group); hasCopy {
			c.Changed(q.Group) // It has missed its removal, and the leader will answer with the proof.
		}
	}
}

// takeSummaries returns the summaries for the next batch of reports: of all groups, or else of the doubted ones.
func (c *Client) takeSummaries(all bool) (summaries []protocol.GroupSummary) {
	ids := c.doubted
	c.doubted = nil
	if all {
		ids = append(c.groups.IDs(), ids...)
	}
	for _, id := range ids {
		summaries = append(summaries, protocol.Summarize(id, c.groups.Get(id)))
	}
	return summaries
}

// inventory lists the node's copies, and the members of its placement groups whether or not they have one. A shelf stands for its seats.
// The members of a group are together, which is the order in which the leader takes reports fastest.
func (c *Client) inventory() []ident.Group {
	ids := slices.DeleteFunc(c.local.Groups(), func(id ident.Group) bool { return c.groupOf[id] != nil })
	for g := range c.groups.All() {
		ids = append(ids, slices.DeleteFunc(g.MemberIDs(), c.local.IsAboard)...)
	}
	return ids
}

// isSummarized reports whether the summaries of placement groups say all that a report would.
func (c *Client) isSummarized(r *meta.Report) bool {
	if r.Replica == 0 || r.Leading || r.Leaderless {
		return false
	}
	for seat := range r.Seats.All {
		if c.groupOf[seat.Group] == nil {
			return false
		}
	}
	return r.IsOfShelf() || c.groupOf[r.Group] != nil
}
