package group

import (
	"slices"

	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// This file does for package rejoin what multiraft does in the product.

// castDoubt stores a doubt, and has the replica act on it if it exists.
func (m *Model) castDoubt(n Node, trust rejoin.Trust, excused set) {
	r := &m.replicas[n]
	d := doubtOf(r.trust, r.excused).Merge(doubtOf(trust, excused))
	r.trust, r.excused = d.Trust, setOf(d.Excused)
	m.sync(n)
	if r.presence == present {
		m.confirm(n)
	}
}

func (m *Model) confirm(n Node) {
	r := &m.replicas[n]
	m.rejoiner.do(r, call{method: confirm, node: n, answer: answer{trust: r.trust}, nodes: r.excused})
	m.forgetAnswers(n)
	m.advance(n, true)
}

// forgetAnswers ends n's round. Late answers to it have the wrong nonce.
func (m *Model) forgetAnswers(n Node) {
	m.replicas[n].searched = 0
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
	isContact := slices.ContainsFunc(contacts, func(c member.Member) bool { return c.Replica == to.Replica() })
	return when(isContact || setOf(state.Awaited()).has(to) || m.acquainted(n, to), message{kind: kindQuestion, term: termOf(fence)})
}

func (m *Model) answerQuestion(q *message) message {
	n, r, fence := q.to, &m.replicas[q.to], q.term
	blank := answer{trust: rejoin.Blank(0).Trust, term: fence}
	switch {
	case r.presence == erased && m.keeps(ErasedIsSilent):
		return message{kind: kindAnswer, answer: answer{erased: true}}
	case r.presence != present || r.trust == rejoin.Diverged:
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
	a.term, a.trust = max(a.term, fence), when(m.keeps(HonestAnswers), a.trust)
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
		trust: r.trust, term: r.term, last: r.log.last(), config: config,
		prior:   when(m.keeps(PriorConfig), m.configs[config].prior),
		pending: when(m.keeps(PendingConfig) && pending != config, pending),
	}
}

func (m *Model) hear(msg *message) {
	if m.rejoinOf(msg.to).Inquiring() {
		m.rejoiner.do(&m.replicas[msg.to], call{method: hear, node: msg.from, answer: msg.answer})
		m.replicas[msg.to].searched |= when(m.searches(), only(msg.from))
		m.advance(msg.to, true)
	}
}

// searches reports whether the metadata can name a holder that a replica does not know of.
func (m *Model) searches() bool { return m.scene.Changes != nil && m.keeps(Search) }

// advance has n draw its conclusions, and reports whether it has a round of questions.
func (m *Model) advance(n Node, patient bool) bool {
	if !m.rejoinOf(n).Inquiring() {
		return false
	}
	r := &m.replicas[n]
	var replaced set
	for o := range m.nodes {
		replaced |= when(m.replicas[o].presence == emptied, only(o))
	}
	// The metadata names every node of the scene as a holder.
	unsearched := when(m.searches(), (only(m.nodes)-1)&^only(n)&^r.searched)
	repeats := m.rejoinOf(n).Repeats()
	t := m.rejoiner.do(r, call{method: advance, answer: m.describe(n), nodes: replaced, unsearched: unsearched, patient: patient})
	switch {
	case t == 0 && m.rejoinOf(n).Repeats() != repeats:
		m.forgetAnswers(n)
		return m.advance(n, true)
	case t == 0:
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
	if m.rejoinOf(n).Phase() != rejoin.CatchingUp {
		return
	}
	r := &m.replicas[n]
	m.rejoiner.do(r, call{method: reach, answer: answer{last: r.log.last()}})
	if m.rejoinOf(n).Phase() == rejoin.Active {
		r.trust, r.excused = rejoin.Sound, 0
		m.sync(n)
		m.forgetAnswers(n)
		m.recovered(n)
	}
}

func (m *Model) askAgain(n Node) bool {
	state := m.rejoinOf(n)
	possible := state.Phase() == rejoin.CatchingUp && !state.Inquiring() && m.keeps(AskAgain)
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
	possible := !m.keeps(NoTimer) && r.trust == rejoin.Doubted && m.rejoinOf(n).Phase() == rejoin.Asking
	if possible {
		r.trust, r.excused = rejoin.Sound, 0
		m.castDoubt(n, rejoin.Sound, 0)
	}
	return possible
}

func (m *Model) waive(n, awaited Node) bool {
	possible := setOf(m.rejoinOf(n).Awaited()).has(awaited)
	if possible {
		m.waived = true
		m.rejoiner.do(&m.replicas[n], call{method: waive, node: awaited})
		m.advance(n, true)
	}
	return possible
}
