package evidence

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
)

// Check implements search.Model.
func (m *model) Check(s *State) error {
	doubt := m.real.doubtOn(s.disk.stored, m.group())
	wronged := doubt.Level == trust.Old && !s.restored || doubt.Level == trust.Doubted && !s.restored && !s.unproven
	switch {
	case wronged && m.scene.Without&^VerdictFirst == 0:
		return ErrWronged
	case !s.run.confirmed || !s.disk.hasReplica || s.run.unsaved != 0:
		return nil
	case doubt.Level == trust.Sound && slices.Contains(s.disk.forgot[:], true):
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
	case opFailedStart:
		return !running && m.left.Starts > 0 && m.mayUse(s.Arg) && spend(&m.left.FailedStarts) && m.failStart(s.Arg)
	case opNote:
		return running && spend(&m.left.Notes) && m.note(s.Arg)
	case opRewind:
		return spend(&m.left.Rewinds) && m.rewind()
	case opStage:
		return s.Arg == 0 && spend(&m.left.Stages) && m.stage()
	case opLoseAnchor:
		return spend(&m.left.LostAnchors) && m.loseAnchor(s.Arg)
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
	case opDrop:
		return ofQueue && !m.run.judged && spend(&m.left.Drops) && m.drop()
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
	m.run = run{boot: m.begin(machine, random)}
	m.unmarked[machine] = false
	m.mark()
	return true
}

// failStart is a start that dies just after its first sync.
func (m *model) failStart(machine uint8) bool {
	m.begin(machine, 50+m.left.FailedStarts)
	return true
}

// begin syncs the record of a new run. A queue's replica needs evidence only about a run
// that may have made promises, and the metadata's replica may make them in any run.
func (m *model) begin(machine, random uint8) (boot ident.Boot) {
	if m.disk.stopped && !m.keeps(StopIsNoProof) {
		m.marks[machine] = m.real.mark(m.disk.stored)
	}
	needsMark := m.scene.Subject == Metadata || m.promising && !m.disk.stopped
	m.unproven = m.unproven || needsMark && m.unmarked[machine]
	m.disk.stored, boot = m.real.begin(m.disk.stored, m.marks[machine], random)
	m.disk.stopped, m.promising, m.machine, m.unmarked[1-machine] = false, false, machine, true
	return boot
}

func (m *model) mark() { m.marks[m.machine] = m.real.mark(m.disk.stored) }

// write syncs a batch that moves the log's position.
func (m *model) write() {
	m.disk.position++
	m.mark()
}

func (m *model) save(s stored) {
	if s != m.disk.stored {
		m.disk.stored = s
		m.mark()
	}
}

// endRun kills the process, perhaps between a sync and its mark, or stops it in order.
func (m *model) endRun(how Op) bool {
	switch how {
	case opKillBeforeMark:
		m.disk.position++
	case opStop:
		m.save(m.real.stop(m.disk.stored))
		m.disk.stopped = true
	}
	m.run = run{}
	return true
}

// reboot erases a machine's memory, as a power cut does.
func (m *model) reboot(machine uint8) bool {
	if m.machine == machine {
		m.run = run{}
	}
	m.marks[machine], m.unmarked[machine] = ident.Mark{}, true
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
	return m.disk.record != 0
}

// place has the metadata or a leader decide that the node is to have the replica.
func (m *model) place() bool {
	possible := !m.placed
	m.placed, m.addedIn = true, m.joined
	return possible
}

func (m *model) create() bool {
	if !m.placed || m.disk.hasReplica || m.run.unsaved != 0 {
		return false
	}
	m.disk.stored, m.disk.hasReplica = m.real.create(m.disk.stored, m.addedIn), true
	m.write()
	return true
}

// drop deletes an unreadable replica, and with it any promise that it has made.
func (m *model) drop() bool {
	possible := m.disk.hasReplica && m.addedIn != m.run.boot
	m.save(m.real.distrust(m.disk.stored))
	m.disk.hasReplica, m.disk.forgot, m.restored = false, [pair]bool{true, true}, true
	return possible
}

// note has another node take a frame of this run.
func (m *model) note(peer uint8) bool {
	n, mark := &m.noted[peer], m.real.mark(m.disk.stored)
	if n.highest.Before(mark) {
		if n.highest.Since != mark.Since && n.earlier.Since == 0 {
			n.earlier = n.highest
		}
		n.highest = mark
	}
	n.boot = max(n.boot, m.run.boot)
	return true
}

// show tells the run what is remembered of its disk elsewhere, and reports whether it may
// go on. If not it ends, and leaves the proof for the next run.
func (m *model) show(n note) bool {
	after, goesOn := m.real.show(m.disk.stored, n)
	if m.save(after); !goesOn {
		m.run = run{}
	}
	return goesOn
}

// judge has the run join, read its registration and sync the verdict.
func (m *model) judge() bool {
	if m.run.judged {
		return false
	}
	if m.run.boot < m.joined {
		m.show(note{boot: m.joined}) // The metadata refuses it.
		return true
	}
	m.joined = m.run.boot
	if goesOn := m.show(note{boot: m.registered.boot}); !goesOn {
		return true
	}
	ofQueue := m.scene.Subject != Metadata
	verdict := m.real.judge(m.disk.stored, m.registered, m.receipts[m.machine], ofQueue && m.disk.hasReplica, m.addedIn)
	m.promising = true
	if m.keeps(VerdictFirst) {
		m.save(verdict)
	} else {
		m.run.unsaved = verdict.record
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
		if m.left.Rewinds > 0 {
			m.previous = m.registered
		}
		m.registered = m.inFlight
	}
	m.inFlight = registration{}
	return true
}

// rewind is a new era of the metadata, which has lost the last registration.
func (m *model) rewind() bool {
	m.registered, m.previous, m.inFlight, m.unproven = m.previous, registration{}, registration{}, true
	m.registered.rewound = true
	return true
}

// stage is a new stage of the metadata, which has lost nothing.
func (m *model) stage() bool {
	m.registered.rewound, m.unproven = true, true
	return true
}

func (m *model) loseAnchor(machine uint8) bool {
	m.receipts[machine] = trust.Receipt{}
	return true
}

// reply has the run hear that it is registered, store the receipt, and act on the registration.
func (m *model) reply() bool {
	r := &m.run
	possible := r.waiting && m.registered == r.proposed
	r.waiting, r.confirmed, r.shuns = false, true, r.proposed.suspends
	if r.proposed.suspends || m.keeps(ReceiptFirst) {
		m.receipts[m.machine] = r.proposed.real().Receipt()
	}
	if r.unsaved != 0 {
		m.save(stored{r.unsaved, m.disk.position + 1})
		r.unsaved = 0
	}
	return possible
}

// meet has another member show the run what it has noted. In the metadata's group the two
// are a majority, so a sound replica is then confirmed.
func (m *model) meet(voter uint8) bool {
	goesOn := !m.keeps(Vouching) || m.show(m.noted[voter])
	if goesOn && m.scene.Subject == Metadata && m.real.doubtOn(m.disk.stored, ident.MetaGroup).Level == trust.Sound {
		m.run.confirmed = true
	}
	return true
}

// ask has a doubted replica of the metadata ask both other voters, as it must.
func (m *model) ask() bool {
	if m.real.doubtOn(m.disk.stored, ident.MetaGroup).Level == trust.Sound {
		return false
	}
	for voter := range m.noted {
		if goesOn := m.show(m.noted[voter]); !goesOn {
			return true
		}
		if m.keeps(NoteAskers) {
			m.note(uint8(voter))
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
		m.note(to) // It may never show that, which is as good as losing it.
	}
	for i := range m.copies {
		m.copies[i].forgot[to] = m.copies[i].record != 0
	}
	return true
}

// catchUp has a doubted replica reach its floor, and so make good all that it forgot.
func (m *model) catchUp() bool {
	if !m.run.confirmed || !m.disk.hasReplica || m.real.doubtOn(m.disk.stored, m.group()).Level == trust.Sound {
		return false
	}
	m.disk.forgot = [pair]bool{}
	m.save(m.real.clear(m.disk.stored, m.group()))
	return true
}
