// Package group is a model of one Raft group, with all that Drover adds to Raft.
//
// Raft itself is abstract (raft.go). Configurations, majorities and every decision
// about rejoining come from the real packages member and rejoin.
//
// A step is one message with its reply, one local event or one fault. A node that is
// down or cut off is one that takes no steps, so a restart is a single step. Any message
// or reply may be lost or repeated. A bounded number are late: they stay in the network
// for any length of time. Whatever a timer starts may start at any moment.
//
// Evidence is left to package evidence, which shows that a verdict is never better than
// the truth. Here a restart takes any verdict of which that holds.
package group

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Scene bounds a search. At its start A leads in term 1, and all is committed.
type Scene struct {
	// Voters, and then Learners, are the first nodes. One more may be added by a change.
	Voters, Learners int
	// Unborn are those of them whose replica has yet to be created. If A is one, nobody leads, and the step "bootstrap A 1" has it begin to.
	Unborn   []Node
	Siblings Siblings
	// Changes are those that a leader may propose, in any order that member.Config allows.
	Changes Changes
	// Prologue is a trace that is played first. It costs nothing of the Budget.
	Prologue string
	Budget

	// TwoFail lets two machines have lost synced writes at one time, as a group of five
	// must survive. Those that have left the group do not count.
	TwoFail bool
	// Victims are the nodes that may lose synced writes. Nil means all.
	Victims []Node
	// Candidates are the nodes that may campaign. Nil means all.
	Candidates []Node
	// Noticed lets an old disk be found Old, as well as merely Doubted.
	Noticed bool
	// QuickDisks has leaders sync as they write, which makes fewer states.
	QuickDisks bool
	// Notices has followers learn what is committed. Changes and waivers imply it.
	// Without them nothing depends on it, and it makes many more states.
	Notices bool
	// Fills has snapshots come without their bodies, and audits where those are. It implies Notices.
	Fills bool
	// Spills has each snapshot name its bodies as cold blocks. A replica that has them as log
	// entries then cannot keep them, and can serve them only once it has applied as much.
	Spills bool
	// NoRoom keeps every replica from fetching. A majority of whole ones must then do without them.
	NoRoom bool
	// Witnesses tells a node's runs apart, which Stop needs.
	Witnesses bool
	// Heals also checks that no state is a dead end. See heal.go.
	Heals bool
	// Without are the rules that are taken out.
	Without Rule
}

// Changes is a list of them. A Step names one by its place.
type Changes []member.Change

// Budget is how often each thing may happen. What is not here is unlimited.
type Budget struct {
	Campaigns, Proposals, Reconfigurations, StepDowns uint8
	// Late messages stay in the network. SecondRounds are calls of AskAgain.
	Late, SecondRounds uint8
	// Crashes keep the evidence that the disk is sound, and PowerCuts do not. Both
	// lose what was not synced.
	Crashes, PowerCuts uint8
	// OldDisks are copied at any moment, and restored at any later one. TornDisks
	// lose their last entry.
	OldDisks, TornDisks, EmptyDisks uint8
	// ShelvedDisks are away, intact, while another runs in their place. That is no failure.
	ShelvedDisks                     uint8
	Suspensions, Testaments, Waivers uint8
	// Offers are snapshots for replicas that exist.
	Offers uint8
	// Stops are orderly, and name a witness.
	Stops uint8
}

func (b *Budget) items() [17]*uint8 {
	return [...]*uint8{
		&b.Campaigns, &b.Proposals, &b.Reconfigurations, &b.StepDowns, &b.Late, &b.SecondRounds,
		&b.Crashes, &b.PowerCuts, &b.OldDisks, &b.TornDisks, &b.EmptyDisks, &b.ShelvedDisks, &b.Suspensions, &b.Waivers, &b.Offers,
		&b.Testaments, &b.Stops,
	}
}

// Start returns the first configuration.
func (sc *Scene) Start() member.Config {
	var nodes []ident.Node
	for n := range Node(sc.Voters + sc.Learners) {
		nodes = append(nodes, sc.Siblings.id(n))
	}
	c := member.Initial(nodes)
	for i := sc.Voters; i < len(nodes); i++ {
		c.Members[i].Voter = false
	}
	return c
}

// Nodes counts the nodes, with any that a change adds.
func (sc *Scene) Nodes() int {
	n := sc.Voters + sc.Learners
	for _, ch := range sc.Changes {
		n = max(n, int(ch.Node))
	}
	return n
}

// orAll returns the set of the nodes, or of all if they are nil.
func orAll(nodes []Node) (s set) {
	for _, n := range nodes {
		s |= only(n)
	}
	return s | when(nodes == nil, ^s)
}

// Add is the change that adds n as a learner. Its replica must be the next.
func Add(n Node) member.Change { return member.Change{Op: member.AddLearner, Node: n.id()} }

// Promote is the change that makes n a voter.
func Promote(n Node) member.Change { return member.Change{Op: member.Promote, Replica: n.Replica()} }

// Demote is the change that makes n a learner.
func Demote(n Node) member.Change { return member.Change{Op: member.Demote, Replica: n.Replica()} }

// Reserve is the demotion of n that makes successor a reserve.
func Reserve(n, successor Node) member.Change {
	return member.Change{Op: member.Demote, Replica: n.Replica(), Successor: successor.Replica()}
}

// Regroup is the change that makes reserves on the way to these voters, or leaves for their side.
// No member before the last of them may have been removed.
func Regroup(voters ...Node) member.Change {
	ch := member.Change{Op: member.Regroup}
	for _, n := range voters {
		ch.Voters |= 1 << n
	}
	return ch
}

// Remove is the change that removes n.
func Remove(n Node) member.Change { return member.Change{Op: member.Remove, Replica: n.Replica()} }
