// Package member describes who is in a Raft group, and the
// changes that alter it. A group's committed Config is the only truth about
// where its copies are.
package member

import (
	"errors"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Member is one copy of a group. One that is neither a voter nor a reserve is a learner.
type Member struct {
	Replica ident.Replica
	Node    ident.Node
	Voter   bool
	// Reserve marks a member that votes on only one side of a move, and Incoming that
	// this is the side after it. See reserves.go.
	Reserve, Incoming bool
	// AddedIn is a run of Node that had begun before this member was added, or zero.
	// No earlier run can have held the replica, so none can have lost it.
	AddedIn ident.Boot
}

// MayVote reports whether m is a voter or a reserve.
func (m Member) MayVote() bool { return m.Voter || m.Reserve }

// Config is a group's membership. It is a value: Apply makes a new one.
type Config struct {
	// Version counts the changes applied so far.
	Version uint64
	// Generation is the newest desired placement that the group has acted on.
	// It will never again act on an older one.
	Generation uint64
	// NextReplica is the ID that the next learner gets.
	NextReplica ident.Replica
	// Members are in order of Replica. Two share a node only if the older is lost.
	Members []Member
}

// Initial returns the first Config of a group, at generation 1.
func Initial(initialMembers []ident.Node) Config {
	c := Config{Version: 1, Generation: 1, NextReplica: 1}
	for _, n := range initialMembers {
		c.Members = append(c.Members, Member{Replica: c.NextReplica, Node: n, Voter: true})
		c.NextReplica++
	}
	return c
}

// Find returns the member with the given ID.
func (c Config) Find(r ident.Replica) (Member, bool) {
	if i := c.index(r); i >= 0 {
		return c.Members[i], true
	}
	return Member{}, false
}

// Equal reports whether two configurations are the same.
func (c Config) Equal(o Config) bool {
	return c.Version == o.Version && c.Generation == o.Generation && c.NextReplica == o.NextReplica && slices.Equal(c.Members, o.Members)
}

// Voters counts the voting members.
func (c Config) Voters() int { return c.count(func(m Member) bool { return m.Voter }) }

// Electors counts the voters and the reserves.
func (c Config) Electors() int { return c.count(Member.MayVote) }

func (c Config) count(match func(Member) bool) (n int) {
	for _, m := range c.Members {
		if match(m) {
			n++
		}
	}
	return n
}

// Removed reports whether c proves that r has left the group for good. IDs
// only grow, so any committed Config can prove it, however old.
func (c Config) Removed(r ident.Replica) bool { return r < c.NextReplica && c.index(r) < 0 }

// Has reports whether replica r is a member, and on node n.
func (c Config) Has(r ident.Replica, n ident.Node) bool {
	m, isMember := c.Find(r)
	return isMember && m.Node == n
}

// Disowns reports whether the group has given a replica's ID to another node than n. Only a second history can have made such a copy.
func (c Config) Disowns(r ident.Replica, n ident.Node) bool {
	m, isMember := c.Find(r)
	return isMember && m.Node != n
}

func (c Config) index(r ident.Replica) int {
	return slices.IndexFunc(c.Members, func(m Member) bool { return m.Replica == r })
}

// Op is a kind of Change.
type Op uint8

// A copy's life is AddLearner, Promote, Demote, Remove.
const (
	AddLearner Op = iota + 1 // on Change.Node
	Promote                  // a learner
	Demote                   // a voter, but not the last; or a reserve
	Remove                   // a learner
	Adopt                    // nothing but the generation
	BeginEra                 // nothing but the counters, which move to Change.EraStart
	Regroup                  // to Change.Voters: once to make reserves of all who differ, and once to leave for a side
)

// Change is one step from one Config to the next.
type Change struct {
	Op       Op
	Node     ident.Node    // for AddLearner
	AddedIn  ident.Boot    // for AddLearner; see Member
	EraStart uint64        // for BeginEra
	Replica  ident.Replica // for Promote, Demote and Remove
	// Successor is the learner that is to take a demoted member's place. A reserve's
	// demotion must name one, and that of one of three or five voters may.
	Successor ident.Replica
	Voters    Set // for Regroup
	// Version is that of the Config which the change was decided on.
	Version uint64
	// Generation is that of the placement which it works towards.
	Generation uint64
}

// Why Apply refuses a change. Every copy refuses the same ones.
var (
	ErrStale   = errors.New("the change was decided on an older configuration or placement")
	ErrInvalid = errors.New("the change does not fit the configuration")
)

// Apply returns the Config after ch.
func (c Config) Apply(ch Change) (Config, error) {
	if ch.Version != c.Version || ch.Generation < c.Generation {
		return c, ErrStale
	}
	next := Config{c.Version + 1, ch.Generation, c.NextReplica, slices.Clone(c.Members)}
	i, successor := c.index(ch.Replica), c.index(ch.Successor)
	voter, learner := i >= 0 && c.Members[i].Voter, i >= 0 && !c.Members[i].Voter
	reserve := i >= 0 && c.Members[i].Reserve
	if reserve && !c.IsSwap() {
		return c, ErrInvalid
	}
	if reserve && (ch.Op == Promote || ch.Op == Remove) {
		next.dismissReserves()
	}
	maySucceed := successor >= 0 && !c.Members[successor].Voter && !c.Members[successor].Reserve
	switch {
	case ch.Op == Regroup:
		var valid bool
		if next.Members, valid = c.regroup(ch.Voters); !valid {
			return c, ErrInvalid
		}
	case ch.Op == Demote && reserve && maySucceed:
		next.Members[i].Reserve, next.Members[successor].Reserve = false, true
		next.Members[i].Incoming, next.Members[successor].Incoming = false, c.Members[i].Incoming
	case (ch.Op == Promote || ch.Op == Demote) && next.HasReserves():
		return c, ErrInvalid
	case ch.Op == AddLearner && ch.Node != 0:
		next.Members = append(next.Members, Member{Replica: c.NextReplica, Node: ch.Node, AddedIn: ch.AddedIn})
		next.NextReplica++
	case ch.Op == Promote && learner:
		next.Members[i].Voter = true
	case ch.Op == Demote && voter && ch.Successor == 0 && c.Voters() > 1:
		next.Members[i].Voter = false
	case ch.Op == Demote && voter && maySucceed && c.Voters() > 1 && c.Voters()%2 == 1:
		next.Members[i].Voter, next.Members[i].Reserve = false, true
		next.Members[successor].Reserve, next.Members[successor].Incoming = true, true
	case ch.Op == Remove && learner:
		next.Members = slices.Delete(next.Members, i, i+1)
	case ch.Op == BeginEra && Era(ch.EraStart) > Era(c.Version):
		next.Version, next.NextReplica = ch.EraStart, ident.Replica(ch.EraStart+1)
	case ch.Op != Adopt:
		return c, ErrInvalid
	}
	return next, nil
}

// A member's role, as encoded.
const (
	roleLearner byte = iota
	roleVoter
	roleOutgoing
	roleIncoming
)

// Append encodes c.
func (c Config) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, c.Version), c.Generation), c.NextReplica)
	b = wire.Count(b, len(c.Members))
	for _, m := range c.Members {
		role := roleLearner
		switch {
		case m.Voter:
			role = roleVoter
		case m.Incoming:
			role = roleIncoming
		case m.Reserve:
			role = roleOutgoing
		}
		b = wire.Uint(append(wire.Fixed(wire.Uint(b, m.Replica), m.Node), role), m.AddedIn)
	}
	return b
}

// ReadConfig decodes a Config, and fails r if no group could have it.
func ReadConfig(r *wire.Reader) Config {
	c := Config{Version: r.Uint(), Generation: r.Uint(), NextReplica: ident.Replica(r.Uint())}
	var last ident.Replica
	count := r.Count()
	c.Members = slices.Grow(c.Members, min(count, 8))
	for ; count > 0 && r.Err() == nil; count-- {
		m := Member{Replica: ident.Replica(r.Uint()), Node: ident.Node(r.Fixed())}
		role := r.Byte()
		m.Voter, m.Reserve, m.Incoming = role == roleVoter, role >= roleOutgoing, role == roleIncoming
		m.AddedIn = ident.Boot(r.Uint())
		if m.Replica <= last || m.Replica >= c.NextReplica || role > roleIncoming {
			r.Fail()
		}
		c.Members, last = append(c.Members, m), m.Replica
	}
	if c.Electors() == 0 || c.NextReplica >= 1<<62 || c.HasReserves() && !c.sidesAreOdd() {
		r.Fail()
	}
	return c
}

// AppendOptional encodes a Config that may be zero.
func (c Config) AppendOptional(b []byte) []byte {
	if c.Version == 0 {
		return wire.Bool(b, false)
	}
	return c.Append(wire.Bool(b, true))
}

// ReadOptionalConfig reverses AppendOptional.
func ReadOptionalConfig(r *wire.Reader) Config {
	if !r.Bool() {
		return Config{}
	}
	return ReadConfig(r)
}

// Append encodes ch.
func (ch Change) Append(b []byte) []byte {
	b = wire.Uint(wire.Fixed(wire.Uint(b, ch.Op), ch.Node), ch.Replica)
	b = wire.Uint(wire.Uint(wire.Uint(b, ch.Version), ch.Generation), ch.Successor)
	return wire.Uint(wire.Uint(wire.Uint(b, ch.AddedIn), ch.EraStart), ch.Voters)
}

// ReadChange decodes a Change.
func ReadChange(r *wire.Reader) Change {
	return Change{
		Op: Op(r.Uint()), Node: ident.Node(r.Fixed()), Replica: ident.Replica(r.Uint()),
		Version: r.Uint(), Generation: r.Uint(), Successor: ident.Replica(r.Uint()),
		AddedIn: ident.Boot(r.Uint()), EraStart: r.Uint(), Voters: Set(r.Uint()),
	}
}
