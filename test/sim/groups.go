package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// grouping is what the Groups storm adds to a cluster.
type grouping struct {
	// placementGroups is as in core.Config.
	placementGroups int
	// spillsAsUsual keeps a few messages out of cold files, so that they travel with their shelf's offer.
	spillsAsUsual bool
	// boardAfter is as in core.Config.
	boardAfter time.Duration
	// leavesSeatsAlone is for scenes that wake them by hand.
	leavesSeatsAlone bool
	// records follows the metadata change by change, and not entry by entry.
	records meta.Ordered[ident.Group, meta.Queue]
	// placements has every revision of a queue's record that the metadata has committed.
	placements map[revision]*meta.Queue
}

type revision struct {
	group  ident.Group
	number uint64
}

// Groups plays one of the other storms with more queues, and so few placement groups that the queues share them.
func Groups(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2, 3, 6), placements: map[revision]*meta.Queue{}}
	if seed%3 == 2 {
		c.drawLastCell = func() ident.Cell { return ident.Cell(c.rand.IntN(cellsMax)) }
	}
	if seed%7 == 6 {
		return c.runUpgrade((*cluster).shareGroups)
	}
	storms := []func(*cluster){func(*cluster) {}, (*cluster).ambush, (*cluster).regroups, (*cluster).blackouts, (*cluster).sicken}
	return c.run(func(c *cluster) {
		c.shareGroups()
		storms[seed%uint64(len(storms))](c)
	})
}

// shareGroups adds idle queues, queues that come and go, and a policy that keeps changing their records.
func (c *cluster) shareGroups() {
	for i := range 2 * c.shape.nodes {
		c.idleQueue(fmt.Sprint("member", i))
	}
	for i := range 3 {
		c.comeAndGo(fmt.Sprint("member-visiting", i))
	}
	c.repeat(pick(c, time.Second, 5*time.Second, 20*time.Second), func() {
		limit := amqp.Table{"max-length": int64(1_000_000 + c.rand.IntN(1000))}
		c.order(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "members", Pattern: "^member.*[02468]$", ApplyTo: "queues", Definition: limit}})
	})
	c.repeat(100*time.Millisecond, c.checkRecords)
}

// comeAndGo keeps declaring a queue, and deleting it a while later.
func (c *cluster) comeAndGo(name string) {
	c.cycle(func(next func()) {
		c.insist("declare "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
		}, func() {
			c.After(c.between(0, 5*time.Second), func() {
				c.insist("delete "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
					ch.DeleteQueue(name, false, false, func(_ int, err *amqp.Error) { done(err) })
				}, next)
			})
		})
	})
}

// changedQueues returns the changes of queues that a change of a record stands for.
func (c *cluster) changedQueues(change meta.QueueChange) (changes []meta.QueueChange) {
	old, q := change.Old, change.New
	switch {
	case (old == nil || !old.IsPlacementGroup()) && (q == nil || !q.IsPlacementGroup()):
		changes = append(changes, change)
		if old != nil && q != nil && old.Shared.Group != q.Shared.Group {
			c.counts[fmt.Sprintf("queues regrouped, from a group: %t, to one: %t", old.IsGrouped(), q.IsGrouped())]++
		}
	case old != nil && q != nil:
		for _, member := range c.records.Values() {
			if member.Shared.Group == q.Group {
				changes = append(changes, meta.QueueChange{Old: member, New: member.Follow(q)})
			}
		}
		c.counts[fmt.Sprint("changes of placement groups, of several queues: ", len(changes) > 1)]++
	}
	for _, change := range changes {
		c.noteRecord(change)
	}
	return changes
}

func (c *cluster) noteRecord(change meta.QueueChange) {
	if change.New == nil {
		c.records.Delete(change.Old.Group)
		return
	}
	c.records.Put(change.New.Group, change.New)
	if q := change.New; q.IsGrouped() && change.Old != nil && q.Settled != change.Old.Settled {
		if a := c.groups[q.Group]; a == nil || a.config().Generation != q.Generation {
			c.failf("the record of group %d has settled, and its queue has not", q.Group)
		}
	}
	if c.placements != nil {
		c.placements[revision{change.New.Group, change.New.Revision}] = change.New
	}
}

// checkRecords requires that no node has derived a placement which was never committed.
func (c *cluster) checkRecords() {
	for _, n := range c.where((*node).running) {
		for _, id := range c.records.IDs() {
			have := n.Steward.Record(id)
			if have == nil || id == ident.MetaGroup {
				continue
			}
			want := c.placements[revision{id, have.Revision}]
			if want == nil || want.Generation != have.Generation || want.Settled != have.Settled || want.Settings != have.Settings || !slices.Equal(want.Holders(), have.Holders()) {
				c.failf("%s has a record of group %d that was never committed: %+v", n.name, id, have)
			}
		}
	}
}

// recordUnrest says which holder lacks the current record of a queue in a placement group, if any does.
func (c *cluster) recordUnrest(q *meta.Queue) string {
	for _, id := range q.Desired {
		if have := c.disks[id].node.Steward.Record(q.Group); q.IsGrouped() && (have == nil || have.Revision != q.Revision) {
			return "has an old record on " + c.name(id)
		}
	}
	return ""
}
