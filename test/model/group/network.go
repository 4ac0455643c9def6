package group

import "slices"

type kind uint8

const (
	kindAppend kind = iota + 1
	kindAck
	kindReject // the follower lacks what it has acknowledged
	kindRequestVote
	kindVote
	kindTell
	kindQuestion
	kindAnswer
)

// message is any message. Each kind uses only some of the fields. A refusal tells
// only of a higher term, as kindTell does, so it is not modelled apart.
type message struct {
	kind     kind
	from, to Node
	term     term // a question's is its fence
	// log is an append's entries and all before them, of which at is the last that the
	// follower has acknowledged. In other kinds at is the last entry, or the last committed.
	log    log
	at     position
	commit uint8
	// config is a teller's. eraEnd is the leader's last entry from before its era.
	config configID
	eraEnd position
	answer answer

	caretaker bool // the sender is one
	byLeader  bool
	snapshot  bool // an append has no bodies
	namesSeat bool // it is a shelf's, and its sender has the queue aboard
}

// exchange sends a message and its reply, and reports whether that is possible.
func (m *Model) exchange(s Step) bool {
	holds := s.Fate == Late || s.Fate == ReplyLate
	// A late question of the same round does what a new one does. One of an earlier
	// round can only raise a term, as Tell does.
	if holds && (m.left.Late == 0 || !slices.Contains(m.late[:], message{})) || s.Fate == Late && (s.Op == Ask || s.Op == Deliver) {
		return false
	}
	request := m.compose(s)
	switch {
	case request.kind == 0:
		return false
	case s.Fate == Late:
		m.hold(request)
		return true
	}
	switch reply := m.receive(&request); {
	case reply.kind == 0:
	case s.Fate == Prompt:
		m.receive(&reply)
	case s.Fate == ReplyLate:
		m.hold(reply)
	}
	return true
}

func (m *Model) compose(s Step) (msg message) {
	if s.Op == Deliver {
		if late := &m.late[s.Arg]; late.from == s.Node && late.to == s.Peer {
			msg, *late = *late, message{}
		}
		return msg
	}
	if r := &m.replicas[s.Node]; r.presence != present || r.suspended.has(s.Peer) {
		return msg
	}
	switch s.Op {
	case Append:
		msg = m.appendFor(s.Node, s.Peer, s.Arg)
	case Offer:
		msg = m.offerFor(s.Node, s.Peer)
	case RequestVote:
		msg = m.voteRequestFor(s.Node, s.Peer)
	case Tell:
		msg = m.newsFor(s.Node, s.Peer)
	case Ask:
		msg = m.questionFor(s.Node, s.Peer)
	}
	msg.from, msg.to = s.Node, s.Peer
	return msg
}

func (m *Model) hold(msg message) {
	m.late[slices.Index(m.late[:], message{})] = msg
	m.left.Late--
}

// obsolete reports whether a late message can no longer do more than a Tell could.
func (s *State) obsolete(msg *message) bool {
	r := &s.replicas[msg.to]
	lowest := r.disk.term // that the addressee can ever be in again
	for i := range s.saved {
		if s.saved[i].of.has(msg.to) {
			lowest = min(lowest, s.saved[i].disk.term)
		}
	}
	switch msg.kind {
	case kindAck, kindReject:
		return r.role != leader || r.term != msg.term
	case kindAppend, kindRequestVote, kindVote:
		return msg.term < lowest
	case kindTell:
		return msg.at.index == 0 && msg.term <= lowest
	}
	return false
}

// receive hands a message over, and returns the reply.
func (m *Model) receive(msg *message) (reply message) {
	r := &m.replicas[msg.to]
	shunned := msg.caretaker && r.suspended != 0 && m.keeps(CaretakerLifts)
	switch {
	case r.presence == emptied || m.away.has(msg.to) && msg.kind != kindQuestion || r.suspended.has(msg.from) || shunned:
	case msg.kind == kindQuestion:
		reply = m.answerQuestion(msg)
	case m.provesRemoval(max(msg.config, msg.answer.config), msg.to):
		m.erase(msg.to)
	case msg.kind == kindAnswer:
		m.hear(msg)
	case msg.kind == kindAppend && r.presence == missing:
		reply = m.create(msg)
	case m.rejoinOf(msg.to).Status().TakesPart() && !m.configOf(msg.to).removed.has(msg.from):
		reply = m.stepRaft(msg)
	}
	reply.from, reply.to = msg.to, msg.from
	return reply
}
