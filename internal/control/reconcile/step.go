package reconcile

import (
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Action is a kind of Step.
type Action uint8

// What a leader can be told to do.
const (
	Done     Action = iota // nothing
	Wait                   // for Step.Reason to pass
	Change                 // propose Step.Change
	Transfer               // hand leadership to Step.To
)

// Step is what to do next.
type Step struct {
	Action Action
	Change member.Change
	To     ident.Replica
	Reason Reason
	// Node is whom the step or its reason is about, if anyone.
	Node ident.Node
}

func (s Step) String() string {
	switch {
	case s.Action == Done:
		return "done"
	case s.Action == Wait && s.Node == 0:
		return fmt.Sprintf("wait: %v", s.Reason)
	case s.Action == Wait:
		return fmt.Sprintf("wait: %v (node %v)", s.Reason, s.Node)
	case s.Action == Transfer:
		return fmt.Sprintf("hand leadership to replica %d", s.To)
	}
	switch s.Change.Op {
	case member.AddLearner:
		return fmt.Sprintf("add a learner on node %v", s.Change.Node)
	case member.Promote:
		return fmt.Sprintf("promote replica %d", s.Change.Replica)
	case member.Demote:
		return fmt.Sprintf("demote replica %d", s.Change.Replica)
	case member.Regroup:
		return fmt.Sprintf("regroup to %d voters", s.Change.Voters.Len())
	case member.Remove:
		return fmt.Sprintf("remove replica %d", s.Change.Replica)
	}
	return fmt.Sprintf("adopt generation %d", s.Change.Generation)
}

// Reason says why a group is waiting. Zero is none. Reasons travel between
// nodes, so new ones go at the end.
type Reason uint8

// Next gives the first six, and SharedMachine. The others are for whoever runs it, or audits it.
const (
	CatchingUp Reason = iota + 1
	Unconfirmed
	StalePlacement
	TargetDown
	MemberDown
	NoMajority
	NoCopyReachable
	Queued
	Paused
	Rejoining
	Halted
	Unregistered
	OldDisks
	NoRoom
	NoSource
	Stalled
	Filling
	NoLeader
	SharedMachine
	Erased
)

type explanation struct {
	text, remedy string
	blocked      bool
}

const unaided = "Nothing: this passes by itself."

var explanations = [...]explanation{
	CatchingUp:     {"a copy is catching up", unaided, false},
	Unconfirmed:    {"waiting for the copies to answer", unaided, false},
	StalePlacement: {"the leader has not yet heard the latest placement", unaided, false},
	Queued:         {"waiting for its turn to move", unaided, false},
	TargetDown: {"the node that should take a copy is unreachable",
		"Another is picked if there is one. Otherwise bring that node back, or add a node.", true},
	MemberDown: {"a copy that stays is unreachable, so no other can be given up",
		"That copy is replaced first if a node can take it. Otherwise bring its node back, or add a node.", true},
	NoMajority: {"a majority of the copies is unreachable",
		"Bring back a node that holds a copy; the queue then carries on by itself. If those nodes run, follow the warnings in `drover status`.", true},
	NoLeader: {"enough of its nodes are up, but the copies have elected no leader",
		"Bring back any that is down, follow the warnings in `drover status`, and see `drover explain`.", true},
	NoCopyReachable: {"no copy is reachable",
		"Bring back the nodes that hold its copies; the queue then carries on by itself.", true},
	Paused: {"moves are paused", "Run `drover moves resume`.", true},
	Rejoining: {"a restarted copy is waiting for one that may hold what it lacks",
		"Start that node on the disk that it had; the queue then carries on by itself. Another disk under its name does not end the wait.", true},
	OldDisks: {"the disks of a majority of the copies are old or damaged, so confirmed messages may be missing",
		"Put the current disks back if you have them, so that nothing is lost. A node that has run on an old disk trusts neither, so the queue still waits.", true},
	Erased: {"a restarted copy is waiting, since another has been erased and nothing shows why",
		"Start any node that is down, since the queue may have moved there.", true},
	NoRoom: {"a copy has no room for the messages that it lacks",
		"It is replaced if another node has room. Otherwise add a node, enlarge that disk, or consume or purge backlogs.", true},
	NoSource: {"a copy is not getting the messages that it lacks",
		"Check `drover moves limit`, and that node's links to the other copies. If those copies are damaged, status warns of that.", true},
	Stalled: {"a copy is too slow, or has stopped making progress",
		"If it holds up a move, it is replaced once another node can take it. See that node's log and its warnings. If it stays so, restart or drain that node.", true},
	Filling: {"the majority needs a copy that is still fetching its messages",
		"The queue carries on when it has them, or when the copy that is down returns.", true},
	SharedMachine: {"a copy cannot move to another cell of its machine, since that machine would confirm alone meanwhile",
		"Add a node, or start that one with as many cells as it had.", true},
	Unregistered: {"a restarted copy is rejoining", unaided, false},
	Halted: {"a copy was stopped after a fault",
		"Restart its node, whose log gives the cause. If it stops again, drain that node.", true},
}

var lastResorts = map[Reason]string{
	NoMajority:      "Only if they are gone for good, see `drover recover`.",
	NoLeader:        "If most of its copies have diverged, see `drover recover`.",
	NoCopyReachable: "If they are gone for good, see `drover recover`.",
	Erased: "If the metadata was recovered, it may have missed the queue's deletion: " +
		"`drover recover --all-blocked` brings the queue back, and it can then be deleted again.",
	Filling: "If neither can happen, see `drover recover`.",
}

// LastResort follows Remedy with a command that can lose data, if there is one. It is only for a cluster that makes no progress.
func (r Reason) LastResort() string { return lastResorts[r] }

func (r Reason) explain() explanation {
	if int(r) < len(explanations) {
		return explanations[r]
	}
	return explanation{text: fmt.Sprintf("reason %d, from a newer version", uint8(r))}
}

// String is the reason in an operator's words. It is empty for none.
func (r Reason) String() string { return r.explain().text }

// Remedy says what an operator can do about it.
func (r Reason) Remedy() string { return r.explain().remedy }

// Blocked is false for the ordinary waits of a healthy move.
func (r Reason) Blocked() bool { return r.explain().blocked }
