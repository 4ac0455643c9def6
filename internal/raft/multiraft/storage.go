package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// storage shows a group's stream to Raft.
type storage struct{ g *Replica }

func (s storage) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	return s.g.readEntries(lo, hi, maxBytes)
}

func (s storage) Term(i uint64) (uint64, error) { return s.g.stream.Term(i) }
func (s storage) FirstIndex() (uint64, error)   { return s.g.stream.FirstIndex(), nil }
func (s storage) LastIndex() (uint64, error)    { return s.g.stream.LastIndex(), nil }

const (
	// checkpointEntries bounds the index of a log of small entries.
	checkpointEntries = 2048
	// keptBytesMax is how much log a leader keeps for a slow follower.
	keptBytesMax = 2 << 30
)

type checkpoints struct {
	checkpointed  uint64
	checkpointDue bool  // the log wants its space back
	shedding      bool  // see ShedDamage
	peakBytes     int64 // the most that was live since the last checkpoint
	keptBytes     int64 // log kept for followers over several checkpoints
	// saving is being encoded. It is the only one, so nothing that it refers to
	// is released before it is written.
	saving *frozen
}

func (g *Replica) checkpointIfDue() {
	logBytes, liveBytes := g.stream.LogBytes(), g.machine.LiveBytes()
	if g.peakBytes = max(g.peakBytes, liveBytes); g.saving != nil || !g.worthCheckpoint(logBytes, liveBytes) {
		return
	}
	f := g.freeze()
	g.saving, g.peakBytes = f, liveBytes
	var c wal.Checkpoint
	g.host.convert(f.roughBytes, func() { c = f.encode() }, func() {
		if g.saving == f && !g.halted {
			g.save(c)
		}
	})
}

func (g *Replica) save(c wal.Checkpoint) {
	keepFrom := g.neededFrom()
	if g.shedding {
		g.shedding, keepFrom = false, g.applied+1
	}
	if keepFrom > g.checkpointed {
		g.keptBytes = 0
	} else if g.keptBytes += g.stream.LogBytes(); g.keptBytes > keptBytesMax {
		keepFrom = g.applied + 1
	}
	g.stream.Checkpoint(c, keepFrom)
	g.checkpointed, g.checkpointDue, g.saving = c.Index, false, nil
	if g.applied > c.Index {
		g.touch() // What was applied meanwhile may call for another.
	}
}

// neededFrom is the first applied entry that a follower may still ask for.
func (g *Replica) neededFrom() uint64 {
	last := g.applied
	for _, f := range g.members.remotes {
		if f.offer != nil {
			last = min(last, f.offer.Index)
		} else if f.match > 0 && g.members.reachable(f) {
			last = min(last, f.match)
		}
	}
	return last + 1
}

func (g *Replica) worthCheckpoint(logBytes, liveBytes int64) bool {
	least, stateBytes := g.host.opts.CheckpointBytes, g.stream.CheckpointBytes()
	// A deep backlog has a large state, which is costly to write. Let the log
	// outgrow it first.
	outgrown := logBytes >= 16*stateBytes && g.applied > g.checkpointed
	switch {
	case g.shedding:
		return true
	case liveBytes < g.peakBytes-g.peakBytes/4-least/8:
		return true // Acks and purges take next to no log, and free a lot.
	case g.checkpointDue:
		return outgrown || stateBytes < least/16
	}
	return outgrown && (logBytes > least || g.applied-g.checkpointed > checkpointEntries)
}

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
	c, err := s.LoadCheckpoint()
	if err != nil {
		return Stored{}, err
	}
	im, err := decodeImage(c.State)
	d := Stored{s.Group(), s.Replica(), im.label, im.config, s.HardState().Commit}
	if err == nil {
		d.Config, err = configAfter(d.Config, soundEntries{s}, c.Index+1, d.Commit)
	}
	return d, err
}
