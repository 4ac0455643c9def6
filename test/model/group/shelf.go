package group

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/test/model/search"
)

// This file and seat.go model one queue and the shelves that it may board. Each is a whole group, as in the rest of this package.
// While the queue is aboard on a node, its replica there is the shelf's, and what that does goes into the queue's history. Once it has
// left, the shelf goes on for its other seats, and may do anything at all. Only the queue's invariants are checked.
//
// A seat's index and term only shift the shelf's, so here a shelf begins with the queue's own log. Suspensions, testaments and filling are left out.

const shelvesMax = 2

// ErrUntold is what ShelfScene looks for, besides all that Scene does.
var ErrUntold = errors.New("an era has begun, and the queue's machine was not told")

// ShelfScene is a Scene whose group is a queue. Its steps and the shelves' share one Budget.
type ShelfScene struct {
	Scene
	// Begin is a trace that is played first, in place of the Prologue.
	Begin string
	ShelfBudget
	// GoesOn has a shelf's replica go on after the queue has left it. Otherwise it only answers questions, and its state is forgotten.
	// The queue can see no more of it than that if messages name their seats, and a search has far fewer states.
	GoesOn bool
	// Lacks are the rules of shelves that are taken out.
	Lacks ShelfRule
}

// ShelfBudget is how often a shelf may be formed, be erased since all its seats have left, and be found unreadable.
type ShelfBudget struct{ Forms, Vacations, Losses uint8 }

// ShelfState is a queue and its shelves.
type ShelfState struct {
	// groups has the queue, and then the shelves. The queue's has the budget, the history and the faults of all.
	groups [1 + shelvesMax]State
	seating
}

type seating struct {
	// bases are where the queue stood when each shelf was formed.
	bases [1 + shelvesMax]base
	// seats has the shelf that the queue is aboard on each node, or zero. synced is that as the disk has it, and saved as a copy of a disk does.
	seats, synced [nodesMax]uint8
	saved         [disksMax]uint8
	left          ShelfBudget
}

type base struct {
	log  log
	term term // zero if there is no such shelf
}

// ShelfModel takes steps in a ShelfScene, for one goroutine.
type ShelfModel struct {
	scene  ShelfScene
	begin  []ShelfStep
	queue  *Model
	groups [1 + shelvesMax]*Model
	seating
}

func (sc ShelfScene) models() func() *ShelfModel {
	begin, err := ParseShelfTrace(sc.Begin)
	if err != nil {
		panic(fmt.Sprint("the scene's beginning: ", err))
	}
	sc.Notices = true
	withBeginning := sc.Scene
	withBeginning.Reconfigurations += uint8(strings.Count(sc.Begin, opNames[Change]))
	ofQueue := newShared(withBeginning)
	ofShelves := *ofQueue
	ofShelves.scene.Without |= when(sc.Lacks&SeatsHolders != 0, Search) // A shelf's own members are all that its placement names.
	return func() *ShelfModel {
		m := &ShelfModel{scene: sc, begin: begin, queue: ofQueue.newModel()}
		m.groups = [...]*Model{m.queue, ofShelves.newModel(), ofShelves.newModel()}
		return m
	}
}

// Search visits every state of the scene.
func (sc ShelfScene) Search() search.Result[ShelfStep] {
	newModel := sc.models()
	return search.Run(func() search.Model[ShelfState, ShelfStep] { return newModel() })
}

// Play is as Scene.Play.
func (sc ShelfScene) Play(trace []ShelfStep) error { return sc.models()().replay(trace) }

func (m *ShelfModel) replay(trace []ShelfStep) error {
	m.Start()
	if err := m.play(trace); err != nil {
		return err
	}
	return m.Check(m.save(new(ShelfState)))
}

func (m *ShelfModel) play(trace []ShelfStep) error {
	for i, step := range trace {
		if possible := m.take(step); !possible {
			return fmt.Errorf("step %d, %v: %w", i+1, step, ErrImpossible)
		}
		if m.queue.err != nil {
			return m.queue.err
		}
	}
	return nil
}

func (m *ShelfModel) keeps(rule ShelfRule) bool { return m.scene.Lacks&rule == 0 }

func (m *ShelfModel) load(s *ShelfState) {
	for k, g := range m.groups {
		g.State, g.err = s.groups[k], nil
	}
	m.seating = s.seating
}

func (m *ShelfModel) save(s *ShelfState) *ShelfState {
	for k, g := range m.groups {
		s.groups[k] = g.State
	}
	s.seating = m.seating
	return s
}

// Start implements search.Model.
func (m *ShelfModel) Start() ShelfState {
	m.load(&ShelfState{seating: seating{left: ShelfBudget{math.MaxUint8, math.MaxUint8, math.MaxUint8}}})
	m.queue.Start()
	for _, item := range m.queue.left.items() {
		*item = math.MaxUint8
	}
	if err := m.play(m.begin); err != nil {
		panic(fmt.Sprint("the scene's beginning: ", err))
	}
	m.queue.left, m.left = m.scene.Budget, m.scene.ShelfBudget
	return *m.save(new(ShelfState))
}

// Check implements search.Model. The queue must be able to recover if it wakes everywhere.
func (m *ShelfModel) Check(s *ShelfState) error {
	if !m.scene.Heals {
		return nil
	}
	var before ShelfState
	defer m.load(m.save(&before))
	m.load(s)
	for n := range m.queue.nodes {
		m.wake(n)
	}
	woken := m.queue.State
	return m.queue.Check(&woken)
}

// Fingerprint implements search.Model.
func (m *ShelfModel) Fingerprint(s *ShelfState) uint64 {
	rest := *s
	rest.groups[0].left = Budget{}
	return maphash.Comparable(seed, rest) ^ maphash.Comparable(seed, s.groups[0].left)
}

// Richer implements search.Model.
func (m *ShelfModel) Richer(s *ShelfState, fingerprint uint64, visit func(uint64)) {
	m.queue.Richer(&s.groups[0], fingerprint, visit)
}

// Successors implements search.Model.
func (m *ShelfModel) Successors(s *ShelfState, visit func(ShelfStep, *ShelfState, error)) {
	var next ShelfState
	m.load(s)
	try := func(step ShelfStep) bool {
		possible := m.queue.allows(step.Step) && m.take(step)
		if possible {
			if err := m.queue.err; *m.save(&next) != *s {
				visit(step, &next, err)
			}
			m.load(s)
		}
		return possible
	}
	for k, g := range m.groups {
		for n := range g.nodes {
			for op := Form; op <= Lose; op++ {
				try(ShelfStep{uint8(k), op, Step{Node: n}})
			}
		}
		if k == 0 || m.bases[k].term != 0 {
			g.eachStep(func(step Step) bool { return try(ShelfStep{Shelf: uint8(k), Step: step}) })
		}
	}
}

// take takes a step, and reports whether it is possible. If not, nothing has changed.
func (m *ShelfModel) take(s ShelfStep) bool {
	possible := m.act(s)
	if possible {
		m.forgetOtherSeats()
		m.dropUnusedShelves()
	}
	return possible
}

func (m *ShelfModel) act(s ShelfStep) bool {
	k, n := s.Shelf, s.Node
	isAboard := m.seats[n] != 0
	switch {
	case s.Seat != 0:
		return m.seatStep(s)
	case s.Op >= Crash && s.Op < Append:
		return k == 0 && m.fault(s.Op, n)
	case s.Op > Deliver && s.Op != Waive:
		return false
	case k == 0 && isAboard && s.Op != Deliver:
		return false // It has to wake first.
	case m.isIdle(k, n) && s.Op != Deliver, k != 0 && !m.shelfMay(k, s.Step):
		return false
	case s.Op >= Append && s.Op <= Deliver:
		return m.exchange(k, s.Step)
	}
	return m.on(k, n, func(g *Model) bool { return g.act(s.Step) })
}

// shelfMay leaves out what a shelf never does.
func (m *ShelfModel) shelfMay(k uint8, s Step) bool {
	switch s.Op {
	case Propose, Bootstrap:
		return false
	case Waive:
		return !m.keeps(NoEraAboard)
	case Append:
		return s.Arg >= m.bases[k].log.length
	case Change: // A learner has answered for the seat before it gets a vote.
		c := m.groups[k].configOf(s.Node)
		if int(s.Arg) >= len(m.scene.Changes) {
			return false
		}
		for o := range (m.queue.configs[c.next[s.Arg]].voting &^ c.voting).all() {
			if m.seats[s.Node] == k && m.queue.replicas[o].presence == missing {
				return false
			}
		}
	}
	return true
}

// on has n's replica of a group do something. A node has one log, so a sync of that group syncs all.
func (m *ShelfModel) on(k uint8, n Node, do func(*Model) bool) bool {
	before := m.groups[k].replicas[n].disk
	possible := m.run(k, n, do)
	if m.groups[k].replicas[n].disk != before {
		m.syncOthers(k, n)
	}
	return possible
}

func (m *ShelfModel) syncOthers(k uint8, n Node) {
	for other := range uint8(len(m.groups)) {
		if isOwnStream := other != 0 || m.seats[n] == 0; other != k && isOwnStream && !m.isIdle(other, n) {
			m.run(other, n, func(g *Model) bool { return g.finishWrites(n) })
		}
	}
	m.synced[n] = m.seats[n]
}

// run lends a shelf the queue's budget and history. What it does to those counts only if the queue is aboard.
func (m *ShelfModel) run(k uint8, n Node, do func(*Model) bool) bool {
	q, g := m.queue, m.groups[k]
	if k == 0 {
		return do(q)
	}
	isAboard := m.seats[n] == k
	g.left, g.history, g.damaged, g.reached = q.left, q.history, q.damaged, q.reached
	for o := range g.reached {
		g.reached[o] |= when(!isAboard, term(math.MaxUint8)) // Its other seats may have any pre-votes.
	}
	possible := do(g)
	if q.left = g.left; isAboard {
		q.history, q.damaged, q.reached = g.history, g.damaged, g.reached
		q.fail(g.err)
		m.followShelf(k, n)
	}
	if r := &g.replicas[n]; r.presence != present {
		*r = replica{} // A shelf leaves no tombstone.
	}
	g.State, g.err = State{replicas: g.replicas, late: g.late, saved: g.saved}, nil
	return possible
}

// exchange is Model.exchange, with the seats that each message names.
func (m *ShelfModel) exchange(k uint8, s Step) bool {
	g := m.groups[k]
	holds := s.Fate == Late || s.Fate == ReplyLate
	if holds && (m.queue.left.Late == 0 || !slices.Contains(g.late[:], message{})) || s.Fate == Late && (s.Op == Ask || s.Op == Deliver) {
		return false
	}
	if wakesFirst := k == 0 && (m.seats[s.Peer] != 0 || m.seats[s.Node] != 0 && s.Fate == Prompt); wakesFirst && s.Fate != Late {
		return false
	}
	msg := g.compose(s)
	if msg.kind == 0 {
		return false
	}
	if s.Op != Deliver {
		msg.namesSeat = m.namesSeat(k, s.Node)
	}
	if s.Fate != Late {
		msg = m.receive(k, msg)
	}
	switch {
	case msg.kind == 0:
	case s.Fate == Prompt:
		m.receive(k, msg)
	case holds:
		g.late[slices.Index(g.late[:], message{})] = msg
		m.queue.left.Late--
	}
	return true
}

// isIdle reports whether n has a shelf without the queue, in a scene in which that does not go on.
func (m *ShelfModel) isIdle(k uint8, n Node) bool {
	return !m.scene.GoesOn && k != 0 && m.seats[n] != k && m.groups[k].replicas[n].presence == present
}

func (m *ShelfModel) forgetOtherSeats() {
	for k := uint8(1); k <= shelvesMax; k++ {
		for n := range m.queue.nodes {
			if r := &m.groups[k].replicas[n]; m.isIdle(k, n) {
				*r = replica{store: store{presence: present}, disk: when(m.synced[n] == k, r.disk)}
				r.disk.presence = present
			}
		}
	}
}

// dropUnusedShelves forgets a shelf that the queue can never be aboard again.
func (m *ShelfModel) dropUnusedShelves() {
	for k := uint8(1); k <= shelvesMax; k++ {
		isNamed := slices.ContainsFunc(m.groups[k].late[:], func(msg message) bool { return msg.namesSeat })
		isHeld := slices.Contains(m.seats[:], k) || slices.Contains(m.synced[:], k) || slices.Contains(m.saved[:], k)
		if m.bases[k].term != 0 && !isNamed && !isHeld && m.keeps(NameSeats|AbsentNamesNone) {
			m.groups[k].State, m.bases[k] = State{}, base{}
		}
	}
}

// fault takes a step that concerns all the groups of a node.
func (m *ShelfModel) fault(op Op, n Node) bool {
	left := &m.queue.left
	switch op {
	case Crash:
		return spend(&left.Crashes, func() bool { return m.restart(n, trust.Sound) })
	case PowerCut:
		return spend(&left.PowerCuts, func() bool { return m.restart(n, trust.Doubted) })
	case CopyDisk:
		return spend(&left.OldDisks, func() bool { return m.copyDisk(n) })
	case Restore:
		return m.restore(n, trust.Doubted)
	case RestoreLost:
		return m.scene.Noticed && m.restore(n, trust.Old)
	}
	return false
}

// restart finds the queue aboard if its wake was not synced.
func (m *ShelfModel) restart(n Node, verdict trust.Level) bool {
	q := m.queue
	if isTorn := m.seats[n] != m.synced[n] && !m.keeps(WakeIsAtomic); isTorn {
		m.synced[n], q.replicas[n].disk = 0, store{}
	}
	if m.seats[n] = m.synced[n]; m.seats[n] == 0 {
		q.restart(n, verdict, 0)
	}
	q.forgetAnswers(n)
	for k := uint8(1); k <= shelvesMax; k++ {
		if !m.isIdle(k, n) {
			m.run(k, n, func(g *Model) bool { return g.restart(n, verdict, 0) })
		}
	}
	return true
}

func (m *ShelfModel) copyDisk(n Node) bool {
	free := slices.Index(m.queue.saved[:], savedDisk{})
	if !m.queue.copyDisk(n) {
		return false
	}
	m.saved[free] = m.synced[n]
	for _, g := range m.groups[1:] {
		g.saved[free].disk = g.replicas[n].disk
	}
	return true
}

func (m *ShelfModel) restore(n Node, verdict trust.Level) bool {
	q := m.queue
	i := slices.IndexFunc(q.saved[:], func(d savedDisk) bool { return d.of.has(n) })
	if i < 0 || q.saved[i].disk == q.replicas[n].disk && m.saved[i] == m.synced[n] || !q.mayDamage(n) {
		return false
	}
	for _, g := range m.groups {
		g.replicas[n].disk, g.saved[i] = g.saved[i].disk, savedDisk{}
	}
	m.seats[n], m.synced[n], m.saved[i] = m.saved[i], m.saved[i], 0
	q.damaged |= only(n)
	return m.restart(n, verdict)
}
