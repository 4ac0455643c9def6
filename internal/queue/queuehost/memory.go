package queuehost

import (
	"cmp"

	"github.com/drover-mq/drover/internal/queue"
)

// A queue's copies all hold the same state, so its leader judges by its own node's accounts. See docs/internals/bounds.md.

// accounts are a host's, and parts are one copy's.
type (
	accounts struct{ further, ids, waiting, copies account }
	parts    struct{ further, ids, waiting, copies part }
)

const (
	// A queue that spends the account of waiting messages may still park so many in memory, and have so many idle keys.
	// Once it is spent twice, the second number holds for each queue of a vhost that has its share.
	sparingAllowance = 1 << 16
	leastAllowance   = 128

	// Returned messages are stowed once there are more than Options.SpillBytes divided by these. That writes
	// their bodies again, so the lower threshold holds only while memory is short.
	stowDivisor        = 2
	hurriedStowDivisor = 512
)

// Resize replaces the limits of the same names in Options, with none that is zero.
func (h *Host) Resize(readBytesMax, furtherBytesMax, idBytesMax, waitingBytesMax, copiesBytesMax int64) {
	h.readAheadLeft += readBytesMax/readAheadShare - h.reads.Limit()/readAheadShare
	h.reads.SetLimit(readBytesMax)
	h.letters.SetLimit(readBytesMax)
	h.options.FurtherBytesMax, h.options.IDBytesMax, h.options.WaitingBytesMax = furtherBytesMax, idBytesMax, waitingBytesMax
	h.options.CopiesBytesMax = copiesBytesMax
}

// noteMemory follows each change of the state.
func (m *Machine) noteMemory(q *queue.Queue) {
	all, used := &m.host.memory, q.Memory()
	all.further.set(&m.memory.further, used.FurtherBytes, m.vhost)
	all.ids.set(&m.memory.ids, used.IDBytes, m.vhost)
	all.waiting.set(&m.memory.waiting, used.WaitingBytes, m.vhost)
	all.copies.set(&m.memory.copies, awakeCopyBytes+used.EndsBytes, m.vhost)
	switch isHeldUp := q.IsConfined(); {
	case isHeldUp && !m.isHeldUp:
		m.isHeldUp, m.host.heldUp = true, m.host.heldUp+1
	case !isHeldUp && m.isHeldUp:
		m.isHeldUp, m.host.heldUp = false, m.host.heldUp-1
	}
}

// forgetMemory follows the end of the copy.
func (m *Machine) forgetMemory() {
	if m.memory != (parts{}) || m.isHeldUp {
		m.noteMemory(new(queue.Queue))
		m.host.memory.copies.set(&m.memory.copies, 0, nil)
	}
}

func (m *Machine) vhost() string {
	if disks := m.host.options.Disks; disks != nil {
		return disks.VHost(m.group)
	}
	return ""
}

// HeldUp counts the copies in which busy keys hold up other keys, for want of memory.
func (h *Host) HeldUp() int { return h.heldUp }

// memoryRefusal says why a new message must wait for memory, if it must.
func (ad *admission) memoryRefusal(a applicant) string {
	l := ad.leader
	// Only consumers can free the lines, and their acks may wait for a letter or a result. An empty queue never waits, since nothing would end that.
	mayWaitForConsumers := !a.isLetter && !a.isResult && l.state().Length() > 0
	switch all, o := &l.host.memory, &l.host.options; {
	case mayWaitForConsumers && all.further.isSpentBy(l.memory.further, o.FurtherBytesMax):
		return "low on memory for the keys, priorities or delays of a queue" // A spill cannot help, since each of hundreds of lines keeps a head and a tail.
	case !a.addsNoID && all.ids.isSpentBy(l.memory.ids, o.IDBytesMax) && l.state().Memory().IDsMayGrow:
		return "low on memory for the remembered IDs of a queue" // To forget some early would let repeats in unnoticed.
	}
	return ""
}

// thrift leaves most of the memory for IDs to the queues that have asked for de-duplication. A will's second copy is rare,
// and only its ID can stop the first from coming too late, so that is remembered for longer.
func (h *Host) thrift() queue.Thrift {
	switch bound := h.options.IDBytesMax; {
	case h.memory.ids.isSpent(bound / 2):
		return queue.IsFirstWill | queue.IsLaterWill
	case h.memory.ids.isSpent(bound / 8):
		return queue.IsFirstWill
	}
	return 0
}

// allowance is what the queue's keys should be confined to, or zero.
func (pg *paging) allowance() int {
	l := pg.leader
	switch all, bound := &l.host.memory.waiting, l.host.options.WaitingBytesMax; {
	case all.isSpent(2*bound) && all.isSpentByVHost(all.vhosts[l.vhost()], 2*bound):
		return leastAllowance
	case all.isSpentBy(l.memory.waiting, bound):
		return sparingAllowance
	}
	return 0
}

// isShortOfMemory reports whether leaders should save what they can without making any message wait.
func (h *Host) isShortOfMemory() bool { return h.memory.waiting.isSpent(h.options.WaitingBytesMax / 2) }

// confineIfDue keeps the queue's allowance up to date. It also precedes each batch, since a first consumer has a whole page parked at once.
func (pg *paging) confineIfDue() {
	l := pg.leader
	has, isHeeded := l.state().Allowance()
	if !isHeeded {
		return
	}
	if wanted := pg.allowance(); wanted != has {
		pg.addChore(queue.Op{Kind: queue.Confine, First: uint64(wanted)}, &pg.confine)
	} else if l.isHeldUp {
		l.wakeBy(l.now() + retryAfter) // Other queues may free memory.
	}
}

// stowIfDue moves returned messages out of memory, once many have been there for a while.
func (pg *paging) stowIfDue() {
	l := pg.leader
	o := &l.host.options
	above, after := o.SpillBytes/stowDivisor, o.SpillAfter
	if l.host.isShortOfMemory() {
		above, after = o.SpillBytes/hurriedStowDivisor, min(after, ratePeriod)
	}
	if !l.state().IsStowable(int(above)) {
		pg.stowableSince = 0
		return
	}
	pg.stowableSince = cmp.Or(pg.stowableSince, l.now())
	switch due := pg.stowableSince + after; {
	case l.now() < due:
		l.wakeBy(due)
	case l.group.PendingBytes(queue.ReturnAddresses()) > pendingMax*o.SpillBytes:
		l.wakeBy(l.now() + laggingPause)
	default:
		pg.addChore(queue.Op{Kind: queue.Stow, First: uint64(above)}, &pg.stow)
	}
}

// A chore is an op that the state calls for until it has been applied. The value is the count of leader.log.appliedEntries from which it may be added again.
type chore uint64

func (pg *paging) isUnderWay(c chore) bool { return pg.leader.log.appliedEntries < uint64(c) }

// addChore adds an op unless the last of its kind is under way. That may be misjudged, so it must be harmless to repeat.
func (pg *paging) addChore(op queue.Op, c *chore) {
	l := pg.leader
	if !pg.isUnderWay(*c) {
		*c = chore(l.log.appliedEntries + uint64(l.log.inFlight) + 1)
		l.log.add(op, true)
	}
}
