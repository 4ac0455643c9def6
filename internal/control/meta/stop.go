package meta

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// StopLeaseMax bounds a stop lease, so that one whose holder has gone does not hold up other stops for long.
const StopLeaseMax = time.Hour

// StopQuestion asks whether some nodes can be spared.
type StopQuestion struct {
	Selection
	// Lease, unless it is nil, makes a yes binding: for that long, or until the nodes have restarted, no other
	// verdict relies on them. Zero ends the leases that they have.
	Lease *time.Duration
}

// SetStopLease gives nodes a stop lease, or ends theirs if Lasts is zero. It comes only from the controller, which
// judges the stop first, and counts the time. It needs version.Third.
type SetStopLease struct {
	Nodes []ident.Node
	Lasts time.Duration
}

func (c SetStopLease) apply(s *State) (r Result, _ *Error) {
	for _, id := range c.Nodes {
		if n, known := s.Nodes.Get(id); known {
			n.StopLease = c.Lasts
			r.Changed = s.Nodes.putNode(n) || r.Changed
		}
	}
	return r, nil
}
