package group

import (
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
)

// This is Raft as etcd's library runs it for Drover. A change takes effect when it is
// applied. A leader sends entries before it has synced them. A follower replies only after
// its sync, so for it the two are one step.

// write notes that n has written something, and with it the commit index.
func (m *Model) write(n Node) {
	if r := &m.replicas[n]; m.scene.Notices && m.keeps(CommitWithEntries) {
		r.commit = r.known
	}
}

func (m *Model) sync(n Node) {
	r := &m.replicas[n]
	r.disk, m.reached[n] = r.store, max(m.reached[n], r.term)
}

// finishWrites syncs n, and reports whether there was anything to sync.
func (m *Model) finishWrites(n Node) bool {
	r := &m.replicas[n]
	if r.disk == r.store {
		return false
	}
	m.sync(n)
	m.review(n)
	return true
}

// enter makes n a follower in term t, if that is above its own. It does not sync.
func (m *Model) enter(n Node, t term) {
	if r := &m.replicas[n]; t > r.term {
		r.term, r.vote = t, 0
		m.write(n)
		m.becomeFollower(n)
	}
}

func (m *Model) becomeFollower(n Node) {
	r := &m.replicas[n]
	r.role, r.caretaker, r.votes, r.match = follower, false, 0, [nodesMax]uint8{}
	r.known = when(m.scene.Notices, r.known)
}

func (m *Model) stepDown(n Node) bool {
	r := &m.replicas[n]
	if r.role != leader {
		return false
	}
	m.enter(n, r.term+1)
	m.finishWrites(n)
	return true
}

// mayStand reports whether n may ask for pre-votes. A learner may as a caretaker.
func (m *Model) mayStand(n Node, caretaker bool) bool {
	r, c, state := &m.replicas[n], m.configOf(n), m.rejoinOf(n)
	if !state.Status().TakesPart() || r.role == leader || !c.members.has(n) || c.voting.has(n) == caretaker || r.fills() && m.keeps(WholeToStand) {
		return false
	}
	return state.Supports(r.log.last().real()) || !m.keeps(FloorForStanding)
}

// campaign has n win a pre-vote. The grants may have been under way for any length of
// time, so all that they show is that a majority has been in n's term or a later one.
func (m *Model) campaign(n Node, caretaker bool) bool {
	if !m.mayStand(n, caretaker) {
		return false
	}
	grants := only(n)
	for o := range m.nodes {
		grants |= when(m.reached[o] >= m.replicas[n].term || !m.keeps(PreVoteRaises), only(o))
	}
	if !m.configOf(n).majority[grants] {
		return false
	}
	m.becomeCandidate(n, caretaker)
	return true
}

func (m *Model) becomeCandidate(n Node, caretaker bool) {
	r := &m.replicas[n]
	m.enter(n, r.term+1)
	r.role, r.caretaker, r.vote = candidate, caretaker, only(n)
	if m.keeps(SyncBeforeStanding) {
		m.finishWrites(n)
	}
}

// decides reports whether nodes can elect n, or commit for it.
func (m *Model) decides(n Node, nodes set) bool {
	c := m.configOf(n)
	switch {
	case !m.replicas[n].caretaker:
		return c.majority[nodes]
	case !m.keeps(CaretakerUncounted):
		return (nodes & (c.voters | only(n))).size() > c.voters.size()/2
	}
	return nodes.has(n) && c.majority[nodes]
}

// review draws the consequences of whatever has changed at n.
func (m *Model) review(n Node) {
	r := &m.replicas[n]
	if r.role == candidate && m.decides(n, r.votes|when(r.disk.term == r.term, only(n))) {
		m.becomeLeader(n)
	}
	for committed := r.role == leader; committed; {
		committed = m.commitMore(n) // A change may let more commit.
	}
	c := m.configOf(n)
	leaving := !m.keeps(EraseOnProof) && c.voters.has(n) && !m.configs[r.log.configAt(r.log.length)].voters.has(n)
	if c.removed.has(n) || leaving {
		m.erase(n)
	}
	m.reach(n)
	if m.scene.Fills {
		m.reviewFilling(n)
	}
}

func (m *Model) becomeLeader(n Node) {
	r := &m.replicas[n]
	led, bit := &m.led[r.term.era()], uint32(1)<<r.term.within()
	if *led&bit != 0 {
		m.fail(ErrTwoLeaders)
	}
	*led |= bit
	r.role, r.votes = leader, 0
	m.appendEntry(n, 0)
}

func (m *Model) appendEntry(n Node, config configID) {
	r := &m.replicas[n]
	r.log.append(entry{r.term, config})
	m.write(n)
	if m.scene.QuickDisks {
		m.sync(n)
	}
}

// serves reports whether n is a leader that may propose.
func (m *Model) serves(n Node) bool {
	r := &m.replicas[n]
	return r.role == leader && !r.caretaker && r.log.termAt(r.applied()) == r.term
}

func (m *Model) owesEra(n Node) bool {
	return uint64(m.replicas[n].term.era()) > member.Era(m.configOf(n).Version)
}

func (m *Model) propose(n Node) bool {
	possible := m.serves(n) && !m.owesEra(n)
	if possible {
		m.appendEntry(n, 0)
	}
	return possible
}

func (m *Model) proposeChange(n Node, i uint8) bool {
	return int(i) < len(m.scene.Changes) && m.serves(n) && !m.owesEra(n) && m.reconfigure(n, m.configOf(n).next[i])
}

func (m *Model) beginEra(n Node) bool {
	return m.serves(n) && m.owesEra(n) && m.reconfigure(n, m.configOf(n).nextEra[m.replicas[n].term.era()])
}

// reconfigure proposes next, unless a change is waiting to be applied. A learner need
// not have caught up before it is given a vote, but it must have been created.
func (m *Model) reconfigure(n Node, next configID) bool {
	r := &m.replicas[n]
	possible := next != 0 && r.log.configAt(r.applied()) == r.log.configAt(r.log.length)
	for o := range (m.configs[next].voting &^ m.configOf(n).voting).all() {
		possible = possible && m.replicas[o].presence != missing
	}
	if possible {
		m.appendEntry(n, next)
	}
	return possible
}

// commitMore raises a leader's commit index, and reports whether it did and still leads.
func (m *Model) commitMore(n Node) (more bool) {
	r := &m.replicas[n]
	r.match[n] = r.disk.log.length
	before := m.configOf(n)
	last := r.disk.log.length // Raft may be further, but neither applies that nor tells anybody.
	if !m.keeps(LeaderSyncsFirst) {
		last = r.log.length
	}
	for index := last; index > r.known && r.log.termAt(index) == r.term; index-- {
		var holders set
		for o := range m.nodes {
			holders |= when(r.match[o] >= index, only(o))
		}
		if m.decides(n, holders) {
			r.known, more = index, true
			m.recordCommit(r.log.upTo(index))
		}
	}
	r.match[n] = 0
	switch after := m.configOf(n); {
	case r.caretaker && (more || after != before):
		m.stepDown(n)
	case !r.caretaker && !after.voting.has(n):
		m.becomeFollower(n)
	}
	return more && r.role == leader
}

func (m *Model) recordCommit(l log) {
	for i := range m.branches {
		branch := &m.branches[i]
		switch shared := branch.shared(&l); {
		case shared == l.length:
			return
		case shared == branch.length:
			*branch = l
			return
		case !m.waived:
			m.fail(ErrLost)
		}
	}
}

// committed returns how much of l is committed, in any branch.
func (m *Model) committed(l *log) uint8 {
	return max(m.branches[0].shared(l), m.branches[1].shared(l))
}

func (m *Model) voteRequestFor(n, to Node) message {
	r := &m.replicas[n]
	if r.role != candidate || !m.configOf(n).voting.has(to) || r.votes.has(to) {
		return message{}
	}
	return message{kind: kindRequestVote, term: r.term, at: r.log.last(), caretaker: r.caretaker}
}

// appendFor sends the entries up to index. The leader never goes back below what the
// follower has acknowledged. A missing replica is sent a snapshot of what is applied.
func (m *Model) appendFor(n, to Node, index uint8) message {
	r := &m.replicas[n]
	snapshot := m.replicas[to].presence == missing
	inRange := index >= r.match[to] && index <= r.log.length && (!snapshot || index == r.applied())
	if r.role != leader || !m.configOf(n).members.has(to) || !inRange {
		return message{}
	}
	return message{
		kind: kindAppend, term: r.term, log: r.log.upTo(index), at: r.log.at(r.match[to]), eraEnd: r.log.lastBefore(r.term.era()),
		commit: when(m.scene.Notices, min(r.known, index)), caretaker: r.caretaker,
	}
}

// newsFor stands for heartbeats, notices, pre-votes, refusals and proof of removal.
func (m *Model) newsFor(n, to Node) message {
	r := &m.replicas[n]
	if !m.rejoinOf(n).Status().TakesPart() || !m.acquainted(n, to) {
		return message{}
	}
	commit := r.applied()
	if r.role == leader {
		commit = min(r.known, r.match[to])
	} else if !m.keeps(LearnCommit) {
		commit = 0
	}
	return message{
		kind: kindTell, term: r.term, at: r.log.at(when(m.scene.Notices, commit)),
		config: r.log.configAt(r.applied()), byLeader: r.role == leader,
	}
}

// acquainted reports whether either has the other as a member, so that they are in touch.
func (m *Model) acquainted(n, o Node) bool {
	knows := func(n, o Node) bool { return m.replicas[n].presence == present && m.configOf(n).members.has(o) }
	return knows(n, o) || knows(o, n)
}

// stepRaft hands a message to a replica that takes part.
func (m *Model) stepRaft(msg *message) (reply message) {
	n, r := msg.to, &m.replicas[msg.to]
	if msg.term > r.term {
		m.enter(n, msg.term)
		m.sync(n)
	}
	switch {
	case msg.kind == kindTell:
		m.learnCommit(msg)
	case msg.term < r.term:
	case msg.kind == kindAppend:
		reply = m.follow(msg)
	case msg.kind == kindRequestVote:
		reply = m.vote(msg)
	case msg.kind == kindVote && r.role == candidate:
		r.votes |= only(msg.from)
	case msg.kind == kindAck && r.role == leader:
		r.match[msg.from] = max(r.match[msg.from], msg.at.index)
	case msg.kind == kindReject && m.keeps(ResetProgress):
		m.stepDown(n)
	}
	m.review(n)
	return reply
}

func (m *Model) learnCommit(msg *message) {
	r := &m.replicas[msg.to]
	unchecked := !m.keeps(CommitHasTerm) && msg.byLeader && msg.term == r.term && msg.at.index <= r.log.length
	if r.role == leader || msg.at.index <= r.known || !r.log.holds(msg.at) && !unchecked {
		return
	}
	r.known = msg.at.index
	m.becomeFollower(msg.to)
	if m.committed(&r.log) < r.known {
		m.fail(ErrUncommitted)
	}
}

// supports reports whether n would vote for a log that ends at last.
func (m *Model) supports(n Node, last position) bool {
	aboveFloor := m.rejoinOf(n).Supports(last.real()) || !m.keeps(FloorForVotes)
	return aboveFloor && !last.behind(m.counted(n, CountByCommit))
}

func (m *Model) vote(msg *message) message {
	r := &m.replicas[msg.to]
	if r.vote&^only(msg.from) != 0 || !m.supports(msg.to, msg.at) {
		return message{}
	}
	r.vote = only(msg.from)
	m.write(msg.to)
	m.sync(msg.to)
	return message{kind: kindVote, term: r.term}
}

func (m *Model) follow(msg *message) message {
	n, r := msg.to, &m.replicas[msg.to]
	m.becomeFollower(n)
	if m.rejoinOf(n).Inquiring() {
		m.rejoiner.do(r, call{method: stopAsking})
		m.forgetAnswers(n)
	}
	if m.waived && m.keeps(StopDiverged) && msg.leavesBehind(r) {
		r.diverged = true
		m.castDoubt(n, trust.Old, 0)
		return message{}
	}
	if !r.log.holds(msg.at) {
		return message{kind: kindReject, term: r.term}
	}
	shared := r.log.shared(&msg.log)
	if shared < msg.log.length {
		m.checkOverwrite(r, shared, msg.term, msg.drops(r.log.lastBefore(msg.term.era())) && m.keeps(KeepTail))
	}
	r.known = max(r.known, msg.commit)
	if shared < msg.log.length {
		if msg.snapshot {
			m.leaveHoles(&r.store, &msg.log)
		}
		r.log = msg.log
		m.write(n)
	}
	m.sync(n)
	return message{kind: kindAck, term: r.term, at: msg.log.at(min(msg.log.length, m.counted(n, AckCommitted).index))}
}

// checkOverwrite is called when r is about to drop all of its log but the first kept entries.
// After a waiver it may drop committed ones, but never any that it has applied. If it has all
// of their branch it is the copy to salvage, and must have been set aside.
func (m *Model) checkOverwrite(r *replica, kept uint8, by term, setAside bool) {
	for _, branch := range m.branches {
		switch held := branch.shared(&r.log); {
		case held <= kept:
		case by < branch.last().term && r.known <= kept: // A deposed leader may, outside the majority.
		case !m.waived:
			m.fail(ErrLost)
		case r.known > kept || held == branch.length && !setAside:
			m.fail(ErrMixed)
		}
	}
}

// leavesBehind reports whether an append shows that its sender lacks what r has applied.
// The product stops such a replica also without a waiver, but here that would hide a loss.
func (msg *message) leavesBehind(r *replica) bool {
	missedEra := r.log.last().term.era() < msg.term.era()
	conflicts := r.log.shared(&msg.log) < min(r.known, msg.log.length)
	return conflicts || missedEra && msg.drops(r.log.at(r.known))
}

// drops reports whether the branch of an append's sender may lack an entry of an earlier era.
func (msg *message) drops(e position) bool {
	return e.term.era() < msg.term.era() && (msg.eraEnd.behind(e) || msg.eraEnd.term.era() != e.term.era())
}

// create makes a missing replica from a leader's snapshot.
func (m *Model) create(msg *message) message {
	n, r := msg.to, &m.replicas[msg.to]
	s := store{term: msg.term, log: msg.log.upTo(msg.commit), commit: msg.commit}
	s.holes = when(m.scene.Fills, s.log.bodies())
	s.filling = s.holes != 0
	m.install(n, s)
	return when(m.rejoinOf(n).Status().TakesPart(), message{kind: kindAck, term: r.term, at: r.log.last()})
}

// bootstrap makes one of the group's first replicas, as its node does on hearing of the group.
// One that leads does so without an election, and before it has synced.
func (m *Model) bootstrap(n Node, leads bool) bool {
	r := &m.replicas[n]
	if r.presence != missing || !m.configs[firstConfig].members.has(n) || leads && (!r.mayBegin || r.level != trust.Sound) {
		return false
	}
	before := r.disk
	if m.install(n, store{term: 1, vote: when(leads, only(n))}); leads {
		if m.led[0]&(1<<1) != 0 {
			m.fail(ErrTwoLeaders)
		}
		r.role, r.disk, m.led[0] = leader, before, m.led[0]|1<<1
	}
	return true
}

// install starts a new replica, under any doubt that its node has stored for it.
func (m *Model) install(n Node, s store) {
	r := &m.replicas[n]
	s.presence, s.level = present, r.level
	r.store, r.known = s, s.commit
	r.mayBegin = r.mayBegin && !m.keeps(FirstTermOnce)
	m.sync(n)
	m.start(n)
}

// provesRemoval reports whether a committed configuration makes n erase its replica.
func (m *Model) provesRemoval(committed configID, n Node) bool {
	c := &m.configs[committed]
	return m.replicas[n].presence == present && c.removed.has(n) && c.Version > m.configOf(n).Version
}

func (m *Model) erase(n Node) {
	m.replicas[n] = replica{store: store{presence: erased}, suspended: m.replicas[n].suspended}
	m.sync(n)
	m.recovered(n)
}
