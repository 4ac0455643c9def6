package group

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// This file does for package rejoin what multiraft does in the product.

// castDoubt stores a doubt, and has the replica act on it if it exists.
func (m *Model) castDoubt(n Node, level trust.Level, excused set) {
	r := &m.replicas[n]
	d := doubtOf(r.level, r.excused).Merge(doubtOf(level, excused))
	r.level, r.excused = d.Level, setOf(d.Excused)
	m.sync(n)
	if r.presence == present {
		m.start(n)
	}
}

func (m *Model) start(n Node) {
	r := &m.replicas[n]
	if r.diverged {
		m.rejoiner.do(r, call{method: diverge})
	} else {
		level := max(r.level, when(r.witness.node != 0 && m.keeps(WitnessFirst), trust.Doubted))
		m.rejoiner.do(r, call{method: start, node: n, answer: answer{level: level}})
	}
	m.forgetAnswers(n)
	m.advance(n, true)
}

// forgetAnswers ends n's round. Late answers to it have the wrong nonce.
func (m *Model) forgetAnswers(n Node) {
	for i := range m.late {
		if msg := &m.late[i]; msg.kind == kindAnswer && msg.to == n && m.keeps(Nonce) {
			*msg = message{}
		}
	}
}

// questionFor asks a contact, an awaited node, or a member that has been in touch and so becomes one.
func (m *Model) questionFor(n, to Node) message {
	state := m.rejoinOf(n)
	if !state.Inquiring() {
		return message{}
	}
	contacts, fence := state.Questions()
	isContact := slices.ContainsFunc(contacts, func(c member.Member) bool { return nodeOf(c.Node) == to })
	if member.Era(fence) >= erasMax {
		return message{} // Only a group that is beyond repair gets so far.
	}
	return when(isContact || setOf(state.Awaited()).has(to) || m.acquainted(n, to), message{kind: kindQuestion, term: termOf(fence)})
}

func (m *Model) answerQuestion(q *message) message {
	n, r, fence := q.to, &m.replicas[q.to], q.term
	attests := !m.away.has(n) && m.noteAsker(n, q.from)
	blank := answer{level: rejoin.Blank(0).Trust, term: fence}
	switch {
	case m.away.has(n): // The disk in its place has nothing.
		return when(!m.keeps(OwnDiskAnswers), message{kind: kindAnswer, answer: blank})
	case r.presence == erased && m.keeps(ErasedIsSilent):
		return message{kind: kindAnswer, answer: answer{erased: true}}
	case r.presence != present || r.diverged:
		return message{kind: kindAnswer, answer: blank}
	}
	if m.configOf(n).removed.has(q.from) {
		fence = 0 // The answer tells it that it was removed.
	}
	if m.keeps(Fence) { // If not, it only claims to.
		m.enter(n, m.fenceTerm(fence))
	}
	if m.keeps(SyncBeforeAnswer) {
		m.finishWrites(n)
	}
	if r.presence == erased { // It has just applied its removal.
		return m.answerQuestion(q)
	}
	a := m.describe(n)
	a.attests = attests
	a.term, a.level = max(a.term, fence), when(m.keeps(HonestAnswers), a.level)
	return message{kind: kindAnswer, answer: a}
}

// fenceTerm is t, unless that begins an era and the rule is out. It is then the term
// of an ordinary fence at the start of a scene.
func (m *Model) fenceTerm(t term) term {
	if t.era() > 0 && !m.keeps(WaiverBeginsEra) {
		return 3
	}
	return t
}

// describe returns the answer of a replica that exists.
func (m *Model) describe(n Node) answer {
	r := &m.replicas[n]
	config, pending := r.log.configAt(r.applied()), r.log.configAt(r.log.length)
	return answer{
		level: r.level, term: r.term, last: m.counted(n, CountByCommit), config: config, excused: r.excused,
		prior:   when(m.keeps(PriorConfig), m.configs[config].prior),
		pending: when(m.keeps(PendingConfig) && pending != config, pending),
	}
}

func (m *Model) hear(msg *message) {
	if m.rejoinOf(msg.to).Inquiring() {
		m.rejoiner.do(&m.replicas[msg.to], call{method: hear, node: msg.from, answer: msg.answer})
		m.advance(msg.to, true)
	}
}

// holders are the fewest nodes that the metadata can name: the members of the last committed
// configuration. Without the search, it is as if the metadata named only n.
func (m *Model) holders(n Node) (nodes set) {
	if !m.keeps(Search) {
		return only(n)
	}
	for i, branch := range m.branches {
		nodes |= when(i == 0 || branch.length > 0, m.configs[branch.configAt(branch.length)].members)
	}
	return nodes
}

// advance has n draw its conclusions, and reports whether it has a round of questions.
func (m *Model) advance(n Node, patient bool) bool {
	if !m.rejoinOf(n).Inquiring() {
		return false
	}
	r := &m.replicas[n]
	c := call{method: advance, answer: m.describe(n), excused: r.excused, holders: m.holders(n), patient: patient, witness: r.witness.node}
	for by, t := range m.testaments {
		c.testaments[by] = when(t.heir.has(n), t)
	}
	t := m.rejoiner.do(r, c)
	if t == 0 {
		return true
	}
	if m.keeps(EnterTerm) {
		m.enter(n, m.fenceTerm(t))
	}
	if r.vote == 0 && m.keeps(SpendVote) {
		r.vote = only(n)
	}
	m.sync(n)
	m.forgetAnswers(n)
	m.reach(n)
	return true
}

// reach ends n's doubt if its log has reached its floor.
func (m *Model) reach(n Node) {
	if m.rejoinOf(n).Status() != rejoin.CatchingUp {
		return
	}
	r := &m.replicas[n]
	m.rejoiner.do(r, call{method: reach, answer: answer{last: m.counted(n, CountByCommit)}})
	if m.rejoinOf(n).Status() == rejoin.Active {
		r.level, r.excused, r.witness = trust.Sound, 0, witness{}
		if r.fills() && m.keeps(CommitBeforeTrust) {
			m.write(n)
		}
		m.sync(n)
		m.forgetAnswers(n)
		m.reviewFilling(n)
	}
}

func (m *Model) askAgain(n Node) bool {
	state := m.rejoinOf(n)
	possible := state.Status() == rejoin.CatchingUp && !state.Inquiring() && m.keeps(AskAgain)
	if possible {
		m.rejoiner.do(&m.replicas[n], call{method: askAgain})
		m.advance(n, true)
	}
	return possible
}

// giveUp is the timer that Drover once had: a replica that has heard nothing against its
// disk for 30 s takes part.
func (m *Model) giveUp(n Node) bool {
	r := &m.replicas[n]
	possible := !m.keeps(NoTimer) && r.level == trust.Doubted && m.rejoinOf(n).Status() == rejoin.Asking
	if possible {
		r.level, r.excused = trust.Sound, 0
		m.castDoubt(n, trust.Sound, 0)
	}
	return possible
}

// waive is the operator's word. If the disk is really gone, the group has suffered no more
// than the fault model allows, and so it must still lose nothing.
func (m *Model) waive(n, awaited Node) bool {
	possible := setOf(m.rejoinOf(n).Awaited()).has(awaited)
	if possible {
		m.waived = m.waived || m.replicas[awaited].presence != emptied
		m.rejoiner.do(&m.replicas[n], call{method: waive, node: awaited})
		m.advance(n, true)
	}
	return possible
}
