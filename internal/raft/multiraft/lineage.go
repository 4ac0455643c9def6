package multiraft

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// A group's history can fork only outside Raft's assumptions: an operator went on
// without a node, a majority of the disks went back in time, or a machine's memory did.
// Raft would then overwrite or mix the two branches without a word. So everything that
// a leader sends carries a claim about its history, and a follower that contradicts it
// stops. It may be the only one that holds confirmed messages, so its data is kept.

// lineage summarises all that a replica has applied. It is part of a snapshot.
type lineage struct {
	hash  uint32 // of every entry so far
	forks forks
	// expected is a leader's claim about an entry that is yet to be applied here.
	expected claim
	// keptTail is where the earlier era's entries ended when they were last set aside, in this run.
	keptTail rejoin.EntryID
}

// history compares a replica's past with what its leaders claim, and has the replica set aside if they have forked.
type history struct {
	r            *Replica
	settingAside bool   // an export is under way
	whenAside    func() // follows an export that has failed so far
}

// claim is what a leader says of its history.
type claim struct {
	applied rejoin.EntryID
	hash    uint32
	forks   forks // of the eras before that of the leader's term
}

// forks are the entries after which a history leaves an era for a later one, in order.
// Only an operator begins an era, so nearly every group has none.
type forks []rejoin.EntryID

// passing adds last, if the step from there to an entry of term leaves its era.
func (f forks) passing(last rejoin.EntryID, term uint64) forks {
	if member.Era(term) > member.Era(last.Term) {
		return append(slices.Clip(f), last)
	}
	return f
}

// since returns the first fork that is not from an era before that of term.
func (f forks) since(term uint64) rejoin.EntryID {
	for _, fork := range f {
		if member.Era(fork.Term) >= member.Era(term) {
			return fork
		}
	}
	return rejoin.EntryID{}
}

func (f forks) append(b []byte) []byte {
	b = wire.Count(b, len(f))
	for _, fork := range f {
		b = fork.Append(b)
	}
	return b
}

func readForks(in *wire.Reader) (f forks) {
	for range in.Count() {
		f = append(f, rejoin.ReadEntryID(in))
	}
	return f
}

const setAsideRetry = 10 * time.Second

var (
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
	errHashDiffers = errors.New("its committed log differs from the leader's")
)

// extend takes the entry that is about to be applied after previous.
func (l *lineage) extend(previous rejoin.EntryID, e *raftpb.Entry) error {
	l.hash = crc32.Update(l.hash+uint32(e.Term), castagnoli, e.Data)
	l.forks = l.forks.passing(previous, e.Term)
	if e.Index == l.expected.applied.Index && l.hash != l.expected.hash {
		return fmt.Errorf("%w, at or before entry %d", errHashDiffers, e.Index)
	}
	return nil
}

func (l lineage) append(b []byte) []byte { return l.forks.append(wire.Uint(b, l.hash)) }

func readLineage(in *wire.Reader) lineage {
	return lineage{hash: uint32(in.Uint()), forks: readForks(in)}
}

// append leaves out the forks in the first era, where nearly every group stays.
func (c claim) append(b []byte, term uint64) []byte {
	b = wire.Uint(c.applied.Append(b), c.hash)
	if member.Era(term) > 0 {
		b = c.forks.append(b)
	}
	return b
}

func readClaim(in *wire.Reader, term uint64) claim {
	c := claim{applied: rejoin.ReadEntryID(in), hash: uint32(in.Uint())}
	if member.Era(term) > 0 {
		c.forks = readForks(in)
	}
	return c
}

// forksOfLog are those of the whole log, as it will be once it has an entry of the present term.
func (hi *history) forksOfLog() forks {
	r := hi.r
	f, last := r.lineage.forks, r.lastApplied()
	for member.Era(last.Term) < member.Era(r.hard.Term) {
		if last.Index == r.LastIndex() {
			return f.passing(last, r.hard.Term)
		}
		term, _ := r.stream.Term(last.Index + 1)
		f, last = f.passing(last, term), rejoin.EntryID{Index: last.Index + 1, Term: term}
	}
	return f
}

// lastFork returns the last entry of the log from before the era of the present term.
func (hi *history) lastFork() (fork rejoin.EntryID) {
	if f := hi.forksOfLog(); len(f) > 0 {
		fork = f[len(f)-1]
	}
	return fork
}

// drops reports whether the branch of a leader in term may lack an entry of an earlier era.
func (c claim) drops(e rejoin.EntryID, term uint64) bool {
	era, fork := member.Era(e.Term), c.forks.since(e.Term)
	return era < member.Era(term) && (fork.Behind(e) || member.Era(fork.Term) != era)
}

// keepTail reports whether the replica must not yet follow a leader that would cut its log
// at a fork. It does not know the rest to be committed, but it may have been, with an
// acknowledgement that an old disk has forgotten. So the replica is first copied aside.
func (hi *history) keepTail(c claim, term uint64) bool {
	r := hi.r
	last := r.lastEntry()
	if era := member.Era(term); era > 0 && era == member.Era(last.Term) {
		last = hi.lastFork() // An earlier leader of this era may have built on that tail, in vain.
	}
	if !c.drops(last, term) || r.lineage.keptTail == last {
		hi.whenAside = nil
		return false
	}
	hi.setAside(r.stream.SetAside, func() {
		r.lineage.keptTail = last
		r.election.pokeAll()
	})
	return true
}

// setAside copies the replica to where an operator can salvage it, and then calls done.
// It does nothing if that is under way already. If it fails it tries again, and meanwhile
// an operator can do without the copy: see Unsaved.
func (hi *history) setAside(export func(reason string, done func(name string, err error)), done func()) {
	r := hi.r
	h := r.host
	if hi.settingAside {
		return
	}
	hi.settingAside = true
	export("it may hold messages that its group has lost", func(name string, err error) {
		if err != nil {
			h.opts.Log.Warn("cannot set a copy aside, so it stays as it is", "queue", r.label, "cause", err)
			hi.whenAside, h.asideFailed = done, true
			h.loop.After(setAsideRetry, func() {
				if hi.settingAside = false; hi.whenAside != nil && h.groups[r.id] == r {
					hi.setAside(export, done)
				}
			})
			return
		}
		hi.settingAside, hi.whenAside = false, nil
		h.opts.Log.Warn("set aside a copy that may hold messages which its queue has lost; `drover inspect` can salvage them", "queue", r.label, "name", name)
		if h.groups[r.id] == r {
			done()
		}
	})
}

// Unsaved is a copy that waits to be set aside, after that has failed, as on a full disk.
// It is listed with the set-aside directories, and an operator can delete it like one.
type Unsaved struct {
	wal.Aside
	// Delete goes on as if it had been set aside.
	Delete func()
}

// Unsaved returns those copies. A name stands for one state of one copy, since an order may come late.
func (h *Host) Unsaved() (list []Unsaved) {
	if !h.asideFailed {
		return nil
	}
	for _, r := range h.all {
		if done := r.history.whenAside; done != nil {
			list = append(list, Unsaved{wal.Aside{
				Name:   fmt.Sprintf("set-aside-in-place-%d-%d-%d-%d", r.id, r.replica, r.LastTerm(), r.LastIndex()),
				Bytes:  r.Bytes(),
				Reason: fmt.Sprintf("a copy of %v that could not be moved, and is still in the data directory itself", r.label),
			}, func() {
				r.history.whenAside = nil
				done()
			}})
		}
	}
	return list
}

// claim is what a leader says of its own history.
func (hi *history) claim() claim {
	return claim{hi.r.lastApplied(), hi.r.lineage.hash, hi.r.lead.forks}
}

// admit reports whether the replica may follow a leader whose term is not below its own.
func (hi *history) admit(c claim, m *raftpb.Message) bool {
	if err := hi.checkClaim(m, c); err != nil {
		hi.diverge(err)
		return false
	}
	return !hi.keepTail(c, m.Term)
}

// checkClaim compares this replica with a leader whose term is not below its own, and
// which therefore must have every entry that is committed here.
func (hi *history) checkClaim(m *raftpb.Message, c claim) error {
	r := hi.r
	missedEra := member.Era(m.Term) > member.Era(r.LastTerm())
	fork := c.forks.since(r.LastTerm())
	if missedEra && c.drops(r.lastApplied(), m.Term) {
		return fmt.Errorf("the group went on without it after entry %d, and it has committed more", fork.Index)
	}
	conflict := hi.contradicts(c.applied)
	if m.Type == raftpb.MsgApp {
		conflict = conflict || hi.contradicts(rejoin.EntryID{Index: m.Index, Term: m.LogTerm})
		for i := 0; i < len(m.Entries) && m.Entries[i].Index <= r.applied; i++ {
			conflict = conflict || hi.contradicts(rejoin.EntryID{Index: m.Entries[i].Index, Term: m.Entries[i].Term})
		}
	}
	if conflict || c.applied.Index == r.applied && c.hash != r.lineage.hash {
		return fmt.Errorf("%w, at or before entry %d", errHashDiffers, r.applied)
	}
	if r.lineage.expected.applied.Index <= r.applied {
		r.lineage.expected = c
	}
	return nil
}

// contradicts reports whether no log can hold both e and all that is applied here.
func (hi *history) contradicts(e rejoin.EntryID) bool {
	r := hi.r
	switch {
	case e.Term == 0:
		return false // It names no entry.
	case e.Index > r.applied:
		return e.Term < r.appliedTerm
	case e.Index == r.applied:
		return e.Term != r.appliedTerm
	}
	term, err := r.stream.Term(e.Index)
	return e.Term > r.appliedTerm || err == nil && term != e.Term
}

// diverge stops the replica for good. Its leader has it replaced, and its data is
// set aside before it is erased.
func (hi *history) diverge(cause error) {
	r := hi.r
	r.host.opts.Log.Warn("stopping a copy that has diverged from its group; its messages are kept for salvage", "queue", r.label, "cause", cause)
	r.host.evidence.disk.SetDiverged(r.id)
	r.saveCommit() // Nobody will tell it again which of its entries are committed.
	r.stop(rejoin.Diverged)
	r.out.tellStopped()
}

// Diverged reports whether the copy was stopped because its history is not the group's.
func (r *Replica) Diverged() bool { return r.Status() == rejoin.Diverged }

// mayHoldLastCopy reports whether a replica may hold messages that its group, which has reached the given
// term or version, does not. A group that has begun an era did so without hearing from everybody.
func (hi *history) mayHoldLastCopy(reached uint64) bool {
	r := hi.r
	missedEra := member.Era(reached) > member.Era(r.LastTerm())
	holdsData := r.machine.LiveBytes() > 0 || r.LastIndex() > r.applied
	return r.Diverged() || (missedEra || hi.mayBeOfOther()) && holdsData
}

// otherHistoryKey holds the run in which NoteOtherHistory was last called.
const otherHistoryKey = "other-history"

// NoteOtherHistory records that this node has served under another history of the metadata than the one that it now follows.
func (ev *Evidence) NoteOtherHistory() {
	ev.host.log.Put(otherHistoryKey, wire.Uint(nil, ev.host.mesh.Boot()))
}

// mayBeOfOther reports whether the replica may have confirmed messages that whoever removed it never saw.
// One that is removed in the ordinary way has first given up its vote.
func (hi *history) mayBeOfOther() bool {
	r := hi.r
	self, _ := r.Config().Find(r.replica)
	return hi.predatesThisOne() && self.Voter && r.id != ident.MetaGroup
}

// predatesThisOne reports whether the node may have had the replica before it left another history.
func (hi *history) predatesThisOne() bool {
	r := hi.r
	leftIn := ident.Boot(wire.NewReader(r.host.log.Get(otherHistoryKey)).Uint())
	self, _ := r.Config().Find(r.replica)
	return leftIn != 0 && self.AddedIn <= leftIn
}
