package fill

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// held is this node's copy of a group. If that is a seat, replica is its shelf's, which stands for it in all but its cold files.
type held struct {
	group   ident.Group
	replica *multiraft.Replica
	space   *cold.Space
}

// copyOf returns the zero value if the node has no copy, or a seat without blocks.
func (s *Service) copyOf(id ident.Group) held {
	if r := s.host.Replica(id); r != nil {
		return held{id, r, r.Cold()}
	}
	if shelf, i := s.host.Shelves().Seat(id); shelf != nil && shelf.SeatCold(i) != nil {
		return held{id, shelf.Replica(), shelf.SeatCold(i)}
	}
	return held{}
}

func (c held) isSeat() bool { return c.group != c.replica.GroupID() }

// hasWork leaves out a seat's damage, which wakes it.
func (c held) hasWork() bool {
	if c.isSeat() {
		return c.space.MissingBytes() > 0 && !c.replica.Diverged()
	}
	return hasWork(c.replica)
}

func hasWork(r *multiraft.Replica) bool {
	return (r.AwaitsRepair() || r.Stream().CheckpointDamaged() || r.Stream().HasHoles() || len(r.Cold().Holes()) > 0) && !r.Diverged()
}

func (c held) missingBytes() int64 {
	if c.isSeat() {
		return c.space.MissingBytes()
	}
	return c.replica.MissingBytes()
}

func (c held) missingEntries() []uint64 {
	if c.isSeat() {
		return nil
	}
	return c.replica.Stream().Holes()
}
