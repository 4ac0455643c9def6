// Package convoy models the bulk steps of multiraft's convoys, and checks that each group gets from them only what Raft's rules allow.
// Package group shows that those rules are safe.
//
// Two groups on three nodes commit an entry, and then hand over. Any message may be lost, late or repeated.
// A copy may start with another log, may leave and vote for a rival, or may lose power.
package convoy

import (
	"errors"
	"fmt"
	"hash/maphash"
)

// Rule is something that the protocol does. The model can do without one.
type Rule string

// The rules, which journal/convoys.md explains.
const (
	CheckTicket      Rule = "CheckTicket"
	LeaveFirst       Rule = "LeaveFirst"
	AnswerAfterSync  Rule = "AnswerAfterSync"
	SenderSyncs      Rule = "SenderSyncs"
	AnswerNamesSeats Rule = "AnswerNamesSeats"
	AnswerNamesRound Rule = "AnswerNamesRound"
	StepNamesSeats   Rule = "StepNamesSeats"
)

// Rules lists them all.
var Rules = []Rule{CheckTicket, LeaveFirst, AnswerAfterSync, SenderSyncs, AnswerNamesSeats, AnswerNamesRound, StepNamesSeats}

const (
	nodes, groups = 3, 2
	leader, heir  = 0, 1
	allSeats      = 1<<groups - 1
)

// The rounds. The leader sends the first two, and the heir the others.
const (
	change = iota + 1
	stand
	vote
	takeOffice
	end
)

// A copy's vote in the next term.
const (
	forHeir = iota + 1
	forRival
)

type disk struct{ entries, vote uint8 }

type replica struct {
	written, synced disk
	differs         bool // its log was not the leader's when the convoy was formed
}

type node struct {
	copies        [groups]replica
	aboard, round uint8
	owes          bool  // an answer to that round
	awaited       uint8 // a bit for each node whose answer it needs
}

// State keeps every message that was ever sent, so any may arrive at any time.
type State struct {
	nodes [nodes]node
	// steps has the seats that each round was sent for. answers has a bit for each set of seats that a node has answered it with.
	steps   [end + 1]uint8
	answers [end + 1][nodes]uint8
}

// Step is one event.
type Step struct {
	what         string
	node, detail int
}

func (s Step) String() string { return fmt.Sprintf("%c %s %d", 'A'+s.node, s.what, s.detail) }

// Model implements search.Model.
type Model struct{ Without Rule }

var seed = maphash.MakeSeed()

// Start implements search.Model.
func (Model) Start() (s State) { return s }

// Fingerprint implements search.Model.
func (Model) Fingerprint(s *State) uint64 { return maphash.Comparable(seed, *s) }

// Richer implements search.Model.
func (Model) Richer(*State, uint64, func(uint64)) {}

// Check implements search.Model. The steps do the checking.
func (Model) Check(*State) error { return nil }

// Successors implements search.Model.
func (m Model) Successors(from *State, visit func(Step, *State, error)) {
	var s State
	for i := range nodes {
		try := func(what string, detail int, do func(*State, *node) error) {
			s = *from
			n := &s.nodes[i]
			err := do(&s, n)
			if n.aboard == 0 {
				*n = node{copies: n.copies} // It forgets the convoy.
			}
			if s != *from || err != nil {
				visit(Step{what, i, detail}, &s, err)
			}
		}
		try("syncs in round", int(from.nodes[i].round), func(_ *State, n *node) error { n.sync(); return nil })
		try("loses power in round", int(from.nodes[i].round), func(_ *State, n *node) error { n.crash(); return nil })
		try("answers round", int(from.nodes[i].round), func(s *State, _ *node) error { m.answer(s, i); return nil })
		try("ends round", int(from.nodes[i].round), func(s *State, _ *node) error { return m.advance(s, i) })
		for g := range groups {
			try("releases group", g, func(_ *State, n *node) error { n.aboard &^= 1 << g; return nil })
		}
		// One group can affect the other only by leaving, so it is enough if the rest befalls the first.
		try("votes for a rival in group", 0, func(_ *State, n *node) error { m.voteForRival(n, 0); return nil })
		try("has another log in group", 0, func(s *State, n *node) error {
			n.copies[0].differs = n.copies[0].differs || i != leader && s.steps[change] == 0
			return nil
		})
		for round := uint8(change); round <= end; round++ {
			try("follows round", int(round), func(s *State, _ *node) error { return m.follow(s, i, round) })
			for answer := range uint8(nodes << groups) {
				try("hears an answer to round", int(round), func(s *State, n *node) error { m.hear(s, n, round, answer>>groups, answer&allSeats); return nil })
			}
		}
	}
}

func (n *node) sync() {
	for g := range n.copies {
		n.copies[g].synced = n.copies[g].written
	}
}

func (n *node) isSynced() bool {
	synced := *n
	synced.sync()
	return synced == *n
}

func (n *node) crash() {
	n.aboard = 0
	for g := range n.copies {
		n.copies[g].written = n.copies[g].synced
	}
}

func (m Model) voteForRival(n *node, g int) {
	if c := &n.copies[g]; c.written.vote == 0 && (n.aboard>>g&1 == 0 || m.Without == LeaveFirst) {
		c.written.vote = forRival
	}
}

// board seats the copies that are where the leader's were when the convoy was formed.
func (m Model) board(n *node) {
	for g, c := range n.copies {
		if !c.differs && c.written == (disk{}) || m.Without == CheckTicket {
			n.aboard |= 1 << g
		}
	}
}

func senderOf(round uint8) int {
	if round <= stand {
		return leader
	}
	return heir
}

// advance has the node that leads the steps begin the next round.
func (m Model) advance(s *State, i int) error {
	n := &s.nodes[i]
	next := n.round + 1
	if next > end || senderOf(next) != i || s.steps[next] != 0 || n.awaited != 0 || !n.isSynced() && m.Without != SenderSyncs {
		return nil
	}
	if next == change {
		m.board(n)
	}
	if s.steps[next] = n.aboard; next != stand {
		n.awaited = (1<<nodes - 1) &^ (1 << i)
	}
	return s.take(n, next)
}

func (m Model) follow(s *State, i int, round uint8) error {
	n := &s.nodes[i]
	if s.steps[round] == 0 || senderOf(round) == i || round == stand && i != heir {
		return nil
	}
	if n.aboard == 0 && round == change {
		m.board(n)
	}
	if round <= n.round {
		return nil
	}
	if m.Without != StepNamesSeats {
		n.aboard &= s.steps[round]
	}
	n.owes = round != stand && round != end
	return s.take(n, round)
}

func (m Model) answer(s *State, i int) {
	if n := &s.nodes[i]; n.owes && (n.isSynced() || m.Without == AnswerAfterSync) {
		n.owes = false
		s.answers[n.round][i] |= 1 << n.aboard
	}
}

func (m Model) hear(s *State, n *node, round, from, seats uint8) {
	if s.answers[round][from]>>seats&1 == 0 || n.awaited>>from&1 == 0 || round != n.round && m.Without != AnswerNamesRound {
		return
	}
	if n.awaited &^= 1 << from; m.Without != AnswerNamesSeats {
		n.aboard &= seats
	}
}

// take does a round's work for each copy that is aboard, and returns any of Raft's rules that this breaks.
func (s *State) take(n *node, round uint8) error {
	n.round = round
	for g := range n.copies {
		if n.aboard>>g&1 == 0 {
			continue
		}
		c := &n.copies[g]
		committed := [...]uint8{stand: 1, vote: 1, takeOffice: 1, end: 2}[round]
		switch {
		case c.synced.entries < committed || !s.onMost(g, func(d disk) bool { return d.entries >= committed }):
			return errors.New("a copy commits an entry that it or a majority has not synced")
		case round >= takeOffice && !s.onMost(g, func(d disk) bool { return d.vote == forHeir }):
			return errors.New("the heir leads without the synced votes of a majority")
		case c.differs:
			return errors.New("a copy with another log takes a step")
		case round <= vote && c.written.vote == forRival:
			return errors.New("a copy follows a stale leader, or votes twice")
		case round == change || round == takeOffice:
			c.written.entries = committed + 1
		case round == vote || round == stand && n == &s.nodes[heir]:
			c.written.vote = forHeir
		}
	}
	return nil
}

func (s *State) onMost(g int, has func(disk) bool) bool {
	count := 0
	for i := range s.nodes {
		if has(s.nodes[i].copies[g].synced) {
			count++
		}
	}
	return 2*count > nodes
}
