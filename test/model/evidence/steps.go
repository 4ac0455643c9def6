package evidence

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// Check implements search.Model.
func (m *model) Check(s *State) error {
	doubt := m.real.doubtOn(s.disk.doubts, m.group())
	wronged := doubt.Trust == rejoin.Lost && !s.restored || doubt.Trust == rejoin.Doubted && !s.restored && !s.unproven
	switch {
	case wronged && m.scene.Without == 0:
		return ErrWronged
	case !s.run.confirmed || !s.disk.hasReplica || s.run.unsavedDoubts != 0:
		return nil
	case doubt.Trust == rejoin.Sound && slices.Contains(s.disk.forgot[:], true):
		return ErrUndoubted
	case len(doubt.Excused) > 0 && s.disk.forgot[suspended]:
		return ErrExcused
	}
	return nil
}

func (m *model) group() ident.Group {
	if m.scene.Subject == Metadata {
		return ident.MetaGroup
	}
	return queue
}

// take takes a step, and reports whether it is possible.
func (m *model) take(s Step) bool {
	running := m.run.boot != 0
	switch s.Op {
	case opStart, opStartLow:
		return !running && m.mayUse(s.Arg) && (s.Op == opStart || spend(&m.left.Mishaps)) && m.start(s.Arg, s.Op == opStartLow)
	case opFalseStart:
		return !running && m.mayUse(s.Arg) && spend(&m.left.Mishaps) && m.falseStart(s.Arg)
	case opReboot:
		return m.left.Starts > 0 && m.reboot(s.Arg)
	case opCopyDisk:
		return m.left.Starts > 0 && m.copyDisk(s.Arg)
	case opRestore:
		return !running && spend(&m.left.Restores) && m.restore(s.Arg)
	case opPromise:
		return m.promise(s.Arg)
	case opMeet:
		return running && m.meet(s.Arg)
	case opPlace:
		return m.place()
	case opCommit:
		return m.commit()
	}
	return running && s.Arg == 0 && m.takeInRun(s.Op)
}

func (m *model) takeInRun(op Op) bool {
	ofQueue := m.scene.Subject != Metadata
	switch op {
	case opKill, opStop:
		return m.left.Starts > 0 && m.endRun(op)
	case opKillBeforeMark:
		return m.left.Starts > 0 && spend(&m.left.Mishaps) && m.endRun(op)
	case opCreate:
		return m.create()
	case opJudge:
		return m.judge()
	case opRegister, opSuspend:
		return ofQueue && m.register(op == opSuspend)
	case opReply:
		return m.reply()
	case opAsk:
		return !ofQueue && m.ask()
	}
	return m.catchUp()
}

func spend(left *uint8) bool {
	had := *left > 0
	if had {
		*left--
	}
	return had
}

func (m *model) mayUse(machine uint8) bool { return machine == m.machine || spend(&m.left.Moves) }

// start begins a run on a machine. The random half of its number is above those of
// all earlier runs, or else below.
func (m *model) start(machine uint8, low bool) bool {
	if !spend(&m.left.Starts) {
		return false
	}
	random := 100 - m.left.Starts
	if low {
		random = 10 + m.left.Starts
	}
	if m.stopped && !m.keeps(StopIsNoProof) {
		m.marks[machine] = peer.LocalMark{Starting: m.real.boot(m.disk)}
	}
	provenByStop := m.stopped && m.scene.Subject != Metadata
	m.unproven = m.unproven || m.unmarked[machine] && !provenByStop
	m.disk.identity, m.marks[machine] = m.real.beginRun(m.disk, m.marks[machine], random)
	m.run, m.stopped = run{boot: m.real.boot(m.disk)}, false
	m.machine = machine
	m.unmarked[machine], m.unmarked[1-machine] = false, true
	m.mark()
	if m.scene.Subject == Metadata {
		m.save(m.real.judgeMetadata(m.disk))
	}
	return true
}

// falseStart is a start that dies after it has written to memory, and before its first sync.
func (m *model) falseStart(machine uint8) bool {
	_, m.marks[machine] = m.real.beginRun(m.disk, m.marks[machine], 1)
	return true
}

func (m *model) mark() {
	m.marks[m.machine] = peer.LocalMark{Boot: m.run.boot, Position: uint64(m.disk.position)}
}

// write syncs a batch that moves the log's position.
func (m *model) write() {
	m.disk.position++
	m.mark()
}

func (m *model) save(doubts value) {
	if doubts != m.disk.doubts {
		m.disk.doubts = doubts
		m.write()
	}
}

// endRun kills the process, perhaps between a sync and its mark, or stops it in order.
func (m *model) endRun(how Op) bool {
	switch how {
	case opKillBeforeMark:
		m.disk.position++
	case opStop:
		m.disk.identity, m.stopped = m.real.endRun(m.disk), true
	}
	m.run = run{}
	return true
}

// reboot erases a machine's memory, as a power cut does.
func (m *model) reboot(machine uint8) bool {
	if m.machine == machine {
		m.run = run{}
	}
	m.marks[machine], m.unmarked[machine] = peer.LocalMark{}, true
	return true
}

func (m *model) copyDisk(slot uint8) bool {
	inOrder := slot == m.scene.OldDisks-m.left.OldDisks
	m.copies[slot] = m.disk
	return inOrder && spend(&m.left.OldDisks)
}

// restore puts a copy back. The copy stays, and can be put back again.
func (m *model) restore(slot uint8) bool {
	m.disk, m.restored = m.copies[slot], true
	m.stopped = m.disk.identity != 0 && m.real.endRun(m.disk) == m.disk.identity
	return m.disk.identity != 0
}

// place has the metadata or a leader decide that the node is to have the replica.
func (m *model) place() bool {
	possible := !m.placed
	m.placed = true
	if m.scene.Subject == Added {
		m.addedIn = m.joined
	}
	return possible
}

func (m *model) create() bool {
	if !m.placed || m.disk.hasReplica || m.run.unsavedDoubts != 0 {
		return false
	}
	m.disk.doubts, m.disk.hasReplica = m.real.create(m.disk, m.addedIn), true
	m.write()
	return true
}

// show tells the run of one that is remembered elsewhere, and reports whether it may go
// on. If its disk lacks that one it ends, and leaves the proof for the next run.
func (m *model) show(remembered ident.Boot) bool {
	if after := m.real.checkRun(m.disk, remembered, m.scene.Subject == Metadata); after.identity != m.disk.identity {
		m.save(after.doubts)
		m.disk.identity, m.run = after.identity, run{}
	}
	return m.run.boot != 0 && m.run.boot >= remembered
}

// judge has the run join, read its registration and sync the verdict.
func (m *model) judge() bool {
	if m.run.judged {
		return false
	}
	if m.run.boot < m.joined {
		m.show(m.joined) // The metadata refuses it.
		return true
	}
	m.joined = m.run.boot
	if goesOn := m.show(m.registered.boot); !goesOn {
		return true
	}
	nextGroup := queue + 1
	if m.scene.Subject == Declared && !m.placed {
		nextGroup = queue
	}
	ofQueue := m.scene.Subject != Metadata
	verdict := m.real.judgeQueues(m.disk, m.registered, nextGroup, ofQueue && m.disk.hasReplica && m.addedIn != m.run.boot)
	if m.keeps(VerdictFirst) {
		m.save(verdict)
	} else {
		m.run.unsavedDoubts = verdict
	}
	m.run.judged, m.run.confirmed = true, m.run.confirmed || !m.keeps(RegisterFirst)
	if !ofQueue {
		m.registered = registration{boot: m.run.boot} // The scene does not follow that any further.
	}
	return true
}

// register proposes a registration, with a suspension or without. An earlier one may still
// be on its way, if its reply was given up on. It is then lost.
func (m *model) register(suspends bool) bool {
	r := &m.run
	repeats := r.proposed.boot != 0 && r.proposed.suspends == suspends
	if !r.judged || repeats || suspends && !spend(&m.left.Suspensions) {
		return false
	}
	next := registration{boot: r.boot, seq: r.proposed.seq + 1, suspends: suspends}
	if suspends && m.keeps(SuspensionPosition) {
		next.position = m.disk.position
	}
	r.proposed, r.waiting, m.inFlight = next, true, next
	r.shuns = suspends || r.shuns && m.keeps(LiftFirst)
	return true
}

// commit has the metadata take the request that is on its way, perhaps from an earlier run.
func (m *model) commit() bool {
	if m.inFlight.boot >= m.joined && m.inFlight.real().Supersedes(m.registered.real()) {
		m.registered = m.inFlight
	}
	m.inFlight = registration{}
	return true
}

func (m *model) reply() bool {
	r := &m.run
	possible := r.waiting && m.registered == r.proposed
	r.waiting, r.confirmed, r.shuns = false, true, r.proposed.suspends
	if r.unsavedDoubts != 0 {
		m.save(r.unsavedDoubts)
		r.unsavedDoubts = 0
	}
	return possible
}

// meet has another member show the run what it has noted. In the metadata's group the two
// are a majority, so a sound replica is then confirmed.
func (m *model) meet(voter uint8) bool {
	goesOn := !m.keeps(Vouching) || m.show(m.noted[voter])
	if goesOn && m.scene.Subject == Metadata && m.real.doubtOn(m.disk.doubts, ident.MetaGroup).Trust == rejoin.Sound {
		m.run.confirmed = true
	}
	return true
}

// ask has a doubted replica of the metadata ask both other voters, as it must.
func (m *model) ask() bool {
	if m.real.doubtOn(m.disk.doubts, ident.MetaGroup).Trust == rejoin.Sound {
		return false
	}
	for voter := range m.noted {
		if goesOn := m.show(m.noted[voter]); !goesOn {
			return true
		}
		if m.keeps(NoteAskers) {
			m.noted[voter] = m.run.boot
		}
	}
	m.run.confirmed = true
	return true
}

// promise has the replica sync a vote or an entry, and tell a member so.
func (m *model) promise(to uint8) bool {
	if !m.run.confirmed || !m.disk.hasReplica || to == suspended && m.run.shuns || !spend(&m.left.Promises) {
		return false
	}
	m.disk.position++
	if m.keeps(MarkFirst) {
		m.mark()
	}
	if m.scene.Subject != Metadata {
		m.noted[to] = m.run.boot // It may never show that, which is as good as losing it.
	}
	for i := range m.copies {
		m.copies[i].forgot[to] = m.copies[i].identity != 0
	}
	return true
}

// catchUp has a doubted replica reach its floor, and so make good all that it forgot.
func (m *model) catchUp() bool {
	if !m.run.confirmed || !m.disk.hasReplica || m.real.doubtOn(m.disk.doubts, m.group()).Trust == rejoin.Sound {
		return false
	}
	m.disk.forgot = [pair]bool{}
	m.save(m.real.clear(m.disk, m.group()))
	return true
}
