package meta

import (
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
)

// QueueTable is the part of the State that has the records of the queues and of the placement groups, and finds them by
// ID, name and node. It decides nothing.
type QueueTable struct {
	records Records // MetaGroup included
	groups  map[ident.Group]*PlacementGroup

	names      nameIndex
	placements Ordered[ident.Group, Queue] // the placement groups, and the queues that are in none
	alike      map[placementKey][]*PlacementGroup
	holdings   map[ident.Node]*holding
	closed     Ordered[ident.Group, Queue]
}

func newQueueTable() QueueTable {
	return QueueTable{groups: map[ident.Group]*PlacementGroup{}, alike: map[placementKey][]*PlacementGroup{}, holdings: map[ident.Node]*holding{}}
}

// Record returns the record of a queue or of the metadata group, or nil.
func (t *QueueTable) Record(g ident.Group) *Queue { return t.placed(t.records.Get(g)) }

// Records returns every such record in order of group, the metadata group's first. It decodes them all.
func (t *QueueTable) Records() []*Queue {
	records := make([]*Queue, 0, t.records.Len())
	for q := range t.records.All() {
		records = append(records, t.placed(q))
	}
	return records
}

// Lookup returns the record of the queue with the given name, or nil.
func (t *QueueTable) Lookup(name Name) *Queue { return t.Record(t.named(name.VHost, name.Name)) }

// named returns the ID of the queue with the given name, or zero.
func (t *QueueTable) named(vhost, name string) ident.Group {
	return t.names.find(&t.records, Name{vhost, name})
}

// Like is as in Records. A member's record may be behind its group's: see Follow.
func (t *QueueTable) Like(id ident.Group) *Queue { return t.records.Like(id) }

// LikeMember is Like for a queue that is likely to be in a placement group, and is much quicker for several of those.
func (t *QueueTable) LikeMember(g *PlacementGroup, id ident.Group) *Queue {
	if s := g.members.Value(id); s != (slot{}) {
		return t.records.likeSlot(s)
	}
	return t.Like(id)
}

// FreezeRecords returns the records for other goroutines to read. Those of members may be behind their groups'.
func (t *QueueTable) FreezeRecords() *Records { return t.records.Freeze() }

// Len counts the queues.
func (t *QueueTable) Len() int { return max(t.records.Len()-1, 0) }

// replace puts one record of a queue in the place of another. Either may be nil. The cost follows what has changed.
func (t *QueueTable) replace(old, q *Queue) {
	t.indexPlacement(unlessGrouped(old), unlessGrouped(q), 1)
	isRenamed := old == nil || q == nil || old.Name != q.Name
	if old != nil {
		t.unindex(old, q, isRenamed)
	}
	if q == nil {
		t.records.Delete(old.Group)
		return
	}
	t.records.Put(q)
	if isRenamed && q.Group != ident.MetaGroup {
		t.names.add(&t.records, hashName(q.VHost, []byte(q.Name)), q.Group)
	}
	if q.IsGrouped() {
		t.countHolders(t.groups[q.Shared.Group].Record, +1)
		t.groups[q.Shared.Group].add(q.Group, q, t.records.slots.Value(q.Group))
	}
	if q.Exclusive() {
		t.holding(q.Owner.Node).owned.Put(q.Group, q)
	}
	if q.Closed {
		t.closed.Put(q.Group, q)
	}
}

func (t *QueueTable) unindex(old, next *Queue, isRenamed bool) {
	if isRenamed {
		t.names.remove(old)
	}
	if old.IsGrouped() {
		g := t.groups[old.Shared.Group]
		t.countHolders(g.Record, -1)
		if g.checksum -= t.Like(old.Group).memberHash(old.Group); !next.IsGrouped() || next.Shared.Group != old.Shared.Group {
			g.members.Delete(old.Group)
		}
	}
	if old.Exclusive() {
		t.holding(old.Owner.Node).owned.Delete(old.Group)
	}
	if old.Closed {
		t.closed.Delete(old.Group)
	}
}

// smallestAlike returns the smallest settled group that is placed as q is, and has fewer than sizeMax members, or nil.
func (t *QueueTable) smallestAlike(q *Queue, sizeMax int) (best *PlacementGroup) {
	for _, g := range t.alike[placementKeyOf(q)] {
		isSmaller := best == nil || g.Len() < best.Len() || g.Len() == best.Len() && g.Record.Group < best.Record.Group
		if isSmaller && g.Len() < sizeMax && g.Record.Settled == g.Record.Generation {
			best = g
		}
	}
	return best
}

// holding indexes the records that name one node.
type holding struct {
	groups           Ordered[ident.Group, Queue] // the placements that have it in Desired or Leaving
	owned            Ordered[ident.Group, Queue] // exclusive to one of its connections
	desired, leaving int
}

func (t *QueueTable) holding(n ident.Node) *holding {
	h := t.holdings[n]
	if h == nil {
		h = new(holding)
		t.holdings[n] = h
	}
	return h
}

// Held returns, in order, the IDs of the records that have a node in Desired or Leaving. A placement group stands for its members.
func (t *QueueTable) Held(n ident.Node) []ident.Group { return t.holding(n).groups.IDs() }

// FreezeHeld returns those records, as a copy that the caller may change.
func (t *QueueTable) FreezeHeld(n ident.Node) *Ordered[ident.Group, Queue] {
	return t.holding(n).groups.Freeze()
}

// Owned returns, in order, the exclusive queues of a node's connections.
func (t *QueueTable) Owned(n ident.Node) []ident.Group { return t.holding(n).owned.IDs() }

// Load counts the records that have a node in Desired, and in Leaving.
func (t *QueueTable) Load(n ident.Node) (desired, leaving int) {
	h := t.holding(n)
	return h.desired, h.leaving
}

// indexPlacement replaces the record of a placement that so many queues have. Either may be nil.
func (t *QueueTable) indexPlacement(old, q *Queue, queues int) {
	if old != nil {
		t.countHolders(old, -queues)
		for _, n := range old.Holders() {
			if q == nil || !q.IsHeldBy(n) {
				t.holding(n).groups.Delete(old.Group)
			}
		}
		if q == nil {
			t.placements.Delete(old.Group)
		}
	}
	if q != nil {
		t.countHolders(q, +queues)
		for _, n := range q.Holders() {
			t.holding(n).groups.Put(q.Group, q)
		}
		t.placements.Put(q.Group, q)
	}
}

func (t *QueueTable) countHolders(q *Queue, sign int) {
	for _, n := range q.Desired {
		t.holding(n).desired += sign
	}
	for _, n := range q.Leaving {
		t.holding(n).leaving += sign
	}
}

// unlessGrouped returns nil for a member of a placement group.
func unlessGrouped(q *Queue) *Queue {
	if q.IsGrouped() {
		return nil
	}
	return q
}

// PlacementGroup returns the placement group with an ID, or nil. The next Apply may alter it.
func (t *QueueTable) PlacementGroup(id ident.Group) *PlacementGroup { return t.groups[id] }

// PlacementsFrom yields, in order from an ID on, the records of the placement groups and of the queues that are in none.
func (t *QueueTable) PlacementsFrom(id ident.Group) iter.Seq2[ident.Group, *Queue] {
	return t.placements.From(id)
}

// Placements counts those records.
func (t *QueueTable) Placements() int { return t.placements.Len() }

// placed returns the current form of a stored record, or nil for nil.
func (t *QueueTable) placed(q *Queue) *Queue {
	if !q.IsGrouped() {
		return q
	}
	return q.Follow(t.groups[q.Shared.Group].Record)
}

// placement returns the record of a queue or of a placement group, or nil.
func (t *QueueTable) placement(id ident.Group) *Queue {
	if g := t.groups[id]; g != nil {
		return g.Record
	}
	return t.Record(id)
}

func (t *QueueTable) indexGroup(g *PlacementGroup, next *Queue) {
	t.indexPlacement(g.Record, next, g.Len())
	if old := g.Record; old != nil {
		key := placementKeyOf(old)
		t.alike[key] = slices.DeleteFunc(t.alike[key], func(other *PlacementGroup) bool { return other == g })
		if len(t.alike[key]) == 0 {
			delete(t.alike, key)
		}
		delete(t.groups, old.Group)
	}
	g.Record = next
	if next != nil {
		key := placementKeyOf(next)
		t.groups[next.Group], t.alike[key] = g, append(t.alike[key], g)
	}
}

// groupRecords returns the records of all placement groups, in order.
func (t *QueueTable) groupRecords() (records []*Queue) {
	for _, id := range sortedKeys(t.groups) {
		records = append(records, t.groups[id].Record)
	}
	return records
}

func (t *QueueTable) restoreGroups(records []*Queue) bool {
	for _, q := range records {
		if q == nil || !q.IsPlacementGroup() || t.groups[q.Group] != nil {
			return false
		}
		t.indexGroup(new(PlacementGroup), q)
	}
	return true
}

// ClosedQueues returns the records that are Closed, oldest first.
func (t *QueueTable) ClosedQueues() []*Queue { return t.closed.Values() }

// restoreMembers adds records to their groups. It reports whether all of those exist, and none has the ID of a queue.
func (t *QueueTable) restoreMembers(u *unpacker) bool {
	groups, sizes := make([]*PlacementGroup, len(u.placingList)), map[*PlacementGroup]int{}
	for i, p := range u.placingList {
		if groups[i] = t.groups[p.shared.Group]; groups[i] == nil {
			return false
		}
		sizes[groups[i]] += p.members
		t.countHolders(groups[i].Record, p.members)
	}
	for _, m := range u.members {
		g := groups[m.placing]
		g.checksum += u.hashOf(m)
		if g.members.Put(m.id, slot{u.profileList[m.profile].key, u.placingList[m.placing].key}, nil); g.Len() == 1 {
			g.members.Expect(sizes[g])
		}
	}
	return !slices.ContainsFunc(sortedKeys(t.groups), t.records.Has)
}

// restoreNames adds them to the index of names.
func (t *QueueTable) restoreNames(u *unpacker) {
	var names nameBatch
	at := t.records.slots.Cursor()
	for _, m := range u.members {
		item, _ := at.Get(m.id)
		names.add(u.profileList[m.profile].VHost, item.Bytes, m.id)
	}
	t.names.addAll(&t.records, &names)
}
