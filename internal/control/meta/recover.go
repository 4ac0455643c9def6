package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Note adds to the audit list something that an operator does outside the metadata.
type Note struct {
	By, Action string
	Nodes      []string
}

// Rewind tells the state that entries may have been lost: it was recovered from
// Survivor alone (multiraft.Replica.Revive), or went on without a silent voter.
type Rewind struct {
	// EraStart is above every counter that those entries can have reached.
	EraStart uint64
	Survivor ident.Node
	By       string
}

// ReserveEra chooses the era for the recovery of a queue, and returns it as
// Result.EraStart. It is above that of every earlier recovery of the queue, even
// one that no surviving copy has heard of, so the later recovery always wins.
type ReserveEra struct {
	Group ident.Group
	// Above is the greatest term or version that a surviving copy has.
	Above  uint64
	Random uint64
}

// Readmit gives a record back to a group that a Rewind forgot. Of Queue, only
// the declaration, Group and Desired count.
type Readmit struct{ Queue *Queue }

// groupSpan is the group IDs from From up to, but not including, To.
type groupSpan struct{ From, To ident.Group }

func (c Note) apply(s *State) (Result, *Error) {
	s.note(c.By, c.Action, c.Nodes)
	return Result{Changed: true}, nil
}

func (c ReserveEra) apply(s *State) (Result, *Error) {
	if s.Record(c.Group) == nil {
		return Result{}, Errorf(NotFound, "the queue has been deleted")
	}
	// NextGroup is in the metadata's own era, which is above the reservations that a Rewind lost.
	start := member.RecoveryEra(max(c.Above, s.Eras[c.Group], uint64(s.NextGroup)), c.Random)
	if s.Eras == nil {
		s.Eras = map[ident.Group]uint64{}
	}
	s.Eras[c.Group] = start
	return Result{Changed: true, EraStart: start}, nil
}

// apply moves every counter that others remember past whatever they remember.
func (c Rewind) apply(s *State) (Result, *Error) {
	if ident.Group(c.EraStart) <= s.NextGroup {
		return Result{}, nil // An earlier leader of the same era proposed it too.
	}
	s.Forgotten = append(s.Forgotten, groupSpan{s.NextGroup, ident.Group(c.EraStart)})
	s.NextGroup, s.Routes, s.Leased = ident.Group(c.EraStart), c.EraStart, true
	s.editAccess(func(a *Access) { a.Version = c.EraStart })
	for _, name := range sortedKeys(s.vhosts) {
		exchanges := s.vhosts[name].exchanges
		for _, name := range sortedKeys(exchanges) {
			s.rerouted(exchanges[name], nil, false)
		}
	}
	// A group that acted on a forgotten placement would refuse any older one.
	for _, old := range s.Records() {
		q := *old
		q.Generation, q.Revision = c.EraStart, c.EraStart
		s.putQueue(q)
	}
	s.rewindRegistrations()
	if survivor, recovered := s.Node(c.Survivor); recovered {
		s.note(c.By, "recover the metadata from one copy", []string{survivor.Name})
	}
	return Result{Changed: true}, nil
}

// Forgot reports whether a group may have been declared in entries that a Rewind
// lost. That it has no record is then no proof that it was deleted.
func (s *State) Forgot(g ident.Group) bool { return s.forgottenSpan(g) >= 0 }

func (s *State) forgottenSpan(g ident.Group) int {
	return slices.IndexFunc(s.Forgotten, func(span groupSpan) bool { return span.From <= g && g < span.To })
}

func (c Readmit) apply(s *State) (Result, *Error) {
	if c.Queue == nil || !s.Forgot(c.Queue.Group) {
		return Result{}, nil
	}
	declared := c.Queue.Declaration()
	declared.Owner = c.Queue.Owner
	q := declared.record()
	q.Group, q.Settings = c.Queue.Group, c.Queue.Settings // takeUp keeps what is fixed of those.
	if strings.HasPrefix(q.Name, DelayQueuePrefix) {      // A node that has restarted knows only the name.
		q.Settings = q.delaySettings()
	}
	q.Desired = without(c.Queue.Desired, func(n ident.Node) bool { return !s.canTake([]ident.Node{n}, nil) })
	if !s.canTake(q.Desired, nil) {
		return Result{}, Errorf(Unavailable, "no node that holds queue '%s' has joined yet", q.Name)
	}
	if s.vhosts[q.VHost] == nil {
		s.addVHost(q.VHost)
	}
	if s.Lookup(Name{q.VHost, q.Name}) != nil {
		q.Name = fmt.Sprintf("%.200s.recovered-%d", q.Name, q.Group)
	}
	declared.Match = c.Queue.Match
	q.takeUp(s.Resolve(declared))
	s.noteNewName(s.vhosts[q.VHost], q.VHost, q.Name)
	// NextGroup started its era, and has only grown.
	q.Generation, q.Revision = uint64(s.NextGroup), uint64(s.NextGroup)
	s.vhosts[q.VHost].queues[q.Name] = q.Group

	i := s.forgottenSpan(q.Group)
	span := s.Forgotten[i]
	rest := []groupSpan{{span.From, q.Group}, {q.Group + 1, span.To}}
	s.Forgotten = slices.Replace(s.Forgotten, i, i+1, without(rest, func(span groupSpan) bool { return span.From == span.To })...)
	s.note("drover", fmt.Sprintf("take back queue %q of vhost %q, without its bindings", q.Name, q.VHost), nil)
	return Result{Changed: true, Queue: s.putQueue(q)}, nil
}
