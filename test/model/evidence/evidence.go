// Package evidence is a model of one node over several runs, and of all that is kept
// about it elsewhere: marks in two machines' memories, receipts in their anchors, its registration and suspensions
// in the metadata, and the runs and marks that two other nodes have noted.
//
// It checks what package group assumes. A replica that takes part and has forgotten a
// promise is in doubt, and does not excuse the node that it made the promise to. It
// also checks that evidence is not wasted: a disk that nothing has happened to is sound,
// however many of its starts have failed.
//
// The verdicts come from the real trust.Disk (real.go). The metadata
// is one register, whose requests and replies may be lost or late.
package evidence

import (
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/test/model/search"
)

// What a search looks for.
var (
	ErrUndoubted = errors.New("a replica that has forgotten a promise is sound")
	ErrExcused   = errors.New("a replica excuses a node to which it has forgotten a promise")
	ErrWronged   = errors.New("a disk is doubted, or found old, without cause")
)

// Subject is the kind of replica that a scene follows.
type Subject uint8

const (
	// Queue is a queue's replica that a declaration or a move gives the node at some moment.
	Queue Subject = iota
	// Metadata is one of three voters of the metadata, from the start.
	Metadata
)

// Scene bounds a search.
type Scene struct {
	Subject Subject
	Budget
	// Without are the rules that are taken out.
	Without Rule
}

// Budget is how often each thing may happen. What is not here is unlimited.
type Budget struct {
	Starts, Promises, OldDisks, Restores, Suspensions uint8
	// Moves are starts on the other machine.
	Moves uint8
	// Mishaps are deaths between a sync and its mark, and runs whose
	// random number is lower than those before.
	Mishaps uint8
	// FailedStarts sync the record of a new run, and die before they leave a mark or join.
	FailedStarts uint8
	// Notes are frames from which another node takes the disk's mark.
	Notes uint8
	// Rewinds make the metadata forget its last registration, as a waiver in it or old disks may.
	Rewinds uint8
	// Stages mark the registration as rewound although nothing was forgotten, as a blackout does.
	Stages uint8
	// LostAnchors erase a machine's anchor.
	LostAnchors uint8
	// Drops delete an unreadable replica at a start, without a tombstone, so that it is made again.
	Drops uint8
}

// Rule is a set of rules. A scene takes one out to show that it is needed.
type Rule uint16

const (
	// MarkFirst: the mark is stored before a promise is sent.
	MarkFirst Rule = 1 << iota
	// RegisterFirst: a run makes no promise in a queue before it is registered.
	RegisterFirst
	// VerdictFirst: it syncs the verdict on the last run before it registers. Otherwise a
	// crash would leave a registration that the disk does not know, and make it an old one.
	VerdictFirst
	// SuspensionPosition: a suspension names the position from which it holds.
	SuspensionPosition
	// LiftFirst: the metadata has dropped a suspension before the run resumes.
	LiftFirst
	// StopIsNoProof: the metadata's replica does not believe its disk's note of an orderly stop.
	StopIsNoProof
	// Vouching: even if it is sound, it first lets another voter expose it.
	Vouching
	// NoteAskers: a voter durably notes a run before it answers its question.
	NoteAskers
	// ReceiptFirst: the anchor has a registration's receipt before the run acts on it.
	ReceiptFirst
)

// Step is one thing that happens. Arg is a machine, a peer or a copy of the disk.
type Step struct {
	Op  Op
	Arg uint8
}

// Op is a kind of Step.
type Op uint8

// The steps. The comments of the methods in steps.go describe them.
const (
	opStart Op = iota
	opStartLow
	opFailedStart
	opKill
	opKillBeforeMark
	opStop
	opReboot
	opCopyDisk
	opRestore
	opPlace
	opCreate
	opJudge
	opRegister
	opSuspend
	opCommit
	opReply
	opMeet
	opAsk
	opPromise
	opCatchUp
	opNote
	opRewind
	opDrop
	opStage
	opLoseAnchor
	ops
)

var opNames = [ops]string{
	"start", "start-low", "failed-start", "kill", "kill-before-mark", "stop", "reboot", "copy-disk", "restore", "place",
	"create", "judge", "register", "suspend", "commit", "reply", "meet", "ask", "promise", "catch-up", "note", "rewind", "drop",
	"stage", "lose-anchor",
}

func (s Step) String() string { return fmt.Sprint(opNames[s.Op], " ", s.Arg) }

// There are two machines, two copies of the disk and two other members. The node may
// suspend the first of those.
const (
	pair      = 2
	suspended = 0
)

// disk is the node's, or a copy of it.
type disk struct {
	stored
	stopped    bool // its last run ended in an orderly stop
	hasReplica bool
	// forgot says to which members the replica has made promises that this disk lacks.
	forgot [pair]bool
}

// registration is a trust.Registration.
type registration struct {
	boot              ident.Boot
	seq, position     uint8
	suspends, rewound bool
}

// note is what another node remembers of the disk, as in package peer.
type note struct {
	boot             ident.Boot
	highest, earlier ident.Mark
}

// run is the memory of the node's process. It is zero between runs.
type run struct {
	boot   ident.Boot
	judged bool
	// unsaved is the record with the verdict, if the rule that syncs it is out.
	unsaved   value
	confirmed bool
	// proposed is its latest registration, and waiting says that there is no reply yet.
	proposed registration
	waiting  bool
	shuns    bool // it exchanges nothing with the suspended member
}

// State is the node, and all that is kept about it.
type State struct {
	disk     disk
	copies   [pair]disk
	marks    [pair]ident.Mark
	receipts [pair]trust.Receipt
	run      run
	// machine is where the disk last ran.
	machine uint8

	joined               ident.Boot
	registered, inFlight registration
	// previous is what a rewind goes back to.
	previous registration
	placed   bool
	addedIn  ident.Boot
	noted    [pair]note

	// unproven says that some run has left no evidence, and restored that a disk came back.
	unproven, restored bool
	// promising says that the last run got so far that it may have made promises.
	promising bool
	// unmarked says that the last run's mark is gone, or was never on that machine.
	unmarked [pair]bool
	left     Budget
}

type model struct {
	scene Scene
	real  real
	State
}

// Search visits every state of the scene.
func (sc Scene) Search() search.Result[Step] {
	values := newValues()
	return search.Run(func() search.Model[State, Step] { return &model{scene: sc, real: newReal(values)} })
}

func (m *model) keeps(rule Rule) bool { return m.scene.Without&rule == 0 }

// Start implements search.Model. The node's first run has just begun.
func (m *model) Start() State {
	m.State = State{left: m.scene.Budget}
	m.left.Starts++
	m.start(0, false)
	if m.scene.Subject == Metadata {
		m.placed, m.disk.hasReplica, m.run.confirmed = true, true, true
	}
	return m.State
}

// Successors implements search.Model.
func (m *model) Successors(s *State, visit func(Step, *State, error)) {
	for op := range ops {
		for arg := range uint8(pair) {
			m.State = *s
			if possible := m.take(Step{op, arg}); possible {
				visit(Step{op, arg}, &m.State, nil)
			}
		}
	}
}

var seed = maphash.MakeSeed()

// Fingerprint implements search.Model.
func (m *model) Fingerprint(s *State) uint64 {
	relevant := *s
	if s.left.Starts == 0 { // Nothing that is kept for the next run can matter.
		relevant.copies, relevant.marks, relevant.unmarked = [pair]disk{}, [pair]ident.Mark{}, [pair]bool{}
		relevant.left.OldDisks, relevant.left.Restores, relevant.left.Moves, relevant.left.Mishaps = 0, 0, 0, 0
		relevant.left.FailedStarts = 0
	}
	return maphash.Comparable(seed, relevant)
}

// Richer implements search.Model.
func (m *model) Richer(*State, uint64, func(uint64)) {}
