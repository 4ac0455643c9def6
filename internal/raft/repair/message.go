package repair

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	kindRequest = 1 + iota
	kindAnswer
)

const (
	requestEntriesMax = 1024
	answerBytesMax    = 1 << 20
)

// header opens both messages.
type header struct {
	group   ident.Group
	replica ident.Replica // the sender's, or zero if it has none
	number  uint64        // of the request
	// appliedTerm is that of the last entry that the sender has applied. Replicas in
	// different eras may have committed different entries at one index.
	appliedTerm uint64
}

func (h header) append(kind byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint([]byte{kind}, h.group), h.replica), h.number), h.appliedTerm)
}

func readHeader(in *wire.Reader) header {
	return header{ident.Group(in.Uint()), ident.Replica(in.Uint()), in.Uint(), in.Uint()}
}

// request asks a member for entries.
type request struct {
	header
	// wanted is ascending. Those up to applied are committed, and may have no term.
	applied uint64
	wanted  []rejoin.EntryID
	// blocking is the entry at which the sender has stopped, or zero.
	blocking rejoin.EntryID
}

func (q request) encode() []byte {
	b := wire.Count(wire.Uint(q.blocking.Append(q.header.append(kindRequest)), q.applied), len(q.wanted))
	for _, e := range q.wanted {
		b = e.Append(b)
	}
	return b
}

func readRequest(in *wire.Reader) request {
	q := request{header: readHeader(in), blocking: rejoin.ReadEntryID(in), applied: in.Uint()}
	for range min(in.Count(), requestEntriesMax) {
		q.wanted = append(q.wanted, rejoin.ReadEntryID(in))
	}
	return q
}

// verdict is what a member knows of a request's blocking entry.
type verdict uint8

const (
	// noVerdict is that of a member that has the entry, sound or not, or cannot tell.
	noVerdict verdict = iota
	// absent says that its log lacks the entry.
	absent
	// doomed says that it has committed something that rules the entry out.
	doomed
	// checkpointed says that its log starts after the entry's index. Its checkpoint comes too.
	checkpointed
)

// answer has those of a request's entries, up to the index through, that the member can read.
type answer struct {
	header
	through    uint64
	entries    []raftpb.Entry
	verdict    verdict
	checkpoint wal.Checkpoint
	terms      wal.Terms
}

func (a answer) encode() []byte {
	b := wire.Count(wire.Uint(a.header.append(kindAnswer), a.through), len(a.entries))
	for _, e := range a.entries {
		b = wire.Bytes(append(wire.Uint(b, e.Index), byte(e.Type)), e.Data)
	}
	c := a.checkpoint
	b = wire.Uint(wire.Uint(wire.Uint(b, a.verdict), c.Index), c.Term)
	return wire.Bytes(wire.Ascending(a.terms.Append(b), c.Live), c.State)
}

func readAnswer(in *wire.Reader) answer {
	a := answer{header: readHeader(in), through: in.Uint()}
	for range min(in.Count(), requestEntriesMax) {
		a.entries = append(a.entries, raftpb.Entry{Index: in.Uint(), Type: raftpb.EntryType(in.Byte()), Data: in.Bytes()})
	}
	a.verdict, a.checkpoint = verdict(in.Uint()), wal.Checkpoint{Index: in.Uint(), Term: in.Uint()}
	a.terms = wal.ReadTerms(in)
	a.checkpoint.Live = in.Ascending(0, a.checkpoint.Index)
	a.checkpoint.State = in.Bytes()
	return a
}
