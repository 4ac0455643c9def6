package group

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// fault takes a step that concerns a node as a whole, and reports whether it is possible.
func (m *Model) fault(s Step) bool {
	n, left := s.Node, &m.left
	switch s.Op {
	case Crash:
		return spend(&left.Crashes, func() bool { return m.restart(n, trust.Sound, 0) })
	case PowerCut:
		return spend(&left.PowerCuts, func() bool { return m.restart(n, trust.Doubted, m.replicas[n].suspended) })
	case CopyDisk:
		return spend(&left.OldDisks, func() bool { return m.copyDisk(n) })
	case Restore:
		return m.restore(n, trust.Doubted)
	case RestoreLost:
		return m.scene.Noticed && m.restore(n, trust.Old)
	case Tear:
		return spend(&left.TornDisks, func() bool { return m.tear(n) })
	case Empty:
		return spend(&left.EmptyDisks, func() bool { return m.empty(n) })
	case Shelve:
		return spend(&left.ShelvedDisks, func() bool { return m.shelve(n) })
	case PutBack:
		wasAway := m.away.has(n)
		m.away &^= only(n)
		return wasAway
	case Suspend:
		return spend(&left.Suspensions, func() bool { return m.suspend(n, s.Peer) })
	case Stop:
		return spend(&left.Stops, func() bool { return m.stop(n, s.Peer) })
	case Release:
		return m.release(n, s.Peer)
	case Testify:
		return spend(&left.Testaments, func() bool { return m.testify(n, s.Peer) })
	}
	return m.resume(n)
}

// restart loses all but n's disk, and starts it again under a verdict.
func (m *Model) restart(n Node, verdict trust.Level, excused set) bool {
	m.resume(n)
	m.boots[n] += when(m.scene.Witnesses, uint8(1))
	for i := range m.testaments {
		if t := &m.testaments[i]; t.heir.has(n) {
			t.heeded = t.standing
		}
	}
	r := &m.replicas[n]
	*r = replica{store: r.disk, known: r.disk.commit, mayBegin: r.mayBegin && !m.keeps(FirstTermOnce)}
	r.filling = r.filling && m.keeps(FillingStays)
	if !m.keeps(DoubtStays) {
		r.level, r.excused = trust.Sound, 0
	}
	unjudged := r.presence == erased || r.presence == missing && !m.keeps(DoubtOnCreation)
	if r.presence == missing {
		excused = 0 // See trust.Disk.Created.
	}
	m.castDoubt(n, when(!unjudged, verdict), when(!unjudged, excused))
	return true
}

// mayDamage reports whether the fault model lets n lose synced writes now. What happens to
// a disk that has left the group is no failure of the group's. A group that begins with a
// sole voter can bear none, until another disk has all that is committed.
func (m *Model) mayDamage(n Node) bool {
	committed := &m.branches[0]
	failed := (m.damaged | only(n)) &^ m.configs[committed.configAt(committed.length)].removed
	hasCopy := m.scene.Voters > 1
	for o := range m.nodes {
		hasCopy = hasCopy || o != n && committed.shared(&m.replicas[o].disk.log) == committed.length
	}
	return m.victims.has(n) && m.scene.Siblings.machines(failed).size() <= 1+when(m.scene.TwoFail, 1) && hasCopy
}

func (m *Model) recovered(n Node) { m.damaged &^= only(n) }

func (m *Model) copyDisk(n Node) bool {
	free, r := slices.Index(m.saved[:], savedDisk{}), &m.replicas[n]
	if free < 0 || !m.victims.has(n) {
		return false
	}
	m.saved[free] = savedDisk{only(n), r.disk, r.suspended}
	return true
}

// restore starts n on the oldest copy of its disk. A copy that is no different is a PowerCut.
func (m *Model) restore(n Node, verdict trust.Level) bool {
	i := slices.IndexFunc(m.saved[:], func(d savedDisk) bool { return d.of.has(n) })
	if i < 0 || m.saved[i].disk == m.replicas[n].disk || !m.mayDamage(n) {
		return false
	}
	old := m.saved[i]
	m.saved[i], m.replicas[n].disk = savedDisk{}, old.disk
	m.damaged |= only(n)
	return m.restart(n, verdict, old.suspended)
}

func (m *Model) tear(n Node) bool {
	disk := &m.replicas[n].disk
	if disk.log.length == 0 || !m.mayDamage(n) {
		return false
	}
	disk.log = disk.log.upTo(disk.log.length - 1)
	disk.commit, disk.holes = min(disk.commit, disk.log.length), disk.holes&through(disk.log.length)
	disk.filling = disk.holes != 0
	m.damaged |= only(n)
	return m.restart(n, trust.Old, 0)
}

// empty destroys n's disk. The others cannot tell that from a long silence.
func (m *Model) empty(n Node) bool {
	committed := &m.branches[0]
	hasLeft := m.configs[committed.configAt(committed.length)].removed.has(n)
	if !hasLeft && !m.mayDamage(n) {
		return false
	}
	m.replicas[n] = replica{store: store{presence: emptied}}
	m.sync(n)
	m.recovered(n)
	m.damaged |= when(!hasLeft, only(n))
	return true
}

func (m *Model) shelve(n Node) bool {
	m.away |= only(n)
	return m.restart(n, trust.Doubted, m.replicas[n].suspended)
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

func (m *Model) testify(n, peer Node) bool {
	r := &m.replicas[n]
	if r.presence != present || m.rejoinOf(n).Status() != rejoin.Active || !m.victims.has(peer) {
		return false
	}
	r.suspended |= only(peer)
	m.testaments[n] = testament{heir: only(peer), term: r.term, last: r.log.last(), standing: true}
	return true
}

// resume lifts n's suspensions, and reports whether it had any.
func (m *Model) resume(n Node) bool {
	r := &m.replicas[n]
	had := r.suspended != 0
	r.suspended, m.testaments[n].standing = 0, false
	for i := range m.saved {
		if m.saved[i].of.has(n) && m.keeps(LiftsLast) {
			m.saved[i].suspended = 0
		}
	}
	return had
}
