package rawnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// SetElectorate changes whose votes and acknowledgements count, in one step however
// many members differ. A leader that no longer votes steps down.
//
// Reserves are a joint configuration to the library, which can leave one only for the side after it. A leader
// would commit by that side alone on its way to anything else. So it steps down first, and should stand again.
func (n *Node) SetElectorate(c member.Config) (deposed bool) {
	if f := n.fastPath(); f != nil && f.admitsElectorate(c) {
		f.setElectorate(c)
		return false
	}
	n.Wake() // It must wake with the electorate that it fell asleep with.
	n.EndCaretaking()
	from := n.electorate
	n.electorate = c
	if !from.HasReserves() {
		n.enter(from, c)
		return false
	}
	if slices.Equal(from.Members, c.Members) {
		return false
	}
	from = from.Only(member.After)
	if deposed = n.Status().RaftState == raft.StateLeader && !slices.Equal(from.Members, c.Members); deposed {
		n.StepDown()
	}
	n.leaveJoint()
	n.enter(from, c)
	return deposed
}

// enter takes the library from a configuration without reserves to any other.
func (n *Node) enter(from, to member.Config) {
	if to.HasReserves() {
		n.enterJoint(from, to.Only(member.Before), to.Only(member.After))
	} else {
		n.change(changesBetween(from, to))
	}
}

func (n *Node) enterJoint(from, before, after member.Config) {
	n.change(changesBetween(from, before))
	n.raw().ApplyConfChange(raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: changesBetween(before, after)})
}

// change applies several changes through a joint configuration, which it leaves at once.
// In between a leader counts both electorates, so it never commits under a mixture.
func (n *Node) change(changes []raftpb.ConfChangeSingle) {
	if len(changes) > 0 {
		n.raw().ApplyConfChange(raftpb.ConfChangeV2{Changes: changes})
	}
	if len(changes) > 1 {
		n.leaveJoint()
	}
}

func (n *Node) leaveJoint() { n.raw().ApplyConfChange(raftpb.ConfChangeV2{}) }

// BeginCaretaking lets a follower that is a learner campaign and lead. To win or to
// commit, it needs itself and a majority of the voters, which it does not count towards.
// So each of its quorums contains one of the group's.
func (n *Node) BeginCaretaking() {
	self, _ := n.electorate.Find(ident.Replica(n.id))
	if n.caretaking || self.MayVote() {
		return
	}
	// The library's words for that are a joint configuration, from this replica alone. If it is in one already,
	// the replica joins the side before. That is an odd number, so its majority still needs as many of the others.
	before, after := n.electorate.Only(member.Before), n.electorate.Only(member.After)
	hasReserves := n.electorate.HasReserves()
	for i, m := range before.Members {
		before.Members[i].Voter = m.Replica == self.Replica || m.Voter && hasReserves
	}
	if hasReserves {
		n.leaveJoint()
	}
	n.enterJoint(after, before, after)
	n.caretaking = true
}

// Caretaking reports whether BeginCaretaking is in force.
func (n *Node) Caretaking() bool { return n.caretaking }

// EndCaretaking makes a caretaker a follower, and an ordinary learner again.
func (n *Node) EndCaretaking() {
	if n.caretaking {
		n.caretaking = false
		n.StepDown()
		n.leaveJoint()
		n.enter(n.electorate.Only(member.After), n.electorate)
	}
}

func changesBetween(from, to member.Config) (changes []raftpb.ConfChangeSingle) {
	add := func(t raftpb.ConfChangeType, m member.Member) {
		changes = append(changes, raftpb.ConfChangeSingle{Type: t, NodeID: uint64(m.Replica)})
	}
	for _, m := range to.Members {
		switch old, was := from.Find(m.Replica); {
		case was && old.Voter == m.Voter:
		case m.Voter:
			add(raftpb.ConfChangeAddNode, m)
		default:
			add(raftpb.ConfChangeAddLearnerNode, m)
		}
	}
	for _, m := range from.Members {
		if _, stays := to.Find(m.Replica); !stays {
			add(raftpb.ConfChangeRemoveNode, m)
		}
	}
	return changes
}

func confState(c member.Config) (cs raftpb.ConfState) {
	for _, m := range c.Members {
		id := uint64(m.Replica)
		switch {
		case m.VotesOn(member.After):
			cs.Voters = append(cs.Voters, id)
		case m.Reserve:
			cs.LearnersNext = append(cs.LearnersNext, id)
		default:
			cs.Learners = append(cs.Learners, id)
		}
		if m.VotesOn(member.Before) && c.HasReserves() {
			cs.VotersOutgoing = append(cs.VotersOutgoing, id)
		}
	}
	return cs
}
