package group

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/test/model/search"
)

// What a search looks for.
var (
	ErrLost        = errors.New("a committed entry is lost")
	ErrUncommitted = errors.New("an entry is applied that is not committed")
	ErrTwoLeaders  = errors.New("a term has two leaders")
	ErrMixed       = errors.New("two branches are mixed silently")
	ErrBare        = errors.New("a committed body is not on a majority")
	ErrDeadEnd     = errors.New("the group cannot recover")
)

// ErrImpossible says that a trace has a step which the rules do not allow.
var ErrImpossible = errors.New("it is not possible")

// Model takes steps in a scene, for one goroutine.
type Model struct {
	*shared
	rejoiner rejoiner
	// The state that a step is changing, and the invariant that the step has broken.
	State
	err error
}

// shared is what the goroutines of one search have in common.
type shared struct {
	scene               Scene
	prologue            []Step
	nodes               Node // how many there are
	victims, candidates set
	configs             configs
	kinds               [nodesMax]uint64
	states              *rejoinStates
	healed              *search.Set
}

func newShared(sc Scene) *shared {
	sc.Notices = sc.Notices || sc.Changes != nil || sc.Waivers > 0 || sc.Fills
	prologue, err := ParseTrace(sc.Prologue)
	if err != nil {
		panic(fmt.Sprint("the scene's prologue: ", err))
	}
	cs := newConfigs(&sc)
	return &shared{
		scene: sc, prologue: prologue, nodes: Node(sc.Nodes()), victims: orAll(sc.Victims), candidates: orAll(sc.Candidates),
		configs: cs, kinds: sc.Siblings.distinguish(cs.kinds(orAll(sc.Victims), orAll(sc.Candidates))), states: newRejoinStates(), healed: search.NewSet(),
	}
}

func (sh *shared) newModel() *Model {
	return &Model{shared: sh, rejoiner: rejoiner{siblings: sh.scene.Siblings, configs: sh.configs, all: sh.states, results: map[call]result{}}}
}

// Search visits every state of the scene.
func (sc Scene) Search() search.Result[Step] {
	sh := newShared(sc)
	return search.Run(func() search.Model[State, Step] { return sh.newModel() })
}

// Play takes the steps of a trace, after the prologue. It stops at one that is not
// possible, or that breaks an invariant.
func (sc Scene) Play(trace []Step) (*Model, error) {
	m := newShared(sc).newModel()
	return m, m.replay(trace)
}

func (m *Model) replay(trace []Step) error {
	if err := m.begin(); err != nil {
		return err
	}
	if err := m.play(trace); err != nil {
		return err
	}
	end := m.State
	return m.Check(&end)
}

func (m *Model) play(trace []Step) error {
	for i, step := range trace {
		if possible := m.take(step); !possible {
			return fmt.Errorf("step %d, %v: %w", i+1, step, ErrImpossible)
		}
		if m.err != nil {
			return m.err
		}
	}
	return nil
}

// Start implements search.Model.
func (m *Model) Start() State {
	if err := m.begin(); err != nil {
		panic(fmt.Sprint("the scene's prologue: ", err))
	}
	return m.State
}

// begin sets the scene.
func (m *Model) begin() error {
	m.State, m.err = State{}, nil
	for n := range m.configs[firstConfig].members.all() {
		if !slices.Contains(m.scene.Unborn, n) {
			m.install(n, store{term: 1, vote: only(A)})
		}
	}
	if a := &m.replicas[A]; a.presence == present {
		a.role, m.led[0] = leader, 1<<1
	} else {
		a.mayBegin = true
	}
	for _, item := range m.left.items() {
		*item = math.MaxUint8
	}
	err := m.play(m.prologue)
	m.left = m.scene.Budget
	return err
}

// Successors implements search.Model.
func (m *Model) Successors(s *State, visit func(Step, *State, error)) {
	m.State, m.err = *s, nil
	m.eachStep(func(step Step) bool {
		possible := m.allows(step) && m.take(step)
		if possible {
			if m.State != *s {
				visit(step, &m.State, m.err)
			}
			m.State, m.err = *s, nil
		}
		return possible
	})
}

// eachStep tries every step that may be possible. try reports whether it was, and leaves the state as it is.
func (m *Model) eachStep(try func(Step) bool) {
	tryFates := func(step Step) {
		possible := try(step)
		for step.Fate = ReplyLost; possible && step.Fate <= Late; step.Fate++ {
			try(step)
		}
	}
	for n := range m.nodes {
		for op := range Append {
			for arg := range m.variants(op, n) {
				try(Step{Op: op, Node: n, Arg: arg})
			}
		}
		for peer := range m.nodes {
			if peer == n {
				continue
			}
			for op := Append; op <= Deliver; op++ {
				for arg := range m.variants(op, n) {
					tryFates(Step{Op: op, Node: n, Peer: peer, Arg: arg})
				}
			}
			try(Step{Op: Suspend, Node: n, Peer: peer})
			try(Step{Op: Testify, Node: n, Peer: peer})
			try(Step{Op: Stop, Node: n, Peer: peer})
			try(Step{Op: Release, Node: n, Peer: peer})
			try(Step{Op: Waive, Node: n, Peer: peer})
			if m.scene.Fills {
				tryFates(Step{Op: Offer, Node: n, Peer: peer})
				try(Step{Op: Fetch, Node: n, Peer: peer})
			}
		}
	}
}

// allows reports whether the scene lets a search take the step. A prologue may take any.
func (m *Model) allows(s Step) bool {
	return s.Op != Campaign && s.Op != Caretake || m.candidates.has(s.Node)
}

// variants is how many values of Arg a step may have.
func (m *Model) variants(op Op, from Node) uint8 {
	switch op {
	case Change:
		return uint8(len(m.scene.Changes))
	case Bootstrap:
		return 1 + when(m.replicas[from].mayBegin, uint8(1))
	case Append:
		return when(m.replicas[from].role == leader, m.replicas[from].log.length+1)
	case Deliver:
		return when(m.late != [lateMax]message{}, uint8(lateMax))
	}
	return 1
}

// take takes a step, and reports whether it is possible. If not, nothing has changed.
func (m *Model) take(s Step) bool {
	possible := m.act(s)
	if possible && m.scene.Fills {
		m.auditBodies()
	}
	return possible
}

func (m *Model) act(s Step) bool {
	n, left := s.Node, &m.left
	if (m.replicas[n].presence == emptied || m.away.has(n) && s.Op != PutBack) && s.Op != Deliver {
		return false
	}
	switch s.Op {
	case Campaign, Caretake:
		return spend(&left.Campaigns, func() bool { return m.campaign(n, s.Op == Caretake) })
	case Propose:
		return spend(&left.Proposals, func() bool { return m.propose(n) })
	case Change:
		return spend(&left.Reconfigurations, func() bool { return m.proposeChange(n, s.Arg) })
	case BeginEra:
		return m.beginEra(n)
	case Sync:
		return m.finishWrites(n)
	case StepDown:
		return spend(&left.StepDowns, func() bool { return m.stepDown(n) })
	case Bootstrap:
		return m.bootstrap(n, s.Arg == 1)
	case Hurry:
		return m.advance(n, false)
	case SecondRound:
		return spend(&left.SecondRounds, func() bool { return m.askAgain(n) })
	case GiveUp:
		return m.giveUp(n)
	case Waive:
		return spend(&left.Waivers, func() bool { return m.waive(n, s.Peer) })
	case Offer:
		return spend(&left.Offers, func() bool { return m.exchange(s) })
	case Fetch:
		return m.fetch(n, s.Peer)
	case Append, RequestVote, Tell, Ask, Deliver:
		return m.exchange(s)
	}
	return m.fault(s)
}

// spend tries something for which there is a budget, and reports whether it happened.
func spend(left *uint8, try func() bool) bool {
	happened := *left > 0 && try()
	if happened {
		*left--
	}
	return happened
}

func (m *Model) fail(err error) {
	if m.err == nil {
		m.err = err
	}
}

func (m *Model) keeps(rule Rule) bool { return m.scene.Without&rule == 0 }

func (m *Model) rejoinOf(n Node) *rejoin.State { return &m.rejoiner.state(m.replicas[n].rejoin).State }

// configOf returns the configuration that n has applied.
func (m *Model) configOf(n Node) *config {
	r := &m.replicas[n]
	return &m.configs[r.log.configAt(r.applied())]
}
