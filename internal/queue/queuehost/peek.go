package queuehost

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// peeksMax bounds the peeks that wait for a copy which does not answer.
const peeksMax = 256

// A peek is a read of the queue's counts that needs no entry.
//
// The leader has applied all that was ever confirmed, unless it has been deposed. So
// it reads its state, and answers once the other copies have said, after that, that
// they still follow it. This is Raft's ReadIndex, except that it waits for every copy
// that may have a vote. It then need not know which sets are majorities, and a queue
// with a copy down reads through its log.
type peek struct {
	gateway ident.Node
	epoch   queue.Epoch
	counts  protocol.Counts
	// serial is a reading of Host.probes, which the copies repeat.
	serial  uint64
	awaited []ident.Node
}

func (m *Machine) peek(gateway ident.Node, epoch queue.Epoch, req protocol.Peek) {
	p := peek{gateway: gateway, epoch: epoch, counts: protocol.Counts{ID: req.ID}, awaited: m.electors()}
	h, l := m.host, m.leader
	isDown := func(n ident.Node) bool { return !h.mesh.Alive(n) }
	if l == nil || !l.canAnswer(gateway, epoch, req) || slices.ContainsFunc(p.awaited, isDown) {
		m.answer(&p)
		return
	}
	stats := m.state().Stats()
	p.counts.Known, p.counts.Ready, p.counts.Consumers = true, uint64(stats.Ready), uint64(stats.Consumers)
	if len(p.awaited) == 0 {
		m.answer(&p)
		return
	}
	h.probes++
	p.serial = h.probes
	l.peeks = append(l.peeks[max(0, len(l.peeks)+1-peeksMax):], p)
	for _, n := range p.awaited {
		m.host.sendRoll(n, m.id, protocol.Roll{Term: l.term, Serial: p.serial})
	}
}

// electors lists the other nodes whose copies may have a say in an election.
func (s *site) electors() (nodes []ident.Node) {
	for _, o := range s.members.Config().Members {
		if (o.Voter || o.Reserve) && o.Node != s.host.mesh.Self() {
			nodes = append(nodes, o.Node)
		}
	}
	return nodes
}

// canAnswer reports whether an Inspect or a Get would change nothing, and would see
// the state as it is.
func (l *leader) canAnswer(gateway ident.Node, epoch queue.Epoch, req protocol.Peek) bool {
	settings, revision, configured := l.state().Settings()
	countsAsUse := settings.Expires > 0 || l.state().Ending() || settings.AutoDelete && slices.ContainsFunc(l.links, (*link).mayHaveDeserted)
	hasNewSettings := l.wanted != nil && l.wanted.over(settings, revision, configured) != settings
	if !configured || hasNewSettings || countsAsUse || l.mustClose() || l.state().HasExcess() || l.state().ClaimedAgainst(gateway) ||
		!l.takeover.done || l.state().Deadline() <= l.clock.nowMillis() {
		return false
	}
	// Any command ends the gateway's earlier session, and gives back what that holds.
	if s := l.state().Session(gateway); s != nil && s.Epoch != epoch && s.Busy() {
		return false
	}
	if !req.ForGet {
		return true
	}
	// A Get first has other gateways show that they live, and give back what they must.
	holdsMessages := func(s *queue.Session) bool { return s.Gateway != gateway && s.Unsettled() > 0 }
	stats := l.state().Stats()
	return stats.Ready == 0 && !l.lettersAreDue() && (stats.Unacked == 0 || !slices.ContainsFunc(l.state().Sessions(), holdsMessages))
}

func (m *Machine) answer(p *peek) {
	m.host.send(p.gateway, p.counts.Append(m.host.begin(protocol.KindCounts, m.id, p.epoch)))
}

func (h *Host) sendRoll(to ident.Node, g ident.Group, r protocol.Roll) {
	h.mesh.Send(to, peer.ToQueue, r.Append(h.begin(protocol.KindRoll, g, queue.Epoch{})))
}

// roll takes a leader's question, or a follower's answer. A copy that is in doubt after
// a restart knows no leader, and so says nothing.
func (m *Machine) roll(from ident.Node, r protocol.Roll) {
	switch l := m.leader; {
	case r.Term != m.group.Term():
	case !r.Present && m.group.Leader() == from:
		r.Present = true
		m.host.sendRoll(from, m.id, r)
	case r.Present && l != nil:
		l.present(from, r.Serial)
		m.host.checkPresent(m.id, from, r.Serial)
	}
}

// present notes that a copy followed this leader after the peeks through serial were read.
func (l *leader) present(n ident.Node, serial uint64) {
	waiting := l.peeks[:0]
	for _, p := range l.peeks {
		if p.serial <= serial {
			p.awaited = slices.DeleteFunc(p.awaited, func(o ident.Node) bool { return o == n })
		}
		if len(p.awaited) == 0 {
			l.answer(&p)
		} else {
			waiting = append(waiting, p)
		}
	}
	l.peeks = waiting
}
