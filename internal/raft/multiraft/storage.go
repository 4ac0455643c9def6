package multiraft

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// storage shows a group's stream to Raft.
type storage struct{ g *Replica }

func (s storage) Peek(index uint64) (raftpb.Entry, bool) { return s.g.stream.Peek(index) }

func (s storage) Term(i uint64) (uint64, error) { return s.g.stream.Term(i) }
func (s storage) FirstIndex() (uint64, error)   { return s.g.stream.FirstIndex(), nil }
func (s storage) LastIndex() (uint64, error)    { return s.g.stream.LastIndex(), nil }

// Stored describes a copy in the log of a stopped node.
type Stored struct {
	Group   ident.Group
	Replica ident.Replica
	Label   Label
	Config  member.Config
	Commit  uint64
}

// Describe reads a copy without running it.
func Describe(s *wal.Stream) (Stored, error) {
	c, err := s.ReadCheckpoint()
	if err != nil {
		return Stored{}, err
	}
	im, err := decodeImage(c.State)
	d := Stored{s.Group(), s.Replica(), im.label, im.config, s.HardState().Commit}
	if err != nil {
		return d, err
	}
	for e := range changesIn(s, c.Index+1, d.Commit) {
		d.Config, _ = d.Config.Apply(decodeChange(e.Data))
	}
	return d, nil
}

// changesIn blocks to find the changes of members among the entries from first to last. It passes
// over damaged entries. Changes are rarely among those, since the log stores them twice.
func changesIn(s *wal.Stream, first, last uint64) iter.Seq[raftpb.Entry] {
	return func(yield func(raftpb.Entry) bool) {
		for next := first; next <= last; {
			entries, _ := s.ReadEntries(next, last+1, 4<<20)
			for _, e := range entries {
				if e.Type != raftpb.EntryNormal && !yield(e) {
					return
				}
			}
			next += uint64(max(len(entries), 1))
		}
	}
}
