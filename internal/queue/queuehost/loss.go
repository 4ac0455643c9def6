package queuehost

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// Exposure says what some holes would cost a queue that this node leads.
func (h *Host) Exposure(g ident.Group, holes queue.Holes) (_ queue.Exposure, leads bool) {
	m := h.awake(g)
	if m == nil || m.leader == nil {
		return queue.Exposure{}, false
	}
	return m.state().Exposure(holes), true
}

// GiveUp has a queue that this node leads drop the messages that no copy can read. It tells
// done whether the op had its turn while this node still led.
func (h *Host) GiveUp(g ident.Group, revision uint64, loss *queue.Loss, done func(applied bool)) {
	m := h.awake(g)
	if m == nil || m.leader == nil {
		done(false)
		return
	}
	l := m.leader
	l.log.add(queue.Op{Kind: queue.GiveUp, Revision: revision, Loss: loss}, true)
	var check func()
	check = func() {
		if applied := m.state().Store().LossRevision() > revision; applied || l.deposed() || m.state().Sealed() {
			done(applied)
			return
		}
		h.loop.After(fetchPause, check)
	}
	check()
}

// Salvages implements multiraft.Salvaged.
func (m *Machine) Salvages() uint64 { return m.state().Store().LossRevision() }
