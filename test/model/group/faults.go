package group

import (
	"slices"

	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// fault takes a step that concerns a node as a whole, and reports whether it is possible.
func (m *Model) fault(s Step) bool {
	n, left := s.Node, &m.left
	switch s.Op {
	case Crash:
		return spend(&left.Crashes, func() bool { return m.restart(n, rejoin.Sound, 0) })
	case PowerCut:
		return spend(&left.PowerCuts, func() bool { return m.restart(n, rejoin.Doubted, m.replicas[n].suspended) })
	case CopyDisk:
		return spend(&left.OldDisks, func() bool { return m.copyDisk(n) })
	case Restore:
		return m.restore(n, rejoin.Doubted)
	case RestoreLost:
		return m.scene.Noticed && m.restore(n, rejoin.Lost)
	case Tear:
		return spend(&left.TornDisks, func() bool { return m.tear(n) })
	case Empty:
		return spend(&left.EmptyDisks, func() bool { return m.empty(n) })
	case Suspend:
		return spend(&left.Suspensions, func() bool { return m.suspend(n, s.Peer) })
	}
	return m.resume(n)
}

// restart loses all but n's disk, and starts it again under a verdict.
func (m *Model) restart(n Node, verdict rejoin.Trust, excused set) bool {
	m.resume(n)
	r := &m.replicas[n]
	*r = replica{store: r.disk, known: r.disk.commit}
	if !m.keeps(DoubtStays) {
		r.trust, r.excused = rejoin.Sound, 0
	}
	unjudged := r.presence == erased || r.presence == missing && !m.keeps(DoubtOnCreation)
	if r.presence == missing {
		verdict, excused = min(verdict, rejoin.Doubted), 0 // See rejoin.Doubts.OnCreation.
	}
	m.castDoubt(n, when(!unjudged, verdict), when(!unjudged, excused))
	return true
}

// mayDamage reports whether the fault model lets n lose synced writes now.
func (m *Model) mayDamage(n Node, verdict rejoin.Trust) bool {
	secondUnnoticed := verdict == rejoin.Doubted && m.unnoticed&^only(n) != 0
	return m.victims.has(n) && (m.damaged|only(n)).size() <= 1+when(m.scene.TwoFail, 1) && !secondUnnoticed
}

func (m *Model) recovered(n Node) { m.damaged, m.unnoticed = m.damaged&^only(n), m.unnoticed&^only(n) }

func (m *Model) copyDisk(n Node) bool {
	free, r := slices.Index(m.saved[:], savedDisk{}), &m.replicas[n]
	if free < 0 || !m.victims.has(n) {
		return false
	}
	m.saved[free] = savedDisk{only(n), r.disk, r.suspended}
	return true
}

// restore starts n on the oldest copy of its disk. A copy that is no different is a PowerCut.
func (m *Model) restore(n Node, verdict rejoin.Trust) bool {
	i := slices.IndexFunc(m.saved[:], func(d savedDisk) bool { return d.of.has(n) })
	if i < 0 || m.saved[i].disk == m.replicas[n].disk || !m.mayDamage(n, verdict) {
		return false
	}
	old := m.saved[i]
	m.saved[i], m.replicas[n].disk = savedDisk{}, old.disk
	m.damaged |= only(n)
	m.unnoticed = m.unnoticed&^only(n) | when(verdict == rejoin.Doubted, only(n))
	return m.restart(n, verdict, old.suspended)
}

func (m *Model) tear(n Node) bool {
	disk := &m.replicas[n].disk
	if disk.log.length == 0 || !m.mayDamage(n, rejoin.Lost) {
		return false
	}
	disk.log = disk.log.upTo(disk.log.length - 1)
	disk.commit = min(disk.commit, disk.log.length)
	m.damaged |= only(n)
	return m.restart(n, rejoin.Lost, 0)
}

// empty replaces n's disk, and the others know at once. A node of which they do not
// know is one that takes no more steps. It is no fault if n has left the group.
func (m *Model) empty(n Node) bool {
	committed := &m.branches[0]
	hasLeft := m.configs[committed.configAt(committed.length)].removed.has(n)
	if !hasLeft && !m.mayDamage(n, rejoin.Lost) {
		return false
	}
	m.replicas[n] = replica{store: store{presence: emptied}}
	m.sync(n)
	m.recovered(n)
	m.damaged |= when(!hasLeft, only(n))
	return true
}

func (m *Model) suspend(n, peer Node) bool {
	r := &m.replicas[n]
	if r.suspended.has(peer) || !m.victims.has(n) {
		return false
	}
	m.finishWrites(n)
	r.suspended |= only(peer)
	return true
}

// resume lifts n's suspensions, and reports whether it had any.
func (m *Model) resume(n Node) bool {
	r := &m.replicas[n]
	had := r.suspended != 0
	r.suspended = 0
	for i := range m.saved {
		if m.saved[i].of.has(n) {
			m.saved[i].suspended = 0
		}
	}
	return had
}
