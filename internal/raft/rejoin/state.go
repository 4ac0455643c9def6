package rejoin

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Phase is how far a replica has got in rejoining its group.
//
//	Unconfirmed ─────────────────────────────────┐
//	     │                                       ▼
//	     └─▶ Asking ─▶ (Fencing) ─▶ CatchingUp ─▶ Active
//
// A new doubt leads from any phase but Stopped back to Asking.
type Phase uint8

const (
	// Unconfirmed is silent until this run is known to be the disk's latest.
	Unconfirmed Phase = iota
	// Asking is silent until the answers cover every quorum.
	Asking
	// Fencing is silent until they do so again, from a higher term.
	Fencing
	// CatchingUp follows a leader, but neither stands nor votes for a log below its floor.
	CatchingUp
	// Active is plain Raft.
	Active
	// Stopped has diverged from its group, and never takes part again.
	Stopped
)

func (p Phase) String() string {
	return [...]string{"unconfirmed", "asking", "fencing", "catching up", "active", "stopped"}[p]
}

// State is one replica's part in rejoining. The zero value is Unconfirmed.
type State struct {
	self  ident.Replica
	phase Phase
	doubt Doubt
	// waived are the nodes that an operator has said not to wait for.
	waived []ident.Node

	// floor is the end of the longest log among the answers, and holder has that log.
	// Invariant: a log that is not behind floor holds every entry that was, or can
	// yet be, committed with an acknowledgement that this replica has forgotten.
	floor  EntryID
	holder member.Member

	// inquiry is not nil while Asking or Fencing. While CatchingUp it is a second
	// round of questions, for a floor that nobody present can reach.
	inquiry *inquiry
}

// inquiry is one round of questions. Answers to an earlier one do not count in it.
type inquiry struct {
	answers []heard
	// contacts are the members to ask: all that this replica has ever heard of.
	contacts []member.Member
	awaited  []ident.Node
	// fence is the term that the members are asked to enter, or zero. newEra says
	// that it starts an era.
	fence  uint64
	newEra bool
	// forgetful are the members that were known to be so before the questions were last
	// repeated, and repeats counts how often they were.
	forgetful []ident.Replica
	repeats   int
}

// View is what a replica knows, apart from the answers.
type View struct {
	// Own is the answer that it would give itself.
	Own Answer
	// Replaced reports whether a node is known to have come back with another disk.
	Replaced func(ident.Node) bool
	// Unsearched are the nodes on which the metadata says that the group has, had or is
	// to have a replica, and that have not answered for whichever they hold. It includes
	// this node for as long as the metadata has not said.
	Unsearched []ident.Node
	// Patient says that members which have not answered are likely to do so soon.
	// It only puts off a fence, which would cost an election.
	Patient bool
	// Random tells apart the eras that two replicas may begin unknown to each other.
	Random uint64
}

// Confirm takes word that no later run of this disk can have made a promise in the
// group, and what doubt the replica is under. Package multiraft says what that word is.
func (s *State) Confirm(self ident.Replica, d Doubt) {
	*s = State{self: self, phase: Active, doubt: d, waived: s.waived}
	switch d.Trust {
	case Sound:
		s.waived = nil
	case Diverged:
		s.phase = Stopped
	default:
		s.phase, s.inquiry = Asking, &inquiry{}
	}
}

// Phase is where the replica is.
func (s *State) Phase() Phase { return s.phase }

// TakesPart reports whether the replica may send and receive Raft's messages.
func (s *State) TakesPart() bool { return s.phase == CatchingUp || s.phase == Active }

// Supports reports whether the replica may vote for a log that ends at last, its own included.
func (s *State) Supports(last EntryID) bool { return s.TakesPart() && !last.Behind(s.floor) }

// Holder is the member whose log set the floor. It is zero unless CatchingUp.
func (s *State) Holder() member.Member { return s.holder }

// Inquiring reports whether a round of questions is under way.
func (s *State) Inquiring() bool { return s.inquiry != nil }

// Questions returns the members to ask, and the term that they must enter before they answer.
func (s *State) Questions() (to []member.Member, fence uint64) {
	if s.inquiry == nil {
		return nil, 0
	}
	return s.inquiry.contacts, s.inquiry.fence
}

// Repeats counts how often the round has begun again. Whenever it changes, all members
// must be asked anew, and answers that are still on their way must not be heard.
func (s *State) Repeats() int {
	if s.inquiry == nil {
		return 0
	}
	return s.inquiry.repeats
}

// Awaited returns the nodes that the replica was waiting for at the last Advance.
func (s *State) Awaited() []ident.Node {
	if s.inquiry == nil {
		return nil
	}
	return s.inquiry.awaited
}

// Meet adds a member to those that are asked, and reports whether it is new. A member
// that joined while this replica was away may be the only one that it can still find.
func (s *State) Meet(m member.Member) bool {
	q := s.inquiry
	isM := func(c member.Member) bool { return c.Replica == m.Replica && c.Node == m.Node }
	if q == nil || m.Replica == s.self || slices.ContainsFunc(q.contacts, isM) {
		return false
	}
	q.contacts = append(q.contacts, m)
	return true
}

// Hear takes a member's answer to the present round of questions, in place of its last.
func (s *State) Hear(from ident.Replica, a Answer) {
	if q := s.inquiry; q != nil {
		q.answers = slices.DeleteFunc(q.answers, func(h heard) bool { return h.from == from })
		q.answers = append(q.answers, heard{from, a})
	}
}

// Waive takes an operator's word not to wait for a node, at the risk of loss.
func (s *State) Waive(n ident.Node) {
	if s.phase != Active && !slices.Contains(s.waived, n) {
		s.waived = append(s.waived, n)
	}
}

// AskAgain starts a second round of questions while CatchingUp. The floor may rest on
// entries that were never committed, and that their holder has since dropped or taken
// away with it. The old floor stands until the new round is complete.
func (s *State) AskAgain() {
	if s.phase == CatchingUp && s.inquiry == nil {
		s.inquiry = &inquiry{}
	}
}

// StopAsking calls off a second round of questions, since the group has a leader.
func (s *State) StopAsking() {
	if s.phase == CatchingUp {
		s.inquiry = nil
	}
}

// Advance draws what conclusions it can. If it returns a term, the round of questions
// is complete. Before the replica sends or receives anything else, it must then enter
// that term and, unless it has voted in it, store a vote for itself. So it never votes
// twice in a term, and never follows a leader whom a forgotten vote has deposed.
func (s *State) Advance(v View) (term uint64) {
	q := s.inquiry
	if q == nil {
		return 0
	}
	o := tally{s.self, s.doubt, v, q.answers, s.waived, q.fence}.count()
	for _, m := range o.members {
		s.Meet(m)
	}
	q.awaited = o.awaited
	needsFence := o.unheard && q.fence == 0 || o.atRisk && !q.newEra
	isNew := func(r ident.Replica) bool { return !slices.Contains(q.forgetful, r) }
	switch {
	case len(o.awaited) > 0, needsFence && v.Patient:
		return 0
	case needsFence:
		s.fence(o, v.Random)
		return s.Advance(v)
	case q.fence == 0 && slices.ContainsFunc(o.forgetful, isNew):
		q.repeat(o.forgetful)
		return 0
	}
	s.phase, s.floor, s.holder, s.inquiry = CatchingUp, o.last, o.holder, nil
	return max(o.term, q.fence)
}

// fence handles members that have not answered, and are not needed. One of them may be
// a leader or a candidate that holds a forgotten acknowledgement or vote, and would
// complete its quorum with members that have answered already. So those are asked again,
// and first enter a term above any in which this replica can have taken part.
//
// A candidate's term is at most one above that of a quorum, which its pre-vote raised.
// So no such term is more than one above the answers'. A waiver gives up on a quorum,
// and with it that bound. It starts an era instead.
func (s *State) fence(o outcome, random uint64) {
	q := s.inquiry
	highest := max(o.term, q.fence)
	q.fence, q.newEra = highest+2, o.atRisk
	if o.atRisk {
		q.fence = member.NextEra(highest, random)
	}
	if s.phase == Asking {
		s.phase = Fencing
	}
}

// repeat handles members that have lost or erased what they knew. One of them may have
// completed a quorum with a forgotten promise after the others had answered, so that no
// answer shows it. It cannot do so any more, and it is enough to ask everybody again.
func (q *inquiry) repeat(forgetful []ident.Replica) {
	q.answers, q.repeats = nil, q.repeats+1
	q.forgetful = append(q.forgetful, forgetful...)
}

// Reach takes the end of the replica's log, and reports whether that ends its doubt.
// The doubt may leave the disk once the log is on it.
func (s *State) Reach(last EntryID) bool {
	if s.phase != CatchingUp || last.Behind(s.floor) {
		return false
	}
	*s = State{self: s.self, phase: Active}
	return true
}

// Clone returns a copy that shares nothing which either may change.
func (s *State) Clone() State {
	c := *s
	c.waived = slices.Clone(s.waived)
	if s.inquiry != nil {
		q := *s.inquiry
		q.answers, q.contacts, q.forgetful = slices.Clone(q.answers), slices.Clone(q.contacts), slices.Clone(q.forgetful)
		c.inquiry = &q
	}
	return c
}
