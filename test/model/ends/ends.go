// Package ends models the end of a queue: its log, its record in the metadata, and two gateways.
//
// One gateway publishes two messages by a lease, which may be stale. The other has a worker, and a client that deletes the
// queue. An operator may recover the queue once from a stale copy, while the copies that were given up go on answering.
// Each confirmed message must be acknowledged, stored, or dropped by a request that could have followed it.
package ends

import (
	"errors"
	"fmt"
	"hash/maphash"
)

// Rule is something that the protocol does. The model can do without one.
type Rule string

// The rules, which journal/closed-queues.md explains.
const (
	CloseBeforeUnlink Rule = "CloseBeforeUnlink"
	ClosedRefuses     Rule = "ClosedRefuses"
	SealOwesNothing   Rule = "SealOwesNothing"
	EraseOnlySealed   Rule = "EraseOnlySealed"
	CheckGone         Rule = "CheckGone"
	CheckReport       Rule = "CheckReport"
	KeepHeld          Rule = "KeepHeld"
	IfEmptyKeepsAll   Rule = "IfEmptyKeepsAll"
	ReopenedKeepsAll  Rule = "ReopenedKeepsAll"
)

// Rules lists them all.
var Rules = []Rule{
	CloseBeforeUnlink, ClosedRefuses, SealOwesNothing, EraseOnlySealed, CheckGone, CheckReport, KeepHeld, IfEmptyKeepsAll, ReopenedKeepsAll,
}

// What can go wrong.
var (
	ErrLost     = errors.New("a confirmed message is lost")
	ErrAfterEnd = errors.New("a queue has confirmed a message that was sent after its delete was answered")
)

const messages = 2

// stage is that of a log or of a record. A record that is sealed has been deleted, and its copies are erased.
type stage uint8

const (
	open stage = iota
	closed
	sealed
)

type place uint8

const (
	absent place = iota
	ready
	held
	letter
)

type log struct {
	stage    stage
	keepsAll bool
	places   [messages]place
}

// message is what an observer knows of one.
type message struct {
	isSent, isAnswered, isConfirmed bool
	// isLate says that it was sent after the delete was answered.
	isLate bool
	// isDone says that a worker has acknowledged it, another queue has it, or somebody has chosen to drop it.
	isDone bool
}

type request uint8

const (
	none request = iota
	plain
	ifEmpty
)

// State is that of the whole scene.
type State struct {
	// living is the log that counts. stale is a copy of it from some time, and givenUp what a recovery has replaced by that.
	living, stale, givenUp log
	hasStale, isRecovered  bool

	record   stage
	hasLease bool
	messages [messages]message

	request request
	// mayUnlink says that the gateway which deletes has been told by a log that it is closed, and the second that this was givenUp.
	mayUnlink, onFormerWord bool
	isDeleteAnswered        bool
}

// Step is one event.
type Step struct {
	what    string
	message int
}

func (s Step) String() string {
	if s.message < 0 {
		return s.what
	}
	return fmt.Sprintf("%s %d", s.what, s.message)
}

// Model implements search.Model.
type Model struct{ Without Rule }

var seed = maphash.MakeSeed()

// Start implements search.Model.
func (Model) Start() State { return State{hasLease: true} }

// Fingerprint implements search.Model.
func (Model) Fingerprint(s *State) uint64 { return maphash.Comparable(seed, *s) }

// Richer implements search.Model.
func (Model) Richer(*State, uint64, func(uint64)) {}

// Check implements search.Model.
func (Model) Check(s *State) error {
	for i, m := range s.messages {
		isStored := s.living.places[i] != absent && s.living.stage != sealed && s.record != sealed
		if m.isConfirmed && !m.isDone && !isStored {
			return ErrLost
		}
		if m.isLate && s.living.places[i] != absent && !s.isRecovered {
			return ErrAfterEnd
		}
	}
	return nil
}

// Successors implements search.Model.
func (m Model) Successors(from *State, visit func(Step, *State, error)) {
	try := func(what string, message int, isPossible bool, do func(*State)) {
		if s := *from; isPossible {
			if do(&s); s != *from {
				visit(Step{what, message}, &s, nil)
			}
		}
	}
	m.deletes(from, func(what string, isPossible bool, do func(*State)) { try(what, -1, isPossible, do) })
	m.upkeep(from, func(what string, isPossible bool, do func(*State)) { try(what, -1, isPossible, do) })
	for i := range messages {
		m.publishes(from, i, func(what string, isPossible bool, do func(*State)) { try(what, i, isPossible, do) })
		m.work(from, i, func(what string, isPossible bool, do func(*State)) { try(what, i, isPossible, do) })
	}
}

// offer names a step, says whether it can happen now, and gives its effect.
type offer func(what string, isPossible bool, do func(*State))

func (m Model) has(r Rule) bool { return m.Without != r }

func (m Model) publishes(from *State, i int, try offer) {
	confirm := func(s *State) { s.messages[i].isAnswered, s.messages[i].isConfirmed = true, true }
	unroutable := func(s *State) {
		confirm(s)
		s.messages[i].isDone = s.living.stage != open || s.record != open
	}
	waits := from.messages[i].isSent && !from.messages[i].isAnswered
	try("send", !from.messages[i].isSent, func(s *State) { s.messages[i].isSent, s.messages[i].isLate = true, s.isDeleteAnswered })
	try("find no route for", waits && !from.hasLease, unroutable)
	waits = waits && from.hasLease
	try("store", waits && from.record != sealed && (from.living.stage == open || from.living.stage == closed && !m.has(ClosedRefuses)), func(s *State) {
		confirm(s)
		s.living.places[i] = ready
	})
	try("hear gone for", waits && (from.living.stage != open || from.record == sealed), unroutable)
	try("hear a former copy's gone for", waits && from.isRecovered && from.givenUp.stage != open && !m.has(CheckGone), unroutable)
}

func (m Model) work(from *State, i int, try offer) {
	exists := from.living.stage != sealed && from.record != sealed
	at := func(p place) bool { return exists && from.living.places[i] == p }
	finish := func(s *State) { s.living.places[i], s.messages[i].isDone = absent, true }
	moveTo := func(p place) func(*State) { return func(s *State) { s.living.places[i] = p } }
	try("deliver", at(ready) && from.living.stage == open, moveTo(held))
	try("ack", at(held), finish)
	try("reject", at(held), moveTo(letter))
	try("requeue", at(held), moveTo(ready))
	try("fail with", at(held), func(s *State) {
		switch {
		case s.living.stage == open:
			s.living.places[i] = ready
		case m.has(KeepHeld):
			s.living.places[i] = letter
		default:
			s.living.places[i] = absent
		}
	})
	try("pass on", at(letter), finish)
	try("shed", at(ready) && from.living.stage == closed, func(s *State) {
		if s.living.places[i] = absent; s.living.keepsAll {
			s.living.places[i] = letter
		} else if s.request == plain && !s.messages[i].isLate {
			s.messages[i].isDone = true
		}
	})
}

func (m Model) deletes(from *State, try offer) {
	try("ask to delete", from.request == none, func(s *State) { s.request = plain })
	try("ask to delete if empty", from.request == none, func(s *State) { s.request = ifEmpty })
	waits := from.request != none && !from.isDeleteAnswered
	accepts := func(l *log) bool {
		return l.stage == open && (from.request == plain || l.places[0] != ready && l.places[1] != ready)
	}
	try("close", waits && accepts(&from.living), func(s *State) {
		s.living.stage, s.living.keepsAll = closed, s.request == ifEmpty && m.has(IfEmptyKeepsAll)
		s.mayUnlink, s.onFormerWord = true, false
	})
	try("close the former copies", waits && from.isRecovered && accepts(&from.givenUp), func(s *State) {
		s.givenUp.stage, s.mayUnlink, s.onFormerWord = closed, true, true
	})
	mayUnlink := from.mayUnlink && (!from.onFormerWord || !m.has(CheckReport)) || !m.has(CloseBeforeUnlink)
	try("unlink", waits && mayUnlink, func(s *State) { s.record = max(s.record, closed) })
	try("answer the delete", waits && from.record != open, func(s *State) { s.isDeleteAnswered = true })
}

// upkeep has the steps of leaders, of the metadata and of the operator.
func (m Model) upkeep(from *State, try offer) {
	try("renew the lease", from.record != open, func(s *State) { s.hasLease = false })
	try("report closed", from.living.stage == closed && from.record == open, func(s *State) { s.record = closed })
	try("follow the record", from.living.stage == open && from.record == closed, func(s *State) {
		s.living.stage, s.living.keepsAll = closed, m.has(ReopenedKeepsAll)
	})
	owesNothing := from.living.places == [messages]place{}
	try("seal", from.living.stage == closed && (owesNothing || !m.has(SealOwesNothing)), func(s *State) { s.living.stage = sealed })
	try("seal the former copies", from.givenUp.stage == closed, func(s *State) { s.givenUp = log{stage: sealed} })
	isReported := from.living.stage == sealed || from.living.stage == closed && !m.has(EraseOnlySealed) ||
		from.givenUp.stage == sealed && !m.has(CheckReport)
	try("erase", isReported, func(s *State) { s.record = sealed })
	try("fall behind", !from.hasStale, func(s *State) { s.stale, s.hasStale = s.living, true })
	try("recover", from.hasStale && !from.isRecovered && from.record != sealed, func(s *State) {
		s.living, s.givenUp, s.stale, s.isRecovered, s.onFormerWord = s.stale, s.living, log{}, true, true
		for i, p := range s.living.places { // The operator has chosen to lose what that copy lacks.
			s.messages[i].isDone = s.messages[i].isDone || s.messages[i].isConfirmed && p == absent
		}
	})
}
