package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A witness stores its marks a moment late, so if it crashes too it may vouch for
// a disk that has lost its last writes. Its log is never late: whatever this copy
// helped to commit is on another voter. So a restarted copy also asks the other
// members where their logs end, and then votes as if its own went as far. A learner
// may have been a voter meanwhile, or be one without knowing. If the longest log is
// such a one's, a voter borrows it (lend.go).

// askPeriod is how often a question to a witness is repeated.
const askPeriod = 500 * time.Millisecond

// standing is what a restarted copy has learnt from the other members.
type standing struct {
	witnesses []witness
	newest    member.Config // of those that they know
	// best is the most advanced log, and term the highest term, among them.
	best  entryID
	term  uint64
	until time.Duration // when the holder of best is no longer waited for
}

type witness struct {
	member.Member
	askedAt  time.Duration
	answered bool
	last     entryID       // where its log ends, if that matters
	pending  member.Config // what the members would be if all of its log committed
	// erased says that it has destroyed its log. Unless it was merely removed, the
	// queue was deleted, and what this disk holds may be from before that.
	erased bool
	// leaving says that its removal is in somebody's log. That it was committed may
	// be stored nowhere, but the erasure shows it.
	leaving bool
}

// left reports whether w is known to have been removed. Those who say so hold all
// that it helped to commit.
func (s *standing) left(w witness) bool { return s.newest.Removed(w.Replica) || w.erased && w.leaving }

// settled reports whether w has said all that it can.
func (s *standing) settled(w witness) bool { return w.answered && (!w.erased || s.left(w)) }

func (s *standing) findBest() {
	s.best = entryID{}
	for _, w := range s.witnesses {
		if !s.left(w) && s.best.behind(w.last) {
			s.best = w.last
		}
	}
}

func (e entryID) behind(o entryID) bool {
	return cmp.Or(cmp.Compare(e.term, o.term), cmp.Compare(e.index, o.index)) < 0
}

func (g *Replica) lastEntry() entryID { return entryID{g.stream.LastIndex(), g.LastTerm()} }

// addWitnesses has the members of c asked. A witness may know a later configuration
// than this disk does, and then those voters may hold what it forgot.
func (g *Replica) addWitnesses(c member.Config) {
	for _, m := range c.Members {
		g.addWitness(m)
	}
}

func (g *Replica) addWitness(m member.Member) {
	s := g.standing
	switch i := slices.IndexFunc(s.witnesses, func(w witness) bool { return w.Replica == m.Replica }); {
	case m.Replica == g.replica:
	case i < 0:
		s.witnesses = append(s.witnesses, witness{Member: m})
	case m.MayVote():
		s.witnesses[i].Member = m
	}
}

// askWitnesses asks those that have yet to answer. While an erasure is unexplained
// it asks the others again, since they may have answered just before the removal.
func (g *Replica) askWitnesses() {
	h, s := g.host, g.standing
	unexplained := slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.erased && !s.settled(w) })
	for i := range s.witnesses {
		w := &s.witnesses[i]
		if (!w.answered || unexplained && !w.erased) && (w.askedAt == 0 || h.loop.Now()-w.askedAt >= askPeriod) {
			w.askedAt = h.loop.Now()
			e := envelope{kindAsk, g.id, g.replica, w.Replica, g.hard.Term, w.Node}
			h.send(e, h.begin(e), false)
		}
	}
}

// askAfresh follows first contact with a node, which may not have had the question.
func (g *Replica) askAfresh(n ident.Node) {
	if g.cleared || g.standing == nil {
		return
	}
	for i := range g.standing.witnesses {
		if w := &g.standing.witnesses[i]; w.Node == n {
			w.askedAt = 0
		}
	}
	g.tryClear()
}

// tellStanding needs no clearance: what a disk holds is so, however old it is.
func (g *Replica) tellStanding(e envelope) {
	answer, pending := e.reply(kindStanding, g.hard.Term), g.pendingConfig()
	b := g.config.Append(g.lastEntry().append(g.host.begin(answer)))
	if pending.Version != g.config.Version {
		b = pending.Append(b)
	}
	g.host.send(answer, b, false)
}

// hearWitness takes a message for a copy that is not yet cleared.
func (g *Replica) hearWitness(e envelope, r *wire.Reader) {
	s := g.standing
	if s != nil && e.kind == kindRaft && e.from >= g.config.NextReplica {
		// A member that joined while we were away can say who else has left.
		g.addWitness(member.Member{Replica: e.from, Node: e.node, Voter: true})
		g.askWitnesses()
	}
	if s == nil || e.kind != kindStanding && e.kind != kindMissing && e.kind != kindGone {
		return
	}
	i := slices.IndexFunc(s.witnesses, func(w witness) bool { return w.Replica == e.from && w.Node == e.node })
	if i < 0 {
		return
	}
	if e.kind == kindStanding {
		last, c := readEntryID(r), member.ReadConfig(r)
		pending := c
		if r.Len() > 0 {
			pending = member.ReadConfig(r)
		}
		if r.Err() != nil {
			return
		}
		// After a recovery its term is of another era, which this branch must not enter.
		if g.host.EraseIfRemoved(g.id, c); g.halted {
			return
		}
		g.learnMembers(c, pending)
		w := &s.witnesses[i]
		w.pending, s.term = pending, max(s.term, e.term)
		// Nobody has relied on a learner whose log holds no change that this disk lacks.
		if w.MayVote() || pending.Version > g.config.Version {
			w.last = last
		}
	}
	w := &s.witnesses[i]
	if w.answered, w.erased = true, e.kind == kindGone; w.erased && !w.leaving {
		w.leaving = g.pendingConfig().Removed(w.Replica)
	}
	s.findBest()
	g.tryClear()
}

// learnMembers takes what a witness knows to be committed, and what its log holds
// beyond that. The latter may have been committed too, and only this disk told.
func (g *Replica) learnMembers(committed, pending member.Config) {
	s := g.standing
	if committed.Version > max(g.config.Version, s.newest.Version) {
		s.newest = committed
		g.addWitnesses(committed)
	}
	if pending.Version <= max(g.config.Version, s.newest.Version) {
		return
	}
	for _, m := range pending.Members {
		// Any larger majority includes one of the present voters, who are waited for.
		if !pending.Majority(func(o member.Member) bool { return o.Replica == m.Replica || o.Replica == g.replica }) {
			m.Voter, m.Reserve = false, false
		}
		g.addWitness(m)
	}
	for i := range s.witnesses {
		w := &s.witnesses[i]
		w.leaving = w.leaving || pending.Removed(w.Replica)
	}
}

// stillALearner reports whether this copy has no vote in the latest configuration, nor
// in any that may have followed, and a majority of each has answered. Those hold all that
// was ever committed, so the rest need not be waited for.
func (g *Replica) stillALearner() bool {
	s := g.standing
	told := func(m member.Member) bool {
		return slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.Replica == m.Replica && w.pending.Version != 0 })
	}
	spares := func(c member.Config) bool {
		self, _ := c.Find(g.replica)
		return !self.MayVote() && c.Majority(told)
	}
	latest := g.config
	if s.newest.Version > latest.Version {
		latest = s.newest
	}
	return spares(latest) && !slices.ContainsFunc(s.witnesses, func(w witness) bool {
		return w.pending.Version > latest.Version && !spares(w.pending)
	})
}

// takeStanding follows clearance. A leader of an earlier term must find no ear here.
func (g *Replica) takeStanding() {
	s := g.standing
	if s == nil {
		return
	}
	s.witnesses, s.until = nil, g.host.loop.Now()+g.host.opts.WitnessWait
	if s.term > g.hard.Term {
		g.step(raftpb.Message{Type: raftpb.MsgHeartbeat, From: raft.None, Term: s.term})
	}
}

// maySupport reports whether this copy may vote for a log that ends at last.
func (g *Replica) maySupport(last entryID) bool {
	s := g.standing
	return s == nil || !last.behind(s.best) || g.host.loop.Now() > s.until
}

// mayHaveVoted reports whether a vote in term could be one that the disk forgot.
func (g *Replica) mayHaveVoted(term uint64) bool { return g.standing != nil && term <= g.standing.term }
