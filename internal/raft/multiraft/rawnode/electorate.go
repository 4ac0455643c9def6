package rawnode

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// SetElectorate changes whose votes and acknowledgements count, in one step however
// many members differ. A leader that no longer votes steps down.
func (n *Node) SetElectorate(c member.Config) {
	n.EndCaretaking()
	changes := changesBetween(n.electorate, c)
	n.electorate = c
	n.change(changes)
}

// change applies several changes through a joint configuration, which it leaves at once.
// In between a leader counts both electorates, so it never commits under a mixture.
func (n *Node) change(changes []raftpb.ConfChangeSingle) {
	if len(changes) > 0 {
		n.raw.ApplyConfChange(raftpb.ConfChangeV2{Changes: changes})
	}
	if len(changes) > 1 {
		n.leaveJoint()
	}
}

func (n *Node) leaveJoint() { n.raw.ApplyConfChange(raftpb.ConfChangeV2{}) }

// BeginCaretaking lets a follower that is a learner campaign and lead. To win or to
// commit, it needs itself and a majority of the voters, which it does not count towards.
// So each of its quorums contains one of the group's.
func (n *Node) BeginCaretaking() {
	self, _ := n.electorate.Find(ident.Replica(n.id))
	if n.caretaking || self.Voter {
		return
	}
	// The library's words for that are a joint configuration, from this replica alone.
	alone := n.electorate
	alone.Members = nil
	for _, m := range n.electorate.Members {
		m.Voter = m.Replica == self.Replica
		alone.Members = append(alone.Members, m)
	}
	n.change(changesBetween(n.electorate, alone))
	n.raw.ApplyConfChange(raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: changesBetween(alone, n.electorate),
	})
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
		if m.Voter {
			cs.Voters = append(cs.Voters, uint64(m.Replica))
		} else {
			cs.Learners = append(cs.Learners, uint64(m.Replica))
		}
	}
	return cs
}
