package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// subjectsMax bounds what a fence remembers. To forget costs each sender one more round trip.
const subjectsMax = 1 << 16

// turnsBackMax is how often declares of its exchange may turn a bind back. A stream of subscribers could otherwise do so for ever.
const turnsBackMax = 4

// fence keeps a command that was abandoned, and has arrived late, from undoing a later one.
//
// A command names a moment after which its client was still waiting. It is proposed only if no command for the same
// subject has been since. Otherwise its sender learns the present moment, and tries again if the client still waits.
// A moment of another term is too early for everything, so a new leader needs nothing from the old one.
type fence struct {
	now protocol.Moment
	// touchedAt has the count of the last command for each subject. Any other was last touched by forgottenAt.
	touchedAt   map[meta.Subject]uint64
	forgottenAt uint64
}

func newFence(term uint64) *fence {
	return &fence{now: protocol.Moment{Term: term}, touchedAt: map[meta.Subject]uint64{}}
}

// stops reports whether a command may have been overtaken. One without a moment has no client, or is from an older release.
func (f *fence) stops(cmd meta.Command, request *protocol.Request) bool {
	subjects, wantedAt := append(meta.Subjects(cmd), meta.Adds(cmd)...), request.WantedAt
	if request.TurnedBack < turnsBackMax {
		subjects = append(subjects, meta.Endangers(cmd)...)
	}
	if wantedAt == nil || len(subjects) == 0 {
		return false
	}
	isTouched := func(s meta.Subject) bool { return f.touchedAt[s] > wantedAt.Commands }
	isOvertaken := func(s meta.Subject) bool { return slices.ContainsFunc(s.WithOwners(), isTouched) }
	return wantedAt.Term != f.now.Term || wantedAt.Commands < f.forgottenAt || slices.ContainsFunc(subjects, isOvertaken)
}

// pass notes a command that is about to be proposed.
func (f *fence) pass(subjects []meta.Subject) {
	if len(subjects) == 0 {
		return
	}
	if len(f.touchedAt) > subjectsMax {
		f.forgottenAt = f.now.Commands
		clear(f.touchedAt)
	}
	f.now.Commands++
	for _, s := range subjects {
		f.touchedAt[s] = f.now.Commands
	}
}
