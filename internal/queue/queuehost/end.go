package queuehost

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A leader reports that its queue is closed, and the metadata takes the name and the bindings. It later reports the seal,
// and the metadata deletes the record. Each new leader reports again, so no crash can leave either step undone.

// End returns the state of the local copy, if there is one, and queue.Queue.EndedLate.
func (h *Host) End(g ident.Group) (state queue.State, isLate bool) {
	m := h.machines[g]
	if m == nil || m.lifeState() == queue.Open {
		return queue.Open, false
	}
	return m.lifeState(), m.state().EndedLate()
}

// SetClosed follows Configure, and says that the queue's record has lost its name.
func (h *Host) SetClosed(g ident.Group) {
	c, m := h.early[g], h.machines[g]
	if m != nil {
		c = m.wanted
	}
	if c == nil {
		return
	}
	if c.isClosed = true; m != nil && m.leader != nil {
		m.leader.stepSoon()
	}
}

// mustClose reports whether the queue is open although its record is closed. It has then lost the entry that closed it.
func (m *Machine) mustClose() bool {
	return m.wanted != nil && m.wanted.isClosed && m.lifeState() == queue.Open
}

// noteRemoval precedes a Purge or a Seal.
func (l *leader) noteRemoval() {
	if l.lifeState() != queue.Open {
		return
	}
	if l.bytesToFree = 0; l.disksLack(room.Request{Bytes: entryBytes}) {
		l.bytesToFree = l.heldBytes()
	}
}

// disksLack does not count a copy that only lags.
func (l *leader) disksLack(r room.Request) bool {
	disks := l.host.options.Disks
	if disks == nil {
		return false
	}
	refusal := disks.Refusal(l.id, l.group.Config(), r)
	return refusal != "" && refusal != protocol.CopiesLag
}

// slightBytes is so little that a delete would gain no room by dropping it.
const slightBytes = 1 << 20

// lettersFillTheDisks reports whether a deleted queue still has more than the disks' last room could take.
func (l *leader) lettersFillTheDisks() bool {
	held := l.heldBytes()
	return held > slightBytes && l.disksLack(room.Request{Bytes: held, Through: room.Full})
}

// reviewClosure keeps the queue and its record in step.
func (l *leader) reviewClosure() {
	switch {
	case l.mustClose() && !l.proposedClose:
		l.proposedClose = true
		l.log.add(queue.Op{Kind: queue.Close}, true)
	case l.lifeState() == queue.Closed && !l.toldClosed:
		l.toldClosed = true
		l.host.options.Changed(l.id)
	}
}

// finish spreads the news of a seal, once.
func (l *leader) finish() {
	l.stepping = false
	if l.toldSealed || !l.mayTellSeal() {
		return
	}
	l.toldSealed = true
	l.noteEnd()
	l.releaseReads()
	l.timer.Stop()
	for _, k := range l.links {
		l.tellSealed(k.gateway, k.epoch)
		k.watch(false)
	}
	l.links, l.dirty, l.barrier.line, l.log.ops = nil, nil, nil, nil
	l.host.options.Changed(l.id)
}

// mayTellSeal reports whether the copy is sealed, and that is the fate of its queue. A copy that
// has been away cannot know that until it has had both the queue's record and a leader.
// One that has lost its leader for longer than an election may have been given up meanwhile.
func (m *Machine) mayTellSeal() bool {
	isCurrent := !m.outages.mayBeOut(m.host.loop.Now()) && m.wanted != nil && !m.isGivenUp()
	return m.sealed() && isCurrent
}

// tellSealed needs no leader: nothing changes after a seal.
func (m *Machine) tellSealed(gateway ident.Node, epoch queue.Epoch) {
	u := m.lastUpdate(m.session(gateway, epoch))
	m.host.send(gateway, u.Append(m.host.begin(protocol.KindUpdate, m.id, epoch)))
}

// lastUpdate tells a gateway exactly which of its commands a sealed queue has applied.
func (m *Machine) lastUpdate(s *queue.Session) protocol.Update {
	return protocol.Update{
		Sealed: true, HasPassedAll: m.state().HasPassedAll(), Outlasts: m.state().IsFifth(),
		Term: m.group.Term(), Applied: s.Applied, Results: s.Results, FencedThrough: s.FencedThrough,
	}
}
