package multiraft

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sort"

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
}

// claim is what a leader says of its history.
type claim struct {
	applied rejoin.EntryID
	hash    uint32
	fork    rejoin.EntryID // the last entry from before the era of the leader's term
}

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

// checkClaim compares this replica with a leader whose term is not below its own, and
// which therefore must have every entry that is committed here.
func (r *Replica) checkClaim(m *raftpb.Message, c claim) error {
	// Beyond the fork even an entry that is not known to be committed may have been.
	last := r.lastEntry()
	missedEra := member.Era(m.Term) > member.Era(last.Term)
	if missedEra && (c.fork.Behind(last) || member.Era(c.fork.Term) != member.Era(last.Term)) {
		return fmt.Errorf("the group went on without it after entry %d, and its own log ends at %d", c.fork.Index, last.Index)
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
