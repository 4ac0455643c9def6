package queuehost

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A disk's alarm does not say who has filled the disk. If it held every publisher, one vhost could stop all
// the others. So in a cluster with several vhosts, the publishers of each may borrow some of the room that the alarm keeps back.
// What its queues have grown by since then is its debt, and consuming repays that. A vhost whose consumers
// keep up therefore goes on, and one that hoards is soon held.
//
// A leader lends a vhost only a part of what is still free. So however many vhosts and leaders there are, some
// room is left for the next, and they need not know of each other. A debt that a restart forgets is lent again
// from less room.

const (
	// A vhost's debt must fit debtCover times in a disk's largest write, which is half of its free space.
	debtCover = 8
	// messageOverheadBytes is roughly what a message takes on disk beyond its own size.
	messageOverheadBytes = 64
	// forgivePeriod is how often a node looks for debts whose disks have room again.
	forgivePeriod = time.Second
)

// loan is one queue's part of its vhost's debt. It outlasts a spell of leading.
type loan struct {
	vhost string
	// floorBytes is the least that the queue has held since it first borrowed.
	floorBytes, owedBytes int64
}

// loans are those that this node has given.
type loans struct {
	borrowers  map[ident.Group]*Machine
	owedBytes  map[string]int64 // by vhost
	isWatching bool
}

// borrow is for a publish that the disks would take only past their alarms. It returns why it must wait, if it must.
func (l *leader) borrow(vhost string, bytes int64) string {
	debt := l.host.loans.owedBytes[vhost] + bytes
	refusal := l.host.options.Disks.Refusal(l.id, l.group.Config(), 0, debtCover*debt, true)
	if refusal == "" && l.loan == nil {
		l.loan, l.host.loans.borrowers[l.id] = &loan{vhost: vhost, floorBytes: l.heldBytes()}, l.Machine
		l.host.watchLoans()
	}
	return refusal
}

// heldBytes is what the queue stores, and what its leader has let in and not yet applied.
func (m *Machine) heldBytes() int64 {
	s := m.state().Stats()
	bytes := s.Bytes + messageOverheadBytes*int64(s.Ready+s.Unacked+s.Dead)
	if l := m.leader; l != nil {
		bytes += int64(l.waitingBytes + l.inFlightBytes)
	}
	return bytes
}

// reviewLoan follows each change of heldBytes.
func (m *Machine) reviewLoan() {
	if m.loan != nil {
		held := m.heldBytes()
		m.loan.floorBytes = min(m.loan.floorBytes, held)
		m.owe(held - m.loan.floorBytes)
	}
}

func (m *Machine) owe(bytes int64) {
	owed, vhost := m.host.loans.owedBytes, m.loan.vhost
	if owed[vhost] += bytes - m.loan.owedBytes; owed[vhost] == 0 {
		delete(owed, vhost)
	}
	m.loan.owedBytes = bytes
}

func (m *Machine) endLoan() {
	if m.loan != nil {
		m.owe(0)
		m.loan = nil
		delete(m.host.loans.borrowers, m.id)
	}
}

// watchLoans ends each loan once its queue's disks have room, so that the next alarm starts afresh.
func (h *Host) watchLoans() {
	if h.loans.isWatching || len(h.loans.borrowers) == 0 {
		return
	}
	h.loans.isWatching = true
	h.loop.After(forgivePeriod, func() {
		for _, m := range slices.SortedFunc(maps.Values(h.loans.borrowers), func(a, b *Machine) int { return cmp.Compare(a.id, b.id) }) {
			if !h.options.Disks.Alarmed(m.group.Config()) {
				m.endLoan()
			}
		}
		h.loans.isWatching = false
		h.watchLoans()
	})
}
