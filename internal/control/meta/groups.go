package meta

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-mq/drover/internal/base/flat"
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
	return q.FollowInto(new(Queue), group)
}

// FollowInto is Follow for a caller that has room for the result.
func (q *Queue) FollowInto(next, group *Queue) *Queue {
	if group.Revision <= q.Shared.Revision {
		return q
	}
	*next = *q
	next.Revision += group.Revision - q.Shared.Revision
	next.Generation += group.Generation - q.Shared.Generation
	next.Settled = next.Generation - (group.Generation - group.Settled)
	next.Desired, next.Leaving, next.Shared = group.Desired, group.Leaving, group.asShared()
	return next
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

// PlacementGroup is a placement group as the metadata has it.
type PlacementGroup struct {
	Record *Queue
	// members has a copy of each one's slot. Their records lie far apart, so a pass over those would wait for memory at each.
	members  flat.Map[ident.Group, slot]
	checksum uint64
}

// Len counts the members.
func (g *PlacementGroup) Len() int { return g.members.Len() }

// Checksum covers which queues are members, and every change to one of their records. A change of the group's placement leaves it alone.
func (g *PlacementGroup) Checksum() uint64 { return g.checksum }

// MemberIDs returns the members in order.
func (g *PlacementGroup) MemberIDs() []ident.Group { return g.members.Keys() }

func (g *PlacementGroup) add(id ident.Group, like *Queue, s slot) {
	g.checksum += like.memberHash(id)
	g.members.Put(id, s, nil)
}

// memberHash is what a record adds to a checksum. It takes the ID apart, since Like leaves that out.
func (q *Queue) memberHash(id ident.Group) uint64 {
	if q == nil {
		return 0
	}
	return memberHash(id, q.Revision-q.Shared.Revision, q.Generation-q.Shared.Generation, q)
}

func memberHash(id ident.Group, revisionOffset, generationOffset uint64, profile *Queue) uint64 {
	var b [32]byte
	for i, n := range [...]uint64{uint64(id), revisionOffset, generationOffset, profile.SettingsSince.Latest()} {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	return xxhash.Sum64(b[:])
}

// Members has the records of a placement group's members, as a node keeps them. They may be behind the group's: see Follow.
type Members struct {
	Records
	checksum uint64
}

// Checksum is as in PlacementGroup.
func (m *Members) Checksum() uint64 { return m.checksum }

// Put adds a member, or replaces its record.
func (m *Members) Put(q *Queue) {
	m.checksum += q.memberHash(q.Group) - m.Like(q.Group).memberHash(q.Group)
	m.Records.Put(q)
}

// Delete removes a member.
func (m *Members) Delete(id ident.Group) {
	m.checksum -= m.Like(id).memberHash(id)
	m.Records.Delete(id)
}

// putPlacement publishes the next revision of such a record.
func (s *State) putPlacement(q Queue) {
	if !q.IsPlacementGroup() {
		s.putQueue(q)
		return
	}
	q.Revision++
	s.changeGroup(s.Queues.groups[q.Group], &q)
}

// changeGroup replaces a group's record. Nil deletes the group.
func (s *State) changeGroup(g *PlacementGroup, next *Queue) {
	s.changes.Queues = append(s.changes.Queues, QueueChange{g.Record, next})
	s.Queues.indexGroup(g, next)
}

// dropEmptyGroup deletes the group of a record that has been replaced, if it was the last member.
func (s *State) dropEmptyGroup(old *Queue) {
	if old.IsGrouped() && s.Queues.groups[old.Shared.Group].Len() == 0 {
		s.changeGroup(s.Queues.groups[old.Shared.Group], nil)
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
	return q.Group != ident.MetaGroup && q.isLongLived() && q.Settled == q.Generation && !q.LacksCopies()
}

func (q *Queue) isLongLived() bool { return !q.Temporary() && !q.AutoDelete }

// MayJoinGroup reports whether the queue is of a kind that joins placement groups. Those that are meant to be short-lived never do.
func (c DeclareQueue) MayJoinGroup() bool { return c.Durable && !c.AutoDelete && c.Owner == Owner{} }

// joinGroup points a record at the smallest group with the same placement, or at a new one if all are full or moving.
// It reports whether it did. The caller must then put the record.
func (s *State) joinGroup(q *Queue) bool {
	if s.groupSizeMax < 2 || s.Upgrade.Active < version.Third || !q.MayJoinGroup() {
		return false
	}
	best := s.Queues.smallestAlike(q, s.groupSizeMax)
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
		if old := s.Queues.Record(id); old != nil {
			if q := *old; edit(&q) {
				s.putQueue(q)
				r.Changed = true
			}
		}
	}
	return r
}
