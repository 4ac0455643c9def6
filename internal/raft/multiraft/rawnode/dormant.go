package rawnode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// The library's state machine is some twenty objects. At rest they say no more than the node's status, its
// electorate and its log do. So a node at rest can drop them, and makes them again when it is next given
// anything. Nothing is written or sent either way, and no caller can tell. See journal/dormant-copies.md.

// Dormant reports whether the node has dropped the library's state machine.
func (n *Node) Dormant() bool { return n.live == nil }

// Sleep makes the node dormant if it is at rest. The caller must have given it the responses to all its writes.
//
// A follower is at rest when it has applied all that it knows to be committed. A leader is
// when, besides, every member has acknowledged all of its log, and no handover is under way.
func (n *Node) Sleep() {
	if n.Dormant() || n.HasReady() || n.caretaking || n.electorate.HasReserves() {
		return
	}
	status := n.Status()
	atRest := status.RaftState == raft.StateFollower
	var probed []ident.Replica
	if status.RaftState == raft.StateLeader {
		last, _ := n.log.LastIndex()
		atRest = status.Commit == last && status.LeadTransferee == raft.None
		n.EachProgress(func(id ident.Replica, p tracker.Progress) {
			atRest = atRest && p.Match == last && !p.IsPaused()
			if p.State == tracker.StateProbe {
				probed = append(probed, id)
			}
		})
	}
	if atRest && status.Applied == status.Commit {
		n.live, n.rest, n.probed = nil, status, probed
	}
}

func (n *Node) leadsDormant() bool { return n.Dormant() && n.rest.RaftState == raft.StateLeader }

// progressAtRest is what a dormant leader knows of a member.
func (n *Node) progressAtRest(m member.Member) tracker.Progress {
	p := tracker.Progress{Match: n.rest.Commit, Next: n.rest.Commit + 1, State: tracker.StateReplicate, RecentActive: true, IsLearner: !m.Voter}
	if slices.Contains(n.probed, m.Replica) {
		p.State = tracker.StateProbe
	}
	return p
}

// raw returns the library's state machine, and wakes the node for that.
func (n *Node) raw() *raft.RawNode {
	if n.Dormant() {
		n.wake()
	}
	return n.live
}

func (n *Node) wake() {
	rest := n.rest
	if rest.RaftState == raft.StateLeader {
		n.resumeLeading(rest.Term, rest.Commit)
	} else if n.start(n.log, rest.HardState, rest.Applied); rest.Lead != raft.None {
		n.Follow(ident.Replica(rest.Lead), rest.Term, rest.Commit)
		n.live.Ready() // The caller knows of that leader.
	}
	if woken := n.Status(); woken.SoftState != rest.SoftState || woken.Term != rest.Term || woken.Vote != rest.Vote {
		panic(fmt.Sprintf("group %d: fell asleep as %+v, and woke as %+v", n.logger.group, rest, woken))
	}
}

// resumeLeading makes a leader of term whose members all have its log, which ends at last.
//
// The library makes leaders only by elections, and each begins with an empty entry. So it is shown a log
// that ends one entry early, and is told again of the votes and the acknowledgements that this replica did get.
// Its empty entry has the index and the term of the real last entry, which then takes its place.
// Whatever it asks to write or to send meanwhile is dropped.
func (n *Node) resumeLeading(term, last uint64) {
	s := n.start(emptyLog{last - 1, term - 1}, raftpb.HardState{Term: term - 1, Commit: last - 1}, last-1)
	n.Step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
	for _, t := range []raftpb.MessageType{raftpb.MsgVoteResp, raftpb.MsgAppResp} {
		for _, m := range n.electorate.Members {
			n.Step(raftpb.Message{Type: t, From: uint64(m.Replica), Term: term, Index: last})
		}
	}
	n.live.Ready()
	s.Log = n.log
	n.Step(raftpb.Message{Type: raftpb.MsgStorageAppendResp, From: raft.LocalAppendThread, Term: term, Index: last, LogTerm: term})
	n.Step(raftpb.Message{Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: []raftpb.Entry{{Index: last}}})
	for _, id := range n.probed {
		n.ReportUnreachable(id)
	}
}

// emptyLog has nothing after a snapshot.
type emptyLog struct{ index, term uint64 }

func (l emptyLog) Entries(_, _, _ uint64) ([]raftpb.Entry, error) { return nil, raft.ErrCompacted }
func (l emptyLog) Term(uint64) (uint64, error)                    { return l.term, nil }
func (l emptyLog) FirstIndex() (uint64, error)                    { return l.index + 1, nil }
func (l emptyLog) LastIndex() (uint64, error)                     { return l.index, nil }
