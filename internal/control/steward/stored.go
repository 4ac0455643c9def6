package steward

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// StoredCopies is Inventory for the log of a node that is stopped.
func StoredCopies(log *wal.Log) (copies []Copy, _ error) {
	hasSeat := map[ident.Group]bool{}
	for _, s := range log.Streams() {
		if !s.Group().IsShelf() {
			continue
		}
		seats, err := multiraft.StoredSeats(s)
		if err != nil {
			return nil, err
		}
		for _, seat := range seats {
			bytes, _ := meta.ReadFigures(readFigures(seat.Figures).reported)
			copies, hasSeat[seat.Group] = append(copies, Describe(seat.Stored, bytes)), true
		}
	}
	for _, s := range log.Streams() {
		if id := s.Group(); id.IsShelf() || id == ident.MetaGroup || hasSeat[id] { // A seat's stream only holds its bodies.
			continue
		}
		stored, err := multiraft.Describe(s)
		if err != nil {
			return nil, err
		}
		copies = append(copies, Describe(stored, s.Bytes()))
	}
	slices.SortFunc(copies, Copy.Compare)
	return copies, nil
}
