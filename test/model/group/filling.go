package group

import (
	"fmt"

	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// This file is for scenes that have Fills. It does what filling.go does in package multiraft,
// and what package fill does. Every entry but a change has a body, and none is ever consumed.

// bodies has a bit for each entry.
type bodies uint16

func through(index uint8) bodies { return 1<<index - 1 }

func (l *log) bodies() (b bodies) {
	for i, e := range l.entries[:l.length] {
		b |= when(e.config == 0, bodies(1)<<i)
	}
	return b
}

// held returns the bodies of l that s has.
func (s *store) held(l *log) bodies { return l.bodies() & through(s.log.shared(l)) &^ s.holes }

// fills is true until the end of filling has been synced.
func (r *replica) fills() bool { return r.filling || r.disk.filling }

// counted is the end of n's log, as far as it counts for what a rule is about.
func (m *Model) counted(n Node, rule Rule) position {
	r := &m.replicas[n]
	if r.fills() && m.keeps(rule) {
		return r.log.at(r.known)
	}
	return r.log.last()
}

// offerFor is a snapshot for a replica that exists.
func (m *Model) offerFor(n, to Node) message {
	r := &m.replicas[n]
	if m.replicas[to].presence != present || r.applied() <= r.match[to] {
		return message{}
	}
	msg := m.appendFor(n, to, r.applied())
	msg.at, msg.snapshot = r.log.at(0), true
	return msg
}

// leaveHoles is called when s is about to take a snapshot in place of its log.
func (m *Model) leaveHoles(s *store, snapshot *log) {
	s.holes = snapshot.bodies() &^ when(!m.scene.Spills, s.held(snapshot))
	s.filling = s.filling || s.holes != 0
}

// fetch has n take all that it can from a peer, and reports whether there was anything.
func (m *Model) fetch(n, peer Node) bool {
	r, source := &m.replicas[n], &m.replicas[peer]
	found := r.holes & source.held(&r.log)
	if m.scene.Spills {
		found &= when(r.holes&^through(source.applied()) == 0, found)
	}
	if found == 0 || m.scene.NoRoom || m.away.has(peer) || m.configOf(peer).removed.has(n) {
		return false
	}
	r.holes &^= found
	r.filling = r.filling && r.holes != 0
	return true
}

// reviewFilling ends the failure of an old disk, which lasts until its copy is whole again.
func (m *Model) reviewFilling(n Node) {
	if m.rejoinOf(n).Status() == rejoin.Active && !m.replicas[n].fills() {
		m.recovered(n)
	}
}

// awaitsOwnCommit reports whether the leader n has heard from a filling replica which knows
// of a later commit than it does.
func (m *Model) awaitsOwnCommit(n Node) (awaits bool) {
	r := &m.replicas[n]
	for o := range m.nodes {
		awaits = awaits || m.replicas[o].fills() && r.match[o] > r.known
	}
	return awaits && !m.serves(n)
}

// auditBodies requires each committed body to be synced on a majority. Failed disks count as
// having it, and lag is no excuse. Until an entry has been committed under the latest change,
// the majority may be one of the members before it, as in plain Raft.
func (m *Model) auditBodies() {
	committed := &m.branches[0]
	latest := &m.configs[committed.configAt(committed.length)]
	for rest := committed.bodies(); rest != 0 && !m.waived; rest &= rest - 1 {
		var holders set
		for n := range m.nodes {
			holders |= when(m.replicas[n].disk.held(committed)&rest&-rest != 0, only(n))
		}
		if counting := holders | m.damaged | latest.removed; !latest.majority[counting] && !m.configs[latest.prior].majority[counting] {
			m.fail(fmt.Errorf("%w: only on %v", ErrBare, holders))
		}
	}
}
