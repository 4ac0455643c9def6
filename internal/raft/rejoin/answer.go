package rejoin

import (
	"cmp"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
)

// EntryID names an entry. Two logs that share one agree up to it.
type EntryID struct{ Index, Term uint64 }

// Behind is Raft's order on logs, given their last entries.
func (e EntryID) Behind(other EntryID) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

// Append encodes e.
func (e EntryID) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, e.Index), e.Term) }

// ReadEntryID reverses Append.
func ReadEntryID(in *wire.Reader) EntryID { return EntryID{in.Uint(), in.Uint()} }

// Answer is what a member says of itself to one that rejoins. It is sent only once
// all that it describes is synced. Any member may answer, whatever its own state.
type Answer struct {
	Trust trust.Level
	// Excused is trust.Doubt.Excused, if the member is in doubt.
	Excused []ident.Node
	Term    uint64
	Last    EntryID
	// Config is the latest configuration that the member knows to be committed, and
	// Prior the one before it. Pending is what would follow if all of its log
	// committed. Each is zero if there is none.
	Prior, Config, Pending member.Config
	// Erased says that the node has deleted the replica for good. The rest is zero.
	Erased bool
	// Attests is Askers.Attests, if the member is the asker's witness. Append leaves it out.
	Attests bool
}

// Blank is the answer for a replica that its node does not have, or must not use.
// It says that the member holds nothing. term is the question's fence, so that it counts.
func Blank(term uint64) Answer { return Answer{Trust: trust.Old, Term: term} }

// Append encodes a.
func (a Answer) Append(b []byte) []byte {
	b = a.Last.Append(wire.Uint(wire.Uint(wire.Bool(b, a.Erased), a.Trust), a.Term))
	b = wire.List(b, a.Excused)
	return a.Pending.AppendOptional(a.Config.AppendOptional(a.Prior.AppendOptional(b)))
}

// ReadAnswer reverses Append.
func ReadAnswer(in *wire.Reader) Answer {
	return Answer{
		Erased: in.Bool(), Trust: trust.Level(in.Byte()), Term: in.Uint(), Last: ReadEntryID(in), Excused: wire.ReadList[ident.Node](in),
		Prior: member.ReadOptionalConfig(in), Config: member.ReadOptionalConfig(in), Pending: member.ReadOptionalConfig(in),
	}
}

// Testament is how far a sound member was at some moment after it had suspended the replica that now rejoins.
// If that suspension has held until the replica's restart, every promise to the member came before the testament.
type Testament struct {
	trust.Standing
	Term uint64
	Last EntryID
}

// Append encodes t.
func (t Testament) Append(b []byte) []byte {
	return t.Last.Append(wire.Uint(wire.Uint(wire.Uint(wire.Fixed(b, t.By), t.Boot), t.Seq), t.Term))
}

// ReadTestament reverses Append.
func ReadTestament(in *wire.Reader) Testament {
	return Testament{trust.Standing{By: ident.Node(in.Fixed()), Boot: ident.Boot(in.Uint()), Seq: in.Uint()}, in.Uint(), ReadEntryID(in)}
}

// reaches reports whether a shows whatever the author of t can have decided before it.
func (a Answer) reaches(t Testament) bool { return a.Term >= t.Term && !a.Last.Behind(t.Last) }
