package group

import (
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// ShelfRule is a set of the rules of shelves. docs/internals/shelves.md explains them.
type ShelfRule uint32

const (
	// BoardSameLog: a copy boards only if its log ends no later than the offer's snapshot, by index and by term.
	BoardSameLog ShelfRule = 1 << iota
	// BoardSameTerm: and if its term is not above that of the snapshot's last entry, since it forgets its vote.
	BoardSameTerm
	// BoardSound: the shelf takes the doubt on the copy, or on a node that has none.
	BoardSound
	// BoardUnerased: a node without a copy has no tombstone either.
	BoardUnerased

	// NameSeats: a message counts only for the seats that its sender still has.
	NameSeats
	// WakeFirst: the others wake before the receiver acts on it.
	WakeFirst
	// NoReturn: a seat that has left does not return to that replica of the shelf.
	NoReturn

	// WakeKeepsDoubt: the woken copy has the shelf's doubt.
	WakeKeepsDoubt
	// WakeKeepsTail: and its uncommitted entries.
	WakeKeepsTail
	// WakeKeepsVote: and its vote.
	WakeKeepsVote
	// WakeAwaitsSync: it takes nothing for durable that the shelf has yet to sync.
	WakeAwaitsSync
	// WakeIsAtomic: the seat is on the disk until all of the copy is.
	WakeIsAtomic

	// AbsentNamesNone: a node without the shelf names no seats, except in its answer for a queue of which it has no replica either.
	AbsentNamesNone
	// SeatsLeaveTombstones: a shelf that is removed leaves one for each seat.
	SeatsLeaveTombstones

	// NoEraAboard: a waiver wakes the seats first.
	NoEraAboard
	// SeatsHolders: a shelf that rejoins hears from the holders of every seat.
	SeatsHolders
	// DoubtLostSeats: a node that cannot read a shelf doubts its seats.
	DoubtLostSeats

	// AllShelfRules is every one of them.
	AllShelfRules ShelfRule = 1<<iota - 1
)

func (m *ShelfModel) seatStep(s ShelfStep) bool {
	k, n := s.Shelf, s.Node
	switch {
	case k == 0:
		return s.Seat == Wake && m.wake(n)
	case s.Seat == Form:
		return spend(&m.left.Forms, func() bool { return m.form(k, n) })
	case s.Seat == Vacate:
		return spend(&m.left.Vacations, func() bool { return m.vacate(k, n) })
	case s.Seat == Lose:
		return spend(&m.left.Losses, func() bool { return m.lose(k, n) })
	}
	return false
}

// isAtRest reports whether n has synced and applied all of the queue's log, which ends in an era without waivers.
func (m *ShelfModel) isAtRest(n Node) bool {
	r := &m.queue.replicas[n]
	return r.presence == present && r.store == r.disk && r.applied() == r.log.length && r.term.era() == 0
}

// form has the queue's leader board a new shelf, which it leads in the same term. It needs no other member. If the queue is on another shelf, that is a merge.
func (m *ShelfModel) form(k uint8, n Node) bool {
	q := m.queue
	if m.bases[k].term != 0 || k > 1 && m.bases[k-1].term == 0 || !m.isAtRest(n) || !q.serves(n) {
		return false
	}
	r := q.replicas[n]
	r.commit, r.disk.commit = r.known, r.known
	m.bases[k], m.groups[k].replicas[n], m.seats[n] = base{r.log, r.term}, r, k
	m.followShelf(k, n)
	m.syncOthers(k, n)
	return true
}

// mayBoard reports whether n takes the seat that an offer names. It may have the queue on another shelf.
// To its copy the offer is a snapshot, and the copy need not know how much of its own log is committed.
func (m *ShelfModel) mayBoard(offer *message) bool {
	r, end := &m.queue.replicas[offer.to], offer.log.at(offer.commit)
	switch r.presence {
	case missing:
		return true
	case erased:
		return !m.keeps(BoardUnerased)
	}
	isAhead := r.log.length > end.index || r.log.last().term > end.term
	return !r.diverged && (!isAhead || !m.keeps(BoardSameLog)) && (r.term <= end.term || !m.keeps(BoardSameTerm))
}

// create makes n's replica of a shelf from an offer. The offer may be old, and n may have had the shelf before.
func (m *ShelfModel) create(k uint8, offer *message) (reply message) {
	n, g := offer.to, m.groups[k]
	if (offer.namesSeat || !m.keeps(NameSeats)) && m.mayBoard(offer) {
		m.seats[n], g.replicas[n].level = k, when(m.keeps(BoardSound), m.queue.replicas[n].level)
	}
	m.on(k, n, func(g *Model) bool { reply = g.receive(offer); return true })
	return reply
}

func (m *ShelfModel) namesSeat(k uint8, n Node) bool {
	return k != 0 && (m.seats[n] == k || m.groups[k].replicas[n].presence != present && !m.keeps(AbsentNamesNone))
}

// receive hands a message over, and returns the reply.
func (m *ShelfModel) receive(k uint8, msg message) (reply message) {
	n, g := msg.to, m.groups[k]
	lacksSeat := k != 0 && m.seats[n] == k && !msg.namesSeat && m.keeps(NameSeats)
	if lacksSeat && (g.configOf(n).removed.has(msg.from) || m.hasBeenRemoved(msg.from)) {
		lacksSeat, msg = false, m.fromRemoved(k, msg)
	}
	if lacksSeat && m.keeps(WakeFirst) {
		m.wake(n)
	}
	switch {
	case msg.kind == 0:
		return message{}
	case m.isIdle(k, n):
		reply = when(msg.kind == kindQuestion, message{kind: kindAnswer, from: n, to: msg.from})
	case k != 0 && msg.kind == kindAppend && g.replicas[n].presence == missing:
		reply = m.create(k, &msg)
	default:
		if returns := msg.namesSeat && m.seats[n] == 0 && g.replicas[n].presence == present && !m.keeps(NoReturn); returns && m.isWhereItBoarded(k, n) {
			m.seats[n], m.synced[n] = k, k
		}
		m.on(k, n, func(g *Model) bool { reply = g.receive(&msg); return true })
	}
	if lacksSeat {
		m.wake(n)
	}
	isBlankForSeat := k != 0 && reply.kind == kindAnswer && g.replicas[n].presence == missing && m.queue.replicas[n].presence == missing
	reply.namesSeat = reply.kind != 0 && m.namesSeat(k, n) || isBlankForSeat
	return reply
}

// hasBeenRemoved stands for whatever a shelf may hear of that in the other members' answers.
func (m *ShelfModel) hasBeenRemoved(n Node) bool {
	committed := &m.queue.branches[0]
	return m.queue.configs[committed.configAt(committed.length)].removed.has(n)
}

// fromRemoved returns what a removed member's message counts as, if it does not name the seat. After each move
// such a node has no shelf, and is asked all the same. If its answer woke the seats, every blackout would.
func (m *ShelfModel) fromRemoved(k uint8, msg message) message {
	if msg.kind != kindAnswer {
		return message{}
	}
	_, fence := m.groups[k].rejoinOf(msg.to).Questions()
	msg.answer = answer{level: rejoin.Blank(0).Trust, term: termOf(fence)}
	return msg
}

// followShelf is the definition of a seat: the queue's replica on n is the shelf's.
func (m *ShelfModel) followShelf(k uint8, n Node) {
	q := m.queue
	q.replicas[n] = m.groups[k].replicas[n]
	if q.replicas[n].presence == erased {
		m.seats[n] = 0
		q.replicas[n] = when(m.keeps(SeatsLeaveTombstones), q.replicas[n])
	} else if member.Era(q.configOf(n).Version) > 0 {
		q.fail(ErrUntold) // A seat's state never changes, so it has skipped the era's notice.
	}
}

// wake writes the definition out. The copy keeps its role, and a leader what it knows of its followers.
func (m *ShelfModel) wake(n Node) bool {
	if m.seats[n] == 0 {
		return false
	}
	q := m.queue
	r := &q.replicas[n]
	m.seats[n] = 0
	r.level = when(m.keeps(WakeKeepsDoubt), r.level)
	r.vote = when(m.keeps(WakeKeepsVote), r.vote)
	if !m.keeps(WakeKeepsTail) && r.role != leader {
		r.log = r.log.upTo(r.applied())
		r.disk = r.store
	}
	if !m.keeps(WakeAwaitsSync) {
		r.disk = r.store
	}
	if q.rejoinOf(n).Status() != rejoin.Active {
		q.start(n) // It asks for itself.
	}
	return true
}

// vacate erases a shelf that the queue is not aboard, as when its last seat has left.
func (m *ShelfModel) vacate(k uint8, n Node) bool {
	possible := m.seats[n] != k && m.groups[k].replicas[n].presence == present
	if possible {
		m.groups[k].replicas[n] = replica{}
		m.syncOthers(k, n)
	}
	return possible
}

// lose restarts n, which finds the shelf unreadable and drops it.
func (m *ShelfModel) lose(k uint8, n Node) bool {
	q := m.queue
	if m.synced[n] != k || !q.mayDamage(n) {
		return false
	}
	m.seats[n], m.synced[n], m.groups[k].replicas[n] = 0, 0, replica{}
	q.replicas[n].disk = store{level: when(m.keeps(DoubtLostSeats), trust.Old)}
	q.damaged |= only(n)
	return m.restart(n, trust.Sound)
}

// isWhereItBoarded reports whether n's replica of the queue is what it was when a shelf was formed.
func (m *ShelfModel) isWhereItBoarded(k uint8, n Node) bool {
	r, b := &m.queue.replicas[n], &m.bases[k]
	return r.presence == present && r.store == r.disk && r.log == b.log && r.term == b.term && m.queue.rejoinOf(n).Status() == rejoin.Active
}
