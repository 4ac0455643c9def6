package meta

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Note adds to the audit list something that an operator does outside the metadata.
type Note struct {
	By, Action string
	Nodes      []string
	// Dismiss are the Rivals that the operator goes on without.
	Dismiss []ident.Node `cbor:",omitempty"`
}

// Rewind tells the state that entries may have been lost: it was recovered from
// Survivor alone (multiraft.Replica.Revive), or went on without a silent voter.
type Rewind struct {
	// EraStart is above every counter that those entries can have reached.
	EraStart uint64
	Survivor ident.Node
	By       string
}

// Presume precedes the entries that a recovery applies without knowing whether they were committed, and
// Rewind follows them. A deletion among them removes the record, but is no reason to erase a copy.
type Presume struct{}

// Recovery is what the metadata knows of a queue's recoveries from a minority, and of its waivers. It is zero if there were none.
type Recovery struct {
	// Begun is the latest Reserved in whose era a leader has reported. The copies of earlier eras were given up.
	Begun uint64
	// Reserved starts the era of the latest ReserveEra, which Node was to begin. It may never have done so.
	Reserved uint64
	Node     ident.Node
	// Waived starts the highest other era in which a leader has reported. The eras of waivers
	// have no order, so it shows only that some copy was given up, and not which.
	Waived uint64
}

// AcceptsSeal reports whether a seal that a copy has in the given term means that the queue is deleted.
// A copy that was given up may have been sealed in a history that the queue has left.
func (q *Queue) AcceptsSeal(term uint64) bool {
	beforeWaiver := q.Recovery.Waived > 0 && member.Era(term) == 0
	return term >= q.Recovery.Begun && !beforeWaiver || q.Temporary()
}

// ReserveEra chooses the era for the recovery of a queue, and returns it as
// Result.EraStart. It is above that of every earlier recovery of the queue, even
// one that no surviving copy has heard of, so the later recovery always wins.
type ReserveEra struct {
	Group ident.Group
	// Generation and Reserved are those of the record whose holders were asked. So of
	// two recoveries that knew nothing of each other, only one goes ahead.
	Generation, Reserved uint64
	// Node is to begin the era. It becomes a holder, so that the next recovery asks it.
	Node ident.Node
	// Above is the greatest term or version that a surviving copy has.
	Above  uint64
	Random uint64
	// Asked are the nodes that were asked for their copies. Only the controller looks at them.
	Asked []ident.Node `cbor:",omitempty"`
}

// BeginEra records that a queue has had a leader in the era of a recovery, or of a waiver.
type BeginEra struct {
	Group  ident.Group
	Start  uint64
	Waiver bool
}

// Readmit gives a record back to a group whose declaration was lost. Of Queue, only
// the declaration, VHostID, Renamed, Closed, Abandoned, FormerPolicies, Group, Desired, Generation and Revision count. The controller fills in its Match, and Digest.
type Readmit struct {
	Queue  *Queue
	Digest policy.Digest `cbor:",omitempty"`
}

// Overtake moves a record past a generation or a revision that its group has carried out, and that
// the metadata has lost. The group would otherwise ignore the placements or the settings that follow.
type Overtake struct {
	Group   ident.Group
	Counter uint64
}

// Retain makes a retired node a holder of a queue, and so has it drain again. Lost entries had put it back to work, and moved a copy there.
type Retain struct {
	Group ident.Group
	Node  ident.Node
}

func (c Note) apply(s *State) (Result, *Error) {
	s.Audit.note(c.By, c.Action, c.Nodes)
	s.dismiss(c.Dismiss)
	return Result{Changed: true}, nil
}

func (c ReserveEra) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	switch {
	case old == nil:
		return Result{}, Errorf(NotFound, "the queue has been deleted")
	case old.Generation != c.Generation || old.Recovery.Reserved != c.Reserved:
		return Result{}, Errorf(Refused, "the queue was recovered or placed anew meanwhile: run the command again if it is still blocked")
	case !s.Nodes.canTake([]ident.Node{c.Node}, old.Holders()):
		return Result{}, Errorf(Refused, "the node that was to carry on is drained: run `drover undrain` on it first")
	}
	q := *old
	// The metadata's own era is above the reservations that a Rewind lost.
	q.Recovery.Reserved = member.RecoveryEra(max(c.Above, q.Recovery.Reserved, q.Recovery.Begun, s.EraStart), c.Random)
	q.Recovery.Node = c.Node
	if !slices.Contains(q.Holders(), c.Node) {
		q.Generation++
		q.Leaving = append(slices.Clone(q.Leaving), c.Node)
	}
	s.putQueue(q)
	return Result{Changed: true, EraStart: q.Recovery.Reserved}, nil
}

func (c BeginEra) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	if old == nil || old.Recovery.Begun >= c.Start || c.Waiver && old.Recovery.Waived >= c.Start {
		return Result{}, nil
	}
	q := *old
	if c.Waiver {
		q.Recovery.Waived = c.Start
	} else {
		q.Recovery.Begun = c.Start
	}
	s.putQueue(q)
	return Result{Changed: true}, nil
}

func (c Overtake) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	if old == nil || old.Generation >= c.Counter {
		return Result{}, nil
	}
	q := *old
	q.leapPast(c.Counter)
	s.putQueue(q)
	return Result{Changed: true}, nil
}

// MayHaveStrayed reports whether lost entries may have put copies of a queue on nodes that its record does not name.
func (s *State) MayHaveStrayed(q *Queue) bool { return q.UnsettledSince(s.EraStart) }

// PredatesRewind reports whether the queue, or its placement group, was there when the metadata lost entries.
func (q *Queue) PredatesRewind() bool { return member.Era(q.Generation) > 0 }

// UnsettledSince reports whether the queue was there when an era of the metadata began, and has not settled since.
func (q *Queue) UnsettledSince(eraStart uint64) bool {
	return q.Group != ident.MetaGroup && q.Settled < eraStart && eraStart <= q.Generation
}

func (c Retain) apply(s *State) (Result, *Error) {
	old := s.Queues.Record(c.Group)
	if n, _ := s.Nodes.Get(c.Node); old == nil || !s.MayHaveStrayed(old) || n.State < Draining || slices.Contains(old.Holders(), c.Node) {
		return Result{}, nil
	}
	s.reopenDrain(c.Node, forForgottenCopies)
	q := *old
	q.Generation++
	q.Leaving = append(slices.Clone(q.Leaving), c.Node)
	s.putQueue(q)
	return Result{Changed: true}, nil
}

const forForgottenCopies = "for copies that the metadata had forgotten"

// reopenDrain takes back the claim that a node which is drained or removed holds nothing. It is then
// asked and waited for like any other, and is drained once more when its copies have moved.
func (s *State) reopenDrain(id ident.Node, why string) {
	n, _ := s.Nodes.Get(id)
	if n.State < Drained {
		return
	}
	if !n.IsFirst() {
		n, _ = s.Nodes.firstCell(n)
	}
	defer s.Nodes.alignCells(n.Name)
	if n.State == Removed {
		holder, held := s.Nodes.Holder(n.Name)
		if n.State, n.Superseded = Drained, held; held {
			n.State = holder.State // Another disk has its name, and keeps it.
		}
		s.Nodes.putNode(n)
	}
	s.editNodes([]Node{n}, "drover", "drain again, "+why, func(n *Node) { n.State = min(n.State, Draining) })
}

// leapPast moves the record's counters to an era after their own and that of counter. Lost entries can have reached neither.
func (q *Queue) leapPast(counter uint64) {
	q.Generation = member.NextEra(max(counter, q.Generation, q.Revision), 0)
	q.Revision = q.Generation
}

func (Presume) apply(s *State) (Result, *Error) {
	s.presuming = true
	return Result{}, nil
}

// apply moves every counter that others remember past whatever they remember.
func (c Rewind) apply(s *State) (Result, *Error) {
	s.presuming = false
	if c.EraStart <= s.EraStart {
		return Result{}, nil // An earlier leader of the same era proposed it too.
	}
	s.EraStart, s.VHosts.Routes, s.Leased = c.EraStart, c.EraStart, true
	s.rights.rewind(c.EraStart)
	for _, name := range sortedKeys(s.VHosts.vhosts) {
		exchanges := s.VHosts.vhosts[name].exchanges
		for _, name := range sortedKeys(exchanges) {
			s.VHosts.rerouted(exchanges[name], nil, false)
		}
	}
	// A group that acted on a forgotten placement would refuse any older one.
	for _, old := range s.Queues.placements.Values() {
		q := *old
		q.leapPast(c.EraStart - 1)
		if q.IsPlacementGroup() {
			// Its members are in its era, so a step of whole eras takes all of them to the new one.
			step := q.Generation - member.EraStart(old.Generation)
			q.Generation, q.Revision = old.Generation+step, old.Revision+step
		}
		s.putPlacement(q)
	}
	s.Registry.rewindRegistrations()
	if survivor, recovered := s.Nodes.Get(c.Survivor); recovered {
		s.Audit.note(c.By, "recover the metadata from one copy", []string{survivor.Name})
		s.awaitRoutes()
	}
	return Result{Changed: true}, nil
}

// RerouteWait follows a recovery of the metadata, and the return of a forgotten queue that has dead letters. Exchanges and
// bindings may have been forgotten too. So for that long a dead letter without a route is kept, as with at-least-once. It then goes to QuarantineQueue.
const RerouteWait = time.Hour

func (s *State) awaitRoutes() {
	s.RoutesDueMillis, s.changes.Cluster = s.now.Add(RerouteWait).UnixMilli(), true
}

func (c Readmit) apply(s *State) (Result, *Error) {
	if c.Queue == nil || !s.Forgot(c.Queue.Group) {
		return Result{}, nil
	}
	if err := s.VHosts.checkMatch(c.Queue.VHost, c.Queue.Match, c.Digest); err != nil {
		return Result{}, err
	}
	declared := c.Queue.Declaration()
	declared.Owner, declared.Declarer = c.Queue.Owner, c.Queue.Declarer
	declared.Name = c.Queue.FirstName()
	q := s.newRecord(declared)
	q.Group, q.Settings = c.Queue.Group, c.Queue.Settings // takeUp keeps what is fixed of those.
	q.Settings.Still = false                              // The restore that held it is forgotten too.
	q.Abandoned, q.FormerPolicies, q.HidesAttempts = c.Queue.Abandoned, c.Queue.FormerPolicies, c.Queue.HidesAttempts
	if strings.HasPrefix(q.Name, DelayQueuePrefix) {
		q.Settings = q.delaySettings()
	}
	q.Desired = without(c.Queue.Desired, func(id ident.Node) bool { _, known := s.Nodes.Get(id); return !known })
	if !s.Nodes.canTake(q.Desired, q.Desired) {
		return Result{}, Errorf(Unavailable, "no node that holds queue '%s' has joined yet", q.Name)
	}
	for _, id := range q.Desired {
		s.reopenDrain(id, forForgottenCopies)
	}
	if q.VHostID = c.Queue.VHostID; s.VHosts.vhosts[q.VHost] != nil && s.VHostIDs[q.VHost] != q.VHostID {
		q.VHost = fmt.Sprintf("%.200s.recovered-%d", q.VHost, q.VHostID)
		declared.VHost = q.VHost
	}
	if s.VHosts.vhosts[q.VHost] == nil {
		s.addVHost(q.VHost, q.VHostID)
	}
	if s.Queues.Lookup(Name{q.VHost, q.Name}) != nil {
		q.Name = fmt.Sprintf("%.200s.recovered-%d", q.Name, q.Group)
	}
	q.Renamed = c.Queue.Renamed || q.VHost != c.Queue.VHost || q.Name != c.Queue.Name
	declared.Match = c.Queue.Match
	q.takeUp(s.Resolve(declared))
	if s.Upgrade.Active >= version.Fourth { // The copies of a queue that an earlier release made have not kept this.
		q.Settings.ActiveYields = q.mayYield()
	}
	s.noteNewName(s.VHosts.vhosts[q.VHost], q.VHost, q.Name)
	q.leapPast(max(s.EraStart, c.Queue.Generation, c.Queue.Revision))
	s.Groups.adopt(q.Group)
	s.VHosts.awaitBindings(&q)
	if q.Settings.DeadLetter && !q.Delays() {
		s.awaitRoutes()
	}
	action := fmt.Sprintf("take back queue %q of vhost %q, without its bindings", q.Name, q.VHost)
	s.Audit.record(AuditEntry{Time: s.now, By: "drover", Action: action, OfReadmission: true})
	if s.putQueue(q); c.Queue.HasEnded() && s.Upgrade.Active >= version.Fifth {
		s.closeRecord(*s.Queues.Record(q.Group), true)
	}
	return Result{Changed: true, Queue: s.Queues.Record(q.Group)}, nil
}
