package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/rawnode"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// keptEntries of a shelf's applied entries go into the log of a copy that wakes, for members that are a few steps behind.
const keptEntries = 6

// Wake returns this node's copy of a group, which leaves its shelf for that. It returns nil if there is none.
func (h *Host) Wake(id ident.Group) *Replica {
	if s, i := h.shelves.Seat(id); s != nil {
		s.WakeSeat(i)
	} else {
		h.summon(id)
	}
	return h.groups[id]
}

func (h *Host) summon(id ident.Group) {
	if h.groups[id] == nil && h.opts.Summon != nil {
		h.opts.Summon(id)
	}
}

// WakeSeat makes an ordinary copy of a seat, if it is still taken. If the shelf leads and is at rest, the copy leads when that returns.
func (s *Shelf) WakeSeat(i int) { s.wake(seat.Only(i)) }

// Dissolve wakes all seats, a few in each turn from the next on.
func (s *Shelf) Dissolve() {
	if s.isDissolving || s.aboard.IsEmpty() {
		return
	}
	s.isDissolving = true
	l := s.replica.host.loop
	var part func()
	part = func() {
		if s.wake(s.aboard.First(wakeBurst)); !s.aboard.IsEmpty() {
			l.After(loop.Yielding(l, wakePace), part)
		}
	}
	l.Defer(part)
}

// wake writes out what some seats are defined as, and starts those as ordinary copies.
func (s *Shelf) wake(seats seat.Set) {
	r, h := s.replica, s.replica.host
	if seats.IsEmpty() || s.aboard.IsEmpty() {
		return
	}
	if r.dirty || r.owesReplay {
		r.process() // What the shelf has been told so far was meant for these seats too.
	}
	if seats = seats.Minus(seats.Minus(s.aboard)); seats.IsEmpty() {
		return
	}
	log := s.recentLog()
	copies := s.writeOut(seats, log)
	for _, c := range copies {
		c.start(s, log)
	}
	for _, c := range copies {
		if c.Replica != nil && h.groups[c.id] == c.Replica {
			h.opts.OnWake(c.id)
			c.process()
			c.changed()
		}
	}
	s.releaseQuestions(seats)
	s.closeIfEmpty()
}

// recentLog is the end of a shelf's log, and what it has promised.
type recentLog struct {
	// entries are the last few that were applied, and then the tail, which is all the others.
	entries, tail []raftpb.Entry
	hard          raftpb.HardState
	// resumes says that a copy can go on leading in this term.
	resumes bool
}

// recentLog reads no file. An entry that is not a change of members is empty, or else is a hole.
func (s *Shelf) recentLog() (log recentLog) {
	r := s.replica
	log.entries, log.hard = slices.Clone(s.history[max(len(s.history)-keptEntries, 0):]), r.hard
	applied := len(log.entries)
	for index := r.applied + 1; index <= r.LastIndex(); index++ {
		term, _ := r.stream.Term(index)
		e := raftpb.Entry{Index: index, Term: term}
		if at := slices.IndexFunc(r.members.unusual, func(u raftpb.Entry) bool { return u.Index == index && u.Term == term }); at >= 0 {
			e = r.members.unusual[at]
		}
		log.entries = append(log.entries, e)
	}
	log.tail = log.entries[applied:]
	if log.resumes = s.mayResumeLeading(log.tail); log.resumes {
		log.hard.Commit = r.applied // It has told nobody more: see leaderState.commit.
	}
	return log
}

func (s *Shelf) mayResumeLeading(tail []raftpb.Entry) bool {
	r := s.replica
	hasAll := func(m member.Member) bool {
		f := r.members.remote(m.Replica)
		return f == nil || f.match >= r.applied
	}
	isSimple := len(tail) == 0 || len(tail) == 1 && tail[0].Type == raftpb.EntryConfChange && tail[0].Term == r.hard.Term
	isEstablished := r.lead != nil && r.Status() == rejoin.Active && r.appliedTerm == r.hard.Term && !r.node.Caretaking()
	return isEstablished && isSimple && r.members.isVoter() && r.Config().Majority(hasAll)
}

// woken is a copy on its way off a shelf.
type woken struct {
	*Replica // once it has started
	seat     int
	offset   offset
	snapshot decoded
	stream   *wal.Stream
	tail     []raftpb.Entry
}

// writeOut stores the doubt, the copies and the word that their seats are free in one batch, so a crash leaves all or none.
func (s *Shelf) writeOut(seats seat.Set, log recentLog) (copies []*woken) {
	r, h := s.replica, s.replica.host
	var groups []ident.Group
	bytes := s.table.Len() * wal.SeatBytes
	for i := range seats.All() {
		c := &woken{seat: i, offset: s.offset(i), snapshot: s.snapshotOf(i)}
		copies, groups = append(copies, c), append(groups, s.table.Group(i))
		bytes += c.snapshot.InstallBytes() + 2*len(log.entries)*wal.SeatBytes
	}
	h.log.Atomically(bytes, func() {
		if doubt := h.evidence.disk.Of(r.id); doubt.Level != trust.Sound {
			h.evidence.disk.AddToAll(groups, doubt)
		}
		for i, c := range copies {
			if h.evidence.disk.Diverged(r.id) {
				h.evidence.disk.SetDiverged(groups[i])
			}
			entries := make([]raftpb.Entry, len(log.entries))
			for j, e := range log.entries {
				entries[j] = c.offset.entry(e)
			}
			if c.stream = h.log.Stream(groups[i]); c.stream == nil {
				c.stream = h.log.Create(groups[i], r.replica)
			}
			hard := raftpb.HardState{Term: c.offset.term(log.hard.Term), Vote: log.hard.Vote, Commit: c.offset.index(log.hard.Commit)}
			c.stream.InstallWithLog(c.snapshot.Snapshot, entries, hard)
			c.tail = entries[len(entries)-len(log.tail):]
		}
		s.vacate(seats)
	})
	return copies
}

// start makes the Replica, and gives it what the shelf knows besides its log.
func (c *woken) start(s *Shelf, log recentLog) {
	shelf, h := s.replica, s.replica.host
	if c.snapshot.state, c.snapshot.err = h.opts.Decode(c.stream.Group(), c.snapshot.image.state); c.snapshot.err != nil {
		h.dropUnreadable(c.stream, c.snapshot.err)
		return
	}
	r := newReplica(h, c.stream)
	c.Replica = r
	r.restore(c.snapshot)
	r.members.noteWritten(c.tail...)
	r.appliedAt = h.loop.Now()
	h.add(r)
	h.stats.Wakes++
	if len(shelf.writer.unsynced) > 0 {
		r.writer.afterSync(nil, true) // Raft takes its term, its vote and its log for durable, so its answers must wait until they are.
	}
	if r.stream.HasHoles() || len(r.cold.Holes()) > 0 {
		r.holed()
	}
	r.machine.(Boarder).Wake(shelf.id, s.SeatNote(c.seat))
	for _, b := range shelf.rejoin.bequests {
		b.Term, b.Last = c.offset.term(b.Term), rejoin.EntryID{Index: c.offset.index(b.Last.Index), Term: c.offset.term(b.Last.Term)}
		r.rejoin.keep(b)
	}
	if shelf.Status() != rejoin.Active || h.evidence.disk.Of(r.id).Level != trust.Sound {
		self, _ := r.Config().Find(r.replica)
		h.evidence.applyWaivers(r, self.AddedIn)
		return // It begins as after a restart, which is always safe. The rest is only for speed.
	}
	r.rejoin.Start(r.replica, h.mesh.Self(), trust.Sound)
	r.members.meet(shelf.members.newcomer)
	for _, f := range r.members.remotes {
		of := shelf.members.remote(f.Replica)
		f.halted, f.rejoining = of.halted, of.rejoining
	}
	switch {
	case log.resumes:
		c.resumeLeading(shelf)
	case shelf.soft.RaftState != raft.StateFollower:
		h.stats.WakeElections++
		r.election.campaignNow()
	case shelf.soft.Lead != raft.None:
		r.node.Follow(ident.Replica(shelf.soft.Lead), r.hard.Term, r.hard.Commit)
		r.election.heardLeader, r.election.yieldedAt = true, shelf.election.yieldedAt
	}
}

// resumeLeading puts Raft at rest after the last applied entry, and has it propose the shelf's pending change once more.
// The followers take that for a duplicate.
func (c *woken) resumeLeading(shelf *Replica) {
	r := c.Replica
	r.soft = raft.SoftState{Lead: uint64(r.replica), RaftState: raft.StateLeader}
	r.lead = &leaderState{r: r}
	rest, isAtRest := rawnode.Rest{HardState: r.hard, SoftState: r.soft, Electorate: r.Config()}, true
	for _, f := range r.members.remotes {
		of := shelf.members.remote(f.Replica)
		f.progress = progress{answered: of.answered, advanced: of.advanced, target: r.applied, targetSet: r.lead.now(), pace: of.pace, lost: of.lost, backlog: of.backlog}
		if of.match > 0 {
			f.match, f.told = c.offset.index(min(of.match, shelf.applied)), c.offset.index(min(of.told, of.match, shelf.applied))
		}
		if f.match < r.applied {
			rest.Behind = append(rest.Behind, f.Replica)
		}
		if of.match == 0 && !f.MayVote() {
			r.lead.learnerAdded(f)
		}
		isAtRest = isAtRest && (f.told == r.applied && f.caughtUp() && !of.missing || !r.members.reachable(f))
	}
	r.node.Resume(rest, func() {
		if len(c.tail) == 1 && r.lead.change(decodeChange(c.tail[0].Data)) != nil {
			panic("a leader at rest has refused its shelf's change")
		}
	})
	if l := shelf.lead; l.transferee != 0 {
		r.lead.handOver(l.transferee)
		r.lead.handoverAt = l.handoverAt
	} else if !isAtRest {
		r.lead.watch()
	}
}
