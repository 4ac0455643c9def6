package multiraft

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// This file is what a leader offers to whoever moves its group.

// Health is what a leader knows of a member.
type Health struct {
	Live      bool // it is in reach, and is neither halted nor waiting to rejoin
	Fresh     bool // it has answered lately; see Replica.Probe
	CaughtUp  bool
	Owing     bool          // it has yet to reach where the log ended when it was last probed
	Lost      bool          // its node has erased it, or it has diverged
	Halted    bool          // it was stopped after a fault, until its node restarts
	Rejoining bool          // it is asking the other members how far they are
	Silence   time.Duration // since it last answered
	Match     uint64        // the last entry that it is known to have
	Backlog
}

// Health describes a member of a group that this copy leads.
func (r *Replica) Health(id ident.Replica) Health {
	f := r.members.remote(id)
	if f == nil {
		return Health{Live: true, Fresh: true, CaughtUp: true}
	}
	silence := r.host.loop.Now() - f.answered
	return Health{
		Live: r.inReach(f.Node) && !f.halted && !f.rejoining, CaughtUp: f.caughtUp,
		Lost: f.lost, Halted: f.halted, Rejoining: f.rejoining,
		Fresh: f.answered != 0 && silence <= freshMax, Owing: f.match < f.target, Silence: silence, Match: f.match, Backlog: f.backlog,
	}
}

// Probe asks for fresh answers from all members. OnChange follows them.
func (r *Replica) Probe() {
	if r.leading {
		r.wakeLeader()
	}
}

func (r *Replica) wakeLeader() {
	if r.lead != nil {
		r.lead.wake()
	}
}

// Changing reports whether a membership change is waiting to be applied.
func (r *Replica) Changing() bool { return r.lead != nil && r.lead.changing }

// Change proposes a membership change. Whether it took effect shows in Config,
// and only there: nothing records that a change is in progress.
func (r *Replica) Change(ch member.Change) error {
	defer r.surviveCorruption()
	r.process()
	// Leading includes an entry committed in this term. Without one, changes
	// from two terms could make disjoint majorities.
	if !r.leading {
		return ErrNotLeader
	}
	return r.lead.change(ch)
}

// HandOver passes leadership to another voter, or to a reserve.
// Proposals stop until that has happened, or has been given up.
func (r *Replica) HandOver(to ident.Replica) {
	defer r.surviveCorruption()
	f := r.members.remote(to)
	if !r.leading || r.lead == nil || f == nil || !f.MayVote() {
		return
	}
	r.lead.handOver(to)
	r.process()
}
