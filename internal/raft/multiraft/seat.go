package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// This file is how a copy takes a seat in a Convoy, and how it leaves. Meanwhile its log, its term and its leader are current.
// Its Raft state machine is not, and its other fields are brought up to date only when they are needed.

// raft returns the copy's Raft state machine, and releases the copy from its convoy for that.
func (r *Replica) raft() *rawnode.Node {
	r.LeaveConvoy()
	return r.node
}

// Has reports whether a copy, which may be nil, still has its seat.
func (c *Convoy) Has(r *Replica) bool { return r != nil && r.convoy == c }

// LeaveConvoy has the copy go on by itself, if it is in a convoy.
func (r *Replica) LeaveConvoy() {
	if r.convoy != nil {
		r.convoy.release(r, false)
	}
}

// isAtRest reports whether the copy is whole and in good standing, and has applied and answered all of a log that ends in its present term.
// A group that an operator has recovered never is, which keeps forks out of convoys.
func (r *Replica) isAtRest() bool {
	owesAnswers := slices.ContainsFunc(r.unsynced, func(responses []raftpb.Message) bool { return len(responses) > 0 })
	if r.convoy != nil || r.dirty || owesAnswers || r.saving != nil || r.id == ident.MetaGroup {
		return false
	}
	isSound := r.Status() == rejoin.Active && !r.rejoin.Inquiring() && !r.backlog().Filling && !r.node.Caretaking()
	isApplied := r.applied == r.LastIndex() && r.appliedTerm == r.hard.Term && r.lineage.expected.applied.Index <= r.applied
	return isSound && isApplied && member.Era(r.hard.Term) == 0
}

// seat gives a copy that is at rest a seat whose term and index are set.
func (c *Convoy) seat(r *Replica, i int) {
	s := &c.seats[i]
	s.r, s.stream, s.group, s.vote = r, r.stream, r.id, r.hard.Vote
	r.convoy, r.seat = c, uint8(i)
	r.election.won()
	c.aboard |= 1 << i
	c.host.convoys[c.id] = c
}

// update has a copy apply what the convoy has committed, and take its term and what it knows of the members.
func (c *Convoy) update(s *seat) {
	r := s.r
	for r.applied < s.index+c.commit {
		e := c.entryOf(s, r.applied-s.index)
		_ = r.lineage.extend(r.lastApplied(), &e) // A copy at rest expects no hash.
		r.applied, r.appliedTerm = e.Index, e.Term
	}
	if r.hard = c.hardStateOf(s); r.members.config.Version != c.config.Version {
		r.members.set(c.prior, c.config)
	}
	switch {
	case !c.isEstablished():
		r.stopLeading()
		return
	case r.lead == nil:
		r.lead = &leaderState{r: r}
	}
	for _, m := range c.crew {
		if f := r.members.remote(m.Replica); !m.isNew {
			f.halted, f.rejoining = false, false
			answered := max(f.answered, m.answered)
			f.progress = progress{match: r.applied, target: r.applied, told: s.index + c.told, answered: answered, advanced: answered, targetSet: answered, pace: CaughtUp}
		}
	}
}

// isEstablished reports whether this node's copies lead, and have committed an entry in their terms.
func (c *Convoy) isEstablished() bool {
	return c.leader == c.self && (!c.voted || !c.hasPendingEntry())
}

// release makes a copy an ordinary one again. Its Raft is put at rest after the last committed entry, and then takes the
// step in flight once more. The others take what that sends for duplicates, and it makes their copies leave too.
func (c *Convoy) release(r *Replica, arrived bool) {
	s := &c.seats[r.seat]
	c.update(s)
	r.convoy = nil
	if c.aboard &^= 1 << r.seat; c.aboard == 0 {
		c.timer.Stop()
		delete(c.host.convoys, c.id)
	}
	if c.hasPendingEntry() {
		r.members.noteWritten(c.entryOf(s, c.commit))
	}
	r.saveCommit() // As in membership.apply.
	if c.unsynced > 0 {
		r.unhurried = false
		r.afterSync(nil, true) // Raft takes its term and vote for durable, so its answers must wait until they are.
	}
	switch {
	case c.isEstablished():
		c.resumeLeading(s, arrived)
	case c.heir == c.self:
		c.resumeStanding(s)
	default:
		c.resumeFollowing(s)
	}
	if !arrived || r.leader == 0 || r.checkpointDue {
		r.touch()
	}
	if r.lead != nil || r.leader == 0 {
		r.changed()
	}
}

func (c *Convoy) resumeFollowing(s *seat) {
	r := s.r
	r.soft = raft.SoftState{Lead: uint64(c.leader)}
	r.node.Resume(rawnode.Rest{HardState: r.hard, SoftState: r.soft, Electorate: c.config}, func() {
		if c.hasPendingEntry() {
			r.step(raftpb.Message{
				Type: raftpb.MsgApp, From: r.soft.Lead, Term: r.hard.Term,
				Index: r.applied, LogTerm: r.appliedTerm, Commit: r.applied, Entries: []raftpb.Entry{c.entryOf(s, c.commit)},
			})
		}
	})
}

// resumeStanding has the heir stand again for the same term. If it has won, it is told again of the votes that it got.
func (c *Convoy) resumeStanding(s *seat) {
	r := s.r
	before := raftpb.HardState{Term: s.term, Vote: s.vote, Commit: r.applied}
	r.node.Resume(rawnode.Rest{HardState: before, Electorate: c.config}, func() {
		r.step(raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: s.term})
		for _, m := range c.config.Members {
			if c.leader == c.self && c.takesPart(m) {
				r.step(raftpb.Message{Type: raftpb.MsgVoteResp, From: uint64(m.Replica), Term: r.hard.Term})
			}
		}
	})
}

func (c *Convoy) resumeLeading(s *seat, arrived bool) {
	r, l := s.r, s.r.lead
	r.soft = raft.SoftState{Lead: uint64(c.self), RaftState: raft.StateLeader}
	rest := rawnode.Rest{HardState: r.hard, SoftState: r.soft, Electorate: c.config}
	for _, f := range r.members.remotes {
		if f.match < r.applied {
			rest.Behind = append(rest.Behind, f.Replica)
		}
	}
	r.node.Resume(rest, func() {
		if c.hasPendingEntry() && l.change(c.change) != nil {
			panic("a leader at rest has refused its convoy's change")
		}
	})
	if arrived && rest.Behind == nil {
		return
	}
	l.watch()
	l.aloneUntil = l.now() + aloneFor
	c.host.stats.Stragglers++
	for _, f := range r.members.remotes {
		l.stopSparing(f)
		if m := c.crewMember(f.Replica); m != nil && m.isNew {
			l.learnerAdded(f)
		}
	}
	if c.heir != 0 {
		l.handOver(c.heir)
		l.handoverAt = c.handoverAt
		l.roundIn(max(c.handoverAt+2*roundPeriod-l.now(), 0))
	}
	r.touch()
}
