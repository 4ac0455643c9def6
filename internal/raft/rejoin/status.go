package rejoin

import (
	"fmt"
	"slices"
)

// Status is what a replica may do. The zero value is Starting.
type Status uint8

const (
	// Starting is silent until its disk has been judged.
	Starting Status = iota
	// Asking is in doubt, and silent until the members' answers cover every quorum.
	Asking
	// CatchingUp follows a leader, but neither stands nor votes for a log below its floor.
	CatchingUp
	// Active is plain Raft.
	Active
	// Damaged has stopped at an entry that it cannot read, until that is repaired.
	Damaged
	// Halted has been erased, or has met an impossible message and waits for a restart.
	Halted
	// Diverged holds committed entries that its group does not. It never takes part again.
	Diverged
)

// transitions lists the statuses that may follow each. A replica that is doubted anew, or
// is repaired, begins again at Starting.
var transitions = [...][]Status{
	Starting:   {Asking, Active, Damaged, Halted, Diverged},
	Asking:     {CatchingUp, Starting, Damaged, Halted, Diverged},
	CatchingUp: {Active, Starting, Damaged, Halted, Diverged},
	Active:     {Starting, Damaged, Halted, Diverged},
	Damaged:    {Starting, Halted, Diverged},
	Halted:     {Diverged},
	Diverged:   nil,
}

func (s Status) String() string {
	return [...]string{"starting", "asking", "catching up", "active", "damaged", "halted", "diverged"}[s]
}

// TakesPart reports whether the replica may send and receive Raft's messages.
func (s Status) TakesPart() bool { return s == CatchingUp || s == Active }

// Stopped reports whether the replica's Raft must not run at all.
func (s Status) Stopped() bool { return s >= Damaged }

func (s *Status) become(next Status) {
	if next != *s && !slices.Contains(transitions[*s], next) {
		panic(fmt.Sprintf("a replica that is %v cannot become %v", *s, next))
	}
	*s = next
}
