package meta

import (
	"cmp"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/member"
)

// In a large cluster, queues share their desired placement in placement groups. See docs/internals/placement-groups.md.
//
// A placement group has a record like a queue's, without a name or any copies. Place and Settle change that record, and
// this means exactly what the same command would have meant for each member. The members' stored records are not rewritten:
// Follow derives the current one. So code that reads a queue's record need not know whether it is in a group.
//
// A queue joins a group only while both are settled on the same nodes, so joining and leaving move no copy.
// Their counters must also be in the same era, so that a Rewind needs to change only the group's record.
// Any change to the placement of a single member takes it out of its group.

// Shared ties a record to a placement group. It is zero for a queue with a placement of its own.
type Shared struct {
	// Group is the placement group's ID. In the group's own record, the other fields are zero.
	Group ident.Group
	// Revision and Generation are those of the group that the queue's record reflects.
	Revision, Generation uint64
}

// IsPlacementGroup reports whether the record is that of a placement group.
func (q *Queue) IsPlacementGroup() bool { return q.Shared.Group != 0 && q.Shared.Group == q.Group }

// IsGrouped reports whether the record is that of a member of a placement group. It is false for nil.
func (q *Queue) IsGrouped() bool { return q != nil && q.Shared.Group != 0 && q.Shared.Group != q.Group }

// PlacedAs returns the ID under which the queue is placed: its placement group's, or else its own.
func (q *Queue) PlacedAs() ident.Group { return cmp.Or(q.Shared.Group, q.Group) }

// Follow returns a member's record with the placement of its group. It returns q itself if that is at least as new.
func (q *Queue) Follow(group *Queue) *Queue {
	if group.Revision <= q.Shared.Revision {
		return q
	}
	next := *q
	next.Revision += group.Revision - q.Shared.Revision
	next.Generation += group.Generation - q.Shared.Generation
	next.Settled = next.Generation - (group.Generation - group.Settled)
	next.Desired, next.Leaving, next.Shared = group.Desired, group.Leaving, group.asShared()
	return &next
}

// GroupRecord returns the record of a member's placement group, as it was at the revision that the member's reflects.
func (q *Queue) GroupRecord() *Queue {
	s := q.Shared
	return &Queue{
		Group: s.Group, Shared: Shared{Group: s.Group}, Durable: true, Copies: q.Copies,
		Revision: s.Revision, Generation: s.Generation, Settled: s.Generation - (q.Generation - q.Settled), Desired: q.Desired, Leaving: q.Leaving,
	}
}

func (q *Queue) asShared() Shared { return Shared{q.Group, q.Revision, q.Generation} }

// PlacementGroup is a placement group with its members, as the metadata or a node has it.
type PlacementGroup struct {
	Record   *Queue
	members  Ordered[ident.Group, Queue]
	checksum uint64
}

// Len counts the members.
func (g *PlacementGroup) Len() int { return g.members.Len() }

// Checksum covers which queues are members, and every change to one of their records. A change of the group's placement leaves it alone.
func (g *PlacementGroup) Checksum() uint64 { return g.checksum }

// Members yields the members' records in order. They may be behind the group's: see Follow. The caller may Put newer ones as it goes.
func (g *PlacementGroup) Members() iter.Seq[*Queue] { return g.members.All() }

// MemberIDs returns the members in order.
func (g *PlacementGroup) MemberIDs() []ident.Group { return g.members.IDs() }

// Member returns a member's record, or nil.
func (g *PlacementGroup) Member(id ident.Group) *Queue { return g.members.Get(id) }

// Put adds a member, or replaces its record.
func (g *PlacementGroup) Put(q *Queue) {
	g.checksum += q.memberHash() - g.members.Get(q.Group).memberHash()
	g.members.Put(q.Group, q)
}

// Delete removes a member.
func (g *PlacementGroup) Delete(id ident.Group) {
	g.checksum -= g.members.Get(id).memberHash()
	g.members.Delete(id)
}

func (q *Queue) memberHash() uint64 {
	if q == nil {
		return 0
	}
	var b [32]byte
	for i, n := range [...]uint64{uint64(q.Group), q.Revision - q.Shared.Revision, q.Generation - q.Shared.Generation, q.SettingsSince.Latest()} {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	return xxhash.Sum64(b[:])
}

// PlacementGroup returns the placement group with an ID, or nil. The next Apply may alter it.
func (s *State) PlacementGroup(id ident.Group) *PlacementGroup { return s.groups[id] }

// Member returns the stored record of a queue that is in a placement group, or nil. It may be behind the group's: see Follow.
func (s *State) Member(id ident.Group) *Queue {
	if q := s.queues.Get(id); q.IsGrouped() {
		return q
	}
	return nil
}

// PrefetchMax is the most records that one call of Prefetch takes.
const PrefetchMax = 32

// Prefetch reads the parts of some records that a report is checked against, so that they are in the processor's cache.
// In a large catalog each is a miss. Here the misses overlap, and between the reports they could not.
func (s *State) Prefetch(ids []ident.Group) {
	var records [PrefetchMax]*Queue
	for i, id := range ids {
		records[i] = s.queues.Get(id)
	}
	var sum uint64
	for _, q := range records[:len(ids)] {
		if q != nil {
			sum += uint64(q.Group+q.Shared.Group) + q.Generation + q.Recovery.Begun + q.SettingsSince[0] + uint64(len(q.Settings.DeadLetterExchange))
		}
	}
	runtime.KeepAlive(sum)
}

// PlacementsFrom yields, in order from an ID on, the records of the placement groups and of the queues that are in none.
func (s *State) PlacementsFrom(id ident.Group) iter.Seq2[ident.Group, *Queue] {
	return s.placements.From(id)
}

// Placements counts those records.
func (s *State) Placements() int { return s.placements.Len() }

// placed returns the current form of a stored record, or nil for nil.
func (s *State) placed(q *Queue) *Queue {
	if !q.IsGrouped() {
		return q
	}
	return q.Follow(s.groups[q.Shared.Group].Record)
}

// placement returns the record of a queue or of a placement group, or nil.
func (s *State) placement(id ident.Group) *Queue {
	if g := s.groups[id]; g != nil {
		return g.Record
	}
	return s.Record(id)
}

// putPlacement publishes the next revision of such a record.
func (s *State) putPlacement(q Queue) {
	if !q.IsPlacementGroup() {
		s.putQueue(q)
		return
	}
	q.Revision++
	s.changeGroup(s.groups[q.Group], &q)
}

// changeGroup replaces a group's record. Nil deletes the group.
func (s *State) changeGroup(g *PlacementGroup, next *Queue) {
	s.changes.Queues = append(s.changes.Queues, QueueChange{g.Record, next})
	s.indexGroup(g, next)
}

func (s *State) indexGroup(g *PlacementGroup, next *Queue) {
	s.indexPlacement(g.Record, next, g.Len())
	if old := g.Record; old != nil {
		key := placementKeyOf(old)
		s.alike[key] = slices.DeleteFunc(s.alike[key], func(other *PlacementGroup) bool { return other == g })
		if len(s.alike[key]) == 0 {
			delete(s.alike, key)
		}
		delete(s.groups, old.Group)
	}
	g.Record = next
	if next != nil {
		key := placementKeyOf(next)
		s.groups[next.Group], s.alike[key] = g, append(s.alike[key], g)
	}
}

// indexMember replaces a queue's record among the members of the groups. Either may be nil, or in no group.
func (s *State) indexMember(old, q *Queue) {
	if old.IsGrouped() {
		g := s.groups[old.Shared.Group]
		s.countHolders(g.Record, -1)
		if !q.IsGrouped() || q.Shared.Group != old.Shared.Group {
			g.Delete(old.Group)
		}
	}
	if q.IsGrouped() {
		g := s.groups[q.Shared.Group]
		s.countHolders(g.Record, +1)
		g.Put(q)
	}
}

// dropEmptyGroup deletes the group of a record that has been replaced, if it was the last member.
func (s *State) dropEmptyGroup(old *Queue) {
	if old.IsGrouped() && s.groups[old.Shared.Group].Len() == 0 {
		s.changeGroup(s.groups[old.Shared.Group], nil)
	}
}

// placementKey is the same for placements that have the same nodes and the same preferred leader, and whose counters are in the same era.
type placementKey struct {
	era    uint64
	copies int
	nodes  [VotersMax]ident.Node
}

func placementKeyOf(q *Queue) placementKey {
	key := placementKey{era: member.Era(q.Generation), copies: q.Copies}
	copy(key.nodes[:], q.Desired)
	slices.Sort(key.nodes[1:])
	return key
}

// MayJoinGroup reports whether the queue could join a placement group now.
func (q *Queue) MayJoinGroup() bool {
	return q.Group != ident.MetaGroup && !q.Temporary() && !q.AutoDelete && q.Settled == q.Generation && !q.LacksCopies()
}

// MayJoinGroup reports whether the queue is of a kind that joins placement groups. Those that are meant to be short-lived never do.
func (c DeclareQueue) MayJoinGroup() bool { return c.Durable && !c.AutoDelete && c.Owner == Owner{} }

// joinGroup points a record at the smallest group with the same placement, or at a new one if all are full or moving.
// It reports whether it did. The caller must then put the record.
func (s *State) joinGroup(q *Queue) bool {
	if s.groupSizeMax < 2 || s.Upgrade.Active < version.Third || !q.MayJoinGroup() {
		return false
	}
	var best *PlacementGroup
	for _, g := range s.alike[placementKeyOf(q)] {
		isSmaller := best == nil || g.Len() < best.Len() || g.Len() == best.Len() && g.Record.Group < best.Record.Group
		if isSmaller && g.Len() < s.groupSizeMax && g.Record.Settled == g.Record.Generation {
			best = g
		}
	}
	if best == nil {
		id, first := s.Groups.issue(s.leap), member.EraStart(q.Generation)+1
		best = new(PlacementGroup)
		s.changeGroup(best, &Queue{Group: id, Shared: Shared{Group: id}, Durable: true, Copies: q.Copies, Revision: first, Generation: first, Settled: first, Desired: q.Desired})
	}
	q.Desired, q.Shared = best.Record.Desired, best.Record.asShared()
	return true
}

// GroupQueues puts queues into placement groups, or into smaller ones. It passes over those that cannot join one now.
// It and UngroupQueues come only from the controller, and need version.Third.
type GroupQueues struct{ Queues []ident.Group }

// UngroupQueues gives queues placements of their own.
type UngroupQueues struct{ Queues []ident.Group }

func (c GroupQueues) apply(s *State) (Result, *Error) {
	return s.editQueues(c.Queues, s.joinGroup), nil
}

func (c UngroupQueues) apply(s *State) (Result, *Error) {
	return s.editQueues(c.Queues, func(q *Queue) bool {
		was := q.IsGrouped()
		q.Shared = Shared{}
		return was
	}), nil
}

// editQueues publishes those of some records that edit says it has changed.
func (s *State) editQueues(ids []ident.Group, edit func(*Queue) bool) (r Result) {
	for _, id := range ids {
		if old := s.Record(id); old != nil {
			if q := *old; edit(&q) {
				s.putQueue(q)
				r.Changed = true
			}
		}
	}
	return r
}

// groupRecords returns the records of all placement groups, in order.
func (s *State) groupRecords() (records []*Queue) {
	for _, id := range sortedKeys(s.groups) {
		records = append(records, s.groups[id].Record)
	}
	return records
}

func (s *State) restoreGroups(records []*Queue) bool {
	for _, q := range records {
		if q == nil || !q.IsPlacementGroup() || s.groups[q.Group] != nil {
			return false
		}
		s.indexGroup(new(PlacementGroup), q)
	}
	return true
}
