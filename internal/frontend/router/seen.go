package router

import (
	"strings"

	"github.com/drover-mq/drover/internal/control/meta"
)

// seenMax bounds what a Seen remembers. To forget counts as a change.
const seenMax = 4096

// Seen remembers the exchanges, and the queues found by name, through which one queue's letters have been routed.
// If one of them changes, the letters that still wait may have other routes.
type Seen struct {
	states     map[seenName]seenState
	hasChanged bool
}

type seenName struct {
	name    string
	isQueue bool
}

// seenState is zero for what is missing. The number is a router's count of changes, or a queue's group.
type seenState struct {
	router *Table
	number uint64
}

func (s *Seen) noteExchange(name string, r *Table) {
	state := seenState{router: r}
	if r != nil {
		state.number = r.added + r.removed
	}
	s.note(seenName{name: name}, state)
}

// NoteChange is for a change that no walk would show.
func (s *Seen) NoteChange() { s.hasChanged = true }

// NoteQueue follows the search for a queue by its name. It may have found nil.
func (s *Seen) NoteQueue(name string, q *meta.Queue) {
	var state seenState
	if q != nil {
		state.number = uint64(q.Group)
	}
	s.note(seenName{name: name, isQueue: true}, state)
}

func (s *Seen) note(key seenName, state seenState) {
	before, isKnown := s.states[key]
	if isKnown && before == state {
		return
	}
	s.hasChanged = s.hasChanged || isKnown || len(s.states) == seenMax
	if s.states == nil || len(s.states) == seenMax {
		s.states = make(map[seenName]seenState)
	}
	key.name = strings.Clone(key.name) // It may point into a letter.
	s.states[key] = state
}

// TakeChange reports whether anything has changed since the last call.
func (s *Seen) TakeChange() bool {
	hasChanged := s.hasChanged
	s.hasChanged = false
	return hasChanged
}
