package steward

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Package reconcile chooses a step from what the leader believes, and a leader
// goes on believing in a member for a second or more after it has died. Raft stays
// safe if a step rests on such a belief, but the group may be left without a live
// majority. So before a step is taken, the members that it depends on must have
// shown recently that they are there. The rules in this file say which members,
// and how recently. They are pure.

const (
	// riskySilenceMax is the oldest acknowledgement that counts for a change that
	// leaves no voter to spare.
	riskySilenceMax = 250 * time.Millisecond
	// transfereeSilenceMax is the oldest that counts for a handover, from the voter that is to lead.
	transfereeSilenceMax = 50 * time.Millisecond
	// learnerTripMax is how long ago the last round trip to a learner's node may have begun, beyond what two of those take.
	learnerTripMax = 1500 * time.Millisecond
)

// evidence is how recently a group's members have been heard.
type evidence struct {
	members []memberEvidence // parallel to Config.Members
}

// memberEvidence is of two kinds. An acknowledgement is timed by its arrival, so
// after a pause the leader takes one that waited in its socket for new. A round
// trip is timed from when the leader began it, so a pause cannot make it look new.
type memberEvidence struct {
	silence time.Duration // since its last acknowledgement arrived
	owing   bool          // it lacks entries that the leader had at its last Replica.Probe

	tripIsRecent    bool // a round trip to its node began within learnerTripMax
	tripSinceChange bool // one began after the placement and the configuration last changed
	tripSinceStep   bool // the same, as a handover needs it: see lastStepAt

	nodeDown bool
	downFor  time.Duration // if nodeDown
}

// confirm returns what reconcile chooses when only the members with recent enough
// evidence count as ready. The step may be taken only if that is the same step.
// If it is not, ask lists the nodes from which a new round trip is needed.
func (e evidence) confirm(v reconcile.View, step reconcile.Step) (confirmed reconcile.Step, ask []ident.Node) {
	risky, silenceMax := leavesNoSpareVoter(v, step), e.silenceMax(v)
	v.Health = slices.Clone(v.Health)
	for i, m := range v.Config.Members {
		heard := e.members[i]
		promoted := step.Change.Op == member.Promote && m.Replica == step.Change.Replica || m.Replica == step.Change.Successor ||
			step.Change.Voters.Has(i) && !m.VotesOn(member.Before)
		acknowledged, tripMade := true, true
		if step.Action == reconcile.Transfer && m.Replica == step.To {
			// A handover closes the queue until it succeeds or is given up. A whole
			// move can fit into transfereeSilenceMax, so the transferee's node must
			// also have been reached since the last step.
			acknowledged, tripMade = heard.silence <= transfereeSilenceMax, heard.tripSinceStep
		}
		if promoted {
			// A learner that died after its last answer would raise the quorum without helping to meet it.
			acknowledged, tripMade = !heard.owing, heard.tripIsRecent
		}
		if risky && (m.Voter || promoted) {
			acknowledged = acknowledged && heard.silence <= silenceMax
			tripMade = tripMade && heard.tripSinceChange
		}
		if !tripMade && v.Health[i].Live {
			ask = append(ask, m.Node)
		}
		v.Health[i].Ready = v.Health[i].Ready && acknowledged && tripMade
	}
	return reconcile.Next(v), ask
}

// leavesNoSpareVoter reports whether a step may leave a quorum that needs every
// live voter. Demoting one of three without a successor does: its help is given up for
// good. So does a regrouping to fewer, and any change of voters while one of three is down.
// From an even number of voters, or from reserves, no step lowers the margin (see package reconcile).
func leavesNoSpareVoter(v reconcile.View, step reconcile.Step) bool {
	if step.Action != reconcile.Change || v.Config.Voters()%2 == 0 || v.Config.HasReserves() {
		return false
	}
	voterDown := false
	for i, m := range v.Config.Members {
		voterDown = voterDown || m.Voter && !v.Health[i].Live
	}
	switch ch := step.Change; ch.Op {
	case member.Demote:
		return voterDown || ch.Successor == 0
	case member.Regroup:
		return voterDown || ch.Voters.Len() < v.Config.Voters()
	}
	return voterDown && step.Change.Op == member.Promote
}

// silenceMax is the oldest acknowledgement that counts for a risky change. Nodes
// often fail together, so it must also be later than the loss of any voter.
func (e evidence) silenceMax(v reconcile.View) time.Duration {
	limit := riskySilenceMax
	for i, m := range v.Config.Members {
		if m.Voter && e.members[i].nodeDown {
			limit = min(limit, e.members[i].downFor)
		}
	}
	return limit
}

// situation is what decides whether a group's next step may go ahead now.
type situation struct {
	step    reconcile.Step
	settled bool       // the voters are the desired ones
	halted  ident.Node // a node whose copy was stopped after a fault, if any
	// admitted says that the group has had its turn, and urgent that it needs none.
	admitted, urgent bool
	// handedOverLately says that this node tried a handover within handoverGap.
	handedOverLately bool
	paused           bool // by an operator
}

// verdict is what to do with a group's next step.
type verdict uint8

const (
	finished  verdict = iota // there is none
	postponed                // wait, and let another move have this one's place
	enqueued                 // wait for a turn
	proceeds                 // take the step if evidence confirms it; for a Wait, keep the place
)

// decide gives the verdict and, if that is postponed, the reason and the node concerned.
func (s situation) decide() (verdict, reconcile.Reason, ident.Node) {
	step := s.step
	addsCopy, transfers, waits := step.Change.Op == member.AddLearner, step.Action == reconcile.Transfer, step.Action == reconcile.Wait
	// Only the start of a move waits for a turn. One that has begun, perhaps under
	// another leader, is cheapest to finish.
	startsMove := addsCopy || transfers && s.settled
	switch {
	case s.halted != 0 && (step.Action == reconcile.Done || waits && step.Node == s.halted):
		return postponed, reconcile.Halted, s.halted // Its node is well, so nothing else would name it.
	case step.Action == reconcile.Done:
		return finished, 0, 0
	case waits && (step.Reason.Blocked() || !s.admitted):
		return postponed, step.Reason, step.Node
	case transfers && s.handedOverLately:
		return postponed, reconcile.CatchingUp, step.Node
	case addsCopy && s.paused:
		return postponed, reconcile.Paused, 0
	case startsMove && !s.admitted && !s.urgent:
		return enqueued, 0, 0
	}
	return proceeds, 0, 0
}
