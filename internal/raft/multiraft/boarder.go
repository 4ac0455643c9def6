package multiraft

import "github.com/drover-mq/drover/internal/base/ident"

// Boarder is a Machine whose copy may give way to a seat on a shelf while its group is idle.
type Boarder interface {
	// MayBoard is asked only on the leader, when all of the log is applied. It reports whether the machine could be
	// dropped now and restored later from its Snapshot, with no client the worse for it.
	MayBoard() bool
	// SeatNote is what the leader's machine leaves in its seat, besides its state. Each member has it, so it should be a few bytes.
	SeatNote() []byte
	// Board takes the place of Close, on each member. The shelf and its Keeper exist by then. A follower cannot refuse.
	Board(shelf ident.Group, seat int)
	// Wake follows Restore when a seat becomes a copy again, and precedes LeaderChanged. The node may have got the
	// seat in a move, and so never have had a machine for the group.
	Wake(shelf ident.Group, note []byte)
}

// Keeper acts for the machines of one shelf's seats while they do not run.
type Keeper interface {
	// LeaderChanged is as in Machine. It must not wake a seat before it returns.
	LeaderChanged()
	// MayMerge is asked only on the leader. It reports whether SeatNote can be called now.
	MayMerge() bool
	// SeatNote returns the note that a seat's machine would leave now, for a seat that passes to a new shelf without waking.
	SeatNote(seat int) []byte
	// Mark is as in Timekeeper. SeatMark is that of a seat that wakes.
	Mark() []byte
	SeatMark(seat int) []byte
	// Close says that the shelf has no seat left on this node.
	Close()
}

// Timekeeper is a Machine that has a clock. A mark ties that clock to its machine's own, and so is not part of the replicated state.
type Timekeeper interface {
	// Mark returns the one to store with a checkpoint, or to send with a snapshot. It may be nil.
	Mark() []byte
	// Resume follows Restore, if the checkpoint or the snapshot had one. That of another node has been through Options.AdoptMark.
	Resume(mark []byte)
}
