package group

import (
	"fmt"

	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// A state is a dead end if the group cannot recover from it when the faults stop. To
// find out, all nodes return, late messages are lost, and everybody takes turns without
// any budget. An operator waives each wait for a disk that is gone for good, and nothing
// may be lost by that. The group has recovered once a leader has committed its whole log on a
// majority and no member is still rejoining or filling. The invariants are checked meanwhile, so a
// scene that heals sees one or two elections further than its budget.

// healRounds is about twice what any state has needed.
const healRounds = 12

// Check implements search.Model.
func (m *Model) Check(s *State) error {
	if !m.scene.Heals {
		return nil
	}
	before := m.State
	defer func() { m.State, m.err = before, nil }()
	m.State = State{replicas: s.replicas, boots: s.boots, damaged: s.damaged, history: s.history}
	for n := range m.nodes {
		m.resume(n)
	}
	return m.heal(healRounds)
}

// heal goes on for some rounds, unless it comes to a state from which it has healed before.
func (m *Model) heal(rounds int) error {
	fingerprint := m.Fingerprint(&m.State)
	if m.healed.Has(fingerprint) || rounds == 0 && m.beyondRepair() {
		return nil
	}
	if rounds == 0 {
		return fmt.Errorf("%w from\n%v", ErrDeadEnd, m)
	}
	var err error
	if recovered := m.healRound(); m.err != nil {
		err = fmt.Errorf("after the faults have stopped, %w", m.err)
	} else if !recovered {
		err = m.heal(rounds - 1)
	}
	if err == nil {
		m.healed.Add(fingerprint)
	}
	return err
}

// beyondRepair reports whether so many replicas have failed that only an operator can
// help: a majority, or one of a pair. A scene can come to that by shrinking the group,
// or by a waiver whose other branch has stopped or erased replicas.
func (m *Model) beyondRepair() bool {
	var gone set
	for n := range m.nodes {
		presence := m.replicas[n].presence
		forgotten := presence == missing && m.damaged.has(n) // Only a leader can make it again.
		abandoned := m.rejoinOf(n).Status() == rejoin.Diverged || presence == erased && m.waived
		cramped := m.scene.NoRoom && m.replicas[n].fills()
		gone |= when(presence == emptied || forgotten || abandoned || cramped, only(n))
	}
	for n := range m.nodes {
		r := &m.replicas[n]
		for _, c := range []*config{&m.configs[m.configOf(n).prior], m.configOf(n), &m.configs[r.log.configAt(r.log.length)]} {
			isPrior := c.Version < m.configOf(n).Version
			if r.presence == present && (c.majority[gone|m.damaged] || !isPrior && !c.majority[c.members&^gone]) {
				return true
			}
		}
	}
	return false
}

func (m *Model) healRound() (recovered bool) {
	for n := range m.nodes {
		m.bootstrap(n, false)
		for peer := range m.nodes {
			m.fetch(n, peer)
		}
		m.finishWrites(n)
		m.toAll(Tell, n)
		m.toAll(Ask, n)
		for gone := range m.nodes {
			if m.replicas[gone].presence == emptied {
				m.waive(n, gone)
			}
		}
		m.advance(n, false)
		m.toAll(Ask, n)
	}
	for n := range m.nodes {
		m.toAll(Tell, n) // A fence may have reached only some. A refused pre-vote tells the others.
	}
	for n := range m.nodes {
		if m.replicas[n].role == leader {
			return m.lead(n)
		}
	}
	for n := range m.nodes {
		if m.tryElection(n, false) {
			return m.lead(n)
		}
	}
	for n := range m.nodes {
		holder := m.rejoinOf(n).Holder().Replica
		if holder != 0 && m.keeps(Caretaker) && m.tryElection(nodeOf(holder), true) {
			return m.lead(nodeOf(holder))
		}
	}
	for n := range m.nodes {
		m.askAgain(n)
		m.toAll(Ask, n)
	}
	return false
}

func (m *Model) toAll(op Op, n Node) {
	for peer := range m.nodes {
		if peer != n {
			m.exchange(Step{Op: op, Node: n, Peer: peer})
		}
	}
}

// tryElection holds an election if n would win the pre-vote, and reports whether it leads.
func (m *Model) tryElection(n Node, caretaker bool) bool {
	if !m.mayStand(n, caretaker) {
		return false
	}
	r, grants := &m.replicas[n], only(n)
	for o := range m.configOf(n).voting.all() {
		listens := m.rejoinOf(o).Status().TakesPart() && !m.configOf(o).removed.has(n) && m.replicas[o].term <= r.term
		grants |= when(listens && m.supports(o, r.log.last()), only(o))
	}
	m.becomeFollower(n)
	r.caretaker = caretaker
	if wins := m.decides(n, grants); !wins {
		r.caretaker = false
		return false
	}
	m.becomeCandidate(n, caretaker)
	m.toAll(RequestVote, n)
	return r.role == leader
}

// lead has n bring its members up to date, and reports whether the group has recovered.
func (m *Model) lead(n Node) bool {
	r, c := &m.replicas[n], m.configOf(n)
	m.beginEra(n)
	m.finishWrites(n)
	current, rejoining := only(n), false
	for o := range (c.members &^ only(n)).all() {
		f := &m.replicas[o]
		m.exchange(Step{Op: Append, Node: n, Peer: o, Arg: r.applied()}) // This creates it, if it is missing.
		m.exchange(Step{Op: Append, Node: n, Peer: o, Arg: r.log.length})
		phase := m.rejoinOf(o).Status()
		current |= when(phase == rejoin.Active && f.term == r.term && f.log == r.log && !f.fills(), only(o))
		rejoining = rejoining || f.presence == present && phase != rejoin.Diverged && !current.has(o) && !(m.scene.NoRoom && f.fills())
	}
	if m.awaitsOwnCommit(n) && m.keeps(StandAgain) {
		m.stepDown(n)
	}
	// A scene has no configurations for the eras that only its healing begins.
	owesEra := m.owesEra(n) && c.nextEra[r.term.era()] != 0
	settled := m.serves(n) && !owesEra && r.known == r.log.length && c == m.configOf(n)
	return settled && c.majority[current] && !rejoining
}
