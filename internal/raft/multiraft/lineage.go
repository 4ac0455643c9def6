package multiraft

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A group's history can fork only outside Raft's assumptions: an operator went on
// without a node, a majority of the disks went back in time, or a machine's memory did.
// Raft would then overwrite or mix the two branches without a word. So everything that
// a leader sends carries a claim about its history, and a follower that contradicts it
// stops. It may be the only one that holds confirmed messages, so its data is kept.

// lineage summarises all that a replica has applied. It is part of a snapshot.
type lineage struct {
	hash uint32 // of every entry so far
	// fork is the last applied entry from before the latest era, if there was one.
	fork rejoin.EntryID
	// expected is a leader's claim about an entry that is yet to be applied here.
	expected claim
	// keptTail is where the earlier era's entries ended when they were last set aside, in this run.
	keptTail rejoin.EntryID
}

// claim is what a leader says of its history.
type claim struct {
	applied rejoin.EntryID
	hash    uint32
	fork    rejoin.EntryID // the last entry from before the era of the leader's term
}

const setAsideRetry = 10 * time.Second

var (
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
	errHashDiffers = errors.New("its committed log differs from the leader's")
)

// extend takes the entry that is about to be applied after previous.
func (l *lineage) extend(previous rejoin.EntryID, e *raftpb.Entry) error {
	l.hash = crc32.Update(l.hash+uint32(e.Term), castagnoli, e.Data)
	if member.Era(e.Term) > member.Era(previous.Term) {
		l.fork = previous
	}
	if e.Index == l.expected.applied.Index && l.hash != l.expected.hash {
		return fmt.Errorf("%w, at or before entry %d", errHashDiffers, e.Index)
	}
	return nil
}

func (l lineage) append(b []byte) []byte { return l.fork.Append(wire.Uint(b, l.hash)) }

func readLineage(in *wire.Reader) lineage {
	return lineage{hash: uint32(in.Uint()), fork: rejoin.ReadEntryID(in)}
}

// append leaves out the fork in the first era, where nearly every group stays.
func (c claim) append(b []byte, term uint64) []byte {
	b = wire.Uint(c.applied.Append(b), c.hash)
	if member.Era(term) > 0 {
		b = c.fork.Append(b)
	}
	return b
}

func readClaim(in *wire.Reader, term uint64) claim {
	c := claim{applied: rejoin.ReadEntryID(in), hash: uint32(in.Uint())}
	if member.Era(term) > 0 {
		c.fork = rejoin.ReadEntryID(in)
	}
	return c
}

// forkOfEra returns the last entry of the log from before the era of the present term.
func (r *Replica) forkOfEra() rejoin.EntryID {
	era := member.Era(r.hard.Term)
	if member.Era(r.appliedTerm) == era {
		return r.lineage.fork
	}
	termAt := func(index uint64) uint64 {
		term, _ := r.stream.Term(index)
		return term
	}
	earlier := sort.Search(int(r.LastIndex()-r.applied), func(i int) bool { return member.Era(termAt(r.applied+1+uint64(i))) == era })
	index := r.applied + uint64(earlier)
	return rejoin.EntryID{Index: index, Term: termAt(index)}
}

// drops reports whether the branch of a leader in term may lack an entry of an earlier era.
func (c claim) drops(e rejoin.EntryID, term uint64) bool {
	era := member.Era(e.Term)
	return era < member.Era(term) && (c.fork.Behind(e) || member.Era(c.fork.Term) != era)
}

// keepTail reports whether the replica must not yet follow a leader that would cut its log
// at a fork. It does not know the rest to be committed, but it may have been, with an
// acknowledgement that an old disk has forgotten. So the replica is first copied aside.
func (r *Replica) keepTail(c claim, term uint64) bool {
	last := r.lastEntry()
	if era := member.Era(term); era > 0 && era == member.Era(last.Term) {
		last = r.forkOfEra() // An earlier leader of this era may have built on that tail, in vain.
	}
	if !c.drops(last, term) || r.lineage.keptTail == last {
		return false
	}
	r.setAside(r.stream.SetAside, func() {
		r.lineage.keptTail = last
		r.election.pokeAll()
	})
	return true
}

// setAside copies the replica to where an operator can salvage it, and then calls done.
// If that fails, or is under way already, done is not called. The caller tries again.
func (r *Replica) setAside(export func(reason string, done func(name string, err error)), done func()) {
	h := r.host
	if r.settingAside {
		return
	}
	r.settingAside = true
	export("it may hold messages that its group has lost", func(name string, err error) {
		if err != nil {
			h.opts.Log.Warn("cannot set a copy aside, so it stays as it is", "queue", r.label, "cause", err)
			h.loop.After(setAsideRetry, func() { r.settingAside = false })
			return
		}
		r.settingAside = false
		h.opts.Log.Warn("set aside a copy that may hold messages which its queue has lost; `drover inspect` can salvage them", "queue", r.label, "name", name)
		if h.groups[r.id] == r {
			done()
		}
	})
}

// checkClaim compares this replica with a leader whose term is not below its own, and
// which therefore must have every entry that is committed here.
func (r *Replica) checkClaim(m *raftpb.Message, c claim) error {
	// The log takes bodies that were staged for a snapshot to be committed too.
	missedEra := member.Era(m.Term) > member.Era(r.LastTerm())
	if missedEra && (c.drops(r.lastApplied(), m.Term) || r.stream.EverStaged() > c.fork.Index) {
		return fmt.Errorf("the group went on without it after entry %d, and it has committed more", c.fork.Index)
	}
	conflict := r.contradicts(c.applied)
	if m.Type == raftpb.MsgApp {
		conflict = conflict || r.contradicts(rejoin.EntryID{Index: m.Index, Term: m.LogTerm})
		for i := 0; i < len(m.Entries) && m.Entries[i].Index <= r.applied; i++ {
			conflict = conflict || r.contradicts(rejoin.EntryID{Index: m.Entries[i].Index, Term: m.Entries[i].Term})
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
func (r *Replica) contradicts(e rejoin.EntryID) bool {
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
func (r *Replica) diverge(cause error) {
	r.host.opts.Log.Warn("stopping a copy that has diverged from its group; its messages are kept for salvage", "queue", r.label, "cause", cause)
	r.host.evidence.doubt(r.id, rejoin.Doubt{Trust: rejoin.Diverged})
	r.rejoin.confirm()
}

// Diverged reports whether the copy was stopped because its history is not the group's.
func (r *Replica) Diverged() bool { return r.rejoin.Phase() == rejoin.Stopped }

// mayHoldLastCopy reports whether a replica that c has removed may hold messages that the
// group does not. A group that has begun an era did so without hearing from everybody.
func (r *Replica) mayHoldLastCopy(c member.Config) bool {
	missedEra := member.Era(c.Version) > member.Era(r.LastTerm())
	holdsData := r.machine.LiveBytes() > 0 || r.LastIndex() > r.applied
	return r.Diverged() || missedEra && holdsData
}
