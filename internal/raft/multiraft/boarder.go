package multiraft

import "time"

// Boarder is a Machine whose copy may give way to a seat on a shelf while its group is idle.
type Boarder interface {
	// Ticket is asked only on the leader, when all of the log is applied. It reports whether the machine could be
	// dropped now and restored later from its Snapshot, with no client the worse for it. It changes nothing.
	Ticket() (Ticket, bool)
	// Board takes the place of Close when the copy gives way to a seat. It is called on each member, on the leader
	// first, with the note of the leader's ticket. A follower cannot refuse.
	Board(note []byte)
	// Wake follows Restore when a seat becomes a copy again, and precedes LeaderChanged. The node may have got the
	// seat in a move, and so never have had a machine for the group.
	Wake(Waking)
}

// Ticket is what a leader's machine leaves in its seat, besides its state.
type Ticket struct {
	// WakeAfter, unless it is zero, is how long from now the machine must run again. Whichever node then leads wakes it.
	WakeAfter time.Duration
	// Figures are reported for the seat, and Note is given back to the machine. Each member has both, so they should be a few bytes.
	Figures, Note []byte
}

// Waking tells a machine what has become of its seat.
type Waking struct {
	Note []byte
	// Slept is the time since the ticket was made, by monotonic clocks that the members have handed on. It may be too
	// short by the delays of some messages. It is known unless every member that could tell has restarted since.
	Slept      time.Duration
	KnowsSlept bool
	// HadLeader says that the shelf had a leader. IsSameTerm says that no election has been held since the ticket was made.
	HadLeader, IsSameTerm bool
}
