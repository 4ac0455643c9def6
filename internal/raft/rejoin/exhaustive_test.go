package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
)

// condition is how another member appears to the replica that rejoins.
type condition uint8

const (
	sound condition = iota
	doubted
	lost
	silent  // as is a disk that has been replaced
	excused // and silent
	conditions
)

func (c condition) answers() bool { return c <= lost }

// nodeSet has a bit for each node. A member's node and replica have the same number.
type nodeSet uint

const allSets nodeSet = 1 << (E + 1)

func (s nodeSet) has(n ident.Node) bool { return s>>n&1 != 0 }

func (s nodeSet) decides(c member.Config) bool {
	return c.Majority(func(m member.Member) bool { return s.has(m.Node) })
}

// world is a group as one replica finds it.
type world struct {
	Answer // has the configurations, which all members know alike
	self   ident.Node
	level  trust.Level
	others map[ident.Node]condition
}

func (w world) configs() []member.Config {
	return slices.DeleteFunc([]member.Config{w.Prior, w.Config, w.Pending}, func(c member.Config) bool { return c.Version == 0 })
}

func (w world) those(conditions ...condition) (s nodeSet) {
	for n, c := range w.others {
		if slices.Contains(conditions, c) {
			s |= 1 << n
		}
	}
	return s
}

// shapes are groups at rest, and at each step of a move with and without reserves.
func shapes() map[string]Answer {
	all := map[string]Answer{}
	for size := 1; size <= 5; size++ {
		all[fmt.Sprint(size, " voters")] = Answer{Config: voters(size)}
	}
	add := member.Change{Op: member.AddLearner, Node: 4}
	promote, remove := member.Change{Op: member.Promote, Replica: 4}, member.Change{Op: member.Remove, Replica: 3}
	for name, changes := range map[string][]member.Change{
		"four voters": {add, promote, {Op: member.Demote, Replica: 3}, remove},
		"reserves":    {add, {Op: member.Demote, Replica: 3, Successor: 4}, promote, remove},
		"two move":    {add, {Op: member.AddLearner, Node: 5}, {Op: member.Regroup, Voters: 0b11001}, {Op: member.Regroup, Voters: 0b11001}, remove},
	} {
		a := Answer{Config: voters(3)}
		for i, ch := range changes {
			a.Pending = after(a.Config, ch)
			all[fmt.Sprintf("%s, change %d pending", name, i+1)] = a
			a = Answer{Prior: a.Config, Config: a.Pending}
			all[fmt.Sprintf("%s, change %d committed", name, i+1)] = a
		}
	}
	return all
}

// TestEveryState has each member of each small group rejoin, with the others in every
// condition. The answers here all describe one moment; test/model has those that do not.
func TestEveryState(t *testing.T) {
	for name, shape := range shapes() {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && (len(shape.Config.Members) > 3 || shape.Prior.Version+shape.Pending.Version != 0) {
				t.Skip("too slow for the race detector")
			}
			t.Parallel()
			states := 0
			eachWorld(shape, func(w world) {
				states++
				if err := w.check(); err != nil {
					t.Fatalf("node %d with trust %d, beside %v: %v", w.self, w.level, w.others, err)
				}
			})
			t.Log(states, "states")
		})
	}
}

func eachWorld(shape Answer, visit func(world)) {
	w := world{Answer: shape, others: map[ident.Node]condition{}}
	nodes := ident.Node(max(shape.Config.NextReplica, shape.Pending.NextReplica) - 1)
	var vary func(n ident.Node)
	vary = func(n ident.Node) {
		switch {
		case n > nodes:
			visit(w)
		case n == w.self:
			vary(n + 1)
		default:
			for c := range conditions {
				w.others[n] = c
				vary(n + 1)
			}
		}
	}
	for _, m := range shape.Config.Members {
		for _, w.level = range []trust.Level{trust.Doubted, trust.Old} {
			w.self = m.Node
			clear(w.others)
			vary(1)
		}
	}
}

// rejoined is how far a replica got.
type rejoined struct {
	State
	term uint64
	// fence is the last that the members were asked to enter.
	fence uint64
}

// Each member's term and log are its node's number above these, so all differ.
const baseTerm, baseIndex = 10, 100

// rejoin answers the replica's questions for as long as that gets it any further.
func (w world) rejoin(patient bool, waived []ident.Node) (r rejoined) {
	doubt := trust.Doubt{Level: w.level}
	for n, c := range w.others {
		if c == excused {
			doubt.Excused = append(doubt.Excused, n)
		}
	}
	r.Start(ident.Replica(w.self), w.self, doubt.Level)
	for _, n := range waived {
		r.Waive(n)
	}
	view := View{Own: w.Answer, Excused: doubt.Excused, Patient: patient}
	for _, m := range w.Config.Members {
		view.Holders = append(view.Holders, m.Node)
	}
	view.Own.Trust, view.Own.Term = w.level, 1
	for range 4 { // the first questions, a fence, an era and the last count
		if r.term = r.Advance(view); r.term != 0 {
			break
		}
		var asked []member.Member
		asked, r.fence = r.Questions()
		for _, m := range asked {
			if c := w.others[m.Node]; c.answers() {
				a := w.Answer
				a.Trust, a.Term, a.Last = trust.Level(c), max(baseTerm+uint64(m.Node), r.fence), EntryID{baseIndex + uint64(m.Node), 1}
				r.Hear(m, a)
			}
		}
	}
	return r
}

func (w world) check() error {
	r := w.rejoin(false, nil)
	if r.Status().TakesPart() {
		return errors.Join(w.checkCovered(), w.checkFloor(r), w.checkFence(r))
	}
	if patient := w.rejoin(true, nil); patient.Status().TakesPart() {
		return errors.New("patience allows a step")
	}
	if w.mustNotWait() {
		return fmt.Errorf("waits for %v without need", r.Awaited())
	}
	return w.checkWaiver(r)
}

// checkCovered supposes that the replica's disk has gone back, with any others that the
// fault model allows. Whatever a majority has decided must still be known to one who answered.
func (w world) checkCovered() error {
	self, known, unnoticed := nodeSet(1)<<w.self, w.those(lost), w.those(doubted)
	for failed := range allSets {
		if failed&^unnoticed != self|known || slices.ContainsFunc(w.configs(), failed.isMostOf) {
			continue
		}
		// Two failed disks are a majority of a group of three, also while it has a fourth voter.
		twoUnnoticed := !w.isOfFive() && w.level == trust.Doubted && failed&unnoticed != 0
		witnesses, absent := w.those(sound, doubted)&^failed, w.those(silent, excused)
		for deciders := range allSets {
			excluded := twoUnnoticed && deciders&absent != 0
			if deciders&witnesses != 0 || excluded || !w.isMinimal(deciders) {
				continue
			}
			if nothingForgotten := deciders&self != 0 && deciders&^self&^w.those(excused) == 0; !nothingForgotten {
				return fmt.Errorf("takes part, though %b may have failed and %b decided", failed, deciders)
			}
		}
	}
	return nil
}

// isMostOf reports whether the nodes hold most of the copies that vote. With four reserves, not every such set can decide.
func (s nodeSet) isMostOf(c member.Config) bool {
	return s.decides(c) || 2*c.Select(func(m member.Member) bool { return m.MayVote() && s.has(m.Node) }).Len() > c.Electors()
}

// isOfFive reports whether five members vote in some configuration, as voters or as reserves.
func (w world) isOfFive() bool {
	return slices.ContainsFunc(w.configs(), func(c member.Config) bool { return c.Electors() == 5 })
}

// isMinimal reports whether the nodes are a majority of some configuration with none to spare.
func (w world) isMinimal(s nodeSet) bool {
	return slices.ContainsFunc(w.configs(), func(c member.Config) bool {
		for n := range ident.Node(E + 1) {
			if s.has(n) && (s &^ (1 << n)).decides(c) {
				return false
			}
		}
		return s.decides(c)
	})
}

func (w world) checkFloor(r rejoined) error {
	for n, c := range w.others {
		last := EntryID{baseIndex + uint64(n), 1}
		if c.answers() && (r.term < baseTerm+uint64(n) || r.Supports(EntryID{last.Index - 1, 1})) {
			return fmt.Errorf("its term or its floor is below what node %d answered", n)
		}
	}
	if !r.Supports(EntryID{baseIndex + 5, 1}) || !r.Reach(EntryID{baseIndex + 5, 1}) {
		return errors.New("its floor is above every log")
	}
	return nil
}

// checkFence expects one if a member is silent, unless all know that it was removed. In a group
// of five it also expects one if a second member may have lost writes. In a move that allows one.
func (w world) checkFence(r rejoined) error {
	unaccounted := w.those(silent)
	if w.isOfFive() {
		unaccounted |= w.those(doubted, lost)
	}
	for n := range w.others {
		if w.Config.Removed(ident.Replica(n)) {
			unaccounted &^= 1 << n
		}
	}
	isMoving := w.Config.Voters() < max(len(w.Config.Members), len(w.Pending.Members)) || w.Config.Voters() > 3 // It may be shrinking.
	switch {
	case member.Era(r.term) != 0:
		return errors.New("begins an era without a waiver")
	case unaccounted == 0 && !(isMoving && w.those(doubted, lost) != 0) && r.fence != 0:
		return errors.New("costs an election although nobody is unheard")
	}
	for n, c := range w.others {
		if c.answers() && unaccounted != 0 && r.fence <= baseTerm+uint64(n) {
			return fmt.Errorf("has not fenced node %d off from the unheard", n)
		}
	}
	return nil
}

// mustNotWait lists the events that are promised to cost no wait.
func (w world) mustNotWait() bool {
	self, absent := nodeSet(1)<<w.self, w.those(silent, excused)
	failed := w.those(lost)
	if w.level == trust.Old {
		failed |= self
	}
	decides := func(s nodeSet) bool { return slices.ContainsFunc(w.configs(), s.decides) }
	allAnswer := absent == 0 && !decides(failed)
	unvouched := absent | self
	var voters nodeSet
	for _, m := range w.Config.Members {
		if m.Voter {
			voters |= 1 << m.Node
		}
	}
	// An answer that is in doubt can stand in only for a voter that is excused, and not in a group of five.
	if w.isOfFive() || w.level == trust.Old || absent&^(w.those(excused)&voters) != 0 {
		unvouched |= w.those(doubted)
	}
	spareAbsent := failed == 0 && !decides(unvouched)
	onlyExcused := w.those(silent)|failed == 0 && !decides(absent) && len(w.Config.Members) == 3 && len(w.configs()) == 1
	return allAnswer || spareAbsent || onlyExcused
}

// checkWaiver gives up on all that the replica waits for, which must get it into a new era.
func (w world) checkWaiver(r rejoined) error {
	var waived []ident.Node
	for !r.Status().TakesPart() {
		awaited := r.Awaited()
		if len(awaited) == 0 || slices.Contains(waived, awaited[0]) {
			return fmt.Errorf("waits for %v, after %v were waived", awaited, waived)
		}
		waived = append(waived, awaited[0])
		r = w.rejoin(false, waived)
	}
	if member.Era(r.term) == 0 {
		return errors.New("goes on after a waiver without a new era")
	}
	return nil
}
